//! Cluster configs that the catalog has lost, and that some node still has.

use std::sync::Arc;

use liana_leader::operator;
use liana_model::cluster::{ClusterSpec, Edit, Policy, Role, Succession, Survive, Topology};
use liana_model::recovery::CopyState;
use liana_model::{NodeId, ShardId};
use liana_sim::world::Setup;
use liana_sim::{Checked, Cluster, SECOND, add_node};
use liana_store::engine::MemoryEngine;

use crate::damage_fixtures::*;
use crate::fixtures::*;

const CATALOG: ShardId = 3;

/// The leaders' disks and the cluster file, before any change.
struct Machines {
    disks: Vec<(NodeId, MemoryEngine)>,
    file: Arc<Topology>,
}

fn start() -> Checked<Cluster> {
    let (mut cluster, _) = start_cluster(three_regions())?;
    cluster.clients.allow_failures();
    Ok(cluster)
}

fn copy_machines(cluster: &Cluster, leaders: &[NodeId]) -> Machines {
    Machines { disks: back_up(cluster, leaders), file: cluster.world.topology().clone() }
}

/// Every node goes back in time, except for `spared`, which stay down with the latest config.
fn restore(cluster: &mut Cluster, machines: Machines, spared: &[NodeId]) -> Checked {
    cluster.world.nodes().into_iter().for_each(|node| cluster.world.kill(node));
    spared.iter().for_each(|&node| cluster.world.renew_cluster_file(node));
    let restored = cluster.world.others(spared);
    restored.iter().for_each(|&node| cluster.world.restore_cluster_file(node, machines.file.clone()));
    restore_old_disks(cluster, machines.disks)?;
    let followers = cluster.world.tier(Role::Follower);
    followers.into_iter().filter(|it| restored.contains(it)).try_for_each(|it| cluster.world.start(it))?;
    cluster.run_for(3 * SECOND)
}

/// Does what `liana recover --restored --all` does among the running nodes.
fn recover_restored(cluster: &mut Cluster) -> Checked {
    recover_without_waiting(cluster)?;
    cluster.run_for(10 * SECOND)
}

fn recover_without_waiting(cluster: &mut Cluster) -> Checked {
    let running =
        Vec::from_iter(cluster.world.nodes().into_iter().filter(|&it| cluster.world.is_running(it)));
    for leader in cluster.world.tier(Role::Leader).into_iter().filter(|it| running.contains(it)) {
        let stop = |workers: &mut [&mut _]| operator::declare_restored(workers, None);
        cluster.world.run_operator_command(leader, "is told that its disk is old", stop)?.unwrap();
    }
    cluster.run_for(3 * SECOND)?;
    for shard in cluster.world.topology().shards() {
        let copy = running.iter().find_map(|&it| Some((it, find_copy(cluster, it, shard, CopyState::Live)?)));
        cluster.recover(shard, copy.expect("some leader has a copy"), &running)?;
    }
    Ok(())
}

/// Makes one change of the config for each of these numbers.
fn change_config(cluster: &mut Cluster, numbers: std::ops::Range<u32>) -> Checked {
    for number in numbers {
        let policy = Policy { repair_after_seconds: Some(600 + number), ..Policy::default() };
        change(cluster, &[Edit::Policy(policy)])?;
    }
    Ok(())
}

fn change(cluster: &mut Cluster, edits: &[Edit]) -> Checked {
    let next = config_at(cluster, HOME.follower).edited(edits).unwrap().expect("it changes something");
    assert_eq!(cluster.admin(HOME.follower, &[b"CONFIG.SET", &next.encode()])?.code(), None);
    cluster.run_for(SECOND)
}

fn config_at(cluster: &Cluster, node: NodeId) -> Arc<Topology> {
    cluster.world.config_at(node).expect("the node runs").clone()
}

#[track_caller]
fn assert_all_have_one_config(cluster: &Cluster) {
    for node in cluster.world.nodes() {
        assert_eq!(config_at(cluster, node).spec(), config_at(cluster, HOME.leader).spec(), "node {node}");
    }
}

#[test]
fn a_follower_takes_the_recovered_config_although_the_same_disks_were_recovered_before() -> Checked {
    // The lost config has the same epoch as the second recovery's, or a higher one.
    for changes in [0, 5] {
        let mut cluster = start()?;
        let [first, second] = [(); 2].map(|()| copy_machines(&cluster, &VOTERS));
        restore(&mut cluster, first, &[])?;
        recover_restored(&mut cluster)?;
        change_config(&mut cluster, 0..changes)?;

        restore(&mut cluster, second, &[FAR.follower])?;
        recover_restored(&mut cluster)?;
        cluster.world.start(FAR.follower)?;
        cluster.await_healthy()?;
        assert_all_have_one_config(&cluster);
        change(&mut cluster, &[Edit::Remove(FAR.follower)])?;
        assert!(config_at(&cluster, FAR.follower).is_removed(FAR.follower));
    }
    Ok(())
}

