//! Writes the [change feed](liana_model::feed), and trims it.
//!
//! The feed is rows of the state machine, in a key space of their own. Its entries go into the same atomic batch as the writes
//! that they describe, so none can be missing or repeated after a crash, and a snapshot carries them along. All the
//! changes of one log entry share a row, unless they are large, so a busy shard adds few keys to the engine. A row's
//! key is the id of its last entry, so the first key above a position is the row that holds the position's successor.
//! A row that has only [marks](super::feed_marks) has a key just above those of the changes so far.
//!
//! As in Kafka, the rows are grouped into *segments*, and only whole segments are dropped:
//!
//! ```text
//!   trimmed_through                                            last
//!          v                                                    v
//!   ... gone | closed segment | closed segment | open segment ...|
//! ```
//!
//! The open segment is closed when it holds a sixteenth of the retention's bytes, or is a sixteenth of its age old. So
//! a shard has few segments, and trimming is one range deletion that needs no read.
//!
//! Each log entry carries the retention of the primary that proposed it, and time is the shard's age. Every replica
//! therefore trims at the same log entry, whatever its own settings and its own clock say.

use liana_engine::row_versions::versioned;
use liana_engine::{Space, WriteBatch};
use liana_model::Version;
use liana_model::feed::{FeedChange, FeedEntry, FeedId, FeedInfo, FeedRetention};
use liana_model::feed_row::{self, Cause, Trailer};
use liana_model::format::Format;

use super::StateMachine;
use super::applier::Applier;
use super::feed_state::{FeedWriter, Segment};

const SEGMENTS_PER_RETENTION: u64 = 16;
/// A row ends once its entries have this [size](FeedEntry::size), because a reader must decode a whole row.
pub const ROW_BYTES: usize = 32 << 10;

/// A sequence number above that of every change.
fn above_changes(format: Format) -> u64 {
    if format >= Format::EXACT { 1 << 53 } else { 1 << 32 }
}

/// The first id of a version that was handed out in this format, under this nonce.
fn first_id(version: Version, nonce: u32, format: Format) -> FeedId {
    fail::fail_point!("feed-id-lacks-stamp", |_| FeedId::first_of(version, None));
    FeedId::first_of(version, (format >= Format::EXACT).then_some(nonce))
}

