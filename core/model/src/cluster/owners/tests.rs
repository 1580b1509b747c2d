use super::assignment::{IMBALANCE_DIVISOR, all_slots};
use super::table::SLOTS_PER_STEP;
use super::*;
use crate::cluster::{ClusterSpec, Edit, NodeSpec, Survive};
use crate::format::Format;
use crate::graph::hash::mix64;

/// The numbers of leaders and of followers in a region.
const REGION_SIZES: [(usize, usize); 9] =
    [(1, 1), (1, 3), (6, 2), (2, 5), (5, 5), (3, 12), (10, 40), (10, 41), (8, 80)];

/// One region, which checks each addition or removal of a follower.
struct Region {
    topology: Topology,
    owners: Shares,
    keeper: SlotKeeper,
    now: u64,
    /// The followers that attend no leader, and those that attend and cannot keep up.
    down: BTreeSet<NodeId>,
    slow: BTreeSet<NodeId>,
}

fn shares(topology: &Topology) -> Shares {
    let mut shares = Shares::new();
    for (slots, follower) in SlotOwners::new(topology, 0).ranges {
        shares.entry(follower).or_default().extend(slots);
    }
    shares
}

impl Region {
    fn new(size: (usize, usize)) -> Region {
        Region::in_format(size, Format::FLEET)
    }

    fn in_format((leaders, followers): (usize, usize), format: Format) -> Region {
        let spec = ClusterSpec::uniform(1, leaders, followers, Survive::Nothing);
        Region::of(ClusterSpec { shards: ClusterSpec::default_shards(1, leaders), format, ..spec })
    }

    fn of(spec: ClusterSpec) -> Region {
        let (topology, (keeper, down, slow)) = (Topology::new(spec).unwrap(), Default::default());
        Region { owners: shares(&topology), topology, keeper, now: 0, down, slow }
    }

    /// Lets the keeper take one step, and returns whether it changed the config.
    fn step(&mut self) -> bool {
        let followers = self.topology.present_in(0, Role::Follower).filter(|it| !self.down.contains(it));
        let attendees = followers.map(|follower| (follower, !self.slow.contains(&follower))).collect();
        let report = &attendees;
        let reports = self.topology.present_in(0, Role::Leader).map(|leader| (leader, report)).collect();
        self.now += STEP_EVERY;
        let next = self.keeper.next_step(&self.topology, &reports, self.now);
        next.map(|next| self.topology = next).is_some()
    }

    /// Takes steps until no slot moves, and returns the slots that changed hands since the last call.
    fn settle(&mut self) -> BTreeSet<Slot> {
        assert!((0..200).any(|_| !self.step()), "the slots keep moving");
        self.topology = Topology::decode(&self.topology.encode()).unwrap();
        self.take_moved()
    }

    fn take_moved(&mut self) -> BTreeSet<Slot> {
        let owner_of_each = |shares: &Shares| {
            let owners = ranges_of(shares).into_iter().flat_map(|(slots, owner)| slots.map(move |_| owner));
            assert_eq!(shares.values().map(Vec::len).sum::<usize>(), SLOTS, "each has one owner");
            Vec::from_iter(owners)
        };
        let before = owner_of_each(&std::mem::replace(&mut self.owners, shares(&self.topology)));
        let after = owner_of_each(&self.owners);
        all_slots().filter(|&slot| before[usize::from(slot)] != after[usize::from(slot)]).collect()
    }

