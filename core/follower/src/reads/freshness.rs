//! Holds a shard's reads until its watermark is fresh enough for them.
//!
//! A token names a committed version, so its read only has to wait for the watermark. `FRESH` names no
//! version. For that, the follower commits a *barrier*, which is an empty command, and waits for the
//! barrier's version. A barrier goes through the Raft log like a write, so a deposed primary cannot grant
//! one. One barrier serves all the reads that arrived before it was sent.
//!
//! A barrier covers every acknowledged write that the shard has, so it meets any requirement. That matters
//! for the token of a write that a recovery has lost: if a clock was wrong, the token's version may lie
//! minutes ahead of the new history's versions. So a read that has waited long for its token's version asks
//! for a barrier too.

use liana_health::Stage;
use liana_model::{Millis, Now, ShardId, Version, Watermark};

use crate::context::PartitionContext;
use crate::gate::Wait;
use crate::job::ReadJob;
use crate::timeouts::BARRIER_AFTER;

/// The reads that wait for one shard's watermark.
#[derive(Default)]
pub struct FreshnessQueue {
    /// Each read, with the number of the first request that was made after it arrived. An earlier barrier is
    /// of no use to it.
    waiting: Vec<(u64, Box<ReadJob>)>,
    /// The request number of the last barrier, and when it was sent.
    last_barrier: Option<(u64, Millis)>,
}

impl FreshnessQueue {
    pub fn len(&self) -> usize {
        self.waiting.len()
    }

    pub fn hold(&mut self, mut read: Box<ReadJob>, context: &mut PartitionContext) {
        read.enter(Stage::Freshness, context.now);
        self.waiting.push((context.requests.end, read));
    }

    pub fn reads(&self) -> impl Iterator<Item = &ReadJob> {
        self.waiting.iter().map(|(_, read)| &**read)
    }

    pub fn take(&mut self) -> impl Iterator<Item = Box<ReadJob>> {
        self.waiting.drain(..).map(|(_, read)| read)
    }

    /// Notes that the command of `request` was committed at or before `version`. The reads that it covers now
    /// need only that version.
    pub fn committed(&mut self, request: u64, version: Version, watermark: &Watermark) {
        for (after, read) in &mut self.waiting {
            if was_sent_after_read(request, *after) {
                read.demand.required.note_barrier(version, watermark);
            }
        }
    }

    /// Returns the reads that are worth showing to the gate again, and sends one barrier for all the others that need one.
    pub fn release(
        &mut self,
        shard: ShardId,
        watermark: &Watermark,
        context: &mut PartitionContext,
        now: Now,
    ) -> Vec<Box<ReadJob>> {
        let released = self
            .waiting
            .extract_if(.., |(_, read)| read.demand.required.is_met(watermark))
            .map(|(_, read)| read)
            .collect();
        if let Some(version) = self.waiting.iter().map(|(_, read)| read.demand.required.version).max() {
            context.await_watermark(shard, version.max(watermark.version + 1));
        }
        let wants_barrier = |read: &ReadJob| {
            read.demand.required.wants_barrier(watermark) || now.since(read.arrived_at) >= BARRIER_AFTER
        };
        let newest = self.waiting.iter().rfind(|(_, read)| wants_barrier(read));
        let covered = |after| {
            self.last_barrier.is_some_and(|(request, at)| request >= after && now.since(at) < BARRIER_AFTER)
        };
        if newest.is_some_and(|&(after, _)| !covered(after)) && context.source(shard).route(now).is_some() {
            self.last_barrier = Some((context.propose_barrier(shard), now.steady));
        }
        released
    }

    /// Fails the reads that have passed their deadline.
    pub fn expire(&mut self, context: &mut PartitionContext, now: Now) {
        self.fail_if(|read| read.deadline <= now.steady, context);
    }

    pub fn fail_if(&mut self, is_failed: impl Fn(&ReadJob) -> bool, context: &mut PartitionContext) {
        for (_, read) in self.waiting.extract_if(.., |(_, read)| is_failed(read)) {
            read.deny(Wait::Watermark, context);
        }
    }
}

/// A command that was sent before a read arrived may have committed before a write that the read must see.
fn was_sent_after_read(request: u64, first_request_after_read: u64) -> bool {
    fail::fail_point!("barrier-older-than-read", |_| true);
    request >= first_request_after_read
}
