//! A replica's Raft log, term and vote, on the engine.
//!
//! Each entry is one row in the log's key space, and a *header* row holds the term and the vote ([`rows`]). Memory
//! holds a [`SpanIndex`] that knows the term and size of every entry, and as many of the [`unapplied`] entries as fit.
//! Applied entries are read from the engine only for a peer that is behind.
//!
//! ```text
//!   truncated   |   applied: on the engine   |   unapplied: on the engine, and usually in memory
//!  .............+----------------------------+---------------------------------------------------+
//!             base                        applied                                              last
//! ```
//!
//! The commit index is not saved. After a restart the applied index stands in for it, and the primary supplies the
//! rest.

#![expect(missing_docs, reason = "only the store uses this crate, and many names say all")]
#![allow(rustdoc::private_intra_doc_links, reason = "the documentation is built with the private items")]

mod entry;
mod memory;
mod rows;
mod spans;
mod storage;
#[cfg(test)]
mod tests;
mod unapplied;

use std::cell::{Cell, RefCell};
use std::sync::Arc;

use liana_engine::{CopyPrefix, DiskError, Engine, Result, Space, WriteBatch};
use liana_model::cluster::LogPosition;
use liana_model::{Millis, ShardId};
pub use raft::eraftpb::Entry as LogEntry;
use raft::eraftpb::{ConfState, Entry, HardState};

pub use self::entry::{changes_members, snapshot_at, with_entry_type};
pub use self::memory::LogMemory;
pub use self::rows::{Header, create, read_entries, read_recent, read_tail, read_term};
use self::spans::{Size, Span, SpanIndex};
use self::unapplied::Unapplied;

/// A restart must read every entry after the log's summary, so the summary is saved sooner if the entries are larger
/// than this on average.
const USUAL_ENTRY_BYTES: usize = 4 << 10;

/// How much of the log may be kept for peers that lack it.
pub struct LogLimits {
    pub entries: usize,
    pub bytes: usize,
    /// Entries that were written when the shard's age (its own clock) was below this are not kept.
    pub min_age: Millis,
}

/// The log of one copy of a shard. Its changes go to a [`WriteBatch`], which the caller writes and syncs.
pub struct Log {
    prefix: CopyPrefix,
    engine: Arc<dyn Engine>,
    /// The group's members when the log was opened. raft-rs asks for them only once.
    initial_members: ConfState,
    term: u64,
    vote: u64,
    led_term: Option<u64>,
    spans: SpanIndex,
    /// The shard's age at the last summary since the log was opened.
    summarized_at: Millis,
    /// The last entry that the state machine has applied.
    applied: LogPosition,
    /// The entries after `applied`.
    unapplied: Unapplied,
    /// How much raft-rs may read from the engine for its next append, and whether it has wanted to while it could not.
    sendable_bytes: Cell<Option<u64>>,
    has_deferred_send: Cell<bool>,
    /// raft-rs would panic on a failed read, so it is told to try later, and the error waits here for the replica.
    read_error: RefCell<Option<DiskError>>,
}

impl Log {
    /// Reads the header, and the entries that its summary does not cover.
    pub fn open(
        engine: Arc<dyn Engine>,
        prefix: CopyPrefix,
        initial_members: ConfState,
        applied: LogPosition,
        memory: &LogMemory,
    ) -> Result<Log> {
        let Header { term, vote, summary, led_term } = rows::read_header(&*engine, prefix)?;
        let last_summarized = summary.last();
        let mut log = Log {
            prefix,
            engine: engine.clone(),
            initial_members,
            term,
            vote,
            led_term,
            spans: summary,
            summarized_at: 0,
            applied,
            unapplied: Unapplied::new(memory),
            sendable_bytes: Cell::new(None),
            has_deferred_send: Cell::new(false),
            read_error: RefCell::new(None),
        };
        let mut is_consecutive = true;
        rows::read_entries(&*engine, prefix, last_summarized + 1..u64::MAX, |entry| {
            is_consecutive = entry.index == log.last() + 1;
            log.push(entry, true);
            is_consecutive
        })?;
        if !is_consecutive || !(last_summarized..=log.last()).contains(&applied.index) {
            return Err(rows::gap_error(prefix));
        }
        Ok(log)
    }