    /// The most cells in which one follower has slots.
    fn most_cells_of_a_follower(&self) -> usize {
        let holders = Holders::new(&self.topology, 0);
        let cells =
            |slots: &Vec<Slot>| BTreeSet::from_iter(slots.iter().map(|&it| holders.main_cell(&[it]))).len();
        self.owners.values().map(cells).max().unwrap()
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
        self.topology = self.topology.edited(&[edit]).unwrap().unwrap();
        let arrivals = |config: &Topology| config.moving().map(|shard| (shard, Default::default())).collect();
        while let Some(next) = self.topology.next_step(&arrivals(&self.topology), usize::MAX) {
            self.topology = next;
        }
        self.settle()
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
    for (size, format) in
        REGION_SIZES.into_iter().flat_map(|it| [(it, Format::SAFEGUARDS), (it, Format::FLEET)])
    {
        let mut region = Region::in_format(size, format);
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

fn new_leader(region: &Region) -> Edit {
    let name = format!("new-{}", region.topology.nodes().len());
    Edit::Add(NodeSpec::new(name.clone(), Role::Leader, "r0", format!("{name}:1"), format!("{name}:2")))
}

/// A region whose last followers are seats, none of which is running.
fn with_seats(leaders: usize, followers: usize, seats: usize) -> Region {
    let mut spec = ClusterSpec::uniform(1, leaders, followers + seats, Survive::Nothing);
    spec.nodes[leaders + followers..].iter_mut().for_each(|node| node.seat = true);
    let down = (0..spec.nodes.len() as NodeId).skip(leaders + followers).collect();
    Region { down, ..Region::of(ClusterSpec { shards: ClusterSpec::default_shards(1, leaders), ..spec }) }
}

#[test]
fn replacing_a_leader_moves_no_slot_and_finalising_an_upgrade_moves_none_at_once() {
    let mut region = Region::new((8, 16));
    let edits = [new_leader(&region), Edit::Remove(0)];
    region.topology = region.topology.edited(&edits).unwrap().unwrap();
    assert_eq!(region.edit(new_leader(&region)), BTreeSet::new());

    let mut region = Region::in_format((80, 120), Format::SAFEGUARDS);
    region.add();
    region.topology = region.topology.finalized(Format::FLEET).unwrap();
    assert_eq!(region.take_moved(), BTreeSet::new());
    let moved = region.settle().len();
    assert!(
        moved < SLOTS / 2 && region.most_cells_of_a_follower() == 1 && region.largest() < 1.34,
        "{moved}"
    );
}

#[test]
fn a_follower_has_slots_of_one_cell_unless_the_region_has_too_few_followers_for_that() {
    for (size, cells) in [((80, 120), 1), ((80, 10), 1), ((29, 100), 1), ((16, 1), 2), ((16, 3), 2)] {
        let mut region = Region::new(size);
        assert!(region.most_cells_of_a_follower() == cells && region.largest() < 1.26, "{size:?}");
        assert_eq!(region.settle(), BTreeSet::new(), "{size:?}");
    }
}

#[test]
fn a_new_follower_gains_its_slots_a_few_at_a_time_and_only_while_it_keeps_up() {
    let mut region = with_seats(2, 3, 1);
    assert!(!region.step() && region.topology.is_vacant(5));
    region.down.clear();
    assert!(region.step() && !region.topology.is_vacant(5));
    assert_eq!(region.take_moved().len(), SLOTS_PER_STEP);
    region.slow.insert(5);
    assert_eq!(region.settle(), BTreeSet::new());
    region.slow.clear();
    region.settle();
    assert!(region.slots_of(5).len() > SLOTS / 5);
}

#[test]
fn a_follower_loses_its_slots_only_when_its_own_leaders_have_long_missed_it() {
    let mut region = Region::new((2, 4));
    region.down.insert(5);
    assert!((0..15).all(|_| !region.step()), "it may only be restarting");
    let (silent, later) = (BTreeMap::new(), region.now + 100 * STEP_EVERY);
    assert!(SlotKeeper::default().next_step(&region.topology, &silent, later).is_none());
    let own = region.slots_of(5);
    assert_eq!(region.settle(), own);

    region.down.extend(2..5);
    assert!((0..40).all(|_| !region.step()), "somebody must own the slots");
}

#[test]
fn followers_that_double_and_halve_again_and_again_keep_fair_shares_in_a_config_that_does_not_grow() {
    let mut region = with_seats(32, 16, 16);
    let seats = std::mem::take(&mut region.down);
    let mut sizes = Vec::new();
    for round in 0..24 {
        region.down = seats
            .iter()
            .copied()
            .filter(|&seat| mix64(round << 16 | u64::from(seat)) % 8 < round % 2 * 7)
            .collect();
        (0..2).for_each(|_| _ = region.step());
        region.settle();
        assert!(
            region.largest() < 1.6 && region.most_cells_of_a_follower() == 1,
            "{round}: {}",
            region.largest()
        );
        assert_eq!(
            BTreeSet::from_iter(seats.iter().copied().filter(|&it| region.topology.is_vacant(it))),
            region.down
        );
        sizes.push(region.ranges());
    }
    assert!(sizes.iter().all(|&ranges| ranges < 10 * 32), "{sizes:?}");
}

#[test]
fn the_slots_of_a_follower_that_is_down_stay_in_its_cell_unless_most_of_that_is_down() {
    let topology = Region::new((32, 24)).topology;
    let all = topology.slot_owners(0);
    let cell = &all.by_cell()[1];
    for (down, stay) in [(&cell[..2], true), (&cell[1..], false)] {
        let working = all.among(|follower| !down.contains(&follower));
        let cell_of = |owners: &SlotOwners, slot| all.cell_of(owners.of(slot).unwrap());
        assert_eq!(all_slots().all(|slot| cell_of(&working, slot) == cell_of(all, slot)), stay);
    }
}

#[test]
fn lent_slots_go_where_they_would_if_their_owner_were_down_and_no_other_slot_moves() {
    let config = Topology::new(ClusterSpec::uniform(1, 2, 4, Survive::Nothing)).unwrap();
    let (all, lender) = (config.slot_owners(0), 3);
    let without = all.among(|follower| follower != lender);
    for parts in 0..=LENT_PARTS {
        let owners = all.after_lending(|_| true, |follower| if follower == lender { parts } else { 0 });
        let kept = (0..SLOTS as Slot).filter(|&slot| owners.of(slot) != without.of(slot));
        assert!(kept.clone().all(|slot| all.of(slot) == Some(lender) && owners.of(slot) == Some(lender)));
        assert!(kept.count().abs_diff(SLOTS / 16 * usize::from(LENT_PARTS - parts)) <= 32);
    }
    let alone = all.after_lending(|follower| follower == lender, |_| LENT_PARTS);
    assert_eq!(alone.ranges(), [(0..=SLOTS as Slot - 1, lender)], "a lender is better than no follower");
}
