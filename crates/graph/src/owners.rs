//! Which of a region's followers clients should ask about each slot.
//!
//! Each follower is paired with one of its region's leaders, and as far as an even split allows, owns only slots that
//! this leader holds. Its misses then share packets to that leader, and a leader hears from a few followers however
//! many the region has. Both choices go by the highest hash with room, so a change of shape moves little.

use std::collections::BTreeMap;

use crate::cluster::{Role, Topology, scramble};
use crate::holdings::{SLOTS, Slot};
use crate::{NodeId, RegionId, ShardId};

/// Each of the region's followers, with its slots.
pub fn owners(topology: &Topology, region: RegionId) -> BTreeMap<NodeId, Vec<Slot>> {
    let nodes = |role| -> Vec<NodeId> {
        let here = (0..topology.nodes().len() as NodeId).filter(|&node| topology.region_of(node) == region);
        here.filter(|&node| topology.node(node).role == role && !topology.is_removed(node)).collect()
    };
    let (leaders, followers) = (nodes(Role::Leader), nodes(Role::Follower));
    let pairs = deal(followers.clone(), &leaders, |_| Vec::new());
    let paired_with_holders = |slot| {
        let holders = topology.group(shard_of(topology, slot)).replicas();
        holders.filter_map(|leader| pairs.get(&leader)).flatten().copied().collect()
    };
    deal((0..SLOTS as Slot).collect(), &followers, paired_with_holders)
}

/// That of the slot's middle.
fn shard_of(topology: &Topology, slot: Slot) -> ShardId {
    ((2 * usize::from(slot) + 1) * usize::from(topology.spec().shards) / (2 * SLOTS)) as ShardId
}

/// Gives all nodes as many cards, to within one. A card goes to a node that it prefers, while one has room.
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

#[cfg(test)]
mod tests {
    use super::*;
    use crate::cluster::{ClusterSpec, Survive};

    fn region(leaders: usize, followers: usize) -> Topology {
        Topology::new(ClusterSpec::uniform(1, leaders, followers, Survive::Nothing)).unwrap()
    }

    #[test]
    fn every_slot_has_one_owner_and_shares_are_even_whatever_the_numbers() {
        for (leaders, followers) in [(1, 1), (1, 3), (6, 2), (2, 5), (10, 41)] {
            let hands = owners(&region(leaders, followers), 0);
            let mut slots: Vec<_> = hands.values().flatten().copied().collect();
            slots.sort_unstable();
            assert!(slots.into_iter().eq(0..SLOTS as Slot));
            assert!(hands.values().all(|hand| hand.len().abs_diff(SLOTS / followers) <= 1));
        }
    }

    #[test]
    fn nearly_all_of_a_followers_slots_are_on_one_leader() {
        let topology = region(10, 40);
        for hand in owners(&topology, 0).values() {
            let leader = |&slot| topology.group(shard_of(&topology, slot)).voters[0];
            let elsewhere = hand.iter().filter(|slot| leader(slot) != leader(&hand[0])).count();
            assert!(elsewhere <= 3, "{elsewhere} of {}", hand.len());
        }
    }

    #[test]
    fn a_new_follower_moves_few_slots_beyond_its_own() {
        let (before, after) = (owners(&region(10, 40), 0), owners(&region(10, 41), 0));
        let moved =
            before.iter().flat_map(|(node, hand)| hand.iter().filter(|slot| !after[node].contains(slot)));
        let moved = moved.count();
        assert!(moved < 3 * SLOTS / 41, "{moved} moved");
    }
}