#[test]
fn a_catalog_on_old_disks_stops_for_a_config_that_only_a_follower_has() -> Checked {
    let mut cluster = start()?;
    let machines = copy_machines(&cluster, &VOTERS);
    change_config(&mut cluster, 0..3)?;
    restore(&mut cluster, machines, &[FAR.follower])?;
    cluster.world.start(FAR.follower)?;
    cluster.run_for(5 * SECOND)?;
    assert!(cluster.lost_shards(&cluster.world.nodes()).contains(&CATALOG));

    recover_restored(&mut cluster)?;
    assert_all_have_one_config(&cluster);
    Ok(())
}

/// The follower takes the later config as soon as it connects, and must still show the one that it had.
#[test]
fn a_catalog_that_has_used_a_followers_epoch_again_stops_when_that_follower_returns() -> Checked {
    let mut cluster = start()?;
    let machines = copy_machines(&cluster, &VOTERS);
    change_config(&mut cluster, 0..1)?;
    cluster.world.waive_outsiders();
    restore(&mut cluster, machines, &[FAR.follower])?;
    change_config(&mut cluster, 10..13)?;
    cluster.world.start(FAR.follower)?;
    cluster.run_for(5 * SECOND)?;
    assert!(cluster.lost_shards(&cluster.world.nodes()).contains(&CATALOG));
    Ok(())
}

#[test]
fn a_leader_that_was_silent_in_the_recovery_carries_its_config_over_with_its_moves() -> Checked {
    let mut cluster = start()?;
    let machines = copy_machines(&cluster, &[HOME.leader, NEAR.leader]);
    reconfigure(&mut cluster, &[Edit::Home(SHARD, 2)], 20 * SECOND)?;
    change_config(&mut cluster, 0..3)?;
    restore(&mut cluster, machines, &[FAR.leader])?;
    recover_restored(&mut cluster)?;
    assert_eq!(config_at(&cluster, HOME.follower).home(SHARD), 0);

    cluster.world.start(FAR.leader)?;
    cluster.await_healthy()?;
    assert_all_have_one_config(&cluster);
    assert_eq!(config_at(&cluster, HOME.follower).home(SHARD), 2);
    change_config(&mut cluster, 10..12)?;
    assert_all_have_one_config(&cluster);
    Ok(())
}

#[test]
fn a_config_that_is_carried_over_leaves_a_recovered_shard_where_it_is() -> Checked {
    check_return_after_lost_moves(true)
}

#[test]
#[ignore = "a known issue"]
fn so_it_does_if_its_leader_returns_before_the_recovery_has_been_recorded() -> Checked {
    check_return_after_lost_moves(false)
}

/// The silent leader has either given its replica away in the lost moves, or got one.
fn check_return_after_lost_moves(has_waited: bool) -> Checked {
    for (shard, has_copy) in [(SHARD, false), (SHARD, true), (CATALOG, false), (CATALOG, true)] {
        let spec = ClusterSpec { shards: CATALOG, ..ClusterSpec::uniform(3, 2, 1, Survive::Region) };
        let mut setup = Setup { spec, ..three_regions() };
        setup.leader.runs_controller = true;
        let (mut cluster, id) = start_cluster(setup)?;
        cluster.clients.allow_failures();
        let (first, follower) = (cluster.world.topology().clone(), cluster.world.tier(Role::Follower)[0]);
        let sibling = |node| first.present_in(first.region_of(node), Role::Leader).find(|&it| it != node);
        let voters = &first.group(shard).voters;
        let silent = if has_copy { sibling(voters[2]).unwrap() } else { voters[2] };
        let mut leaders = cluster.world.tier(Role::Leader);
        leaders.retain(|&leader| leader != silent);
        let machines = copy_machines(&cluster, &leaders);
        for &from in voters {
            reconfigure(&mut cluster, &[Edit::Move { shard, from, to: sibling(from).unwrap() }], 8 * SECOND)?;
        }
        for seconds in 600..620 {
            let policy = Policy { repair_after_seconds: Some(seconds), ..Policy::default() };
            reconfigure(&mut cluster, &[Edit::Policy(policy)], SECOND)?;
        }
        let lost = config_at(&cluster, silent);
        restore(&mut cluster, machines, &[silent])?;
        if has_waited {
            recover_restored(&mut cluster)?;
            save(&mut cluster, follower, put(id, "after the recovery"))?;
        } else {
            recover_without_waiting(&mut cluster)?;
        }

        cluster.world.start(silent)?;
        cluster.run_for(20 * SECOND)?;
        assert!(cluster.lost_shards(&cluster.world.nodes()).is_empty(), "the defect: {shard} {has_copy}");
        if !has_waited {
            continue;
        }
        assert!(config_at(&cluster, follower).epoch() > lost.epoch());
        assert_all_have_one_config(&cluster);
        cluster.await_healthy()?;
        assert_eq!(data_or_error(cluster.read(follower, get_fresh(id))?), "after the recovery");
    }
    Ok(())
}

