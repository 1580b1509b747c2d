//! What one shard owes another, in the model.

use std::collections::BTreeMap;

use liana_model::{Id, Key};

use super::items::Link;
use super::items::WriteId;

/// What a write does to one list.
#[derive(Clone, Copy)]
pub struct ListEdit {
    pub list: Key,
    pub id2: Id,
    pub link: Option<Link>,
    /// False if the shard that ordered the write found nothing to delete.
    pub applies: bool,
}

/// A write, the list that it named, and its halves on the other shard. A retry has none of these.
pub type Pending = Option<(WriteId, Key, Vec<ListEdit>)>;

#[derive(Default)]
pub struct Outbox {
    /// By number.
    pub issued: BTreeMap<u64, Pending>,
    /// The number of the last one that was issued, and of the last that the source has settled.
    pub last: u64,
    trimmed: u64,
    /// The model does not know the ones up to this number, which come from a recovered copy or a fork, and so it
    /// takes them from the log.
    pub base: u64,
    /// The number of the last one that was done.
    pub done: u64,
    /// What `done` was before the numbers last jumped. A recovery renumbers some that may have been done by then.
    pub done_before_jump: u64,
    /// A loss may have taken the ones up to this number, so they may be skipped.
    pub excused: u64,
}

impl Outbox {
    /// When none is unsettled, the numbers go on from the highest that the source has given to any destination.
    pub fn issue(&mut self, pending: Pending, last_sequence: &mut u64) {
        if self.trimmed == self.last {
            (self.trimmed, self.last) = (*last_sequence, *last_sequence);
        }
        self.last += 1;
        *last_sequence = self.last.max(*last_sequence);
        self.issued.insert(self.last, pending);
    }

    pub fn trim(&mut self, through: u64) {
        self.trimmed = through.min(self.last).max(self.trimmed);
    }

    /// The source now has the unknown ones `trimmed + 1..=last`, and no others.
    pub fn restart(&mut self, trimmed: u64, last: u64) {
        (self.excused, self.trimmed, self.base, self.last) = (trimmed, trimmed, last, last);
        self.issued.clear();
    }

    /// How far the destination may jump without passing over one that it is owed.
    pub fn skippable(&self) -> u64 {
        let behind = self.done.max(self.excused);
        if behind < self.base || behind >= self.last {
            return behind;
        }
        self.issued.range(behind + 1..).next().map_or(behind, |(next, _)| next - 1)
    }
}
