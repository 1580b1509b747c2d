//! Reads the rows that log entries will need on other threads, so that applying an entry does not wait for the disk.
//!
//! As soon as an entry is appended to the log, the replica works out its *read set* from its commands. The rows
//! that the replica does not hold yet join the node's [`PrefetchQueue`], which hands them to the reader threads in
//! batches. Those reads overlap the entry's replication and sync. A committed entry is applied when its reads have
//! finished, and a row is dropped when the last entry that needs it has been applied.
//!
//! A read can finish late, after an earlier entry has rewritten the row. Three rules keep the rows current:
//!
//! 1. A row enters the [`RowCache`] *before* the snapshot that reads it is taken, so the snapshot has every write
//!    from before that moment.
//! 2. Every later write of the state machine also goes to the cache, if the row is there.
//! 3. The result of a read fills only a row that no such write has reached.
//!
//! A prefetch never changes what an entry does. A row that is not in the cache is read on the spot. That happens
//! when a read set was mispredicted, when memory is short, and when the read met damage, which the replica then
//! meets and handles itself. The cache belongs to the [`Machine`], so it goes when a snapshot replaces the state.

mod queue;
mod read_set;
mod rows;

use std::collections::VecDeque;

use liana_model::cluster::Topology;
use liana_model::list::List;

pub use self::queue::{Fetched, PrefetchQueue, PrefetchRead, PrefetchResults};
use self::queue::{Memory, Request, Wanted};
use self::read_set::Lookup;
use self::rows::Handle;
pub use self::rows::{RowCache, Rows};
use super::{EntryPayload, Machine};
use crate::engine::decode;

/// What a replica has prepared for the entries that it has not applied yet.
#[derive(Default)]
pub struct Lookahead {
    pub rows: RowCache,
    /// Consecutive entries, from the next to be applied.
    entries: VecDeque<Prepared>,
    entry_bytes: usize,
    /// How many ids those entries will hand out.
    new_objects: usize,
}

struct Prepared {
    /// The entry's index and term.
    at: (u64, u64),
    /// Unique on the node and rising, so that a late read is never taken for that of another entry.
    number: u64,
    /// `None` if the entry is empty, or is left for the replica to reject.
    entry: Option<EntryPayload>,
    bytes: usize,
    new_objects: usize,
    read_set: Vec<Handle>,
    unfinished_reads: usize,
}

impl Lookahead {
    /// The index and term of the last entry that has been prepared.
    pub fn last(&self) -> Option<(u64, u64)> {
        self.entries.back().map(|prepared| prepared.at)
    }

    /// The log has a new entry at that index. If it overwrites one that was prepared, the lookahead starts again.
    pub fn note_appended(&mut self, index: u64) {
        if self.last().is_some_and(|(last, _)| index <= last) {
            *self = Lookahead::default();
        }
    }

    pub fn memory(&self) -> Memory {
        Memory { entries: self.entry_bytes + self.rows.table_bytes(), values: self.rows.value_bytes() }
    }

    /// Whether the next entry waits for its rows.
    pub fn is_waiting(&self) -> bool {
        self.entries.front().is_some_and(|next| next.unfinished_reads > 0)
    }

    pub fn is_prepared(&self, at: (u64, u64)) -> bool {
        self.entries.front().is_some_and(|next| next.at == at)
    }

    /// The next entry, if it has been decoded.
    pub fn take_entry(&mut self) -> Option<EntryPayload> {
        self.entries.front_mut()?.entry.take()
    }

    /// The next entry has been applied.
    pub(super) fn advance(&mut self) {
        let Some(applied) = self.entries.pop_front() else { return };
        self.entry_bytes -= applied.bytes;
        self.new_objects -= applied.new_objects;
        for handle in applied.read_set {
            self.rows.release(handle);
        }
    }

    pub fn finish_read(&mut self, fetched: Fetched) {
        let Ok(at) = self.entries.binary_search_by_key(&fetched.entry, |prepared| prepared.number) else {
            return;
        };
        self.entries[at].unfinished_reads -= 1;
        // The entry has not been applied, so its handles are still valid.
        for (handle, value) in fetched.rows {
            self.rows.fill(handle, value);
        }
    }

    /// Reserves the lookup's rows, and adds them to the read set. Returns what must be read for them, if anything.
    fn reserve(&mut self, lookup: Lookup, read_set: &mut Vec<Handle>) -> Option<Wanted> {
        let mut reserve = |key| {
            let (handle, is_new) = self.rows.reserve(&key);
            read_set.push(handle);
            ((key, handle), is_new)
        };
        let ((head, _), (time, is_time_new)) = match lookup {
            Lookup::Row(key) => {
                let (row, is_new) = reserve(key);
                return is_new.then_some(Wanted::Row(row));
            }
            Lookup::Link { head, time } => (reserve(head), reserve(time)),
        };
        // A time is only ever reserved together with its head.
        if !is_time_new {
            return None;
        }
        match self.rows.value(head.1) {
            None => Some(Wanted::Link { head, time }),
            Some(Some(state)) if !List::decode(state).is_whole() => Some(Wanted::Row(time)),
            // A list that fits in its head has no times.
            Some(_) => {
                self.rows.fill(time.1, None);
                None
            }
        }
    }
}

impl Machine {
    /// Starts the reads for the entry that follows [`Lookahead::last`], or the last one applied.
    pub fn prepare(&mut self, at: (u64, u64), data: &[u8], topology: &Topology, queue: &mut PrefetchQueue) {
        let entry: Option<EntryPayload> = if data.is_empty() { None } else { decode(data).ok() };
        let commands = entry.as_ref().map_or(&[][..], |entry| &entry.commands);
        let (lookups, new_objects) = self.read_set(commands, topology);

        let (lookahead, number) = (&mut self.lookahead, queue.next_entry_number());
        let (mut read_set, mut unfinished_reads) = (Vec::with_capacity(2 * lookups.len()), 0);
        for lookup in lookups {
            if let Some(wanted) = lookahead.reserve(lookup, &mut read_set) {
                queue.push(Request { shard: self.area.shard, entry: number, wanted });
                unfinished_reads += 1;
            }
        }
        let bytes = size_of::<Prepared>() + data.len() + size_of_val(commands) + size_of_val(&read_set[..]);
        lookahead.entry_bytes += bytes;
        lookahead.new_objects += new_objects;
        let prepared = Prepared { at, number, entry, bytes, new_objects, read_set, unfinished_reads };
        lookahead.entries.push_back(prepared);
    }
}
