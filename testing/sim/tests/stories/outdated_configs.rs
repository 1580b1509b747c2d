//! Nodes that have missed a change of the cluster, or have forgotten it with their disks.

use liana_model::cluster::{ClusterSpec, Edit, Role, Survive, TERMS_PER_ERA, Topology};
use liana_model::recovery::{CopyNumber, CopyReport, CopyState};
use liana_model::{Id, NodeId, RegionId, ShardId};
use liana_protocol::peer::Health;
use liana_sim::clients::FeedRead;
use liana_sim::world::{Proofs, Setup};
use liana_sim::{Checked, Cluster, MS, SECOND, Stage, add_node};
use liana_store::engine::MemoryEngine;

use crate::damage_fixtures::*;
use crate::fixtures::*;

#[test]
fn a_region_that_was_retired_while_it_was_cut_off_learns_so_within_five_seconds_of_the_heal() -> Checked {
    let (mut cluster, _) = start_cluster(Setup::standard(4, Survive::Region))?;
    cluster.world.isolate(&FAR.nodes());
    reconfigure(&mut cluster, &[Edit::RetireRegion(2)], 60 * SECOND)?;
    assert!(FAR.nodes().iter().all(|&node| cluster.world.topology().is_removed(node)));

    cluster.world.heal()?;
    cluster.run_for(5 * SECOND)?;
    assert!(FAR.nodes().iter().all(|&node| cluster.world.config_at(node).unwrap().is_removed(node)));
    Ok(())
}

/// A real process takes up to five seconds to stop, and the simulated one never does.
#[test]
fn a_follower_that_has_learned_of_its_removal_refuses_reads_that_its_cache_could_answer() -> Checked {
    let (mut cluster, id) = start_cluster(Setup::standard(4, Survive::Region))?;
    save(&mut cluster, HOME.follower, put(id, "old"))?;
    assert_eq!(data_or_error(cluster.read(FAR.follower, get_fresh(id))?), "old");
    cluster.world.isolate(&FAR.nodes());
    reconfigure(&mut cluster, &[Edit::RetireRegion(2)], 60 * SECOND)?;
    save(&mut cluster, HOME.follower, put(id, "new"))?;

    cluster.world.heal()?;
    cluster.run_for(5 * SECOND)?;
    let answer = data_or_error(cluster.read(FAR.follower, get(id))?);
    assert!(answer.starts_with("UNAVAILABLE"), "{answer}");
    Ok(())
}

#[test]
fn an_empty_leader_whose_cluster_file_names_none_of_its_peers_is_rebuilt_by_them() -> Checked {
    let (mut cluster, id) = start_cluster(three_regions())?;
    save(&mut cluster, HOME.follower, put(id, "kept"))?;
    for (region, old) in [(1, NEAR.leader), (2, FAR.leader)] {
        let add = add_node(cluster.world.topology(), region, Role::Leader);
        reconfigure(&mut cluster, &[add, Edit::Remove(old)], 30 * SECOND)?;
        cluster.world.destroy(old);
    }
    cluster.world.swap_disk(HOME.leader, Default::default());
    cluster.world.start(HOME.leader)?;
    cluster.await_healthy()?;
    assert_eq!(data_or_error(cluster.read(HOME.follower, get_fresh(id))?), "kept");
    Ok(())
}

/// The whole machines are restored, so the leaders' files are as old as their disks.
#[test]
fn former_voters_of_one_region_hear_of_the_move_before_they_elect_a_primary_from_old_disks() -> Checked {
    let mut setup = Setup::standard(3, Survive::Node);
    setup.spec.rtt_ms =
        (0..3).map(|from| (0..3).map(|to| if from == to { 0.0 } else { 200.0 }).collect()).collect();
    let (mut cluster, id) = start_cluster(setup)?;
    let former_voters = cluster.world.topology().group(SHARD).voters.clone();
    let follower = *cluster.world.tier(Role::Follower).last().unwrap();
    let old_disks: Vec<_> = former_voters.iter().map(|&node| (node, cluster.world.back_up(node))).collect();
    reconfigure(&mut cluster, &[Edit::Survive(Survive::Region)], 60 * SECOND)?;
    save(&mut cluster, follower, put(id, "new"))?;

    old_disks.into_iter().for_each(|(node, disk)| cluster.world.swap_disk(node, disk));
    former_voters.iter().try_for_each(|&node| cluster.world.start(node))?;
    cluster.await_healthy()?;
    assert_eq!(data_or_error(cluster.read(follower, get_fresh(id))?), "new");
    Ok(())
}

#[test]
fn voters_whose_disks_all_lack_the_move_in_their_records_report_a_loss_and_can_be_recovered() -> Checked {
    let (mut cluster, id) = start_cluster(three_regions())?;
    save(&mut cluster, HOME.follower, put(id, "old"))?;
    cluster.run_for(SECOND)?;
    let old_disks = back_up(&cluster, &VOTERS);
    reconfigure(&mut cluster, &[Edit::Drain(0)], 30 * SECOND)?;
    cluster.world.renew_cluster_files();

    restore_old_disks(&mut cluster, old_disks)?;
    restart_followers(&mut cluster)?;
    assert_refuses(&mut cluster, id)?;
    recover_all(&mut cluster, HOME.leader, CopyState::Live)?;
    save(&mut cluster, HOME.follower, put(id, "recovered"))
}

/// Makes the cluster survive more, restores the former voters' whole machines, and cuts their followers and them off.
fn restore_former_voters_in_a_partition(setup: Setup, survive: Survive) -> Checked {
    let (mut cluster, id) = start_cluster(setup)?;
    let former_voters = cluster.world.topology().group(SHARD).voters.clone();
    let followers = cluster.world.tier(Role::Follower);
    let (inside, outside) = (followers[0], followers[followers.len() - 1]);
    let old_disks = back_up(&cluster, &former_voters);
    let old_file = cluster.world.topology().clone();
    reconfigure(&mut cluster, &[Edit::Survive(survive)], 60 * SECOND)?;
    save(&mut cluster, outside, put(id, "new"))?;

    cluster.clients.allow_failures();
    cluster.world.isolate(&[&former_voters[..], &[inside]].concat());
    cluster.world.kill(inside);
    cluster.world.restore_cluster_file(inside, old_file);
    restore_old_disks(&mut cluster, old_disks)?;
    cluster.world.start(inside)?;
    cluster.run_for(30 * SECOND)?;
    assert_eq!(data_or_error(cluster.write(inside, put(id, "on a fork"))?), "UNAVAILABLE");

    cluster.world.heal()?;
    cluster.await_healthy()?;
    assert_eq!(data_or_error(cluster.read(inside, get_fresh(id))?), "new");
    Ok(())
}

#[test]
fn a_region_that_is_restored_from_before_a_move_takes_no_writes_while_it_is_cut_off() -> Checked {
    restore_former_voters_in_a_partition(Setup::standard(3, Survive::Node), Survive::Region)
}

#[test]
fn a_former_sole_voter_that_is_restored_takes_no_writes_until_it_hears_another_leader() -> Checked {
    let mut setup = Setup::standard(1, Survive::Nothing);
    setup.spec = ClusterSpec { shards: 3, ..ClusterSpec::uniform(1, 3, 2, Survive::Nothing) };
    restore_former_voters_in_a_partition(setup, Survive::Node)
}

#[test]
fn voters_that_restart_while_their_region_is_cut_off_answer_reads_and_take_writes_once_it_is_back() -> Checked
{
    let (mut cluster, id) = start_cluster(Setup::standard(3, Survive::Node))?;
    let voters = cluster.world.topology().group(SHARD).voters.clone();
    let follower = cluster.world.tier(Role::Follower)[0];
    save(&mut cluster, follower, put(id, "kept"))?;
    cluster.run_for(SECOND)?;

    cluster.clients.allow_failures();
    cluster.world.isolate(&cluster.world.region(0));
    voters.iter().for_each(|&voter| cluster.world.cut_power(voter));
    voters.iter().try_for_each(|&voter| cluster.world.start(voter))?;
    cluster.run_for(5 * SECOND)?;
    assert_eq!(data_or_error(cluster.read(follower, get(id))?), "kept");

    cluster.world.heal()?;
    cluster.run_for(3 * SECOND)?;
    save(&mut cluster, follower, put(id, "after the heal"))
}

