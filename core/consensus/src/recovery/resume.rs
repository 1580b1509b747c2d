//! Lets a member count at once after a restart that has provably made it forget nothing.
//!
//! Before a node sends a vote or an acknowledgment, it copies the member's [`SyncedState`] to memory that outlives the process,
//! but not the machine's boot. If the next process finds all of that on its disk, it *resumes*: to Raft it has only crashed, on
//! a disk that never forgets.
//!
//! A machine that is resumed from a snapshot takes that copy back in time too, and it loses every connection. So a member
//! withdraws its state while no connection has lasted since it was last current. A restart then makes it recover.
//!
//! The state says nothing of what the member had applied, which needs no sync. So its reads wait as any restarted member's do.

use liana_model::cluster::LogPosition;
use liana_model::history::HistoryId;
use liana_model::{Millis, NodeId};
use serde::{Deserialize, Serialize};

use crate::Consensus;

/// All that other members rely on a member to remember.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SyncedState {
    history: HistoryId,
    term: u64,
    vote: Option<NodeId>,
    last: LogPosition,
}

impl Consensus {
    /// Returns `None` unless the member knows that its disk is not old. A recovery counts only once its voters have joined it.
    pub fn synced_state(&self) -> Option<SyncedState> {
        let (term, vote) = self.syncs.synced_vote;
        let state = SyncedState { history: self.history(), term, vote, last: self.raft.synced_position()? };
        fail::fail_point!("proof-before-catching-up", !self.is_rebuilding(), |_| Some(state));
        let is_sure = self.has_current_disk() && !self.restart.may_have_reverted;
        (is_sure && !self.standing.diverged && !self.members().awaits_voters).then_some(state)
    }

    /// Must be called on each tick, with the time at which the node's oldest connection came up. Returns whether that has
    /// changed the [synced state](Consensus::synced_state).
    pub fn note_oldest_connection(&mut self, since: Option<Millis>) -> bool {
        fail::fail_point!("proof-outlasts-every-connection", |_| false);
        let may_have_reverted =
            self.freshness.current_as_of().is_some_and(|at| since.is_none_or(|since| since > at));
        std::mem::replace(&mut self.restart.may_have_reverted, may_have_reverted) != may_have_reverted
    }

    /// Whether the member, which has just been opened, has all that an earlier process had synced.
    pub fn has_kept(&self, earlier: &SyncedState) -> bool {
        let is_intact = self.history() == earlier.history && !self.is_rebuilding();
        is_intact && self.has_kept_vote(earlier) && self.has_kept_entry(earlier.last)
    }

    fn has_kept_vote(&self, earlier: &SyncedState) -> bool {
        let (term, vote) = self.raft.term_and_vote();
        term > earlier.term || (term == earlier.term && (earlier.vote.is_none() || vote == earlier.vote))
    }

    fn has_kept_entry(&self, entry: LogPosition) -> bool {
        fail::fail_point!("proof-ignores-log", |_| true);
        entry.index <= self.applied().index || self.raft.log().term_at(entry.index) == Some(entry.term)
    }

    /// Must come before the member's first message, and only if it [has kept](Consensus::has_kept) its last state.
    pub fn resume(&mut self) {
        assert!(!self.is_rebuilding(), "a member that has lost data has kept nothing");
        self.restart.recovering = false;
        self.restart.resumed_at = Some(self.raft.last_position());
    }

    /// Whether the member has resumed, and has yet to be brought up to date with an entry that it did not have then.
    pub fn is_behind_since_resuming(&self) -> bool {
        fail::fail_point!("resumed-replica-answers-at-once", |_| false);
        self.restart
            .resumed_at
            .is_some_and(|end| self.applied() <= end || self.freshness.current_as_of().is_none())
    }
}
