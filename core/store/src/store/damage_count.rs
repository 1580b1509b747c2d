//! Counts the [damage](super::damage) that a store has met.

use std::collections::BTreeSet;

use liana_model::ShardId;

/// How many replicas have been found damaged since the store was opened, and how many have been rebuilt.
#[derive(Default)]
pub struct DamageCount {
    /// A replica that is damaged again before it has been rebuilt counts once.
    pub found: u64,
    /// How many of those replicas have since caught up with their groups.
    pub repaired: u64,
    pub(super) unrepaired: BTreeSet<ShardId>,
    /// A running replica that had a history was damaged. It may have forgotten a vote, even if it left no copy.
    pub(super) has_lost_history: bool,
}

impl DamageCount {
    pub(super) fn note_found(&mut self, shard: ShardId) {
        if self.unrepaired.insert(shard) {
            self.found += 1;
        }
    }

    pub(super) fn note_intact(&mut self, shard: ShardId) {
        if self.unrepaired.remove(&shard) {
            self.repaired += 1;
            tracing::info!(shard, "the damaged replica has been repaired");
        }
    }
}
