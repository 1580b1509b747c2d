//! Keeps voters that have been replaced from carrying on unanimously.
//!
//! [Unanimity](super::quorum) relies on the voters knowing who the voters are. Those of one region may all come back as
//! whole machines from before their shard moved, with nothing on them that tells of the move. So their unanimity counts
//! only while they are connected to an *outsider* whose cluster config is no later than their own. That is a leader of
//! another region or, in a cluster that has no other region, any leader that is not one of them.
//!
//! Voters in several regions need no outsider, since those regions would all have to be restored. Nor do voters that
//! know of none, or the voters in a cluster of two leaders, which cannot survive an old disk anyway. Those only
//! [listen for a moment](crate::replica::election::campaign), in case the cluster has grown.

use liana_model::NodeId;

use crate::replica::Replica;
use crate::state::Members;

impl Replica {
    /// The voters of which a majority must be intact for unanimity to count. While it cannot count, there are none.
    pub(crate) fn voters_for_unanimity(&self) -> Members {
        if self.lacks_outsider() { Members::default() } else { self.voters_that_must_be_intact() }
    }

    /// Whether the group may need unanimity to go on, and cannot have it until some outsider is connected.
    pub(crate) fn awaits_outsider(&self) -> bool {
        let has_recovering_peer = self.as_primary.as_ref().is_some_and(|it| !it.recovering_peers.is_empty());
        (self.primary().is_none() || has_recovering_peer) && self.lacks_outsider()
    }

    pub(crate) fn lacks_outsider(&self) -> bool {
        fail::fail_point!("unanimity-without-outsider", |_| false);
        let (topology, members) = (&self.node.topology, self.members());
        if members.awaits_voters || !self.voters_share_region() {
            return false;
        }
        let has_other_region = topology.settled_holders(self.shard).any(|node| self.is_remote(node));
        let is_outsider =
            |node| if has_other_region { self.is_remote(node) } else { !members.is_voter(node) };
        if self.node.leaders_not_ahead.iter().any(|&leader| is_outsider(leader)) {
            return false;
        }
        let leaders = || topology.shards().flat_map(|shard| topology.settled_holders(shard));
        let Some(outsider) = leaders().find(|&leader| is_outsider(leader)) else { return false };
        leaders().any(|third| third != outsider && third != self.node.id)
    }

    fn is_remote(&self, node: NodeId) -> bool {
        self.node.topology.distance(self.node.id, node) > 0
    }

    /// Whether all of the voters are in this node's region.
    pub(crate) fn voters_share_region(&self) -> bool {
        let topology = &self.node.topology;
        let is_known = |node: NodeId| usize::from(node) < topology.nodes().len();
        self.members().all_voters().all(|voter| is_known(voter) && !self.is_remote(voter))
    }
}
