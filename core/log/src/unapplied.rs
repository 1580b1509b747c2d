//! Keeps as many of a log's unapplied entries in memory as the [worker's budget](LogMemory) allows.
//!
//! ```text
//!            |   held   |   only on the engine   |   unsynced   |
//!         applied                                              last
//! ```
//!
//! Usually all are *held*. One that does not fit stays only until it is synced, and is read again before it is applied.
//!
//! An entry that is not committed may be held for ever. So a new entry must fit in half of the budget, and one that is read ahead
//! in a quarter. The rest is for the next committed entries of the logs that hold none, which are soon applied.

use std::borrow::Cow;
use std::collections::VecDeque;

use liana_engine::Result;
use raft::eraftpb::{Entry, EntryType};

use super::Log;
use super::entry::with_entry_type;
use super::memory::{Charge, LogMemory, cost};

/// How much is read from the engine at a time, beyond the first entry. A flush applies half as much.
const LOAD_BYTES: u64 = 16 << 10;
/// A log takes this much from its primary however little room there is, so that a quiet shard goes on beside a flood.
const RESERVED_BYTES: usize = 8 << 10;
/// An empty queue keeps room for this many entries.
const SPARE_ENTRIES: usize = 32;

pub(crate) struct Unapplied {
    limit: usize,
    /// They begin with the next entry to be applied.
    held: Run,
    /// They end with the log.
    unsynced: Run,
    /// The entries that Raft has taken from a peer, and has yet to pass to the log.
    arrived: Charge,
    /// Every change of members, wherever else it is.
    pub membership_changes: VecDeque<Entry>,
}

/// Consecutive entries.
struct Run {
    entries: VecDeque<Entry>,
    charge: Charge,
}

impl Run {
    fn push(&mut self, entry: Entry) {
        self.charge.add(cost(entry.data.len()));
        self.entries.push_back(entry);
    }

    fn pop_first_if(&mut self, condition: impl Fn(&Entry) -> bool) -> Option<Entry> {
        let entry = self.entries.front().is_some_and(condition).then(|| self.entries.pop_front())??;
        self.charge.remove(cost(entry.data.len()));
        if self.entries.capacity() > SPARE_ENTRIES.max(4 * self.entries.len()) {
            self.entries.shrink_to(SPARE_ENTRIES.max(2 * self.entries.len()));
        }
        Some(entry)
    }

    fn drop_through(&mut self, index: u64) {
        while self.pop_first_if(|entry| entry.index <= index).is_some() {}
    }

    fn drop_from(&mut self, index: u64) {
        while let Some(entry) = self.entries.back().filter(|entry| entry.index >= index) {
            self.charge.remove(cost(entry.data.len()));
            self.entries.pop_back();
        }
    }

    fn get(&self, index: u64) -> Option<&Entry> {
        self.entries.get(index.checked_sub(self.entries.front()?.index)? as usize)
    }
}

impl Unapplied {
    pub fn new(memory: &LogMemory) -> Unapplied {
        let run = |account| Run { entries: VecDeque::new(), charge: Charge::new(account) };
        Unapplied {
            limit: memory.limit,
            held: run(&memory.held),
            unsynced: run(&memory.unsaved),
            arrived: Charge::new(&memory.unsaved),
            membership_changes: VecDeque::new(),
        }
    }

    pub fn drop_through(&mut self, index: u64) {
        self.held.drop_through(index);
        self.unsynced.drop_through(index);
        self.membership_changes.retain(|entry| entry.index > index);
    }

    pub fn drop_from(&mut self, index: u64) {
        self.held.drop_from(index);
        self.unsynced.drop_from(index);
        self.membership_changes.retain(|entry| entry.index < index);
    }

    /// Whether the entry would fit in one part in `parts` of the budget.
    fn fits(&self, data_bytes: usize, parts: usize) -> bool {
        fail::fail_point!("log-holds-every-entry", |_| true);
        self.held.charge.total() + cost(data_bytes) <= self.limit / parts
    }
}

impl Log {
    /// Takes an entry that follows the log's last.
    pub(crate) fn push(&mut self, entry: Entry, is_on_engine: bool) {
        self.spans.push(entry.term, entry.data.len());
        if entry.index <= self.applied.index {
            return;
        }
        let (entry, next_to_hold) = (with_entry_type(entry), self.held_through() + 1);
        let unapplied = &mut self.unapplied;
        if entry.entry_type == EntryType::EntryConfChangeV2 {
            unapplied.membership_changes.push_back(entry.clone());
        }
        if entry.index == next_to_hold && unapplied.fits(entry.data.len(), 2) {
            unapplied.held.push(entry);
        } else if !is_on_engine {
            unapplied.unsynced.push(entry);
        }
    }

