//! How raft-rs reads the [`Log`].

use std::ops::Range;

use liana_engine::Result;
use raft::eraftpb::{ConfState, Entry, HardState, Snapshot};
use raft::{GetEntriesContext, RaftState, Storage, StorageError};

use super::entry::snapshot_at;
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
        self.entries(index, index + 1, None, GetEntriesContext::empty(false)).ok()?.pop()
    }

    /// A membership change is proposed only when the one before it is committed. So if the log has two that are not
    /// applied, the last but one is committed, and the replica must apply it before it may campaign.
    fn known_commit_index(&self) -> u64 {
        fail::fail_point!("commit-not-inferred", |_| self.applied.index);
        self.unapplied_membership_changes().nth_back(1).map_or(self.applied.index, |entry| entry.index)
    }

    /// Reads applied entries from the engine. A restart reads only the end of the log, so a gap further back is first
    /// found here.
    fn read_applied(&self, indexes: Range<u64>, found: &mut BoundedEntries) -> Result<()> {
        let mut next = indexes.start;
        let mut is_done = false;
        rows::read_entries(&*self.engine, self.prefix, indexes.clone(), |entry| {
            if entry.index != next {
                return false;
            }
            next += 1;
            is_done = !found.push(entry) || next == indexes.end;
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
        let mut found = BoundedEntries { entries: Vec::new(), bytes: 0, max_bytes };
        let first_unapplied = self.applied.index + 1;
        let first_from_memory = first_unapplied.clamp(low, high);
        if low < first_from_memory
            && let Err(error) = self.read_applied(low..first_from_memory, &mut found)
        {
            self.read_error.replace(Some(error));
            return Err(StorageError::LogTemporarilyUnavailable.into());
        }
        let skipped = first_from_memory.saturating_sub(first_unapplied) as usize;
        for entry in self.unapplied.iter().skip(skipped).take((high - first_from_memory) as usize) {
            if !found.push(entry.clone()) {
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
