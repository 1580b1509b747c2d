//! The part of a cluster config by which the cluster repairs and balances itself.
//!
//! The controller only records what it has observed: which nodes are away, full or slow, and how much work each shard is.
//! Where the replicas then belong is a pure function of the config. So two controllers, or a controller and an operator's
//! tool, can never work towards different placements.

use std::cell::LazyCell;
use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

use super::changes::Placement;
use super::slowness::Slowness;
use super::spec::{ClusterSpec, NodeSpec, Role};
use super::topology::Topology;
use super::validation::{InvalidCluster, require};
use crate::{Millis, NodeId, RegionId, ShardId};

const DEFAULT_REPAIR_AFTER_SECONDS: u32 = 300;
const DEFAULT_BALANCE_AFTER_SECONDS: u32 = 600;
/// A leader cannot be told from one that is restarting in less time than this.
const MIN_DELAY_SECONDS: u32 = 5;

/// What an operator has told the controller. It is the `[controller]` table of a cluster file.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Policy {
    /// See [`Policy::repair_after`].
    #[serde(skip_serializing_if = "Option::is_none")]
    pub repair_after_seconds: Option<u32>,
    /// See [`Policy::balance_after`].
    #[serde(skip_serializing_if = "Option::is_none")]
    pub balance_after_seconds: Option<u32>,
    /// See [`Policy::forget_after`].
    #[serde(skip_serializing_if = "Option::is_none")]
    pub forget_after_seconds: Option<u32>,
    /// No shard begins to move for the sake of balance. Repairs go on.
    #[serde(skip_serializing_if = "is_default")]
    pub balancing_paused: bool,
}

/// What the controller has observed, and which work has been asked of it.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Upkeep {
    /// The leaders that are ranked last, and are given nothing.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub away: Vec<Absence>,
    /// The leaders that have no room for another replica.
    #[serde(skip_serializing_if = "BTreeSet::is_empty")]
    pub full: BTreeSet<NodeId>,
    /// How far the next steps may go to even out the leaders' work. It ends when they have.
    #[serde(skip_serializing_if = "is_default")]
    pub rebalance: Rebalance,
    /// An operator has recorded a change that is not to begin yet. Until then only repairs begin.
    #[serde(skip_serializing_if = "is_default")]
    pub is_held: bool,
    /// The leaders that have come back during that hold, and so get their votes without waiting for its end.
    #[serde(skip_serializing_if = "BTreeSet::is_empty")]
    pub returned: BTreeSet<NodeId>,
    /// How many shards the operator lets move at once, until the present change is done.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub at_once: Option<u16>,
    /// The replicas that an operator has placed. Balancing changes neither their leaders nor their ranks.
    #[serde(skip_serializing_if = "BTreeSet::is_empty")]
    pub pinned: BTreeSet<(ShardId, NodeId)>,
    /// The loads that were last measured.
    #[serde(skip_serializing_if = "is_default")]
    pub loads: Loads,
    /// The nodes that are slow, or have been.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub slow: Vec<Slowness>,
    /// The followers that have [lent](super::is_lent) some parts of their slots, and how many.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub lent: Vec<(NodeId, u8)>,
}

/// One leader that is away.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Absence {
    /// The leader.
    pub node: NodeId,
    /// The Unix time at which it was first missed.
    pub since: Millis,
    /// It has been away for so long that its replicas are rebuilt elsewhere.
    pub is_overdue: bool,
    /// The others have been balanced without it.
    pub has_missed_balancing: bool,
}

/// The means by which the leaders' work may be evened out.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Rebalance {
    /// None.
    #[default]
    No,
    /// A region's copies of a shard may change ranks. That moves misses and primaries, and copies no data.
    Ranks,
    /// Replicas may also move to other leaders.
    Replicas,
}

/// How much work each shard is, relative to the others. Where a list is empty, the shards count as equal.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Loads {
    /// The size of each shard.
    pub bytes: Vec<u32>,
    /// For each region, the misses that its first copy of each shard serves.
    pub misses: Vec<Vec<u32>>,
}

pub(super) fn is_default<T: Default + PartialEq>(value: &T) -> bool {
    *value == T::default()
}

impl Policy {
    /// How long a leader must be away before its replicas are rebuilt on other leaders.
    pub fn repair_after(&self) -> Millis {
        Millis::from(self.repair_after_seconds.unwrap_or(DEFAULT_REPAIR_AFTER_SECONDS)) * 1000
    }