#[test]
fn a_region_that_is_cut_off_takes_writes_within_five_seconds_of_losing_each_voter_in_turn() -> Checked {
    let (mut cluster, id) = start_cluster(Setup::standard(3, Survive::Node))?;
    let follower = cluster.world.tier(Role::Follower)[0];
    cluster.clients.allow_failures();
    cluster.world.isolate(&cluster.world.region(0));
    for voter in cluster.world.topology().group(SHARD).voters.repeat(2) {
        cluster.world.cut_power(voter);
        cluster.run_for(4 * SECOND)?;
        let data = cluster.world.now().to_string();
        save(&mut cluster, follower, put(id, &data))?;
        cluster.world.start(voter)?;
        cluster.run_for(3 * SECOND)?;
        assert_eq!(data_or_error(cluster.read(follower, get_fresh(id))?), data);
    }
    Ok(())
}

/// The restored machines know of no other region, so nothing can keep them from forking while they are cut off.
fn fork_former_voters(has_write: bool) -> Checked {
    for (survive, terms) in [(Survive::Nothing, 1), (Survive::Node, 1), (Survive::Node, 4)] {
        let mut setup = Setup::standard(1, survive);
        setup.spec = ClusterSpec { shards: 3, planned_regions: Some(3), ..setup.spec };
        let (mut cluster, id) = start_cluster(setup)?;
        let (region, former_voters) = (cluster.world.region(0), cluster.world.tier(Role::Leader));
        let inside = cluster.world.tier(Role::Follower)[0];
        let old_disks = back_up(&cluster, &former_voters);
        let old_file = cluster.world.topology().clone();
        grow_to_three_regions(&mut cluster)?;
        let outside = *cluster.world.tier(Role::Follower).last().unwrap();
        save(&mut cluster, outside, put(id, "new"))?;

        cluster.clients.allow_failures();
        cluster.world.isolate(&region);
        restore_old_disks(&mut cluster, old_disks)?;
        cluster.world.kill(inside);
        cluster.world.restore_cluster_file(inside, old_file);
        for _ in 0..terms {
            region.iter().for_each(|&node| cluster.world.kill(node));
            region.iter().try_for_each(|&node| cluster.world.start(node))?;
            cluster.run_for(5 * SECOND)?;
        }
        if has_write {
            save(&mut cluster, inside, put(id, "on a fork"))?;
            assert_eq!(data_or_error(cluster.read(inside, get(id))?), "on a fork");
        } else {
            assert_eq!(cluster.read(inside, get_fresh(id))?.code(), None);
        }

        cluster.world.heal()?;
        if has_write {
            recover_present_branch(&mut cluster, id)?;
        }
        for _ in 0..10 {
            assert_eq!(data_or_error(cluster.read(outside, get_fresh(id))?), "new");
            cluster.run_for(300 * MS)?;
        }
        assert_eq!(data_or_error(cluster.read(inside, get(id))?), "new");
        // The quarantined copies must not become evidence of a loss after a restart either.
        former_voters.iter().for_each(|&node| cluster.world.kill(node));
        cluster.world.heal()?;
        cluster.await_healthy()?;
        save(&mut cluster, inside, put(id, "after the fork"))?;
        let state = if has_write { CopyState::Superseded } else { CopyState::Damaged };
        assert!(former_voters.iter().all(|&node| find_copy(&cluster, node, SHARD, state).is_some()));
    }
    Ok(())
}

#[test]
fn a_fork_without_a_write_is_quarantined_and_does_not_stop_the_present_voters() -> Checked {
    fork_former_voters(false)
}

#[test]
fn a_fork_with_a_write_stops_the_shard_until_it_is_recovered() -> Checked {
    fork_former_voters(true)
}

/// Demands that the shard refuses, and that an operator is shown both branches. Returns a copy of the present one and of the fork.
fn list_branches(cluster: &mut Cluster, id: Id) -> Checked<[(NodeId, CopyNumber); 2]> {
    assert_refuses(cluster, id)?;
    let config = cluster.world.topology();
    let copies = cluster.list_copies(SHARD, &cluster.world.nodes())?;
    Ok([true, false].map(|is_present| {
        let has_moved = |copy: &CopyReport| copy.position.entry >= config.placement(SHARD).arrived;
        let branch =
            copies.iter().filter(|(_, copy)| copy.position.version > 0 && has_moved(copy) == is_present);
        let (node, copy) = branch.max_by_key(|(_, copy)| copy.last_entry).expect("the branch is listed");
        (*node, copy.number)
    }))
}

/// Demands a refusal, and then service once an operator has given up the fork's writes.
fn recover_present_branch(cluster: &mut Cluster, id: Id) -> Checked {
    let [present, _] = list_branches(cluster, id)?;
    cluster.recover(SHARD, present, &cluster.world.nodes())?;
    cluster.await_healthy()
}

fn grow_to_three_regions(cluster: &mut Cluster) -> Checked {
    for stage in [Stage::AddRegion(1, 10), Stage::AddRegion(2, 10), Stage::Survive(Survive::Region)] {
        reconfigure(cluster, &stage.edits(cluster.world.topology()), 30 * SECOND)?;
    }
    assert_eq!(cluster.world.topology().spec().survive, Survive::Region);
    cluster.await_healthy()
}

/// Makes the change, restores the whole machines of all but the `spared` nodes, and cuts them off from those.
fn restore_all_but(spared: &[NodeId], setup: Setup, edits: &[Edit]) -> Checked {
    let (mut cluster, id) = start_cluster(setup)?;
    let restored = cluster.world.others(spared);
    let follower = cluster.world.tier(Role::Follower)[0];
    let (old_disks, old_file) = (back_up(&cluster, &restored), cluster.world.topology().clone());
    reconfigure(&mut cluster, edits, 60 * SECOND)?;
    assert!(cluster.world.topology().group(SHARD).voters.iter().any(|voter| spared.contains(voter)));
    save(&mut cluster, follower, put(id, "new"))?;

    cluster.clients.allow_failures();
    cluster.world.isolate(&restored);
    for &node in &restored {
        cluster.world.kill(node);
        cluster.world.restore_cluster_file(node, old_file.clone());
    }
    restore_old_disks(&mut cluster, old_disks)?;
    let has_forked =
        |cluster: &Cluster| restored.iter().any(|&node| cluster.health(node, SHARD) == Some(Health::Current));
    assert!(!cluster.run_until(10 * SECOND, has_forked)?, "the defect: the former voters commit");
    assert!(
        cluster.write(follower, put(id, "on a fork"))?.code().is_some(),
        "the defect: a fork takes writes"
    );

    cluster.world.heal()?;
    cluster.run_for(5 * SECOND)?;
    assert_eq!(data_or_error(cluster.read(follower, get_fresh(id))?), "new");
    Ok(())
}

fn nodes_in(regions: &[RegionId], setup: &Setup) -> Vec<NodeId> {
    let config = Topology::new(setup.spec.clone()).expect("the file is valid");
    (0..config.nodes().len() as NodeId).filter(|&node| regions.contains(&config.region_of(node))).collect()
}

#[test]
fn two_regions_that_are_restored_together_take_no_writes_while_they_are_cut_off() -> Checked {
    let setup = Setup::standard(3, Survive::Node);
    restore_all_but(&nodes_in(&[2], &setup), setup, &[Edit::Drain(0), Edit::Drain(1)])
}

#[test]
fn former_voters_take_no_writes_although_they_hear_an_outdated_leader_of_every_region() -> Checked {
    let setup = Setup::standard(3, Survive::Node);
    restore_all_but(&nodes_in(&[2], &setup)[1..3], setup, &[Edit::Drain(0), Edit::Drain(1)])
}

#[test]
fn former_voters_of_three_regions_that_are_restored_together_take_no_writes() -> Checked {
    let mut setup = Setup::standard(3, Survive::Region);
    setup.spec = ClusterSpec { shards: 3, ..ClusterSpec::uniform(3, 2, 1, Survive::Region) };
    let config = Topology::new(setup.spec.clone()).expect("the file is valid");
    let voters = &config.group(SHARD).voters;
    let leaders = (0..3).flat_map(|region| config.present_in(region, Role::Leader));
    let spared: Vec<_> = leaders.filter(|leader| !voters.contains(leader)).collect();
    restore_all_but(&spared, setup, &Vec::from_iter(voters.iter().copied().map(Edit::Remove)))
}

