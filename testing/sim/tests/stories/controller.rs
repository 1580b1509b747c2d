//! The leaders run the real controller, and nobody else changes the config unless the story says so.

use liana_model::cluster::{ClusterSpec, Edit, Group, Role, Survive, Topology};
use liana_model::{NodeId, ShardId};
use liana_sim::world::{Latencies, Setup};
use liana_sim::{Checked, Cluster, MS, SECOND};

use crate::fixtures::*;

fn start(spec: ClusterSpec) -> Checked<Cluster> {
    let mut setup = Setup { spec, ..three_regions() };
    setup.leader.runs_controller = true;
    let mut cluster = Cluster::ready(setup)?;
    cluster.clients.allow_failures();
    Ok(cluster)
}

fn one_region(leaders: usize, shards: u16, repair_after_seconds: Option<u32>) -> Checked<Cluster> {
    let mut spec = ClusterSpec { shards, ..ClusterSpec::uniform(1, leaders, 1, Survive::Node) };
    spec.controller.repair_after_seconds = repair_after_seconds;
    start(spec)
}

fn follower(cluster: &Cluster) -> NodeId {
    cluster.world.tier(Role::Follower)[0]
}

fn edit(cluster: &mut Cluster, edits: &[Edit]) -> Checked {
    let next = cluster.world.topology().edited(edits).unwrap().unwrap().encode();
    let reply = cluster.call(follower(cluster), |cluster, client| {
        cluster.clients.admin_command(client, &[b"CONFIG.SET", &next], &mut cluster.world)
    })?;
    assert_eq!(reply.code(), None);
    Ok(())
}

fn held_by(config: &Topology, leader: NodeId) -> Vec<ShardId> {
    config.shards().filter(|&shard| config.placement(shard).holders().any(|node| node == leader)).collect()
}

fn write_to_every_shard(cluster: &mut Cluster, data: &str) -> Checked {
    for shard in 0..cluster.world.topology().catalog_shard() {
        let id = cluster.ids_on(shard).next().unwrap();
        save(cluster, follower(cluster), put(id, data))?;
    }
    Ok(())
}

fn warnings(cluster: &Cluster) -> String {
    cluster.world.status(&cluster.world.nodes()).warnings.join("\n")
}

#[test]
fn a_learner_has_a_dead_voter_s_vote_within_a_minute_so_that_another_may_die() -> Checked {
    let mut cluster = start(ClusterSpec::uniform(4, 1, 1, Survive::Region))?;
    write_to_every_shard(&mut cluster, "before")?;
    cluster.world.destroy(NEAR.leader);
    cluster.run_for(45 * SECOND)?;
    cluster.world.destroy(FAR.leader);
    cluster.run_for(5 * SECOND)?;
    write_to_every_shard(&mut cluster, "after")
}

/// The leader is the first primary of its shard, which it became while it was recovering. The others change ranks without it.
#[test]
fn a_voter_that_was_only_cut_off_while_its_shard_moved_counts_as_soon_as_it_is_back() -> Checked {
    let mut cluster = start(ClusterSpec::uniform(3, 1, 1, Survive::Region))?;
    write_to_every_shard(&mut cluster, "before")?;
    cluster.world.isolate(&FAR.nodes());
    cluster.run_for(45 * SECOND)?;
    assert!(
        cluster.world.topology().upkeep().is_away(FAR.leader) && cluster.world.topology().has_moved_shards()
    );

    cluster.world.destroy(NEAR.leader);
    cluster.world.reconnect_all();
    cluster.run_for(4 * SECOND)?;
    write_to_every_shard(&mut cluster, "after")
}

#[test]
fn a_shard_that_survives_a_node_keeps_most_of_its_voters_at_home() -> Checked {
    let mut spec = ClusterSpec { shards: 4, ..ClusterSpec::uniform(3, 3, 1, Survive::Node) };
    spec.controller.repair_after_seconds = Some(5);
    let mut cluster = start(spec)?;
    for leader in [2, 1] {
        cluster.world.destroy(leader);
        cluster.run_for(20 * SECOND)?;
        write_to_every_shard(&mut cluster, &format!("without {leader}"))?;
    }
    let config = cluster.world.topology();
    let at_home = config.group(SHARD).voters.iter().filter(|&&voter| config.region_of(voter) == 0);
    assert_eq!((at_home.count(), config.home(SHARD)), (2, 0));
    Ok(())
}

