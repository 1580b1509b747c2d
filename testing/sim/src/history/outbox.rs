//! The model's outbox: the inverse writes that one shard (the source) owes to another (the destination).
//!
//! The source numbers its inverse writes, and the destination applies each number once, in order. The numbers
//! have gaps, because all of a source's outboxes share one counter. The model must number them as the store
//! does.

use std::collections::BTreeMap;

use liana_model::command::Write;
use liana_model::history::ShardPosition;
use liana_model::purge::PurgeDelete;
use liana_model::{Id, Key, Version};

use super::items::Link;
use super::items::WriteId;

/// What a write does to one list: it sets the link to `id2`, or removes that link if `link` is `None`.
#[derive(Clone, Copy)]
pub struct ListEdit {
    pub list: Key,
    pub id2: Id,
    pub link: Option<Link>,
    /// False if the shard that ordered the write found nothing to delete, so the inverse list must not
    /// change. From format 10 on, a `LINK.DEL` always applies.
    pub applies: bool,
}

/// What the destination must do for one row of the outbox.
#[derive(Clone)]
pub enum Pending {
    /// An inverse write: the client's write, the list that it named, its edits on the destination, and its version
    /// on the source.
    Inverse(WriteId, Key, Vec<ListEdit>, Version),
    /// The same for a delete that a purge has made, or has not made because the link was newer, and for a wanted link.
    PurgeInverse(Vec<ListEdit>, Version),
    /// A doomed link that the destination orders.
    PurgeDelete(PurgeDelete),
    /// The retry of a write that has already taken effect. It uses up a number and a version too.
    Retry,
    /// The writes of a block that the destination orders.
    BlockPart { writes: Vec<WriteId>, is_retry: bool },
    /// A client's write that the source has only passed on.
    Relayed(Write),
}

/// The state of the inverse writes from one source to one destination.
#[derive(Default)]
pub struct Outbox {
    /// The inverse writes that the source has committed, by number.
    pub issued: BTreeMap<u64, Pending>,
    /// The number of the last inverse write that the source has issued.
    pub last: u64,
    /// The source has removed the inverse writes up to this number from its outbox.
    trimmed: u64,
    /// The inverse writes up to this number come from a recovered copy or a fork. The model never saw them
    /// issued, so it takes their contents from the destination's log.
    pub base: u64,
    /// The number of the last inverse write that the destination has applied.
    pub done: u64,
    /// What `done` was before it last jumped over a gap. A recovery renumbers inverse writes, and the
    /// destination must not apply again those whose old numbers it had already reached.
    pub done_before_jump: u64,
    /// From format 10 on, `done_before_jump` follows the old numbers until a write comes that has none, and meanwhile
    /// outlasts a further jump.
    pub follows_first_numbers: bool,
    /// The inverse writes up to this number may have been lost with their shard, so the destination may skip
    /// them.
    pub excused: u64,
    /// The source's position in the last delivery, and whether that may lie off the source's true history.
    pub source: Option<ShardPosition>,
    pub source_may_be_fork: bool,
}

impl Outbox {
    /// Adds an inverse write. An empty outbox continues from `last_sequence`, which is the highest number
    /// that the source has used for any destination.
    pub fn issue(&mut self, pending: Pending, last_sequence: &mut u64) {
        if self.trimmed == self.last {
            self.trimmed = *last_sequence;
            self.last = *last_sequence;
        }
        self.last += 1;
        *last_sequence = self.last.max(*last_sequence);
        self.issued.insert(self.last, pending);
    }

    pub fn is_trimmed(&self) -> bool {
        self.trimmed == self.last
    }

    pub fn trim(&mut self, through: u64) {
        self.trimmed = through.min(self.last).max(self.trimmed);
    }

    /// After a recovery or a fork, the source holds only the numbers `trimmed + 1..=last`, with unknown
    /// contents.
    pub fn restart(&mut self, trimmed: u64, last: u64) {
        self.excused = trimmed;
        self.trimmed = trimmed;
        self.base = last;
        self.last = last;
        self.issued.clear();
    }

    /// The highest number to which the destination may jump without missing an inverse write that it is owed.
    pub fn skippable(&self) -> u64 {
        let behind = self.done.max(self.excused);
        if behind < self.base || behind >= self.last {
            return behind;
        }
        self.issued.range(behind + 1..).next().map_or(behind, |(next, _)| next - 1)
    }
}
