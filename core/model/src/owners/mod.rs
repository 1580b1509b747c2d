//! Which of a region's followers clients should ask about each slot.
//!
//! Each follower is paired with one of its region's leaders, and as far as fair shares allow, owns only slots that
//! this leader holds. Its misses then share packets to that leader, and a leader hears from a few followers however
//! many the region has.
//!
//! The first followers are dealt even shares. Then each later coming and going is played over in order, and moves
//! only the slots of the follower that came or went. Slots always change hands in runs, so that a follower owns few
//! ranges and the reply to `CLUSTER SLOTS` stays short.

#[cfg(test)]
mod tests;

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;

use crate::cluster::{Role, Topology};
use crate::slot::{SLOTS, Slot};
use crate::{NodeId, RegionId};

/// To keep a newcomer's slots on one leader, shares may come to differ by one part in this many.
const SLACK: usize = 4;

/// The owner of each slot in one region.
#[derive(Clone, Debug)]
pub struct SlotOwners {
    /// The longest runs of slots with one owner, in order. There are none if the region has no follower.
    ranges: Vec<(RangeInclusive<Slot>, NodeId)>,
}

impl SlotOwners {
    pub fn new(topology: &Topology, region: RegionId) -> SlotOwners {
        let nodes = |role| {
            let here =
                (0..topology.nodes().len() as NodeId).filter(|&node| topology.region_of(node) == region);
            here.filter(|&node| topology.node(node).role == role).collect::<BTreeSet<_>>()
        };
        let (removed, followers) = (&topology.changes().removed, nodes(Role::Follower));
        let turnover = || topology.changes().turnover.iter().copied().filter(|node| followers.contains(node));
        let first = turnover().fold(&followers - removed, |present, node| &present ^ &[node].into());
        let mut table =
            Table::dealt(leader_of_slots(topology, region), &nodes(Role::Leader) - removed, first);
        for follower in turnover() {
            match table.slots.contains_key(&follower) {
                true => table.remove(follower),
                false => table.add(follower),
            }
        }
        SlotOwners::from_shares(&table.slots)
    }

    /// Shares out the slots of the followers that are not working. No other slot moves, so a follower that comes back
    /// gets its own slots again.
    pub fn among(&self, is_working: impl Fn(NodeId) -> bool) -> SlotOwners {
        let (mut shares, mut left) = (Shares::new(), Vec::new());
        for (slots, follower) in self.ranges.iter().cloned() {
            match is_working(follower) {
                true => shares.entry(follower).or_default().extend(slots),
                false => left.extend(slots),
            }
        }
        share_out(left, &mut shares);
        SlotOwners::from_shares(&shares)
    }

    /// Returns `None` if the region has no follower.
    #[inline]
    pub fn of(&self, slot: Slot) -> Option<NodeId> {
        let position = self.ranges.partition_point(|(slots, _)| *slots.end() < slot);
        self.ranges.get(position).map(|&(_, follower)| follower)
    }

    pub fn ranges(&self) -> &[(RangeInclusive<Slot>, NodeId)] {
        &self.ranges
    }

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

/// Each follower, with its slots.
type Shares = BTreeMap<NodeId, Vec<Slot>>;

struct Table {
    /// For each slot, the region's first replica of its shard.
    leader_of: Vec<Option<NodeId>>,
    slots: Shares,
    /// Each of the region's leaders, with the followers that are paired with it.
    pairs: BTreeMap<NodeId, Vec<NodeId>>,
}

impl Table {
    /// Each leader's slots are cut up among its followers. What does not fit their shares goes to those with room.
    fn dealt(
        leader_of: Vec<Option<NodeId>>,
        leaders: BTreeSet<NodeId>,
        followers: BTreeSet<NodeId>,
    ) -> Table {
        let mut pairs: BTreeMap<_, _> = leaders.iter().map(|&leader| (leader, Vec::new())).collect();
        for (&follower, leader) in followers.iter().zip(leaders.iter().cycle()) {
            pairs.entry(*leader).or_default().push(follower);
        }
        let mut undealt = BTreeMap::<_, Vec<_>>::new();
        all_slots().for_each(|slot| undealt.entry(leader_of[usize::from(slot)]).or_default().push(slot));
        let mut slots: Shares = followers.iter().map(|&follower| (follower, Vec::new())).collect();
        for (&leader, paired) in &pairs {
            let held = undealt.entry(Some(leader)).or_default();
            for (dealt, &follower) in paired.iter().enumerate() {
                let count = (held.len() / (paired.len() - dealt)).min(SLOTS / followers.len());
                slots.insert(follower, held.drain(..count).collect());
            }
        }
        share_out(undealt.into_values().flatten().collect(), &mut slots);
        Table { leader_of, slots, pairs }
    }

    /// The newcomer takes slots from those who have most, and its own leader's first.
    fn add(&mut self, newcomer: NodeId) {
        let leader = self.neediest_leader();
        if let Some(leader) = leader {
            self.pairs.entry(leader).or_default().push(newcomer);
        }
        let is_near = |slot: &Slot| self.leader_of[usize::from(*slot)] == leader;
        self.slots.values_mut().for_each(|slots| slots.sort_by_key(is_near));
        let slack = SLOTS / (self.slots.len() + 1) / SLACK;
        let plenty = |slots: &[Slot]| {
            slots.len().saturating_sub(if slots.last().is_some_and(is_near) { 0 } else { slack })
        };
        let mut taken = if self.slots.is_empty() { all_slots().collect() } else { Vec::new() };
        while let Some(richest) = self.slots.values_mut().max_by_key(|slots| plenty(slots))
            && plenty(richest) > taken.len() + 1
        {
            taken.extend(richest.pop());
        }
        taken.sort_unstable();
        self.slots.insert(newcomer, taken);
    }

    fn remove(&mut self, follower: NodeId) {
        self.pairs.values_mut().for_each(|paired| paired.retain(|&other| other != follower));
        let left = self.slots.remove(&follower).unwrap_or_default();
        share_out(left, &mut self.slots);
    }

    /// The one with the most slots for each of its followers, were it given one more.
    fn neediest_leader(&self) -> Option<NodeId> {
        let mut held = BTreeMap::<Option<NodeId>, usize>::new();
        for run in self.leader_of.chunk_by(|one, next| one == next) {
            *held.entry(run[0]).or_default() += run.len();
        }
        let need = |leader| held.get(&Some(leader)).map(|slots| slots / (self.pairs[&leader].len() + 1));
        self.pairs.keys().copied().min_by_key(|&leader| Reverse(need(leader)))
    }
}

/// Gives the slots to those who have fewest, so that no follower takes the whole of a loss. Each gets one stretch.
fn share_out(slots: Vec<Slot>, shares: &mut Shares) {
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

fn all_slots() -> impl Iterator<Item = Slot> {
    0..SLOTS as Slot
}

fn leader_of_slots(topology: &Topology, region: RegionId) -> Vec<Option<NodeId>> {
    let of_shard = |shard| {
        let leader = topology.group(shard).replicas().find(|&node| topology.region_of(node) == region);
        topology.slots_of(shard).map(move |_| leader)
    };
    topology.shards().flat_map(of_shard).collect()
}