#[test]
fn a_leader_that_was_only_cut_off_is_replaced_and_gets_its_share_back_when_it_returns() -> Checked {
    let mut cluster = one_region(4, 7, Some(5))?;
    write_to_every_shard(&mut cluster, "before")?;
    let primary = cluster.world.primary_of(7).unwrap();
    cluster.world.isolate(&[primary]);
    assert!(cluster.run_until(30 * SECOND, |it| held_by(it.world.topology(), primary).is_empty())?);
    write_to_every_shard(&mut cluster, "meanwhile")?;
    assert!(cluster.run_until(2 * SECOND, |it| warnings(it).contains("holds no replica"))?);

    cluster.world.heal()?;
    let has_share = |config: &Topology| held_by(config, primary).len() == 6 && !config.is_changing();
    assert!(cluster.run_until(60 * SECOND, |it| has_share(it.world.topology()))?);
    cluster.await_healthy()?;
    cluster.audit()
}

#[test]
fn nothing_is_copied_while_two_of_a_region_s_leaders_are_away() -> Checked {
    let mut cluster = one_region(8, 8, Some(5))?;
    let held = held_by(cluster.world.topology(), 1);
    [1, 4].into_iter().for_each(|leader| cluster.world.kill(leader));
    cluster.run_for(25 * SECOND)?;
    assert_eq!(held_by(cluster.world.topology(), 1), held);
    assert!(warnings(&cluster).contains("nothing is copied"));
    cluster.world.start(4)?;
    assert!(cluster.run_until(40 * SECOND, |it| held_by(it.world.topology(), 1).is_empty())?);
    Ok(())
}

#[test]
fn a_leader_is_removed_beside_another_that_is_dead() -> Checked {
    let mut cluster = one_region(8, 32, None)?;
    let (gone, away) = (5, 1);
    let held = held_by(cluster.world.topology(), away);
    [gone, away].into_iter().for_each(|leader| cluster.world.destroy(leader));
    cluster.run_for(4 * SECOND)?;
    edit(&mut cluster, &[Edit::Remove(gone)])?;
    for _ in 0..200 {
        cluster.run_for(100 * MS)?;
        assert_eq!(held_by(cluster.world.topology(), away), held);
    }
    assert!(held_by(cluster.world.topology(), gone).is_empty());
    write_to_every_shard(&mut cluster, "after")
}

#[test]
fn a_move_that_has_lost_its_majority_holds_up_no_other() -> Checked {
    let mut cluster = one_region(9, 9, None)?;
    let config = cluster.world.topology().clone();
    let catalog = config.group(config.catalog_shard());
    let stalled =
        config.shards().find(|&it| config.group(it).replicas().all(|node| !catalog.has(node))).unwrap();
    let voters = &config.group(stalled).voters;
    let leaving = (0..9).find(|&node| !voters.contains(&node) && catalog.voters[1] == node).unwrap();
    [voters[0], voters[2]].into_iter().for_each(|leader| cluster.world.destroy(leader));
    let shard_moves = Edit::Move { shard: stalled, from: voters[1], to: catalog.voters[0] };
    edit(&mut cluster, &[shard_moves, Edit::Remove(leaving), Edit::Resume(1)])?;
    assert!(cluster.run_until(25 * SECOND, |it| held_by(it.world.topology(), leaving).is_empty())?);
    assert!(cluster.world.topology().placement(stalled).is_moving());
    Ok(())
}

#[test]
fn a_shard_that_is_redirected_as_it_arrives_keeps_its_old_replica() -> Checked {
    let mut cluster = one_region(6, 1, None)?;
    let from = cluster.world.topology().group(SHARD).voters[2];
    edit(&mut cluster, &[Edit::Move { shard: SHARD, from, to: 4 }])?;
    let has_arrived = |it: &Cluster| {
        it.world.store(4).and_then(|stores| stores.replica(SHARD)).is_some_and(|it| it.members().arrived)
    };
    assert!(cluster.run_until(20 * SECOND, has_arrived)?);
    cluster.world.pause(5);
    edit(&mut cluster, &[Edit::Move { shard: SHARD, from: 4, to: 5 }])?;
    cluster.run_for(4 * SECOND)?;
    assert!(held_by(cluster.world.topology(), from).contains(&SHARD));
    Ok(())
}

