//! Evens out one region's bytes, misses and primaries, one shard at a time.
//!
//! Every change lowers one number: the sum, over all leaders and measures, of the squared ratio of work to share. So
//! while the loads stay the same, no sequence of changes can return to an earlier placement, wherever it is interrupted.
//! No change brings a shard's copies closer together on hosts or in zones, or parts them between cells.

use std::collections::BTreeSet;

use smallvec::SmallVec;

use super::Allowance;
use super::assignment::RegionAssignment;
use super::shares::{Measure, Work};
use crate::cluster::Rebalance;
use crate::{NodeId, ShardId};

/// A replica is copied only between leaders whose ratios differ by more than this, unless replicas are merely counted.
const GAP_FOR_COPY: f64 = 0.1;
/// A change of ranks costs little, and work may have to pass along a chain of leaders, which adds their gaps up.
const GAP_FOR_RANKS: f64 = 0.02;
/// With fewer shards than this, their number says too little of misses and primaries, which are left until they are measured.
const MIN_SHARDS_PER_LEADER: usize = 2;
/// A smaller gain may be an error of rounding.
const MIN_GAIN: f64 = 1e-15;

/// The cheaper means come first. Bytes come before ranks only because a new replica brings its rank with it.
const PASSES: [(Rebalance, Measure); 5] = [
    (Rebalance::Replicas, Measure::Bytes),
    (Rebalance::Ranks, Measure::Primaries),
    (Rebalance::Ranks, Measure::Misses),
    (Rebalance::Replicas, Measure::Primaries),
    (Rebalance::Replicas, Measure::Misses),
];

type Leaders = SmallVec<[NodeId; 3]>;