/// Makes the edits in a recovered cluster, and returns its config once a silent leader has carried a lost one over.
fn carry_over_after(edits: &[Edit]) -> Checked<Arc<Topology>> {
    let mut cluster = start()?;
    let machines = copy_machines(&cluster, &[HOME.leader, NEAR.leader]);
    change_config(&mut cluster, 0..5)?;
    restore(&mut cluster, machines, &[FAR.leader])?;
    recover_restored(&mut cluster)?;
    change(&mut cluster, edits)?;
    cluster.world.start(FAR.leader)?;
    cluster.run_for(10 * SECOND)?;
    assert_all_have_one_config(&cluster);
    Ok(config_at(&cluster, HOME.follower))
}

#[test]
fn a_config_that_is_carried_over_keeps_the_recovered_clusters_settings_and_drains() -> Checked {
    let policy = Policy { balancing_paused: true, ..Policy::default() };
    let config = carry_over_after(&[Edit::Policy(policy), Edit::Drain(1)])?;
    assert_eq!((config.spec().controller, config.changes().is_active(1)), (policy, false));
    Ok(())
}

#[test]
fn a_config_that_is_carried_over_keeps_a_home_that_the_recovered_cluster_has_changed() -> Checked {
    let config = carry_over_after(&[Edit::Home(SHARD, 1)])?;
    assert_eq!(config.home(SHARD), 1, "the defect: the change is undone");
    Ok(())
}

/// The silent leader hears only of the recovery, and the others hear of its config only after their change.
#[test]
fn a_config_that_was_carried_over_before_a_change_does_not_undo_it() -> Checked {
    let mut setup = three_regions();
    setup.leader.runs_controller = true;
    let (mut cluster, _) = start_cluster(setup)?;
    cluster.clients.allow_failures();
    let machines = copy_machines(&cluster, &[HOME.leader, NEAR.leader]);
    change_config(&mut cluster, 0..15)?;
    let lost = config_at(&cluster, FAR.leader);
    restore(&mut cluster, machines, &[FAR.leader])?;
    recover_restored(&mut cluster)?;
    let Succession::CarryOver(carried) = lost.succession(&config_at(&cluster, HOME.leader), FAR.leader)
    else {
        panic!("the lost config is not carried over");
    };
    let policy = Policy { balancing_paused: true, ..Policy::default() };
    change(&mut cluster, &[Edit::Policy(policy)])?;
    cluster.world.restore_cluster_file(FAR.leader, carried.into());
    cluster.world.start(FAR.leader)?;
    cluster.run_for(15 * SECOND)?;
    assert_all_have_one_config(&cluster);
    let config = config_at(&cluster, HOME.follower);
    assert!(config.epoch() > lost.epoch());
    assert_eq!(config.spec().controller, policy);
    Ok(())
}

#[test]
fn a_silent_leader_stops_if_its_config_would_undo_a_removal() -> Checked {
    let mut cluster = start()?;
    let machines = copy_machines(&cluster, &[HOME.leader, NEAR.leader]);
    change_config(&mut cluster, 0..5)?;
    restore(&mut cluster, machines, &[FAR.leader])?;
    recover_restored(&mut cluster)?;
    change(&mut cluster, &[Edit::Remove(NEAR.follower)])?;

    cluster.world.start(FAR.leader)?;
    assert!(cluster.run_until(5 * SECOND, |cluster| cluster.world.is_stranded(FAR.leader))?);
    assert!(config_at(&cluster, HOME.leader).is_removed(NEAR.follower));
    assert!(!cluster.world.is_stranded(HOME.leader));
    Ok(())
}

#[test]
fn the_catalog_refuses_a_change_that_was_made_from_a_lost_config() -> Checked {
    let mut cluster = start()?;
    let machines = copy_machines(&cluster, &VOTERS);
    change_config(&mut cluster, 0..1)?;
    let lost = config_at(&cluster, HOME.follower);
    restore(&mut cluster, machines, &[])?;
    recover_restored(&mut cluster)?;
    let recovered = config_at(&cluster, HOME.follower);
    assert_eq!(lost.epoch(), recovered.epoch());

    let next = lost.edited(&[Edit::Drain(0)]).unwrap().unwrap();
    assert_eq!(cluster.admin(HOME.follower, &[b"CONFIG.SET", &next.encode()])?.code(), Some("ERR"));
    cluster.run_for(SECOND)?;
    assert_eq!(config_at(&cluster, HOME.leader).spec(), recovered.spec());
    Ok(())
}

#[test]
fn a_leader_that_has_missed_a_new_follower_does_not_call_its_recovered_shards_lost() -> Checked {
    let mut cluster = start()?;
    let id = cluster.ids_on(SHARD).next().expect("ids do not run out");
    recover_restored(&mut cluster)?;
    cluster.world.kill(FAR.leader);
    let add = add_node(cluster.world.topology(), 2, Role::Follower);
    reconfigure(&mut cluster, &[add], 10 * SECOND)?;
    let new = *cluster.world.tier(Role::Follower).last().unwrap();
    save(&mut cluster, new, put(id, "kept"))?;
    assert_eq!(data_or_error(cluster.read(new, get(id))?), "kept");

    cluster.world.isolate(&[FAR.leader, new]);
    cluster.world.start(FAR.leader)?;
    for _ in 0..15 {
        cluster.run_for(SECOND)?;
        assert_eq!(data_or_error(cluster.read(new, get(id))?), "kept");
    }
    Ok(())
}