    /// How long a node must be out of every leader's reach before it is [forgotten](super::Absentees), and its votes lapse.
    ///
    /// With it, a dead node needs no operator after a later power cut. It is off by default, because a shard with fewer voters
    /// survives fewer faults, and old disks can then overlook a witness. Turn it on in a fleet that never puts old disks
    /// back. See `journal/forgetting.md`.
    pub fn forget_after(&self) -> Option<Millis> {
        self.forget_after_seconds.map(|seconds| Millis::from(seconds) * 1000)
    }

    /// How long a leader's measured load must be far from its share before any shard moves for that.
    pub fn balance_after(&self) -> Millis {
        Millis::from(self.balance_after_seconds.unwrap_or(DEFAULT_BALANCE_AFTER_SECONDS)) * 1000
    }
}

impl Upkeep {
    /// The leader's absence, if it is away.
    pub fn absence(&self, node: NodeId) -> Option<&Absence> {
        self.away.iter().find(|absence| absence.node == node)
    }

    /// Whether the leader is away.
    pub fn is_away(&self, node: NodeId) -> bool {
        self.absence(node).is_some()
    }

    /// The shard's replicas that an operator has placed.
    pub fn pins_of(&self, shard: ShardId) -> impl Iterator<Item = (ShardId, NodeId)> {
        self.pinned.range((shard, 0)..=(shard, NodeId::MAX)).copied()
    }

    /// Whether the leader is known to be unable to take another replica.
    pub fn is_unfit(&self, node: NodeId) -> bool {
        self.is_away(node) || self.full.contains(&node)
    }
}

impl NodeSpec {
    /// The weight of a leader that has been given none.
    pub const DEFAULT_WEIGHT: u16 = 100;

    /// A leader's share of its region's work is in proportion to this.
    pub fn weight(&self) -> u16 {
        self.weight.unwrap_or(NodeSpec::DEFAULT_WEIGHT)
    }
}

impl Topology {
    /// What the controller has observed, and which work has been asked of it.
    pub fn upkeep(&self) -> &Upkeep {
        &self.changes().upkeep
    }

    /// Whether more than one of the region's leaders, and over a tenth of them, are absent. That is more likely a fault of
    /// the network than of the machines, and copying their replicas could overwhelm the rest. A leader whose replicas have been
    /// rebuilt no longer counts.
    pub fn has_mass_absence(&self, region: RegionId, is_absent: impl Fn(NodeId) -> bool) -> bool {
        fail::fail_point!("mass-absence-is-repaired", |_| false);
        let holders =
            LazyCell::new(|| BTreeSet::from_iter(self.changes().shards.iter().flat_map(Placement::holders)));
        let is_rebuilt = |leader: &NodeId| {
            self.upkeep().absence(*leader).is_some_and(|it| it.is_overdue) && !holders.contains(leader)
        };
        let staying = self.staying_leaders().iter().copied();
        let leaders = Vec::from_iter(staying.filter(|it| self.region_of(*it) == region && !is_rebuilt(it)));
        let absent = leaders.iter().filter(|&&leader| is_absent(leader)).count();
        absent > 1 && 10 * absent > leaders.len()
    }
}

impl ClusterSpec {
    pub(super) fn validate_upkeep(&self) -> Result<(), InvalidCluster> {
        let none = Upkeep::default();
        let upkeep = self.changes.as_ref().map_or(&none, |changes| &changes.upkeep);
        let Policy { repair_after_seconds, balance_after_seconds, forget_after_seconds, .. } =
            self.controller;
        let delays = [repair_after_seconds, balance_after_seconds, forget_after_seconds];
        require!(
            delays.into_iter().flatten().all(|seconds| seconds >= MIN_DELAY_SECONDS),
            "the controller's delays must be at least {MIN_DELAY_SECONDS} seconds"
        );
        for NodeSpec { name, role, weight, .. } in &self.nodes {
            require!(weight.is_none() || *role == Role::Leader, "{name} is a follower, so it has no weight");
            require!(
                *weight != Some(0),
                "the weight of {name} must be at least 1; to empty a leader, remove it"
            );
        }
        let is_leader =
            |id: NodeId| self.nodes.get(usize::from(id)).is_some_and(|it| it.role == Role::Leader);
        let Loads { bytes, misses } = &upkeep.loads;
        let fits = |loads: &Vec<u32>| loads.is_empty() || loads.len() == usize::from(self.shards) + 1;
        require!(
            upkeep
                .away
                .iter()
                .map(|it| it.node)
                .chain(upkeep.full.union(&upkeep.returned).copied())
                .all(is_leader)
                && upkeep.pinned.iter().all(|&(shard, node)| shard <= self.shards && is_leader(node))
                && upkeep.at_once != Some(0)
                && self.fits_slowness(upkeep)
                && misses.iter().chain([bytes]).all(fits),
            "the changes do not fit the cluster; write the file again with: liana reconfigure file"
        );
        Ok(())
    }
}