impl RegionAssignment<'_> {
    pub fn even_out(&mut self, means: Rebalance, allowance: &mut Allowance) {
        let means = if self.has_mass_absence { means.min(Rebalance::Ranks) } else { means };
        let counts_tell = self.replicas.len() >= MIN_SHARDS_PER_LEADER * self.shares.leaders().count();
        let is_known = counts_tell || !self.topology.upkeep().loads.misses.is_empty();
        let applies = |&(needed, measure): &_| needed <= means && (is_known || measure == Measure::Bytes);
        loop {
            let mut has_changed = false;
            for (needed, measure) in PASSES.into_iter().filter(applies) {
                let Some(changes) = self.pass(needed, measure, allowance) else { return };
                has_changed |= changes > 0;
            }
            if !has_changed {
                return;
            }
        }
    }

    /// Passes work from the busiest leaders to others. A leader that can give nothing away, such as the only one in its
    /// zone, is not tried again. Returns how many changes it made, or `None` if the allowance ran out.
    fn pass(&mut self, means: Rebalance, measure: Measure, allowance: &mut Allowance) -> Option<usize> {
        let mut donors: Vec<_> = self.shares.leaders().collect();
        let mut changes = 0;
        while let Some(&busiest) = donors
            .iter()
            .max_by(|&&a, &&b| self.shares.ratio(a, measure).total_cmp(&self.shares.ratio(b, measure)))
        {
            let Some((shard, leaders)) = self.find_change(busiest, means, measure, allowance) else {
                donors.retain(|&node| node != busiest);
                continue;
            };
            if !allowance.chosen.contains(&shard) {
                allowance.left = allowance.left.checked_sub(1)?;
                allowance.chosen.insert(shard);
            }
            self.assign(shard, leaders.into_vec());
            changes += 1;
        }
        Some(changes)
    }

    /// Finds the first receiver that can relieve `from`, and the shard with which it does so best.
    fn find_change(
        &self,
        from: NodeId,
        means: Rebalance,
        measure: Measure,
        allowance: &Allowance,
    ) -> Option<(ShardId, Leaders)> {
        let holders = |shard: ShardId| &self.replicas[usize::from(shard)];
        // Only a first copy has misses or a primary to give away.
        let may_relieve = |shard: &ShardId| measure == Measure::Bytes || holders(*shard)[0] == from;
        let held = self.held[&from].iter().copied();
        let shards =
            Vec::from_iter(held.filter(may_relieve).filter(|shard| !allowance.frozen.contains(shard)));
        let mut receivers = self.receivers_for(from, means, measure);
        if means == Rebalance::Ranks {
            let neighbours: BTreeSet<_> = shards.iter().flat_map(|&shard| &holders(shard)[1..]).collect();
            receivers.retain(|to| neighbours.contains(to));
        }
        receivers.into_iter().find_map(|to| {
            let change = |shard| {
                let leaders = match means {
                    Rebalance::Replicas => self.with_move(shard, from, to)?,
                    _ => self.with_first_copy_on(shard, from, to)?,
                };
                Some((self.gain(shard, &leaders, measure)?, shard, leaders))
            };
            // The first of equals wins, so that a leader gets a run of adjacent shards.
            let best = shards
                .iter()
                .copied()
                .filter_map(change)
                .reduce(|best, next| if next.0 > best.0 { next } else { best });
            best.map(|(_, shard, leaders)| (shard, leaders))
        })
    }

    /// The leaders that are worth trying, the idlest first. A search that fails tries every shard with each of them.
    fn receivers_for(&self, from: NodeId, means: Rebalance, measure: Measure) -> Vec<NodeId> {
        let is_counted = measure == Measure::Bytes && self.topology.upkeep().loads.bytes.is_empty();
        let gap = match means {
            Rebalance::Replicas if is_counted => 0.0,
            Rebalance::Replicas => GAP_FOR_COPY,
            _ => GAP_FOR_RANKS,
        };
        let works = self.held[&from].iter().map(|&shard| self.work(shard, 0));
        let least = works.filter(|work| work[measure as usize] > 0).min_by_key(|work| work[measure as usize]);
        let could_gain =
            |to| least.is_some_and(|work| self.shares.gain(work, from, to)[measure as usize] > MIN_GAIN);
        let ratio = |node| self.shares.ratio(node, measure);
        let may_receive = |&to: &NodeId| means == Rebalance::Ranks || !self.topology.upkeep().is_unfit(to);
        let mut receivers: Vec<_> = self.shares.leaders().filter(may_receive).collect();
        receivers.retain(|&to| ratio(from) - ratio(to) > gap && could_gain(to));
        receivers.sort_by(|&a, &b| ratio(a).total_cmp(&ratio(b)));
        let is_in_other_cell = |to: &NodeId| self.cells[*to] != self.cells[from];
        if means == Rebalance::Replicas {
            let mut tried = BTreeSet::new();
            receivers.retain(|to| !is_in_other_cell(to) || tried.insert(self.cells[*to]));
        }
        // A shard that leaves its cell takes its slots to other followers. Counts are evened out between cells in any case,
        // so they go to the idlest leader of any cell. That saves no copies; see `journal/controller.md`.
        if !is_counted {
            receivers.sort_by_key(is_in_other_cell);
        }
        receivers
    }

    fn with_first_copy_on(&self, shard: ShardId, from: NodeId, to: NodeId) -> Option<Leaders> {
        let present = &self.replicas[usize::from(shard)];
        let rank = present.iter().position(|&node| node == to).filter(|_| present[0] == from)?;
        let mut leaders = Leaders::from_slice(present);
        leaders.swap(0, rank);
        Some(leaders)
    }

    /// A shard that goes to another cell takes all of its copies along, or does not go.
    fn with_move(&self, shard: ShardId, from: NodeId, to: NodeId) -> Option<Leaders> {
        let mut leaders = Leaders::from_slice(&self.replicas[usize::from(shard)]);
        let may_take = |leaders: &Leaders, from, to| {
            !self.topology.upkeep().is_unfit(to) && self.domains.may_replace(from, to, leaders)
        };
        let rank = leaders.iter().position(|&node| node == from).filter(|_| may_take(&leaders, from, to))?;
        leaders[rank] = to;
        let cell = self.cells[to];
        if cell == self.cells[from] {
            return Some(leaders);
        }
        let bytes = |node| self.shares.ratio(node, Measure::Bytes);
        while let Some(rank) = leaders.iter().position(|&node| self.cells[node] != cell) {
            let members =
                self.topology.cells(self.region)[cell].iter().copied().filter(|&it| self.shares.has(it));
            let takers = members.filter(|&taker| may_take(&leaders, leaders[rank], taker));
            leaders[rank] = takers.min_by(|&a, &b| bytes(a).total_cmp(&bytes(b)))?;
        }
        Some(leaders)
    }

    /// What these leaders would gain over the shard's present ones, unless that is nothing, in all or in this measure.
    fn gain(&self, shard: ShardId, leaders: &[NodeId], measure: Measure) -> Option<f64> {
        let present = &self.replicas[usize::from(shard)];
        let (mut in_all, mut in_measure) = (0.0, 0.0);
        for (rank, (&from, &to)) in
            present.iter().zip(leaders).enumerate().filter(|(_, (from, to))| from != to)
        {
            if self.topology.upkeep().pinned.contains(&(shard, from)) || !self.shares.has(from) {
                return None;
            }
            let mut work: Work = self.work(shard, rank);
            if present.contains(&to) {
                work[Measure::Bytes as usize] = 0;
            }
            let gain = self.shares.gain(work, from, to);
            in_all += gain.iter().sum::<f64>();
            in_measure += gain[measure as usize];
        }
        (in_all > MIN_GAIN && in_measure > MIN_GAIN).then_some(in_all)
    }
}
