//! Joins one partition's parts, and hands each input to the one that it concerns. It runs in turns: any number of
//! inputs, and then one [`Follower::flush`].

mod admitting;
mod inbound;
#[cfg(test)]
mod tests;

use std::collections::{BTreeSet, VecDeque};
use std::sync::Arc;

use liana_model::cluster::Role;
use liana_model::list::List;
use liana_model::{Key, Millis, Now, ShardId};
use liana_protocol::peer::{ConnectionEvent, Connections, Message, StreamEvent};
use liana_protocol::resp::Code;

use self::inbound::Fill;
use crate::activity::Activity;
use crate::auditor::Auditor;
use crate::interest::Awake;
use crate::job::{Answer, Job, Read, Tally, Work, shard_is_lost};
use crate::overload::MissWait;
use crate::partitions::usage::{Usage, Use};
use crate::partitions::{Input, Layout, Shared};
use crate::reads::{Admission, Gate, LargeHits, Misses};
use crate::record::{self, Record};
use crate::report::status_of_shards;
use crate::scans::Scans;
use crate::source::{HeartbeatRequests, Source};
use crate::status::Status;
use crate::uplink::Uplink;
use crate::view::View;
use crate::waste::Waste;
use crate::writes::Writes;

/// How often the follower must be ticked.
pub const TICK: Millis = 50;
/// With this many reads waiting for one shard's watermark, further ones are shed.
const MAX_GATED: usize = 16_384;
/// And with this many waiting for leaders, in all partitions.
const MAX_MISSES: usize = 65_536;

pub struct Follower {
    uplink: Uplink,
    auditor: Auditor,
    gates: Vec<Gate>,
    /// The gates that the next flush must look at.
    stirred: BTreeSet<ShardId>,
    misses: Misses,
    large_hits: LargeHits,
    /// Queued reads whose time is up, and which have yet to be failed.
    overdue: VecDeque<Box<Read>>,
    miss_wait: MissWait,
    /// The fills whose readers have yet to be answered.
    fills: Vec<Fill>,
    writes: Writes,
    scans: Scans,
    waste: Waste,
    /// The catalog is this partition's, and has not been filled, or a change to it has been missed since.
    lacks_catalog: bool,
}

impl Follower {
    pub fn new(view: &View, shared: Arc<Shared>, partition: usize, nonce: u64, now: Now) -> Follower {
        let (me, topology, interest) = (view.me, &view.topology, shared.settings.interest);
        let owns = |shard| shared.layout.partition_of(shard) == partition;
        let lacks_catalog = owns(topology.catalog_shard());
        let source = |shard| Source::new(topology, shard, me, !interest.is_sparing(), now);
        let sources: Vec<Source> = topology.shards().map(source).collect();
        let uplink = Uplink {
            me,
            links: Connections::new(topology.nodes().len()),
            near_leaders: view.topology.present_in(view.topology.region_of(view.me), Role::Leader).collect(),
            has_second_copies: sources.iter().any(Source::has_second_copy),
            sources,
            awake: Awake::new(interest, topology, owns, now),
            to_poll: BTreeSet::new(),
            next_asleep: 0,
            heartbeat_requests: HeartbeatRequests::default(),
            written: Record::new(record::CONNECTION_ITEMS.max(record::FOLLOWER_ITEMS / shared.partitions())),
            admission: Admission::new(shared.settings.window_bytes, shared.partitions()),
            answers: Vec::new(),
            answer_bytes: 0,
            tally: Tally::default(),
            activity: Activity::default(),
            now,
            requests: Layout::first_requests(partition, nonce),
            usage: Usage::default(),
            jobs: Vec::new(),
            has_new_route: false,
            partition,
            shared,
        };
        let gates = topology.shards().map(|_| Gate::default()).collect();
        let writes = Writes::new(view);
        Follower {
            uplink,
            auditor: Auditor::new(nonce, now),
            gates,
            stirred: BTreeSet::new(),
            misses: Misses::default(),
            large_hits: LargeHits::default(),
            overdue: VecDeque::new(),
            miss_wait: MissWait::default(),
            fills: Vec::new(),
            writes,
            scans: Scans::default(),
            waste: Waste::new(view),
            lacks_catalog,
        }
    }

    pub fn links(&mut self) -> &mut Connections {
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

    pub fn take_jobs(&mut self) -> std::vec::Drain<'_, Job> {
        self.uplink.jobs.drain(..)
    }

    pub fn usage(&mut self) -> &mut Usage {
        &mut self.uplink.usage
    }

    pub fn status(&self, view: &View, now: Now) -> Status {
        let mut status = status_of_shards(&self.uplink, view, now);
        status.is_ready &= !self.lacks_catalog;
        status.report.audit_mismatches = self.auditor.mismatches;
        status
    }