#[test]
fn a_former_sole_voter_that_knows_of_only_one_other_leader_waits_for_it() -> Checked {
    let setup = Setup::standard(2, Survive::Nothing);
    restore_all_but(&nodes_in(&[1], &setup), setup, &[Edit::Drain(0)])
}

#[test]
fn rebooted_voters_wait_for_a_leader_that_is_leaving_until_it_is_excused() -> Checked {
    let (mut cluster, id) =
        start_cluster(Setup { proofs: Proofs::None, ..Setup::standard(3, Survive::Node) })?;
    let config = cluster.world.topology().clone();
    let (dead, follower) = (cluster.world.region(2)[0], cluster.world.tier(Role::Follower)[0]);
    cluster.clients.allow_failures();
    cluster.world.destroy(dead);
    let replace = [add_node(&config, 2, Role::Leader), Edit::Remove(dead)];
    reconfigure(&mut cluster, &replace, 300 * MS)?;
    assert!(cluster.world.topology().changes().leaving.contains(&dead));

    let voters = &config.group(SHARD).voters;
    voters.iter().for_each(|&voter| cluster.world.kill(voter));
    voters.iter().try_for_each(|&voter| cluster.world.start(voter))?;
    cluster.run_for(10 * SECOND)?;
    assert_eq!(data_or_error(cluster.write(follower, put(id, "refused"))?), "UNAVAILABLE");
    assert_eq!(cluster.world.excuse(dead)?, Ok(()));
    cluster.run_for(4 * SECOND)?;
    save(&mut cluster, follower, put(id, "saved"))
}

/// A sole voter that has added a leader, which does not run.
fn add_absent_leader() -> Checked<(Cluster, Id, NodeId)> {
    let (mut cluster, id) = start_cluster(one_region(Survive::Nothing))?;
    let first = cluster.world.topology().clone();
    let absent = first.nodes().len() as NodeId;
    cluster.clients.allow_failures();
    reconfigure(&mut cluster, &[add_node(&first, 0, Role::Leader)], 100 * MS)?;
    cluster.world.swap_disk(absent, Default::default());
    Ok((cluster, id, absent))
}

#[test]
fn a_voter_that_restarts_before_a_new_leader_runs_answers_reads_and_takes_writes_once_it_does() -> Checked {
    let (mut cluster, id, absent) = add_absent_leader()?;
    save(&mut cluster, HOME.follower, put(id, "kept"))?;
    HOME.nodes().into_iter().for_each(|node| cluster.world.kill(node));
    HOME.nodes().into_iter().try_for_each(|node| cluster.world.start(node))?;
    cluster.run_for(5 * SECOND)?;
    assert_eq!(data_or_error(cluster.read(HOME.follower, get(id))?), "kept");

    cluster.world.start(absent)?;
    cluster.run_for(3 * SECOND)?;
    save(&mut cluster, HOME.follower, put(id, "saved"))
}

#[test]
fn a_leader_that_does_not_start_can_be_removed_although_shards_are_moving_to_it() -> Checked {
    let (mut cluster, id, absent) = add_absent_leader()?;
    reconfigure(&mut cluster, &[], 5 * SECOND)?;
    assert!(cluster.world.topology().moving().count() > 0);
    reconfigure(&mut cluster, &[Edit::Remove(absent)], 10 * SECOND)?;
    assert!(cluster.world.topology().is_removed(absent));

    cluster.world.kill(HOME.leader);
    cluster.world.start(HOME.leader)?;
    cluster.run_for(4 * SECOND)?;
    save(&mut cluster, HOME.follower, put(id, "saved"))
}

/// The restored config names the new leader, which had no shard yet.
#[test]
fn a_former_voter_waits_for_a_leader_that_was_joining_when_its_machine_was_copied() -> Checked {
    let (mut cluster, _) = start_cluster(one_region(Survive::Nothing))?;
    let first = cluster.world.topology().clone();
    let (old, new) = (cluster.world.tier(Role::Leader)[0], first.nodes().len() as NodeId);
    cluster.clients.allow_failures();
    reconfigure(&mut cluster, &[add_node(&first, 0, Role::Leader)], 100 * MS)?;
    let (old_disks, old_file) = (back_up(&cluster, &[old]), cluster.world.topology().clone());
    assert!(old_file.nodes().len() > first.nodes().len() && !old_file.has_moved_shards());
    reconfigure(&mut cluster, &[], 60 * SECOND)?;
    let config = cluster.world.topology().clone();
    let moved =
        config.shards().find(|&shard| config.group(shard).voters == [new]).expect("a shard has moved");

    cluster.world.isolate(&[old]);
    cluster.world.kill(old);
    cluster.world.restore_cluster_file(old, old_file);
    restore_old_disks(&mut cluster, old_disks)?;
    let has_forked = |cluster: &Cluster| cluster.health(old, moved) == Some(Health::Current);
    let outcome = cluster.run_until(10 * SECOND, has_forked);
    assert!(matches!(outcome, Ok(false)), "the defect: the former voter commits: {outcome:?}");
    Ok(())
}

type Disks = Vec<(NodeId, MemoryEngine)>;

fn one_region(survive: Survive) -> Setup {
    let mut setup = Setup::standard(1, survive);
    setup.spec = ClusterSpec { shards: 3, planned_regions: Some(3), ..setup.spec };
    setup
}

/// A cluster of one region that has grown to three, the first leaders' disks from before that, and an id.
fn grown_from(survive: Survive) -> Checked<(Cluster, Disks, Id)> {
    grown(one_region(survive))
}

fn grown(setup: Setup) -> Checked<(Cluster, Disks, Id)> {
    let (mut cluster, id) = start_cluster(setup)?;
    let old_disks = back_up(&cluster, &cluster.world.tier(Role::Leader));
    grow_to_three_regions(&mut cluster)?;
    cluster.clients.allow_failures();
    Ok((cluster, old_disks, id))
}

#[test]
fn a_former_sole_voter_that_knows_of_no_outsider_hears_of_the_move_before_it_elects_itself() -> Checked {
    // The wait for its follower takes about as long as the shorter cut, and would hide that it does not listen.
    for (waits_for_follower, cut) in [(true, 200 * MS), (false, 200 * MS), (false, 600 * MS)] {
        let (mut cluster, old_disks, id) = grown_from(Survive::Nothing)?;
        if !waits_for_follower {
            cluster.world.waive_outsiders();
        }
        save(&mut cluster, FAR.follower, put(id, "new"))?;
        cluster.world.isolate(&[HOME.leader]);
        restart_with_disks(&mut cluster, old_disks)?;
        cluster.run_for(cut)?;
        cluster.world.heal()?;
        cluster.await_healthy()?;
        assert_eq!(data_or_error(cluster.read(HOME.follower, get_fresh(id))?), "new");
    }
    Ok(())
}

/// The winner commits nothing among the former voters, so its copy is on no fork. But it has forgotten a write.
#[test]
fn a_voter_that_the_former_voters_have_elected_recovers_again_when_it_hears_of_the_move() -> Checked {
    let (mut cluster, old_disks, id) = grown_from(Survive::Node)?;
    let former_voters: Vec<_> = old_disks.iter().map(|&(node, _)| node).collect();
    let [winner, holder, lagging] = cluster.world.topology().group(SHARD).voters[..] else {
        panic!("three voters")
    };
    cluster.world.isolate(&[lagging]);
    let follower = cluster.world.tier(Role::Follower)[0];
    save(&mut cluster, follower, put(id, "on two disks"))?;

    cluster.world.cut_power(holder);
    cluster.world.isolate(&former_voters);
    cluster.world.waive_outsiders();
    restore_old_disks(&mut cluster, old_disks)?;
    let is_primary = |cluster: &Cluster, node| {
        cluster.world.store(node).is_some_and(|it| it.replica(SHARD).is_some_and(|it| it.is_primary()))
    };
    while !is_primary(&cluster, winner) {
        assert!(cluster.world.now() < 200 * SECOND, "the story needs the voter that stays to be elected");
        cluster.run_for(20)?;
    }
    former_voters.iter().filter(|&&node| node != winner).for_each(|&node| cluster.world.kill(node));
    cluster.world.reconnect(&[winner, lagging], &[winner, lagging]);
    assert!(!cluster.run_until(20 * SECOND, |cluster| is_primary(cluster, lagging))?);

    cluster.world.heal()?;
    cluster.run_for(10 * SECOND)?;
    assert_eq!(data_or_error(cluster.read(follower, get_fresh(id))?), "on two disks");
    Ok(())
}

