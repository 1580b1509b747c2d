//! Slot ownership: which of a region's followers a client should ask about each slot.
//!
//! Ownership makes each item be cached once in a region, and not on every follower. Every node computes the same
//! owners from the cluster config.
//!
//! A follower owns slots of one [cell](super::cells), if the region has enough followers. It is paired with one of that
//! cell's leaders, and as far as fair shares allow, is given only slots that this leader holds. Its misses then share packets
//! to that leader. Slots move in runs, so that a follower owns few ranges and the reply to `CLUSTER SLOTS` stays short.
//!
//! A cluster's first followers get even shares. Every later config records the owners, so a slot moves only for a reason:
//! its follower has gone, another has come, its shard has left the cell, or balancing has left a follower with too many leaders.
//! The [`SlotKeeper`] then hands a few over at a time.
//!
//! Format 10 records no owners. There they are computed anew, by replaying each addition and removal of a follower.

mod assignment;
mod gathering;
mod keeper;
mod pools;
mod table;
#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;

use self::assignment::{Shares, SlotAssignment, distribute};
pub use self::keeper::{Attendees, STEP_EVERY, SlotKeeper};
use self::pools::Holders;
pub use self::table::SlotRun;
use self::table::SlotTable;
use super::changes::ConfigChanges;
use super::slowness::{LENT_PARTS, is_lent};
use super::spec::Role;
use super::topology::Topology;
use super::upkeep::Rebalance;
use crate::slot::{SLOTS, Slot};
use crate::{NodeId, RegionId};

/// The owner of each slot in one region.
#[derive(Clone, Debug)]
pub struct SlotOwners {
    /// The longest runs of slots with one owner, in order. There are none if the region has no follower.
    ranges: Vec<(RangeInclusive<Slot>, NodeId)>,
    /// The cell that has most of each owner's slots.
    cells: BTreeMap<NodeId, usize>,
}

impl SlotOwners {
    /// Computes the owners when all of the region's followers are working.
    pub(super) fn new(topology: &Topology, region: RegionId) -> SlotOwners {
        let holders = Holders::new(topology, region);
        let table = table_of(topology, region, &holders);
        let owned = table.owned();
        let ranges = ranges_of(&owned);
        // A follower that is changing its cell already counts as one of the new cell.
        let shares = owned.into_iter().chain(table.planned());
        let cells = shares.filter_map(|(follower, slots)| Some((follower, holders.main_cell(&slots)?)));
        SlotOwners { ranges, cells: cells.collect() }
    }

    /// Returns the owners when only some followers are working. Only the slots of the others move, so a follower that
    /// comes back gets its own slots again. They stay in their cell, as long as most of its followers are working.
    pub fn among(&self, is_working: impl Fn(NodeId) -> bool) -> SlotOwners {
        let mut cells = BTreeMap::<Option<usize>, (Shares, Shares)>::new();
        for (slots, follower) in self.ranges.iter().cloned() {
            let (working, down) = cells.entry(self.cell_of(follower)).or_default();
            if is_working(follower) { working } else { down }.entry(follower).or_default().extend(slots);
        }
        let (mut shares, mut orphaned) = (Shares::new(), Vec::new());
        for (mut working, down) in cells.into_values() {
            let has_room = working.len() > down.len();
            let mut slots = Vec::from_iter(down.into_values().flatten());
            slots.sort_unstable();
            if has_room {
                distribute(slots, &mut working)
            } else {
                orphaned.extend(slots)
            }
            shares.append(&mut working);
        }
        distribute(orphaned, &mut shares);
        SlotOwners { ranges: ranges_of(&shares), cells: self.cells.clone() }
    }

    /// Like [`SlotOwners::among`], but a follower's substitutes also have the parts that it has lent.
    pub fn after_lending(
        &self,
        is_working: impl Fn(NodeId) -> bool,
        lent_by: impl Fn(NodeId) -> u8,
    ) -> SlotOwners {
        let is_taker = |follower| is_working(follower) && lent_by(follower) == 0;
        let lends = |&follower: &NodeId| is_working(follower) && lent_by(follower) > 0;
        if !self.cells.keys().any(lends) || !self.ranges.iter().any(|&(_, owner)| is_taker(owner)) {
            return self.among(is_working);
        }
        // The substitutes are those of a follower that is down, so they stay the same while the parts go back.
        let (substitutes, mut shares) = (self.among(is_taker), Shares::new());
        for (slots, owner) in self.ranges.iter().cloned() {
            let parts = if is_working(owner) { lent_by(owner) } else { LENT_PARTS };
            for slot in slots {
                let follower = substitutes.of(slot).filter(|_| is_lent(slot, parts)).unwrap_or(owner);
                shares.entry(follower).or_default().push(slot);
            }
        }
        SlotOwners { ranges: ranges_of(&shares), cells: self.cells.clone() }
    }

    /// The index of the cell to which the follower belongs, or `None` if it has no slots.
    pub fn cell_of(&self, follower: NodeId) -> Option<usize> {
        self.cells.get(&follower).copied()
    }

    /// The followers of each cell that has any.
    pub fn by_cell(&self) -> Vec<Vec<NodeId>> {
        let mut cells = BTreeMap::<_, Vec<_>>::new();
        self.cells.iter().for_each(|(&follower, &cell)| cells.entry(cell).or_default().push(follower));
        cells.into_values().collect()
    }

