//! Races between a shard's log and the cluster config. Each lasts only a moment in a real cluster, so random
//! seeds never find it.
//!
//! There are two regions of three leaders. A shard's voters are all in its home region, so a move replaces
//! every voter.

use liana_model::cluster::{Edit, Role, Survive};
use liana_model::recovery::CopyState;
use liana_model::{Id, NodeId};
use liana_sim::world::{Latencies, Setup};
use liana_sim::{Checked, Cluster, MS, Operator, SECOND, add_node};
use liana_store::Replica;

use crate::damage_fixtures::{find_copy, wipe};
use crate::fixtures::*;

const OLD: [NodeId; 3] = [0, 1, 2];
const NEW: [NodeId; 3] = [4, 5, 6];
const OLD_FOLLOWER: NodeId = 3;
const NEW_FOLLOWER: NodeId = 7;

fn replica(cluster: &Cluster, node: NodeId) -> Option<&Replica> {
    cluster.world.store(node)?.replica(SHARD)
}

/// Whether, as far as the node has applied its log, these are the only voters.
fn has_voters(cluster: &Cluster, node: NodeId, voters: [NodeId; 3]) -> bool {
    replica(cluster, node).is_some_and(|it| it.members().all_voters().all(|voter| voters.contains(&voter)))
}

#[track_caller]
fn wait_until(cluster: &mut Cluster, condition: impl Fn(&Cluster) -> bool) -> Checked {
    assert!(cluster.run_until(30 * SECOND, condition)?, "the story did not reach the state that it needs");
    Ok(())
}

/// Starts to move the shard. The operator stops as soon as the shard is moving, so no old replica is removed.
fn begin_move(cluster: &mut Cluster) -> Checked {
    let mut operator = Operator::new(0, cluster);
    operator.edits = vec![Edit::Home(SHARD, 1)];
    while !cluster.world.topology().placement(SHARD).is_moving() {
        operator.act(cluster)?;
        cluster.run_for(10 * MS)?;
    }
    Ok(())
}

fn finish_move_and_expect(cluster: &mut Cluster, id: Id, data: &str) -> Checked {
    cluster.world.heal()?;
    reconfigure(cluster, &[], 30 * SECOND)?;
    cluster.await_healthy()?;
    assert_eq!(data_or_error(cluster.read(OLD_FOLLOWER, get_fresh(id))?), data);
    cluster.audit()
}

/// The slow voter's log is as long as any old voter's, so they would elect it, and two groups would each
/// commit entries.
#[test]
fn a_voter_that_has_logged_a_whole_move_and_applied_none_of_it_does_not_campaign_in_the_old_group() -> Checked
{
    for (restarts, waives_outsiders, starts_alone) in
        [(false, false, false), (true, false, false), (true, true, false), (true, true, true)]
    {
        let (mut cluster, id) = start_cluster(Setup::standard(2, Survive::Node))?;
        let slow_voter = 1;
        let old_peers = [0, 2];
        cluster.world.isolate(&[slow_voter]);
        for number in 0..200 {
            save(&mut cluster, OLD_FOLLOWER, put(id, format!("{number:03}").repeat(20_000)))?;
        }
        begin_move(&mut cluster)?;
        wait_until(&mut cluster, |cluster| old_peers.iter().all(|&node| has_voters(cluster, node, NEW)))?;
        cluster.world.isolate(&old_peers);

        cluster
            .world
            .set_latencies(slow_voter, Latencies { iteration: 100 * MS, ..cluster.world.setup().latencies });
        cluster.world.reconnect(&NEW, &[slow_voter]);
        cluster.world.reconnect(&[slow_voter], &NEW);
        let log_end = |cluster: &Cluster, node| replica(cluster, node).map(|it| it.log_span().end);
        let longest = old_peers.map(|node| log_end(&cluster, node)).into_iter().max().flatten();
        wait_until(&mut cluster, |cluster| log_end(cluster, slow_voter) > longest)?;
        assert!(has_voters(&cluster, slow_voter, OLD));

        cluster.world.isolate(&OLD);
        cluster.world.reconnect(&OLD, &OLD);
        if waives_outsiders {
            // It would otherwise not campaign for lack of the other leaders, whatever its log says.
            cluster.world.waive_outsiders();
        }
        if restarts {
            cluster.world.kill(slow_voter);
            cluster.world.start(slow_voter)?;
        }
        if starts_alone {
            // Its election is then due before its peers can tell it how far its log is committed.
            cluster.world.isolate(&[slow_voter]);
            cluster.run_for(5 * SECOND)?;
            cluster.world.reconnect(&OLD, &OLD);
        }
        save(&mut cluster, NEW_FOLLOWER, put(id, "written by the new group"))?;
        cluster.run_for(30 * SECOND)?;
        finish_move_and_expect(&mut cluster, id, "written by the new group")?;
    }
    Ok(())
}

