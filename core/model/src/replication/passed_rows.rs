//! The rows that one copy of a shard has read for a log entry, on their way to another copy in its region.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::cluster::LogPosition;

/// Names a replica's state within its history.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct StateName {
    /// The last entry applied.
    pub entry: LogPosition,
    /// The nonce of that entry's proposer, which tells diverged logs apart.
    pub nonce: u32,
}

impl StateName {
    /// Whether this state has applied at least as many entries.
    pub fn has_reached(self, other: StateName) -> bool {
        self.entry.index >= other.entry.index
    }

    /// Whether this state is known to be the other, or to descend from it.
    pub fn continues(self, other: StateName) -> bool {
        (self.entry.term, self.nonce) == (other.entry.term, other.nonce) && self.has_reached(other)
    }
}

/// The rows for one entry.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct PassedRows {
    /// The entry's index.
    pub index: u64,
    /// The earlier state that has these rows.
    pub state: StateName,
    /// Each key without its copy's prefix, and its value if there is one.
    pub rows: Vec<(Bytes, Option<Bytes>)>,
}

impl PassedRows {
    /// About how much memory it takes.
    pub fn bytes(&self) -> usize {
        let data = self.rows.iter().map(|(key, value)| key.len() + value.as_ref().map_or(0, Bytes::len));
        size_of::<PassedRows>() + size_of_val(&self.rows[..]) + data.sum::<usize>()
    }
}