/// Six shards cannot be even on four leaders, so every period ends with a search for better places.
#[test]
fn chance_differences_between_a_few_misses_do_not_swing_a_shard() -> Checked {
    let mut spec = ClusterSpec { shards: 5, ..ClusterSpec::uniform(1, 4, 1, Survive::Node) };
    spec.controller.balance_after_seconds = Some(5);
    let mut cluster = start(spec)?;
    let mut unread = Vec::from_iter((0..5).map(|shard| cluster.ids_on(shard)));
    let mut balancings = 0;
    for second in 0..150 {
        let before = cluster.world.topology().clone();
        for (shard, ids) in (0..).zip(&mut unread) {
            for id in ids.take((liana_model::mix64(5 * second + shard) % 13) as usize) {
                cluster.read(follower(&cluster), get(id))?;
            }
        }
        cluster.run_for(SECOND)?;
        balancings +=
            u32::from(second >= 30 && cluster.world.topology().upkeep().loads != before.upkeep().loads);
    }
    assert!(balancings <= 1, "shards moved in {balancings} of 20 periods");
    Ok(())
}

#[test]
fn a_leader_that_returns_gets_its_votes_back_while_a_change_is_held() -> Checked {
    let mut cluster = start(ClusterSpec::uniform(4, 1, 1, Survive::Region))?;
    let votes = |it: &Cluster| it.world.topology().group(SHARD).voters.contains(&NEAR.leader);
    edit(&mut cluster, &[Edit::Home(1, 2), Edit::Hold])?;
    cluster.world.kill(NEAR.leader);
    assert!(votes(&cluster) && cluster.run_until(60 * SECOND, |it| !votes(it))?);
    cluster.world.start(NEAR.leader)?;
    assert!(cluster.run_until(120 * SECOND, votes)?, "the defect: it has no vote");
    Ok(())
}

/// A leader dies while the controller cannot hear another. Returns how many of the dead one's shards are not repaired: those
/// that the unheard leader lacks, and those that it has.
fn unrepaired_beside_a_broken_link() -> Checked<(usize, usize)> {
    let mut cluster = one_region(6, 12, Some(8))?;
    let config = cluster.world.topology().clone();
    let catalog = config.group(config.catalog_shard());
    let dead = (0..6).find(|&node| !catalog.has(node)).unwrap();
    let moves = config.edited(&[Edit::Remove(dead)]).unwrap().unwrap().wanted_moves();
    let receives =
        |node| moves.iter().any(|(shard, target)| target.has(node) && !config.group(*shard).has(node));
    let unheard = (0..6).find(|&node| !catalog.has(node) && receives(node)).unwrap();

    cluster.world.block_packets(&[unheard], &catalog.voters[..1]);
    cluster.world.block_packets(&catalog.voters[..1], &[unheard]);
    cluster.world.destroy(dead);
    cluster.run_for(60 * SECOND)?;
    let left = held_by(cluster.world.topology(), dead);
    let on_unheard = left.iter().filter(|&&shard| config.group(shard).has(unheard)).count();
    Ok((left.len() - on_unheard, on_unheard))
}

#[test]
fn a_receiver_that_only_the_controller_cannot_hear_makes_no_mass_absence() -> Checked {
    assert_eq!(unrepaired_beside_a_broken_link()?.0, 0);
    Ok(())
}

#[test]
fn a_shard_whose_primary_the_controller_cannot_hear_is_repaired() -> Checked {
    assert_eq!(unrepaired_beside_a_broken_link()?.1, 0, "the defect: the dead leader is not replaced");
    Ok(())
}

fn two_regions_that_survive_a_node() -> Checked<Cluster> {
    let mut spec = ClusterSpec { shards: 6, ..ClusterSpec::uniform(2, 4, 1, Survive::Node) };
    spec.controller.repair_after_seconds = Some(5);
    start(spec)
}

