//! Scans: reading a whole shard, a page at a time, for export, backup and check.
//!
//! A scan reads a *read view*, which is the shard's state as of one log entry. Every replica opens the view when it
//! applies that entry. A page does not depend on how a store lays out its rows, so all replicas give the same pages.

use std::fmt;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::list::LinkPosition;
use crate::{Key, ShardId};

/// A tool that will need a read view later must scan it this often. A leader whose disk is nearly full keeps an unused view
/// for only a few times as long.
pub const KEEP_OPEN_INTERVAL: crate::Millis = 4000;
/// A tool whose own reader has stopped does so only this often. That is too seldom for a nearly full disk, on which its views
/// would keep deletes from making room.
pub const KEEP_OPEN_WHILE_IDLE_INTERVAL: crate::Millis = 6 * KEEP_OPEN_INTERVAL;

/// The index of the log entry that opened a read view.
pub type ReadViewId = u64;

/// Where a page starts.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Cursor {
    /// The page starts with the first item whose key is at least this.
    pub key: Key,
    /// If that item is a list, the page starts with the links after this position.
    pub after: LinkPosition,
}

/// A request for one page.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Scan {
    /// The shard to read.
    pub shard: ShardId,
    /// The read view to read.
    pub read_view: ReadViewId,
    /// Where the page starts.
    pub cursor: Cursor,
    /// Asks for the page's checksum only, without its items.
    pub digest: bool,
    /// Asks only for the links that the shard's unfinished purges have yet to delete, without their times and data.
    pub purged: bool,
}

/// One page of a scan.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Page {
    /// The items' states, in the order of their keys. A list's state holds only the links that fall on this page.
    pub items: Vec<(Key, Bytes)>,
    /// A hash of the items and of `next`, by which two replicas can be compared.
    pub checksum: u128,
    /// Where the next page starts, or `None` if this page is the last.
    pub next: Option<Cursor>,
}

/// Why a replica returned no page.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ScanError {
    /// The replica has not yet applied the entry that opens the read view.
    Behind,
    /// The read view has expired, or the replica has restarted, or a snapshot took the replica past that entry.
    Gone,
    /// The request was shed, and may be sent again.
    Busy,
}

impl Cursor {
    /// The cursor of a scan's first page.
    pub const START: Cursor = Cursor::at(Key::object(0));

    /// The cursor for a page that starts with this item.
    pub const fn at(key: Key) -> Cursor {
        Cursor { key, after: LinkPosition::TOP }
    }

    /// Parses what [`fmt::Display`] wrote, or `0` for the start.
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
    /// Makes a page, and computes its checksum.
    pub fn new(items: Vec<(Key, Bytes)>, next: Option<Cursor>) -> Page {
        let bytes = postcard::to_stdvec(&(&items, next)).expect("a page always encodes");
        Page { items, checksum: xxhash_rust::xxh3::xxh3_128(&bytes), next }
    }
}
