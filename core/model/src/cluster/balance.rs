//! Computes where replicas should be, given where they are: spread evenly over each region's leaders, with few moves.

use std::collections::BTreeMap;

use super::group::Group;
use super::placement;
use super::spec::Role;
use super::topology::Topology;
use crate::{NodeId, RegionId, ShardId};

/// Returns the group that each shard should have. A cluster that already has those groups gets the same result.
pub fn desired_groups(topology: &Topology) -> Vec<Group> {
    let spec = topology.spec();
    let region_orders: Vec<_> = topology.shards().map(|shard| regions_by_rank(topology, shard)).collect();
    let assign_region = |region| {
        let copies =
            region_orders.iter().map(|regions| placement::copies_in_region(spec, regions[0] == region));
        RegionAssignment::new(topology, region, copies.collect())
    };
    let assignments: Vec<_> = (0..spec.regions.len() as RegionId).map(assign_region).collect();
    let group_of = |(shard, regions): (usize, &Vec<RegionId>)| {
        let replicas = regions.iter().flat_map(|&region| &assignments[usize::from(region)].replicas[shard]);
        placement::group_of(spec.survive, replicas.copied().collect())
    };
    region_orders.iter().enumerate().map(group_of).collect()
}

/// Orders the regions for one shard: its home, then the others by distance, and last the drained ones. If the home
/// is drained, the nearest undrained region takes its place.
fn regions_by_rank(topology: &Topology, shard: ShardId) -> Vec<RegionId> {
    let drained = &topology.changes().drained;
    let home = placement::regions_by_distance(topology.spec(), topology.placement(shard).home)
        .into_iter()
        .find(|region| !drained.contains(region))
        .expect("a valid config has an undrained region");
    let mut regions = placement::regions_by_distance(topology.spec(), home);
    regions.sort_by_key(|region| drained.contains(region));
    regions
}

/// Which of one region's leaders hold each shard.
struct RegionAssignment {
    /// For each shard, its leaders in the order of their ranks.
    replicas: Vec<Vec<NodeId>>,
    /// How many replicas each leader holds.
    loads: BTreeMap<NodeId, usize>,
}

impl RegionAssignment {
    /// Keeps the replicas that may stay, places the missing ones, and then evens out the loads. `copies` says how
    /// many replicas each shard needs in this region.
    fn new(topology: &Topology, region: RegionId, copies: Vec<usize>) -> RegionAssignment {
        let is_eligible = |&node: &NodeId| {
            topology.node(node).role == Role::Leader
                && topology.region_of(node) == region
                && topology.changes().is_staying(node)
        };
        let kept_replicas = |(shard, &copies): (ShardId, _)| {
            topology.group(shard).replicas().filter(is_eligible).take(copies).collect()
        };
        let mut assignment = RegionAssignment {
            replicas: topology.shards().zip(&copies).map(kept_replicas).collect(),
            loads: (0..topology.nodes().len() as NodeId).filter(is_eligible).map(|node| (node, 0)).collect(),
        };
        for &node in assignment.replicas.iter().flatten() {
            *assignment.loads.entry(node).or_default() += 1;
        }
        let fair_share = copies.iter().sum::<usize>() / assignment.loads.len().max(1);
        for (shard, copies) in copies.into_iter().enumerate() {
            assignment.place_missing(shard, copies, fair_share);
        }
        while assignment.move_one_replica() {}
        assignment
    }

    /// All the leaders below their fair share count as equally empty, so they are filled one after another, and each
    /// gets a run of adjacent shards. A drained region may have too few leaders for all of its copies.
    fn place_missing(&mut self, shard: usize, copies: usize, fair_share: usize) {
        let replicas = &mut self.replicas[shard];
        while replicas.len() < copies {
            let candidates = self.loads.iter_mut().filter(|(node, _)| !replicas.contains(node));
            let emptiest =
                candidates.min_by_key(|(_, load)| load.saturating_sub(fair_share.saturating_sub(1)));
            let Some((&node, load)) = emptiest else { return };
            *load += 1;
            replicas.push(node);
        }
    }

    /// Moves one replica from the fullest leader to the emptiest. Returns false if no move would make them more even.
    fn move_one_replica(&mut self) -> bool {
        let Some((&emptiest, &least)) = self.loads.iter().min_by_key(|(_, load)| **load) else {
            return false;
        };
        let Some((&fullest, &most)) = self.loads.iter().max_by_key(|(_, load)| **load) else { return false };
        if most <= least + 1 {
            return false;
        }
        let movable_shards = self.replicas.iter_mut().filter(|replicas| !replicas.contains(&emptiest));
        let Some(replica) = movable_shards.flatten().find(|node| **node == fullest) else { return false };
        *replica = emptiest;
        self.loads.insert(emptiest, least + 1);
        self.loads.insert(fullest, most - 1);
        true
    }
}