#[test]
fn a_voter_that_was_only_cut_off_while_another_was_replaced_counts_as_soon_as_it_is_back() -> Checked {
    let (mut cluster, id) = start_cluster(Setup::standard(5, Survive::Region))?;
    let config = cluster.world.topology().clone();
    let voters = config.group(SHARD).voters.clone();
    let follower = cluster.world.region(config.region_of(voters[4]))[1];
    save(&mut cluster, follower, put(id, "before"))?;
    cluster.clients.allow_failures();
    cluster.world.isolate(&voters[..1]);
    let add = add_node(&config, config.region_of(voters[1]), Role::Leader);
    cluster.run_for(5 * SECOND)?;
    reconfigure(&mut cluster, &[add, Edit::Remove(voters[1])], 300 * MS)?;
    // The partition must cover the new leader too.
    cluster.world.isolate(&voters[..1]);
    reconfigure(&mut cluster, &[], 30 * SECOND)?;
    let cut_off = cluster.world.store(voters[0]).and_then(|it| it.replica(SHARD)).unwrap();
    assert!(cut_off.applied().term < TERMS_PER_ERA);
    assert!(cluster.world.topology().placement(SHARD).arrived.term >= TERMS_PER_ERA);

    voters[2..4].iter().for_each(|&voter| cluster.world.destroy(voter));
    cluster.run_for(3 * SECOND)?;
    cluster.world.reconnect_all();
    cluster.run_for(5 * SECOND)?;
    save(&mut cluster, follower, put(id, "after"))
}

/// The fork's versions are from before the move, so the config does not show it, and its primary takes itself for caught up.
#[test]
fn the_primary_of_a_fork_with_old_clocks_does_not_help_a_lagging_voter_to_lose_a_write() -> Checked {
    let (mut cluster, old_disks, id) = grown_from(Survive::Nothing)?;
    cluster.world.isolate(&FAR.nodes());
    save(&mut cluster, NEAR.follower, put(id, "on two disks"))?;
    cluster.clients.allow_failures();
    NEAR.nodes().into_iter().for_each(|node| cluster.world.cut_power(node));
    let back_to_the_copy = -(cluster.world.now() as i64);
    fork_without_write(&mut cluster, old_disks, id, back_to_the_copy)?;

    let both = [HOME.nodes(), FAR.nodes()].concat();
    cluster.world.reconnect(&both, &both);
    for number in 0..5 {
        cluster.run_for(SECOND)?;
        assert_eq!(data_or_error(cluster.read(FAR.follower, get_fresh(id))?), "UNAVAILABLE");
        assert_eq!(data_or_error(cluster.write(FAR.follower, put(id, number))?), "UNAVAILABLE");
    }
    Ok(())
}

/// Restores the first region's machines, with their clocks off by `skew`, and writes to their fork. They stay cut off.
fn fork_first_region(cluster: &mut Cluster, old_disks: Disks, id: Id, skew: i64) -> Checked {
    restore_first_region(cluster, old_disks, skew)?;
    save(cluster, HOME.follower, put(id, "on a fork"))
}

/// As above, but the fork is only read.
fn fork_without_write(cluster: &mut Cluster, old_disks: Disks, id: Id, skew: i64) -> Checked {
    restore_first_region(cluster, old_disks, skew)?;
    assert_eq!(cluster.read(HOME.follower, get_fresh(id))?.code(), None);
    Ok(())
}

fn restore_first_region(cluster: &mut Cluster, old_disks: Disks, skew: i64) -> Checked {
    let first_file = Topology::new(one_region(Survive::Nothing).spec).expect("the file is valid");
    cluster.world.isolate(&HOME.nodes());
    for node in HOME.nodes() {
        cluster.world.kill(node);
        cluster.world.set_clock(node, skew);
    }
    cluster.world.restore_cluster_file(HOME.follower, first_file.into());
    restore_old_disks(cluster, old_disks)?;
    cluster.world.start(HOME.follower)?;
    cluster.run_for(5 * SECOND)
}

#[test]
fn a_consumer_of_the_feed_that_has_followed_a_fork_is_told_so() -> Checked {
    let (mut cluster, old_disks, id) = grown_from(Survive::Nothing)?;
    save(&mut cluster, FAR.follower, put(id, "missed by the consumer"))?;
    let kept = cluster.model.feed(SHARD).entries[0].entry.id;
    fork_first_region(&mut cluster, old_disks, id, 0)?;
    let fork = cluster.world.store(HOME.leader).and_then(|it| it.replica(SHARD)).expect("the leader runs");
    let lost = fork.feed(Default::default()).info.last;

    // Only the consumer remembers the fork. Any other witness would stop the shard.
    cluster.world.kill(HOME.follower);
    cluster.world.swap_disk(HOME.leader, Default::default());
    cluster.world.heal()?;
    cluster.run_for(10 * SECOND)?;
    save(&mut cluster, FAR.follower, put(id, "after the heal"))?;
    for follower in [HOME.follower, FAR.follower] {
        for (position, code) in [(lost, Some("TRIMMED")), (kept, None)] {
            let read = FeedRead::after(SHARD, position);
            let reply = cluster.call(follower, |cluster, client| cluster.send_feed_read(client, read))?;
            assert_eq!(reply.code(), code);
        }
    }
    Ok(())
}

#[test]
#[ignore = "a known issue"]
fn a_fork_whose_clocks_are_from_before_the_move_does_not_stop_the_present_voters() -> Checked {
    let (mut cluster, old_disks, id) = grown_from(Survive::Nothing)?;
    let back_to_the_copy = -(cluster.world.now() as i64);
    fork_without_write(&mut cluster, old_disks, id, back_to_the_copy)?;
    cluster.world.heal()?;
    cluster.run_for(10 * SECOND)?;
    assert!(!cluster.lost_shards(&cluster.world.nodes()).contains(&SHARD), "the defect: the voters refuse");
    Ok(())
}

#[test]
fn a_fork_does_not_stop_the_present_voters_however_often_they_have_changed_since() -> Checked {
    let (mut cluster, old_disks, id) = grown_from(Survive::Nothing)?;
    fork_without_write(&mut cluster, old_disks, id, 0)?;
    change_voters_before_the_heal(&mut cluster)?;
    cluster.run_for(10 * SECOND)?;
    assert!(!cluster.lost_shards(&cluster.world.nodes()).contains(&SHARD), "the defect: the voters refuse");
    Ok(())
}

#[test]
fn a_forks_write_stops_the_present_voters_however_often_they_have_changed_since() -> Checked {
    let (mut cluster, old_disks, id) = grown_from(Survive::Nothing)?;
    fork_first_region(&mut cluster, old_disks, id, 0)?;
    change_voters_before_the_heal(&mut cluster)?;
    recover_present_branch(&mut cluster, id)
}

#[test]
fn a_forks_write_stops_a_shard_that_its_former_voter_no_longer_holds() -> Checked {
    let (mut cluster, old_disks, _) = grown_from(Survive::Nothing)?;
    let shard = leave_first_leader(&mut cluster)?;
    let id = cluster.ids_on(shard).next().expect("ids do not run out");
    fork_first_region(&mut cluster, old_disks, id, 0)?;
    cluster.world.kill(HOME.follower);
    cluster.world.heal()?;
    assert_refuses(&mut cluster, id)?;

    let copy = find_copy(&cluster, HOME.leader, shard, CopyState::Damaged).expect("the fork is kept");
    cluster.recover(shard, (HOME.leader, copy), &cluster.world.nodes())?;
    cluster.run_for(20 * SECOND)?;
    assert_eq!(data_or_error(cluster.read(FAR.follower, get_fresh(id))?), "on a fork");
    Ok(())
}

fn change_voters_before_the_heal(cluster: &mut Cluster) -> Checked {
    HOME.nodes().into_iter().for_each(|node| cluster.world.kill(node));
    for _ in 0..4 {
        let config = cluster.world.topology().clone();
        let leaving = *config.group(SHARD).voters.iter().find(|&&it| config.region_of(it) == 2).unwrap();
        reconfigure(cluster, &[add_node(&config, 2, Role::Leader), Edit::Remove(leaving)], 60 * SECOND)?;
        assert!(cluster.world.topology().is_removed(leaving));
    }
    cluster.world.heal()
}

/// What keeps the only witness of a loss away.
#[derive(Clone, Copy)]
enum Witness {
    CutOff(NodeId),
    Down(NodeId),
    /// It is down, and has quarantined its copy as damaged.
    Damaged(NodeId),
}

