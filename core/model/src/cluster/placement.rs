//! Which of a shard's replicas there are in each region, and which of them vote.

use super::group::Group;
use super::spec::{ClusterSpec, Survive};
use crate::{NodeId, RegionId};

/// `replicas` are by rank, and the first of them vote.
pub(super) fn group(survive: Survive, mut replicas: Vec<NodeId>) -> Group {
    let voters = match survive {
        Survive::Nothing => 1,
        // A region has at most two copies, so losing one leaves three of five. Five fail to fit
        // only with one copy in each region, and then losing one leaves two of three.
        Survive::Region if replicas.len() >= 5 => 5,
        Survive::Region | Survive::Node => 3,
    };
    let learners = replicas.split_off(voters);
    Group { voters: replicas, learners }
}

/// Every region, home first and then by nearness.
pub(super) fn nearest(spec: &ClusterSpec, home: RegionId) -> Vec<RegionId> {
    let trips = &spec.rtt_ms[usize::from(home)];
    let mut regions: Vec<_> = (0..trips.len() as RegionId).collect();
    regions.sort_by_key(|&region| (region != home, trips[usize::from(region)].abs().to_bits()));
    regions
}

pub(super) fn copies(spec: &ClusterSpec, at_home: bool) -> usize {
    if at_home { spec.survive.leaders_needed(spec.copies) } else { spec.copies }
}

/// The group with which a shard's log begins. It is a pure function of the first cluster file, so nobody need
/// be asked. `leaders` lists each region's, and each of them gets a run of adjacent shards, so that the slots of
/// its followers form few ranges.
pub(super) fn first(spec: &ClusterSpec, leaders: &[Vec<NodeId>], shard: usize) -> Group {
    let (home, turn) = ((shard % leaders.len()) as RegionId, shard / leaders.len());
    let turns = usize::from(spec.shards).div_ceil(leaders.len());
    let dealt = |region: RegionId| {
        let nodes = &leaders[usize::from(region)];
        let first = turn * nodes.len() / turns.max(nodes.len());
        (0..copies(spec, region == home)).map(move |copy| nodes[(first + copy) % nodes.len()])
    };
    group(spec.survive, nearest(spec, home).into_iter().flat_map(dealt).collect())
}
