//! Where replicas should be, given where they are: evenly over each region's leaders, with few moves.

use std::collections::BTreeMap;

use super::group::Group;
use super::placement;
use super::spec::Role;
use super::topology::Topology;
use crate::{NodeId, RegionId, ShardId};

/// The group that each shard should have. If every shard has it already, nothing changes.
pub fn groups(topology: &Topology) -> Vec<Group> {
    let (spec, drained) = (topology.spec(), &topology.changes().drained);
    let order = |shard| {
        let nearest = placement::nearest(spec, topology.placement(shard).home);
        let home = nearest.into_iter().find(|region| !drained.contains(region)).expect("one is not drained");
        let mut regions = placement::nearest(spec, home);
        regions.sort_by_key(|region| drained.contains(region));
        regions
    };
    let orders: Vec<_> = topology.shards().map(order).collect();
    let seats = |region| {
        let copies = orders.iter().map(|order| placement::copies(spec, order[0] == region));
        Seating::new(topology, region, copies.collect()).seats
    };
    let seats: Vec<_> = (0..spec.regions.len() as RegionId).map(seats).collect();
    let group = |(shard, order): (usize, &Vec<RegionId>)| {
        let replicas = order.iter().flat_map(|&region| &seats[usize::from(region)][shard]);
        placement::group(spec.survive, replicas.copied().collect())
    };
    orders.iter().enumerate().map(group).collect()
}

/// One region's replicas.
struct Seating {
    /// For each shard, by rank.
    seats: Vec<Vec<NodeId>>,
    loads: BTreeMap<NodeId, usize>,
}

impl Seating {
    fn new(topology: &Topology, region: RegionId, copies: Vec<usize>) -> Seating {
        let stays = |&node: &NodeId| {
            topology.node(node).role == Role::Leader
                && topology.region_of(node) == region
                && topology.changes().is_staying(node)
        };
        let loads = (0..topology.nodes().len() as NodeId).filter(stays).map(|node| (node, 0)).collect();
        let kept = |(shard, &copies): (ShardId, _)| {
            topology.group(shard).replicas().filter(stays).take(copies).collect()
        };
        let mut seating = Seating { seats: topology.shards().zip(&copies).map(kept).collect(), loads };
        for &node in seating.seats.iter().flatten() {
            *seating.loads.entry(node).or_default() += 1;
        }
        let share = copies.iter().sum::<usize>() / seating.loads.len().max(1);
        (0..).zip(copies).for_each(|(shard, copies)| seating.fill(shard, copies, share));
        while seating.even_out().is_some() {}
        seating
    }

    /// Leaders are brought up to their `share` one after another, so that each gets a run of adjacent shards. A drained
    /// region may have too few leaders for all its copies.
    fn fill(&mut self, shard: usize, copies: usize, share: usize) {
        let seats = &mut self.seats[shard];
        while seats.len() < copies {
            let free = self.loads.iter_mut().filter(|(node, _)| !seats.contains(node));
            let Some((&node, load)) =
                free.min_by_key(|(_, load)| load.saturating_sub(share.saturating_sub(1)))
            else {
                return;
            };
            *load += 1;
            seats.push(node);
        }
    }

    /// Moves one replica from the fullest leader to the emptiest, if that makes them more even.
    fn even_out(&mut self) -> Option<()> {
        let (&emptiest, &least) = self.loads.iter().min_by_key(|(_, load)| **load)?;
        let (&fullest, &most) = self.loads.iter().max_by_key(|(_, load)| **load)?;
        let movable = |seats: &&mut Vec<NodeId>| seats.contains(&fullest) && !seats.contains(&emptiest);
        let seats = self.seats.iter_mut().find(movable).filter(|_| most > least + 1)?;
        *seats.iter_mut().find(|node| **node == fullest)? = emptiest;
        self.loads.extend([(emptiest, least + 1), (fullest, most - 1)]);
        Some(())
    }
}
