//! Carries each write from its session to its acknowledgment.
//!
//! A write waits its turn in its shard's [`WriteQueue`]. Once it is committed, it waits here until this
//! follower's own watermarks cover it. So a connection needs no token to see its own writes, and with a near
//! stream it can still read them if the region is cut off a moment later. With a far stream, its [record](crate::source::seen_versions)
//! keeps it from reading anything older.

mod blocks;
mod order;
mod pending;
mod queue;
mod throttle;

use std::collections::BTreeSet;

use liana_model::command::{Outcome, Receipt};
use liana_model::{Millis, Now, ShardId, Version};
use liana_protocol::resp::Code;

use self::queue::{Committed, WriteQueue};
use crate::context::PartitionContext;
use crate::job::{CommittedBlock, PendingWrite, WriteJob};
use crate::shared::{Gauge, PartitionView};
use crate::source::Route;

/// This fraction of the memory for writes is reserved for connections that have few writes unanswered.
const RESERVED_ONE_IN: usize = 8;

pub struct Writes {
    queues: Vec<WriteQueue>,
    /// The lanes that may hold a write.
    busy: BTreeSet<ShardId>,
    /// The lanes that may have something to send.
    due: BTreeSet<ShardId>,
    committed: Vec<(PendingWrite, Receipt)>,
    committed_blocks: Vec<CommittedBlock>,
    /// As of the last flush.
    in_flight: usize,
    /// How many writes are unanswered, and their size: as of the last tick, plus what has come since.
    count: usize,
    bytes: usize,
}

impl Writes {
    pub fn new(view: &PartitionView) -> Writes {
        let queues = view.topology.shards().map(WriteQueue::new).collect();
        Writes {
            queues,
            busy: BTreeSet::new(),
            due: BTreeSet::new(),
            committed: Vec::new(),
            committed_blocks: Vec::new(),
            in_flight: 0,
            count: 0,
            bytes: 0,
        }
    }

    pub fn usage(&self) -> [(Gauge, usize); 4] {
        [
            (Gauge::Writes, self.count),
            (Gauge::WriteBytes, self.bytes),
            (Gauge::WritesInFlight, self.in_flight),
            (Gauge::BusyWriteQueues, self.busy.len()),
        ]
    }

    pub fn submit(&mut self, write: WriteJob, context: &mut PartitionContext) {
        let limit = context.shared.settings.write_bytes;
        let limit = if write.is_light { limit } else { limit - limit / RESERVED_ONE_IN };
        let (shard, write) = (write.shard, PendingWrite::new(write));
        if self.bytes + context.usage.others(Gauge::WriteBytes) >= limit {
            return write.fail(
                &Code::Overloaded.because("this follower has too many writes waiting; try again later"),
                context,
            );
        }
        self.count += 1;
        self.bytes += write.footprint();
        std::iter::once(shard).chain(write.other_shards()).for_each(|shard| context.need_stream(shard));
        self.queues[usize::from(shard)].push(write);
        self.busy.insert(shard);
        self.due.insert(shard);
    }

    pub fn decided(
        &mut self,
        shard: ShardId,
        request: u64,
        outcome: Outcome,
        context: &mut PartitionContext,
    ) {
        match self.queues[usize::from(shard)].decided(request, outcome, context) {
            Some(Committed::Write(write, receipt)) => {
                // Another partition is told now, so that the two waits for a watermark overlap.
                if let Some((inverse_shard, version)) =
                    write.watermarks(&receipt).find(|&(shard, _)| !context.owns(shard))
                {
                    context.await_watermark(inverse_shard, version);
                }
                self.committed.push((write, receipt));
            }
            Some(Committed::Block(block)) => self.committed_blocks.push(block),
            None => {}
        }
        self.due.insert(shard);
    }

    /// Another partition has committed the write, and its inverse is in this one.
    pub fn take_over(&mut self, committed: (PendingWrite, Receipt)) {
        self.committed.push(committed);
    }

    /// Accepts a block that is visible in some other partitions, and that also has shards in this one.
    pub fn take_over_block(&mut self, block: CommittedBlock) {
        self.committed_blocks.push(block);
    }

    /// Some shard has a new route.
    pub fn retry_held(&mut self) {
        self.busy.iter().for_each(|&shard| self.queues[usize::from(shard)].retry_held());
        self.due.extend(&self.busy);
    }