    /// Every entry up to this index is applied or held.
    pub fn held_through(&self) -> u64 {
        self.unapplied.held.entries.back().map_or(self.applied.index, |entry| entry.index)
    }

    pub fn held(&self, index: u64) -> Option<&Entry> {
        self.unapplied.held.get(index)
    }

    pub(crate) fn in_memory(&self, index: u64) -> Option<&Entry> {
        self.held(index).or_else(|| self.unapplied.unsynced.get(index))
    }

    /// The index at which the entries that are only on the engine end, if they begin at `index`.
    pub(crate) fn next_in_memory(&self, index: u64) -> u64 {
        let Unapplied { held, unsynced, .. } = &self.unapplied;
        let firsts = [held, unsynced].into_iter().filter_map(|run| Some(run.entries.front()?.index));
        firsts.filter(|&first| first > index).min().unwrap_or(self.last() + 1)
    }

    /// Whether the log has the entry, and a read of it would go to the engine.
    pub fn is_only_on_engine(&self, index: u64) -> bool {
        (self.spans.base() + 1..=self.last()).contains(&index) && self.in_memory(index).is_none()
    }

    /// Returns whether Raft may take these entries from a peer. If so, they count until the next [`Log::settle`].
    pub fn admit(&mut self, data_bytes: impl Iterator<Item = usize>) -> bool {
        let Unapplied { limit, unsynced, arrived, .. } = &mut self.unapplied;
        let bytes: usize = data_bytes.map(cost).sum();
        let has_room =
            arrived.total() <= *limit || unsynced.charge.bytes + arrived.bytes + bytes <= RESERVED_BYTES;
        arrived.add(if has_room { bytes } else { 0 });
        has_room
    }

    /// Must be called in each flush, after [`Log::append`]. Holds the unsynced entries that now fit, and drops the others once they
    /// are synced.
    pub fn settle(&mut self, synced: u64) {
        let mut next = self.held_through() + 1;
        let unapplied = &mut self.unapplied;
        unapplied.arrived.remove(unapplied.arrived.bytes);
        while unapplied.unsynced.get(next).is_some_and(|entry| unapplied.fits(entry.data.len(), 2))
            && let Some(entry) = unapplied.unsynced.pop_first_if(|entry| entry.index == next)
        {
            unapplied.held.push(entry);
            next += 1;
        }
        unapplied.unsynced.drop_through(synced);
    }

    /// Holds a few more of the entries that are only on the engine, as far as the budget allows.
    pub fn load(&mut self, committed: u64) -> Result<()> {
        let next = self.held_through() + 1;
        if !self.is_only_on_engine(next) {
            return Ok(());
        }
        let (mut end, limit) = (self.next_in_memory(next), self.unapplied.limit);
        let is_due = self.unapplied.held.entries.is_empty() && next <= committed;
        if is_due && self.unapplied.held.charge.total() <= limit {
            end = end.min(committed + 1);
        } else if is_due || !self.unapplied.fits(self.bytes_between(next - 1, next), 4) {
            return Ok(());
        }
        for entry in self.read(next..end, LOAD_BYTES)? {
            if !is_due && !self.unapplied.fits(entry.data.len(), 4) {
                break;
            }
            self.unapplied.held.push(entry);
        }
        Ok(())
    }

    /// Gives back the memory of a log that will not be applied, unless some of it has yet to be synced.
    pub fn release(&mut self, synced: u64) {
        if self.held_through() <= synced {
            self.unapplied.held.drop_from(0);
        }
    }

    pub fn unapplied_entry(&self, index: u64) -> Option<Cow<'_, Entry>> {
        let read = || (index > self.applied.index).then(|| self.entry(index))?.map(Cow::Owned);
        self.in_memory(index).map(Cow::Borrowed).or_else(read)
    }

    /// The unapplied entries after `index`, wherever they are. They end early if [a read fails](Log::take_read_error).
    pub fn unapplied_after(&self, index: u64) -> impl Iterator<Item = Entry> {
        let mut next = index.max(self.applied.index) + 1;
        let pages = std::iter::from_fn(move || {
            let page = self.read_or_keep_error(next..self.last() + 1, LOAD_BYTES)?;
            next = page.last()?.index + 1;
            Some(page)
        });
        pages.flatten()
    }
}
