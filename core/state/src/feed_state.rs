//! What the state machine keeps in memory about its [change feed](super::feed).

use std::collections::VecDeque;

use liana_model::feed::{FeedEntry, FeedId, FeedInfo, FeedRetention};
use liana_model::{Millis, Version};
use serde::{Deserialize, Serialize};

/// The part of the feed's bookkeeping that every write changes. It is saved with the state machine's other counters.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(super) struct FeedCounters {
    pub info: FeedInfo,
    /// The size of the rows of all segments.
    pub bytes: u64,
    pub open: Segment,
    /// The shard's age when the open segment got its first entry.
    pub opened_at: Millis,
}

impl FeedCounters {
    /// Describes an empty feed, which accepts no position before this version.
    pub fn restart_at(&mut self, version: Version) {
        let start = FeedId { version, sequence: 0 };
        let info = FeedInfo { trimmed_through: start, last: start, length: 0, ..self.info };
        *self = FeedCounters { info, ..FeedCounters::default() };
    }
}

/// A run of consecutive rows.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(super) struct Segment {
    /// The id of the segment's last entry, and the shard's age when that entry was written.
    pub last: FeedId,
    pub written_at: Millis,
    pub entries: u64,
    pub bytes: u64,
}

/// The rest of what the state machine holds in memory about its feed.
#[derive(Default)]
pub(super) struct FeedWriter {
    /// Oldest first. They are one row, which is rewritten only when a segment is closed or dropped.
    pub closed: VecDeque<Segment>,
    /// The entries of the row that is being filled. There are none between two log entries.
    pub unsaved: Vec<FeedEntry>,
    pub unsaved_bytes: usize,
    /// The retention of the log entry that is being applied. Changes made outside a log entry are not recorded.
    pub retention: Option<FeedRetention>,
    /// Whether the feed has been trimmed since the replica was opened.
    pub has_trimmed: bool,
}

impl FeedWriter {
    pub fn new(closed: VecDeque<Segment>) -> FeedWriter {
        FeedWriter { closed, ..FeedWriter::default() }
    }
}
