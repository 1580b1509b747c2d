mod growth;
mod rest;

use std::collections::{BTreeMap, BTreeSet};

use super::*;
use crate::NodeId;
use crate::slot::{SLOTS, Slot};

#[test]
fn losing_any_region_leaves_every_shard_a_majority_and_every_region_has_its_copies() {
    for (regions, copies) in (3..8).flat_map(|regions| [(regions, 1), (regions, 2), (regions, 3)]) {
        let spec = ClusterSpec { copies, ..ClusterSpec::uniform(regions, 3, 1, Survive::Region) };
        let topology = Topology::new(spec).unwrap();
        for (shard, region) in topology.shards().flat_map(|s| (0..regions as u8).map(move |r| (s, r))) {
            let group = topology.group(shard);
            let inside = |node: &NodeId| topology.region_of(*node) == region;
            assert!(group.voters.iter().copied().filter(inside).count() * 2 < group.voters.len());
            assert_eq!(group.replicas().filter(inside).count(), copies);
            assert_eq!(topology.region_of(group.voters[0]), topology.home(shard));
        }
    }
}

#[test]
fn surviving_a_node_keeps_three_voters_at_home() {
    let topology = Topology::new(ClusterSpec::uniform(2, 3, 1, Survive::Node)).unwrap();
    for shard in topology.shards() {
        let homes: Vec<_> =
            topology.group(shard).voters.iter().map(|&node| topology.region_of(node)).collect();
        assert_eq!(homes, [topology.home(shard); 3]);
    }
}

#[test]
fn a_shard_chosen_for_a_home_has_that_home_and_is_not_the_catalog() {
    let spec = ClusterSpec { shards: 7, ..ClusterSpec::uniform(3, 1, 1, Survive::Region) };
    let topology = Topology::new(spec).unwrap();
    for (home, choice) in (0..3).flat_map(|home| (0..9).map(move |choice| (home, choice))) {
        let shard = topology.shard_in(home, choice);
        assert!(shard < 7 && topology.home(shard) == home);
    }
}

fn add_leader(name: &str, region: &str) -> Edit {
    Edit::Add(NodeSpec::new(name.into(), Role::Leader, region, format!("{name}:1"), format!("{name}:2")))
}

/// Makes the edits, and takes steps until none is left. Returns the last config, and how many moves were made.
fn carry_out(topology: &Topology, edits: &[Edit]) -> (Topology, usize) {
    let mut topology = topology.edited(edits).unwrap().unwrap();
    let mut moves = 0;
    loop {
        let arrivals: BTreeMap<_, _> = topology.moving().map(|shard| (shard, Default::default())).collect();
        assert!(arrivals.len() <= 2);
        moves += arrivals.len();
        match topology.next_step(&arrivals, 2) {
            Some(next) => topology = Topology::decode(&next.encode()).unwrap(),
            None => return (topology, moves),
        }
    }
}

fn load(topology: &Topology, name: &str) -> usize {
    topology.shards().filter(|&shard| topology.group(shard).has(topology.find_node(name).unwrap())).count()
}

fn regions(count: usize, leaders: usize) -> Topology {
    Topology::new(ClusterSpec { shards: 30, ..ClusterSpec::uniform(count, leaders, 1, Survive::Region) })
        .unwrap()
}

fn surviving(survive: Survive, regions: usize) -> Topology {
    let leaders = survive.leaders_needed(1);
    Topology::new(ClusterSpec { shards: 30, ..ClusterSpec::uniform(regions, leaders, 1, survive) }).unwrap()
}

#[test]
fn a_new_leader_gets_its_share_and_nothing_else_moves() {
    let (grown, moves) = carry_out(&regions(3, 2), &[add_leader("new", "r1")]);
    assert_eq!((load(&grown, "new"), moves), (10, 10));
    assert!(grown.edited(&[add_leader("new", "r1")]).unwrap().is_none());
    assert_eq!(grown.fingerprint(), regions(3, 2).fingerprint());
}

#[test]
fn a_regions_only_leader_can_be_replaced_but_not_removed_and_its_name_cannot_be_reused() {
    let topology = regions(3, 1);
    let old = Edit::Remove(topology.find_node("r2-leader-1").unwrap());
    assert!(topology.edited(std::slice::from_ref(&old)).unwrap_err().to_string().contains("needs 1"));
    let (repaired, _) = carry_out(&topology, &[old, add_leader("new", "r2")]);
    assert_eq!((load(&repaired, "new"), load(&repaired, "r2-leader-1")), (31, 0));
    assert!(repaired.present_nodes().all(|node| node.name != "r2-leader-1"));
    assert!(repaired.edited(&[add_leader("r2-leader-1", "r2")]).is_err());
}

