//! A batch of changes that an engine writes atomically, and the key spaces that it writes to.

use std::ops::Range;

use bytes::Bytes;
use liana_model::Map;

use super::keys::{self, RawKey};

/// One of the engine's key spaces, which RocksDB calls column families. They are kept apart because the graph is
/// overwritten and read for ever, while the log and the feed are written once, seldom read, and dropped in order.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Space {
    /// The state machines' rows: objects, lists and bookkeeping.
    Graph,
    /// The Raft logs, and the rows that describe this node's own copies.
    Log,
    /// The entries of the change feeds. They are state like the graph, so a snapshot copies both.
    Feed,
}

impl Space {
    /// Every space, in the order of the numbers that they have on disk.
    pub const ALL: [Space; 3] = [Space::Graph, Space::Log, Space::Feed];
    /// The spaces of a state machine's rows. Within a copy, every key of the first is below every key of the second.
    pub const STATE: [Space; 2] = [Space::Graph, Space::Feed];

    /// The space that holds the state machine's row with this key.
    pub fn of_state_key(key: &[u8]) -> Space {
        if keys::is_feed_row(key) { Space::Feed } else { Space::Graph }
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

    /// Whether the batch changes no other space.
    pub fn is_only_in(&self, space: Space) -> bool {
        self.cleared.iter().all(|(other, _)| *other == space)
            && self.values.keys().all(|(other, _)| *other == space)
    }

    /// The size of the values that the batch sets.
    pub fn value_bytes(&self) -> usize {
        self.values.values().flatten().map(Bytes::len).sum()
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
