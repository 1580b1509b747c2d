//! The entries that the change feed of one history of one shard must have.

use liana_model::Millis;
use liana_model::feed::{FeedEntry, FeedId, FeedRetention};

use crate::time::Micros;

/// The store may trim this share of its retention at once.
const SEGMENTS: u64 = 16;

/// The feed of one history of one shard.
#[derive(Clone, Default)]
pub struct Feed {
    /// The position before the history's first change.
    pub start: FeedId,
    /// Every change of the history, in order.
    pub entries: Vec<TrueEntry>,
    /// The positions at which bulk loads have ended. No reader may pass one.
    pub loads: Vec<FeedId>,
    /// The retention in the shard's latest log entry, and the shard's age after that entry.
    pub(super) retention: FeedRetention,
    pub(super) age: Millis,
    /// An upper bound on the size of all that the feed's rows have ever held.
    pub(super) bytes: u64,
    /// The highest limit on bytes so far, which bounds the size of a segment.
    pub(super) highest_limit: u64,
    /// The rows that begin within this many of `bytes` have been beyond some entry's limit.
    pub(super) outgrown_bytes: u64,
}

/// An entry that the feed must have.
#[derive(Clone)]
pub struct TrueEntry {
    /// The id and the change.
    pub entry: FeedEntry,
    /// When the first replica applied the change.
    pub committed_at: Micros,
    /// The shard's age at the change.
    pub(super) age: Millis,
    /// An upper bound on the size of the rows of earlier log entries.
    pub(super) bytes_before_log_entry: u64,
}

impl Feed {
    /// The entries after a position.
    pub fn after(&self, position: FeedId) -> &[TrueEntry] {
        &self.entries[self.entries.partition_point(|it| it.entry.id <= position)..]
    }

    /// Whether a replica may lack some of the changes that follow the position.
    pub fn may_be_trimmed_after(&self, position: FeedId) -> bool {
        if position < self.start || self.loads.last().is_some_and(|&load| position < load) {
            return true;
        }
        let Some(next) = self.after(position).first() else { return false };
        self.age - next.age >= self.retention.age || next.bytes_before_log_entry < self.outgrown_bytes
    }

    /// Must follow each log entry. What a low limit has trimmed stays trimmed when the limit rises.
    pub(super) fn apply_limit(&mut self) {
        self.highest_limit = self.highest_limit.max(self.retention.bytes);
        let outgrown = (self.bytes + self.highest_limit / SEGMENTS).saturating_sub(self.retention.bytes);
        self.outgrown_bytes = self.outgrown_bytes.max(outgrown);
    }

    /// The entries after a position, up to the next bulk load.
    pub fn readable_after(&self, position: FeedId) -> impl Iterator<Item = &TrueEntry> {
        let load = self.loads.iter().find(|&&load| position < load);
        self.after(position).iter().take_while(move |it| load.is_none_or(|&load| it.entry.id < load))
    }

    /// The id of the next change, whose version begins with the id `first`.
    pub(super) fn next_id(&self, first: FeedId) -> FeedId {
        let version = first.version;
        assert!(
            self.entries.last().is_none_or(|last| last.entry.id.version <= version),
            "versions never fall"
        );
        let earlier = self.entries.iter().rev().take_while(|it| it.entry.id.version == version);
        FeedId { version, sequence: first.sequence + earlier.count() as u64 }
    }
}