impl Applier<'_> {
    /// Must come before the commands of a log entry.
    pub fn begin_feed_entries(&mut self, retention: FeedRetention) {
        self.feed.retention = Some(retention);
        (self.feed.blocks, self.feed.rows_of_marks) = (0, 0);
    }

    /// Appends a change to the feed. `version` is the version that the change has given its item.
    pub fn record_in_feed(&mut self, version: Version, change: FeedChange) {
        let Some(retention) = self.feed.retention else { return };
        let first = first_id(version, self.applied.nonce, self.applied.format);
        let info = &mut self.applied.feed.info;
        debug_assert!(version >= info.last.version, "a shard's changes come in the order of their versions");
        info.last = if version == info.last.version {
            FeedId { version, sequence: info.last.sequence + 1 }
        } else {
            first
        };
        info.entries_added += 1;
        if !retention.keeps_entries() {
            return;
        }
        let entry = FeedEntry { id: info.last, change };
        self.mark_cause();
        self.feed.unsaved_bytes += entry.size();
        self.feed.unsaved.push(entry);
        if self.feed.unsaved_bytes >= ROW_BYTES {
            self.save_feed_row();
        }
    }

    /// Must come after the commands of a log entry. Saves their changes, and drops what the retention no longer covers.
    pub fn end_feed_entries(&mut self) {
        let retention = self.feed.retention.take().expect("the log entry's changes have been begun");
        self.save_feed_row();
        let has_closed = self.close_segment_if_due(retention);
        let has_dropped = self.drop_old_segments(retention);
        if has_closed || has_dropped {
            match self.feed.trimmed_marks {
                last if self.applied.format >= Format::EXACT => self
                    .rows
                    .save(self.prefix.feed_segments(), &versioned(Format::EXACT, (&self.feed.closed, last))),
                Some(last) => self.rows.save(self.prefix.feed_segments(), &(&self.feed.closed, last)),
                None => self.rows.save(self.prefix.feed_segments(), &self.feed.closed),
            }
        }
        if !retention.keeps_entries() {
            let info = &mut self.applied.feed.info;
            info.trimmed_through = info.last;
        }
    }

    /// Makes every position so far invalid, because the graph has changes that the feed lacks.
    pub fn trim_whole_feed(&mut self) {
        fail::fail_point!("feed-outlives-load", |_| ());
        let start = first_id(self.next_version(), self.applied.nonce, self.applied.format);
        self.applied.feed.restart_at(start);
        *self.feed = FeedWriter { retention: self.feed.retention, ..FeedWriter::default() };
        self.rows.delete(self.prefix.feed_segments());
        self.rows.trim_feed(self.prefix.feed_rows(FeedId::default(), self.applied.feed.info.last));
    }

    pub fn save_feed_row(&mut self) {
        let last = match self.feed.unsaved.last() {
            Some(entry) => entry.id,
            None if self.feed.unsaved_marks.is_empty() => return,
            None => {
                self.feed.rows_of_marks += 1;
                let sequence = above_changes(self.applied.format) + self.feed.rows_of_marks;
                FeedId { version: self.applied.watermark.version, sequence }
            }
        };
        let key = self.prefix.feed_row(last);
        let marks = self.take_marks();
        let mut trailer = Trailer { index: self.applied.index, time_us: self.time_us(), marks };
        let row = feed_row::encode(last.version, &mut self.feed.unsaved, &mut trailer, self.applied.format);
        let bytes = (key.len() + self.rows.append_to_feed(key, &row)) as u64;
        let entries = self.feed.unsaved.len() as u64;
        self.feed.unsaved.clear();
        self.feed.unsaved_bytes = 0;
        self.feed.marked_cause = Cause::default();

        let age = self.applied.watermark.age;
        let counters = &mut self.applied.feed;
        if counters.open.bytes == 0 {
            counters.opened_at = age;
        }
        counters.open = Segment {
            last,
            written_at: age,
            entries: counters.open.entries + entries,
            bytes: counters.open.bytes + bytes,
        };
        counters.info.length += entries;
        counters.bytes += bytes;
    }

    /// Returns whether it closed the open segment.
    fn close_segment_if_due(&mut self, retention: FeedRetention) -> bool {
        let counters = &mut self.applied.feed;
        let is_full = counters.open.bytes >= retention.bytes / SEGMENTS_PER_RETENTION;
        let is_old =
            self.applied.watermark.age - counters.opened_at >= retention.age / SEGMENTS_PER_RETENTION;
        if counters.open.bytes == 0 || !(is_full || is_old) {
            return false;
        }
        let open = std::mem::take(&mut counters.open);
        // Consumers are told only of changes that have been trimmed, so the marks after the last change are a segment apart.
        if open.entries > 0 && open.last > counters.info.last {
            self.feed.closed.push_back(Segment { last: counters.info.last, ..open });
            self.feed.closed.push_back(Segment { entries: 0, bytes: 0, ..open });
        } else {
            self.feed.closed.push_back(open);
        }
        true
    }

    /// Returns whether it dropped any segment.
    fn drop_old_segments(&mut self, retention: FeedRetention) -> bool {
        let counters = &mut self.applied.feed;
        let trimmed_before = self.feed.trimmed_rows(&counters.info);
        while let Some(oldest) = self.feed.closed.front() {
            let has_expired = self.applied.watermark.age - oldest.written_at >= retention.age;
            if !has_expired && fits(counters.bytes, retention) {
                break;
            }
            counters.bytes -= oldest.bytes;
            counters.info.length -= oldest.entries;
            self.feed.trimmed_marks = (oldest.entries == 0).then_some(oldest.last);
            if oldest.entries > 0 {
                counters.info.trimmed_through = oldest.last;
            }
            self.feed.closed.pop_front();
        }
        let trimmed_through = self.feed.trimmed_rows(&counters.info);
        if trimmed_through == trimmed_before {
            return false;
        }
        // A crash may have kept a large entry, and lost its deletion of the rows that it trimmed.
        let is_first = !std::mem::replace(&mut self.feed.has_trimmed, true);
        let after = if is_first { FeedId::default() } else { trimmed_before };
        self.rows.trim_feed(self.prefix.feed_rows(after, trimmed_through));
        true
    }
}

impl StateMachine {
    /// The extent of the feed, as of the last entry applied.
    pub fn feed_info(&self) -> FeedInfo {
        self.applied.feed.info
    }

    /// The size of the rows that the feed keeps.
    pub fn feed_bytes(&self) -> u64 {
        self.applied.feed.bytes
    }

    /// The lowest retention under which a trim leaves fifteen sixteenths of `bytes`. It is above `bytes` while the feed has
    /// the larger segments of a higher retention, one of which could be all that it holds.
    pub fn retention_that_keeps(&self, bytes: u64) -> u64 {
        fail::fail_point!("falling-allowance-empties-feed", |_| bytes);
        let segments = self.feed.closed.iter().chain([&self.applied.feed.open]);
        let largest = segments.map(|segment| segment.bytes).max().unwrap_or(0);
        bytes + largest.saturating_sub(bytes / SEGMENTS_PER_RETENTION)
    }

    /// Whether the feed's ids have stamps, and it keeps no change from before they had.
    pub fn is_feed_stamped(&self) -> bool {
        self.applied.format >= Format::EXACT
            && self.applied.last_unstamped <= self.feed_info().trimmed_through.version
    }

    /// The key of the last row that has been trimmed.
    pub fn trimmed_feed_rows(&self) -> FeedId {
        self.feed.trimmed_rows(&self.applied.feed.info)
    }

    /// Empties the feed, and makes every position before the present version invalid. A new history may lack changes
    /// that consumers have already handled, and no surviving copy can tell whether it does.
    pub(super) fn restart_feed(&mut self, format: Format, batch: &mut WriteBatch) {
        // The history has had no primary yet, and the low bits of its id are as good as random.
        let start = first_id(self.applied.watermark.version, self.applied.history.0 as u32, format);
        self.applied.feed.restart_at(start);
        self.feed = FeedWriter::default();
        batch.delete(Space::Graph, self.prefix.feed_segments());
        self.clear_feed_space(batch);
    }
}

fn fits(bytes: u64, retention: FeedRetention) -> bool {
    fail::fail_point!("feed-trimmed-early", |_| bytes <= retention.bytes / 2);
    bytes <= retention.bytes
}