/// A sole voter loses a write that a clock had dated two minutes ahead, and the shard moves. The witness returns `wait` after
/// that. If `has_own_term`, the old disk lacks the write's term.
fn lose_write_before_a_move(witness: Witness, has_own_term: bool, wait: u64) -> Checked {
    let (Witness::CutOff(away) | Witness::Down(away) | Witness::Damaged(away)) = witness;
    let (mut cluster, id) = start_cluster(Setup::standard(3, Survive::Nothing))?;
    reconfigure(&mut cluster, &[Edit::Drain(2)], 30 * SECOND)?;
    let mut old_disks = back_up(&cluster, &cluster.world.tier(Role::Leader));
    old_disks.retain(|&(node, _)| node != away);
    cluster.clients.allow_failures();
    if has_own_term {
        cluster.world.kill(HOME.leader);
        cluster.world.start(HOME.leader)?;
        cluster.await_healthy()?;
    }
    set_all_clocks(&mut cluster, 120 * SECOND as i64)?;
    save(&mut cluster, FAR.follower, put(id, "lost"))?;
    cluster.run_for(SECOND)?;

    match witness {
        Witness::CutOff(node) => cluster.world.isolate(&[node]),
        Witness::Down(node) => cluster.world.kill(node),
        Witness::Damaged(node) => {
            cluster.world.isolate(&[node]);
            flip_bit_in_object(&mut cluster, node, id);
            cluster.run_for(SECOND)?;
            cluster.world.kill(node);
        }
    }
    cluster.world.waive_outsiders();
    let others = cluster.world.others(&[away]);
    others.iter().for_each(|&node| cluster.world.kill(node));
    cluster.world.nodes().into_iter().for_each(|node| cluster.world.set_clock(node, 0));
    restore_old_disks(&mut cluster, old_disks)?;
    let followers = cluster.world.tier(Role::Follower);
    followers.into_iter().filter(|&node| node != away).try_for_each(|node| cluster.world.start(node))?;
    cluster.run_for(5 * SECOND)?;
    reconfigure(&mut cluster, &[Edit::Drain(0)], 60 * SECOND)?;
    assert!(!cluster.world.topology().placement(SHARD).voter_changes.is_empty());
    cluster.run_for(wait)?;
    assert!(!cluster.lost_shards(&others).contains(&SHARD), "the story needs a single witness");

    cluster.world.heal()?;
    cluster.run_for(10 * SECOND)?;
    assert!(cluster.lost_shards(&others).contains(&SHARD), "the defect: the loss is silent");
    if away != FAR.leader || matches!(witness, Witness::Damaged(_)) {
        return Ok(());
    }
    let copy = find_copy(&cluster, away, SHARD, CopyState::Damaged).expect("the witness keeps its copy");
    cluster.recover(SHARD, (away, copy), &cluster.world.nodes())?;
    cluster.run_for(20 * SECOND)?;
    assert_eq!(data_or_error(cluster.read(HOME.follower, get_fresh(id))?), "lost");
    Ok(())
}

#[test]
fn a_loss_before_a_move_is_not_taken_for_a_fork_if_a_follower_has_run_since_it_saw_the_write() -> Checked {
    lose_write_before_a_move(Witness::CutOff(FAR.follower), true, 70 * SECOND)
}

#[test]
fn a_loss_before_a_move_is_not_taken_for_a_fork_if_a_learner_has_run_since_it_saw_the_write() -> Checked {
    lose_write_before_a_move(Witness::CutOff(FAR.leader), true, 70 * SECOND)
}

#[test]
fn a_loss_before_a_move_is_not_taken_for_a_fork_while_its_versions_are_in_the_future() -> Checked {
    lose_write_before_a_move(Witness::Down(FAR.leader), true, 0)
}

#[test]
fn a_loss_before_a_move_is_not_taken_for_a_fork_if_the_shard_knows_its_primary() -> Checked {
    lose_write_before_a_move(Witness::Down(FAR.leader), false, 70 * SECOND)
}

#[test]
fn a_loss_before_a_move_is_not_taken_for_a_fork_however_long_its_witness_was_down() -> Checked {
    lose_write_before_a_move(Witness::Down(FAR.leader), true, 70 * SECOND)
}

/// The only witness is a follower that is cut off from before the loss until after the move. Returns the new voter.
fn lose_write_unseen_by_a_follower() -> Checked<(Cluster, NodeId)> {
    let mut setup = single_server();
    setup.spec = ClusterSpec { shards: 3, ..ClusterSpec::uniform(1, 1, 2, Survive::Nothing) };
    let (mut cluster, id) = start_cluster(setup)?;
    let [leader, follower, witness] = [0, 1, 2];
    let old_disk = back_up(&cluster, &[leader]);
    set_all_clocks(&mut cluster, 600 * SECOND as i64)?;
    save(&mut cluster, witness, put(id, "lost"))?;
    cluster.run_for(SECOND)?;

    cluster.clients.allow_failures();
    cluster.world.isolate(&[witness]);
    cluster.world.waive_outsiders();
    cluster.world.kill(follower);
    cluster.world.nodes().into_iter().for_each(|node| cluster.world.set_clock(node, 0));
    restore_old_disks(&mut cluster, old_disk)?;
    cluster.world.start(follower)?;
    cluster.run_for(5 * SECOND)?;
    let add = add_node(cluster.world.topology(), 0, Role::Leader);
    reconfigure(&mut cluster, &[add, Edit::Remove(leader)], 30 * SECOND)?;
    assert!(cluster.world.topology().is_removed(leader));
    let voter = cluster.world.topology().group(SHARD).voters[0];
    Ok((cluster, voter))
}

#[test]
fn writes_that_a_fast_clock_dated_and_that_were_lost_before_a_move_are_not_taken_for_a_fork() -> Checked {
    let (mut cluster, _) = lose_write_unseen_by_a_follower()?;
    cluster.world.heal()?;
    cluster.run_for(10 * SECOND)?;
    assert!(cluster.lost_shards(&cluster.world.nodes()).contains(&SHARD), "the defect: the loss is silent");
    Ok(())
}

#[test]
fn a_follower_shows_a_loss_again_whenever_the_voter_goes_back_to_a_disk_from_before_its_verdict() -> Checked {
    let (mut cluster, voter) = lose_write_unseen_by_a_follower()?;
    let disks = [(); 3].map(|()| back_up(&cluster, &[voter]));
    cluster.world.heal()?;
    cluster.run_for(15 * SECOND)?;
    for (round, disk) in disks.into_iter().enumerate() {
        restore_old_disks(&mut cluster, disk)?;
        cluster.run_for(15 * SECOND)?;
        assert!(cluster.lost_shards(&[voter]).contains(&SHARD), "the loss is silent in round {round}");
    }
    Ok(())
}

/// A sole voter writes in a new term, with the clocks ahead by `skew`, and goes back to a disk from before that.
/// Returns the later disk.
fn lose_term(skew: i64) -> Checked<(Cluster, Disks, Id)> {
    let (mut cluster, id) = start_cluster(one_region(Survive::Nothing))?;
    let old_disk = back_up(&cluster, &[HOME.leader]);
    cluster.clients.allow_failures();
    cluster.world.kill(HOME.leader);
    cluster.world.start(HOME.leader)?;
    cluster.await_healthy()?;
    set_all_clocks(&mut cluster, skew)?;
    save(&mut cluster, HOME.follower, put(id, "lost"))?;
    save(&mut cluster, HOME.follower, put(id, "syncs that the first was applied"))?;
    let later_disk = back_up(&cluster, &[HOME.leader]);

    HOME.nodes().into_iter().for_each(|node| cluster.world.kill(node));
    HOME.nodes().into_iter().for_each(|node| cluster.world.set_clock(node, 0));
    restore_old_disks(&mut cluster, old_disk)?;
    cluster.world.start(HOME.follower)?;
    cluster.run_for(5 * SECOND)?;
    Ok((cluster, later_disk, id))
}

fn lose_term_and_grow(skew: i64) -> Checked<(Cluster, Disks, Id)> {
    let (mut cluster, later_disk, id) = lose_term(skew)?;
    for stage in [Stage::AddRegion(1, 10), Stage::AddRegion(2, 10), Stage::Survive(Survive::Region)] {
        let edits = stage.edits(cluster.world.topology());
        reconfigure(&mut cluster, &edits, 30 * SECOND)?;
    }
    Ok((cluster, later_disk, id))
}