    /// Gives up the writes that went by a route which is `broken`.
    pub fn abandon_routes(&mut self, broken: impl Fn(Route) -> bool, context: &mut PartitionContext) {
        self.busy.iter().for_each(|&shard| self.queues[usize::from(shard)].abandon_routes(&broken, context));
    }

    pub fn tick(&mut self, view: &PartitionView, context: &mut PartitionContext, now: Now) {
        self.count = self.committed.len();
        self.bytes = self.committed.iter().map(|(write, _)| write.footprint()).sum();
        self.count += self.committed_blocks.len();
        self.bytes += self.committed_blocks.iter().map(|block| block.write.footprint()).sum::<usize>();
        self.in_flight = 0;
        self.busy.retain(|&shard| !self.queues[usize::from(shard)].is_empty());
        for &shard in &self.busy {
            let queue = &mut self.queues[usize::from(shard)];
            (0..queue.overdue(now)).for_each(|_| note_wait(Millis::MAX, self.count, context));
            queue.tick(view, context, now);
            for write in queue.writes() {
                self.count += 1;
                self.bytes += write.footprint();
            }
            self.due.insert(shard);
        }
        for (write, _) in self.committed.extract_if(.., |(write, _)| write.deadline() <= now.steady) {
            note_wait(now.since(write.sent_at), self.count, context);
            write.fail_as_unknown(context);
        }
        for block in self.committed_blocks.extract_if(.., |block| block.write.deadline() <= now.steady) {
            note_wait(now.since(block.write.sent_at), self.count, context);
            block.write.fail_as_unknown(context);
        }
    }

    pub fn flush(&mut self, view: &PartitionView, context: &mut PartitionContext, now: Now) {
        if !self.due.is_empty() {
            self.send(view, context, now);
        }
        self.flush_blocks(view, context, now);
        let (shared, partition) = (&context.shared, context.partition);
        let is_awaited = |&(shard, version): &(ShardId, Version)| {
            shared.layout.partition_of(shard) == partition && view.watermark(shard).version < version
        };
        let is_visible = |(write, receipt): &mut (PendingWrite, Receipt)| {
            !write.watermarks(receipt).any(|watermark| is_awaited(&watermark))
        };
        let visible: Vec<_> = self.committed.extract_if(.., is_visible).collect();
        for (write, receipt) in visible {
            if write.watermarks(&receipt).last().is_some_and(|(shard, _)| context.owns(shard)) {
                note_wait(now.since(write.sent_at), self.count, context);
            }
            write.note_visible(receipt, &view.topology, context);
        }
        // Newest first, so that one message for each shard covers the rest.
        for (shard, version) in
            self.committed.iter().rev().flat_map(|(write, receipt)| write.watermarks(receipt))
        {
            if context.owns(shard) && view.watermark(shard).version < version {
                context.await_watermark(shard, version);
            }
        }
    }

    fn flush_blocks(&mut self, view: &PartitionView, context: &mut PartitionContext, now: Now) {
        for block in std::mem::take(&mut self.committed_blocks) {
            let missing = block.missing_watermarks(view, context);
            if missing.is_empty() {
                if block.ends_here(context) {
                    note_wait(now.since(block.write.sent_at), self.count, context);
                }
                block.note_visible(&view.topology, context);
            } else {
                for (shard, version) in missing {
                    context.await_watermark(shard, version);
                }
                self.committed_blocks.push(block);
            }
        }
    }

    fn send(&mut self, view: &PartitionView, context: &mut PartitionContext, now: Now) {
        self.in_flight = self.busy.iter().map(|&shard| self.queues[usize::from(shard)].in_flight()).sum();
        let queues = self.busy.len() + context.usage.others(Gauge::BusyWriteQueues);
        for shard in std::mem::take(&mut self.due) {
            let queue = &mut self.queues[usize::from(shard)];
            let others = self.in_flight - queue.in_flight();
            let room = context
                .shared
                .write_window
                .room(queues, others + context.usage.others(Gauge::WritesInFlight));
            queue.send(room, view, context, now);
            self.in_flight = others + queue.in_flight();
        }
    }
}

/// A write has ended after that wait, with `unanswered` writes in this partition.
fn note_wait(wait: Millis, unanswered: usize, context: &PartitionContext) {
    context.shared.write_window.note(wait, unanswered + context.usage.others(Gauge::Writes));
}
