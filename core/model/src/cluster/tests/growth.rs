//! Regions come and go, the replication changes, and copies stay apart.

use std::collections::BTreeSet;

use super::*;
use crate::owners::{STEP_EVERY, SlotKeeper};
use crate::token::Token;
use crate::token_keys::{TokenKey, TokenKeys};

fn standalone() -> Topology {
    let mut spec = ClusterSpec::uniform(1, 1, 1, Survive::Nothing);
    spec.nodes[1].http = spec.nodes[0].http.clone();
    Topology::new(ClusterSpec { shards: 20, planned_regions: Some(5), ..spec }).unwrap()
}

fn new_region(config: &Topology, name: &str, leaders: usize, followers: usize) -> Vec<Edit> {
    let node = |role: Role, number| {
        let node = format!("{name}-{}-{}-{number}", role.as_str(), config.epoch());
        Edit::Add(NodeSpec::new(node.clone(), role, name, format!("{node}:1"), format!("{node}:2")))
    };
    let region = Edit::AddRegion(name.into(), config.present_regions().map(|(id, _)| (id, 50.0)).collect());
    let leaders = (0..leaders).map(|number| node(Role::Leader, number));
    [region].into_iter().chain(leaders).chain((0..followers).map(|n| node(Role::Follower, n))).collect()
}

fn with_region(config: &Topology, name: &str) -> Topology {
    carry_out(config, &new_region(config, name, 1, 1)).0
}

fn five_regions() -> Topology {
    ["r1", "r2", "r3", "r4"].into_iter().fold(standalone(), |config, name| with_region(&config, name))
}

fn homes(config: &Topology) -> Vec<usize> {
    let count =
        |(region, _)| (0..config.catalog_shard()).filter(|&it| config.primary_region(it) == region).count();
    config.present_regions().map(count).collect()
}

fn refusal(config: &Topology, edits: &[Edit]) -> String {
    config.edited(edits).unwrap_err().to_string()
}

/// Makes all of the moves at once.
fn settle(mut config: Topology) -> Topology {
    loop {
        let arrivals = config.moving().map(|shard| (shard, Default::default())).collect();
        match config.next_step(&arrivals, usize::MAX) {
            Some(next) => config = next,
            None => return config,
        }
    }
}

/// Runs the controller's slot keeper until it rests, while every follower is working.
fn hand_over_slots(mut config: Topology) -> Topology {
    let nodes = || (0..).zip(config.nodes());
    let attendees = nodes().filter(|(_, it)| it.role == Role::Follower).map(|(id, _)| (id, true)).collect();
    let report = &attendees;
    let reports = config.staying_leaders().iter().map(|&leader| (leader, report)).collect();
    let mut keeper = SlotKeeper::default();
    for step in 0..100 {
        match keeper.next_step(&config, &reports, step * STEP_EVERY) {
            Some(next) => config = next,
            None => return config,
        }
    }
    panic!("the slots keep moving");
}

/// One region, whose leaders are on these machines.
fn on_machines(machines: &[&str], survive: Survive, copies: usize) -> Result<Topology, InvalidCluster> {
    let mut spec = ClusterSpec { shards: 60, copies, ..ClusterSpec::uniform(1, 0, 1, survive) };
    let leader =
        |(number, text): (usize, &&str)| text.parse::<Machine>().unwrap().node("r0", Role::Leader, number);
    spec.nodes.extend(machines.iter().enumerate().map(leader));
    Topology::new(spec)
}

/// The fewest different hosts, and zones, that the copies of any shard are in.
fn spread(config: &Topology) -> (usize, usize) {
    let fewest = |domain: fn(&NodeSpec) -> &str| {
        let count = |shard| {
            BTreeSet::from_iter(config.group(shard).replicas().map(|it| domain(config.node(it)))).len()
        };
        config.shards().map(count).min().unwrap()
    };
    (fewest(NodeSpec::host), fewest(|node| node.zone.as_deref().unwrap_or("")))
}

#[test]
fn a_standalone_server_grows_to_five_regions_whose_keys_all_choose_shards_at_home() {
    let (first, grown) = (standalone(), five_regions());
    assert_eq!((homes(&grown), grown.fingerprint()), (vec![4; 5], first.fingerprint()));
    for choice in 0..99 {
        assert_eq!(grown.shard_for_key(0, choice), first.shard_for_key(0, choice));
        assert!((0..5).all(|region| grown.primary_region(grown.shard_for_key(region, choice)) == region));
    }
}

