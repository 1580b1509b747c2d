//! Carries each write from its session to its acknowledgment.
//!
//! A write waits its turn in its shard's [`Lane`]. Once it is committed, it waits here until this
//! follower's own watermarks cover it. So a connection needs no token to see its own writes, and with a near
//! stream it can still read them if the region is cut off a moment later. With a far stream, its [record](crate::record)
//! keeps it from reading anything older.

mod lane;
mod order;
mod pending;
mod throttle;

use std::collections::BTreeSet;

use liana_model::command::{Outcome, Receipt};
use liana_model::{Millis, Now, ShardId, Version};
use liana_protocol::resp::Code;

use self::lane::Lane;
use crate::job::{Pending, Write};
use crate::partitions::usage::Use;
use crate::source::Route;
use crate::uplink::Uplink;
use crate::view::View;

/// This fraction of the memory for writes is reserved for connections that have few writes unanswered.
const RESERVED_ONE_IN: usize = 8;

pub struct Writes {
    lanes: Vec<Lane>,
    /// The lanes that may hold a write.
    busy: BTreeSet<ShardId>,
    /// The lanes that may have something to send.
    due: BTreeSet<ShardId>,
    committed: Vec<(Pending, Receipt)>,
    /// As of the last flush.
    in_flight: usize,
    /// How many writes are unanswered, and their size: as of the last tick, plus what has come since.
    count: usize,
    bytes: usize,
}

impl Writes {
    pub fn new(view: &View) -> Writes {
        let lanes = view.topology.shards().map(Lane::new).collect();
        Writes {
            lanes,
            busy: BTreeSet::new(),
            due: BTreeSet::new(),
            committed: Vec::new(),
            in_flight: 0,
            count: 0,
            bytes: 0,
        }
    }

    pub fn usage(&self) -> [(Use, usize); 4] {
        [
            (Use::Writes, self.count),
            (Use::WriteBytes, self.bytes),
            (Use::WritesInFlight, self.in_flight),
            (Use::BusyLanes, self.busy.len()),
        ]
    }

    pub fn submit(&mut self, write: Write, uplink: &mut Uplink) {
        let limit = uplink.shared.settings.write_bytes;
        let limit = if write.is_light { limit } else { limit - limit / RESERVED_ONE_IN };
        let (shard, far, write) = (write.shard, write.far, Pending::new(write));
        if self.bytes + uplink.usage.others(Use::WriteBytes) >= limit {
            return write.fail(
                &Code::Overloaded.because("this follower has too many writes waiting; try again later"),
                uplink,
            );
        }
        self.count += 1;
        self.bytes += write.footprint();
        std::iter::once(shard).chain(far).for_each(|shard| uplink.want(shard));
        self.lanes[usize::from(shard)].push(write);
        self.busy.insert(shard);
        self.due.insert(shard);
    }

    pub fn decided(&mut self, shard: ShardId, request: u64, outcome: Outcome, uplink: &mut Uplink) {
        if let Some((write, receipt)) = self.lanes[usize::from(shard)].decided(request, outcome, uplink) {
            // Another partition is told now, so that the two waits for a watermark overlap.
            if let Some((far, version)) = write.marks(&receipt).find(|&(shard, _)| !uplink.owns(shard)) {
                uplink.hurry(far, version);
            }
            self.committed.push((write, receipt));
        }
        self.due.insert(shard);
    }

    /// Another partition has committed the write, and its inverse is in this one.
    pub fn take_over(&mut self, committed: (Pending, Receipt)) {
        self.committed.push(committed);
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
        self.count = self.committed.len();
        self.bytes = self.committed.iter().map(|(write, _)| write.footprint()).sum();
        self.in_flight = 0;
        self.busy.retain(|&shard| !self.lanes[usize::from(shard)].is_empty());
        for &shard in &self.busy {
            let lane = &mut self.lanes[usize::from(shard)];
            (0..lane.overdue(now)).for_each(|_| note_wait(Millis::MAX, self.count, uplink));
            lane.tick(view, uplink, now);
            for write in lane.writes() {
                self.count += 1;
                self.bytes += write.footprint();
            }
            self.due.insert(shard);
        }
        for (write, _) in self.committed.extract_if(.., |(write, _)| write.deadline() <= now.steady) {
            note_wait(now.since(write.sent_at), self.count, uplink);
            write.give_up(uplink);
        }
    }

    pub fn flush(&mut self, view: &View, uplink: &mut Uplink, now: Now) {
        if !self.due.is_empty() {
            self.send(view, uplink, now);
        }
        let (shared, partition) = (&uplink.shared, uplink.partition);
        let is_awaited = |&(shard, version): &(ShardId, Version)| {
            shared.layout.partition_of(shard) == partition && view.watermark(shard).version < version
        };
        let is_visible =
            |(write, receipt): &mut (Pending, Receipt)| !write.marks(receipt).any(|mark| is_awaited(&mark));
        let visible: Vec<_> = self.committed.extract_if(.., is_visible).collect();
        for (write, receipt) in visible {
            if write.marks(&receipt).last().is_some_and(|(shard, _)| uplink.owns(shard)) {
                note_wait(now.since(write.sent_at), self.count, uplink);
            }
            write.note_visible(receipt, &view.topology, uplink);
        }
        // Newest first, so that one message for each shard covers the rest.
        for (shard, version) in self.committed.iter().rev().flat_map(|(write, receipt)| write.marks(receipt))
        {
            if uplink.owns(shard) && view.watermark(shard).version < version {
                uplink.hurry(shard, version);
            }
        }
    }

    fn send(&mut self, view: &View, uplink: &mut Uplink, now: Now) {
        self.in_flight = self.busy.iter().map(|&shard| self.lanes[usize::from(shard)].in_flight()).sum();
        let lanes = self.busy.len() + uplink.usage.others(Use::BusyLanes);
        for shard in std::mem::take(&mut self.due) {
            let lane = &mut self.lanes[usize::from(shard)];
            let others = self.in_flight - lane.in_flight();
            let room =
                uplink.shared.write_window.room(lanes, others + uplink.usage.others(Use::WritesInFlight));
            lane.send(room, view, uplink, now);
            self.in_flight = others + lane.in_flight();
        }
    }
}

/// A write has ended after that wait, with `unanswered` writes in this partition.
fn note_wait(wait: Millis, unanswered: usize, uplink: &Uplink) {
    uplink.shared.write_window.note(wait, unanswered + uplink.usage.others(Use::Writes));
}