/// If it comes back cut off, it goes on as a fork, whose last position says nothing of the loss.
#[test]
fn a_former_voters_disk_that_is_put_back_shows_a_loss_before_the_move_even_if_it_forks_first() -> Checked {
    for forks_first in [false, true] {
        let (mut cluster, later_disk, id) = lose_term_and_grow(0)?;
        match forks_first {
            true => fork_first_region(&mut cluster, later_disk, id, 0)?,
            false => restore_old_disks(&mut cluster, later_disk)?,
        }
        cluster.world.heal()?;
        cluster.run_for(10 * SECOND)?;
        assert!(cluster.lost_shards(&FAR.nodes()).contains(&SHARD), "the defect: the loss is silent");
    }
    Ok(())
}

#[test]
fn a_former_voters_disk_that_is_put_back_shows_a_loss_that_a_fast_clock_had_dated() -> Checked {
    let (mut cluster, later_disk, _) = lose_term_and_grow(120 * SECOND as i64)?;
    cluster.run_for(120 * SECOND)?;
    restore_old_disks(&mut cluster, later_disk)?;
    cluster.run_for(10 * SECOND)?;
    assert!(cluster.lost_shards(&FAR.nodes()).contains(&SHARD), "the defect: the loss is silent");
    Ok(())
}

/// Returns a cluster whose first region is cut off and has forked, and the learner that has followed the fork.
fn fork_with_learner(has_write: bool) -> Checked<(Cluster, NodeId)> {
    let mut setup = one_region(Survive::Nothing);
    let spec = ClusterSpec::uniform(1, 2, 1, Survive::Nothing);
    setup.spec = ClusterSpec { shards: 3, planned_regions: Some(3), copies: 2, ..spec };
    let (mut cluster, id) = start_cluster(setup)?;
    let (region, leaders) = (cluster.world.region(0), cluster.world.tier(Role::Leader));
    let (inside, old_file) = (cluster.world.tier(Role::Follower)[0], cluster.world.topology().clone());
    let learner = old_file.group(SHARD).learners[0];
    let old_disks = back_up(&cluster, &leaders);
    grow_to_three_regions(&mut cluster)?;

    cluster.clients.allow_failures();
    cluster.world.isolate(&region);
    cluster.world.kill(inside);
    cluster.world.restore_cluster_file(inside, old_file);
    restore_old_disks(&mut cluster, old_disks)?;
    cluster.world.start(inside)?;
    cluster.run_for(5 * SECOND)?;
    if has_write {
        save(&mut cluster, inside, put(id, "on a fork"))?;
        cluster.run_for(SECOND)?;
    }
    Ok((cluster, learner))
}

#[test]
fn a_learner_that_has_followed_a_fork_does_not_stop_the_present_voters() -> Checked {
    let (mut cluster, learner) = fork_with_learner(false)?;
    for _ in 0..2 {
        cluster.world.heal()?;
        cluster.await_healthy()?;
        assert!(find_copy(&cluster, learner, SHARD, CopyState::Damaged).is_some());
        cluster.world.kill(learner);
    }
    Ok(())
}

#[test]
fn a_loss_before_a_move_is_not_taken_for_a_fork_if_its_witness_is_damaged() -> Checked {
    lose_write_before_a_move(Witness::Damaged(FAR.leader), true, 70 * SECOND)
}

#[test]
fn a_former_voter_that_no_longer_holds_the_shard_shows_a_loss_before_its_fork_and_no_other() -> Checked {
    for has_lost_writes in [false, true] {
        let (mut cluster, disk, id) =
            if has_lost_writes { lose_term_and_grow(0)? } else { grown_from(Survive::Nothing)? };
        let has_left = |cluster: &Cluster, shard| !cluster.world.topology().group(shard).has(HOME.leader);
        for _ in 0..3 {
            let add = add_node(cluster.world.topology(), 0, Role::Leader);
            reconfigure(&mut cluster, &[add], 30 * SECOND)?;
        }
        let shard = (0..3).find(|&shard| has_left(&cluster, shard)).expect("the new leaders take shards");
        fork_without_write(&mut cluster, disk, id, 0)?;
        cluster.world.heal()?;
        cluster.run_for(10 * SECOND)?;
        assert!(find_copy(&cluster, HOME.leader, shard, CopyState::Damaged).is_some());
        cluster.world.kill(HOME.leader);
        cluster.world.start(HOME.leader)?;
        cluster.run_for(10 * SECOND)?;
        assert_eq!(cluster.lost_shards(&FAR.nodes()).contains(&shard), has_lost_writes);
    }
    Ok(())
}

#[test]
fn voters_that_change_twice_while_a_learner_is_away_show_no_loss() -> Checked {
    for (is_down, has_fast_clocks) in [(false, false), (false, true), (true, false), (true, true)] {
        let (mut cluster, id) = start_cluster(Setup::standard(3, Survive::Nothing))?;
        reconfigure(&mut cluster, &[Edit::Drain(2)], 30 * SECOND)?;
        cluster.clients.allow_failures();
        set_all_clocks(&mut cluster, if has_fast_clocks { 120 * SECOND as i64 } else { 0 })?;
        save(&mut cluster, FAR.follower, put(id, "before"))?;
        match is_down {
            true => cluster.world.cut_power(FAR.leader),
            false => cluster.world.isolate(&FAR.nodes()),
        }
        cluster.world.nodes().into_iter().for_each(|node| cluster.world.set_clock(node, 0));
        for region in [1, 0] {
            reconfigure(&mut cluster, &[Edit::Home(SHARD, region)], 30 * SECOND)?;
            assert_eq!(cluster.world.topology().group(SHARD).voters, [[HOME, NEAR][region as usize].leader]);
        }
        cluster.run_for(15 * SECOND)?;
        cluster.world.heal()?;
        cluster.await_healthy()?;
        save(&mut cluster, FAR.follower, put(id, "after"))?;
    }
    Ok(())
}

#[test]
fn a_fork_that_a_departed_voter_keeps_showing_is_no_loss_when_the_clocks_go_back() -> Checked {
    let (mut cluster, disk, id) = grown_from(Survive::Nothing)?;
    for _ in 0..3 {
        let add = add_node(cluster.world.topology(), 0, Role::Leader);
        reconfigure(&mut cluster, &[add], 30 * SECOND)?;
    }
    fork_without_write(&mut cluster, disk, id, 0)?;
    cluster.world.heal()?;
    cluster.run_for(20 * SECOND)?;
    assert!(cluster.lost_shards(&FAR.nodes()).is_empty());
    cluster.world.kill(HOME.follower);
    cluster.world.start(HOME.follower)?;
    set_all_clocks(&mut cluster, -(10 * SECOND as i64))?;
    cluster.run_for(20 * SECOND)?;
    let lost = cluster.lost_shards(&FAR.nodes());
    assert!(lost.is_empty(), "{lost:?}");
    Ok(())
}

/// Adds leaders, and returns a shard that the first leader then no longer holds.
fn leave_first_leader(cluster: &mut Cluster) -> Checked<ShardId> {
    for _ in 0..3 {
        let add = add_node(cluster.world.topology(), 0, Role::Leader);
        reconfigure(cluster, &[add], 30 * SECOND)?;
    }
    let has_left = |&shard: &ShardId| !cluster.world.topology().group(shard).has(HOME.leader);
    Ok((0..3).find(has_left).expect("the new leaders take shards"))
}

#[test]
fn a_departed_voters_fork_is_no_loss_when_a_holder_reconnects_after_the_clocks_went_back() -> Checked {
    for step in [10 * SECOND, 600 * SECOND] {
        let (mut cluster, disk, id) = grown_from(Survive::Nothing)?;
        let shard = leave_first_leader(&mut cluster)?;
        fork_without_write(&mut cluster, disk, id, 0)?;
        cluster.world.heal()?;
        cluster.run_for(20 * SECOND)?;
        cluster.world.kill(HOME.follower);
        cluster.world.start(HOME.follower)?;
        set_all_clocks(&mut cluster, -(step as i64))?;

        let holder = cluster.world.topology().group(shard).voters[0];
        cluster.world.kill(holder);
        cluster.run_for(2 * SECOND)?;
        cluster.world.start(holder)?;
        cluster.run_for(20 * SECOND)?;
        assert!(!cluster.lost_shards(&FAR.nodes()).contains(&shard), "the defect: a false loss after {step}");
    }
    Ok(())
}