/// Otherwise that primary would move the group back to the old voters, just as the operator removes their
/// replicas.
#[test]
fn a_primary_that_has_not_learned_of_a_move_does_not_undo_it() -> Checked {
    let (mut cluster, id) = start_cluster(Setup::standard(2, Survive::Node))?;
    let unaware = 4;
    let aware = [5, 6];
    // While the cluster still has its first config, no primary would change its group's members.
    let any_change = add_node(cluster.world.topology(), 0, Role::Follower);
    reconfigure(&mut cluster, &[any_change], 3 * SECOND)?;
    cluster.world.withhold_configs(unaware);
    cluster.world.isolate(&[unaware]);
    begin_move(&mut cluster)?;
    wait_until(&mut cluster, |cluster| replica(cluster, 0).is_some_and(|it| it.members().arrived))?;
    save(&mut cluster, OLD_FOLLOWER, put(id, "saved"))?;

    // The operator is told of the arrival, and is slow to act on it.
    let mut operator = Operator::new(0, &cluster);
    operator.act(&mut cluster)?;
    cluster.run_for(SECOND)?;
    cluster.world.reconnect_all();
    wait_until(&mut cluster, |cluster| has_voters(cluster, unaware, NEW))?;
    cluster.run_for(2 * SECOND)?;
    aware.into_iter().for_each(|node| cluster.world.begin_shutdown(node));
    wait_until(&mut cluster, |cluster| cluster.world.primary_of(SHARD) == Some(unaware))?;
    cluster.run_until(15 * SECOND, |cluster| {
        cluster.world.primary_of(SHARD).is_some_and(|n| OLD.contains(&n))
    })?;
    operator.act(&mut cluster)?;
    cluster.run_for(5 * SECOND)?;
    assert!(!cluster.world.topology().placement(SHARD).is_moving());

    cluster.world.release_configs(unaware);
    aware.into_iter().for_each(|node| cluster.world.kill(node));
    finish_move_and_expect(&mut cluster, id, "saved")
}

/// The config that removed the voters arrives late, when a later config has already made them voters again.
#[test]
fn voters_do_not_delete_their_replicas_for_a_cluster_config_that_is_older_than_their_logs() -> Checked {
    let (mut cluster, id) = start_cluster(Setup::standard(2, Survive::Node))?;
    let leader = 0;
    let unaware = [1, 2];
    // With the other shard's home here too, the first leader's replica is the one that stays as the region's
    // copy. With the catalog's home in the other region, configs can be committed without the two unaware
    // leaders.
    reconfigure(&mut cluster, &[Edit::Home(1, 0), Edit::Home(2, 1)], 30 * SECOND)?;
    unaware.into_iter().for_each(|node| cluster.world.withhold_configs(node));
    reconfigure(&mut cluster, &[Edit::Home(SHARD, 1)], 30 * SECOND)?;
    assert!(unaware.iter().all(|&node| !cluster.world.topology().group(SHARD).has(node)));
    reconfigure(&mut cluster, &[Edit::Home(SHARD, 0)], 30 * SECOND)?;
    assert!(has_voters(&cluster, leader, OLD));
    save(&mut cluster, OLD_FOLLOWER, put(id, "saved"))?;

    cluster.world.swap_disk(leader, Default::default());
    unaware.into_iter().for_each(|node| cluster.world.release_configs(node));
    cluster.run_for(5 * SECOND)?;
    save(&mut cluster, NEW_FOLLOWER, put(id, "saved by the two"))?;
    finish_move_and_expect(&mut cluster, id, "saved by the two")
}

