//! A replica's Raft log, term and vote, on the engine.

use std::cell::RefCell;
use std::collections::VecDeque;
use std::sync::Arc;

use bytes::Bytes;
use raft::eraftpb::{ConfState, Entry, EntryType, HardState, Snapshot};
use raft::{GetEntriesContext, RaftState, Storage, StorageError};
use serde::{Deserialize, Serialize};

use super::envelope::typed;
use crate::disk::{Area, DiskError, Draft, Engine, Read, Result, Space, decode, keys};

/// An empty peer is sent a snapshot rather than a longer log than this. A snapshot is throttled, and cheap to take
/// in, while applying a log would hold up the fills of that node's other replicas.
const MAX_REPLAY: usize = 256 << 10;

#[derive(Clone, Copy, Default, Serialize, Deserialize)]
struct Header {
    term: u64,
    vote: u64,
    /// The index and term of the last entry that was truncated away.
    base: (u64, u64),
}

pub struct Log {
    area: Area,
    engine: Arc<dyn Engine>,
    /// The group when the log was opened.
    members: ConfState,
    header: Header,
    /// The term of each entry after the base, and how many bytes came before it.
    outline: VecDeque<(u64, usize)>,
    /// How many came before the next.
    end: usize,
    /// The index and term of the last entry applied.
    applied: (u64, u64),
    /// The entries after that. Raft asks for older ones only on behalf of a peer that is behind.
    unapplied: VecDeque<Entry>,
    /// Raft would panic on a failed read, so it is told to try later, and the failure waits here.
    failure: RefCell<Option<DiskError>>,
}

