//! What the store knows of the probes with which a restarted primary [checks other shards' cursors](crate::replica::recovery::cursors).

use liana_model::ShardId;

use super::Store;

impl Store {
    /// The destination's cursor has shown no loss.
    pub fn note_cursor_probed(&mut self, shard: ShardId, destination: ShardId) {
        self.replicas.entry(shard).and_modify(|replica| replica.note_cursor_probed(destination));
    }
}
