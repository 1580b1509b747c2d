//! Keeps the follower from showing a part of a [bulk load](liana_model::load).
//!
//! A load appears on all shards at once, but their streams may lag or be cut. So each stream names the last load that its
//! replica has. **A shard's reads wait while it lacks a load that another shard has here, or that their connection has been
//! shown.** If no shard has the load, as in a region that is cut off, all go on answering from before it.
//!
//! A shard that has lost a load in a recovery will never name it. So each shard that lacks one is sent a barrier. The load had
//! closed every shard before any named it, so a stream that has reached the barrier has all of the load that it will ever show.

use std::collections::BTreeMap;

use liana_model::{Millis, ShardId, Version};

use super::PartitionState;
use crate::shared::PartitionView;
use crate::timeouts::READ_TIMEOUT;

/// The last barrier of each shard that has lacked a load, in the shard's present history.
pub type LoadBarriers = BTreeMap<ShardId, LoadBarrier>;

pub struct LoadBarrier {
    load: u64,
    request: u64,
    sent_at: Millis,
    committed: Option<Version>,
}

impl PartitionState {
    /// Sets the shard's load from its stream and its barrier. Returns whether that has changed it, in which case the shard's
    /// misses must start again.
    #[inline]
    pub(super) fn update_load(&mut self, shard: ShardId, view: &mut PartitionView) -> bool {
        let source = self.context.source(shard);
        let is_reached = |it: &&LoadBarrier| it.committed.is_some_and(|at| at <= source.position().version);
        let passed = self.load_barriers.get(&shard).filter(is_reached).map_or(0, |barrier| barrier.load);
        let load = source.announced_load().max(passed);
        // Until a new stream has opened, the cache is still that of the last one.
        if load == view.shard(shard).bulk_load || source.node().is_none() {
            return false;
        }
        if load < view.shard(shard).bulk_load {
            // What is kept for a fallback would show the later load.
            view.forget_states_before_fallback(shard);
            self.context.fallbacks.forget_changes(shard);
        }
        view.set_bulk_load(shard, load);
        self.context.bulk_loads[usize::from(shard)] = load;
        self.publish_load();
        true
    }

    /// The same, and starts the misses again.
    #[inline]
    pub(super) fn follow_load(&mut self, shard: ShardId, view: &mut PartitionView) {
        if self.update_load(shard, view) {
            // A fill that is waiting to be answered may be from before the load.
            self.fills.retain(|fill| view.topology.shard_of(fill.key.id) != shard);
            self.recheck_misses(shard, view);
        }
    }

    fn publish_load(&self) {
        let context = &self.context;
        let in_use = context.active_shards.shards().filter(|&shard| !context.source(shard).is_lost());
        let latest = in_use.map(|shard| context.bulk_loads[usize::from(shard)]).fold(0, u64::max);
        context.shared.bulk_loads.publish(context.partition, latest);
    }

    /// Must be called on each tick.
    pub(super) fn review_loads(&mut self) {
        let load = self.context.shared.bulk_loads.highest_ever();
        if load == 0 {
            return;
        }
        self.publish_load();
        fail::fail_point!("lost-load-awaited", |_| ());
        let (now, context) = (self.context.now, &mut self.context);
        let will_do = |barrier: &LoadBarrier| {
            barrier.load == load
                && (barrier.committed.is_some() || now.since(barrier.sent_at) < READ_TIMEOUT / 2)
        };
        let needs_barrier = |&shard: &ShardId| {
            context.bulk_loads[usize::from(shard)] < load
                && shard != context.catalog_shard()
                && !self.load_barriers.get(&shard).is_some_and(will_do)
                && context.source(shard).route(now).is_some()
        };
        for shard in Vec::from_iter(context.active_shards.shards().filter(needs_barrier)) {
            let request = context.propose_barrier(shard);
            self.load_barriers
                .insert(shard, LoadBarrier { load, request, sent_at: now.steady, committed: None });
        }
    }

    /// Notes that the command of `request` was committed at or before `version`.
    #[inline]
    pub(super) fn note_load_barrier(
        &mut self,
        shard: ShardId,
        request: u64,
        version: Version,
        view: &mut PartitionView,
    ) {
        if let Some(barrier) = self.load_barriers.get_mut(&shard).filter(|barrier| barrier.request == request)
        {
            barrier.committed = Some(version);
            self.context.await_watermark(shard, version);
            self.follow_load(shard, view);
        }
    }
}
