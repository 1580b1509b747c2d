//! Tells a [muted](liana_model::cluster::Absentees) leader nothing of a shard in which it has no vote, so that the floors cover
//! all that it knows.

use liana_model::NodeId;

use crate::Consensus;

impl Consensus {
    /// An operator may recover the shard from the muted leader's copy. So a member that has nothing to tell still talks to it,
    /// and so does one that follows it.
    pub(crate) fn may_tell(&self, peer: NodeId) -> bool {
        fail::fail_point!("muted-leader-is-told", |_| true);
        !self.node.topology.is_muted(peer)
            || self.members().is_voter(peer)
            || self.primary().is_some_and(|primary| primary.node == peer)
            || self.applied().index == 0
            || self.standing.diverged
    }
}
