//! A shard's recent changes, and the part of them that one follower needs.
//!
//! Many changes to one item are *merged* into its present state, so a storm of likes costs a follower no
//! more than one page of links for each telling.

use std::collections::VecDeque;

use bytes::Bytes;
use liana_cache::Cache;
use liana_model::change::{Change, Effect};
use liana_model::history::ShardPosition;
use liana_model::list::{Capacity, FIRST_PAGE, List};
use liana_model::subscriptions::Subscriptions;
use liana_model::{Key, Map, NodeId, ShardId, Version, Watermark};
use liana_protocol::peer::{Connections, Health, Message, StreamEvent};
use liana_store::Replica;

pub struct Past {
    pub shard: ShardId,
    /// The replica's, as of the last change.
    pub watermark: Watermark,
    pub applied: ShardPosition,
    pub health: Health,
    /// Every change after the version `after`.
    changes: VecDeque<Change>,
    after: Version,
    bytes: usize,
    /// More changes to a list than this are merged.
    heat: u64,
}

impl Past {
    pub fn new(replica: &Replica, heat: u64) -> Past {
        let (shard, watermark, applied) = (replica.shard(), replica.watermark(), replica.position());
        let (changes, after) = (VecDeque::new(), watermark.version);
        Past { shard, watermark, applied, health: Health::Behind, changes, after, bytes: 0, heat }
    }

    pub fn bytes(&self) -> usize {
        self.bytes
    }

    pub fn reaches(&self, version: Version) -> bool {
        version >= self.after && version > 0
    }

    pub fn push(&mut self, change: Change) {
        self.bytes += change.size();
        self.changes.push_back(change);
    }

    /// Every subscriber must have been told.
    pub fn trim(&mut self, limit: usize) {
        while self.bytes > limit {
            let Some(oldest) = self.changes.pop_front() else { break };
            self.bytes -= oldest.size();
            self.after = oldest.version;
        }
    }

    pub fn send(&self, follower: NodeId, event: StreamEvent, links: &mut Connections) {
        links.send(follower, &Message::Stream { shard: self.shard, event });
    }

    /// The changes after a version to the items that are held, merged. `depth` is how many of a hot list's links the
    /// follower has asked for.
    pub fn merged(
        &self,
        version: Version,
        subscriptions: &Subscriptions,
        depth: u64,
        cache: &Cache,
    ) -> Vec<Change> {
        let first = self.changes.partition_point(|change| change.version <= version);
        let changes = self.changes.range(first..).filter(|change| subscriptions.has(change.key));
        if changes.clone().nth(self.heat as usize).is_none() {
            return changes.cloned().collect();
        }
        let mut runs = Map::<Key, (u64, Version)>::default();
        for change in changes.clone() {
            let run = runs.entry(change.key).or_default();
            *run = (run.0 + 1, change.version);
        }
        // The leader cache is at the watermark too.
        let state = |key| cache.get(self.shard, key).map(|state| page(key, state, depth));
        let long = runs.into_iter().filter(|(_, run)| run.0 > self.heat.max(depth));
        let ends: Map<_, _> = long.filter_map(|(key, run)| Some((key, (run.1, state(key)?)))).collect();
        let merge = |change: &Change| match ends.get(&change.key) {
            Some((last, state)) => {
                (change.version == *last).then(|| Change { effect: Effect::State(state.clone()), ..*change })
            }
            None => Some(change.clone()),
        };
        changes.filter_map(merge).collect()
    }
}

/// As much of a state as a follower is sent, when it asks for `depth` links.
pub fn page(key: Key, state: &[u8], depth: u64) -> Bytes {
    let (list, links) = (List::decode(state), depth.max(2 * FIRST_PAGE));
    if key.is_object() || list.held <= links {
        Bytes::copy_from_slice(state)
    } else {
        list.trimmed(Capacity { links, ..Capacity::CACHE }).encode().into()
    }
}
