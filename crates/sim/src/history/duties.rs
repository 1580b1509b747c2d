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
    pub changes: bool,
}

#[derive(Default)]
pub struct Duties {
    /// Each with its write, and the list that the write named. A retry leaves a duty with neither.
    pub issued: Vec<Option<(WriteId, Key, Vec<Half>)>>,
    pub done: usize,
}