fn lose_second_region(cluster: &mut Cluster, meanwhile: &[Edit]) -> Checked {
    let leaders = Vec::from_iter(cluster.world.topology().present_in(1, Role::Leader));
    leaders.iter().for_each(|&leader| cluster.world.kill(leader));
    if !meanwhile.is_empty() {
        edit(cluster, meanwhile)?;
    }
    assert!(cluster.run_until(40 * SECOND, |it| it.world.topology().upkeep().away.len() == leaders.len())?);
    Ok(())
}

#[test]
fn the_drain_of_a_dead_region_is_not_done() -> Checked {
    let mut cluster = two_regions_that_survive_a_node()?;
    lose_second_region(&mut cluster, &[])?;
    edit(&mut cluster, &[Edit::Drain(1)])?;
    cluster.run_for(5 * SECOND)?;
    let left = cluster.world.topology().wanted_moves();
    assert_eq!(Vec::from_iter(left.iter().map(|(shard, _)| *shard)), [1, 3, 5]);
    Ok(())
}

/// Whether a shard that was on its way to a region that has died is repaired, after these further edits.
fn is_repaired_after_a_move_to_a_dead_region(edits: &[Edit]) -> Checked<bool> {
    let mut cluster = two_regions_that_survive_a_node()?;
    let voter = cluster.world.topology().group(SHARD).voters[0];
    cluster.run_for(3 * SECOND)?;
    lose_second_region(&mut cluster, &[Edit::Home(SHARD, 1)])?;
    assert!(cluster.world.topology().placement(SHARD).is_moving());
    if !edits.is_empty() {
        edit(&mut cluster, edits)?;
    }
    cluster.world.destroy(voter);
    cluster.run_until(60 * SECOND, |it| !held_by(it.world.topology(), voter).contains(&SHARD))
}

#[test]
fn a_move_to_a_dead_region_can_be_called_back() -> Checked {
    assert!(is_repaired_after_a_move_to_a_dead_region(&[Edit::Home(SHARD, 0)])?);
    Ok(())
}

#[test]
fn a_shard_that_is_moving_to_a_dead_region_is_repaired_without_an_operator() -> Checked {
    assert!(is_repaired_after_a_move_to_a_dead_region(&[])?, "the defect: the dead voter is not replaced");
    Ok(())
}

#[test]
fn a_move_that_was_suspended_for_a_dead_region_is_made_when_that_returns() -> Checked {
    let mut cluster = two_regions_that_survive_a_node()?;
    write_to_every_shard(&mut cluster, "before")?;
    lose_second_region(&mut cluster, &[Edit::Home(SHARD, 1)])?;
    let rests_in = |region| {
        move |it: &Cluster| {
            let config = it.world.topology();
            config.primary_region(SHARD) == region && !config.placement(SHARD).is_moving()
        }
    };
    assert!(cluster.run_until(20 * SECOND, rests_in(0))?);
    cluster.run_for(10 * SECOND)?;
    let config = cluster.world.topology().clone();
    assert!(config.is_changing() && config.wanted_moves().iter().any(|(shard, _)| *shard == SHARD));
    cluster.run_for(20 * SECOND)?;
    assert_eq!(cluster.world.topology().epoch(), config.epoch());

    config.present_in(1, Role::Leader).try_for_each(|leader| cluster.world.start(leader))?;
    assert!(cluster.run_until(60 * SECOND, rests_in(1))?);
    cluster.await_healthy()?;
    cluster.audit()
}

/// The controller changes every few seconds, because its leader keeps being restarted.
fn restart_controllers(cluster: &mut Cluster, times: usize) -> Checked {
    let catalog = cluster.world.topology().catalog_shard();
    for _ in 0..times {
        assert!(cluster.run_until(5 * SECOND, |it| it.world.primary_of(catalog).is_some())?);
        let primary = cluster.world.primary_of(catalog).unwrap();
        cluster.world.kill(primary);
        cluster.run_for(2 * SECOND)?;
        cluster.world.start(primary)?;
        cluster.run_for(7 * SECOND)?;
    }
    Ok(())
}

