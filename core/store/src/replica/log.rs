//! A replica's Raft log, term and vote, on the engine.

use std::cell::RefCell;
use std::collections::VecDeque;
use std::sync::Arc;

use bytes::Bytes;
use liana_model::Millis;
use raft::eraftpb::{ConfState, Entry, EntryType, HardState, Snapshot};
use raft::{GetEntriesContext, RaftState, Storage, StorageError};
use serde::{Deserialize, Serialize};

use super::envelope::typed;
use super::outline::{Outline, Size, Span};
use crate::engine::{CopyPrefix, DiskError, Draft, Engine, Read, Result, Space, decode, keys};

/// An empty peer is sent a snapshot rather than a longer log than this. A snapshot is throttled, and cheap to take
/// in, while applying a log would hold up the fills of that node's other replicas.
const MAX_REPLAY: usize = 256 << 10;
/// Entries of more than this size bring the next summary forward, since a start must read them.
const USUAL_ENTRY_BYTES: usize = 4 << 10;

#[derive(Default, Serialize, Deserialize)]
struct Header {
    term: u64,
    vote: u64,
    summary: Outline,
}

pub struct Limits {
    pub entries: usize,
    pub bytes: usize,
    /// Entries from before the shard had this age are not kept.
    pub expired: Millis,
}

pub struct Log {
    area: CopyPrefix,
    engine: Arc<dyn Engine>,
    /// The group when the log was opened.
    members: ConfState,
    term: u64,
    vote: u64,
    outline: Outline,
    /// The index and term of the last entry applied.
    applied: (u64, u64),
    /// The entries after that. Raft asks for older ones only on behalf of a peer that is behind.
    unapplied: VecDeque<Entry>,
    /// Raft would panic on a failed read, so it is told to try later, and the failure waits here.
    failure: RefCell<Option<DiskError>>,
}

impl Log {
    pub fn open(
        engine: Arc<dyn Engine>,
        area: CopyPrefix,
        members: ConfState,
        applied: (u64, u64),
    ) -> Result<Log> {
        let Header { term, vote, summary: outline } = read_header(&*engine, area)?;
        let (summarized, (unapplied, failure)) = (outline.last(), Default::default());
        let mut log = Log { area, engine, members, term, vote, outline, applied, unapplied, failure };
        let mut in_order = true;
        read_entries(&*log.engine.clone(), area, summarized + 1, u64::MAX, |entry| {
            in_order = entry.index == log.last() + 1;
            log.push(entry);
            in_order
        })?;
        match in_order && (summarized..=log.last()).contains(&applied.0) {
            true => Ok(log),
            false => Err(gap(area)),
        }
    }

    /// The last entry that has any content, unless it has been applied.
    pub fn last_unapplied(&self) -> Option<&Entry> {
        self.unapplied.iter().rev().find(|entry| !entry.data.is_empty())
    }

    pub fn unapplied_after(&self, index: u64) -> impl Iterator<Item = &Entry> {
        self.unapplied.range(self.unapplied.partition_point(|entry| entry.index <= index)..)
    }

    /// The unapplied entries that change the group.
    pub fn regroupings(&self) -> impl DoubleEndedIterator<Item = &Entry> {
        self.unapplied.iter().filter(|entry| entry.entry_type == EntryType::EntryConfChangeV2)
    }

    /// The commit index is not saved: the applied index stands in for it after a restart.
    pub fn save_vote(&mut self, state: &HardState, draft: &mut Draft) {
        if (state.term, state.vote) != (self.term, self.vote) {
            (self.term, self.vote) = (state.term, state.vote);
            self.save_header(draft);
        }
    }

    /// Replaces whatever was at and after the first entry's index.
    pub fn append(&mut self, entries: Vec<Entry>, draft: &mut Draft) {
        while entries.first().is_some_and(|first| first.index <= self.last()) {
            draft.delete(Space::Log, self.area.log_entry(self.last()));
            self.outline.remove_last_entry();
            self.unapplied.pop_back();
        }
        for entry in entries {
            let value = [&entry.term.to_le_bytes()[..], &entry.data].concat();
            draft.put(Space::Log, self.area.log_entry(entry.index), value);
            self.push(entry);
        }
    }

    pub fn set_applied(&mut self, applied: (u64, u64)) {
        self.applied = applied;
        while self.unapplied.front().is_some_and(|entry| entry.index <= applied.0) {
            self.unapplied.pop_front();
        }
    }

