//! Who is in a shard's Raft group. It is part of the shard's state, so the log changes it and snapshots carry it.

use serde::{Deserialize, Serialize};

use super::Group;
use crate::NodeId;

/// The members of a shard's Raft group, as its log has set them. They lag behind the cluster config while the shard
/// moves.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Members {
    /// The epoch of the cluster config that the proposer had. A primary with an older config leaves the group alone.
    pub epoch: u64,
    /// The group has reached the target that this cluster config names for it.
    pub arrived: bool,
    /// An operator has started a new history on one voter, and the others have yet to rejoin. Until they do, a
    /// write would be on one disk alone, so the group accepts none.
    pub awaits_voters: bool,
    /// The replicas that count towards a majority. During joint consensus these are the new voters.
    pub voters: Vec<NodeId>,
    /// The former voters, during joint consensus. Every decision then takes a majority of each of the two sets.
    pub outgoing: Vec<NodeId>,
    /// The replicas that receive the log, and have no vote.
    pub learners: Vec<NodeId>,
}

impl Members {
    /// The members of a group whose log has never changed them.
    pub fn first(group: &Group) -> Members {
        Members { voters: group.voters.clone(), learners: group.learners.clone(), ..Members::default() }
    }

    /// The members with which an operator starts a new history.
    pub fn sole_voter(voter: NodeId, epoch: u64) -> Members {
        Members { epoch, awaits_voters: true, voters: vec![voter], ..Members::default() }
    }

    /// The outgoing voters that will not stay voters.
    pub fn retiring(&self) -> impl Iterator<Item = NodeId> + '_ {
        self.outgoing.iter().copied().filter(|node| !self.voters.contains(node))
    }

    /// Every node that has a vote, in either set of joint consensus. Each comes once.
    pub fn all_voters(&self) -> impl Iterator<Item = NodeId> + '_ {
        self.voters.iter().copied().chain(self.retiring())
    }

    /// The voters and then the learners.
    pub fn all(&self) -> impl Iterator<Item = NodeId> + '_ {
        self.all_voters().chain(self.learners.iter().copied())
    }

    /// Whether the node is a voter or a learner.
    pub fn has(&self, node: NodeId) -> bool {
        self.all().any(|member| member == node)
    }

    /// Whether the node has a vote, in either set of joint consensus.
    pub fn is_voter(&self, node: NodeId) -> bool {
        self.voters.contains(&node) || self.outgoing.contains(&node)
    }

    /// Whether the nodes that `agrees` accepts are a majority of the voters, and during joint consensus of both sets.
    pub fn is_quorum(&self, agrees: impl Fn(NodeId) -> bool) -> bool {
        let has_majority = |set: &[NodeId]| is_majority(set, |&node| agrees(node));
        has_majority(&self.voters) && (self.outgoing.is_empty() || has_majority(&self.outgoing))
    }
}

/// Whether `counts` accepts more than half of the voters.
pub fn is_majority<T>(voters: &[T], counts: impl Fn(&T) -> bool) -> bool {
    2 * voters.iter().filter(|voter| counts(voter)).count() > voters.len()
}
