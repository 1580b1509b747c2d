//! The members of a shard's Raft group.

use serde::{Deserialize, Serialize};

use crate::NodeId;

/// The leaders that a cluster config assigns to one shard.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Group {
    /// The voters in the order of their *rank*: those in the home region first, then the nearest. The best-ranked
    /// healthy voter becomes the primary.
    pub voters: Vec<NodeId>,
    /// The replicas that receive the log, but do not count towards a majority.
    pub learners: Vec<NodeId>,
}

impl Group {
    /// The voters in the order of their ranks, and then the learners.
    pub fn replicas(&self) -> impl Iterator<Item = NodeId> + '_ {
        self.voters.iter().chain(&self.learners).copied()
    }

    /// Whether the node is a voter or a learner.
    pub fn has(&self, node: NodeId) -> bool {
        self.replicas().any(|replica| replica == node)
    }

    /// The node's rank, of which 0 is the best, or `None` if the node does not vote.
    pub fn rank(&self, node: NodeId) -> Option<usize> {
        self.voters.iter().position(|&voter| voter == node)
    }
}
