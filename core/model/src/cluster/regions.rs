//! Which shards belong to which region, and how that changes when a region is added or retired.
//!
//! Homes can move, but one thing cannot: the retry of an `OBJ.ADD` with a `ONCE` key must reach the shard that got the
//! first attempt, whichever configs the two followers have. So each region has a fixed set of *key shards*, among which
//! a key chooses. If a key shard's home has moved, it [sends the attempts on](crate::once), which costs a round trip.
//!
//! A cluster is therefore *planned* for a number of regions, which may be more than it has. The shards are dealt to the
//! planned regions in turn, and are their key shards. Until a planned region is added, the others are home to its
//! shards. A region beyond the plan has to take some of the other regions' key shards.

use super::changes::ConfigChanges;
use super::placement;
use super::spec::ClusterSpec;
use super::topology::Topology;
use super::validation::{InvalidCluster, require};
use crate::graph::hash::mix64;
use crate::{RegionId, ShardId};

impl Topology {
    /// The shards among which a `ONCE` key chooses for a new object in this region. They are the same in every config.
    pub fn key_shards(&self, region: RegionId) -> Vec<ShardId> {
        key_shards(self.spec(), self.changes(), region)
    }

    /// Uses `choice` to pick one of the region's key shards, so the retry of an `OBJ.ADD` with a `ONCE` key goes to the
    /// same shard as the first attempt.
    pub fn shard_for_key(&self, home: RegionId, choice: u64) -> ShardId {
        fail::fail_point!("key-follows-home", |_| self.shard_in(home, choice));
        self.key_shard(home, choice)
    }

    /// The shard that a new object with a `ONCE` key should go to: the one that it is bound for, unless that has left the
    /// region.
    pub fn shard_at_home(&self, home: RegionId, bound_for: ShardId, choice: u64) -> ShardId {
        fail::fail_point!("add-stays-on-key-shard", |_| bound_for);
        let other = self.shard_in(home, mix64(choice));
        let is_better = |is_home: &dyn Fn(ShardId) -> bool| is_home(other) && !is_home(bound_for);
        let has_left = is_better(&|shard| self.home(shard) == home)
            || is_better(&|shard| self.placement(shard).home == home);
        if has_left { other } else { bound_for }
    }

    /// Whether the region's followers may make new ids without a `HOME`. They may if a shard is at home there or will be,
    /// since a drained region must go on serving. So must a retired one, until its clients have left.
    pub fn takes_new_ids(&self, region: RegionId) -> bool {
        self.is_home_to_a_shard(region)
            || self.changes().retired.contains(&region)
            || (0..self.catalog_shard()).any(|shard| self.placement(shard).home == region)
    }

    /// Picks a shard for a region that is home to none now. A key shard that was given away would never return to it.
    pub(super) fn shard_while_away(&self, home: RegionId, choice: u64) -> ShardId {
        let will_return = |shard: &ShardId| self.placement(*shard).home == home;
        let key_shard = self.key_shard(home, choice);
        if will_return(&key_shard) {
            return key_shard;
        }
        let returning = Vec::from_iter((0..self.catalog_shard()).filter(will_return));
        choice.checked_rem(returning.len() as u64).map_or(key_shard, |at| returning[at as usize])
    }

    fn key_shard(&self, home: RegionId, choice: u64) -> ShardId {
        let planned = self.planned_regions() as u64;
        let home = u64::from(home);
        if let Some(index) = home.checked_sub(planned) {
            let shards = &self.changes().unplanned_key_shards[index as usize];
            return shards[(choice % shards.len() as u64) as usize];
        }
        let count = (u64::from(self.spec().shards) - home).div_ceil(planned);
        (home + choice % count * planned) as ShardId
    }

    /// The regions that have not been retired, with their names.
    pub fn present_regions(&self) -> impl Iterator<Item = (RegionId, &str)> {
        let regions = (0..).zip(self.regions()).map(|(id, name)| (id, name.as_str()));
        regions.filter(|(id, _)| !self.changes().retired.contains(id))
    }
}