#[test]
fn a_dead_leader_is_replaced_and_taken_back_although_no_controller_lasts_ten_seconds() -> Checked {
    let mut spec = ClusterSpec { shards: 6, copies: 2, ..ClusterSpec::uniform(3, 3, 1, Survive::Region) };
    spec.controller.repair_after_seconds = Some(40);
    let mut cluster = start(spec)?;
    let config = cluster.world.topology().clone();
    let dead =
        config.present_in(2, Role::Leader).find(|&it| !config.group(config.catalog_shard()).has(it)).unwrap();
    assert!(!held_by(&config, dead).is_empty());
    cluster.world.kill(dead);
    restart_controllers(&mut cluster, 6)?;
    assert!(cluster.world.topology().upkeep().is_away(dead));
    restart_controllers(&mut cluster, 5)?;
    assert!(held_by(cluster.world.topology(), dead).is_empty());
    cluster.world.start(dead)?;
    restart_controllers(&mut cluster, 3)?;
    assert!(!cluster.world.topology().upkeep().is_away(dead));
    Ok(())
}

#[test]
fn a_repair_goes_round_a_broken_link_between_a_primary_and_its_receiver() -> Checked {
    let mut cluster = one_region(6, 12, Some(8))?;
    let config = cluster.world.topology().clone();
    let catalog = config.group(config.catalog_shard());
    let dead = (0..6).find(|&node| !catalog.has(node)).unwrap();
    let moves = config.edited(&[Edit::Remove(dead)]).unwrap().unwrap().wanted_moves();
    let link = |(shard, target): &(ShardId, Group)| {
        let present = Some(config.group(*shard)).filter(|it| it.has(dead))?;
        Some([present.replicas().find(|&it| it != dead)?, target.replicas().find(|&it| !present.has(it))?])
    };
    let [primary, receiver] =
        moves.iter().filter_map(link).find(|it| !it.contains(&catalog.voters[0])).unwrap();
    cluster.world.block_packets(&[primary], &[receiver]);
    cluster.world.block_packets(&[receiver], &[primary]);
    cluster.world.destroy(dead);
    assert!(cluster.run_until(60 * SECOND, |it| held_by(it.world.topology(), dead).is_empty())?);
    Ok(())
}

#[test]
fn a_leader_whose_disk_hangs_is_replaced_and_one_whose_disk_is_slow_is_not() -> Checked {
    let usual = three_regions().latencies;
    let disks = [
        (Latencies { sync: 65 * SECOND, ..usual }, true),
        (Latencies { read: 30 * SECOND, ..usual }, true),
        (Latencies { sync: 1400 * MS, ..usual }, false),
    ];
    for (latencies, is_replaced) in disks {
        let mut cluster = one_region(4, 7, Some(10))?;
        write_to_every_shard(&mut cluster, "before")?;
        cluster.world.set_latencies(3, latencies);
        cluster.run_for(45 * SECOND)?;
        assert_eq!(held_by(cluster.world.topology(), 3).is_empty(), is_replaced, "{latencies:?}");
    }
    Ok(())
}

#[test]
fn a_drain_passes_over_the_nearest_region_if_that_is_full_or_dead() -> Checked {
    for is_dead in [false, true] {
        let mut cluster = start(ClusterSpec { shards: 3, ..ClusterSpec::uniform(3, 3, 1, Survive::Node) })?;
        let config = cluster.world.topology().clone();
        let [nearest, other] = [0, 1].map(|rank| config.region_of(config.group(SHARD).learners[rank]));
        for leader in config.present_in(nearest, Role::Leader) {
            match is_dead {
                true => cluster.world.kill(leader),
                false => cluster.world.set_disk_is_nearly_full(leader, true),
            }
        }
        cluster.run_for(3 * SECOND)?;
        edit(&mut cluster, &[Edit::Drain(0)])?;
        cluster.run_for(50 * SECOND)?;
        let primary = cluster.world.primary_of(SHARD).unwrap();
        assert_eq!(config.region_of(primary), other);
    }
    Ok(())
}

