//! Notices the restarts after which a group must [ask the other shards](super::inquiry) what they have seen of it.

use liana_model::NodeId;

use super::unheard::Inquiry;
use crate::Consensus;

impl Consensus {
    /// Rises whenever what has been heard of the other shards' cursors stops counting.
    pub fn restarts_of_voters(&self) -> u64 {
        self.continuity.restarts
    }

    /// Whether this member is a primary that may owe its election, or its next commit, to peers that have forgotten a term.
    pub fn may_lead_by_old_disks(&self) -> bool {
        let Some(primary) = &self.as_primary else { return false };
        let needs_restarted = self.needs_restarted_voters(|voter| primary.recovering_peers.contains(voter));
        (self.applied().term < primary.term || needs_restarted) && !self.is_sole_voter()
    }

    /// Whether the voters that have kept running are no majority.
    pub(super) fn needs_restarted_voters(&self, has_restarted: impl Fn(NodeId) -> bool) -> bool {
        !self.members().is_quorum(|voter| !has_restarted(voter) && !self.is_excused(voter))
    }

    /// Whether an operator began the history from this member, and no other can have begun without it since.
    pub fn is_history_unbroken(&self) -> bool {
        self.continuity.is_unbroken
    }

    /// The cluster is new, so nothing has seen any of the shard.
    pub fn note_bootstrapped(&mut self) {
        self.continuity.inquiry = Some(Inquiry::new());
        self.continuity.roll_call.is_cluster_new = true;
    }

    /// An operator has just begun a history from this replica.
    pub fn note_history_begun(&mut self) {
        self.continuity.is_unbroken = true;
    }

    /// The config names other voters, with which a later history could begin without this replica.
    /// A learner sees no elections, so it does not know whether the voters that it succeeds have had an inquiry to finish.
    pub(crate) fn note_other_voters(&mut self, was_voter: bool) {
        if !was_voter {
            self.continuity.forget_answers();
        }
        self.continuity.is_unbroken = false;
    }

    /// A voter that has restarted is a candidate, or has voted for this replica, or this primary has no majority without such
    /// voters. All voters of a new cluster count as restarted, so the time before the first entry is left out.
    pub(crate) fn note_restarted_voters(&mut self) {
        if std::mem::take(&mut self.continuity.has_uncounted_start) && self.applied().index > 0 {
            self.continuity.forget_answers();
            self.continuity.is_unbroken = false;
        }
    }

    /// If a majority of three voters restarts without an election, only the primary is left, and it notices that. Of more,
    /// another may have been away with the primary, and may succeed it before its inquiry is finished.
    pub(crate) fn doubt_inquiry_of_large_group(&mut self) {
        let has_asked = self.continuity.inquiry.is_some();
        let follows_another = self.primary().is_some() && !self.is_primary();
        if has_asked && follows_another && self.members().all_voters().count() > 3 {
            self.continuity.forget_answers();
        }
    }
}
