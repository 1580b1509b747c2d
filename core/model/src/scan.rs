//! Reading a whole shard, a page at a time, as it was at one place in its log: a *pin*.
//!
//! A page says nothing of how a store lays out its rows, so two replicas of one pin give the same pages.

use std::fmt;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::list::LinkPosition;
use crate::{Key, ShardId};

/// The index of the log entry that made a pin.
pub type ReadViewId = u64;

/// Where a page starts: at the first item from `key` on, and within a list, `after` that position.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Cursor {
    pub key: Key,
    pub after: LinkPosition,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Scan {
    pub shard: ShardId,
    pub read_view: ReadViewId,
    pub cursor: Cursor,
    /// Leave out the items, and send only their checksum.
    pub digest: bool,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Page {
    /// In the order of their keys. A list's state holds only the links that fall on this page.
    pub items: Vec<(Key, Bytes)>,
    pub checksum: u128,
    pub next: Option<Cursor>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ScanError {
    /// The replica has not yet applied the pin's entry.
    Behind,
    /// It let the pin lapse, or has restarted, or skipped that entry by a snapshot.
    Gone,
    Busy,
}

impl Cursor {
    pub const START: Cursor = Cursor::at(Key::object(0));

    pub const fn at(key: Key) -> Cursor {
        Cursor { key, after: LinkPosition::TOP }
    }

    /// Reads what [`fmt::Display`] wrote, or `0` for the start.
    pub fn parse(text: &[u8]) -> Option<Cursor> {
        let numbers: Option<Vec<u64>> =
            str::from_utf8(text).ok()?.split(':').map(|n| n.parse().ok()).collect();
        match numbers?[..] {
            [0] => Some(Cursor::START),
            [id, kind, time, id2] => {
                Some(Cursor { key: Key::list(id, kind.try_into().ok()?), after: LinkPosition { time, id2 } })
            }
            _ => None,
        }
    }
}

impl fmt::Display for Cursor {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        write!(formatter, "{}:{}:{}:{}", self.key.id, self.key.kind, self.after.time, self.after.id2)
    }
}

impl Page {
    pub fn new(items: Vec<(Key, Bytes)>, next: Option<Cursor>) -> Page {
        let bytes = postcard::to_stdvec(&(&items, next)).expect("a page always encodes");
        Page { items, checksum: xxhash_rust::xxh3::xxh3_128(&bytes), next }
    }
}
