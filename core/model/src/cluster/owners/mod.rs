//! Slot ownership: which of a region's followers a client should ask about each slot.
//!
//! Ownership makes each item be cached once in a region, and not on every follower. Every node computes the same
//! owners from the cluster config.
//!
//! Each follower is paired with one of its region's leaders, and as far as fair shares allow, owns only slots that
//! this leader holds. Its misses then share packets to that leader, and a leader serves only a few followers however
//! many the region has.
//!
//! The original followers get even shares. Each later addition or removal is then replayed in order, and moves only
//! the slots of the follower concerned, so the other caches stay warm. Slots move in runs, so that a follower owns
//! few ranges and the reply to `CLUSTER SLOTS` stays short.

mod assignment;
mod pools;
#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;

use self::assignment::{Shares, SlotAssignment, distribute};
use self::pools::Holders;
use super::spec::Role;
use super::topology::Topology;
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
        let shares = replayed_shares(topology, region, &holders);
        let cells =
            shares.iter().filter_map(|(&follower, slots)| Some((follower, holders.main_cell(slots)?)));
        SlotOwners { ranges: ranges_of(&shares), cells: cells.collect() }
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

fn ranges_of(shares: &Shares) -> Vec<(RangeInclusive<Slot>, NodeId)> {
    let mut owner_of = vec![0; if shares.is_empty() { 0 } else { SLOTS }];
    for (&follower, slots) in shares {
        slots.iter().for_each(|&slot| owner_of[usize::from(slot)] = follower);
    }
    let mut end = 0;
    let range = |run: &[NodeId]| {
        let start = end;
        end += run.len() as Slot;
        (start..=end - 1, run[0])
    };
    owner_of.chunk_by(|one, next| one == next).map(range).collect()
}

/// Gives the region's original followers even shares, and replays each later addition or removal.
fn replayed_shares(topology: &Topology, region: RegionId, holders: &Holders) -> Shares {
    let mut followers = BTreeSet::from_iter(topology.present_in(region, Role::Follower));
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
