//! The state that the model keeps for [purges](super::purges).

use std::collections::{BTreeMap, BTreeSet};

use liana_model::purge::PurgeCursor;
use liana_model::{Id, Key, ShardId, Version};

/// A list, and the id2 of one of its links.
pub type ListedLink = (Key, Id);

/// The model's state for purges.
#[derive(Default)]
pub(super) struct Purges {
    /// By shard and version.
    pub unfinished: BTreeMap<(ShardId, Version), Purge>,
    /// For each link of each list, the shard's version when it was last set. Only the deletes that cross shards use it.
    pub written_at: BTreeMap<ListedLink, Version>,
    /// By source and destination: the source's version at the last inverse write that the destination has applied.
    pub delivered: BTreeMap<(ShardId, ShardId), Version>,
}

#[derive(Default)]
pub struct Purge {
    pub doomed: BTreeSet<ListedLink>,
    /// These two tell which steps the store ignores, because they are stale or the purge has ended.
    pub cursor: PurgeCursor,
    pub has_sent_deletes: bool,
    pub has_ended: bool,
}

impl Purges {
    /// Must be called for every change to a list.
    pub fn note_write(&mut self, link: ListedLink, version: Version) {
        self.written_at.insert(link, version);
        for purge in self.unfinished.values_mut() {
            purge.doomed.remove(&link);
        }
    }

    pub fn forget_deliveries(&mut self, from: ShardId, to: ShardId) {
        self.delivered.remove(&(from, to));
    }

    pub fn note_delivery(&mut self, from: ShardId, to: ShardId, source_version: Version) {
        let delivered = self.delivered.entry((from, to)).or_default();
        *delivered = source_version.max(*delivered);
    }
}
