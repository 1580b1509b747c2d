//! Joins the parts, and hands each input to the one that it concerns. It runs in turns: any number of
//! inputs, and then one [`Follower::flush`].

mod inbound;
#[cfg(test)]
mod tests;

use std::collections::BTreeSet;

use liana_graph::{Key, Millis, NodeId, Now, ShardId};
use liana_health::FollowerReport;
use liana_health::admin::Seen;
use liana_wire::client::Code;
use liana_wire::peer::{LinkEvent, Links, Message};

use crate::activity::Activity;
use crate::auditor::Auditor;
use crate::interest::{Awake, Interest};
use crate::job::{Answer, Job, Read, Tally, Work, shard_is_lost};
use crate::reads::{Gate, Misses};
use crate::record::{self, Record};
use crate::report;
use crate::scans::Scans;
use crate::source::{HeartbeatRequests, Source};
use crate::uplink::Uplink;
use crate::view::View;
use crate::waste::Waste;
use crate::writes::Writes;

/// How often the follower must be ticked.
pub const TICK: Millis = 50;
/// With this many reads waiting for one shard's watermark, further ones are shed.
const MAX_GATED: usize = 16_384;
/// And with this many waiting for leaders.
const MAX_MISSES: usize = 65_536;

pub struct Follower {
    uplink: Uplink,
    auditor: Auditor,
    gates: Vec<Gate>,
    /// The gates that the next flush must look at.
    stirred: BTreeSet<ShardId>,
    misses: Misses,
    writes: Writes,
    scans: Scans,
    waste: Waste,
    /// The view's catalog has been filled, and no change to it missed since.
    has_catalog: bool,
}

impl Follower {
    /// `nonce` must be random, and new at every start.
    pub fn new(view: &View, interest: Interest, nonce: u64, now: Now) -> Follower {
        let (me, topology) = (view.me, &view.topology);
        let source = |shard| Source::new(topology, shard, me, !interest.is_sparing(), now);
        let uplink = Uplink {
            me,
            links: Links::new(topology.nodes().len()),
            sources: topology.shards().map(source).collect(),
            awake: Awake::new(interest, topology, now),
            to_poll: BTreeSet::new(),
            next_asleep: 0,
            heartbeat_requests: HeartbeatRequests::default(),
            written: Record::new(record::FOLLOWER_ITEMS),
            answers: Vec::new(),
            answer_bytes: 0,
            tally: Tally::default(),
            activity: Activity::default(),
            now,
            requests: nonce >> 8..nonce >> 8,
        };
        let gates = topology.shards().map(|_| Gate::default()).collect();
        let writes = Writes::new(view, nonce);
        Follower {
            uplink,
            auditor: Auditor::new(nonce, now),
            gates,
            stirred: BTreeSet::new(),
            misses: Misses::default(),
            writes,
            scans: Scans::default(),
            waste: Waste::new(view),
            has_catalog: false,
        }
    }

    pub fn links(&mut self) -> &mut Links {
        &mut self.uplink.links
    }

    /// Counts the reads that came as jobs, since the last call.
    pub fn take_tally(&mut self) -> Tally {
        std::mem::take(&mut self.uplink.tally)
    }

    /// Since the last call.
    pub fn take_activity(&mut self) -> Activity {
        std::mem::take(&mut self.uplink.activity)
    }

    pub fn seen(&self, view: &View) -> Vec<Seen> {
        report::seen(&self.uplink, view)
    }

    pub fn report(&self, view: &View, now: Now) -> FollowerReport {
        let shards = report::of_shards(&self.uplink, view, now);
        FollowerReport { audit_mismatches: self.auditor.mismatches, ..shards }
    }