#[test]
fn a_drained_region_has_no_voters_and_gets_its_shards_back() {
    let topology = regions(4, 1);
    let (drained, _) = carry_out(&topology, &[Edit::Drain(1)]);
    let mut voters = drained.shards().flat_map(|shard| &drained.group(shard).voters);
    assert!(voters.all(|&voter| drained.region_of(voter) != 1));
    assert!((0..99).all(|choice| drained.shard_for_key(1, choice) == topology.shard_for_key(1, choice)));
    let (restored, _) = carry_out(&drained, &[Edit::Undrain(1)]);
    assert!(topology.shards().all(|shard| restored.group(shard) == topology.group(shard)));
}

#[test]
fn a_drained_regions_new_objects_avoid_a_key_shard_that_will_not_return() {
    let (drained, _) = carry_out(&regions(4, 1), &[Edit::Home(1, 0), Edit::Drain(1)]);
    let (restored, _) = carry_out(&drained, &[Edit::Undrain(1)]);
    for choice in 0..99 {
        let keyed = drained.shard_at_home(1, drained.shard_for_key(1, choice), choice);
        assert_eq!([keyed, drained.shard_in(1, choice)].map(|shard| restored.home(shard)), [1, 1]);
    }
}

#[test]
fn no_regions_new_objects_go_to_the_shards_that_it_holds_for_a_drained_one() {
    let (drained, _) = carry_out(&regions(4, 1), &[Edit::Drain(1)]);
    let (restored, _) = carry_out(&drained, &[Edit::Undrain(1)]);
    for (region, choice) in (0..4).flat_map(|region| (0..99).map(move |choice| (region, choice))) {
        let keyed = drained.shard_at_home(region, drained.shard_for_key(region, choice), choice);
        assert_eq!([keyed, drained.shard_in(region, choice)].map(|shard| restored.home(shard)), [region; 2]);
    }
}

#[test]
fn a_region_takes_new_ids_while_a_shard_will_return_to_it_whether_or_not_it_is_drained() {
    for survive in [Survive::Node, Survive::Region] {
        let (drained, _) = carry_out(&surviving(survive, 4), &[Edit::Drain(1)]);
        let undraining = drained.edited(&[Edit::Undrain(1)]).unwrap().unwrap();
        for config in [&drained, &undraining] {
            assert_eq!(config.is_home_to_a_shard(1), survive == Survive::Region);
            assert!(config.takes_new_ids(1));
        }

        let give_away = Vec::from_iter(drained.key_shards(1).into_iter().map(|shard| Edit::Home(shard, 0)));
        assert!(!carry_out(&drained, &give_away).0.takes_new_ids(1));
    }
}

#[test]
fn a_leader_is_removed_only_when_no_shard_is_left_to_move() {
    let first = regions(3, 2);
    let old = first.find_node("r2-leader-1").unwrap();
    let edited = first.edited(&[Edit::Remove(old)]).unwrap().unwrap();
    let moving = edited.next_step(&BTreeMap::new(), usize::MAX).unwrap();
    let arrivals = moving.moving().map(|shard| (shard, Default::default())).collect();
    let emptied = moving.next_step(&arrivals, usize::MAX).unwrap();

    let draining = emptied.edited(&[Edit::Drain(0)]).unwrap().unwrap();
    let next = draining.next_step(&BTreeMap::new(), 2).unwrap();
    assert!(next.moving().count() == 2 && !next.is_removed(old));
    assert!(carry_out(&emptied, &[Edit::Drain(0)]).0.is_removed(old));
}

#[test]
fn a_drained_region_may_lose_its_leaders_only_if_three_others_are_left() {
    let edits =
        |topology: &Topology| [Edit::Drain(1), Edit::Remove(topology.find_node("r1-leader-1").unwrap())];
    assert!(regions(3, 1).edited(&edits(&regions(3, 1))).is_err());
    assert_eq!(load(&carry_out(&regions(5, 1), &edits(&regions(5, 1))).0, "r1-leader-1"), 0);
}

fn with_shards(shards: u16) -> Topology {
    Topology::new(ClusterSpec { shards, ..ClusterSpec::uniform(3, 4, 1, Survive::Region) }).unwrap()
}