    /// Drops the entries up to `index`, but keeps a tail of this size. It waits until as much again can go, since each
    /// truncation burdens the engine.
    pub fn release(&mut self, index: u64, tail: usize, draft: &mut Draft) {
        let needed = self.bytes_from(index.min(self.applied.0) + 1);
        if self.bytes_from(0) > tail + needed.max(tail) {
            self.truncate_while(|span, rest| span.last <= index && rest.bytes >= tail, draft);
        }
    }

    /// Keeps about this much. It waits for a quarter more, for the same reason.
    pub fn truncate(&mut self, Limits { entries, bytes, expired }: Limits, draft: &mut Draft) {
        let is_expired = |span: &Span| span.merged_at.is_some_and(|age| age < expired);
        let size = self.outline.size_from(0);
        let is_too_long = size.entries > entries + entries / 4 || size.bytes > bytes + bytes / 4;
        if is_too_long || self.outline.oldest().is_some_and(is_expired) {
            let is_enough = |rest: Size| rest.entries >= entries || rest.bytes >= bytes;
            self.truncate_while(|span, rest| is_enough(rest) || is_expired(span), draft);
        }
    }

    /// Saves a new summary of the log, once this many applied entries are missing from the last one.
    pub fn summarize(&mut self, entries: usize, age: Millis, draft: &mut Draft) {
        let missing = self.outline.unsummarized(self.applied.0);
        if missing.entries >= entries || missing.bytes >= entries * USUAL_ENTRY_BYTES {
            self.outline.summarize(self.applied.0, age);
            self.save_header(draft);
        }
    }

    /// Starts again in `area`, after the snapshot that is there. The term and the vote are kept.
    pub fn restart(&mut self, applied: (u64, u64), area: CopyPrefix, draft: &mut Draft) {
        (self.area, self.outline) = (area, Outline::after(applied));
        (self.unapplied, self.applied) = (VecDeque::new(), applied);
        self.save_header(draft);
    }

    pub fn take_failure(&self) -> Result<()> {
        self.failure.take().map_or(Ok(()), Err)
    }

    /// The size of the entries that it has from that index on. Far back in a long log, it may count a few more.
    pub fn bytes_from(&self, index: u64) -> usize {
        self.outline.size_from(index).bytes
    }

    fn last(&self) -> u64 {
        self.outline.last()
    }

    fn push(&mut self, entry: Entry) {
        self.outline.push(entry.term, entry.data.len());
        if entry.index > self.applied.0 {
            self.unapplied.push_back(typed(entry));
        }
    }

    /// The condition is given the oldest span, and what would remain without it. Unapplied entries always stay.
    fn truncate_while(&mut self, is_unwanted: impl Fn(&Span, Size) -> bool, draft: &mut Draft) {
        let (first, applied) = (self.outline.base() + 1, self.applied.0);
        self.outline.truncate_while(|span, rest| span.last <= applied && is_unwanted(span, rest));
        if self.outline.base() >= first {
            draft.clear(Space::Log, self.area.log_entry(first)..self.area.log_entry(self.outline.base() + 1));
            self.save_header(draft);
        }
    }

    fn save_header(&self, draft: &mut Draft) {
        let header = Header { term: self.term, vote: self.vote, summary: self.outline.summary() };
        draft.save(Space::Log, self.area.log_header(), &header);
    }
}

/// Writes an empty log that begins after the entry with this index and term.
pub fn create(area: CopyPrefix, base: (u64, u64), draft: &mut Draft) {
    let header = Header { term: base.1, vote: raft::INVALID_ID, summary: Outline::after(base) };
    draft.save(Space::Log, area.log_header(), &header);
}

pub fn read_term(engine: &dyn Read, area: CopyPrefix) -> Result<u64> {
    Ok(read_header(engine, area)?.term)
}

/// The entries after the index `applied`, up to the first that is missing.
pub fn read_tail(engine: &dyn Read, area: CopyPrefix, applied: u64) -> Result<Vec<Entry>> {
    let mut tail = Vec::new();
    read_entries(engine, area, applied + 1, u64::MAX, |entry| {
        let is_next = entry.index == applied + 1 + tail.len() as u64;
        if is_next {
            tail.push(entry);
        }
        is_next
    })?;
    Ok(tail)
}

fn gap(area: CopyPrefix) -> DiskError {
    DiskError::Invalid(format!("the log of shard {} has a gap", area.shard))
}

fn read_header(engine: &dyn Read, area: CopyPrefix) -> Result<Header> {
    engine.get(Space::Log, &area.log_header())?.map_or(Ok(Header::default()), |bytes| decode(&bytes))
}

