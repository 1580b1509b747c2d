//! The promises hold while shards move, and while leaders are replaced or restarted.

use liana_model::cluster::{ClusterSpec, Edit, Role, Survive};
use liana_model::recovery::CopyState;
use liana_sim::world::Setup;
use liana_sim::{Checked, Cluster, MS, Micros, SECOND, add_node};

use crate::damage_fixtures::*;
use crate::fixtures::*;

/// The paused voter's two former peers have deleted their replicas and started empty ones, which in plain
/// Raft would vote for any candidate.
#[test]
fn a_voter_that_was_paused_throughout_a_move_and_the_move_back_cannot_revive_the_old_group() -> Checked {
    for restarts in [false, true] {
        let (mut cluster, id) = start_cluster(Setup::standard(2, Survive::Node))?;
        let paused_voter = 0;
        let old_peers = [1, 2];
        let new_voters = [4, 5, 6];
        let follower = 7;
        // With the other shard's home here too, the paused voter's replica is the one that stays as the
        // region's copy.
        reconfigure(&mut cluster, &[Edit::Home(1, 0)], 20 * SECOND)?;
        cluster.world.isolate(&[paused_voter]);
        cluster.world.pause(paused_voter);
        reconfigure(&mut cluster, &[Edit::Home(SHARD, 1)], 30 * SECOND)?;
        assert!(old_peers.iter().all(|&node| cluster.health(node, SHARD).is_none()));
        save(&mut cluster, follower, put(id, "written abroad"))?;

        cluster.world.block_packets(&new_voters, &old_peers);
        reconfigure(&mut cluster, &[Edit::Home(SHARD, 0)], 15 * SECOND)?;
        assert!(old_peers.iter().all(|&node| cluster.health(node, SHARD).is_some()));
        if restarts {
            cluster.world.kill(paused_voter);
            cluster.world.start(paused_voter)?;
        }
        cluster.world.reconnect(&[0, 1, 2], &[0, 1, 2]);
        cluster.world.resume(paused_voter);
        cluster.run_for(15 * SECOND)?;

        cluster.world.heal()?;
        reconfigure(&mut cluster, &[], 30 * SECOND)?;
        cluster.await_healthy()?;
        assert_eq!(data_or_error(cluster.read(follower, get_fresh(id))?), "written abroad");
    }
    Ok(())
}

/// Two empty replicas cannot elect the paused voter, because they know that they are rebuilding. A replica on
/// an old disk does not know that. Only the log position at which the shard arrived, which the cluster config
/// records, keeps the old group from electing a primary.
#[test]
fn a_voter_that_was_paused_throughout_a_move_and_one_with_an_old_disk_cannot_revive_the_old_group() -> Checked
{
    let (mut cluster, id) = start_cluster(Setup::standard(2, Survive::Node))?;
    let paused_voter = 0;
    let restored = 1;
    let old_peers = [1, 2];
    let new_voters = [4, 5, 6];
    let follower = 7;
    reconfigure(&mut cluster, &[Edit::Home(1, 0)], 20 * SECOND)?;
    let old_disk = cluster.world.back_up(restored);
    cluster.world.isolate(&[paused_voter]);
    cluster.world.pause(paused_voter);
    reconfigure(&mut cluster, &[Edit::Home(SHARD, 1)], 30 * SECOND)?;
    save(&mut cluster, follower, put(id, "written abroad"))?;

    cluster.world.block_packets(&new_voters, &old_peers);
    reconfigure(&mut cluster, &[Edit::Home(SHARD, 0)], 15 * SECOND)?;
    assert!(old_peers.iter().all(|&node| cluster.health(node, SHARD).is_some()));
    cluster.world.swap_disk(restored, old_disk);
    cluster.world.start(restored)?;
    cluster.world.reconnect(&[0, 1, 2], &[0, 1, 2]);
    cluster.world.resume(paused_voter);
    cluster.run_for(15 * SECOND)?;

    cluster.world.heal()?;
    reconfigure(&mut cluster, &[], 30 * SECOND)?;
    cluster.await_healthy()?;
    assert_eq!(data_or_error(cluster.read(follower, get_fresh(id))?), "written abroad");
    cluster.audit()
}

