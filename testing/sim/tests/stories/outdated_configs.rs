//! Nodes that have missed a change of the cluster, or have forgotten it with their disks.

use liana_model::cluster::{Edit, Role, Survive};
use liana_model::recovery::CopyState;
use liana_sim::world::Setup;
use liana_sim::{Checked, SECOND, add_node};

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