#[test]
fn a_token_that_was_folded_before_the_regions_changed_covers_the_same_writes_afterwards() {
    let mut token = Token::default();
    (0..20).for_each(|shard| token.cover(shard, u64::from(shard + 1) * 100_000_000));
    let (retired, _) = carry_out(&five_regions(), &[Edit::RetireRegion(0)]);
    let key = &TokenKey::FOR_TESTS;
    let keys = &TokenKeys::from_iter([*key]);
    let text = Token::parse(token.encode(&standalone(), |_| Default::default(), key).as_bytes(), keys)
        .unwrap()
        .encode(&retired, |_| Default::default(), key);
    let token = Token::parse(text.as_bytes(), keys).unwrap();
    let covered = |shard| token.exact(shard).max(token.floor(retired.first_home(shard)));
    assert!((0..20).all(|shard| covered(shard) >= u64::from(shard + 1) * 100_000_000));
}

#[test]
fn a_new_region_is_home_to_nothing_until_it_has_every_copy() {
    let joining = standalone().edited(&new_region(&standalone(), "r1", 1, 1)).unwrap().unwrap();
    let moving = joining.next_step(&BTreeMap::new(), usize::MAX).unwrap();
    assert_eq!((moving.moving().count(), homes(&moving)), (21, vec![20, 0]));
    assert_eq!(homes(&settle(moving)), [16, 4]);
}

#[test]
fn a_region_beyond_the_plan_gets_its_share_and_no_key_changes_its_shard() {
    let first = regions(3, 2);
    let grown = with_region(&with_region(&first, "r3"), "r4");
    assert_eq!(homes(&grown), [6; 5]);
    assert!((0..99).all(|choice| grown.shard_for_key(1, choice) == first.shard_for_key(1, choice)));
    assert!((0..99).all(|choice| grown.primary_region(grown.shard_for_key(4, choice)) == 4));
}

#[test]
fn a_retired_region_keeps_nothing_and_can_come_back() {
    let (retired, _) = carry_out(&five_regions(), &[Edit::RetireRegion(0)]);
    assert_eq!((homes(&retired), retired.find_region(b"r0")), (vec![8, 4, 4, 4], None));
    assert!(retired.present_nodes().all(|node| node.region != "r0"));
    assert!(retired.edited(&[Edit::RetireRegion(0)]).unwrap().is_none());
    assert!(refusal(&retired, &[add_leader("late", "r0")]).contains("is retired"));
    assert_eq!(homes(&with_region(&retired, "r0")), [4; 5]);
}

#[test]
fn impossible_and_unsafe_changes_are_refused() {
    let (alone, three) = (standalone(), regions(3, 1));
    assert!(refusal(&alone, &[Edit::Survive(Survive::Region)]).contains("three regions"));
    assert!(refusal(&alone, &[Edit::Survive(Survive::Node)]).contains("needs 3"));
    assert!(refusal(&alone, &[Edit::Copies(2)]).contains("needs 2"));
    assert!(refusal(&alone, &[Edit::Copies(0)]).contains("from 1 to 3"));
    assert!(refusal(&alone, &[Edit::RetireRegion(0)]).contains("no other region"));
    assert!(refusal(&alone, &new_region(&alone, "r1", 0, 1)).contains("needs 1"));
    assert!(refusal(&alone, &[Edit::AddRegion("r1".into(), Vec::new())]).contains("round trip to r0"));
    assert!(refusal(&five_regions(), &[Edit::Remove(0), add_leader("new", "r0")]).contains("remove both"));
    assert!(refusal(&three, &[Edit::RetireRegion(2)]).contains("three regions"));
    assert!(refusal(&three, &[Edit::Survive(Survive::Nothing)]).contains("cannot go back"));
    let full = Topology::new(ClusterSpec::uniform(3, 1, 1, Survive::Region)).unwrap();
    assert!(refusal(&full, &new_region(&full, "r3", 1, 1)).contains("only 3 shards"));
}

#[test]
fn a_second_copy_comes_and_goes_without_moving_the_first() {
    let first = regions(3, 2);
    let (doubled, _) = carry_out(&first, &[Edit::Copies(2)]);
    assert!(first.shards().all(|shard| doubled.group(shard).replicas().count() == 6));
    let (halved, _) = carry_out(&doubled, &[Edit::Copies(1)]);
    assert!(first.shards().all(|shard| halved.group(shard) == first.group(shard)));
}

#[test]
fn each_region_can_have_its_own_number_of_copies() {
    let first = regions(3, 3);
    let mut config = regions(3, 3);
    for copies in [[3, 1, 1], [3, 2, 1], [1, 2, 2], [3, 3, 3], [2, 1, 1], [1, 1, 1]] {
        let edits = Vec::from_iter((0..).zip(copies).map(|(region, it)| Edit::RegionCopies(region, it)));
        config = carry_out(&config, &edits).0;
        assert!(config.edited(&edits).unwrap().is_none());
        for (shard, region) in config.shards().flat_map(|shard| (0..3).map(move |region| (shard, region))) {
            let (group, inside) = (config.group(shard), |node: &NodeId| config.region_of(*node) == region);
            assert_eq!(group.replicas().filter(inside).count(), copies[usize::from(region)]);
            assert!(group.voters.iter().copied().filter(inside).count() * 2 < group.voters.len());
            assert_eq!(config.primary_region(shard), first.primary_region(shard));
        }
    }
    assert_eq!(config.spec().region_copies.len(), 0);

    let uneven = carry_out(&first, &[Edit::RegionCopies(1, 3)]).0;
    assert_eq!(carry_out(&uneven, &[Edit::Copies(2)]).0.spec().copies_in("r1"), 2);
    assert!(
        refusal(&regions(3, 2), &[Edit::RegionCopies(1, 3)])
            .contains("region r1 has 2 leader(s), but needs 3")
    );
    assert!(refusal(&first, &[Edit::RegionCopies(1, 4)]).contains("from 1 to 3"));
}

