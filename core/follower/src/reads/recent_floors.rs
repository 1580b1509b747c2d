//! Brings idle shards past the floors of the tokens that this follower has signed, before any read has to wait for that.
//!
//! A session that writes to many shards at once gets a token with a recent [floor](liana_model::token). An idle shard's
//! version rises only every 20 seconds. Until then, the session's first read of that shard would wait for a barrier, which
//! may cross regions, and would fail in a region that is cut off. So the follower that signed the token sends the barriers
//! itself. Most floors are old, and busy shards pass any floor by themselves, so this is seldom needed.

use std::sync::atomic::Ordering::Relaxed;

use liana_model::{Millis, Now, ShardId, Version};

use crate::context::PartitionContext;
use crate::shared::PartitionView;

/// A floor is left alone for at least this long, so that busy shards need no barrier.
const INTERVAL: Millis = 400;

#[derive(Default)]
pub struct RecentFloors {
    checked_at: Millis,
    /// The follower's highest floor at the last check.
    floor: Version,
    /// Each floor causes one barrier for a shard at most, since a floor from a fast clock may never be reached.
    handled: Version,
}

impl RecentFloors {
    pub fn tick(&mut self, view: &PartitionView, context: &mut PartitionContext, now: Now) {
        if now.since(self.checked_at) < INTERVAL {
            return;
        }
        self.checked_at = now.steady;
        let floor = std::mem::replace(&mut self.floor, context.shared.highest_floor.load(Relaxed));
        if std::mem::replace(&mut self.handled, floor) == floor {
            return;
        }
        let needs_barrier = |&shard: &ShardId| {
            shard != view.topology.catalog_shard()
                && view.watermark(shard).version < floor
                && context.source(shard).route(now).is_some()
        };
        for shard in context.active_shards.shards().filter(needs_barrier).collect::<Vec<_>>() {
            context.propose_barrier(shard);
        }
    }
}
