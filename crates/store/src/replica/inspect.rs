//! A look at a replica's log from outside. The simulator rebuilds the one true history from it.

use std::ops::Range;

use raft::{GetEntriesContext, Storage};

use super::state::Replica;
use crate::disk::decode;
use crate::machine::Entry;

impl Replica {
    /// The indexes of the entries that the log still holds.
    pub fn log_span(&self) -> Range<u64> {
        let log = &self.raft.raft.raft_log;
        log.first_index()..log.last_index() + 1
    }

    /// The term and content of an applied entry, unless it was truncated away. The entry with which Raft
    /// opens a term has no content.
    pub fn applied_entry(&self, index: u64) -> Option<(u64, Option<Entry>)> {
        let entries = self.raft.store().entries(index, index + 1, None, GetEntriesContext::empty(false));
        let entry = entries.ok()?.pop()?;
        Some((entry.term, (!entry.data.is_empty()).then(|| decode(&entry.data)).transpose().ok()?))
    }
}
