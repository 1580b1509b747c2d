//! The outbox cursors that a replica has written, so that the next delivery from the same shard needs no read.

use bytes::Bytes;
use liana_engine::keys;
use liana_model::{Map, ShardId};

/// In a cluster of many more shards, two deliveries from one source are too far apart for their cursor to be worth keeping.
const MAX_CURSORS: usize = 56;

#[derive(Default)]
pub struct KnownCursors(Map<ShardId, Bytes>);

impl KnownCursors {
    /// The row, if the key is that of a known cursor.
    pub(super) fn get(&self, key: &[u8]) -> Option<&Bytes> {
        self.0.get(&keys::parse_cursor_key(key)?)
    }

    pub(super) fn note_put(&mut self, key: &[u8], row: &Bytes) {
        let Some(source) = keys::parse_cursor_key(key) else { return };
        let is_known = self.0.contains_key(&source);
        fail::fail_point!("stale-known-cursor", is_known, |_| ());
        if is_known || self.0.len() < MAX_CURSORS {
            self.0.insert(source, row.clone());
        }
    }

    pub(super) fn note_delete(&mut self, key: &[u8]) {
        if let Some(source) = keys::parse_cursor_key(key) {
            self.0.remove(&source);
        }
    }
}