impl Log {
    pub fn open(engine: Arc<dyn Engine>, area: Area, members: ConfState, applied: (u64, u64)) -> Result<Log> {
        let header = read_header(&*engine, area)?;
        let (outline, unapplied, failure) = Default::default();
        let mut log = Log { area, engine, members, header, outline, end: 0, applied, unapplied, failure };
        let mut in_order = true;
        read_entries(&*log.engine.clone(), area, header.base.0 + 1, u64::MAX, |entry| {
            in_order = entry.index == log.last() + 1;
            log.push(entry);
            in_order
        })?;
        match in_order && (header.base.0..=log.last()).contains(&applied.0) {
            true => Ok(log),
            false => Err(DiskError::Invalid(format!("the log of shard {} has a gap", area.shard))),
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
        if (state.term, state.vote) != (self.header.term, self.header.vote) {
            (self.header.term, self.header.vote) = (state.term, state.vote);
            self.save_header(draft);
        }
    }

    /// Replaces whatever was at and after the first entry's index.
    pub fn append(&mut self, entries: Vec<Entry>, draft: &mut Draft) {
        while entries.first().is_some_and(|first| first.index <= self.last()) {
            draft.delete(Space::Log, self.area.log_entry(self.last()));
            self.end = self.outline.pop_back().map_or(self.end, |(_, start)| start);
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

    /// Keeps about this much. It waits for a quarter more, since each truncation burdens the engine.
    pub fn truncate(&mut self, entries: usize, bytes: usize, draft: &mut Draft) {
        if self.outline.len() <= entries + entries / 4 && self.bytes() <= bytes + bytes / 4 {
            return;
        }
        let first = self.header.base.0 + 1;
        while (self.outline.len() > entries || self.bytes() > bytes) && self.header.base.0 < self.applied.0 {
            let (term, _) = self.outline.pop_front().expect("applied entries are in the log");
            self.header.base = (self.header.base.0 + 1, term);
        }
        self.clear(first..self.header.base.0 + 1, draft);
    }

    /// Starts again in `area`, after the snapshot that is there. The term and the vote are kept.
    pub fn restart(&mut self, applied: (u64, u64), area: Area, draft: &mut Draft) {
        (self.header.base, self.area) = (applied, area);
        (self.outline, self.unapplied, self.applied) = (VecDeque::new(), VecDeque::new(), applied);
        self.save_header(draft);
    }

    pub fn take_failure(&self) -> Result<()> {
        self.failure.take().map_or(Ok(()), Err)
    }

    /// The size of the entries that it has from that index on.
    pub fn bytes_from(&self, index: u64) -> usize {
        let place = index.saturating_sub(self.header.base.0 + 1) as usize;
        self.outline.get(place).map_or(0, |&(_, start)| self.end - start)
    }

    fn bytes(&self) -> usize {
        self.bytes_from(0)
    }

    fn last(&self) -> u64 {
        self.header.base.0 + self.outline.len() as u64
    }

    fn push(&mut self, entry: Entry) {
        self.outline.push_back((entry.term, self.end));
        self.end += entry.data.len();
        if entry.index > self.applied.0 {
            self.unapplied.push_back(typed(entry));
        }
    }

    fn clear(&self, indexes: std::ops::Range<u64>, draft: &mut Draft) {
        if !indexes.is_empty() {
            draft.clear(Space::Log, self.area.log_entry(indexes.start)..self.area.log_entry(indexes.end));
            self.save_header(draft);
        }
    }

    fn save_header(&self, draft: &mut Draft) {
        draft.save(Space::Log, self.area.log_header(), &self.header);
    }
}

/// Writes an empty log that begins after the entry with this index and term.
pub fn create(area: Area, base: (u64, u64), draft: &mut Draft) {
    draft.save(Space::Log, area.log_header(), &Header { term: base.1, vote: raft::INVALID_ID, base });
}

pub fn read_term(engine: &dyn Read, area: Area) -> Result<u64> {
    Ok(read_header(engine, area)?.term)
}

/// The entries after the index `applied`, up to the first that is missing.
pub fn read_tail(engine: &dyn Read, area: Area, applied: u64) -> Result<Vec<Entry>> {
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

fn read_header(engine: &dyn Read, area: Area) -> Result<Header> {
    engine.get(Space::Log, &area.log_header())?.map_or(Ok(Header::default()), |bytes| decode(&bytes))
}

fn read_entries(
    engine: &dyn Read,
    area: Area,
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
        let Header { term, vote, .. } = self.header;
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
        if low <= self.header.base.0 || (for_empty_peer && self.bytes() > MAX_REPLAY) {
            return Err(StorageError::Compacted.into());
        }
        let (mut entries, mut size, max_size) = (Vec::new(), 0, max_size.into().unwrap_or(u64::MAX));
        let mut take = |entry: Entry| {
            size += entry.data.len() as u64 + 16;
            let wanted = entries.is_empty() || size <= max_size;
            wanted.then(|| entries.push(entry)).is_some()
        };
        let split = (self.applied.0 + 1).clamp(low, high);
        if low < split
            && let Err(error) = read_entries(&*self.engine, self.area, low, split, &mut take)
        {
            self.failure.replace(Some(error));
            return Err(StorageError::LogTemporarilyUnavailable.into());
        }
        let skip = split.saturating_sub(self.applied.0 + 1) as usize;
        self.unapplied.iter().skip(skip).take((high - split) as usize).cloned().all(take);
        Ok(entries)
    }

    fn term(&self, index: u64) -> raft::Result<u64> {
        match index.checked_sub(self.header.base.0) {
            None => Err(StorageError::Compacted.into()),
            Some(0) => Ok(self.header.base.1),
            Some(n) => {
                self.outline.get(n as usize - 1).map(|entry| entry.0).ok_or(StorageError::Unavailable.into())
            }
        }
    }

    fn first_index(&self) -> raft::Result<u64> {
        Ok(self.header.base.0 + 1)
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
    use crate::disk::MemoryEngine;
    use crate::machine::{self, Members};

    #[test]
    fn a_log_with_two_changes_of_the_group_knows_after_a_restart_that_the_first_is_committed() {
        let engine: Arc<dyn Engine> = Arc::new(MemoryEngine::default());
        let open =
            || Log::open(engine.clone(), Area { shard: 0, copy: 0 }, ConfState::default(), (0, 0)).unwrap();
        let entry = |index| {
            let entry =
                machine::Entry { members: (index % 2 == 0).then(Members::default), ..Default::default() };
            Entry { index, term: 1, data: postcard::to_stdvec(&entry).unwrap().into(), ..Entry::default() }
        };
        let mut draft = Draft::new(engine.clone());
        open().append((1..=5).map(entry).collect(), &mut draft);
        draft.write().unwrap();
        assert_eq!(open().initial_state().unwrap().hard_state.commit, 2);
    }
}
