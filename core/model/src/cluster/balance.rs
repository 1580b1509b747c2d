//! Computes where replicas should be, given where they are: spread evenly over each region's leaders, with few moves.
//!
//! Keeping a shard's copies on different hosts and in different zones comes before evenness.

use std::collections::{BTreeMap, BTreeSet};

use smallvec::SmallVec;

use super::failure_domains::FailureDomains;
use super::group::Group;
use super::placement;
use super::topology::Topology;
use crate::{NodeId, RegionId, ShardId};

/// Returns the group that each shard should have. A cluster that already has those groups gets the same result.
pub fn desired_groups(topology: &Topology) -> Vec<Group> {
    let spec = topology.spec();
    let region_orders: Vec<_> = topology.shards().map(|shard| regions_by_rank(topology, shard)).collect();
    let domains = &FailureDomains::new(spec);
    let assign_region = |(region, leaders)| {
        let copies =
            region_orders.iter().map(|regions| placement::copies_in_region(spec, regions[0] == region));
        RegionAssignment::new(topology, region, leaders, domains, copies.collect())
    };
    let leaders = spec.leaders(|node| topology.changes().is_staying(node));
    let assignments: Vec<_> = (0..).zip(leaders).map(assign_region).collect();
    let group_of = |(shard, regions): (usize, &Vec<RegionId>)| {
        let replicas = regions.iter().flat_map(|&region| &assignments[usize::from(region)].replicas[shard]);
        placement::group_of(spec.survive, replicas.copied().collect())
    };
    region_orders.iter().enumerate().map(group_of).collect()
}

/// Orders the regions for one shard: its home, then the others by distance, and last those that may hold no primary.
/// If the home is one of those, the nearest active region takes its place.
fn regions_by_rank(topology: &Topology, shard: ShardId) -> Vec<RegionId> {
    let changes = topology.changes();
    let mut home = topology.placement(shard).home;
    // Otherwise the shard would move twice: first to a neighbour of the joining region, and then to that region.
    if changes.joining.contains(&home) {
        home = topology.primary_region(shard);
    }
    let home = placement::regions_by_distance(topology.spec(), home)
        .into_iter()
        .find(|&region| changes.is_active(region))
        .expect("a valid config has an active region");
    let mut regions = placement::regions_by_distance(topology.spec(), home);
    regions.sort_by_key(|&region| !changes.is_active(region));
    regions
}

/// Which of one region's leaders hold each shard.
struct RegionAssignment<'a> {
    domains: &'a FailureDomains,
    /// The leaders that may be given replicas.
    leaders: Vec<NodeId>,
    /// For each shard, its leaders in the order of their ranks.
    replicas: Vec<Vec<NodeId>>,
    /// The shards that each leader holds.
    held: BTreeMap<NodeId, BTreeSet<usize>>,
}

impl<'a> RegionAssignment<'a> {
    /// Keeps the replicas that may stay, places the missing ones, and then evens out the loads. `copies` says how
    /// many replicas each shard needs in this region.
    fn new(
        topology: &Topology,
        region: RegionId,
        leaders: Vec<NodeId>,
        domains: &'a FailureDomains,
        copies: Vec<usize>,
    ) -> RegionAssignment<'a> {
        let held = leaders.iter().map(|&leader| (leader, BTreeSet::new())).collect();
        let ring = domains.interleave(&leaders);
        let mut assignment = RegionAssignment { domains, leaders, replicas: Vec::new(), held };
        let is_joining = topology.changes().joining.contains(&region);
        for (shard, &wanted) in copies.iter().enumerate() {
            let mut replicas = assignment.replicas_to_keep(topology.group(shard as ShardId), wanted);
            // A new region is laid out as a first one is, so that every leader has its share of the best ranks.
            if replicas.is_empty() && is_joining {
                replicas =
                    placement::replicas_on_ring(&ring, shard * ring.len() / copies.len(), wanted, domains);
            }
            replicas.iter().for_each(|&leader| _ = assignment.held.entry(leader).or_default().insert(shard));
            assignment.replicas.push(replicas);
        }
        let fair_share = copies.iter().sum::<usize>() / ring.len().max(1);
        for (shard, copies) in copies.into_iter().enumerate() {
            assignment.place_missing(shard, copies, fair_share);
        }
        assignment.even_out();
        assignment
    }

    /// A replica stays unless another leader would have less in common with the shard's other replicas.
    fn replicas_to_keep(&self, group: &Group, copies: usize) -> Vec<NodeId> {
        let present = || group.replicas().filter(|node| self.held.contains_key(node));
        let mut kept = Vec::new();
        while kept.len() < copies
            && let Some(least) = self.domains.least_overlap(&self.leaders, &kept)
            && let Some(node) = present()
                .find(|&node| self.domains.admits(node, &kept) && self.domains.overlap(node, &kept) == least)
        {
            kept.push(node);
        }
        present().filter(|node| kept.contains(node)).collect()
    }

    /// All the leaders below their fair share count as equally empty, so they are filled one after another, and each
    /// gets a run of adjacent shards. A drained region may have too few leaders for all of its copies.
    fn place_missing(&mut self, shard: usize, copies: usize, fair_share: usize) {
        let replicas = &mut self.replicas[shard];
        while replicas.len() < copies {
            let candidates = self.held.iter_mut().filter(|(node, _)| self.domains.admits(**node, replicas));
            let best = candidates.min_by_key(|(node, held)| {
                (
                    self.domains.overlap(**node, replicas),
                    held.len().saturating_sub(fair_share.saturating_sub(1)),
                )
            });
            let Some((&node, held)) = best else { return };
            held.insert(shard);
            replicas.push(node);
        }
    }

    /// Moves replicas from the fullest leaders to the emptiest. A leader that can give nothing away, such as the only
    /// one in its zone, is not tried again.
    fn even_out(&mut self) {
        let mut donors = self.leaders.clone();
        while let Some(&fullest) = donors.iter().max_by_key(|node| self.held[node].len()) {
            match self.find_move(fullest) {
                Some((shard, to)) => self.move_replica(shard, fullest, to),
                None => donors.retain(|&node| node != fullest),
            }
        }
    }

    /// Finds a shard that can go to an emptier leader, without bringing its copies any closer together.
    fn find_move(&self, from: NodeId) -> Option<(usize, NodeId)> {
        let shards = &self.held[&from];
        let mut receivers: Vec<_> =
            self.held.iter().filter(|(_, held)| held.len() + 1 < shards.len()).collect();
        receivers.sort_by_key(|(_, held)| held.len());
        let may_move = |shard: usize, to: NodeId| {
            let others: SmallVec<[NodeId; 3]> =
                self.replicas[shard].iter().copied().filter(|&node| node != from).collect();
            self.domains.admits(to, &others)
                && self.domains.overlap(to, &others) <= self.domains.overlap(from, &others)
        };
        receivers.into_iter().find_map(|(&to, _)| Some((*shards.iter().find(|&&it| may_move(it, to))?, to)))
    }

    fn move_replica(&mut self, shard: usize, from: NodeId, to: NodeId) {
        self.replicas[shard].iter_mut().filter(|node| **node == from).for_each(|node| *node = to);
        self.held.entry(from).or_default().remove(&shard);
        self.held.entry(to).or_default().insert(shard);
    }
}