/// The primary promotes the new voters on the strength of their last reports. The old voters still hold every
/// entry, so nothing is lost.
#[test]
fn a_move_finishes_though_most_of_the_new_voters_lose_their_disks_as_they_are_promoted() -> Checked {
    let (mut cluster, id) = start_cluster(Setup::standard(2, Survive::Node))?;
    let primary = 0;
    let wiped = [4, 5];
    // Otherwise the wiped nodes would be a majority of the other shard's voters.
    reconfigure(&mut cluster, &[Edit::Home(1, 0)], 30 * SECOND)?;
    save(&mut cluster, OLD_FOLLOWER, put(id, "saved"))?;
    begin_move(&mut cluster)?;
    let is_joint =
        |cluster: &Cluster| replica(cluster, primary).is_some_and(|it| !it.members().outgoing.is_empty());
    wait_until(&mut cluster, is_joint)?;
    wiped.into_iter().for_each(|node| cluster.world.swap_disk(node, Default::default()));
    cluster.run_for(5 * SECOND)?;
    finish_move_and_expect(&mut cluster, id, "saved")
}

/// The new voters cannot leave the joint configuration without the vote of the node that was recovered.
#[test]
fn a_recovered_node_that_the_cluster_config_does_not_name_keeps_its_replica_until_the_voters_take_over()
-> Checked {
    let (mut cluster, id) = start_cluster(Setup::standard(2, Survive::Node))?;
    let chosen = 1;
    // The other shards stay in the first region, so that only the story's shard is lost.
    reconfigure(&mut cluster, &[Edit::Home(1, 0), Edit::Home(2, 0)], 30 * SECOND)?;
    save(&mut cluster, OLD_FOLLOWER, put(id, "saved"))?;
    begin_move(&mut cluster)?;
    cluster.run_for(10 * SECOND)?;
    cluster.world.withhold_configs(chosen);
    reconfigure(&mut cluster, &[], 10 * SECOND)?;
    assert!(!cluster.world.topology().group(SHARD).has(chosen));

    wipe(&mut cluster, &NEW)?;
    cluster.run_for(5 * SECOND)?;
    let copy = find_copy(&cluster, chosen, SHARD, CopyState::Live).expect("the node has kept its replica");
    cluster.recover(SHARD, (chosen, copy), &cluster.world.nodes())?;
    cluster.run_for(10 * MS)?;
    cluster.world.release_configs(chosen);
    let is_joint =
        |cluster: &Cluster| replica(cluster, chosen).is_some_and(|it| !it.members().outgoing.is_empty());
    wait_until(&mut cluster, is_joint)?;

    cluster.world.block_packets(&[chosen], &NEW);
    let any_change = add_node(cluster.world.topology(), 0, Role::Follower);
    reconfigure(&mut cluster, &[any_change], 3 * SECOND)?;
    assert!(replica(&cluster, chosen).is_some(), "the node deleted a replica whose vote was needed");
    finish_move_and_expect(&mut cluster, id, "saved")
}

#[test]
fn the_status_counts_no_replica_that_is_leaving_in_place_of_one_that_is_down() -> Checked {
    let (mut cluster, _) = start_cluster(Setup::standard(2, Survive::Node))?;
    begin_move(&mut cluster)?;
    cluster.run_for(10 * SECOND)?;
    assert!(OLD.iter().all(|&node| replica(&cluster, node).is_some()));
    cluster.world.kill(NEW[2]);
    cluster.run_for(5 * SECOND)?;
    let status = cluster.world.status(&cluster.world.nodes());
    let shard = &status.shards[usize::from(SHARD)];
    assert_eq!(shard.current, shard.replicas - 1);
    Ok(())
}