    /// Whether every shard that is awake streams from the nearest replica, and is led from its home.
    pub fn is_ready(&self, view: &View, now: Now) -> bool {
        let topology = &view.topology;
        let well = |shard| {
            let source = self.uplink.source(shard);
            let home = &topology.regions()[usize::from(topology.home(shard))];
            source.is_ideal(now) && view.leader_of(shard).is_some_and(|node| node.region == *home)
        };
        self.has_catalog && self.uplink.awake.shards().all(well)
    }

    pub fn submit(&mut self, job: Job, view: &View, now: Now) {
        self.uplink.now = now;
        match &job.0 {
            Work::Read(read) => {
                self.uplink.want(read.shard);
                self.uplink.sources[usize::from(read.shard)].note_read(read.arrived_at());
            }
            Work::Scan(scan) => self.uplink.want(scan.request.scan.shard),
            Work::Write(_) => {}
        }
        match job.0 {
            Work::Write(write) => self.writes.submit(write, view, &mut self.uplink),
            Work::Scan(scan) => self.scans.submit(*scan, &mut self.uplink),
            Work::Read(read) => self.pass_gate(read, view),
        }
    }

    pub fn handle(&mut self, peer: NodeId, event: LinkEvent, view: &mut View, now: Now) {
        self.uplink.now = now;
        match event {
            LinkEvent::Up => self.link_up(peer, view),
            LinkEvent::Down => self.link_down(peer, view),
            LinkEvent::Message(message) => self.receive(peer, message, view, now),
        }
    }

    /// To be called every [`TICK`].
    pub fn tick(&mut self, view: &View, now: Now) {
        self.uplink.now = now;
        self.auditor.tick(view, &mut self.uplink, now);
        self.uplink.tick();
        self.stirred
            .extend(self.uplink.awake.shards().filter(|&shard| self.gates[usize::from(shard)].len() > 0));
        self.uplink.written.prune(|shard| view.shard(shard).stable);
        self.stirred.iter().for_each(|&shard| self.gates[usize::from(shard)].expire(&mut self.uplink, now));
        self.fetch_catalog(view);
        self.misses.tick(view, &mut self.uplink, now);
        self.writes.tick(view, &mut self.uplink, now);
        self.scans.tick(&mut self.uplink, now);
    }

    /// Ends a turn. The answers must reach each session in this order.
    pub fn flush(&mut self, view: &View, now: Now) -> std::vec::Drain<'_, Answer> {
        self.uplink.now = now;
        self.uplink.poll_sources(view);
        for shard in std::mem::take(&mut self.stirred) {
            let gate = &mut self.gates[usize::from(shard)];
            for read in gate.release(shard, &view.watermark(shard), &mut self.uplink, now) {
                self.read(read, view);
            }
        }
        self.writes.flush(view, &mut self.uplink, now);
        self.uplink.answer_bytes = 0;
        self.uplink.answers.drain(..)
    }

    #[inline]
    fn pass_gate(&mut self, read: Read, view: &View) {
        let gate = &mut self.gates[usize::from(read.shard)];
        if self.uplink.source(read.shard).is_lost() {
            read.fail(&shard_is_lost(read.shard), &mut self.uplink);
        } else if read.need.is_met(&view.watermark(read.shard)) {
            self.read(read, view);
        } else if gate.len() < MAX_GATED {
            self.stirred.insert(read.shard);
            gate.hold(read, &self.uplink);
        } else {
            self.shed(&read);
        }
    }

    fn read(&mut self, read: Read, view: &View) {
        match self.misses.len() < MAX_MISSES {
            true => self.misses.read(read, view, &mut self.uplink),
            false => self.shed(&read),
        }
    }

    /// No command that names a link type can be answered without it.
    fn fetch_catalog(&mut self, view: &View) {
        if !self.has_catalog {
            self.uplink.send(view.topology.catalog_shard(), &Message::Fetch { key: Key::CATALOG, depth: 0 });
        }
    }

    fn shed(&mut self, read: &Read) {
        read.fail(
            &Code::Overloaded.because("this follower has too many reads waiting; try again later"),
            &mut self.uplink,
        );
    }
}
