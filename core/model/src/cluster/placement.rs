//! The rules for how many replicas of a shard each region has, and which of them vote.

use super::cells::{self, Cell};
use super::changes::{ConfigChanges, LogPosition, Placement};
use super::failure_domains::FailureDomains;
use super::group::Group;
use super::spec::{ClusterSpec, Survive};
use crate::{NodeId, RegionId, ShardId};

/// Splits a shard's replicas, which are in the order of their ranks, into voters and learners.
pub(super) fn group_of(spec: &ClusterSpec, replicas: Vec<NodeId>) -> Group {
    let voters = match spec.survive {
        Survive::Nothing => replicas[..1].to_vec(),
        Survive::Node => replicas[..3].to_vec(),
        Survive::Region => spread_voters(spec, &replicas, 5)
            .or_else(|| spread_voters(spec, &replicas, 3))
            .expect("a valid config has copies in three regions"),
    };
    let learners = replicas.into_iter().filter(|replica| !voters.contains(replica)).collect();
    Group { voters, learners }
}

/// The `count` best-ranked replicas of which no region has half, if there are so many.
fn spread_voters(spec: &ClusterSpec, replicas: &[NodeId], count: usize) -> Option<Vec<NodeId>> {
    let region = |node: &NodeId| &spec.nodes[usize::from(*node)].region;
    let by_region = replicas.chunk_by(|one, next| region(one) == region(next));
    let voters =
        Vec::from_iter(by_region.flat_map(|local| local.iter().take(count / 2)).take(count).copied());
    (voters.len() == count).then_some(voters)
}

/// Returns every region, `home` first and then by round-trip time from it.
pub(super) fn regions_by_distance(spec: &ClusterSpec, home: RegionId) -> Vec<RegionId> {
    let round_trips = &spec.rtt_ms[usize::from(home)];
    let mut regions: Vec<_> = (0..round_trips.len() as RegionId).collect();
    // The bits of floats without a sign sort as the numbers do.
    regions.sort_by_key(|&region| (region != home, round_trips[usize::from(region)].abs().to_bits()));
    regions
}

pub(super) fn copies_in_region(spec: &ClusterSpec, region: RegionId, is_home: bool) -> usize {
    let name = &spec.regions[usize::from(region)];
    if is_home { spec.leaders_needed_in(name) } else { spec.copies_in(name) }
}

/// A shard's home in a new cluster. The shards of the regions that are only planned are dealt to the others in turn.
pub(super) fn initial_home(shard: ShardId, regions: usize, planned: usize) -> RegionId {
    let (round, owner) = (usize::from(shard) / planned, usize::from(shard) % planned);
    match owner.checked_sub(regions) {
        None => owner as RegionId,
        Some(spare) => ((round * (planned - regions) + spare) % regions) as RegionId,
    }
}

/// Places the shards of a new cluster.
///
/// It is a pure function of the first cluster file, so the nodes agree on it without talking. Each leader gets a run of
/// adjacent shards, so that the slots of its followers form few ranges.
pub(super) fn initial(spec: &ClusterSpec) -> ConfigChanges {
    let domains = FailureDomains::new(spec);
    let rings: Vec<_> = spec.leaders(|_| true).iter().map(|leaders| domains.interleave(leaders)).collect();
    let cells = cells::arrange(spec, &ConfigChanges::default());
    let first_regions = spec.regions.len();
    let shards_per_home = usize::from(spec.shards).div_ceil(first_regions);
    let place = |shard| {
        let home = initial_home(shard, first_regions, spec.planned_regions.unwrap_or(first_regions));
        let replicas_in = |region: RegionId| {
            let ring = &rings[usize::from(region)];
            let start = usize::from(shard) / first_regions * ring.len() / shards_per_home.max(ring.len());
            replicas_in_cell(
                ring,
                &cells[usize::from(region)],
                start,
                copies_in_region(spec, region, region == home),
                &domains,
            )
        };
        let replicas = regions_by_distance(spec, home).into_iter().flat_map(replicas_in).collect();
        let target = group_of(spec, replicas);
        Placement {
            home,
            target,
            first: None,
            from: Vec::new(),
            arrived: LogPosition::default(),
            voter_changes: Default::default(),
        }
    };
    let shards = (0..=spec.shards).map(place).collect();
    let absentees = super::Absentees::initial(spec);
    ConfigChanges {
        first_nodes: spec.nodes.len(),
        first_regions,
        absentees,
        shards,
        ..ConfigChanges::default()
    }
}

/// Puts the first copy on the leader at `start`, and the others in its cell, unless hosts or zones call for another.
pub(super) fn replicas_in_cell(
    ring: &[NodeId],
    cells: &[Cell],
    start: usize,
    copies: usize,
    domains: &FailureDomains,
) -> Vec<NodeId> {
    let anywhere = replicas_on_ring(ring, start, copies, domains);
    let Some(cell) = cells.iter().find(|cell| anywhere.first().is_some_and(|it| cell.contains(it))) else {
        return anywhere;
    };
    if anywhere.iter().all(|leader| cell.contains(leader)) {
        return anywhere;
    }
    let from_start = ring.iter().cycle().skip(start % ring.len()).take(ring.len());
    let inner_ring: Vec<_> = from_start.copied().filter(|leader| cell.contains(leader)).collect();
    let inside = replicas_on_ring(&inner_ring, 0, copies, domains);
    let closeness = |replicas: &[NodeId]| replicas.iter().map(|&it| domains.overlap(it, replicas)).max();
    if inside.len() == anywhere.len() && closeness(&inside) <= closeness(&anywhere) {
        inside
    } else {
        anywhere
    }
}

/// Walks round the ring of a region's leaders from `start`. Each copy goes to the next leader among those that have
/// least in common with the earlier copies.
fn replicas_on_ring(ring: &[NodeId], start: usize, copies: usize, domains: &FailureDomains) -> Vec<NodeId> {
    let mut replicas = Vec::new();
    let mut position = start;
    while replicas.len() < copies
        && let Some(least) = domains.least_overlap(ring, &replicas)
    {
        let leader = ring[position % ring.len()];
        if domains.admits(leader, &replicas) && domains.overlap(leader, &replicas) == least {
            replicas.push(leader);
        }
        position += 1;
    }
    replicas
}
