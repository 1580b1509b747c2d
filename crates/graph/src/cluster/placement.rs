//! Where a shard's replicas go. It is a pure function of the cluster file, so nobody need be asked.

use super::spec::{ClusterSpec, Survive};
use crate::NodeId;

/// A shard's Raft group.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Group {
    /// By rank: home first, then the nearest. The best-ranked healthy voter leads.
    pub voters: Vec<NodeId>,
    pub learners: Vec<NodeId>,
}

impl Group {
    pub fn replicas(&self) -> impl Iterator<Item = NodeId> + '_ {
        self.voters.iter().chain(&self.learners).copied()
    }

    pub fn rank(&self, node: NodeId) -> Option<usize> {
        self.voters.iter().position(|&voter| voter == node)
    }
}

/// `leaders` lists each region's leader nodes, home first and then by nearness. `turn` counts the
/// shards of that home, and deals them round its nodes.
pub fn place(spec: &ClusterSpec, leaders: &[&[NodeId]], turn: usize) -> Group {
    let mut replicas = Vec::new();
    for (nearness, nodes) in leaders.iter().enumerate() {
        let copies = if nearness == 0 { spec.survive.leaders_needed(spec.copies) } else { spec.copies };
        replicas.extend((0..copies).map(|copy| nodes[(turn + copy) % nodes.len()]));
    }
    let voters = match spec.survive {
        Survive::Nothing => 1,
        // A region has at most two copies, so losing one leaves three of five. Five fail to fit
        // only with one copy in each region, and then losing one leaves two of three.
        Survive::Region if replicas.len() >= 5 => 5,
        Survive::Region | Survive::Node => 3,
    };
    let learners = replicas.split_off(voters);
    Group { voters: replicas, learners }
}
