//! Which of a region's followers clients should ask about each slot.
//!
//! Each follower is paired with one of its region's leaders, and as far as fair shares allow, owns only slots that
//! this leader holds. Its misses then share packets to that leader, and a leader hears from a few followers however
//! many the region has.
//!
//! The first followers are dealt even shares. Then each later coming and going is played over in order, and moves
//! only the slots of the follower that came or went.

#[cfg(test)]
mod tests;

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use crate::cluster::{Role, Topology, scramble};
use crate::subscriptions::{SLOTS, Slot};
use crate::{NodeId, RegionId, ShardId};

/// To keep a newcomer's slots on one leader, shares may come to differ by one part in this many.
const SLACK: usize = 4;

/// Each of a region's followers, with its slots.
pub type Owners = BTreeMap<NodeId, Vec<Slot>>;

pub fn owners(topology: &Topology, region: RegionId) -> Owners {
    let nodes = |role| {
        let here = (0..topology.nodes().len() as NodeId).filter(|&node| topology.region_of(node) == region);
        here.filter(|&node| topology.node(node).role == role).collect::<BTreeSet<_>>()
    };
    let (removed, followers) = (&topology.changes().removed, nodes(Role::Follower));
    let turnover = || topology.changes().turnover.iter().copied().filter(|node| followers.contains(node));
    let first = turnover().fold(&followers - removed, |present, node| &present ^ &[node].into());
    let mut table = Table::dealt(topology, &Vec::from_iter(&nodes(Role::Leader) - removed), first);
    for follower in turnover() {
        match table.owners.remove(&follower) {
            Some(slots) => table.bequeath(follower, slots),
            None => table.admit(follower),
        }
    }
    table.owners
}

struct Table<'a> {
    topology: &'a Topology,
    owners: Owners,
    /// Each of the region's leaders, with the followers that are paired with it.
    pairs: BTreeMap<NodeId, Vec<NodeId>>,
}

impl Table<'_> {
    fn dealt<'a>(topology: &'a Topology, leaders: &[NodeId], followers: BTreeSet<NodeId>) -> Table<'a> {
        let followers = Vec::from_iter(followers);
        let pairs = deal(followers.clone(), leaders, |_| Vec::new());
        let paired_with_holders = |slot| {
            holders(topology, slot).filter_map(|leader| pairs.get(&leader)).flatten().copied().collect()
        };
        Table { topology, owners: deal(all_slots().collect(), &followers, paired_with_holders), pairs }
    }

    /// The newcomer takes slots from those who have most, and its own leader's first.
    fn admit(&mut self, newcomer: NodeId) {
        let leader = self.neediest_leader();
        leader.into_iter().for_each(|leader| self.pairs.entry(leader).or_default().push(newcomer));
        let is_near = |slot: &Slot| holders(self.topology, *slot).any(|holder| Some(holder) == leader);
        self.owners.values_mut().for_each(|slots| slots.sort_by_key(is_near));
        let slack = SLOTS / (self.owners.len() + 1) / SLACK;
        let plenty = |slots: &[Slot]| {
            slots.len().saturating_sub(if slots.last().is_some_and(is_near) { 0 } else { slack })
        };
        let mut taken = if self.owners.is_empty() { all_slots().collect() } else { Vec::new() };
        while let Some(richest) = self.owners.values_mut().max_by_key(|slots| plenty(slots))
            && plenty(richest) > taken.len() + 1
        {
            taken.extend(richest.pop());
        }
        self.owners.insert(newcomer, taken);
    }

    /// The slots go to those who have fewest, so that no follower takes the whole of the loss.
    fn bequeath(&mut self, gone: NodeId, slots: Vec<Slot>) {
        self.pairs.values_mut().for_each(|followers| followers.retain(|&follower| follower != gone));
        for slot in slots {
            let near = holders(self.topology, slot).filter_map(|leader| self.pairs.get(&leader)).flatten();
            let near: Vec<_> = near.collect();
            let poorest = self.owners.iter_mut().min_by_key(|(heir, own)| (own.len(), !near.contains(heir)));
            poorest.into_iter().for_each(|(_, own)| own.push(slot));
        }
    }

    /// The one with the most slots for each of its followers, were it given one more.
    fn neediest_leader(&self) -> Option<NodeId> {
        let mut held = BTreeMap::<NodeId, usize>::new();
        all_slots()
            .flat_map(|slot| holders(self.topology, slot))
            .for_each(|it| *held.entry(it).or_default() += 1);
        let need = |leader| held.get(leader).map(|slots| slots / (self.pairs[leader].len() + 1));
        self.pairs.keys().min_by_key(|leader| Reverse(need(leader))).copied()
    }
}

fn all_slots() -> impl Iterator<Item = Slot> {
    0..SLOTS as Slot
}

/// The replicas, in every region, of the shard at the slot's middle.
fn holders(topology: &Topology, slot: Slot) -> impl Iterator<Item = NodeId> {
    let shard = (2 * usize::from(slot) + 1) * usize::from(topology.spec().shards) / (2 * SLOTS);
    topology.group(shard as ShardId).replicas()
}

/// Gives all nodes as many cards, to within one. A card goes to a node that it prefers, while one has room. The choice
/// goes by the highest hash, so little changes when shards move between leaders.
fn deal(
    mut cards: Vec<u16>,
    nodes: &[NodeId],
    preferred: impl Fn(u16) -> Vec<NodeId>,
) -> BTreeMap<NodeId, Vec<u16>> {
    let mut hands: BTreeMap<_, _> = nodes.iter().map(|&node| (node, Vec::new())).collect();
    let share = cards.len() / nodes.len().max(1);
    let mut give = |card: u16, among: &[NodeId], room: usize| {
        let with_room = among.iter().copied().filter(|node| hands[node].len() < room);
        let highest = with_room.max_by_key(|&node| scramble(u64::from(node) << 16 | u64::from(card)));
        highest.map(|node| hands.entry(node).or_default().push(card)).is_some()
    };
    cards.retain(|&card| !give(card, &preferred(card), share));
    cards.retain(|&card| !give(card, nodes, share));
    cards.into_iter().for_each(|card| _ = give(card, nodes, share + 1));
    hands
}
