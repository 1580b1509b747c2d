//! Whether a primary still hears from a majority.
//!
//! A primary that can send but not receive is harmful: each of its messages puts off the election of a working primary,
//! and raft-rs takes up to two of its own quorum checks, a second apart, to make it step down. So a primary that has
//! not heard from a majority sends nothing more.
//!
//! A peer responds only when its sync is done, so a slow disk would look like a broken connection. Replacing the
//! primary would not help then, since an election needs the same disks. A peer whose response waits for its disk
//! therefore says so.

use liana_model::{Millis, NodeId, Now};
use liana_protocol::peer::Connections;
use liana_protocol::peer::raft::GroupMessage;

use crate::Consensus;
use crate::timeouts::TICK;

impl Consensus {
    /// Tells the primary if a response has been waiting for the disk. Must be called on each heartbeat tick.
    pub(crate) fn report_slow_sync(&self, connections: &mut Connections, now: Now) {
        let is_slow = self.syncs.oldest_write().is_some_and(|at| now.since(at) >= TICK);
        if is_slow
            && !self.is_primary()
            && let Some(primary) = self.primary()
        {
            self.send(
                primary.node,
                GroupMessage::Syncing { term: primary.term, stamp: now.steady },
                connections,
            );
        }
    }

    pub fn receive_slow_sync_notice(&mut self, from: NodeId, term: u64, timestamp: Millis) {
        if let Some(primary) = &mut self.as_primary
            && primary.term == term
            && self.raft.mark_active(from)
        {
            primary.note_response(from, Some(timestamp));
        }
    }
}
