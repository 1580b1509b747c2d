//! How much work each of a region's leaders has, compared with its share.

use serde::{Deserialize, Serialize};

use super::by_leader::ByLeader;
use crate::cluster::{Loads, Topology};
use crate::{NodeId, RegionId, ShardId};

/// A kind of work that is balanced.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Measure {
    /// What the replicas store.
    Bytes,
    /// What the followers fetch, which is all from the region's first copy of a shard.
    Misses,
    /// How many shards' writes the leader orders.
    Primaries,
}

/// An amount of each [`Measure`].
pub(super) type Work = [u64; Measure::ALL.len()];

/// The work of those of a region's leaders that are staying, and are neither away nor slow.
pub struct Shares {
    leaders: ByLeader<Leader>,
    total: Work,
    total_weight: f64,
}

struct Leader {
    weight: f64,
    work: Work,
}

impl Measure {
    /// Every kind.
    pub const ALL: [Measure; 3] = [Measure::Bytes, Measure::Misses, Measure::Primaries];

    /// The kind's name in reports and metrics.
    pub fn as_str(self) -> &'static str {
        match self {
            Measure::Bytes => "bytes",
            Measure::Misses => "misses",
            Measure::Primaries => "primaries",
        }
    }
}

impl Loads {
    /// The work of the region's replica of this rank.
    pub(super) fn work(&self, shard: ShardId, region: RegionId, rank: usize, is_home: bool) -> Work {
        let of = |loads: Option<&Vec<u32>>| {
            loads.and_then(|it| it.get(usize::from(shard))).map_or(1, |&it| it.into())
        };
        match rank {
            0 => [of(Some(&self.bytes)), of(self.misses.get(usize::from(region))), is_home.into()],
            _ => [of(Some(&self.bytes)), 0, 0],
        }
    }
}

impl Shares {
    /// The work that these groups would give the region's leaders, under these loads.
    pub fn of<'a>(
        topology: &Topology,
        region: RegionId,
        loads: &Loads,
        groups: impl Iterator<Item = &'a crate::cluster::Group>,
    ) -> Shares {
        let mut shares = Shares::empty(topology, region);
        for (shard, group) in (0..).zip(groups) {
            let local = group.replicas().filter(|&node| topology.region_of(node) == region);
            for (rank, node) in local.enumerate() {
                shares.add(node, loads.work(shard, region, rank, node == group.voters[0]));
            }
        }
        shares
    }

    pub(super) fn empty(topology: &Topology, region: RegionId) -> Shares {
        let upkeep = topology.upkeep();
        let counts = |&node: &NodeId| {
            topology.region_of(node) == region && !upkeep.is_away(node) && !upkeep.is_slow(node)
        };
        let leader =
            |node| (node, Leader { weight: topology.node(node).weight().into(), work: Work::default() });
        let leaders: ByLeader<_> =
            topology.staying_leaders().iter().copied().filter(counts).map(leader).collect();
        let total_weight = leaders.leaders().map(|leader| leaders[leader].weight).sum();
        Shares { leaders, total: Work::default(), total_weight }
    }

    /// The leaders that have a share.
    pub fn leaders(&self) -> impl Iterator<Item = NodeId> + '_ {
        self.leaders.leaders()
    }

    /// The leader's work divided by its share. That is 1 if the region has no work of this kind.
    pub fn ratio(&self, node: NodeId, measure: Measure) -> f64 {
        let (leader, total) = (&self.leaders[node], self.total[measure as usize]);
        if total == 0 {
            return 1.0;
        }
        leader.work[measure as usize] as f64 / leader.weight * self.total_weight / total as f64
    }

    pub(super) fn has(&self, node: NodeId) -> bool {
        self.leaders.get(node).is_some()
    }

    /// By how much these bytes would take the leader over its share of `total`, in proportion to its weight.
    pub(super) fn excess(&self, node: NodeId, bytes: u64, total: u64) -> u64 {
        let Some(leader) = self.leaders.get(node) else { return 0 };
        let bytes = (leader.work[Measure::Bytes as usize] + bytes) as f64;
        let is_within_share = bytes * self.total_weight <= total as f64 * leader.weight;
        if is_within_share { 0 } else { (bytes * self.total_weight / leader.weight) as u64 }
    }

    pub(super) fn total(&self, measure: Measure) -> u64 {
        self.total[measure as usize]
    }

    pub(super) fn add(&mut self, node: NodeId, work: Work) {
        self.adjust(node, work, |sum, part| sum + part);
    }

    pub(super) fn subtract(&mut self, node: NodeId, work: Work) {
        self.adjust(node, work, |sum, part| sum - part);
    }

    fn adjust(&mut self, node: NodeId, work: Work, combine: fn(u64, u64) -> u64) {
        let Some(leader) = self.leaders.get_mut(node) else { return };
        for (measure, part) in work.into_iter().enumerate() {
            leader.work[measure] = combine(leader.work[measure], part);
            self.total[measure] = combine(self.total[measure], part);
        }
    }

    /// For each measure, how far passing this work would lower the weighted sum of the squares of the leaders' ratios.
    pub(super) fn gain(&self, work: Work, from: NodeId, to: NodeId) -> [f64; Measure::ALL.len()] {
        let (from, to) = (&self.leaders[from], &self.leaders[to]);
        std::array::from_fn(|measure| {
            let [part, given, taken, total] =
                [work, from.work, to.work, self.total].map(|work| work[measure] as f64);
            let slope = (2.0 * given - part) / from.weight - (2.0 * taken + part) / to.weight;
            if part == 0.0 { 0.0 } else { part * slope * self.total_weight / (total * total) }
        })
    }
}