/// Every shard's log is too short for a new replica, and the first region's `room` is too little for one. Two moves are under
/// way at a time. The controller knows no shard's size, so it takes any room for enough.
fn second_copies_that_do_not_fit(room: u64) -> Checked<Cluster> {
    let mut spec = ClusterSpec { shards: 9, ..ClusterSpec::uniform(3, 4, 1, Survive::Node) };
    spec.controller.repair_after_seconds = Some(5);
    let mut setup = Setup { spec, ..three_regions() };
    (setup.leader.runs_controller, setup.leader.store.log_entries) = (true, 4);
    let mut cluster = Cluster::ready(setup)?;
    cluster.clients.allow_failures();
    (0..12).try_for_each(|round| write_to_every_shard(&mut cluster, &format!("round {round}")))?;
    for leader in cluster.world.topology().clone().present_in(0, Role::Leader) {
        cluster.world.set_room_on_disk(leader, room);
    }
    edit(&mut cluster, &[Edit::Copies(2), Edit::Resume(2)])?;
    cluster.run_for(20 * SECOND)?;
    let problems = cluster.world.status(&cluster.world.nodes()).problems.join("\n");
    assert!(problems.contains("some replicas wait for room"), "{problems}");
    Ok(cluster)
}

#[test]
fn copies_that_do_not_fit_wait_until_there_is_room_or_the_change_is_taken_back() -> Checked {
    for is_taken_back in [false, true] {
        let mut cluster = second_copies_that_do_not_fit(0)?;
        write_to_every_shard(&mut cluster, "meanwhile")?;
        if is_taken_back {
            edit(&mut cluster, &[Edit::Copies(1)])?;
        } else {
            for leader in cluster.world.topology().clone().present_in(0, Role::Leader) {
                cluster.world.set_room_on_disk(leader, 1 << 30);
            }
        }
        assert!(cluster.run_until(60 * SECOND, |it| !it.world.topology().is_changing())?);
        cluster.await_healthy()?;
        cluster.audit()?;
    }
    Ok(())
}

#[test]
fn a_repair_goes_by_the_room_that_the_leaders_have_now() -> Checked {
    let mut cluster = one_region(4, 8, Some(5))?;
    let leaders = cluster.world.tier(Role::Leader).to_vec();
    leaders.iter().for_each(|&leader| cluster.world.set_room_on_disk(leader, 0));
    let held = held_by(cluster.world.topology(), leaders[3]);
    cluster.world.destroy(leaders[3]);
    cluster.run_for(30 * SECOND)?;
    assert!(held.iter().all(|&shard| cluster.world.topology().group(shard).has(leaders[3])));
    leaders[..3].iter().for_each(|&leader| cluster.world.set_room_on_disk(leader, 1 << 30));
    assert!(cluster.run_until(60 * SECOND, |it| held_by(it.world.topology(), leaders[3]).is_empty())?);
    write_to_every_shard(&mut cluster, "after")?;
    cluster.audit()
}

#[test]
#[ignore = "a known issue"]
fn a_copy_that_turns_out_not_to_fit_goes_to_a_leader_with_room() -> Checked {
    let mut cluster = second_copies_that_do_not_fit(100)?;
    let config = cluster.world.topology().clone();
    let receiver = *config.upkeep().full.first().unwrap();
    for leader in config.present_in(0, Role::Leader).filter(|&leader| leader != receiver) {
        cluster.world.set_room_on_disk(leader, 1 << 30);
    }
    let has_ended = cluster.run_until(120 * SECOND, |it| it.world.topology().moving().next().is_none())?;
    assert!(has_ended, "the defect: a copy waits for room although other leaders have some");
    Ok(())
}

/// With a little room, only the leaders that have refused a copy count as full.
#[test]
#[ignore = "a known issue"]
fn copies_that_do_not_fit_are_taken_back_although_some_leaders_seem_to_have_room() -> Checked {
    let mut cluster = second_copies_that_do_not_fit(100)?;
    write_to_every_shard(&mut cluster, "meanwhile")?;
    edit(&mut cluster, &[Edit::Copies(1)])?;
    let has_ended = cluster.run_until(60 * SECOND, |it| !it.world.topology().is_changing())?;
    assert!(has_ended, "the defect: a copy waits for room after the change has been taken back");
    cluster.await_healthy()?;
    cluster.audit()
}