    pub fn shard(&self) -> ShardId {
        self.prefix.shard
    }

    pub fn engine(&self) -> &dyn Engine {
        &*self.engine
    }

    /// The last entry that has a payload, unless it has been applied.
    pub fn last_unapplied_with_payload(&self) -> Result<Option<Entry>> {
        for index in (self.applied.index + 1..=self.last()).rev() {
            if self.bytes_between(index - 1, index) > 0 {
                return Ok(self.read(index..index + 1, 0)?.pop());
            }
        }
        Ok(None)
    }

    pub fn unapplied_membership_changes(&self) -> impl DoubleEndedIterator<Item = &Entry> {
        self.unapplied.membership_changes.iter()
    }

    pub fn has_unapplied_membership_change(&self) -> bool {
        self.unapplied_membership_changes().next().is_some()
    }

    /// The term of an entry in the log, or of the last entry that was truncated.
    pub fn term_at(&self, index: u64) -> Option<u64> {
        self.spans.term(index)
    }

    /// The size of the entries from `index` on. Far back in a long log, the result may include a few entries more.
    pub fn bytes_from(&self, index: u64) -> usize {
        self.spans.size_from(index).bytes
    }

    /// The size of the unapplied entries after `after`, up to `through`.
    pub fn bytes_between(&self, after: u64, through: u64) -> usize {
        self.bytes_from(after + 1).saturating_sub(self.bytes_from(through + 1))
    }

    pub fn total_bytes(&self) -> usize {
        self.bytes_from(0)
    }

    /// Saves the term and the vote, if either has changed.
    pub fn save_vote(&mut self, state: &HardState, batch: &mut WriteBatch) {
        if state.term != self.term || state.vote != self.vote {
            self.term = state.term;
            self.vote = state.vote;
            self.save_header(batch);
        }
    }

    /// The last term whose entries this replica has proposed itself. The vote would not show that, since a candidate may lose.
    pub fn led_term(&self) -> Option<u64> {
        self.led_term
    }

    /// Must be called before a primary's entries are appended.
    pub fn save_led_term(&mut self, term: u64, batch: &mut WriteBatch) {
        if self.led_term.replace(term) != Some(term) {
            self.save_header(batch);
        }
    }

    /// The new entries replace whatever the log had at and after the first one's index.
    pub fn append(&mut self, entries: Vec<Entry>, batch: &mut WriteBatch) {
        while entries.first().is_some_and(|first| first.index <= self.last()) {
            self.remove_last_entry(batch);
        }
        for entry in entries {
            debug_assert_eq!(entry.index, self.last() + 1, "entries are appended without a gap");
            rows::write_entry(self.prefix, &entry, batch);
            self.push(entry, false);
        }
    }

    /// raft-rs is not told, so the log must be opened again.
    pub fn drop_unapplied_of_term(&mut self, term: u64, batch: &mut WriteBatch) {
        fail::fail_point!("reverted-primary-keeps-entries", |_| ());
        while self.last() > self.applied.index && self.term_at(self.last()) == Some(term) {
            self.remove_last_entry(batch);
        }
    }

    fn remove_last_entry(&mut self, batch: &mut WriteBatch) {
        batch.delete(Space::Log, self.prefix.log_entry(self.last()));
        self.unapplied.drop_from(self.last());
        self.spans.remove_last_entry();
    }

    pub fn set_applied(&mut self, applied: LogPosition) {
        debug_assert!(applied.index >= self.applied.index, "the applied index never falls");
        self.applied = applied;
        self.unapplied.drop_through(applied.index);
    }

