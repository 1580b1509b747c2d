//! Who is in a shard's Raft group. It is part of the shard's state, so the log changes it and snapshots carry it.

use liana_model::NodeId;
use liana_model::cluster::Group;
use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Members {
    /// That of the shape which the proposer had. A leader with an older shape leaves the group alone.
    pub epoch: u64,
    /// The group was all that this shape wanted of it.
    pub arrived: bool,
    /// An operator has started a new history on one voter, and the others have yet to rejoin. Until they do, a
    /// write would be on one disk alone, so the group takes none.
    pub awaits_voters: bool,
    pub voters: Vec<NodeId>,
    /// While the voters are being changed, the former ones. Every decision then takes a majority of each set.
    pub outgoing: Vec<NodeId>,
    pub learners: Vec<NodeId>,
}

impl Members {
    pub fn first(group: &Group) -> Members {
        Members { voters: group.voters.clone(), learners: group.learners.clone(), ..Members::default() }
    }

    pub fn sole_survivor(voter: NodeId, epoch: u64) -> Members {
        Members { epoch, awaits_voters: true, voters: vec![voter], ..Members::default() }
    }

    /// The outgoing voters that will not stay voters.
    pub fn retiring(&self) -> impl Iterator<Item = NodeId> + '_ {
        self.outgoing.iter().copied().filter(|node| !self.voters.contains(node))
    }

    /// Everyone who has a vote.
    pub fn all_voters(&self) -> impl Iterator<Item = NodeId> + '_ {
        self.voters.iter().copied().chain(self.retiring())
    }

    pub fn all(&self) -> impl Iterator<Item = NodeId> + '_ {
        self.all_voters().chain(self.learners.iter().copied())
    }

    pub fn has(&self, node: NodeId) -> bool {
        self.all().any(|member| member == node)
    }

    pub fn is_voter(&self, node: NodeId) -> bool {
        self.voters.contains(&node) || self.outgoing.contains(&node)
    }

    pub fn is_quorum(&self, agrees: impl Fn(NodeId) -> bool) -> bool {
        let carries = |set: &[NodeId]| 2 * set.iter().filter(|&&node| agrees(node)).count() > set.len();
        carries(&self.voters) && (self.outgoing.is_empty() || carries(&self.outgoing))
    }
}
