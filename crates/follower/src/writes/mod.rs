//! Writes, from a session's hands to their acknowledgment.
//!
//! A write waits its turn in its shard's [`Lane`]. Once it is committed, it waits here until this
//! follower's own watermarks cover it. So a connection needs no token to see its own writes, and with a near
//! stream it can still read them if the region is cut off a moment later. With a far stream, its [record](crate::record)
//! keeps it from reading anything older.

mod lane;
mod order;
mod pending;
mod window;

use std::collections::BTreeSet;

use liana_graph::command::{Outcome, Receipt};
use liana_graph::{Millis, Now, ShardId};
use liana_wire::client::{Code, Place};

use self::lane::Lane;
use self::pending::Pending;
use self::window::Window;
use crate::job::Write;
use crate::source::Route;
use crate::uplink::Uplink;
use crate::view::View;

/// With this much unanswered, further writes are shed.
const MAX_BYTES: usize = 256 << 20;
const MAX_WRITES: usize = 200_000;

pub struct Writes {
    lanes: Vec<Lane>,
    /// The lanes that may hold a write.
    busy: BTreeSet<ShardId>,
    /// The lanes that may have something to send.
    due: BTreeSet<ShardId>,
    committed: Vec<(Pending, Receipt)>,
    window: Window,
    /// Spreads new objects over their home's shards.
    added: u64,
    /// How many writes are unanswered, and their size: as of the last tick, plus what has come since.
    count: usize,
    bytes: usize,
}

impl Writes {
    pub fn new(view: &View, seed: u64) -> Writes {
        let lanes = view.topology.shards().map(Lane::new).collect();
        Writes {
            lanes,
            busy: BTreeSet::new(),
            due: BTreeSet::new(),
            committed: Vec::new(),
            window: Window::default(),
            added: seed,
            count: 0,
            bytes: 0,
        }
    }

    pub fn submit(&mut self, write: Write, view: &View, uplink: &mut Uplink) {
        let shards = view.topology.shards_for(&write.request.operation);
        let (shard, far) = shards.unwrap_or_else(|| (self.place(&write, view), None));
        let write = Pending::new(write, shard, far);
        if self.count >= MAX_WRITES || self.bytes >= MAX_BYTES {
            return write.fail(
                &Code::Overloaded.because("this follower has too many writes waiting; try again later"),
                uplink,
            );
        }
        self.count += 1;
        self.bytes += write.size();
        std::iter::once(shard).chain(far).for_each(|shard| uplink.want(shard));
        self.lanes[usize::from(shard)].push(write);
        self.busy.insert(shard);
        self.due.insert(shard);
    }

    pub fn decided(&mut self, shard: ShardId, request: u64, outcome: Outcome, uplink: &mut Uplink) {
        self.committed.extend(self.lanes[usize::from(shard)].decided(request, outcome, uplink));
        self.due.insert(shard);
    }

    /// Some shard has a new route.
    pub fn stir(&mut self) {
        self.busy.iter().for_each(|&shard| self.lanes[usize::from(shard)].stir());
        self.due.extend(&self.busy);
    }

    /// Gives up the writes that went by a route which is `broken`.
    pub fn lose(&mut self, broken: impl Fn(Route) -> bool, uplink: &mut Uplink) {
        self.busy.iter().for_each(|&shard| self.lanes[usize::from(shard)].lose(&broken, uplink));
    }

    pub fn tick(&mut self, view: &View, uplink: &mut Uplink, now: Now) {
        (self.count, self.bytes) = (self.committed.len(), 0);
        self.busy.retain(|&shard| !self.lanes[usize::from(shard)].is_empty());
        for &shard in &self.busy {
            let lane = &mut self.lanes[usize::from(shard)];
            (0..lane.overdue(now)).for_each(|_| self.window.note(Millis::MAX, self.count));
            lane.tick(view, uplink, now);
            for write in lane.writes() {
                self.count += 1;
                self.bytes += write.size();
            }
            self.due.insert(shard);
        }
        for (write, _) in self.committed.extract_if(.., |(write, _)| write.deadline() <= now.steady) {
            self.window.note(now.since(write.sent_at), self.count);
            write.give_up(uplink);
        }
    }

    pub fn flush(&mut self, view: &View, uplink: &mut Uplink, now: Now) {
        if !self.due.is_empty() {
            self.send(view, uplink, now);
        }
        let is_visible = |(write, receipt): &mut (Pending, Receipt)| {
            write.marks(receipt).all(|(shard, version)| view.watermark(shard).version >= version)
        };
        for (write, receipt) in self.committed.extract_if(.., is_visible) {
            self.window.note(now.since(write.sent_at), self.count);
            write.acknowledge(&receipt, &view.topology, uplink);
        }
        // Newest first, so that one message for each shard covers the rest.
        let marks = self.committed.iter().rev().flat_map(|(write, receipt)| write.marks(receipt));
        for (shard, version) in marks.filter(|&(shard, version)| view.watermark(shard).version < version) {
            uplink.hurry(shard, version);
        }
    }

    fn send(&mut self, view: &View, uplink: &mut Uplink, now: Now) {
        let mut in_flight: usize =
            self.busy.iter().map(|&shard| self.lanes[usize::from(shard)].in_flight()).sum();
        for shard in std::mem::take(&mut self.due) {
            let lane = &mut self.lanes[usize::from(shard)];
            let others = in_flight - lane.in_flight();
            lane.send(self.window.room(self.busy.len(), others), view, uplink, now);
            in_flight = others + lane.in_flight();
        }
    }

    /// A retry must meet its first attempt, so with `ONCE` the key picks the shard.
    fn place(&mut self, write: &Write, view: &View) -> ShardId {
        let home = match write.request.place {
            Some(Place::Near(id)) => return view.topology.shard_of(id),
            Some(Place::Home(region)) => region,
            None => view.topology.region_of(view.me),
        };
        self.added = self.added.wrapping_add(1);
        match write.request.once {
            Some(digest) => view.topology.shard_for_key(home, u128::from_le_bytes(digest) as u64),
            None => view.topology.shard_in(home, self.added),
        }
    }
}
