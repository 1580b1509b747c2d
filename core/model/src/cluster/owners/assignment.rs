//! Divides a region's slots among its followers, and moves as few as it can when a follower is added or removed.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use super::pools::{Pool, most_common};
use crate::NodeId;
use crate::slot::{SLOTS, Slot};

/// To keep a new follower's slots on one leader, shares may come to differ by a fair share divided by this.
pub const IMBALANCE_DIVISOR: usize = 4;

/// Each follower, with the slots that it owns.
pub type Shares = BTreeMap<NodeId, Vec<Slot>>;

/// The shares of one pool's followers.
pub struct SlotAssignment<'a> {
    pub shares: Shares,
    slots: &'a [Slot],
    /// For each slot, the region's best-ranked leader among those that hold the slot's shard.
    leader_of_slot: &'a [Option<NodeId>],
    /// Each of the pool's leaders, with the followers that are paired with it.
    paired_followers: BTreeMap<NodeId, Vec<NodeId>>,
}

impl<'a> SlotAssignment<'a> {
    /// Pairs the followers with the leaders in rotation, and divides each leader's slots among its followers. The
    /// slots that exceed their fair shares go to the followers that have fewest.
    pub fn initial(leader_of_slot: &'a [Option<NodeId>], pool: &'a Pool) -> SlotAssignment<'a> {
        let Pool { slots, leaders, followers } = pool;
        let mut paired_followers: BTreeMap<_, _> =
            leaders.iter().map(|&leader| (leader, Vec::new())).collect();
        for (&follower, leader) in followers.iter().zip(leaders.iter().cycle()) {
            paired_followers.entry(*leader).or_default().push(follower);
        }
        let mut unassigned = BTreeMap::<_, Vec<_>>::new();
        for &slot in slots {
            unassigned.entry(leader_of_slot[usize::from(slot)]).or_default().push(slot);
        }
        let mut shares: Shares = followers.iter().map(|&follower| (follower, Vec::new())).collect();
        for (&leader, paired) in &paired_followers {
            let slots = unassigned.entry(Some(leader)).or_default();
            for (index, &follower) in paired.iter().enumerate() {
                let count = (slots.len() / (paired.len() - index)).min(pool.slots.len() / followers.len());
                shares.insert(follower, slots.drain(..count).collect());
            }
        }
        distribute(unassigned.into_values().flatten().collect(), &mut shares);
        SlotAssignment { shares, slots, leader_of_slot, paired_followers }
    }

    /// Starts from the shares as they were `before`, and moves only the slots that must move: those of the followers that
    /// have left the pool, those that have entered it, and those that its new followers need.
    pub fn adjusted(
        leader_of_slot: &'a [Option<NodeId>],
        pool: &'a Pool,
        before: &Shares,
    ) -> SlotAssignment<'a> {
        let kept = |&follower: &NodeId| {
            let slots =
                before.get(&follower)?.iter().copied().filter(|slot| pool.slots.binary_search(slot).is_ok());
            Some((follower, longest_runs_first(slots.collect()))).filter(|(_, slots)| !slots.is_empty())
        };
        let mut shares = Shares::from_iter(pool.followers.iter().filter_map(kept));
        if shares.is_empty() {
            return SlotAssignment::initial(leader_of_slot, pool);
        }
        let mut paired_followers =
            BTreeMap::from_iter(pool.leaders.iter().map(|&leader| (leader, Vec::new())));
        for (&follower, slots) in &shares {
            if let Some(leader) =
                most_common(slots.iter().filter_map(|&slot| leader_of_slot[usize::from(slot)]))
            {
                paired_followers.entry(leader).or_default().push(follower);
            }
        }
        let taken = BTreeSet::from_iter(shares.values().flatten());
        distribute(pool.slots.iter().copied().filter(|slot| !taken.contains(slot)).collect(), &mut shares);
        let new =
            Vec::from_iter(pool.followers.iter().copied().filter(|follower| !shares.contains_key(follower)));
        let mut assignment = SlotAssignment { shares, slots: &pool.slots, leader_of_slot, paired_followers };
        new.into_iter().for_each(|follower| assignment.add(follower));
        assignment.even_out();
        assignment
    }

    /// Shares become uneven as shards leave the pool. They are evened out only once they are far from fair.
    fn even_out(&mut self) {
        let fair = self.slots.len().div_ceil(self.shares.len());
        if self.shares.values().any(|share| share.len() > fair + fair / 3 || share.len() < fair / 2) {
            let surplus = self.shares.values_mut().flat_map(|share| share.split_off(fair.min(share.len())));
            distribute(surplus.collect(), &mut self.shares);
        }
    }

    /// The new follower takes slots from the followers that have most, and prefers the slots of its own leader.
    pub fn add(&mut self, follower: NodeId) {
        let leader = self.leader_with_fewest_followers_per_slot();
        if let Some(leader) = leader {
            self.paired_followers.entry(leader).or_default().push(follower);
        }
        // Slots are taken from the end of a share, so the preferred ones are sorted to the end.
        let is_preferred = |slot: &Slot| self.leader_of_slot[usize::from(*slot)] == leader;
        for share in self.shares.values_mut() {
            share.sort_by_key(is_preferred);
        }
        // A share with no preferred slot left counts as a little smaller than it is.
        let allowed_imbalance = self.slots.len() / (self.shares.len() + 1) / IMBALANCE_DIVISOR;
        let effective_size = |share: &[Slot]| {
            if share.last().is_some_and(is_preferred) {
                share.len()
            } else {
                share.len().saturating_sub(allowed_imbalance)
            }
        };
        let mut taken = if self.shares.is_empty() { self.slots.to_vec() } else { Vec::new() };
        while let Some(largest) = self.shares.values_mut().max_by_key(|share| effective_size(share))
            && effective_size(largest) > taken.len() + 1
        {
            taken.extend(largest.pop());
        }
        taken.sort_unstable();
        self.shares.insert(follower, taken);
    }

    pub fn remove(&mut self, follower: NodeId) {
        for paired in self.paired_followers.values_mut() {
            paired.retain(|&other| other != follower);
        }
        let orphaned = self.shares.remove(&follower).unwrap_or_default();
        distribute(orphaned, &mut self.shares);
    }

    /// Compares the leaders as if each had been given the new follower already.
    fn leader_with_fewest_followers_per_slot(&self) -> Option<NodeId> {
        let mut slot_counts = BTreeMap::<Option<NodeId>, usize>::new();
        for run in self.leader_of_slot.chunk_by(|one, next| one == next) {
            *slot_counts.entry(run[0]).or_default() += run.len();
        }
        let slots_per_follower = |leader| {
            slot_counts.get(&Some(leader)).map(|slots| slots / (self.paired_followers[&leader].len() + 1))
        };
        self.paired_followers.keys().copied().min_by_key(|&leader| Reverse(slots_per_follower(leader)))
    }
}

/// Gives the slots to the followers that have fewest, so that no one follower takes all of a lost follower's load.
/// Each follower gets one consecutive part of `slots`.
pub fn distribute(slots: Vec<Slot>, shares: &mut Shares) {
    let mut sizes: Vec<_> = shares.values().map(Vec::len).collect();
    for _ in &slots {
        let Some(smallest) = sizes.iter_mut().min() else { return };
        *smallest += 1;
    }
    let mut slots = slots.into_iter();
    for (share, size) in shares.values_mut().zip(sizes) {
        share.extend(slots.by_ref().take(size - share.len()));
    }
}

/// Slots are taken from the end of a share, so this lets each change mend the fragments that earlier ones have left.
fn longest_runs_first(slots: Vec<Slot>) -> Vec<Slot> {
    let mut runs = Vec::from_iter(slots.chunk_by(|one, next| one + 1 == *next));
    runs.sort_by_key(|run| Reverse(run.len()));
    runs.concat()
}

pub fn all_slots() -> impl Iterator<Item = Slot> {
    0..SLOTS as Slot
}
