//! Confirms that a consumer's position belongs to a history that was lost, or that a replica has a connection's writes.
//!
//! A replica of a recovered shard reports a position as lost if it lies above the replica's watermark. But the replica
//! may only lack the newest entries. The follower therefore commits a barrier, as for a `FRESH` read, and asks again. A
//! replica that has reached the barrier has every position that was given out before the command arrived.

use liana_model::{Millis, ShardId, Version};

use crate::context::PartitionContext;
use crate::timeouts::BARRIER_AFTER;

/// The progress of one stream's barrier.
#[derive(Default)]
pub(super) struct Barrier {
    /// Every request that has proposed it, because the first may only be slow. The command's deadline bounds them.
    pub requests: Vec<u64>,
    last_sent_at: Option<Millis>,
    version: Option<Version>,
}

impl Barrier {
    /// Proposes the barrier, unless it is committed or was proposed a moment ago. Returns the new request.
    pub fn send_if_due(&mut self, shard: ShardId, context: &mut PartitionContext) -> Option<u64> {
        let is_awaited = self.last_sent_at.is_some_and(|at| context.now.since(at) < BARRIER_AFTER);
        if self.version.is_some() || is_awaited {
            return None;
        }
        let request = context.propose_barrier(shard);
        self.requests.push(request);
        self.last_sent_at = Some(context.now.steady);
        Some(request)
    }

    pub fn committed(&mut self, version: Version) {
        self.version.get_or_insert(version);
    }

    pub fn is_reached_by(&self, watermark: Version) -> bool {
        fail::fail_point!("feed-position-lost-early", |_| true);
        self.version.is_some_and(|version| version <= watermark)
    }
}