    /// Drops the entries up to `index`, which no peer needs, but keeps at least `tail_bytes` of log. Each truncation
    /// burdens the engine, so it waits until at least `tail_bytes` can go.
    pub fn truncate_through(&mut self, index: u64, tail_bytes: usize, batch: &mut WriteBatch) {
        let needed = self.bytes_from(index.min(self.applied.index) + 1);
        if self.total_bytes() > tail_bytes + needed.max(tail_bytes) {
            self.truncate_while(|span, rest| span.last <= index && rest.bytes >= tail_bytes, batch);
        }
    }

    /// Drops the oldest entries even if a peer needs them. Each truncation burdens the engine, so it waits until the
    /// log is a quarter over a limit of size.
    pub fn truncate_to_limits(&mut self, limits: LogLimits, batch: &mut WriteBatch) {
        let LogLimits { entries, bytes, min_age } = limits;
        let is_expired = |span: &Span| span.merged_at.is_some_and(|age| age < min_age);
        let size = self.spans.size_from(0);
        let is_too_long = size.entries > entries + entries / 4 || size.bytes > bytes + bytes / 4;
        if is_too_long || self.spans.oldest().is_some_and(is_expired) {
            let fills_limit = |rest: Size| rest.entries >= entries || rest.bytes >= bytes;
            self.truncate_while(|span, rest| fills_limit(rest) || is_expired(span), batch);
        }
    }

    /// Saves a new summary of the log, once the last one lacks `entries` applied entries. `age` is the shard's age.
    ///
    /// Only a summarized entry has an age, and so can expire. A quiet shard therefore saves a summary in each `period`.
    pub fn summarize(&mut self, entries: usize, age: Millis, period: Millis, batch: &mut WriteBatch) {
        let missing = self.spans.unsummarized(self.applied.index);
        let is_new_period = missing.entries > 0 && age / period > self.summarized_at / period;
        if is_new_period || missing.entries >= entries || missing.bytes >= entries * USUAL_ENTRY_BYTES {
            self.spans.summarize(self.applied.index, age, period);
            self.summarized_at = age;
            self.save_header(batch);
        }
    }

    /// Starts an empty log under `prefix`, after the snapshot that lies there. The term and the vote are kept.
    pub fn restart_after_snapshot(
        &mut self,
        snapshot: LogPosition,
        prefix: CopyPrefix,
        batch: &mut WriteBatch,
    ) {
        self.prefix = prefix;
        self.spans = SpanIndex::after(snapshot);
        self.applied = snapshot;
        self.unapplied.drop_from(0);
        self.save_header(batch);
    }

    pub fn has_read_error(&self) -> bool {
        self.read_error.borrow().is_some()
    }

    /// Returns the error of any read that has failed since the last call, inside raft-rs or an iterator.
    pub fn take_read_error(&self) -> Result<()> {
        self.read_error.take().map_or(Ok(()), Err)
    }

    fn last(&self) -> u64 {
        self.spans.last()
    }

    /// The condition is given the oldest span, and the size of the log without it. Unapplied entries always stay.
    fn truncate_while(&mut self, is_unwanted: impl Fn(&Span, Size) -> bool, batch: &mut WriteBatch) {
        let old_first = self.spans.base() + 1;
        let applied = self.applied.index;
        self.spans.truncate_while(|span, rest| span.last <= applied && is_unwanted(span, rest));
        let new_first = self.spans.base() + 1;
        if new_first > old_first {
            batch.clear(Space::Log, self.prefix.log_entry(old_first)..self.prefix.log_entry(new_first));
            self.save_header(batch);
        }
    }

    fn save_header(&self, batch: &mut WriteBatch) {
        let &Log { term, vote, led_term, .. } = self;
        rows::write_header(
            self.prefix,
            &Header { term, vote, summary: self.spans.summary(), led_term },
            batch,
        );
    }
}
