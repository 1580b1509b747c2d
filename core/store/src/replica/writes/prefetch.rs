//! Keeps the state machine's lookahead in step with the log. [`liana_state::prefetch`] explains the method.

use liana_engine::{Result, WriteBatch};
use liana_model::cluster::LogPosition;
use liana_state::{FetchedRows, PrefetchQueue};

use crate::replica::Replica;

/// A replica may prepare this much of its log even if the shared memory is used up. Otherwise it would apply only one
/// small entry for each read of the disk.
const RESERVED_BYTES: usize = 4 << 10;
/// A larger entry is always prepared early, so that other threads can share its reads.
const MAX_LATE_BYTES: usize = 32 << 10;

impl Replica {
    /// Starts the reads for the entries that need them now, as far as memory allows. The next entry to be applied is always
    /// prepared once it is committed and in memory, so the replica cannot get stuck.
    pub(crate) fn prefetch(&mut self, queue: &mut PrefetchQueue, batch: &WriteBatch) -> Result<()> {
        let committed = self.writes.committed;
        self.consensus.renew_held_entries(committed)?;
        let state = &mut self.state;
        let last_prepared = state.lookahead.last().unwrap_or(state.applied());
        let log = self.consensus.raft().log();
        for entry in (last_prepared.index + 1..).map_while(|index| log.held(index)) {
            if entry.index > committed && entry.data.len() <= MAX_LATE_BYTES && queue.are_rows_in_memory() {
                break;
            }
            queue.note_memory(self.shard, state.lookahead.memory());
            let has_room = state.lookahead.memory().entries < RESERVED_BYTES || queue.has_room_for_entries();
            if state.lookahead.last().is_some() && !has_room {
                break;
            }
            let position = LogPosition { term: entry.term, index: entry.index };
            state.prepare(position, &entry.data, &self.node.topology, queue);
        }
        for fetched in queue.read_from_memory(self.shard, batch) {
            state.lookahead.finish_read(fetched);
        }
        queue.note_memory(self.shard, state.lookahead.memory());
        Ok(())
    }

    /// Takes the result of one read. Returns whether a committed entry can be applied now.
    pub(crate) fn finish_prefetch(&mut self, mut fetched: FetchedRows, queue: &mut PrefetchQueue) -> bool {
        if !queue.has_room_for_rows() {
            fetched.drop_values();
        }
        self.state.lookahead.finish_read(fetched);
        queue.note_memory(self.shard, self.state.lookahead.memory());
        self.can_apply()
    }
}
