//! Holds a shard's reads until its watermark is fresh enough for them.
//!
//! A token names a committed version, so it only has to be waited for. `FRESH` names none, so the
//! follower commits a *barrier*, an empty command, and waits for that command's version. A barrier goes
//! through the log like a write, so a deposed leader cannot grant one.
//!
//! A barrier covers every acknowledged write that the shard has, so it meets any need. That matters for the token of a
//! write that a recovery has lost, whose version may lie minutes ahead of the new history if a clock was wrong. A read
//! whose version is overdue therefore asks for a barrier too.

use liana_model::command::Command;
use liana_model::{Millis, Now, ShardId, Version, Watermark};
use liana_protocol::resp::Code;

use crate::context::PartitionContext;
use crate::job::{ReadJob, RequiredFreshness};
use crate::timeouts::BARRIER_AFTER;

#[derive(Default)]
pub struct FreshnessQueue {
    /// Each with the first request made after it came. No earlier barrier is of use to it.
    waiting: Vec<(u64, ReadJob)>,
    /// The last barrier's request, and when it was sent.
    last_barrier: Option<(u64, Millis)>,
}

impl FreshnessQueue {
    pub fn len(&self) -> usize {
        self.waiting.len()
    }

    pub fn hold(&mut self, read: ReadJob, context: &PartitionContext) {
        self.waiting.push((context.requests.end, read));
    }

    pub fn take(&mut self) -> impl Iterator<Item = ReadJob> {
        self.waiting.drain(..).map(|(_, read)| read)
    }

    /// The command of that request was committed, at or before that version.
    pub fn committed(&mut self, request: u64, version: Version, watermark: &Watermark) {
        for (after, read) in &mut self.waiting {
            if was_sent_after_read(request, *after)
                && (read.required.wants_barrier(watermark) || read.required.version > version)
            {
                read.required = RequiredFreshness { version, ..RequiredFreshness::default() };
            }
        }
    }

    /// Returns the reads that may go on, and sends one barrier for all the rest that need one.
    pub fn release(
        &mut self,
        shard: ShardId,
        watermark: &Watermark,
        context: &mut PartitionContext,
        now: Now,
    ) -> Vec<ReadJob> {
        let released = self
            .waiting
            .extract_if(.., |(_, read)| read.required.is_met(watermark))
            .map(|(_, read)| read)
            .collect();
        if let Some(version) = self.waiting.iter().map(|(_, read)| read.required.version).max() {
            context.await_watermark(shard, version.max(watermark.version + 1));
        }
        let wants_barrier = |read: &ReadJob| {
            read.required.wants_barrier(watermark) || now.since(read.arrived_at()) >= BARRIER_AFTER
        };
        let newest = self.waiting.iter().rfind(|(_, read)| wants_barrier(read));
        let covered = |after| {
            self.last_barrier.is_some_and(|(request, at)| request >= after && now.since(at) < BARRIER_AFTER)
        };
        if newest.is_some_and(|&(after, _)| !covered(after)) && context.source(shard).route(now).is_some() {
            self.last_barrier = Some((context.propose(shard, None, Command::Barrier), now.steady));
        }
        released
    }

    pub fn expire(&mut self, context: &mut PartitionContext, now: Now) {
        for (_, read) in self.waiting.extract_if(.., |(_, read)| read.deadline <= now.steady) {
            let reason =
                format!("no copy of shard {} that is fresh enough can be reached; try again", read.shard);
            read.fail(&Code::Unavailable.because(reason), context);
        }
    }
}

/// A command that was sent before a read arrived may have committed before a write that the read must see.
fn was_sent_after_read(request: u64, first_request_after_read: u64) -> bool {
    fail::fail_point!("barrier-older-than-read", |_| true);
    request >= first_request_after_read
}