#[test]
fn copies_that_do_not_fit_hold_up_no_repair() -> Checked {
    let mut cluster = second_copies_that_do_not_fit(100)?;
    // A move that awaits the dead leader would give up its turn anyway.
    let config = cluster.world.topology().clone();
    let is_awaited =
        |leader| config.moving().any(|it| config.placement(it).awaited_copies().any(|it| it == leader));
    let dead = config.present_in(1, Role::Leader).find(|&leader| !is_awaited(leader)).unwrap();
    cluster.world.destroy(dead);
    let is_replaced = |config: &Topology| config.shards().all(|shard| !config.group(shard).has(dead));
    assert!(cluster.run_until(60 * SECOND, |it| is_replaced(it.world.topology()))?);
    write_to_every_shard(&mut cluster, "after")
}

#[test]
fn a_leader_that_dies_while_three_voters_become_five_is_repaired() -> Checked {
    for delay in [0, 600 * MS, 1200 * MS] {
        let mut spec = ClusterSpec { shards: 9, ..ClusterSpec::uniform(3, 3, 1, Survive::Region) };
        spec.controller.repair_after_seconds = Some(5);
        let mut cluster = start(spec)?;
        write_to_every_shard(&mut cluster, "before")?;
        let dead = cluster.world.topology().group(SHARD).voters[2];
        edit(&mut cluster, &[Edit::Copies(2)])?;
        cluster.run_for(delay)?;
        cluster.world.destroy(dead);
        let is_repaired = |config: &Topology| held_by(config, dead).is_empty() && !config.is_changing();
        assert!(cluster.run_until(60 * SECOND, |it| is_repaired(it.world.topology()))?, "after {delay} us");
        cluster.world.destroy(cluster.world.topology().group(SHARD).voters[1]);
        cluster.run_for(5 * SECOND)?;
        write_to_every_shard(&mut cluster, "after")?;
    }
    Ok(())
}

/// With one copy in each of five regions, every region must vote, and so must the one that is lost.
#[test]
fn a_change_that_gives_a_vote_to_a_lost_region_holds_up_no_repair() -> Checked {
    let mut spec = ClusterSpec { shards: 10, copies: 2, ..ClusterSpec::uniform(5, 3, 1, Survive::Region) };
    spec.controller.repair_after_seconds = Some(5);
    let mut cluster = start(spec)?;
    cluster.world.region(2).into_iter().for_each(|node| cluster.world.destroy(node));
    cluster.run_for(15 * SECOND)?;
    edit(&mut cluster, &[Edit::Copies(1), Edit::Resume(2)])?;
    cluster.run_for(5 * SECOND)?;
    let dead = cluster.world.topology().group(1).voters[0];
    cluster.world.destroy(dead);
    let is_repaired = |config: &Topology| held_by(config, dead).is_empty() && !config.is_changing();
    assert!(cluster.run_until(60 * SECOND, |it| is_repaired(it.world.topology()))?);
    write_to_every_shard(&mut cluster, "after")
}

#[test]
fn a_leader_is_repaired_beside_a_lost_region_and_the_config_then_rests() -> Checked {
    let mut spec = ClusterSpec { shards: 48, copies: 2, ..ClusterSpec::uniform(5, 3, 1, Survive::Region) };
    spec.controller.repair_after_seconds = Some(5);
    let mut cluster = start(spec)?;
    cluster.world.region(2).into_iter().for_each(|node| cluster.world.destroy(node));
    cluster.run_for(20 * SECOND)?;
    let dead = cluster.world.tier(Role::Leader)[1];
    cluster.world.destroy(dead);
    let is_repaired = |config: &Topology| held_by(config, dead).is_empty() && !config.is_changing();
    assert!(cluster.run_until(60 * SECOND, |it| is_repaired(it.world.topology()))?);
    let epoch = cluster.world.topology().epoch();
    cluster.run_for(10 * SECOND)?;
    assert_eq!(cluster.world.topology().epoch(), epoch);
    Ok(())
}

#[test]
fn the_config_comes_to_rest_in_five_regions_whoever_fails_during_a_change() -> Checked {
    (0..3).try_for_each(|seed| liana_sim::simulate_fleet(seed, false).map(drop))
}
