//! Lets commands gather for their next entry until the store's caller releases them.
//!
//! Every replica pays for each entry with its messages and three rows, however few commands it has. A caller that paces its
//! packets would keep a new entry waiting anyway. If it holds the commands instead, and releases them just before the next
//! packet leaves, then the same commands make far fewer entries and arrive no later.

use super::Store;

impl Store {
    /// While this is set, a command reaches the log only after [`Store::release_proposals`], or with many others.
    pub fn set_holds_proposals(&mut self, holds: bool) {
        self.holds_proposals = holds;
    }

    /// Whether some command may be waiting for [`Store::release_proposals`].
    pub fn has_held_proposals(&self) -> bool {
        !self.holding.is_empty()
    }

    /// Makes the next flush append the commands that have been held.
    pub fn release_proposals(&mut self) {
        for shard in std::mem::take(&mut self.holding) {
            if let Some(replica) = self.replicas.get_mut(&shard) {
                replica.release_proposals();
                self.needs_flush.insert(shard);
            }
        }
    }
}
