//! Lets a voter take entries from a learner, without hiding a loss.
//!
//! A voter that is behind may reach only a restarted learner that is ahead. Its followers then hold their reads until it
//! has caught up. But if the other voters come back on old disks, the learner's
//! entries are the evidence of that. A voter that had simply taken them would win the election, and the loss of any later
//! writes would be silent.
//!
//! So such entries are only *borrowed*, which the voter saves in its inventory. Until its log goes beyond them:
//!
//! - It does not campaign. That costs nothing, since it could not have won while it lacked a committed entry.
//! - It passes them to no other voter.
//! - It reports the shard as lost if the other voters turn out to lack them.
//!
//! Only one of three voters may borrow, and only if it knows that its own disk is not old. The entries were then committed
//! by both of the others, so no second voter can borrow them and seem to have them.

use liana_model::cluster::LogPosition;
use liana_model::{NodeId, Now};

use crate::Consensus;
use crate::timeouts::{LOST_WITHOUT_ELECTION_TICKS, TICK};

impl Consensus {
    /// Whether the node is a voter, or is to become one.
    pub fn may_vote(&self, node: NodeId) -> bool {
        self.members().is_voter(node) || self.node.topology.group(self.shard).voters.contains(&node)
    }

    /// Whether entries from the peer would be borrowed.
    pub fn must_borrow_from(&self, peer: NodeId) -> bool {
        let is_voter =
            self.members().is_voter(peer) && self.node.topology.group(self.shard).voters.contains(&peer);
        self.may_vote(self.node.id) && !is_voter
    }

    pub fn may_borrow(&self) -> bool {
        let is_one_of_three =
            self.members().is_voter(self.node.id) && self.members().all_voters().count() == 3;
        self.has_caught_up() && is_one_of_three && !self.node.topology.placement(self.shard).is_moving()
    }

    /// Must be called when entries have been borrowed.
    pub fn note_borrowed(&mut self) {
        // The other voters may have the entries without knowing that they are committed, so their time starts again.
        self.members.all_voters().for_each(|voter| self.peer_positions.forget(voter));
    }

    /// The last borrowed entry, unless the log has since got a later one from a voter.
    pub fn last_borrowed(&self) -> Option<LogPosition> {
        let (history, last) = self.standing.borrowed?;
        (history == self.history() && self.raft.last_position() <= last).then_some(last)
    }

    /// A peer reports only what it has applied, so one that has the entries in its log is first given the time to.
    pub(crate) fn voters_lack_borrowed_entries(&self, now: Now) -> bool {
        let Some(last) = self.last_borrowed().filter(|&last| self.applied() == last) else { return false };
        let lacks_it = |voter| {
            let report = self.peer_positions.lasting(voter, LOST_WITHOUT_ELECTION_TICKS as u64 * TICK, now);
            report.is_some_and(|position| (position.history, position.entry) < (self.history(), last))
        };
        self.members().all_voters().all(|voter| voter == self.node.id || lacks_it(voter))
    }
}