    /// The slot's owner, or `None` if the region has no follower.
    #[inline]
    pub fn of(&self, slot: Slot) -> Option<NodeId> {
        let position = self.ranges.partition_point(|(slots, _)| *slots.end() < slot);
        self.ranges.get(position).map(|&(_, follower)| follower)
    }

    /// Every range of slots with its owner, in the order of the slots.
    pub fn ranges(&self) -> &[(RangeInclusive<Slot>, NodeId)] {
        &self.ranges
    }

    /// Every follower that owns slots, with its ranges.
    pub fn by_follower(&self) -> BTreeMap<NodeId, Vec<RangeInclusive<Slot>>> {
        let mut followers = BTreeMap::<_, Vec<_>>::new();
        for (slots, follower) in &self.ranges {
            followers.entry(*follower).or_default().push(slots.clone());
        }
        followers
    }
}

impl Topology {
    /// Whether the node is a seat that no follower holds, as far as this config knows.
    pub fn is_vacant(&self, node: NodeId) -> bool {
        self.node(node).seat && self.slot_owners(self.region_of(node)).cell_of(node).is_none()
    }

    /// The nodes that should be running: all but the removed nodes and the vacant seats.
    pub fn expected_nodes(&self) -> impl Iterator<Item = NodeId> {
        (0..self.nodes().len() as NodeId).filter(|&node| !self.is_removed(node) && !self.is_vacant(node))
    }
}

/// Records the owners of `before` in the changes of the next config, apart from those that it removes. If that config ends a
/// round of balancing, the followers that were left with too many leaders get other slots.
pub(super) fn carry_over(before: &Topology, next: &mut ConfigChanges) {
    next.follower_changes.clear();
    next.slots.resize(before.regions().len(), Vec::new());
    let ends_balancing = before.upkeep().rebalance != Rebalance::No && next.upkeep.rebalance == Rebalance::No;
    for (region, runs) in (0..).zip(&mut next.slots) {
        // The first copies move again when an absent leader is back or replaced, or a slow one has recovered.
        let is_settled = ends_balancing
            && !before
                .present_in(region, Role::Leader)
                .any(|it| next.upkeep.is_away(it) || next.upkeep.is_slow(it));
        let is_removed = |follower| next.removed.contains(&follower);
        let is_outdated =
            |runs: &[SlotRun]| runs.iter().any(|&(_, owner, heir)| is_removed(owner) || is_removed(heir));
        // A new region's followers are paired with its leaders only once those have their shards.
        if before.changes().joining.contains(&region) || !(runs.is_empty() || is_outdated(runs) || is_settled)
        {
            continue;
        }
        let holders = Holders::new(before, region);
        let mut table = table_of(before, region, &holders);
        let is_scattered = is_settled && gathering::is_scattered(&table.planned(), &holders);
        if is_scattered || is_outdated(&table.runs()) {
            let heirs = table.planned().into_keys().filter(|&follower| !is_removed(follower)).collect();
            table.plan(&holders, &heirs, is_removed);
        }
        if is_scattered {
            table.name_heirs(&gathering::gather(table.planned(), &holders));
        }
        *runs = table.runs();
    }
}

fn table_of(topology: &Topology, region: RegionId, holders: &Holders) -> SlotTable {
    match topology.changes().slots.get(usize::from(region)).filter(|runs| !runs.is_empty()) {
        Some(runs) => SlotTable::from_runs(runs),
        None => SlotTable::from_shares(&replayed_shares(topology, region, holders)),
    }
}

fn ranges_of(shares: &Shares) -> Vec<(RangeInclusive<Slot>, NodeId)> {
    let runs = SlotTable::from_shares(shares).runs();
    let ends = runs.iter().skip(1).map(|run| run.0).chain([SLOTS as Slot]);
    runs.iter().zip(ends).map(|(&(first, owner, _), end)| (first..=end - 1, owner)).collect()
}

/// Gives the region's original followers even shares, and replays each later addition or removal.
fn replayed_shares(topology: &Topology, region: RegionId, holders: &Holders) -> Shares {
    let mut followers = BTreeSet::from_iter(
        topology.present_in(region, Role::Follower).filter(|&it| !topology.node(it).seat),
    );
    if topology.cells(region).len() > 1 {
        let pools = holders.pools(&followers, &Shares::new());
        return pools
            .iter()
            .flat_map(|pool| SlotAssignment::initial(&holders.leader_of_slot, pool).shares)
            .collect();
    }
    let is_local = |node: &NodeId| {
        topology.nodes().get(usize::from(*node)).is_some_and(|it| it.role == Role::Follower)
            && topology.region_of(*node) == region
    };
    let changed_followers = topology.changes().follower_changes.iter().copied().filter(is_local);
    // Undoing every addition and removal gives the region's original followers.
    for follower in changed_followers.clone() {
        if !followers.remove(&follower) {
            followers.insert(follower);
        }
    }
    let pools = holders.pools(&followers, &Shares::new());
    let mut assignment = SlotAssignment::initial(&holders.leader_of_slot, &pools[0]);
    for follower in changed_followers {
        if assignment.shares.contains_key(&follower) {
            assignment.remove(follower);
        } else {
            assignment.add(follower);
        }
    }
    assignment.shares
}
