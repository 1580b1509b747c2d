//! Followers that come and go in seats, while the leaders run the real controller.

use liana_model::cluster::{ClusterSpec, Role, Survive};
use liana_model::slot::SLOTS;
use liana_model::{Id, NodeId};
use liana_sim::world::{Proofs, Setup};
use liana_sim::{Checked, Cluster, MS, SECOND};
use liana_store::engine::MemoryEngine;

use crate::damage_fixtures::*;
use crate::fixtures::*;

/// The last region's seat. Each region has a leader, a follower and a seat.
const SEAT: NodeId = 8;

/// Returns once every seat has been taken.
fn start() -> Checked<(Cluster, Id)> {
    let mut setup = Setup { spec: ClusterSpec::uniform(3, 1, 2, Survive::Region), ..three_regions() };
    setup.spec.nodes.iter_mut().skip(2).step_by(3).for_each(|node| node.seat = true);
    setup.leader.runs_controller = true;
    setup.proofs = Proofs::None;
    let (mut cluster, id) = start_cluster(setup)?;
    save(&mut cluster, HOME.follower, put(id, "first"))?;
    cluster.run_for(SECOND)?;
    assert!(cluster.run_until(10 * SECOND, |cluster| slots_of_seat(cluster) > 0)?);
    Ok((cluster, id))
}

fn slots_of_seat(cluster: &Cluster) -> usize {
    let owners = cluster.world.topology().slot_owners(2).by_follower();
    owners.get(&SEAT).into_iter().flatten().map(|slots| slots.len()).sum()
}

#[test]
fn a_seat_gains_its_share_in_steps_each_time_that_it_is_started() -> Checked {
    let (mut cluster, _) = start()?;
    let nodes = cluster.world.topology().nodes().len();
    for _ in 0..2 {
        assert!(slots_of_seat(&cluster) <= SLOTS / 32);
        assert!(cluster.run_until(80 * SECOND, |cluster| slots_of_seat(cluster) == SLOTS / 2)?);
        cluster.world.kill(SEAT);
        assert!(cluster.run_until(15 * SECOND, |cluster| cluster.world.topology().is_vacant(SEAT))?);
        let epoch = cluster.world.topology().epoch();
        cluster.run_for(10 * SECOND)?;
        assert_eq!(cluster.world.topology().epoch(), epoch, "a vacant seat costs no config");
        cluster.world.start(SEAT)?;
        assert!(cluster.run_until(10 * SECOND, |cluster| slots_of_seat(cluster) > 0)?);
    }
    assert_eq!(cluster.world.topology().nodes().len(), nodes);
    Ok(())
}

#[test]
fn a_seat_that_is_cut_off_keeps_serving_and_is_taken_again_after_the_heal() -> Checked {
    let (mut cluster, id) = start()?;
    assert_eq!(data_or_error(cluster.read(SEAT, get(id))?), "first");
    cluster.world.isolate(&[SEAT]);
    assert!(cluster.run_until(20 * SECOND, |cluster| cluster.world.topology().is_vacant(SEAT))?);
    save(&mut cluster, HOME.follower, put(id, "second"))?;
    assert_eq!(data_or_error(cluster.read(SEAT, get(id))?), "first");

    cluster.world.reconnect_all();
    cluster.run_for(5 * SECOND)?;
    assert_eq!(data_or_error(cluster.read(SEAT, get(id))?), "second");
    assert!(cluster.run_until(10 * SECOND, |cluster| slots_of_seat(cluster) > 0)?);
    Ok(())
}

#[test]
fn a_region_that_is_cut_off_keeps_its_seats() -> Checked {
    let (mut cluster, _) = start()?;
    assert_eq!(cluster.world.tier(Role::Follower).last(), Some(&SEAT));
    cluster.world.isolate(&cluster.world.region(2));
    assert!(!cluster.run_until(25 * SECOND, |cluster| cluster.world.topology().is_vacant(SEAT))?);
    Ok(())
}

fn await_vacancy(cluster: &mut Cluster) -> Checked {
    assert!(cluster.run_until(20 * SECOND, |cluster| cluster.world.topology().is_vacant(SEAT))?);
    cluster.run_for(SECOND)
}