#[test]
fn copies_never_share_a_host_and_a_region_with_too_few_hosts_is_refused() {
    let machines = ["a:10", "a:20", "a:30", "b:10", "b:20", "c:10"];
    let config = on_machines(&machines, Survive::Node, 1).unwrap();
    assert_eq!((spread(&config).0, spread(&settle(config)).0), (3, 3));
    let error = on_machines(&machines[..5], Survive::Node, 1).unwrap_err();
    assert!(error.to_string().contains("on 2 host(s), but need 3"));
    assert!(on_machines(&["127.0.0.1:10", "127.0.0.1:20"], Survive::Nothing, 2).is_ok());

    let mut spec = ClusterSpec::uniform(2, 1, 1, Survive::Nothing);
    spec.nodes[2].host = Some("r0-leader-1".into());
    assert!(spec.validate().unwrap_err().to_string().contains("both on the host r0-leader-1"));
}

#[test]
fn copies_share_a_zone_only_if_there_is_no_choice_and_move_apart_when_there_is_one() {
    let config = on_machines(&["a/x", "b/x", "c/x", "d/y", "e/y"], Survive::Node, 1).unwrap();
    assert_eq!(spread(&config), (3, 2));
    let in_third_zone = "f/z".parse::<Machine>().unwrap().node("r0", Role::Leader, 9);
    let (grown, _) = carry_out(&config, &[Edit::Add(in_third_zone)]);
    assert_eq!(spread(&grown), (3, 3));
    assert!((0..3).all(|number| (20..=21).contains(&load(&grown, &format!("r0-leader-{number}")))));
}

/// The time is printed and not asserted. See `journal/growth.md`.
#[test]
fn a_thousand_nodes_in_zones_are_placed_evenly_and_each_follower_needs_few_leaders() {
    let mut spec =
        ClusterSpec { shards: 4096, copies: 2, ..ClusterSpec::uniform(4, 40, 160, Survive::Region) };
    let zone = |id: usize| Some(format!("z{}", id % 200 / 10 % 4));
    spec.nodes.iter_mut().enumerate().for_each(|(id, node)| node.zone = zone(id));
    let first = Topology::new(spec).unwrap();
    let mut edits = new_region(&first, "r4", 40, 160);
    for (id, edit) in edits[1..].iter_mut().enumerate() {
        if let Edit::Add(node) = edit {
            node.zone = zone(id);
        }
    }
    let joining = first.edited(&edits).unwrap().unwrap();
    let began = std::time::Instant::now();
    let step = joining.next_step(&BTreeMap::new(), 32).unwrap();
    println!("one step took {:?}, and its config has {} bytes", began.elapsed(), step.encode().len());
    let grown = hand_over_slots(settle(step));

    for region in 0..5 {
        let local =
            |shard| Vec::from_iter(grown.group(shard).replicas().filter(|&it| grown.region_of(it) == region));
        let copies: Vec<_> = grown.shards().map(local).collect();
        assert!(copies.iter().all(|pair| grown.node(pair[0]).zone != grown.node(pair[1]).zone));
        for leader in grown.present_in(region, Role::Leader) {
            assert!((204..=205).contains(&copies.iter().filter(|pair| pair.contains(&leader)).count()));
        }
        for slots in grown.slot_owners(region).by_follower().into_values() {
            let leader_of = |slot| copies[usize::from(grown.shard_of_slot(slot))][0];
            assert!(BTreeSet::from_iter(slots.into_iter().flatten().map(leader_of)).len() <= 4);
        }
    }
}

#[test]
fn a_region_counts_as_added_once_its_config_has_been_sent_however_many_digits_its_round_trip_has() {
    let topology =
        Topology::new(ClusterSpec { shards: 2, ..ClusterSpec::uniform(1, 1, 1, Survive::Nothing) }).unwrap();
    let edits = [Edit::AddRegion("new".into(), vec![(0, 292.0 / 3.0)]), add_leader("new-leader", "new")];
    let sent = Topology::decode(&topology.edited(&edits).unwrap().unwrap().encode()).unwrap();
    assert!(sent.edited(&edits).unwrap().is_none());
}
