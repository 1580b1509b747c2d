//! Exposes a replica's log and rows, from which the simulator reconstructs the committed history.

use std::collections::BTreeMap;
use std::ops::Range;

use liana_model::{Id, Key, ShardId, TypeId};
use raft::{GetEntriesContext, Storage};

use super::state::Replica;
use crate::engine::{Result, Space, decode, keys};
use crate::reader::Reader;
use crate::state::{EntryPayload, OutboxCursor};

impl Replica {
    /// The indexes of the entries that the log still holds.
    pub fn log_span(&self) -> Range<u64> {
        let log = &self.raft.raft.raft_log;
        log.first_index()..log.last_index() + 1
    }

    /// The term and content of an applied entry, unless it was truncated away. The entry with which Raft
    /// opens a term has no content.
    pub fn applied_entry(&self, index: u64) -> Option<(u64, Option<EntryPayload>)> {
        let entries = self.raft.store().entries(index, index + 1, None, GetEntriesContext::empty(false));
        let entry = entries.ok()?.pop()?;
        Some((entry.term, (!entry.data.is_empty()).then(|| decode(&entry.data)).transpose().ok()?))
    }

    /// It is also known for the last entry that the log has dropped.
    pub fn term_at(&self, index: u64) -> Option<u64> {
        self.raft.store().term(index).ok()
    }

    /// The last id that `OBJ.ADD` handed out.
    pub fn last_id(&self) -> Id {
        self.machine.last_id()
    }

    /// The highest sequence number that an inverse write has had.
    pub fn last_sequence(&self) -> u64 {
        self.machine.last_sequence()
    }

    pub fn outbox_cursor(&self, reader: &Reader, from: ShardId) -> Result<OutboxCursor> {
        reader
            .0
            .get(Space::Graph, &self.prefix().cursor(from))?
            .map_or(Ok(OutboxCursor::default()), |row| decode(&row))
    }

    /// For each item that has any row: how many heads, link rows and link times it has.
    pub fn count_rows(&self, reader: &Reader) -> Result<BTreeMap<Key, [u64; 3]>> {
        let all = Key::object(0)..=Key::list(Id::MAX, TypeId::MAX);
        let ([rows, times], mut counts) = (self.prefix().link_rows_of(&all), BTreeMap::<_, [u64; 3]>::new());
        for (table, range) in [self.prefix().heads_of(&all), rows, times].into_iter().enumerate() {
            reader.0.scan(Space::Graph, &range.start[..]..&range.end[..], &mut |key, _| {
                counts.entry(keys::key_of_row(key)).or_default()[table] += 1;
                true
            })?;
        }
        Ok(counts)
    }
}
