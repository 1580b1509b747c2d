//! Lets the copies of one region share the reads of an entry's rows.
//!
//! Every replica has the same rows after the same entry. So one copy, the *giver*, reads the rows, and *passes* them on while the
//! entry is being replicated. The others put them where their own reads would, and apply the entry as ever.
//!
//! The giver names the last entry that it had applied. Its rows stand for a read from a snapshot of that moment, and so the
//! [rules for reads](super) hold for them: the taker must have reserved the rows no later, and must have reached that entry.
//!
//! No entry waits for the giver. A taker puts off its own reads only while rows have been coming, and only until the entry is
//! committed. It also reads one entry in [`CHECK_INTERVAL`] itself, and takes no more rows if any has differed.

use std::collections::BTreeMap;

use liana_model::ShardId;
use liana_model::passed_rows::{PassedRows, StateName};

use super::queue::{PrefetchQueue, Request};
use super::{Lookahead, PreparedEntry};
use crate::StateMachine;

const CHECK_INTERVAL: u64 = 32;
/// The rows of a larger entry are not passed, since they would hold up the log on the same connection.
const MAX_ENTRY_BYTES: usize = 256 << 10;
const MAX_WAITING_BYTES: usize = 4 * MAX_ENTRY_BYTES;

/// A taker's part.
#[derive(Default)]
pub struct Taker {
    /// The rows that have come before their entry was prepared, or before the giver's state was reached, by their entry's index.
    waiting: BTreeMap<u64, PassedRows>,
    waiting_bytes: usize,
    expects_rows: bool,
    has_met_difference: bool,
}

impl Taker {
    pub fn bytes(&self) -> usize {
        self.waiting_bytes
    }

    /// Whether the reads of the entry at this index are put off.
    pub fn awaits(&self, index: u64) -> bool {
        (self.expects_rows || self.waiting.contains_key(&index)) && !index.is_multiple_of(CHECK_INTERVAL)
    }

    pub fn forget_rows(&mut self) {
        *self = Taker { has_met_difference: self.has_met_difference, ..Taker::default() };
    }

    fn take_first_if(&mut self, is_due: impl FnOnce(&PassedRows) -> bool) -> Option<PassedRows> {
        let rows = self.waiting.first_entry().filter(|first| is_due(first.get()))?.remove();
        self.waiting_bytes -= rows.bytes();
        Some(rows)
    }
}

impl StateMachine {
    fn state_name(&self) -> StateName {
        StateName { entry: self.applied(), nonce: self.applied.nonce }
    }

    /// Returns the rows of the entries whose reads have finished since the last call, unless it is too late to pass them on.
    pub fn rows_to_pass(&mut self, committed: u64) -> Vec<PassedRows> {
        let state = self.state_name();
        let Lookahead { entries, rows: cache, .. } = &mut self.lookahead;
        let finished = entries.iter_mut().filter(|it| it.has_rows_to_pass && it.unfinished_reads == 0);
        let rows_of = |prepared: &mut PreparedEntry| {
            prepared.has_rows_to_pass = false;
            (prepared.position.index > committed).then_some(())?;
            let rows = cache.known_rows(&prepared.read_set).collect();
            Some(PassedRows { index: prepared.position.index, state, rows })
        };
        finished.filter_map(rows_of).filter(|rows| rows.bytes() <= MAX_ENTRY_BYTES).collect()
    }

    /// The rows must come from a replica of the same history.
    pub fn receive_rows(&mut self, rows: PassedRows, committed: u64) {
        let taker = &mut self.lookahead.taker;
        if taker.has_met_difference || rows.state.entry.index >= rows.index {
            return;
        }
        taker.expects_rows |= rows.index > committed;
        if taker.waiting_bytes + rows.bytes() <= MAX_WAITING_BYTES && !taker.waiting.contains_key(&rows.index)
        {
            taker.waiting_bytes += rows.bytes();
            taker.waiting.insert(rows.index, rows);
        }
    }

    /// Uses the passed rows whose time has come, and starts the reads that can be put off no longer. Returns whether
    /// a passed row has differed from this copy's own.
    pub fn take_passed_rows(&mut self, committed: u64, queue: &mut PrefetchQueue) -> bool {
        let (own, prefix) = (self.state_name(), self.prefix);
        let last_prepared = self.lookahead.last().unwrap_or(own.entry).index;
        let Lookahead { entries, rows: cache, taker, .. } = &mut self.lookahead;
        if !queue.has_room_for_rows() {
            taker.forget_rows();
        }
        let is_due = |rows: &PassedRows| rows.index <= last_prepared && own.has_reached(rows.state);
        while let Some(PassedRows { index, state, rows }) = taker.take_first_if(is_due) {
            let offset = index.checked_sub(own.entry.index + 1);
            let Some(prepared) = offset.and_then(|offset| entries.get_mut(offset as usize)) else { continue };
            if own.continues(state) {
                for (key, value) in rows {
                    cache.fill_passed(&prefix.key(&key), value, state.entry.index);
                }
            }
            let put_off = prepared.put_off.len();
            prepared.put_off.retain(|wanted| !wanted.handles().all(|handle| cache.value(handle).is_some()));
            prepared.unfinished_reads -= put_off - prepared.put_off.len();
            queue.count_saved_lookups(put_off - prepared.put_off.len());
            start_reads(prepared, prefix.shard, queue);
        }
        let has_differed = cache.take_difference();
        if has_differed {
            taker.has_met_difference = true;
            taker.forget_rows();
        }
        for prepared in entries.iter_mut().take_while(|it| it.position.index <= committed) {
            if !prepared.put_off.is_empty() && !taker.waiting.contains_key(&prepared.position.index) {
                taker.expects_rows = false;
                start_reads(prepared, prefix.shard, queue);
            }
        }
        has_differed
    }
}

fn start_reads(prepared: &mut PreparedEntry, shard: ShardId, queue: &mut PrefetchQueue) {
    let requests = prepared.put_off.drain(..).map(|wanted| Request { shard, entry: prepared.number, wanted });
    requests.for_each(|request| queue.push(request));
}