fn read_entries(
    engine: &dyn Read,
    area: CopyPrefix,
    low: u64,
    high: u64,
    mut visit: impl FnMut(Entry) -> bool,
) -> Result<()> {
    engine.scan(Space::Log, &area.log_entry(low)[..]..&area.log_entry(high)[..], &mut |key, value| {
        let (term, data) = value.split_first_chunk().unwrap_or((&[0; 8], &[]));
        let (index, term) = (keys::index_of_entry(key), u64::from_le_bytes(*term));
        visit(Entry { index, term, data: Bytes::copy_from_slice(data), ..Entry::default() })
    })
}

impl Storage for Log {
    fn initial_state(&self) -> raft::Result<RaftState> {
        let Log { term, vote, .. } = *self;
        // A change of the group is proposed only when the one before it is committed.
        let commit = self.regroupings().nth_back(1).map_or(self.applied.0, |entry| entry.index);
        let state = HardState { term, vote, commit, ..HardState::default() };
        Ok(RaftState::new(state, self.members.clone()))
    }

    fn entries(
        &self,
        low: u64,
        high: u64,
        max_size: impl Into<Option<u64>>,
        purpose: GetEntriesContext,
    ) -> raft::Result<Vec<Entry>> {
        let for_empty_peer = low == 1 && self.applied.0 > 0 && purpose.can_async();
        if low <= self.outline.base() || (for_empty_peer && self.bytes_from(0) > MAX_REPLAY) {
            return Err(StorageError::Compacted.into());
        }
        let (mut entries, mut size, max_size) = (Vec::new(), 0, max_size.into().unwrap_or(u64::MAX));
        let mut take = |entry: Entry| {
            size += entry.data.len() as u64 + 16;
            let wanted = entries.is_empty() || size <= max_size;
            wanted.then(|| entries.push(entry)).is_some()
        };
        let split = (self.applied.0 + 1).clamp(low, high);
        if low < split {
            // A start reads only the end of the log, so a gap before that would be found here.
            let mut next = low;
            let read = read_entries(&*self.engine, self.area, low, split, |entry| {
                let is_next = entry.index == next;
                if is_next {
                    next = if take(entry) { next + 1 } else { split };
                }
                is_next && next < split
            });
            if let Some(error) = read.err().or_else(|| (next < split).then(|| gap(self.area))) {
                self.failure.replace(Some(error));
                return Err(StorageError::LogTemporarilyUnavailable.into());
            }
        }
        let skip = split.saturating_sub(self.applied.0 + 1) as usize;
        self.unapplied.iter().skip(skip).take((high - split) as usize).cloned().all(take);
        Ok(entries)
    }

    fn term(&self, index: u64) -> raft::Result<u64> {
        let error =
            if index < self.outline.base() { StorageError::Compacted } else { StorageError::Unavailable };
        self.outline.term(index).ok_or(error.into())
    }

    fn first_index(&self) -> raft::Result<u64> {
        Ok(self.outline.base() + 1)
    }

    fn last_index(&self) -> raft::Result<u64> {
        Ok(self.last())
    }

    /// Only a promise of one. The state itself is streamed apart from Raft.
    fn snapshot(&self, _: u64, _: u64) -> raft::Result<Snapshot> {
        Ok(snapshot_at(self.applied, ConfState::default()))
    }
}

pub fn snapshot_at((index, term): (u64, u64), members: ConfState) -> Snapshot {
    let mut snapshot = Snapshot::default();
    let metadata = snapshot.mut_metadata();
    (metadata.index, metadata.term) = (index, term);
    metadata.set_conf_state(members);
    snapshot
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::engine::MemoryEngine;
    use crate::state::{self, Members};

    #[test]
    fn a_log_with_two_changes_of_the_group_knows_after_a_restart_that_the_first_is_committed() {
        let engine: Arc<dyn Engine> = Arc::new(MemoryEngine::default());
        let open = || {
            Log::open(engine.clone(), CopyPrefix { shard: 0, copy: 0 }, ConfState::default(), (0, 0)).unwrap()
        };
        let entry = |index| {
            let entry = state::EntryPayload {
                members: (index % 2 == 0).then(Members::default),
                ..Default::default()
            };
            Entry { index, term: 1, data: postcard::to_stdvec(&entry).unwrap().into(), ..Entry::default() }
        };
        let mut draft = Draft::new(engine.clone());
        open().append((1..=5).map(entry).collect(), &mut draft);
        draft.write().unwrap();
        assert_eq!(open().initial_state().unwrap().hard_state.commit, 2);
    }
}
