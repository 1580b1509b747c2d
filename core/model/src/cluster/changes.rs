//! The part of a cluster config that `liana reconfigure` and the controller write: all that has changed since the cluster was created.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

use super::cells::Cell;
use super::group::Group;
use super::owners::SlotRun;
use super::upkeep::{Upkeep, is_default};
use super::voter_changes::{Arrival, VoterChanges};
pub use crate::position::LogPosition;
use crate::position::ShardPosition;
use crate::{NodeId, RegionId, ShardId};

/// The desired state of a cluster, beyond what its first cluster file says.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ConfigChanges {
    /// Numbers the configs. The first cluster file is epoch 0, and each change adds one.
    pub epoch: u64,
    /// Where the catalog has committed this config, which gives it its lineage. A config that has only been
    /// proposed has the position of the one that it was made from. Formats before 13 have none.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub committed_at: Option<ShardPosition>,
    /// How many nodes the cluster was created with.
    pub first_nodes: usize,
    /// How many regions the cluster was created with.
    pub first_regions: usize,
    /// The leaders that are being emptied of their replicas, and will then be removed. A follower that shares a
    /// process with such a leader is here too.
    pub leaving: BTreeSet<NodeId>,
    /// The nodes that no longer belong to the cluster. Other nodes refuse their connections.
    pub removed: BTreeSet<NodeId>,
    /// Lists a follower each time that it is added or removed, in order. Format 10 computes the slots' owners from this.
    #[serde(default, skip_serializing_if = "Vec::is_empty", rename = "turnover")]
    pub follower_changes: Vec<NodeId>,
    /// The [asked addresses](super::NodeSpec::asked_address) that nodes have had before their present ones. A process may still
    /// run there, cut off, so a bulk load asks there too. Formats before 12 have none.
    #[serde(default, skip_serializing_if = "BTreeSet::is_empty")]
    pub former_addresses: BTreeSet<(NodeId, String)>,
    /// The regions that should hold no primary, and should vote only where too few other regions can.
    pub drained: BTreeSet<RegionId>,
    /// The new regions that are still being given their copies. Until they have them all, they count as drained.
    #[serde(default, skip_serializing_if = "BTreeSet::is_empty")]
    pub joining: BTreeSet<RegionId>,
    /// The regions that are home to no shard, and whose nodes are all leaving or removed.
    #[serde(default, skip_serializing_if = "BTreeSet::is_empty")]
    pub retired: BTreeSet<RegionId>,
    /// The [key shards](super::Topology::key_shards) of each region beyond those for which the cluster was planned.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub unplanned_key_shards: Vec<Vec<ShardId>>,
    /// Each region's [cells](super::cells), as they were in the previous config. Formats before 11 have none.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub cells: Vec<Vec<Cell>>,
    /// What the controller has observed, and which work has been asked of it.
    #[serde(default, skip_serializing_if = "is_default")]
    pub upkeep: Upkeep,
    /// What recoveries have left to do.
    #[serde(default, skip_serializing_if = "is_default")]
    pub aftermath: super::Aftermath,
    /// The last repair of all links.
    #[serde(default, skip_serializing_if = "is_default")]
    pub repair: super::Repair,
    /// The recoveries that the controller has seen.
    #[serde(default, skip_serializing_if = "is_default")]
    pub recovered: super::RecoveredShards,
    /// What operators have changed since a recovery of the catalog, in the order of the settings. Formats before 14 have none.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub amendments: Vec<super::Amendment>,
    /// The [owners](super::owners) of each region's slots. Where there are none, its followers have even shares.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub slots: Vec<Vec<SlotRun>>,
    /// The nodes that are told nothing, and for which restarted voters may not need to wait.
    #[serde(default, skip_serializing_if = "is_default")]
    pub absentees: super::Absentees,
    /// The placement of each of the graph's shards, and last that of the catalog.
    #[serde(rename = "shard")]
    pub shards: Vec<Placement>,
}

