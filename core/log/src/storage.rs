//! How raft-rs reads the [`Log`].
//!
//! It would read as much as it likes, whenever it hears from a peer, and would panic if a read of committed entries failed. So it
//! gets entries from the engine only for an append that [has been allowed](Log::allow_send). For every other purpose it gets those
//! that are not in memory without their data, which neither it nor the replica looks at.

use std::ops::Range;

use liana_engine::Result;
use raft::eraftpb::{ConfState, Entry, HardState, Snapshot};
use raft::{GetEntriesContext, RaftState, Storage, StorageError};

use super::entry::{snapshot_at, with_entry_type};
use super::{Log, rows};

/// An empty peer is sent a snapshot rather than a longer log than this. A snapshot is throttled, and cheap to take in,
/// while applying a long log would hold up the fills of that node's other replicas.
const MAX_LOG_FOR_EMPTY_PEER: usize = 256 << 10;
/// What an entry is taken to add to a message besides its data.
const ENTRY_OVERHEAD_BYTES: u64 = 16;

/// Collects entries up to a size. It always takes the first entry, however large.
struct BoundedEntries {
    entries: Vec<Entry>,
    bytes: u64,
    max_bytes: u64,
}

impl BoundedEntries {
    fn new(max_bytes: u64) -> BoundedEntries {
        BoundedEntries { entries: Vec::new(), bytes: 0, max_bytes }
    }

    /// Returns whether the entry fitted. Once one has not, no later one does.
    fn push(&mut self, entry: Entry) -> bool {
        self.bytes += entry.data.len() as u64 + ENTRY_OVERHEAD_BYTES;
        let fits = self.entries.is_empty() || self.bytes <= self.max_bytes;
        if fits {
            self.entries.push(entry);
        }
        fits
    }
}

impl Log {
    /// One entry, unless it has been truncated or cannot be read.
    pub fn entry(&self, index: u64) -> Option<Entry> {
        self.read_or_keep_error(index..index + 1, 0)?.pop()
    }

    /// The first of these entries, and as many more as fit. Returns `None` if the first has been truncated, or if the read
    /// [fails](Log::take_read_error).
    pub fn read_or_keep_error(&self, indexes: Range<u64>, max_bytes: u64) -> Option<Vec<Entry>> {
        let read = (indexes.start > self.spans.base()).then(|| self.read(indexes, max_bytes))?;
        read.map_err(|error| self.read_error.replace(Some(error))).ok()
    }

    pub(crate) fn read(&self, indexes: Range<u64>, max_bytes: u64) -> Result<Vec<Entry>> {
        let (mut found, end) = (BoundedEntries::new(max_bytes), indexes.end.min(self.last() + 1));
        loop {
            let next = indexes.start + found.entries.len() as u64;
            if next >= end || (found.bytes > max_bytes) {
                return Ok(found.entries);
            }
            match self.in_memory(next) {
                Some(entry) => _ = found.push(entry.clone()),
                None => self.read_engine(next..end.min(self.next_in_memory(next)), &mut found)?,
            }
        }
    }

    /// Lets raft-rs read about this much from the engine for its next append, or withdraws that.
    pub fn allow_send(&self, max_bytes: Option<u64>) {
        self.sendable_bytes.set(max_bytes);
    }

    /// Whether raft-rs has wanted to send entries that are only on the engine.
    pub fn has_deferred_send(&self) -> bool {
        self.has_deferred_send.get()
    }

    pub fn set_deferred_send(&self, is_deferred: bool) {
        self.has_deferred_send.set(is_deferred);
    }

    fn without_data(&self, index: u64) -> Entry {
        let change = self.unapplied_membership_changes().find(|entry| entry.index == index);
        let term = self.term_at(index).expect("raft-rs asks only for entries that the log has");
        change.cloned().unwrap_or_else(|| Entry { index, term, ..Entry::default() })
    }

    /// A membership change is proposed only when the one before it is committed. So if the log has two that are not
    /// applied, the last but one is committed, and the replica must apply it before it may campaign.
    fn known_commit_index(&self) -> u64 {
        fail::fail_point!("commit-not-inferred", |_| self.applied.index);
        self.unapplied_membership_changes().nth_back(1).map_or(self.applied.index, |entry| entry.index)
    }

    /// A restart reads only the end of the log, so a gap further back is first found here.
    fn read_engine(&self, indexes: Range<u64>, found: &mut BoundedEntries) -> Result<()> {
        let mut next = indexes.start;
        let mut is_done = false;
        rows::read_entries(&*self.engine, self.prefix, indexes.clone(), |entry| {
            if entry.index != next {
                return false;
            }
            next += 1;
            is_done = !found.push(with_entry_type(entry)) || next == indexes.end;
            !is_done
        })?;
        if is_done { Ok(()) } else { Err(rows::gap_error(self.prefix)) }
    }
}

impl Storage for Log {
    fn initial_state(&self) -> raft::Result<RaftState> {
        let commit = self.known_commit_index();
        let state = HardState { term: self.term, vote: self.vote, commit, ..HardState::default() };
        Ok(RaftState::new(state, self.initial_members.clone()))
    }

    fn entries(
        &self,
        low: u64,
        high: u64,
        max_size: impl Into<Option<u64>>,
        purpose: GetEntriesContext,
    ) -> raft::Result<Vec<Entry>> {
        // The library allows an asynchronous read only when it is sending to a peer.
        let is_for_empty_peer = low == 1 && self.applied.index > 0 && purpose.can_async();
        if low <= self.spans.base() || (is_for_empty_peer && self.total_bytes() > MAX_LOG_FOR_EMPTY_PEER) {
            return Err(StorageError::Compacted.into());
        }
        let max_bytes = max_size.into().unwrap_or(u64::MAX);
        if purpose.can_async() && self.is_only_on_engine(low) {
            let Some(allowed) = self.sendable_bytes.take() else {
                self.has_deferred_send.set(true);
                return Err(StorageError::LogTemporarilyUnavailable.into());
            };
            let entries = self.read_or_keep_error(low..high, allowed.min(max_bytes));
            return entries.ok_or(StorageError::LogTemporarilyUnavailable.into());
        }
        let mut found = BoundedEntries::new(max_bytes);
        for index in low..high {
            let entry = match self.in_memory(index) {
                Some(entry) => entry.clone(),
                None if purpose.can_async() => {
                    self.has_deferred_send.set(true);
                    break;
                }
                None => self.without_data(index),
            };
            if !found.push(entry) {
                break;
            }
        }
        Ok(found.entries)
    }

    fn term(&self, index: u64) -> raft::Result<u64> {
        let error =
            if index < self.spans.base() { StorageError::Compacted } else { StorageError::Unavailable };
        self.spans.term(index).ok_or(error.into())
    }

    fn first_index(&self) -> raft::Result<u64> {
        Ok(self.spans.base() + 1)
    }

    fn last_index(&self) -> raft::Result<u64> {
        Ok(self.last())
    }

    /// Returns only a placeholder. The rows are streamed apart from Raft.
    fn snapshot(&self, _: u64, _: u64) -> raft::Result<Snapshot> {
        Ok(snapshot_at(self.applied, ConfState::default()))
    }
}
