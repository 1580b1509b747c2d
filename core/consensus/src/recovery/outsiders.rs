//! Keeps voters that have been replaced from carrying on unanimously.
//!
//! [Unanimity](crate::recovery::quorum) relies on the voters knowing who the voters are. They may all come back as whole machines
//! from before their shard moved, with nothing on them that tells of the move, and so may any number of other leaders.
//! The shard may have moved to any leader, and that may be the only one that knows. So unanimity counts only while every
//! [staying leader](liana_model::cluster::Topology::staying_leaders) is connected, with no later cluster config than
//! this node's. That includes one that has no shard yet, or has never run, since the disks may be from just before it
//! started. Those that do not vote are the shard's *outsiders*.
//!
//! No promise of availability is given up for this. A group needs unanimity only if most of its voters are down or have
//! restarted, which is more than it is promised to survive.
//!
//! The leaders that have joined since cannot be waited for. The voters only
//! [listen for a moment](crate::election::campaign), in case the cluster has grown.

use liana_model::NodeId;
use liana_model::cluster::Members;

use crate::{Consensus, LocalNode};

impl LocalNode {
    /// The leaders that may know of a move which this node does not.
    pub fn unheard_leaders(&self) -> impl Iterator<Item = NodeId> {
        let others = self.topology.staying_leaders().iter().copied().filter(|&leader| leader != self.id);
        others.filter(|leader| !self.leaders_not_ahead.contains(leader))
    }
}

impl Consensus {
    /// The voters of which a majority must be intact for unanimity to count. While it cannot count, there are none.
    pub(crate) fn voters_for_unanimity(&self) -> Members {
        if self.lacks_outsider() { Members::default() } else { self.voters_that_must_be_intact() }
    }

    /// Whether the group may need unanimity to go on, and cannot have it until more leaders are connected.
    pub fn awaits_outsider(&self) -> bool {
        let members = self.members();
        let may_need_unanimity = match &self.as_primary {
            Some(primary) => !members.is_quorum(|voter| !primary.recovering_peers.contains(voter)),
            None => members.is_voter(self.node.id) && self.election_may_need_unanimity(),
        };
        may_need_unanimity && self.lacks_outsider()
    }

    fn lacks_outsider(&self) -> bool {
        fail::fail_point!("unanimity-without-outsider", |_| false);
        // An operator has just chosen the sole voter of a new history.
        !self.members().awaits_voters && self.node.unheard_leaders().next().is_some()
    }
}
