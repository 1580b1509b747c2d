//! What one shard owes another, in the model.

use liana_graph::{Id, Key};

use super::items::Link;
use super::ledger::WriteId;

/// What a write does to one list.
#[derive(Clone, Copy)]
pub struct Half {
    pub list: Key,
    pub id2: Id,
    pub link: Option<Link>,
    /// False if the shard that ordered the write found nothing to delete.
    pub applies: bool,
}

#[derive(Default)]
pub struct Duties {
    /// Each with its write, and the list that the write named. A retry leaves a duty with neither.
    pub issued: Vec<Option<(WriteId, Key, Vec<Half>)>>,
    /// The number before that of the first one in `issued`. The model does not know the ones up to this number,
    /// which come from a recovered copy or a fork, and so it takes them from the log.
    pub base: u64,
    /// The number of the last one that was done.
    pub done: u64,
    /// What `done` was before the numbers last jumped. A recovery renumbers some that may have been done by then.
    pub done_before_jump: u64,
    /// A loss may have taken the ones up to this number, so they may be skipped.
    pub waived: u64,
}

impl Duties {
    pub fn last(&self) -> u64 {
        self.base + self.issued.len() as u64
    }
}
