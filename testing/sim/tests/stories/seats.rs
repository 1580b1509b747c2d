//! Followers that come and go in seats, while the leaders run the real controller.

use liana_model::cluster::{ClusterSpec, Role, Survive};
use liana_model::slot::SLOTS;
use liana_model::{Id, NodeId};
use liana_sim::world::Setup;
use liana_sim::{Checked, Cluster, SECOND};

use crate::fixtures::*;

/// The last region's seat. Each region has a leader, a follower and a seat.
const SEAT: NodeId = 8;

/// Returns once every seat has been taken.
fn start() -> Checked<(Cluster, Id)> {
    let mut setup = Setup { spec: ClusterSpec::uniform(3, 1, 2, Survive::Region), ..three_regions() };
    setup.spec.nodes.iter_mut().skip(2).step_by(3).for_each(|node| node.seat = true);
    setup.leader.runs_controller = true;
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
