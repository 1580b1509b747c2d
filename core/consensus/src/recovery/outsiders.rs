//! Keeps voters that have been replaced from carrying on unanimously.
//!
//! [Unanimity](crate::recovery::quorum) relies on the voters knowing who the voters are. They may all come back as whole machines
//! from before their shard moved, with nothing on them that tells of the move, and so may any number of other leaders.
//! The shard may have moved to any leader, and that may be the only one that knows. So unanimity counts only while every
//! leader that has not been removed is connected, with no later cluster config than this node's. That includes one that is
//! leaving, and one that has no shard yet or has never run, since the disks may be from just before it started. Those that do not vote are the shard's *outsiders*.
//!
//! The catalog could vouch that the shard has not moved. But an outsider may also be the only one whose
//! [cursors](super::inquiry) show that the voters' disks are old, so nothing but an operator's word ends the wait for it.
//!
//! The leaders that have joined since cannot be waited for. The voters only
//! [listen for a moment](crate::election::campaign), in case the cluster has grown.

use liana_model::NodeId;
use liana_model::cluster::Members;

use super::inquiry::witnesses;
use crate::primary::PrimaryState;
use crate::{Consensus, LocalNode};

impl LocalNode {
    /// The leaders that may know of a move which this node does not.
    pub fn unheard_leaders(&self) -> impl Iterator<Item = NodeId> {
        let is_awaited = |&leader: &NodeId| {
            fail::fail_point!(
                "leaving-leader-not-awaited",
                !self.topology.changes().is_staying(leader),
                |_| false
            );
            self.is_unheard(leader)
        };
        witnesses(&self.topology).filter(is_awaited)
    }

    fn is_unheard(&self, leader: NodeId) -> bool {
        leader != self.id && !self.leaders_not_ahead.contains(&leader) && !self.excused.contains(&leader)
    }
}

impl Consensus {
    /// The voters of which a majority must be intact for unanimity to count. While it cannot count, there are none.
    pub(crate) fn voters_for_unanimity(&self) -> Members {
        if self.lacks_outsider() { Members::default() } else { self.voters_that_must_be_intact() }
    }

    /// Whether the group may need unanimity to go on, and cannot have it until more leaders are connected.
    pub fn awaits_outsider(&self) -> bool {
        self.may_need_unanimity() && self.lacks_outsider()
    }

    /// The nodes without which the group's restarted voters cannot go on, and which have not been heard. Some come twice.
    pub fn awaited_nodes(&self) -> impl Iterator<Item = NodeId> {
        let may_wait = self.may_need_unanimity() && !self.standing.diverged;
        let voters = self.members().all_voters().filter(|&voter| self.node.is_unheard(voter));
        let unheard = voters.chain(self.node.unheard_leaders()).chain(self.unheard_followers());
        may_wait.then_some(unheard).into_iter().flatten()
    }

    /// Whether the voters that have not restarted may be too few to go on.
    pub fn may_need_unanimity(&self) -> bool {
        let members = self.members();
        match &self.as_primary {
            Some(PrimaryState { recovering_peers, .. }) => {
                let counts = |voter| {
                    !recovering_peers.contains(voter)
                        && !self.is_excused(voter)
                        && !self.node.is_unheard(voter)
                };
                !recovering_peers.is_empty() && !members.is_quorum(counts)
            }
            None => {
                members.is_voter(self.node.id)
                    && !self.is_excused(self.node.id)
                    && self.election_may_need_unanimity()
            }
        }
    }

    fn lacks_outsider(&self) -> bool {
        fail::fail_point!("unanimity-without-outsider", |_| false);
        // An operator has just chosen the sole voter of a new history.
        !self.members().awaits_voters && self.node.unheard_leaders().next().is_some()
    }
}
