//! Which of one region's leaders must hold each shard.

use std::collections::{BTreeMap, BTreeSet};

use super::by_leader::ByLeader;
use super::shares::{Measure, Shares, Work};
use crate::cluster::failure_domains::FailureDomains;
use crate::cluster::{SlowStage, Slowness, Survive, Topology, placement};
use crate::{NodeId, RegionId, ShardId};

pub(super) struct RegionAssignment<'a> {
    pub topology: &'a Topology,
    pub domains: &'a FailureDomains,
    pub region: RegionId,
    /// For each shard, whether its primary belongs in this region.
    is_home: Vec<bool>,
    /// So many leaders are away that nothing is copied, unless an operator's change requires it.
    pub has_mass_absence: bool,
    staying: Vec<NodeId>,
    /// The leaders that may be given replicas.
    pub receivers: Vec<NodeId>,
    /// For each shard, its leaders in the order of their ranks.
    pub replicas: Vec<Vec<NodeId>>,
    /// The shards that each leader holds.
    pub held: BTreeMap<NodeId, BTreeSet<ShardId>>,
    pub shares: Shares,
    /// The index of each leader's cell.
    pub cells: ByLeader<usize>,
}

impl<'a> RegionAssignment<'a> {
    /// Keeps the replicas that may stay, and places the missing ones.
    pub fn new(
        topology: &'a Topology,
        region: RegionId,
        domains: &'a FailureDomains,
        is_home: Vec<bool>,
    ) -> RegionAssignment<'a> {
        let upkeep = topology.upkeep();
        let mut staying = topology.staying_leaders().to_vec();
        staying.retain(|&node| topology.region_of(node) == region);
        let ring = domains.interleave(&staying);
        let mut assignment = RegionAssignment {
            topology,
            domains,
            region,
            has_mass_absence: topology.has_mass_absence(region, |node| upkeep.is_away(node)),
            receivers: staying.iter().copied().filter(|&node| !upkeep.is_unfit(node)).collect(),
            held: staying.iter().map(|&leader| (leader, BTreeSet::new())).collect(),
            staying,
            replicas: vec![Vec::new(); is_home.len()],
            is_home,
            cells: topology.cells(region).iter().flatten().map(|&it| (it, topology.cell_of(it))).collect(),
            shares: Shares::empty(topology, region),
        };
        let is_joining = topology.changes().joining.contains(&region);
        let mut missing_bytes = 0;
        for shard in topology.shards() {
            let (mut replicas, copies) = (assignment.replicas_to_keep(shard), assignment.copies(shard));
            // A new region is laid out as a first one is, so that every leader has its share of the best ranks.
            if replicas.is_empty() && is_joining && assignment.receivers == assignment.staying {
                let start = usize::from(shard) * ring.len() / topology.shards().len();
                replicas = placement::replicas_in_cell(&ring, topology.cells(region), start, copies, domains);
            }
            missing_bytes += (copies - replicas.len()) as u64 * assignment.bytes(shard);
            assignment.assign(shard, replicas);
        }
        let total_bytes = assignment.shares.total(Measure::Bytes) + missing_bytes;
        topology.shards().for_each(|shard| assignment.place_missing(shard, total_bytes));
        assignment
    }

    fn copies(&self, shard: ShardId) -> usize {
        placement::copies_in_region(self.topology.spec(), self.region, self.is_home[usize::from(shard)])
    }

    pub fn work(&self, shard: ShardId, rank: usize) -> Work {
        self.topology.upkeep().loads.work(shard, self.region, rank, self.is_home[usize::from(shard)])
    }

    fn bytes(&self, shard: ShardId) -> u64 {
        self.work(shard, 0)[Measure::Bytes as usize]
    }

    /// Replaces the shard's leaders. Those that are away rank last, unless a sole voter would then change. Those that are slow come
    /// just before them.
    pub fn assign(&mut self, shard: ShardId, mut replicas: Vec<NodeId>) {
        let upkeep = self.topology.upkeep();
        let has_sole_voter =
            self.topology.spec().survive == Survive::Nothing && self.is_home[usize::from(shard)];
        if !has_sole_voter || replicas.first().is_some_and(|&voter| !upkeep.is_away(voter)) {
            let heeds_slowness = !self.ignores_slowness(shard);
            replicas.sort_by_key(|&node| (upkeep.is_away(node), heeds_slowness && upkeep.is_slow(node)));
        }
        for (rank, node) in std::mem::take(&mut self.replicas[usize::from(shard)]).into_iter().enumerate() {
            self.shares.subtract(node, self.work(shard, rank));
            self.held.entry(node).or_default().remove(&shard);
        }
        for (rank, &node) in replicas.iter().enumerate() {
            self.shares.add(node, self.work(shard, rank));
            self.held.entry(node).or_default().insert(shard);
        }
        self.replicas[usize::from(shard)] = replicas;
    }

    /// Whether an operator has placed the shard, or it is itself what makes its leaders slow.
    fn ignores_slowness(&self, shard: ShardId) -> bool {
        let upkeep = self.topology.upkeep();
        let is_cause = |it: &Slowness| {
            fail::fail_point!("hot-shard-moves-with-the-others", |_| false);
            it.hot_shard == Some(shard) && upkeep.is_slow(it.node) && self.held.contains_key(&it.node)
        };
        upkeep.pinned.range((shard, 0)..=(shard, NodeId::MAX)).any(|(_, node)| self.held.contains_key(node))
            || upkeep.slow.iter().any(is_cause)
    }

    fn is_unfit(&self, node: NodeId) -> bool {
        fail::fail_point!("copy-sent-to-absent-leader", |_| false);
        self.topology.upkeep().is_unfit(node)
    }

    /// Whether the leader is so unlikely to serve the shard that another should have its replica.
    fn is_hopeless(&self, shard: ShardId, node: NodeId) -> bool {
        let (upkeep, placement) = (self.topology.upkeep(), self.topology.placement(shard));
        if !placement.awaits_copy_on(node) {
            return !self.has_mass_absence && upkeep.absence(node).is_some_and(|absence| absence.is_overdue);
        }
        let empties_a_leader = placement.from.iter().any(|&node| !self.topology.changes().is_staying(node));
        upkeep.is_away(node) && (!self.has_mass_absence || empties_a_leader)
    }

    /// A replica stays unless another leader would have less in common with the shard's other replicas.
    fn replicas_to_keep(&self, shard: ShardId) -> Vec<NodeId> {
        let may_stay = |node: &NodeId| self.held.contains_key(node) && !self.is_hopeless(shard, *node);
        let present: Vec<_> = self.topology.group(shard).replicas().filter(may_stay).collect();
        let mut kept = Vec::new();
        while kept.len() < self.copies(shard)
            && let Some(least) = self.domains.least_overlap(&present, &kept)
            && self.domains.least_overlap(&self.receivers, &kept).is_none_or(|other| least <= other)
        {
            let is_best = |&node: &NodeId| {
                self.domains.admits(node, &kept) && self.domains.overlap(node, &kept) == least
            };
            kept.extend(present.iter().copied().find(is_best));
        }
        let mut kept = Vec::from_iter(present.into_iter().filter(|node| kept.contains(node)));
        if self.needs_prompt_copy(shard, &kept) {
            kept.pop();
        }
        kept
    }

    /// A miss has nowhere to go if all of the region's copies are slow. The last of them then moves, if a prompt leader can take
    /// it. With one copy of each shard, that would empty the leader, which is left to an operator.
    fn needs_prompt_copy(&self, shard: ShardId, replicas: &[NodeId]) -> bool {
        fail::fail_point!("slow-copies-stay", |_| false);
        let upkeep = self.topology.upkeep();
        let [_, .., last] = *replicas else { return false };
        let can_take =
            |&node: &NodeId| !upkeep.is_slow(node) && self.domains.may_replace(last, node, replicas);
        replicas.len() == self.copies(shard)
            && replicas
                .iter()
                .all(|&node| upkeep.slow_stage(node) == SlowStage::Lasting && !upkeep.is_away(node))
            && !self.has_mass_absence
            && !self.ignores_slowness(shard)
            && self.receivers.iter().any(can_take)
    }

    /// A new replica stays in the shard's cell if it can. All the leaders below their share count as equally empty, so they are filled one after another, and each
    /// gets a run of adjacent shards. If no leader is fit, the replica stays where it is, or else waits for one that is
    /// not. A drained region may have too few leaders for all of its copies.
    fn place_missing(&mut self, shard: ShardId, total_bytes: u64) {
        let placement = self.topology.placement(shard);
        while self.replicas[usize::from(shard)].len() < self.copies(shard) {
            let others = &self.replicas[usize::from(shard)];
            let cell = others.iter().copied().chain(placement.holders()).find_map(|it| self.cells.get(it));
            let candidates = self.staying.iter().copied().filter(|&node| self.domains.admits(node, others));
            let best = candidates.min_by_key(|&node| {
                let is_unfit = self.is_unfit(node);
                (
                    (is_unfit, is_unfit && !placement.target.has(node)),
                    self.domains.overlap(node, others),
                    self.topology.upkeep().is_slow(node),
                    !placement.from.contains(&node),
                    self.cells.get(node) != cell,
                    self.shares.excess(node, self.bytes(shard), total_bytes),
                )
            });
            let Some(best) = best else { return };
            let mut replicas = others.clone();
            replicas.push(best);
            // A replica that has had to stay keeps its rank.
            replicas.sort_by_key(|&node| {
                placement.target.replicas().position(|it| it == node).unwrap_or(usize::MAX)
            });
            self.assign(shard, replicas);
        }
    }
}