/// Whether the shard takes a write after every leader has rebooted.
fn serves_after_reboot(cluster: &mut Cluster, id: Id) -> Checked<bool> {
    cluster.clients.allow_failures();
    let leaders = cluster.world.tier(Role::Leader);
    leaders.iter().for_each(|&leader| cluster.world.cut_power(leader));
    leaders.iter().try_for_each(|&leader| cluster.world.start(leader))?;
    cluster.run_for(5 * SECOND)?;
    let data = cluster.world.now();
    Ok(cluster.write(HOME.follower, put(id, data))?.code().is_none())
}

#[test]
fn old_disks_serve_nothing_while_the_seat_that_alone_shows_their_loss_is_cut_off_and_counts_as_vacant()
-> Checked {
    let (mut cluster, id) = start()?;
    let leaders = cluster.world.tier(Role::Leader);
    let old = back_up(&cluster, &leaders);
    save(&mut cluster, SEAT, put(id, "lost"))?;
    cluster.clients.allow_failures();
    cluster.world.isolate(&[SEAT]);
    await_vacancy(&mut cluster)?;

    // The cluster files keep the later config, in which the seat is vacant.
    cluster.world.renew_cluster_files();
    let others = cluster.world.others(&[SEAT]);
    others.iter().for_each(|&node| cluster.world.kill(node));
    restore_old_disks(&mut cluster, old)?;
    others.iter().try_for_each(|&node| cluster.world.start(node))?;
    cluster.run_for(20 * SECOND)?;
    assert!(leaders.iter().all(|&leader| cluster.world.config_at(leader).unwrap().is_vacant(SEAT)));
    assert_eq!(data_or_error(cluster.read(HOME.follower, get_fresh(id))?), "UNAVAILABLE");

    cluster.world.reconnect_all();
    cluster.run_for(5 * SECOND)?;
    assert!(cluster.lost_shards(&leaders).contains(&SHARD));
    Ok(())
}

/// Kills the seat, and waits until nobody would wait for it.
fn vacate(cluster: &mut Cluster) -> Checked {
    cluster.clients.allow_failures();
    cluster.world.kill(SEAT);
    await_vacancy(cluster)?;
    assert!(cluster.world.topology().is_forgotten(SEAT));
    Ok(())
}

/// Cuts the seat off, and restarts every other node, the leaders on these disks. Returns what a `FRESH` read then gets.
fn read_after_restore(cluster: &mut Cluster, old: Vec<(NodeId, MemoryEngine)>, id: Id) -> Checked<String> {
    cluster.world.isolate(&[SEAT]);
    let others = cluster.world.others(&[SEAT]);
    others.iter().for_each(|&node| cluster.world.kill(node));
    restore_old_disks(cluster, old)?;
    others.iter().try_for_each(|&node| cluster.world.start(node))?;
    cluster.run_for(20 * SECOND)?;
    Ok(data_or_error(cluster.read(HOME.follower, get_fresh(id))?))
}

#[test]
fn old_disks_serve_nothing_while_a_seat_that_has_seen_their_loss_in_its_first_moment_is_cut_off() -> Checked {
    let (mut cluster, id) = start()?;
    vacate(&mut cluster)?;
    let old = back_up(&cluster, &cluster.world.tier(Role::Leader));
    save(&mut cluster, HOME.follower, put(id, "lost"))?;
    cluster.world.start(SEAT)?;
    assert!((0..1000).any(|_| cluster.read(SEAT, get_fresh(id)).is_ok_and(|it| data_or_error(it) == "lost")));
    cluster.world.renew_cluster_files();
    assert_eq!(read_after_restore(&mut cluster, old, id)?, "UNAVAILABLE");
    Ok(())
}

#[test]
fn a_seat_learns_nothing_while_the_catalog_is_out_of_its_reach() -> Checked {
    let (mut cluster, id) = start()?;
    vacate(&mut cluster)?;
    cluster.world.isolate(&cluster.world.region(2));
    cluster.world.start(SEAT)?;
    cluster.run_for(10 * SECOND)?;
    assert_eq!(data_or_error(cluster.read(SEAT - 1, get(id))?), "first");
    assert_ne!(data_or_error(cluster.read(SEAT, get(id))?), "first");

    cluster.world.reconnect_all();
    cluster.run_for(5 * SECOND)?;
    assert_eq!(data_or_error(cluster.read(SEAT, get(id))?), "first");
    Ok(())
}

