//! A restarted process votes at once if it can prove that its disk is current, and only then.

use liana_model::{Id, NodeId};
use liana_sim::world::{HungMachine, Proofs, Setup};
use liana_sim::{Checked, Cluster, MS, SECOND};

use crate::fixtures::*;

fn start_with(setup: Setup) -> Checked<(Cluster, Id)> {
    let (mut cluster, id) = start_cluster(Setup { proofs: Proofs::Always, ..setup })?;
    save(&mut cluster, HOME.follower, put(id, "first"))?;
    cluster.run_for(2 * SECOND)?;
    cluster.clients.allow_failures();
    Ok((cluster, id))
}

fn restart(cluster: &mut Cluster, node: NodeId) -> Checked {
    cluster.world.kill(node);
    cluster.world.start(node)
}

/// Commits a write that [`FAR`] lacks, and then leaves that region with only [`NEAR`] in reach, whose leader is down.
fn write_without_far_region(cluster: &mut Cluster, id: Id) -> Checked {
    cluster.world.isolate(&FAR.nodes());
    cluster.run_for(5 * SECOND)?;
    save(cluster, HOME.follower, put(id, "acknowledged"))?;
    NEAR.nodes().into_iter().for_each(|node| cluster.world.kill(node));
    cluster.world.isolate(&HOME.nodes());
    let rest = [NEAR.nodes(), FAR.nodes()].concat();
    cluster.world.reconnect(&rest, &rest);
    Ok(())
}

fn assert_write_survives(cluster: &mut Cluster, id: Id) -> Checked {
    cluster.run_for(8 * SECOND)?;
    assert_eq!(data_or_error(cluster.write(FAR.follower, put(id, "on a fork"))?), "UNAVAILABLE");
    cluster.world.heal()?;
    cluster.await_healthy()?;
    assert_eq!(data_or_error(cluster.read(FAR.follower, get_fresh(id))?), "acknowledged");
    Ok(())
}

#[test]
fn voters_that_restart_beside_a_dead_one_go_on_however_often_and_however_soon() -> Checked {
    in_each_format(|format| {
        let (mut cluster, id) = start_with(in_format(format, three_regions()))?;
        cluster.world.destroy(FAR.leader);
        for gap in [0, 30 * MS, 1300 * MS, 4 * SECOND] {
            for node in [HOME.leader, NEAR.leader, HOME.leader] {
                cluster.run_for(gap)?;
                restart(&mut cluster, node)?;
                assert!(cluster.world.has_resumed(node));
            }
            cluster.run_for(5 * SECOND)?;
            save(&mut cluster, NEAR.follower, put(id, gap))?;
        }
        Ok(())
    })
}

#[test]
fn an_old_disk_satisfies_neither_the_proof_nor_the_one_that_its_own_process_leaves() -> Checked {
    // The far region's shard has an election when that is cut off, so the disk lacks either a vote, or only entries.
    [true, false].into_iter().try_for_each(restart_twice_on_old_disk)
}

fn restart_twice_on_old_disk(lacks_vote: bool) -> Checked {
    let (mut cluster, id) = start_with(three_regions())?;
    if !lacks_vote {
        cluster.world.isolate(&FAR.nodes());
        cluster.run_for(5 * SECOND)?;
    }
    let old = cluster.world.back_up(NEAR.leader);
    write_without_far_region(&mut cluster, id)?;
    cluster.world.swap_disk(NEAR.leader, old);
    for _ in 0..2 {
        restart(&mut cluster, NEAR.leader)?;
        cluster.run_for(SECOND)?;
    }
    assert_write_survives(&mut cluster, id)
}

#[test]
fn a_machine_whose_leader_has_since_run_elsewhere_recovers_in_spite_of_its_proof() -> Checked {
    let (mut cluster, id) = start_with(three_regions())?;
    cluster.world.kill(NEAR.leader);
    let first_machine = cluster.world.set_aside(NEAR.leader);
    cluster.world.start(NEAR.leader)?;
    cluster.run_for(SECOND)?;
    cluster.await_healthy()?;
    write_without_far_region(&mut cluster, id)?;

    cluster.world.exchange_machine(first_machine);
    cluster.world.start(NEAR.leader)?;
    assert!(cluster.world.has_resumed(NEAR.leader));
    assert_write_survives(&mut cluster, id)
}

/// A second run of the same seed supplies the snapshot. The process restarts before any peer can tell it that it has gone back.
#[test]
fn a_snapshot_of_a_whole_machine_does_not_count_although_its_disk_satisfies_its_proof() -> Checked {
    let stop_near_leader = || -> Checked<(Cluster, Id)> {
        let (mut cluster, id) = start_with(three_regions())?;
        cluster.world.kill(NEAR.leader);
        Ok((cluster, id))
    };
    let snapshot: HungMachine = stop_near_leader()?.0.world.set_aside(NEAR.leader);
    let (mut cluster, id) = stop_near_leader()?;
    cluster.world.start(NEAR.leader)?;
    cluster.run_for(3 * SECOND)?;
    write_without_far_region(&mut cluster, id)?;

    restart(&mut cluster, FAR.leader)?;
    cluster.world.exchange_machine(snapshot);
    cluster.world.start(NEAR.leader)?;
    assert!(cluster.world.has_resumed(NEAR.leader) && cluster.world.has_resumed(FAR.leader));
    assert_write_survives(&mut cluster, id)
}

#[test]
fn a_replica_that_has_resumed_answers_nothing_until_it_has_caught_up() -> Checked {
    let (mut cluster, id) = start_with(three_regions())?;
    cluster.world.isolate(&FAR.nodes());
    save(&mut cluster, HOME.follower, put(id, "second"))?;
    FAR.nodes().into_iter().try_for_each(|node| restart(&mut cluster, node))?;
    assert!(cluster.world.has_resumed(FAR.leader));
    cluster.run_for(5 * SECOND)?;
    assert_eq!(data_or_error(cluster.read(FAR.follower, get(id))?), "UNAVAILABLE");
    cluster.world.heal()?;
    cluster.await_healthy()
}

#[test]
fn a_leader_that_has_found_damage_or_a_full_disk_does_not_resume() -> Checked {
    let (mut cluster, _) = start_with(three_regions())?;
    cluster.world.kill(NEAR.leader);
    cluster.world.lose_writes(NEAR.leader, cluster.world.back_up(NEAR.leader));
    cluster.world.start(NEAR.leader)?;
    assert!(!cluster.world.has_resumed(NEAR.leader));
    cluster.await_healthy()?;

    cluster.world.fill_disk(FAR.leader);
    cluster.run_for(2 * SECOND)?;
    cluster.world.free_disk(FAR.leader)?;
    assert!(!cluster.world.has_resumed(FAR.leader));
    cluster.await_healthy()
}