    pub fn submit(&mut self, job: Job, view: &View, now: Now) {
        self.uplink.now = now;
        match job.0 {
            Work::Read(read) => {
                self.uplink.want(read.shard);
                self.uplink.sources[usize::from(read.shard)].note_read(read.arrived_at());
                self.pass_gate(read, view)
            }
            Work::Write(write) => self.writes.submit(write, &mut self.uplink),
            Work::Scan(scan) => {
                self.uplink.want(scan.request.scan.shard);
                self.scans.submit(*scan, &mut self.uplink)
            }
            Work::Wake(shard) => self.uplink.want(shard),
            Work::Hurry(shard, version) if view.watermark(shard).version < version => {
                self.uplink.hurry(shard, version)
            }
            Work::Hurry(..) => {}
            Work::Acknowledge(_, committed) => self.writes.take_over(*committed),
            Work::Retry { .. } => self.writes.stir(),
        }
    }

    /// [`Follower::answer_fills`] must follow the last input of a turn.
    #[inline]
    pub fn handle(&mut self, input: Input, view: &mut View, now: Now) {
        self.uplink.now = now;
        if !matches!(
            input,
            Input::Connection(
                _,
                ConnectionEvent::Message(Message::Stream {
                    event: StreamEvent::Fill { .. } | StreamEvent::Advance { .. },
                    ..
                }) | ConnectionEvent::Message(Message::Outcome { .. })
            )
        ) {
            self.answer_fills(view);
        }
        match input {
            Input::Connection(peer, ConnectionEvent::Up) => self.link_up(peer),
            Input::Connection(peer, ConnectionEvent::Down) => self.link_down(peer, view),
            Input::Connection(peer, ConnectionEvent::Message(message)) => {
                self.receive(peer, message, view, now)
            }
            Input::Congested(peer, is_congested) => {
                self.uplink.links.set_congested_downstream(peer, is_congested)
            }
            Input::ClusterConfig(topology) => self.adopt(topology, view),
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
        self.review_queued(view, now);
        self.misses.tick(view, &mut self.uplink, now);
        self.writes.tick(view, &mut self.uplink, now);
        self.scans.tick(&mut self.uplink, now);
    }

    /// Whether the next turn has work already.
    pub fn is_busy(&self) -> bool {
        self.uplink.admission.is_stirred() || self.large_hits.len() > 0 || !self.overdue.is_empty()
    }

    pub fn has_misses(&self) -> bool {
        self.misses.len() > 0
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
        self.fail_some_overdue();
        self.admit_queued(view, now);
        self.misses.hedge(&mut self.uplink);
        self.writes.flush(view, &mut self.uplink, now);
        self.uplink.answer_bytes = 0;
        self.report_usage(view);
        self.uplink.answers.drain(..)
    }

    fn report_usage(&mut self, view: &View) {
        let cache = [(Use::CacheBytes, view.cache.bytes()), (Use::CacheEntries, view.cache.entries())];
        let reads = [
            (Use::Misses, self.misses.len()),
            (Use::Deferred, self.misses.deferred()),
            (Use::Queued, self.queued()),
            (Use::Scans, self.scans.len()),
        ];
        let wait = self.miss_wait.get(self.uplink.now);
        let waits = [(Use::MissWait, wait.unwrap_or(0) as usize), (Use::MissWaits, wait.is_some().into())];
        for (of, own) in cache.into_iter().chain(reads).chain(waits).chain(self.writes.usage()) {
            self.uplink.usage.report(of, own, &self.uplink.shared.totals);
        }
    }

    /// The count is for all partitions together.
    #[inline]
    fn misses_waiting(&self) -> usize {
        self.misses.len() + self.uplink.usage.others(Use::Misses)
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
        let Some(read) = self.admit(read, view) else { return };
        // A hit that came here because its view was withdrawn is not shed for the sake of the misses.
        match self.misses_waiting() < MAX_MISSES || is_plain_hit(&read, view, self.uplink.now) {
            true => self.misses.read(read, view, &mut self.uplink),
            false => self.shed(&read),
        }
    }

    /// No command that names a link type can be answered without it.
    fn fetch_catalog(&mut self, view: &View) {
        if self.lacks_catalog {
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

#[cold]
fn is_plain_hit(read: &Read, view: &View, now: Now) -> bool {
    let answers = |state: &[u8]| {
        read.key.is_object()
            || read.parts.iter().all(|(_, query)| query.select(&List::decode(state)).is_some())
    };
    !view.shard(read.shard).reads_held.contains(&now.steady)
        && view.cache.peek(read.shard, read.key).is_some_and(answers)
}
