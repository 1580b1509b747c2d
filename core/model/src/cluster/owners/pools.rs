//! Divides a region's followers among its [cells](crate::cluster::cells), in proportion to the cells' slots.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use super::assignment::{IMBALANCE_DIVISOR, Shares, all_slots};
use crate::cluster::Topology;
use crate::slot::{SLOTS, Slot};
use crate::{NodeId, RegionId};

/// Some slots, the leaders that hold them, and the followers that share them.
#[derive(Default)]
pub struct Pool {
    pub slots: Vec<Slot>,
    pub leaders: BTreeSet<NodeId>,
    pub followers: BTreeSet<NodeId>,
}

/// Where one region keeps its slots.
pub struct Holders {
    /// For each slot, the region's best-ranked leader among those that hold the slot's shard.
    pub leader_of_slot: Vec<Option<NodeId>>,
    cell_of_slot: Vec<usize>,
    cells: Vec<Vec<NodeId>>,
}

impl Holders {
    pub fn new(topology: &Topology, region: RegionId) -> Holders {
        let (mut leader_of_slot, mut cell_of_slot) = (Vec::new(), Vec::new());
        for shard in topology.shards() {
            let leader = topology.group(shard).replicas().find(|&node| topology.region_of(node) == region);
            let end = usize::from(topology.slots_of(shard).end);
            leader_of_slot.resize(end, leader);
            cell_of_slot.resize(end, leader.map_or(0, |leader| topology.cell_of(leader)));
        }
        Holders { leader_of_slot, cell_of_slot, cells: topology.cells(region).to_vec() }
    }

    /// The cell that has most of these slots.
    pub fn main_cell(&self, slots: &[Slot]) -> Option<usize> {
        most_common(slots.iter().map(|&slot| self.cell_of_slot[usize::from(slot)]))
    }

    /// Returns a pool for each cell. A follower stays in the cell that has most of its present `shares`, unless another cell is
    /// short of followers. If there are too few followers to give the cells fair shares, the whole region is one pool.
    pub fn pools(&self, followers: &BTreeSet<NodeId>, shares: &Shares) -> Vec<Pool> {
        let whole_region = || {
            let leaders = self.cells.iter().flatten().copied().collect();
            vec![Pool { slots: all_slots().collect(), leaders, followers: followers.clone() }]
        };
        if self.cells.len() <= 1 || followers.is_empty() {
            return whole_region();
        }
        let pool = |cell: &Vec<NodeId>| Pool { leaders: cell.iter().copied().collect(), ..Pool::default() };
        let mut pools = Vec::from_iter(self.cells.iter().map(pool));
        all_slots().for_each(|slot| pools[self.cell_of_slot[usize::from(slot)]].slots.push(slot));
        let cell_of = |follower| self.main_cell(shares.get(follower)?);
        let (placed, new): (Vec<_>, Vec<_>) =
            followers.iter().map(|it| (*it, cell_of(it))).partition(|it| it.1.is_some());
        placed
            .into_iter()
            .for_each(|(follower, cell)| _ = pools[cell.unwrap_or(0)].followers.insert(follower));
        new.into_iter().for_each(|(follower, _)| _ = busiest(&mut pools).followers.insert(follower));

        let fair = SLOTS.div_ceil(followers.len());
        while let load = busiest(&mut pools).load(0)
            && load > fair + fair / IMBALANCE_DIVISOR
        {
            let Some(donor) = pools
                .iter_mut()
                .filter(|it| it.load(1) < load && !it.followers.is_empty())
                .min_by_key(|it| it.load(1))
            else {
                return whole_region();
            };
            let follower = donor.followers.pop_last().expect("a donor has a follower");
            busiest(&mut pools).followers.insert(follower);
        }
        pools
    }
}

impl Pool {
    /// The slots for each follower, if the pool had so many followers fewer.
    fn load(&self, fewer: usize) -> usize {
        match self.followers.len().saturating_sub(fewer) {
            0 if self.slots.is_empty() => 0,
            0 => usize::MAX,
            followers => self.slots.len().div_ceil(followers),
        }
    }
}

fn busiest(pools: &mut [Pool]) -> &mut Pool {
    pools.iter_mut().min_by_key(|pool| Reverse(pool.load(0))).expect("there is a pool")
}

pub fn most_common<T: Ord + Copy>(values: impl Iterator<Item = T>) -> Option<T> {
    let mut counts = BTreeMap::new();
    let values = Vec::from_iter(values);
    values.chunk_by(|one, next| one == next).for_each(|run| *counts.entry(run[0]).or_insert(0) += run.len());
    counts.into_iter().min_by_key(|&(_, count)| Reverse(count)).map(|(value, _)| value)
}
