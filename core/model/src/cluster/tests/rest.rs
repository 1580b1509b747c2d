//! Under any lasting absence, the steps come to an end.

use super::*;
use crate::mix64;

/// Takes steps as the controller does, which forgets the arrival of a shard whose target has changed meanwhile.
#[track_caller]
fn come_to_rest(mut config: Topology, case: &str) -> Topology {
    let can_arrive = |config: &Topology, shard| {
        !config.lacks_voters(shard)
            && !config.placement(shard).awaited_copies().any(|node| config.upkeep().is_away(node))
    };
    for _ in 0..100 {
        let redirected = config.next_moves(&BTreeSet::new(), &BTreeMap::new(), 8);
        let arriving = config.moving().filter(|&shard| can_arrive(&config, shard));
        let arrivals = BTreeMap::from_iter(arriving.map(|shard| (shard, Default::default())));
        match redirected.or_else(|| config.next_moves(&BTreeSet::new(), &arrivals, 8)) {
            Some(next) => config = next,
            None => return config,
        }
    }
    let moving = Vec::from_iter(config.moving().map(|shard| config.group(shard)));
    panic!("the steps never end {case}: {moving:?}")
}

fn edited(config: Topology, edits: impl IntoIterator<Item = Edit>) -> Topology {
    config.edited(&Vec::from_iter(edits)).unwrap().unwrap_or(config)
}

#[test]
fn the_steps_end_whichever_leaders_are_away_and_their_votes_come_back_although_a_change_is_held() {
    for seed in 0..300u64 {
        let draw = |what: u64, below: usize| (mix64(seed << 16 | what) % below as u64) as usize;
        let survive = if draw(0, 4) == 0 { Survive::Node } else { Survive::Region };
        let (regions, copies) = (3 + draw(1, 4), 1 + draw(2, 3));
        let spec = ClusterSpec { shards: 12, copies, ..ClusterSpec::uniform(regions, 3, 1, survive) };
        let mut config = Topology::new(spec).unwrap();
        let is_absent = |&leader: &NodeId| {
            usize::from(config.region_of(leader)) == draw(3, regions + 1)
                || draw(10 + u64::from(leader), 12) == 0
        };
        let absent = BTreeSet::from_iter(config.staying_leaders().iter().copied().filter(is_absent));
        let case = format!("with seed {seed}, {survive:?}, {copies} copies and without {absent:?}");
        config = come_to_rest(edited(config, absent.iter().map(|&it| Edit::Away(it, 0))), &case);
        if draw(4, 2) == 0 {
            config = come_to_rest(edited(config, absent.iter().map(|&it| Edit::Overdue(it))), &case);
        }
        config = come_to_rest(edited(config, [Edit::Absentees(AbsenteeStep::Mute, absent.clone())]), &case);

        let back = absent.iter().map(|&it| Edit::Back(it));
        let edits = [Edit::Hold, Edit::Absentees(AbsenteeStep::Unmute, absent.clone())];
        config = come_to_rest(edited(config, edits.into_iter().chain(back)), &case);
        for voters in config.shards().map(|shard| &config.group(shard).voters) {
            let falls_with =
                |one, other| one == other || (survive == Survive::Region && config.distance(one, other) == 0);
            let survives = |&lost: &NodeId| is_majority(voters, |&voter| !falls_with(voter, lost));
            assert!(voters.iter().all(survives), "{voters:?} are too few {case}");
        }
    }
}

#[test]
fn a_held_change_of_what_is_survived_keeps_no_shard_from_its_votes_and_copies() {
    for (from, to) in [(Survive::Region, Survive::Node), (Survive::Node, Survive::Region)] {
        let spec = ClusterSpec { shards: 5, copies: 2, ..ClusterSpec::uniform(5, 3, 1, from) };
        let held = edited(Topology::new(spec).unwrap(), [Edit::Survive(to), Edit::Hold]);
        let dead = held.group(0).voters[1];
        let away = come_to_rest(edited(held, [Edit::Away(dead, 0)]), "while a leader is away");
        assert!(away.shards().all(|shard| away.group(shard).rank(dead).is_none()), "{from:?}");

        let config = come_to_rest(edited(away, [Edit::Overdue(dead)]), "while it is overdue");
        let is_live_neighbour = |&node: &NodeId| node != dead && config.distance(node, dead) == 0;
        let copies = |shard| config.group(shard).replicas().filter(is_live_neighbour).count();
        assert!(config.shards().all(|shard| copies(shard) == 2), "{from:?}");
    }
}

/// Their primaries wait, since the shards would survive no further failure at their targets.
#[test]
fn moves_that_copy_nothing_and_never_end_hold_up_no_repair() {
    let spec = ClusterSpec { shards: 24, ..ClusterSpec::uniform(3, 8, 1, Survive::Node) };
    let first = Topology::new(spec).unwrap();
    let lost = Vec::from_iter(first.present_in(2, Role::Leader).map(|it| Edit::Away(it, 0)));
    let step = |config: Topology| config.next_moves(&BTreeSet::new(), &BTreeMap::new(), 1).unwrap_or(config);
    let stuck = step(step(edited(edited(first, lost), [Edit::Survive(Survive::Region)])));
    let resting = Vec::from_iter(stuck.shards().filter(|&shard| !stuck.placement(shard).is_moving()));
    let dead = stuck.group(resting[0]).replicas().find(|&it| stuck.region_of(it) == 0).unwrap();
    let config = step(edited(stuck, [Edit::Away(dead, 0), Edit::Overdue(dead)]));
    let is_repaired =
        |&shard: &_| config.placement(shard).from.contains(&dead) && !config.group(shard).has(dead);
    assert!(resting.iter().any(is_repaired));
}
