//! What has been done to a cluster since it was made. With it, a cluster file is the present *shape*.
//!
//! Shapes are numbered by *epoch*, and the catalog's shard orders them. Nodes are only ever appended, so an
//! id means the same node in every shape.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

use super::group::Group;
use crate::{NodeId, RegionId};

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ConfigChanges {
    pub epoch: u64,
    /// The cluster was made with this many nodes. Each shard's log begins with a group drawn from them.
    pub first_nodes: usize,
    /// Leaders that are to hold nothing.
    pub leaving: BTreeSet<NodeId>,
    /// Nodes that nobody lists or admits.
    pub removed: BTreeSet<NodeId>,
    /// A follower for each time that one was added or removed, in order. It decides who owns which slots.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub turnover: Vec<NodeId>,
    /// Regions that are to lead nothing, and to vote only where no other can.
    pub drained: BTreeSet<RegionId>,
    /// One for each shard of the graph, and last the catalog's.
    #[serde(rename = "shard")]
    pub shards: Vec<Placement>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Placement {
    /// Where the shard is to be led from, unless that region is drained.
    pub home: RegionId,
    /// What the shard's Raft group is, or is on its way to be.
    pub target: Group,
    /// While it is on its way: the nodes that held it before. They keep their replicas until it has arrived.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub from: Vec<NodeId>,
    /// Where its log stood when it last arrived. It stands in for the memory of the replicas that were then
    /// deleted: no candidate that lacks this entry gets a vote.
    pub arrived: LogPosition,
}

/// A committed entry. A log holds it if its own last entry is no less.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct LogPosition {
    pub term: u64,
    pub index: u64,
}

impl ConfigChanges {
    /// Whether the node may be given replicas.
    pub fn is_staying(&self, node: NodeId) -> bool {
        !self.leaving.contains(&node) && !self.removed.contains(&node)
    }
}

impl Placement {
    pub fn is_moving(&self) -> bool {
        !self.from.is_empty()
    }

    /// Lets the old replicas go, now that the shard's group matches its target as of the entry `arrived`.
    pub(super) fn finish_move(&mut self, arrived: LogPosition) {
        self.from = Vec::new();
        fail::fail_point!("arrival-not-recorded", |_| self.arrived = LogPosition::default());
        self.arrived = arrived;
    }

    /// Every node that keeps a replica.
    pub fn holders(&self) -> impl Iterator<Item = NodeId> + '_ {
        self.target.replicas().chain(self.from.iter().copied().filter(|&node| !self.target.has(node)))
    }
}
