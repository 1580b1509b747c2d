//! Reads the rows that log entries will need on other threads, so that applying an entry does not wait for the disk.
//!
//! As soon as an entry is appended to the log, the replica works out its *read set* from its commands. The rows
//! that the replica does not hold yet join the node's [`PrefetchQueue`], which hands them to the reader threads in
//! batches. Those reads overlap the entry's replication and sync. A committed entry is applied when its reads have
//! finished, and a row is dropped when the last entry that needs it has been applied.
//!
//! While the engine has the rows in memory, there is no wait to hide. A small entry is then prepared only once it is committed,
//! and the replica [reads its rows itself](PrefetchQueue::read_from_memory). That saves two hand-offs between threads, and
//! the entry and its rows are still in the processor's cache when they are applied.
//!
//! A read can finish late, after an earlier entry has rewritten the row. Three rules keep the rows current:
//!
//! 1. A row enters the [`RowCache`] *before* the snapshot that reads it is taken, so the snapshot has every write
//!    from before that moment.
//! 2. Every later write of the state machine also goes to the cache, if the row is there.
//! 3. The result of a read fills only a row that no such write has reached.
//!
//! Nearly every `ONCE` key is new, and the [`OnceFilter`] saves the reads for those. [`KnownCursors`] saves those for
//! outbox cursors.
//!
//! A prefetch never changes what an entry does. A row that is not in the cache is read on the spot. That happens
//! when a read set was mispredicted, when memory is short, and when the read met damage, which the replica then
//! meets and handles itself. The cache belongs to the [`StateMachine`], so it goes when a snapshot replaces the state.

mod cursors;
mod memory_tries;
mod once_filter;
mod queue;
mod read_set;
mod rows;

use std::collections::VecDeque;

use liana_model::cluster::{LogPosition, Topology};
use liana_model::command::Digest;
use liana_model::list::List;

use self::cursors::KnownCursors;
use self::once_filter::OnceFilter;
pub use self::queue::{FetchedRows, PrefetchQueue, PrefetchRead, PrefetchResults};
use self::queue::{PageRequest, PrefetchMemory, Request, ReservedRow, WantedRows};
use self::read_set::{Lookup, Prediction};
use self::rows::RowHandle;
pub use self::rows::{RowCache, Rows};
use super::{EntryPayload, StateMachine};
use crate::large_entries;

/// What a replica has prepared for the entries that it has not applied yet.
#[derive(Default)]
pub struct Lookahead {
    pub rows: RowCache,
    once_filter: OnceFilter,
    cursors: KnownCursors,
    /// The prepared entries, which are consecutive, and start with the next to be applied.
    entries: VecDeque<PreparedEntry>,
    entry_bytes: usize,
    /// How many ids those entries will hand out.
    new_objects: usize,
}

struct PreparedEntry {
    position: LogPosition,
    /// This number is unique in the store and rises, so that a late read is never taken for that of another entry.
    number: u64,
    /// It is `None` if the entry has no payload, or if the payload does not decode, which the replica then finds for
    /// itself.
    payload: Option<EntryPayload>,
    digests: Vec<Option<Digest>>,
    is_large: bool,
    bytes: usize,
    new_objects: usize,
    read_set: Vec<RowHandle>,
    unfinished_reads: usize,
}

impl Lookahead {
    /// The last entry that has been prepared.
    pub fn last(&self) -> Option<LogPosition> {
        self.entries.back().map(|prepared| prepared.position)
    }

    /// The log has a new entry at that index. If it overwrites one that was prepared, the lookahead starts again.
    pub fn note_appended(&mut self, index: u64) {
        if self.last().is_some_and(|last| index <= last.index) {
            self.restart();
        }
    }

    /// Forgets the prepared entries and their rows.
    pub(super) fn restart(&mut self) {
        *self = Lookahead { once_filter: std::mem::take(&mut self.once_filter), ..Lookahead::default() };
    }

    #[inline]
    pub(super) fn next_payload(&self) -> Option<&EntryPayload> {
        self.entries.front()?.payload.as_ref()
    }

    pub fn memory(&self) -> PrefetchMemory {
        PrefetchMemory {
            entries: self.entry_bytes + self.rows.table_bytes(),
            values: self.rows.value_bytes(),
            filters: self.once_filter.bytes(),
        }
    }

    /// Whether the next prepared entry is the one at `position`, and all of its reads have finished.
    pub fn is_ready(&self, position: LogPosition) -> bool {
        self.entries.front().is_some_and(|next| next.position == position && next.unfinished_reads == 0)
    }

    /// Whether the next entry's own commands make it [large](crate::large_entries).
    pub(crate) fn next_is_large(&self) -> bool {
        self.entries.front().is_some_and(|next| next.is_large)
    }