fn key_shards(spec: &ClusterSpec, changes: &ConfigChanges, region: RegionId) -> Vec<ShardId> {
    let planned = spec.planned_regions.unwrap_or(changes.first_regions);
    match usize::from(region).checked_sub(planned) {
        None => (region.into()..spec.shards).step_by(planned).collect(),
        Some(index) => changes.unplanned_key_shards[index].clone(),
    }
}

/// Adds a region, or brings a retired one back, and makes it the home of its key shards. `round_trips` must name every
/// other region that has not been retired. A region that is already there only gets the round trips.
pub(super) fn add(
    spec: &mut ClusterSpec,
    changes: &mut ConfigChanges,
    name: &str,
    round_trips: &[(RegionId, f64)],
) -> Result<(), InvalidCluster> {
    let known = spec.regions.iter().position(|other| other == name);
    let index = known.unwrap_or(spec.regions.len());
    let region = index as RegionId;
    if known.is_none() {
        spec.regions.push(name.to_owned());
        spec.rtt_ms.resize(index + 1, Vec::new());
        spec.rtt_ms.iter_mut().for_each(|row| row.resize(index + 1, 0.0));
    }
    let others: Vec<_> = present(spec, changes).filter(|&other| other != region).collect();
    for &other in &others {
        let given = round_trips.iter().find(|&&(to, _)| to == other);
        let other = usize::from(other);
        let Some(&(_, ms)) = given else {
            return Err(InvalidCluster(format!("the round trip to {} is missing", spec.regions[other])));
        };
        // A number with more digits may come back changed from JSON, and the edit would then never count as made.
        let ms = (ms * 1000.0).round() / 1000.0;
        spec.rtt_ms[index][other] = ms;
        spec.rtt_ms[other][index] = ms;
    }
    if known.is_some() && !changes.retired.remove(&region) {
        return Ok(());
    }
    let shards = usize::from(spec.shards);
    require!(shards > others.len(), "each region needs a shard, and the cluster has only {shards} shards");
    changes.joining.insert(region);
    if known.is_none() && index >= spec.planned_regions.unwrap_or(changes.first_regions) {
        let taken = take_share(spec, changes, &others, shards / (others.len() + 1));
        changes.unplanned_key_shards.push(taken);
    }
    for shard in key_shards(spec, changes, region) {
        changes.shards[usize::from(shard)].home = region;
    }
    Ok(())
}

/// Picks `count` shards, each from the region that is then home to most. A region gives up its own key shards last.
/// The rest go in a scrambled order, so that they come from all of its leaders.
fn take_share(
    spec: &ClusterSpec,
    changes: &ConfigChanges,
    donors: &[RegionId],
    count: usize,
) -> Vec<ShardId> {
    let offer = |&donor: &RegionId| {
        let own = key_shards(spec, changes, donor);
        let mut homed: Vec<_> =
            (0..spec.shards).filter(|&shard| changes.shards[usize::from(shard)].home == donor).collect();
        homed.sort_by_key(|shard| (own.binary_search(shard).is_err(), mix64((*shard).into())));
        homed
    };
    let mut offers: Vec<_> = donors.iter().map(offer).collect();
    let take_one = |_| offers.iter_mut().max_by_key(|offer| offer.len())?.pop();
    let mut taken: Vec<_> = (0..count).filter_map(take_one).collect();
    taken.sort_unstable();
    taken
}

/// Retires a region, and makes the nearest region that may have primaries the home of its shards.
pub(super) fn retire(
    spec: &ClusterSpec,
    changes: &mut ConfigChanges,
    region: RegionId,
) -> Result<(), InvalidCluster> {
    changes.retired.insert(region);
    changes.drained.remove(&region);
    changes.joining.remove(&region);
    let new_home = placement::regions_by_distance(spec, region).into_iter().find(|&it| changes.is_active(it));
    let new_home = new_home.ok_or_else(|| InvalidCluster("no other region could take its shards".into()))?;
    for placement in changes.shards.iter_mut().filter(|placement| placement.home == region) {
        placement.home = new_home;
    }
    Ok(())
}

fn present(spec: &ClusterSpec, changes: &ConfigChanges) -> impl Iterator<Item = RegionId> {
    (0..spec.regions.len() as RegionId).filter(|region| !changes.retired.contains(region))
}
