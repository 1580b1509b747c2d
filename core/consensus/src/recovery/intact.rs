//! Tells when too few voters are intact for the group to go on.
//!
//! The [rules for recovering voters](super::quorum) then allow no election and no commit, and this module merely reports that.

use liana_model::cluster::Members;
use liana_model::{NodeId, Now};
use liana_protocol::peer::raft::ReplicaStatus;

use super::peer_losses::PeerLosses;
use crate::Consensus;
use crate::timeouts::{LEASE_TICKS, LOST_WITHOUT_ELECTION_TICKS};

impl Consensus {
    /// Whether the voters may together lack a committed entry.
    pub fn has_lost_majority(&self, now: Now) -> bool {
        // The peers' reports arrive at different times, so a recent commit outweighs them.
        let lacks_entries = self.voters_lack_last_move() || self.voters_lack_borrowed_entries(now);
        (self.lacks_intact_majority() || lacks_entries) && !self.is_current(now)
    }

    /// Must be called after the state machine has advanced. A peer that is still rebuilding says so again on its next heartbeat tick.
    pub fn forget_peer_losses(&mut self) {
        self.peer_losses = PeerLosses::default();
    }

    /// The voters of which a majority must be intact, because they hold every committed entry between them.
    ///
    /// During joint consensus, the outgoing voters hold everything until an entry ends the change. So the incoming
    /// voters may lose their disks just as they are promoted, and still be rebuilt.
    pub(crate) fn voters_that_must_be_intact(&self) -> Members {
        let members = self.members();
        let is_leaving_joint_consensus = self.raft.log().has_unapplied_membership_change()
            || self
                .as_primary
                .as_ref()
                .is_some_and(|primary| primary.membership_change_index > self.applied().index);
        if members.outgoing.is_empty() || is_leaving_joint_consensus {
            return members.clone();
        }
        Members { voters: members.outgoing.clone(), ..Members::default() }
    }

    /// Whether the config records an arrival that none of the present voters has, so that none may be elected. A peer
    /// reports only what it has applied, so one that has the arrival in its log is first given the time to win.
    fn voters_lack_last_move(&self) -> bool {
        let placement = self.node.topology.placement(self.shard);
        fail::fail_point!("move-hides-lost-arrival", placement.is_moving(), |_| false);
        // While the shard moves, the config does not say which of its holders vote.
        let may_vote = |holder: &NodeId| placement.is_moving() || placement.target.voters.contains(holder);
        let lacks_it = |voter| voter == self.node.id || self.peer_losses.peers_before_move.contains(&voter);
        self.is_recovering()
            && !self.includes_last_move(self.raft.last_position())
            && self.raft.election_timer() > LOST_WITHOUT_ELECTION_TICKS
            && placement.holders().filter(may_vote).all(lacks_it)
    }

    fn lacks_intact_majority(&self) -> bool {
        if !self.is_rebuilding()
            && self.peer_losses.rebuilding_peers.is_empty()
            && self.node.excused.is_empty()
        {
            return false;
        }
        let is_intact = |voter| {
            if self.is_excused(voter) {
                false
            } else if voter == self.node.id {
                !self.is_rebuilding()
            } else {
                !self.peer_losses.rebuilding_peers.contains(&voter)
            }
        };
        if self.applied().index > 0 {
            return !self.voters_that_must_be_intact().is_quorum(is_intact);
        }
        // An empty replica does not know who the voters are now. If it hears from a primary, it does not call the shard
        // lost, because the primary knows the voters and makes this same check.
        let hears_primary = self.primary().is_some() && self.raft.election_timer() < LEASE_TICKS;
        let lacks_majority =
            |nodes: &[NodeId]| 2 * nodes.iter().filter(|&&node| is_intact(node)).count() <= nodes.len();
        // While the shard moves, its new voters are all empty, and the old ones still have it. The config does not say
        // which of the holders vote now, so any intact one may be a majority. That one reports a real loss itself.
        let placement = self.node.topology.placement(self.shard);
        let may_be_elsewhere = placement.is_moving() && placement.holders().any(is_intact);
        !hears_primary && lacks_majority(&placement.target.voters) && !may_be_elsewhere
    }

    pub fn receive_status(&mut self, from: NodeId, status: &ReplicaStatus) {
        if status.rebuilding {
            self.peer_losses.rebuilding_peers.insert(from);
        } else {
            self.peer_losses.rebuilding_peers.remove(&from);
        }
        if self.includes_last_move(status.position.entry) {
            self.peer_losses.peers_before_move.remove(&from);
        } else {
            self.peer_losses.peers_before_move.insert(from);
        }
    }

    /// A peer that is still in an earlier history has nothing of this one, however whole its own copy is.
    pub fn note_peer_in_earlier_history(&mut self, peer: NodeId) {
        fail::fail_point!("earlier-history-counts-as-intact", |_| ());
        self.peer_losses.rebuilding_peers.insert(peer);
    }

    /// A peer that cannot be heard may have caught up meanwhile. But a shard that is believed lost stays so until new
    /// evidence says otherwise.
    pub(crate) fn forget_status(&mut self, peer: NodeId) {
        self.peer_losses.peers_before_move.remove(&peer);
        if !self.lacks_intact_majority() {
            self.peer_losses.rebuilding_peers.remove(&peer);
        }
    }
}
