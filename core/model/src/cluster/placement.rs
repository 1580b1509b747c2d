//! The rules for how many replicas of a shard each region has, and which of them vote.

use super::group::Group;
use super::spec::{ClusterSpec, Survive};
use crate::{NodeId, RegionId};

/// Splits a shard's replicas, which are in the order of their ranks, into voters and learners.
pub(super) fn group_of(survive: Survive, mut replicas: Vec<NodeId>) -> Group {
    let voters = match survive {
        Survive::Nothing => 1,
        // A region has at most two copies, so losing a region leaves three of five voters. There are fewer than five
        // replicas only if each region has one copy, and then losing a region leaves two of three.
        Survive::Region if replicas.len() >= 5 => 5,
        Survive::Region | Survive::Node => 3,
    };
    let learners = replicas.split_off(voters);
    Group { voters: replicas, learners }
}

/// Returns every region, `home` first and then by round-trip time from it.
pub(super) fn regions_by_distance(spec: &ClusterSpec, home: RegionId) -> Vec<RegionId> {
    let round_trips = &spec.rtt_ms[usize::from(home)];
    let mut regions: Vec<_> = (0..round_trips.len() as RegionId).collect();
    // The bits of floats without a sign sort as the numbers do.
    regions.sort_by_key(|&region| (region != home, round_trips[usize::from(region)].abs().to_bits()));
    regions
}

pub(super) fn copies_in_region(spec: &ClusterSpec, is_home: bool) -> usize {
    if is_home { spec.survive.leaders_needed(spec.copies) } else { spec.copies }
}

/// Returns the group with which a shard's log begins. `leaders` lists each region's original leaders.
///
/// It is a pure function of the first cluster file, so the nodes agree on it without talking. Home regions are assigned
/// round-robin. Each leader gets a run of adjacent shards, so that the slots of its followers form few ranges.
pub(super) fn initial_group(spec: &ClusterSpec, leaders: &[Vec<NodeId>], shard: usize) -> Group {
    let regions = leaders.len();
    let home = (shard % regions) as RegionId;
    let index_in_home = shard / regions;
    let shards_per_home = usize::from(spec.shards).div_ceil(regions);
    let replicas_in = |region: RegionId| {
        let nodes = &leaders[usize::from(region)];
        let first = index_in_home * nodes.len() / shards_per_home.max(nodes.len());
        (0..copies_in_region(spec, region == home)).map(move |copy| nodes[(first + copy) % nodes.len()])
    };
    group_of(spec.survive, regions_by_distance(spec, home).into_iter().flat_map(replicas_in).collect())
}
