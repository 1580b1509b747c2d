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
#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;

use self::assignment::{Shares, SlotAssignment, distribute};
use super::changes::ConfigChanges;
use super::spec::Role;
use super::topology::Topology;
use crate::slot::{SLOTS, Slot};
use crate::{NodeId, RegionId};

/// The owner of each slot in one region.
#[derive(Clone, Debug)]
pub struct SlotOwners {
    /// The longest runs of slots with one owner, in order. There are none if the region has no follower.
    ranges: Vec<(RangeInclusive<Slot>, NodeId)>,
}

impl SlotOwners {
    /// Computes the owners when all of the region's followers are working.
    pub fn new(topology: &Topology, region: RegionId) -> SlotOwners {
        let nodes_with_role = |role| -> BTreeSet<NodeId> {
            let is_wanted =
                |&node: &NodeId| topology.region_of(node) == region && topology.node(node).role == role;
            (0..topology.nodes().len() as NodeId).filter(is_wanted).collect()
        };
        let ConfigChanges { removed, follower_changes, .. } = topology.changes();
        let followers = nodes_with_role(Role::Follower);
        let changed_followers = follower_changes.iter().copied().filter(|node| followers.contains(node));

        // Undoing every addition and removal gives the region's original followers.
        let mut original_followers = &followers - removed;
        for follower in changed_followers.clone() {
            if !original_followers.remove(&follower) {
                original_followers.insert(follower);
            }
        }
        let leaders = &nodes_with_role(Role::Leader) - removed;
        let mut assignment =
            SlotAssignment::initial(leader_of_each_slot(topology, region), leaders, original_followers);
        for follower in changed_followers {
            if assignment.shares.contains_key(&follower) {
                assignment.remove(follower);
            } else {
                assignment.add(follower);
            }
        }
        SlotOwners::from_shares(&assignment.shares)
    }

    /// Returns the owners when only some followers are working. Only the slots of the others move, so a follower that
    /// comes back gets its own slots again.
    pub fn among(&self, is_working: impl Fn(NodeId) -> bool) -> SlotOwners {
        let mut shares = Shares::new();
        let mut orphaned = Vec::new();
        for (slots, follower) in self.ranges.iter().cloned() {
            if is_working(follower) {
                shares.entry(follower).or_default().extend(slots);
            } else {
                orphaned.extend(slots);
            }
        }
        distribute(orphaned, &mut shares);
        SlotOwners::from_shares(&shares)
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

    fn from_shares(shares: &Shares) -> SlotOwners {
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
        SlotOwners { ranges: owner_of.chunk_by(|one, next| one == next).map(range).collect() }
    }
}

/// Returns, for each slot, the region's best-ranked leader among those that hold the slot's shard.
fn leader_of_each_slot(topology: &Topology, region: RegionId) -> Vec<Option<NodeId>> {
    let of_shard = |shard| {
        let leader = topology.group(shard).replicas().find(|&node| topology.region_of(node) == region);
        topology.slots_of(shard).map(move |_| leader)
    };
    topology.shards().flat_map(of_shard).collect()
}
