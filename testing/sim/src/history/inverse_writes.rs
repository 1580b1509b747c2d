//! What one shard owes another, in the model.

use std::collections::BTreeMap;

use liana_model::{Id, Key};

use super::items::Link;
use super::items::WriteId;

/// What a write does to one list.
#[derive(Clone, Copy)]
pub struct Half {
    pub list: Key,
    pub id2: Id,
    pub link: Option<Link>,
    /// False if the shard that ordered the write found nothing to delete.
    pub applies: bool,
}

/// A write, the list that it named, and its halves on the other shard. A retry has none of these.
pub type Owed = Option<(WriteId, Key, Vec<Half>)>;

#[derive(Default)]
pub struct InverseWrites {
    /// By number.
    pub issued: BTreeMap<u64, Owed>,
    /// The number of the last one that was issued, and of the last that the source has settled.
    pub last: u64,
    settled: u64,
    /// The model does not know the ones up to this number, which come from a recovered copy or a fork, and so it
    /// takes them from the log.
    pub base: u64,
    /// The number of the last one that was done.
    pub done: u64,
    /// What `done` was before the numbers last jumped. A recovery renumbers some that may have been done by then.
    pub done_before_jump: u64,
    /// A loss may have taken the ones up to this number, so they may be skipped.
    pub waived: u64,
}

impl InverseWrites {
    /// When none is unsettled, the numbers go on from the highest that the source has given to any destination.
    pub fn issue(&mut self, owed: Owed, last_sequence: &mut u64) {
        if self.settled == self.last {
            (self.settled, self.last) = (*last_sequence, *last_sequence);
        }
        self.last += 1;
        *last_sequence = self.last.max(*last_sequence);
        self.issued.insert(self.last, owed);
    }

    pub fn settle(&mut self, through: u64) {
        self.settled = through.min(self.last).max(self.settled);
    }

    /// The source now has the unknown ones `settled + 1..=last`, and no others.
    pub fn restart(&mut self, settled: u64, last: u64) {
        (self.waived, self.settled, self.base, self.last) = (settled, settled, last, last);
        self.issued.clear();
    }

    /// How far the destination may jump without passing over one that it is owed.
    pub fn skippable(&self) -> u64 {
        let behind = self.done.max(self.waived);
        if behind < self.base || behind >= self.last {
            return behind;
        }
        self.issued.range(behind + 1..).next().map_or(behind, |(next, _)| next - 1)
    }
}
