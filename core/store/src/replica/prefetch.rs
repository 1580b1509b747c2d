//! Keeps the state machine's lookahead in step with the log. [`crate::state::prefetch`] explains the method.

use super::state::Replica;
use crate::state::{Fetched, PrefetchQueue};

/// A replica may prepare this much of its log even if the shared memory is used up. Otherwise it would apply only one
/// small entry for each read of the disk.
const RESERVED_BYTES: usize = 4 << 10;

impl Replica {
    /// Prepares the entries that have been appended. The next one is always prepared.
    pub(super) fn prefetch(&mut self, queue: &mut PrefetchQueue) {
        let (log, machine) = (self.raft.store(), &mut self.machine);
        let (last, _) = machine.lookahead.last().unwrap_or(machine.applied());
        for entry in log.unapplied_after(last) {
            queue.note_held(self.shard, machine.lookahead.memory());
            let has_room =
                machine.lookahead.memory().entries < RESERVED_BYTES || queue.has_room_for_entries();
            if machine.lookahead.last().is_some() && !has_room {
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