/// Where one shard should be.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Placement {
    /// The region that should hold the shard's primary, unless that region is drained or still joining.
    pub home: RegionId,
    /// The Raft group that the shard has, or is moving to.
    pub target: Group,
    /// The group with which the shard's log began. It is left out until the shard first moves.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub first: Option<Group>,
    /// During a move, the nodes that held the shard before. They keep their replicas until the shard has arrived. The
    /// arrival waits for every node of the target that is not listed here.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub from: Vec<NodeId>,
    /// The shard's log position at the end of its last move. The replicas that were then deleted can no longer refuse a
    /// stale candidate, so every voter refuses a candidate that lacks this entry.
    pub arrived: LogPosition,
    /// When the shard's voters were last replaced. Formats 8 and 9 did not record that.
    #[serde(default, skip_serializing_if = "VoterChanges::is_empty")]
    pub voter_changes: VoterChanges,
}

impl ConfigChanges {
    /// Whether the region may hold primaries.
    pub fn is_active(&self, region: RegionId) -> bool {
        [&self.drained, &self.joining, &self.retired].iter().all(|regions| !regions.contains(&region))
    }

    /// Whether the node is neither leaving nor removed, so that it may be given replicas.
    pub fn is_staying(&self, node: NodeId) -> bool {
        !self.leaving.contains(&node) && !self.removed.contains(&node)
    }
}

impl Placement {
    /// Whether the shard has yet to arrive at its target group.
    pub fn is_moving(&self) -> bool {
        !self.from.is_empty()
    }

    /// The nodes of the target that may not have the shard yet.
    pub fn awaited_copies(&self) -> impl Iterator<Item = NodeId> + '_ {
        self.target.replicas().filter(|&node| self.awaits_copy_on(node))
    }

    pub(super) fn awaits_copy_on(&self, node: NodeId) -> bool {
        self.is_moving() && !self.from.contains(&node)
    }

    /// Gives the shard a new target. Every node that has a replica keeps it until the shard has arrived.
    ///
    /// A node that an unfinished move has added may still be empty. It is in `from` only while it is outside the target,
    /// so the arrival waits for it, and for any other node that returns to the target.
    pub(super) fn begin_move(&mut self, target: Group) {
        let has_shard = |node| !self.is_moving() || (self.from.contains(&node) && self.target.has(node));
        let from: Vec<_> = self.holders().filter(|&node| has_shard(node) || !target.has(node)).collect();
        // If no node leaves, nothing will be deleted, but the shard must still count as moving.
        if !from.is_empty() {
            self.from = from;
        }
        let former = std::mem::replace(&mut self.target, target);
        self.first.get_or_insert(former);
    }

    /// Removes the old replicas from the placement, now that the shard's group matches its target as of the `arrival`.
    pub(super) fn finish_move(&mut self, arrival: Arrival, shards: usize) {
        self.from = Vec::new();
        self.voter_changes.record(arrival, shards);
        fail::fail_point!("arrival-not-recorded", |_| self.arrived = LogPosition::default());
        self.arrived = arrival.entry;
    }

    /// Every node that keeps a replica: the target group, and during a move the previous nodes too.
    pub fn holders(&self) -> impl Iterator<Item = NodeId> + '_ {
        self.target.replicas().chain(self.from.iter().copied().filter(|&node| !self.target.has(node)))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_node_that_never_had_the_shard_is_awaited_however_often_the_move_is_redirected() {
        let group = |voter, learner| Group { voters: vec![voter], learners: vec![learner] };
        let (target, arrived) = (group(0, 1), LogPosition::default());
        let mut placement = Placement {
            home: 0,
            target,
            first: None,
            from: Vec::new(),
            arrived,
            voter_changes: VoterChanges::default(),
        };
        for (voter, learner) in [(0, 9), (2, 9), (2, 3), (2, 9)] {
            let holders: Vec<_> = placement.holders().collect();
            placement.begin_move(group(voter, learner));
            assert!(!placement.from.contains(&learner), "{placement:?}");
            assert!(holders.into_iter().all(|node| placement.holders().any(|kept| kept == node)));
        }
    }
}
