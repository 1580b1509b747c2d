use super::assignment::{IMBALANCE_DIVISOR, all_slots};
use super::*;
use crate::cluster::{ClusterSpec, Edit, NodeSpec, Survive};
use crate::graph::hash::mix64;

/// The numbers of leaders and of followers in a region.
const REGION_SIZES: [(usize, usize); 9] =
    [(1, 1), (1, 3), (6, 2), (2, 5), (5, 5), (3, 12), (10, 40), (10, 41), (8, 80)];

/// One region, which checks each addition or removal of a follower.
struct Region {
    topology: Topology,
    owners: Shares,
}

fn shares(topology: &Topology) -> Shares {
    let mut shares = Shares::new();
    for (slots, follower) in SlotOwners::new(topology, 0).ranges {
        shares.entry(follower).or_default().extend(slots);
    }
    shares
}

impl Region {
    fn new((leaders, followers): (usize, usize)) -> Region {
        let spec = ClusterSpec::uniform(1, leaders, followers, Survive::Nothing);
        let topology =
            Topology::new(ClusterSpec { shards: ClusterSpec::default_shards(1, leaders), ..spec }).unwrap();
        Region { owners: shares(&topology), topology }
    }

    fn add(&mut self) {
        let id = self.topology.nodes().len();
        let share = SLOTS / (self.owners.len() + 1);
        let like = self.topology.nodes().iter().find(|node| node.role == Role::Follower).unwrap().clone();
        let client = Some(format!("new-{id}:1"));
        let http = format!("new-{id}:2");
        let moved = self.edit(Edit::Add(NodeSpec { name: format!("new-{id}"), client, http, ..like }));
        assert_eq!(moved, self.slots_of(id as NodeId), "only the newcomer's slots move");
        assert!(
            moved.len() <= share + share / IMBALANCE_DIVISOR,
            "{} moved, and a share is {share}",
            moved.len()
        );
    }

    fn remove(&mut self, choice: u64) {
        let follower = *self.owners.keys().nth(mix64(choice) as usize % self.owners.len()).unwrap();
        let own = self.slots_of(follower);
        assert_eq!(self.edit(Edit::Remove(follower)), own, "only the leaver's slots move");
    }

    /// Returns the slots that changed hands.
    fn edit(&mut self, edit: Edit) -> BTreeSet<Slot> {
        let owned = |owners: &Shares| -> BTreeSet<_> {
            owners.iter().flat_map(|(&node, slots)| slots.iter().map(move |&slot| (slot, node))).collect()
        };
        let before = owned(&self.owners);
        self.topology = Topology::decode(&self.topology.edited(&[edit]).unwrap().unwrap().encode()).unwrap();
        self.owners = shares(&self.topology);
        assert!(owned(&self.owners).iter().map(|&(slot, _)| slot).eq(all_slots()), "each has one owner");
        owned(&self.owners).difference(&before).map(|&(slot, _)| slot).collect()
    }

    fn slots_of(&self, follower: NodeId) -> BTreeSet<Slot> {
        self.owners[&follower].iter().copied().collect()
    }

    fn ranges(&self) -> usize {
        SlotOwners::new(&self.topology, 0).ranges().len()
    }

    /// The largest share, as a multiple of an even share.
    fn largest(&self) -> f64 {
        (self.owners.values().map(Vec::len).max().unwrap() * self.owners.len()) as f64 / SLOTS as f64
    }

    /// The fraction of slots that lie on their owner's main leader, which holds most of that owner's slots.
    fn paired(&self) -> f64 {
        let holders = |slot| self.topology.group(self.topology.shard_of_slot(slot)).replicas();
        let on_one_leader = |slots: &Vec<Slot>| {
            let leaders: Vec<_> = slots.iter().flat_map(|&slot| holders(slot)).collect();
            BTreeSet::from_iter(&leaders)
                .iter()
                .map(|&one| leaders.iter().filter(|&other| other == one).count())
                .max()
        };
        self.owners.values().filter_map(on_one_leader).sum::<usize>() as f64 / SLOTS as f64
    }
}

#[test]
fn the_first_followers_have_even_shares_whatever_the_numbers() {
    for size in REGION_SIZES {
        let owners = Region::new(size).owners;
        assert_eq!(owners.values().flatten().collect::<BTreeSet<_>>().len(), SLOTS);
        assert!(owners.values().all(|slots| slots.len().abs_diff(SLOTS / size.1) <= 1));
    }
}

#[test]
fn a_region_that_doubles_one_by_one_keeps_fair_shares_and_each_follower_on_one_leader() {
    for size in [(2, 5), (3, 12), (10, 40)] {
        let mut region = Region::new(size);
        for _ in 0..size.1 {
            region.add();
            assert!(region.largest() < 1.25 && region.paired() > 0.98, "{size:?}");
        }
        assert!(region.largest() < 1.03, "once each leader has as many followers, shares are even again");
    }
}

#[test]
fn a_lost_followers_slots_are_shared_among_all_the_rest() {
    for size in REGION_SIZES {
        let mut region = Region::new(size);
        for choice in 1..size.1.min(10) {
            region.remove(choice as u64);
            assert!(region.largest() < 1.03, "{size:?}");
        }
    }
}

#[test]
fn replacing_followers_again_and_again_keeps_shares_fair() {
    let mut region = Region::new((3, 12));
    for choice in 0..40 {
        region.remove(choice);
        region.add();
        assert!(region.largest() < 1.03 && region.paired() > 0.99);
    }
}

#[test]
fn in_any_order_of_additions_and_removals_no_other_slot_moves() {
    for size in REGION_SIZES {
        let mut region = Region::new(size);
        for choice in 0..24 {
            if region.owners.len() == 1 || mix64(!choice) & 1 == 0 {
                region.add()
            } else {
                region.remove(choice)
            }
            assert!(region.largest() < 1.27, "{size:?}");
        }
    }
}

#[test]
fn followers_own_few_ranges_at_first_after_growth_and_after_replacements() {
    for (leaders, followers) in REGION_SIZES {
        let mut region = Region::new((leaders, followers));
        assert!(region.ranges() <= 2 * followers + leaders, "{} at first", region.ranges());
        (0..followers.min(40)).for_each(|_| region.add());
        for choice in 0..10 {
            region.remove(choice);
            region.add();
        }
        assert!(region.ranges() <= 10 * region.owners.len(), "{} in the end", region.ranges());
    }
}

#[test]
fn the_slots_of_followers_that_are_down_are_shared_evenly_and_no_other_slot_moves() {
    let all = SlotOwners::new(&Region::new((3, 12)).topology, 0);
    let is_working = |follower| ![4, 9].contains(&follower);
    let working = all.among(is_working);
    for slot in all_slots() {
        let before = all.of(slot).unwrap();
        let after = working.of(slot).unwrap();
        assert!(is_working(after) && (after == before || !is_working(before)));
    }
    for ranges in working.by_follower().into_values() {
        assert!(ranges.into_iter().flatten().count().abs_diff(SLOTS / 10) <= 1);
    }
}
