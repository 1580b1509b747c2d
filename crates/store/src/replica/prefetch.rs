//! Keeps the state machine's lookahead in step with the log. [`crate::machine::prefetch`] explains the method.

use super::state::Replica;
use crate::machine::{Fetched, PrefetchQueue};

impl Replica {
    /// Prepares the entries that have been appended. The next one is prepared even if memory is short.
    pub(super) fn prefetch(&mut self, queue: &mut PrefetchQueue) {
        let (log, machine) = (self.raft.store(), &mut self.machine);
        let (last, _) = machine.lookahead.last().unwrap_or(machine.applied());
        for entry in log.unapplied_after(last) {
            queue.note_held(self.shard, machine.lookahead.memory());
            if machine.lookahead.last().is_some() && !queue.has_room_for_entries() {
                break;
            }
            machine.prepare((entry.index, entry.term), &entry.data, &self.host.topology, queue);
        }
        queue.note_held(self.shard, machine.lookahead.memory());
    }

    /// Returns whether a committed entry can be applied now.
    pub(crate) fn finish_prefetch(&mut self, mut fetched: Fetched, queue: &mut PrefetchQueue) -> bool {
        if !queue.has_room_for_rows() {
            fetched.rows.clear();
        }
        self.machine.lookahead.finish_read(fetched);
        queue.note_held(self.shard, self.machine.lookahead.memory());
        self.can_apply()
    }
}
