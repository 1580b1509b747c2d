//! Reports what each replica has synced, so that the next process can [resume](liana_consensus::recovery::resume).

use std::collections::BTreeMap;

use liana_consensus::recovery::resume::SyncedState;
use liana_model::ShardId;

use super::Store;

impl Store {
    /// The state of each replica that may have changed since the last call, or `None` for one that must not resume. The
    /// caller must record them before it sends any message that the store has made meanwhile.
    pub fn take_synced_states(&mut self) -> Vec<(ShardId, Option<SyncedState>)> {
        let mut changes = Vec::new();
        while let Some(shard) = self.may_have_synced.pop_first() {
            let state = self.replica(shard).and_then(|replica| replica.consensus().synced_state());
            if self.reported_states.insert(shard, state) != Some(state) {
                changes.push((shard, state));
            }
        }
        changes
    }

    /// Whether the store, which has just been opened, has found no damage and lacks nothing of these states.
    pub fn has_kept(&self, states: &BTreeMap<ShardId, SyncedState>) -> bool {
        let mut own = states.iter().filter(|&(&shard, _)| self.shards.contains(shard));
        self.damage.found == 0
            && own.all(|(&shard, state)| self.replica(shard).is_some_and(|it| it.consensus().has_kept(state)))
    }

    /// Lets those replicas count at once. Every store of the node must have kept its states, since they share one disk.
    pub fn resume(&mut self, states: &BTreeMap<ShardId, SyncedState>) {
        let listed = self.replicas.iter_mut().filter(|(shard, _)| states.contains_key(shard));
        listed.for_each(|(_, replica)| replica.consensus_mut().resume());
    }
}