#[test]
#[ignore = "a known issue"]
fn old_disks_from_before_a_seat_was_taken_wait_for_it_although_every_later_config_is_lost() -> Checked {
    let (mut cluster, id) = start()?;
    vacate(&mut cluster)?;
    let old_config = cluster.world.topology().clone();
    let old = back_up(&cluster, &cluster.world.tier(Role::Leader));
    cluster.world.start(SEAT)?;
    cluster.run_for(5 * SECOND)?;
    save(&mut cluster, SEAT, put(id, "lost"))?;
    for node in cluster.world.others(&[SEAT]) {
        cluster.world.kill(node);
        cluster.world.restore_cluster_file(node, old_config.clone());
    }
    let read = read_after_restore(&mut cluster, old, id);
    assert!(read.is_ok_and(|it| it == "UNAVAILABLE"), "the defect: the old disks serve");
    Ok(())
}

#[test]
fn rebooted_voters_do_not_wait_for_a_seat_that_has_crashed_or_is_cut_off() -> Checked {
    let (mut cluster, id) = start()?;
    vacate(&mut cluster)?;
    assert_eq!(cluster.world.status(&cluster.world.others(&[SEAT])).warnings, [""; 0]);
    assert!(serves_after_reboot(&mut cluster, id)?);

    cluster.world.start(SEAT)?;
    assert!(cluster.run_until(20 * SECOND, |cluster| slots_of_seat(cluster) > 0)?);
    cluster.world.isolate(&[SEAT]);
    await_vacancy(&mut cluster)?;
    assert!(serves_after_reboot(&mut cluster, id)?);
    Ok(())
}

#[test]
fn a_seat_is_awaited_while_a_silent_leader_may_still_serve_it() -> Checked {
    let (mut cluster, id) = start()?;
    cluster.clients.allow_failures();
    cluster.world.isolate(&cluster.world.region(2));
    assert!(!cluster.run_until(20 * SECOND, |cluster| cluster.world.topology().is_muted(SEAT))?);
    cluster.world.kill(SEAT);
    cluster.world.reconnect_all();
    assert!(!serves_after_reboot(&mut cluster, id)?);
    let advice = format!("`liana reconfigure excuse {}`", cluster.world.topology().node(SEAT).name);
    assert!(cluster.world.status(&cluster.world.nodes()).problems.iter().any(|it| it.contains(&advice)));
    assert_eq!(cluster.world.excuse(SEAT)?, Ok(()));
    cluster.run_for(SECOND)?;
    assert!(serves_after_reboot(&mut cluster, id)?);
    Ok(())
}

#[test]
fn the_status_warns_of_a_vacant_seat_that_is_not_yet_forgotten() -> Checked {
    let (mut cluster, _) = start()?;
    cluster.clients.allow_failures();
    // No seat is forgotten while a leader is silent.
    cluster.world.kill(cluster.world.tier(Role::Leader)[1]);
    cluster.world.kill(SEAT);
    await_vacancy(&mut cluster)?;
    assert!(!cluster.world.topology().is_forgotten(SEAT));
    let name = cluster.world.topology().node(SEAT).name.clone();
    let warnings = cluster.world.status(&cluster.world.others(&[SEAT])).warnings;
    assert!(warnings.iter().any(|it| it.contains("reboot now") && it.contains(&name)), "{warnings:?}");
    Ok(())
}

#[test]
fn a_reboot_at_any_moment_of_a_seat_s_return_needs_no_operator() -> Checked {
    for delay in (0..2000).step_by(200) {
        let (mut cluster, id) = start()?;
        vacate(&mut cluster)?;
        cluster.world.start(SEAT)?;
        cluster.run_for(delay * MS)?;
        assert!(serves_after_reboot(&mut cluster, id)?);
        cluster.run_for(2 * SECOND)?;
        save(&mut cluster, SEAT, put(id, "through the seat"))?;
    }
    Ok(())
}
