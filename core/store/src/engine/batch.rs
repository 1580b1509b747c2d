//! A batch of changes that an engine writes atomically, and the key spaces that it writes to.

use std::ops::Range;

use bytes::Bytes;
use liana_model::Map;

use super::keys::{CopyPrefix, RawKey};

/// One of the engine's two key spaces, which RocksDB calls column families. They are kept apart because the log is
/// written once and soon deleted, while the graph is read for ever.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Space {
    /// The state machines' rows: objects, lists and bookkeeping. A snapshot copies only these.
    Graph,
    /// The Raft logs, and the rows that describe this node's own copies.
    Log,
}

impl Space {
    /// How many bytes of a key say which shard and which table it belongs to.
    pub fn table_prefix(self) -> usize {
        match self {
            Space::Graph => CopyPrefix::LENGTH + 1,
            Space::Log => CopyPrefix::LENGTH,
        }
    }
}

/// Changes that an engine makes all together or not at all.
#[derive(Clone, Debug, Default)]
pub struct Batch {
    /// These ranges are deleted first, so `values` may set keys inside them.
    pub cleared: Vec<(Space, Range<RawKey>)>,
    /// The new value of each key. `None` deletes the key.
    pub values: Map<(Space, RawKey), Option<Bytes>>,
}

impl Batch {
    /// Whether writing the batch would do nothing.
    pub fn is_empty(&self) -> bool {
        self.cleared.is_empty() && self.values.is_empty()
    }

    /// The key's value after the batch, if the batch touches the key. The inner `None` means that it is deleted.
    pub fn find(&self, key: &(Space, RawKey)) -> Option<Option<Bytes>> {
        if let Some(value) = self.values.get(key) {
            return Some(value.clone());
        }
        let is_cleared = self.cleared.iter().any(|(space, range)| *space == key.0 && range.contains(&key.1));
        if is_cleared { Some(None) } else { None }
    }
}
