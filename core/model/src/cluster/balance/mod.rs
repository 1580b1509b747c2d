//! Computes where replicas should be, given where they are.
//!
//! A [`Layout`] begins with the moves that are *required*: every shard gets its copies in each region, on leaders that are
//! staying, and on different hosts and in different zones. It can then be evened out, by further moves that are optional.

mod assignment;
mod by_leader;
mod evening;
mod shares;

use std::collections::BTreeSet;

use self::assignment::RegionAssignment;
pub use self::shares::{Measure, Shares};
use super::failure_domains::FailureDomains;
use super::group::Group;
use super::spec::Survive;
use super::suspended_moves::SuspendedMoves;
use super::topology::Topology;
use super::upkeep::Rebalance;
use super::{placement, votes};
use crate::{NodeId, RegionId, ShardId};

/// The groups that the shards should have. A cluster that already has those groups gets the same layout.
pub(super) struct Layout<'a> {
    topology: &'a Topology,
    /// For each shard, the regions in the order of their ranks.
    region_orders: Vec<Vec<RegionId>>,
    regions: Vec<RegionAssignment<'a>>,
}

/// Which shards may be moved for the sake of balance.
pub(super) struct Allowance {
    /// The shards that must stay as they are.
    pub frozen: BTreeSet<ShardId>,
    /// The shards that are about to move anyway.
    pub chosen: BTreeSet<ShardId>,
    /// How many more may be chosen.
    pub left: usize,
}

impl<'a> Layout<'a> {
    pub fn required(
        topology: &'a Topology,
        domains: &'a FailureDomains,
        suspended: &SuspendedMoves,
    ) -> Layout<'a> {
        let first =
            |shard| suspended.get(&shard).copied().unwrap_or_else(|| wanted_primary_region(topology, shard));
        let region_orders: Vec<_> =
            topology.shards().map(|shard| regions_by_rank(topology, first(shard))).collect();
        let assign = |region| {
            let is_home = region_orders.iter().map(|regions| regions[0] == region);
            RegionAssignment::new(topology, region, domains, is_home.collect())
        };
        let regions = (0..topology.regions().len() as RegionId).map(assign).collect();
        Layout { topology, region_orders, regions }
    }

    pub fn even_out(&mut self, means: Rebalance, allowance: &mut Allowance) {
        self.regions.iter_mut().for_each(|region| region.even_out(means, allowance));
    }

    pub fn group(&self, shard: ShardId) -> Group {
        let regions = self.region_orders[usize::from(shard)].iter();
        let replicas =
            regions.flat_map(|&region| &self.regions[usize::from(region)].replicas[usize::from(shard)]);
        let group = placement::group_of(self.topology.spec(), replicas.copied().collect());
        votes::pass_on(self.topology, shard, group)
    }
}

/// The shard's home, or if that may hold no primary, the nearest active region that can take its voters.
fn wanted_primary_region(topology: &Topology, shard: ShardId) -> RegionId {
    let changes = topology.changes();
    let mut home = topology.placement(shard).home;
    // Otherwise the shard would move twice: first to a neighbour of the joining region, and then to that region.
    if changes.joining.contains(&home) {
        home = topology.primary_region(shard);
    }
    if changes.is_active(home) {
        return home;
    }
    placement::regions_by_distance(topology.spec(), home)
        .into_iter()
        .filter(|&region| changes.is_active(region))
        .min_by_key(|&region| region != topology.primary_region(shard) && !can_take_voters(topology, region))
        .expect("a valid config has an active region")
}

/// A shard whose voters are all in one region takes writes only if most of them are present, and have room.
fn can_take_voters(topology: &Topology, region: RegionId) -> bool {
    let (spec, upkeep) = (topology.spec(), topology.upkeep());
    let is_fit = |&&leader: &&NodeId| topology.region_of(leader) == region && !upkeep.is_unfit(leader);
    spec.survive == Survive::Region
        || 2 * topology.staying_leaders().iter().filter(is_fit).count()
            > placement::copies_in_region(spec, region, true)
}

/// Orders the regions for one shard: `first`, then the others by distance, and last those that may hold no primary.
fn regions_by_rank(topology: &Topology, first: RegionId) -> Vec<RegionId> {
    let mut regions = placement::regions_by_distance(topology.spec(), first);
    regions.sort_by_key(|&region| region != first && !topology.changes().is_active(region));
    regions
}