    /// The next entry's payload, if it has been decoded.
    pub fn take_payload(&mut self) -> Option<EntryPayload> {
        self.entries.front_mut()?.payload.take()
    }

    /// The [digests](Prediction::digests) of the entry at `position`. There are none if the entry has not been prepared.
    pub(super) fn take_digests(&mut self, position: LogPosition) -> Vec<Option<Digest>> {
        let next = self.entries.front_mut().filter(|next| next.position == position);
        next.map(|next| std::mem::take(&mut next.digests)).unwrap_or_default()
    }

    /// Releases the rows of the entry that has just been applied.
    pub(super) fn advance(&mut self) {
        let Some(applied) = self.entries.pop_front() else { return };
        self.entry_bytes -= applied.bytes;
        self.new_objects -= applied.new_objects;
        for handle in applied.read_set {
            self.rows.release(handle);
        }
    }

    pub fn finish_read(&mut self, fetched: FetchedRows) {
        if let Some(page) = fetched.once_page {
            return self.once_filter.finish_page(fetched.entry, *page);
        }
        let Ok(offset) = self.entries.binary_search_by_key(&fetched.entry, |prepared| prepared.number) else {
            return;
        };
        self.entries[offset].unfinished_reads -= 1;
        // The entry has not been applied, so its handles are still valid.
        for (handle, value) in fetched.rows {
            self.rows.fill(handle, value);
        }
        if let Some((handle, head)) = fetched.head {
            self.rows.fill_head(handle, head);
        }
    }

    /// Reserves the lookup's rows, and adds them to the read set. Returns what must be read for them, if anything.
    fn reserve(&mut self, lookup: Lookup, read_set: &mut Vec<RowHandle>) -> Option<WantedRows> {
        let mut reserve = |key| {
            let (handle, is_new) = self.rows.reserve(&key);
            read_set.push(handle);
            (ReservedRow { key, handle }, is_new)
        };
        match lookup {
            Lookup::Row(key) if self.cursors.get(&key).is_some() => None,
            Lookup::Row(key) | Lookup::Once(key) => {
                let (row, is_new) = reserve(key);
                if is_new { Some(WantedRows::Row(row)) } else { None }
            }
            Lookup::Object(key) => {
                let (row, is_new) = reserve(key);
                if is_new { Some(WantedRows::Object(row)) } else { None }
            }
            Lookup::Link { head, time } => {
                let (head, _) = reserve(head);
                let (time, is_new) = reserve(time);
                // A link time row is only ever reserved together with its list's head, so if it is not new, both are
                // being read.
                if is_new { self.wanted_for_link(head, time) } else { None }
            }
        }
    }

    fn wanted_for_link(&mut self, head: ReservedRow, time: ReservedRow) -> Option<WantedRows> {
        match self.rows.value(head.handle) {
            None => Some(WantedRows::Link { head, time }),
            Some(Some(state)) if !List::decode(state).is_whole() => Some(WantedRows::Row(time)),
            // A list that fits in its head has no link times.
            Some(_) => {
                self.rows.fill(time.handle, None);
                None
            }
        }
    }
}

impl StateMachine {
    /// Starts the reads for the entry that follows [`Lookahead::last`], or that follows the last entry applied.
    pub fn prepare(
        &mut self,
        position: LogPosition,
        data: &[u8],
        topology: &Topology,
        queue: &mut PrefetchQueue,
    ) {
        let payload = EntryPayload::decode(data).unwrap_or(None);
        let commands = payload.as_ref().map_or(&[][..], |payload| &payload.commands);
        let Prediction { lookups, new_objects, digests } = self.read_set(commands, topology);

        let lookahead = &mut self.lookahead;
        let number = queue.next_entry_number();
        if !queue.has_room_for_filters() {
            lookahead.once_filter.give_up_newest();
        }
        if lookups.iter().any(|lookup| matches!(lookup, Lookup::Once(_)))
            && let Some(first) = lookahead.once_filter.begin_page(self.prefix, number)
        {
            queue.push_page(PageRequest { prefix: self.prefix, number, first });
        }
        let mut read_set = Vec::with_capacity(2 * lookups.len());
        let mut unfinished_reads = 0;
        for lookup in lookups {
            if let Some(wanted) = lookahead.reserve(lookup, &mut read_set) {
                queue.push(Request { shard: self.prefix.shard, entry: number, wanted });
                unfinished_reads += 1;
            }
        }
        let bytes =
            size_of::<PreparedEntry>() + data.len() + size_of_val(commands) + size_of_val(&read_set[..]);
        lookahead.entry_bytes += bytes;
        lookahead.new_objects += new_objects;
        let prepared = PreparedEntry {
            position,
            number,
            is_large: large_entries::are_large(commands),
            payload,
            digests,
            bytes,
            new_objects,
            read_set,
            unfinished_reads,
        };
        lookahead.entries.push_back(prepared);
    }
}
