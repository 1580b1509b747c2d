//! Fails a deep pipeline's reads early, if they wait for a shard that is not about to come back.
//!
//! Such a pipeline's commands leave their socket only as earlier ones are answered, and replies go in order. So if its first
//! reads waited until their deadline, all the others would be late. A connection with only a few reads still lets them wait,
//! since the fault may heal meanwhile.

use std::collections::{BTreeMap, BTreeSet};

use liana_model::{Map, Millis, Now, ShardId};

use super::{FreshnessQueue, Misses};
use crate::context::PartitionContext;
use crate::job::{ClientId, ReadJob};
use crate::timeouts::{GIVE_UP_FOR, GIVE_UP_MISSES_AFTER};

/// A connection with this many reads that wait for such shards, in one partition, is taken for a deep pipeline.
const MANY_READS: usize = 32;

/// The connections whose reads fail at once, and when each last had one that did.
#[derive(Default)]
pub struct DeepPipelines(Map<ClientId, Millis>);

impl DeepPipelines {
    /// Must be called on each tick. `shards` are those whose queues may have reads.
    pub fn review(
        &mut self,
        queues: &mut [FreshnessQueue],
        shards: &BTreeSet<ShardId>,
        context: &mut PartitionContext,
    ) {
        let now = context.now;
        self.0.retain(|_, &mut at| now.since(at) < GIVE_UP_FOR);
        let stuck =
            Vec::from_iter(shards.iter().copied().filter(|&shard| context.source(shard).is_stuck(now)));
        let waiting = stuck.iter().flat_map(|&shard| queues[usize::from(shard)].reads());
        self.note_deep(deep_pipelines(waiting), now);
        for shard in stuck {
            queues[usize::from(shard)].fail_if(|read| self.0.contains_key(&read.client), context);
        }
    }

    /// Must be called on each tick. Returns a test for the misses that must fail. They need no current replica, so they
    /// wait for as long as any replica may yet answer them. The follower learns of such a replica only after a moment, so
    /// a connection's first misses always wait for that long.
    pub fn review_misses(
        &mut self,
        misses: &Misses,
        context: &PartitionContext,
    ) -> impl Fn(&ReadJob) -> bool + use<'_> {
        let now = context.now;
        let stranded_before = |shard| Some((shard, context.source(shard).stranded_before(now)?));
        let mut stranded = BTreeMap::new();
        if misses.len() >= MANY_READS || !self.0.is_empty() {
            stranded.extend(context.active_shards.shards().filter_map(stranded_before));
        }
        let has_stranded = !stranded.is_empty();
        let is_stranded =
            move |read: &ReadJob| stranded.get(&read.shard).is_some_and(|&time| read.arrived_at < time);
        if has_stranded {
            let has_waited = |read: &ReadJob| {
                now.since(read.arrived_at) >= GIVE_UP_MISSES_AFTER || self.0.contains_key(&read.client)
            };
            let overdue = misses.reads().filter(|read| is_stranded(read) && has_waited(read));
            self.note_deep(deep_pipelines(overdue), now);
        }
        move |read| is_stranded(read) && self.0.contains_key(&read.client)
    }

    fn note_deep(&mut self, clients: Vec<ClientId>, now: Now) {
        self.0.extend(clients.into_iter().map(|client| (client, now.steady)));
    }

    /// Whether the read must fail, and not wait for its shard's watermark.
    pub fn gives_up(&mut self, read: &ReadJob, context: &PartitionContext) -> bool {
        let is_stuck = |_: &_| context.source(read.shard).is_stuck(context.now);
        self.0.get_mut(&read.client).filter(is_stuck).map(|at| *at = context.now.steady).is_some()
    }
}

/// The connections that have many of these reads.
fn deep_pipelines<'a>(reads: impl Iterator<Item = &'a ReadJob>) -> Vec<ClientId> {
    let mut counts = Map::<ClientId, usize>::default();
    reads.for_each(|read| *counts.entry(read.client).or_default() += 1);
    counts.into_iter().filter(|&(_, count)| count >= MANY_READS).map(|(client, _)| client).collect()
}
