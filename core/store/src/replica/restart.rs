//! Whether a replica may answer reads.
//!
//! A replica cannot tell from its own disk that the disk is an old copy. So after a restart it answers nothing until one
//! of these is true:
//!
//! - It has applied an entry that was proposed after it started, which also makes its [vote](super::recovering) count again.
//! - It has reached the position that it had last reported to a follower of its region, before the restart.
//! - It is the shard's only voter, so no other disk can hold more.
//!
//! The second proof works only if a replica never reports more than its disk would keep through a power cut. Raft applies
//! only entries that are synced, but it installs a snapshot first and syncs it afterwards, so the replica waits for that sync.

use liana_model::Now;
use liana_model::history::{Relation, ShardPosition};

use super::state::Replica;

impl Replica {
    /// An empty or rebuilding replica never may, and neither may one of a shard that is lost.
    pub fn may_answer(&self, now: Now) -> bool {
        let is_intact = self.watermark().version > 0 && !self.is_rebuilding() && self.loss(now).is_none();
        let is_sole_voter = || self.members().is_quorum(|voter| voter == self.host.me);
        let is_synced = self.machine.applied().0 <= self.raft.raft.raft_log.persisted;
        is_intact && is_synced && (!self.recovering || self.holds_what_it_reported() || is_sole_voter())
    }

    pub(crate) fn note_reported(&mut self, reported: ShardPosition) {
        if reported.version > 0 && !self.holds_what_it_reported() {
            self.reported = Some(reported);
        }
    }

    fn holds_what_it_reported(&self) -> bool {
        self.reported.is_some_and(|reported| self.relation(&reported) == Relation::Reached)
    }
}