/// The first holder that it reaches has lost its disk, and so cannot judge the copy.
#[test]
fn a_departed_voter_shows_a_loss_before_its_fork_again_when_the_shard_has_other_holders() -> Checked {
    let (mut cluster, later_disk, id) = lose_term(0)?;
    let shard = leave_first_leader(&mut cluster)?;
    let file = cluster.world.topology().clone();
    let (former, present) = (file.group(shard).voters[0], file.nodes().len() as NodeId);
    reconfigure(&mut cluster, &[add_node(&file, 0, Role::Leader), Edit::Remove(former)], 30 * SECOND)?;
    assert_eq!(cluster.world.topology().group(shard).voters, [present]);

    cluster.world.swap_disk(former, Default::default());
    cluster.world.restore_cluster_file(former, file.clone());
    cluster.world.isolate(&[former]);
    fork_first_region(&mut cluster, later_disk, id, 0)?;
    cluster.world.kill(HOME.follower);
    cluster.world.kill(HOME.leader);
    cluster.world.restore_cluster_file(HOME.leader, file);
    cluster.world.reconnect(&[HOME.leader, former], &[HOME.leader, former]);
    [HOME.leader, former].into_iter().try_for_each(|node| cluster.world.start(node))?;
    cluster.run_for(20 * SECOND)?;
    assert!(find_copy(&cluster, HOME.leader, shard, CopyState::Damaged).is_some());

    // The present holder restarts and dials every leader, so its connection is up when the later config comes.
    cluster.world.kill(present);
    cluster.world.reconnect(&[HOME.leader, present], &[HOME.leader, present]);
    cluster.world.start(present)?;
    cluster.run_for(20 * SECOND)?;
    assert!(cluster.lost_shards(&[present]).contains(&shard), "the defect: the loss is silent");
    Ok(())
}

#[test]
fn a_fork_that_a_follower_has_left_is_no_loss_when_a_replica_restarts_after_the_clocks_went_back() -> Checked
{
    let (mut cluster, disk, id) = grown_from(Survive::Nothing)?;
    fork_without_write(&mut cluster, disk, id, 0)?;
    cluster.world.heal()?;
    cluster.run_for(20 * SECOND)?;
    set_all_clocks(&mut cluster, -(10 * SECOND as i64))?;

    cluster.world.kill(HOME.leader);
    cluster.run_for(2 * SECOND)?;
    cluster.world.start(HOME.leader)?;
    cluster.run_for(20 * SECOND)?;
    assert!(!cluster.lost_shards(&FAR.nodes()).contains(&SHARD), "the defect: a false loss");
    Ok(())
}

#[test]
fn a_departed_voter_shows_a_loss_again_whenever_the_holders_go_back_to_disks_from_before_their_verdict()
-> Checked {
    let (mut cluster, later_disk, id) = lose_term(0)?;
    let shard = leave_first_leader(&mut cluster)?;
    let holders = cluster.world.topology().group(shard).voters.clone();
    let disks = [(); 3].map(|()| back_up(&cluster, &holders));
    fork_first_region(&mut cluster, later_disk, id, 0)?;
    cluster.world.kill(HOME.follower);
    cluster.world.heal()?;
    cluster.run_for(15 * SECOND)?;
    for (round, disks) in disks.into_iter().enumerate() {
        restore_old_disks(&mut cluster, disks)?;
        cluster.run_for(15 * SECOND)?;
        assert!(cluster.lost_shards(&holders).contains(&shard), "the loss is silent in round {round}");
    }
    Ok(())
}

/// The config that adds the follower cannot cross the partition, but the follower itself reaches both sides.
#[test]
fn a_new_follower_refuses_a_lost_shard_although_only_leaders_that_do_not_know_it_have_the_evidence() -> Checked
{
    let (mut cluster, _) = start_cluster(Setup::standard(2, Survive::Node))?;
    let topology = cluster.world.topology().clone();
    let home_of = |shard| topology.region_of(topology.group(shard).voters[0]);
    let catalog_home = home_of(topology.catalog_shard());
    let shard = topology.shards().find(|&shard| home_of(shard) != catalog_home).unwrap();
    let id = cluster.ids_on(shard).next().unwrap();
    let inside = cluster.world.region(catalog_home);
    let follower = cluster.world.tier(Role::Follower).into_iter().find(|it| inside.contains(it)).unwrap();
    save(&mut cluster, follower, put(id, "old"))?;
    cluster.run_for(SECOND)?;

    cluster.clients.allow_failures();
    cluster.world.isolate(&inside);
    let next = topology.edited(&[add_node(&topology, home_of(shard), Role::Follower)]).unwrap().unwrap();
    let client = cluster.connect(follower);
    cluster.clients.admin_command(client, &[b"CONFIG.SET", &next.encode()], &mut cluster.world);
    cluster.run_for(2 * SECOND)?;
    let added = topology.nodes().len() as NodeId;
    cluster.world.start(added)?;
    cluster.run_for(10 * SECOND)?;
    assert_eq!(data_or_error(cluster.read(added, get(id))?), "old");

    let voters = &topology.group(shard).voters;
    wipe(&mut cluster, &voters[1..])?;
    cluster.run_for(10 * SECOND)?;
    assert_eq!(cluster.lost_shards(voters), [shard]);
    assert_eq!(cluster.world.config_at(voters[0]).unwrap().epoch(), topology.epoch());
    assert_eq!(data_or_error(cluster.read(added, get(id))?), "UNAVAILABLE");
    Ok(())
}

#[test]
#[ignore = "a known issue"]
fn a_write_that_the_first_leaders_acknowledge_while_they_are_restored_and_cut_off_is_kept() -> Checked {
    let (mut cluster, old_disks, id) = grown_from(Survive::Nothing)?;
    fork_first_region(&mut cluster, old_disks, id, 0)?;
    cluster.world.heal()?;
    cluster.run_for(10 * SECOND)?;
    assert_eq!(data_or_error(cluster.read(FAR.follower, get_fresh(id))?), "on a fork", "the defect");
    cluster.await_healthy()?;
    Ok(())
}

#[test]
fn a_learner_that_has_followed_a_fork_and_restarted_does_not_stop_the_present_voters() -> Checked {
    let (mut cluster, learner) = fork_with_learner(false)?;
    cluster.world.region(0).into_iter().for_each(|node| cluster.world.kill(node));
    cluster.run_for(20 * SECOND)?;
    cluster.world.reconnect_all();
    cluster.world.start(learner)?;
    cluster.run_for(20 * SECOND)?;
    assert!(!cluster.lost_shards(&cluster.world.nodes()).contains(&SHARD), "the defect: the voters refuse");
    Ok(())
}

#[test]
fn a_learner_that_alone_has_a_forks_write_stops_the_shard() -> Checked {
    for restarts in [false, true] {
        let (mut cluster, learner) = fork_with_learner(true)?;
        let id = cluster.ids_on(SHARD).next().expect("ids do not run out");
        let others = cluster.world.region(0).into_iter().filter(|&node| restarts || node != learner);
        others.for_each(|node| cluster.world.kill(node));
        cluster.world.reconnect_all();
        if restarts {
            cluster.world.start(learner)?;
        }
        cluster.run_for(5 * SECOND)?;
        assert_eq!(cluster.lost_shards(&cluster.world.region(2)), [SHARD]);

        cluster.world.heal()?;
        recover_present_branch(&mut cluster, id)?;
    }
    Ok(())
}

/// Nothing can keep the first leaders from forking while they are cut off, but the loss is not silent, and can be undone.
#[test]
fn a_write_that_the_restored_first_leaders_acknowledge_stops_the_shard_and_can_be_recovered() -> Checked {
    for has_old_clocks in [false, true] {
        let (mut cluster, old_disks, id) = grown_from(Survive::Nothing)?;
        let skew = if has_old_clocks { -(cluster.world.now() as i64) } else { 0 };
        fork_first_region(&mut cluster, old_disks, id, skew)?;
        cluster.world.heal()?;
        let [_, fork] = list_branches(&mut cluster, id)?;

        set_all_clocks(&mut cluster, 0)?;
        cluster.recover(SHARD, fork, &cluster.world.nodes())?;
        cluster.run_for(10 * SECOND)?;
        assert_eq!(data_or_error(cluster.read(FAR.follower, get_fresh(id))?), "on a fork");
        save(&mut cluster, FAR.follower, put(id, "recovered"))?;
    }
    Ok(())
}