#[test]
fn shards_are_ranges_that_cover_every_slot_once() {
    for topology in [3, 20, 4095, 10_000, 16_384].map(with_shards) {
        assert!(topology.shards().flat_map(|shard| topology.slots_of(shard)).eq(0..SLOTS as Slot));
        for shard in 0..topology.catalog_shard() {
            assert!(!topology.slots_of(shard).is_empty());
            assert!(topology.slots_of(shard).all(|slot| topology.shard_of_slot(slot) == shard));
        }
    }
}

#[test]
fn each_leader_has_one_run_of_adjacent_shards_and_as_many_as_the_others() {
    let topology = with_shards(120);
    for leader in (0..).zip(topology.nodes()).filter(|(_, node)| node.role == Role::Leader).map(|(id, _)| id)
    {
        let held: Vec<_> = (0..120).filter(|&shard| topology.group(shard).has(leader)).collect();
        assert_eq!((held.len(), held[29] - held[0]), (30, 29));
    }
}

#[test]
fn ids_in_a_row_or_at_even_steps_spread_evenly_over_the_shards() {
    let series = [(0, 1), (1 << 50, 1), (0, 10), (0, 1000), (0, 1024), (1 << 60, 1 << 22)];
    for (topology, (first, step)) in
        [20, 256].into_iter().flat_map(|shards| series.map(|ids| (with_shards(shards), ids)))
    {
        let mut counts = vec![0; usize::from(topology.catalog_shard())];
        for number in 0..4000 * counts.len() as u64 {
            counts[usize::from(topology.shard_of(first + number * step))] += 1;
        }
        assert!(
            counts.iter().all(|count| (3700..4300).contains(count)),
            "from {first} by {step}: {counts:?}"
        );
    }
}

#[test]
fn a_removed_leaders_shards_go_to_the_rest_in_runs() {
    let topology = with_shards(120);
    let removed = topology.find_node("r1-leader-2").unwrap();
    let (shrunk, moves) = carry_out(&topology, &[Edit::Remove(removed)]);
    let holder = |shard| shrunk.group(shard).replicas().find(|&node| shrunk.region_of(node) == 1);
    let runs = Vec::from_iter((0..120).map(holder)).chunk_by(|one, next| one == next).count();
    assert!(moves == 30 && runs <= 7, "{moves} moves left {runs} runs");
}

/// Every config on the way is checked, since the next edit may come before the last has been carried out.
#[test]
fn new_objects_stay_in_their_region_through_any_drains_and_moves() {
    for (seed, survive) in (0..200).flat_map(|seed| [(seed, Survive::Node), (seed, Survive::Region)]) {
        let mut topology = surviving(survive, 5);
        for step in 0..60 {
            let random = crate::graph::hash::mix64(seed << 8 | step);
            let region = (random >> 8) as u8 % 5;
            let edits = match random % 8 {
                0 => vec![Edit::Drain(region)],
                1 => vec![Edit::Undrain(region)],
                2 => vec![Edit::Home((random >> 16) as u16 % 30, region)],
                3 => topology
                    .key_shards((random >> 16) as u8 % 5)
                    .into_iter()
                    .map(|it| Edit::Home(it, region))
                    .collect(),
                _ => Vec::new(),
            };
            let arrivals = topology.moving().map(|shard| (shard, Default::default())).collect();
            let next = if edits.is_empty() {
                topology.next_step(&arrivals, 4)
            } else {
                topology.edited(&edits).ok().flatten()
            };
            topology = next.unwrap_or(topology);

            for (region, choice) in (0..5).flat_map(|region| (0..12).map(move |choice| (region, choice))) {
                let is_home = |shard| topology.home(shard) == region;
                let will_be_home = |shard| topology.placement(shard).home == region;
                assert_eq!(topology.takes_new_ids(region), (0..30).any(|it| is_home(it) || will_be_home(it)));
                let keyed = topology.shard_at_home(region, topology.shard_for_key(region, choice), choice);
                for shard in [keyed, topology.shard_in(region, choice)] {
                    assert_eq!(is_home(shard), (0..30).any(is_home), "seed {seed}");
                    let can_stay = (0..30).any(|it| will_be_home(it) && is_home(it) == is_home(shard));
                    assert!(will_be_home(shard) || !can_stay, "seed {seed}");
                }
            }
        }
    }
}