/// The only copy that is left still takes a former voter for an intact one, so it sees no loss by itself.
#[test]
fn a_lost_shard_is_still_called_lost_once_it_is_told_to_move() -> Checked {
    let spec = ClusterSpec { shards: 1, ..ClusterSpec::uniform(1, 5, 1, Survive::Node) };
    let (mut cluster, id) = start_cluster(Setup { spec, ..three_regions() })?;
    let (stale_voter, follower) = (1, 5);
    assert_eq!(cluster.world.topology().group(SHARD).voters, [0, stale_voter, 2]);
    save(&mut cluster, follower, put(id, "before the move"))?;
    cluster.run_for(SECOND)?;
    cluster.clients.allow_failures();
    cluster.world.isolate(&[stale_voter]);
    reconfigure(&mut cluster, &[Edit::Move { shard: SHARD, from: 2, to: 3 }], 20 * SECOND)?;
    assert_eq!(cluster.health(2, SHARD), None);
    [0, 3].into_iter().for_each(|voter| flip_bit_in_object(&mut cluster, voter, id));
    assert_refuses(&mut cluster, id)?;

    cluster.world.heal()?;
    reconfigure(&mut cluster, &[Edit::Move { shard: SHARD, from: 0, to: 4 }], 10 * SECOND)?;
    assert!(cluster.world.topology().placement(SHARD).is_moving());
    assert_refuses(&mut cluster, id)?;

    let copy = find_copy(&cluster, stale_voter, SHARD, CopyState::Live).unwrap();
    cluster.recover(SHARD, (stale_voter, copy), &cluster.world.nodes())?;
    reconfigure(&mut cluster, &[], 20 * SECOND)?;
    assert!(!cluster.world.topology().is_changing());
    assert_eq!(data_or_error(cluster.read(follower, get_fresh(id))?), "before the move");
    cluster.audit()
}

/// If the new voter were simply added first, its region would for a moment have two votes of four.
#[test]
fn any_region_may_be_lost_at_any_moment_while_a_leader_is_replaced() -> Checked {
    for (lost, time) in (0..3).flat_map(|lost| (0..40).map(move |step| (lost, step * 250 * MS))) {
        let (mut cluster, id) = start_cluster(three_regions())?;
        let edits = [add_node(cluster.world.topology(), 0, Role::Leader), Edit::Remove(HOME.leader)];
        reconfigure(&mut cluster, &edits, time)?;
        cluster.world.region(lost).into_iter().for_each(|node| cluster.world.cut_power(node));
        cluster.run_for(4 * SECOND)?;
        let began = cluster.world.now();
        let survivor = if lost == 2 { NEAR } else { FAR };
        let reply = cluster.write(survivor.follower, put(id, "goes on"))?;
        let in_time = reply.code().is_none() && cluster.world.now() - began < SECOND;
        assert!(in_time, "with region {lost} lost after {time} us, a write got {reply:?}");
    }
    Ok(())
}

#[test]
fn leaders_that_hand_over_before_they_stop_fail_no_write_and_hold_none_up_for_an_election() -> Checked {
    let (mut cluster, id) = start_cluster(three_regions())?;
    let keep_writing = |cluster: &mut Cluster, time: Micros| {
        let end = cluster.world.now() + time;
        for region in [HOME, NEAR, FAR].into_iter().cycle().take(999) {
            let began = cluster.world.now();
            if began < end {
                save(cluster, region.follower, put(id, began))?;
                assert!(cluster.world.now() - began < SECOND, "the write at {began} us was slow");
            }
        }
        Checked::Ok(())
    };
    for region in [HOME, NEAR, FAR] {
        cluster.world.begin_shutdown(region.leader);
        keep_writing(&mut cluster, 2 * SECOND)?;
        cluster.world.kill(region.leader);
        keep_writing(&mut cluster, 2 * SECOND)?;
        cluster.world.start(region.leader)?;
        keep_writing(&mut cluster, 5 * SECOND)?;
    }
    cluster.await_healthy()
}
