//! What the state machine keeps in memory about its [change feed](super::feed).

use std::collections::VecDeque;

use liana_engine::row_versions::Fields;
use liana_engine::{CopyPrefix, Read, Result, Space};
use liana_model::Millis;
use liana_model::feed::{FeedEntry, FeedId, FeedInfo, FeedRetention};
use liana_model::feed_row::{Cause, Mark};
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
    /// Describes an empty feed, which accepts no position before this one.
    pub fn restart_at(&mut self, start: FeedId) {
        let info = FeedInfo { trimmed_through: start, last: start, length: 0, ..self.info };
        *self = FeedCounters { info, ..FeedCounters::default() };
    }
}

/// A run of consecutive rows.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(super) struct Segment {
    /// The key of the segment's last row, and the shard's age when that row was written.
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
    /// The key of the last row that has been trimmed, if that row had only marks. It ends the row of `closed`.
    pub trimmed_marks: Option<FeedId>,
    /// The entries of the row that is being filled. There are none between two log entries.
    pub unsaved: Vec<FeedEntry>,
    pub unsaved_marks: Vec<(u32, Mark)>,
    pub unsaved_bytes: usize,
    /// The cause of the changes that are being made, and the one that is in force at the end of the row.
    pub cause: Cause,
    pub marked_cause: Cause,
    /// How many blocks the log entry has decided so far, and how many of its rows have had only marks.
    pub blocks: u32,
    pub rows_of_marks: u64,
    /// The retention of the log entry that is being applied. Changes made outside a log entry are not recorded.
    pub retention: Option<FeedRetention>,
    /// Whether the feed has been trimmed since the replica was opened.
    pub has_trimmed: bool,
}

impl FeedWriter {
    pub fn open(engine: &dyn Read, prefix: CopyPrefix) -> Result<FeedWriter> {
        let Some(row) = engine.get(Space::Graph, &prefix.feed_segments())? else {
            return Ok(FeedWriter::default());
        };
        let mut fields = Fields(&row);
        let (closed, trimmed_marks) = match fields.version()? {
            Some(_) => fields.take()?,
            None => (fields.take()?, fields.take_if_any()?),
        };
        Ok(FeedWriter { closed, trimmed_marks, ..FeedWriter::default() })
    }

    /// The key of the last row that has been trimmed.
    pub fn trimmed_rows(&self, info: &FeedInfo) -> FeedId {
        info.trimmed_through.max(self.trimmed_marks.unwrap_or_default())
    }
}
