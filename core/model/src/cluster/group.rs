//! A shard's Raft group, as a shape wants it to be.

use serde::{Deserialize, Serialize};

use crate::NodeId;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Group {
    /// By rank: home first, then the nearest. The best-ranked healthy voter leads.
    pub voters: Vec<NodeId>,
    pub learners: Vec<NodeId>,
}

impl Group {
    pub fn replicas(&self) -> impl Iterator<Item = NodeId> + '_ {
        self.voters.iter().chain(&self.learners).copied()
    }

    pub fn has(&self, node: NodeId) -> bool {
        self.replicas().any(|replica| replica == node)
    }

    pub fn rank(&self, node: NodeId) -> Option<usize> {
        self.voters.iter().position(|&voter| voter == node)
    }
}
