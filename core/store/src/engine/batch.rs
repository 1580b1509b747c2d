//! A batch of changes that an engine writes atomically, and the key spaces that it writes to.

use std::ops::Range;

use bytes::Bytes;
use liana_model::Map;

use super::keys::{CopyPrefix, RawKey};

/// The log is written once and soon deleted, and the graph is read for ever, so they are kept apart.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Space {
    Graph,
    Log,
}

impl Space {
    /// How many bytes of a key say which shard and which table it belongs to.
    pub fn table_prefix(self) -> usize {
        match self {
            Space::Graph => CopyPrefix::PREFIX + 1,
            Space::Log => CopyPrefix::PREFIX,
        }
    }
}

#[derive(Clone, Debug, Default)]
pub struct Batch {
    /// Deleted first.
    pub cleared: Vec<(Space, Range<RawKey>)>,
    /// `None` deletes the key.
    pub values: Map<(Space, RawKey), Option<Bytes>>,
}

impl Batch {
    pub fn is_empty(&self) -> bool {
        self.cleared.is_empty() && self.values.is_empty()
    }

    /// The key's value after the batch, if the batch touches the key.
    pub fn find(&self, key: &(Space, RawKey)) -> Option<Option<Bytes>> {
        let is_cleared =
            || self.cleared.iter().any(|(space, range)| *space == key.0 && range.contains(&key.1));
        self.values.get(key).cloned().or_else(|| is_cleared().then_some(None))
    }
}