#[test]
fn one_current_leader_in_reach_keeps_the_restored_first_leader_from_forking() -> Checked {
    let (mut cluster, old_disks, id) = grown_from(Survive::Nothing)?;
    save(&mut cluster, FAR.follower, put(id, "new"))?;
    let first_file = Topology::new(one_region(Survive::Nothing).spec).expect("the file is valid");
    cluster.world.isolate(&[HOME.leader, HOME.follower, FAR.leader]);
    cluster.world.kill(HOME.follower);
    cluster.world.restore_cluster_file(HOME.follower, first_file.into());
    // The checker allows no fork here.
    restart_with_disks(&mut cluster, old_disks)?;
    cluster.world.start(HOME.follower)?;
    cluster.run_for(5 * SECOND)?;
    assert!(cluster.write(HOME.follower, put(id, "on a fork"))?.code().is_some());

    cluster.world.heal()?;
    cluster.await_healthy()?;
    assert_eq!(data_or_error(cluster.read(HOME.follower, get_fresh(id))?), "new");
    Ok(())
}

/// The follower has restarted, so nothing but its later config tells of the growth.
#[test]
fn one_follower_that_was_not_restored_keeps_the_restored_first_leader_from_forking() -> Checked {
    for cut_off in [&[HOME.leader][..], &HOME.nodes()] {
        let (mut cluster, old_disks, id) = grown_from(Survive::Nothing)?;
        save(&mut cluster, FAR.follower, put(id, "new"))?;
        cluster.world.isolate(cut_off);
        cluster.world.kill(HOME.follower);
        restore_old_disks(&mut cluster, old_disks)?;
        cluster.world.start(HOME.follower)?;
        cluster.run_for(10 * SECOND)?;
        assert!(!cluster.world.store(HOME.leader).unwrap().replica(SHARD).unwrap().is_primary());

        cluster.world.heal()?;
        cluster.await_healthy()?;
        assert_eq!(data_or_error(cluster.read(HOME.follower, get_fresh(id))?), "new");
    }
    Ok(())
}

/// The write may be only in the copy's log, and the feed may keep no entries.
#[test]
fn a_forked_copy_alone_shows_its_write() -> Checked {
    for (wait, keeps_feed) in [(0, true), (5 * SECOND, true), (5 * SECOND, false)] {
        let mut setup = one_region(Survive::Nothing);
        if !keeps_feed {
            setup.leader.store.feed.bytes = 0;
        }
        let (mut cluster, id) = start_cluster(setup)?;
        let old_disks = back_up(&cluster, &[HOME.leader]);
        grow_to_three_regions(&mut cluster)?;
        cluster.clients.allow_failures();
        fork_first_region(&mut cluster, old_disks, id, 0)?;
        cluster.run_for(wait)?;
        HOME.nodes().into_iter().for_each(|node| cluster.world.cut_power(node));
        cluster.world.heal()?;
        recover_present_branch(&mut cluster, id)?;
    }
    Ok(())
}

/// No feed shows that write, and the follower that has acknowledged it forgets it.
#[test]
fn a_forked_catalog_alone_shows_that_a_link_type_was_defined() -> Checked {
    let (mut cluster, old_disks, _) = grown_from(Survive::Nothing)?;
    restore_first_region(&mut cluster, old_disks, 0)?;
    let define = liana_model::command::Operation::Define { name: "on_a_fork".into(), inverse: None };
    save(&mut cluster, HOME.follower, define)?;
    cluster.run_for(5 * SECOND)?;
    HOME.nodes().into_iter().for_each(|node| cluster.world.cut_power(node));
    cluster.world.heal()?;
    cluster.run_for(10 * SECOND)?;
    assert_eq!(cluster.lost_shards(&FAR.nodes()), [cluster.world.topology().catalog_shard()]);
    Ok(())
}

#[test]
#[ignore = "a known issue"]
fn a_setting_that_a_forked_catalog_has_acknowledged_is_kept_or_stops_the_catalog() -> Checked {
    let (mut cluster, old_disks, _) = grown_from(Survive::Nothing)?;
    restore_first_region(&mut cluster, old_disks, 0)?;
    let policy = liana_model::cluster::Policy { balancing_paused: true, ..Default::default() };
    let next =
        cluster.world.config_at(HOME.follower).unwrap().edited(&[Edit::Policy(policy)]).unwrap().unwrap();
    assert_eq!(cluster.admin(HOME.follower, &[b"CONFIG.SET", &next.encode()])?.code(), None);
    cluster.run_for(5 * SECOND)?;
    HOME.nodes().into_iter().for_each(|node| cluster.world.cut_power(node));
    cluster.world.heal()?;
    cluster.run_for(10 * SECOND)?;
    let is_kept = cluster.world.config_at(HOME.follower).unwrap().spec().controller == policy;
    assert!(is_kept || !cluster.lost_shards(&FAR.nodes()).is_empty(), "the defect: the setting is dropped");
    Ok(())
}

#[test]
fn a_follower_that_alone_remembers_a_forks_write_stops_the_shard() -> Checked {
    let (mut cluster, old_disks, id) = grown_from(Survive::Nothing)?;
    fork_first_region(&mut cluster, old_disks, id, 0)?;
    cluster.world.swap_disk(HOME.leader, Default::default());
    cluster.world.heal()?;
    assert_refuses(&mut cluster, id)?;
    assert_eq!(cluster.lost_shards(&FAR.nodes()), [SHARD]);
    Ok(())
}

#[test]
fn a_fork_without_a_write_is_a_loss_only_if_the_shard_lacks_an_earlier_write_of_its_disk() -> Checked {
    for has_lost_write in [false, true] {
        let (mut cluster, disk, id) = if has_lost_write {
            lose_term_and_grow(0)?
        } else {
            let (mut cluster, id) = start_cluster(one_region(Survive::Nothing))?;
            save(&mut cluster, HOME.follower, put(id, "on both branches"))?;
            let disk = back_up(&cluster, &[HOME.leader]);
            grow_to_three_regions(&mut cluster)?;
            cluster.clients.allow_failures();
            (cluster, disk, id)
        };
        fork_without_write(&mut cluster, disk, id, 0)?;
        cluster.world.heal()?;
        cluster.run_for(5 * SECOND)?;
        assert_eq!(cluster.lost_shards(&FAR.nodes()).contains(&SHARD), has_lost_write);
    }
    Ok(())
}

/// The restored leaders know of no other node, so their operator sees nothing amiss.
#[test]
fn a_recovery_that_knew_nothing_of_a_move_does_not_supersede_the_present_voters() -> Checked {
    for survive in [Survive::Nothing, Survive::Node] {
        let (mut cluster, old_disks, id) = grown_from(survive)?;
        let (region, former) = (cluster.world.region(0), old_disks[0].0);
        let followers = cluster.world.tier(Role::Follower);
        let (inside, outside) = (followers[0], followers[followers.len() - 1]);
        save(&mut cluster, outside, put(id, "new"))?;
        let first_file = Topology::new(one_region(survive).spec).expect("the file is valid");
        cluster.world.isolate(&region);
        cluster.world.kill(inside);
        cluster.world.restore_cluster_file(inside, first_file.into());
        restore_old_disks(&mut cluster, old_disks)?;
        cluster.world.start(inside)?;
        cluster.run_for(5 * SECOND)?;
        let outcome =
            cluster.world.run_operator_command(former, "is told that its disk is old", |workers| {
                liana_leader::operator::declare_restored(workers, Some(SHARD))
            })?;
        assert_eq!(outcome, Ok(()));
        let copy = find_copy(&cluster, former, SHARD, CopyState::Live).expect("the old disk is intact");
        cluster.recover(SHARD, (former, copy), &region)?;
        cluster.run_for(5 * SECOND)?;
        save(&mut cluster, inside, put(id, "restored"))?;

        cluster.world.heal()?;
        let [present, _] = list_branches(&mut cluster, id)?;
        assert_eq!(find_copy(&cluster, present.0, SHARD, CopyState::Live), Some(present.1));
        cluster.recover(SHARD, present, &cluster.world.nodes())?;
        cluster.await_healthy()?;
        assert_eq!(data_or_error(cluster.read(inside, get_fresh(id))?), "new");
    }
    Ok(())
}
