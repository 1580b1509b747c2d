//! Leaders stop gracefully in turn, exit, and take their shards back, under pipelines of dependent writes.

use liana_model::cluster::{ClusterSpec, Edit, Role, Survive};
use liana_model::command::{LinkEdit, Operation};
use liana_model::{Id, mix64};
use liana_sim::clients::{CommandId, LIKED_BY, LIKES};
use liana_sim::world::Setup;
use liana_sim::{Checked, Cluster, MS, SECOND};

use super::assert_all_succeed;
use crate::blocks::block;
use crate::fixtures::*;
use crate::pipelines::{register, send};

/// Most leaders lack a copy of most shards, so their deliveries go through another leader, and the receipts come back that way.
#[test]
fn no_write_fails_while_the_leaders_that_forward_its_parts_restart() -> Checked {
    restart_three_leaders(start(3, Survive::Node, 40.0)?, 4)
}

#[test]
#[ignore = "a known issue"]
fn no_dependent_write_fails_while_very_distant_leaders_restart() -> Checked {
    restart_three_leaders(start(1, Survive::Region, 350.0)?, 8)
}

/// The first leader stops at several steps of the change.
#[test]
fn no_write_fails_while_leaders_restart_and_the_copies_change() -> Checked {
    for (from, to) in [(1, 2), (2, 1)] {
        for delay in (0..4).map(|step| step * 370 * MS) {
            let spec =
                ClusterSpec { shards: 6, copies: from, ..ClusterSpec::uniform(3, 2, 1, Survive::Region) };
            let mut setup = Setup { spec, ..three_regions() };
            setup.leader.runs_controller = true;
            let mut cluster = Cluster::ready(setup)?;
            cluster.clients.allow_failures();
            cluster.run_for(3 * SECOND)?;
            let next = cluster.world.topology().edited(&[Edit::Copies(to)]).unwrap().unwrap();
            let follower = cluster.world.tier(Role::Follower)[0];
            assert_eq!(cluster.admin(follower, &[b"CONFIG.SET", &next.encode()])?.code(), None);
            cluster.run_for(delay)?;
            restart_three_leaders(cluster, 1)?;
        }
    }
    Ok(())
}

/// The predecessor's delivery is slow, so the successor's would come first.
#[test]
fn a_successor_in_the_same_region_lets_no_relayed_write_expire() -> Checked {
    let mut cluster = start(3, Survive::Node, 40.0)?;
    let (primary, follower) =
        (cluster.world.primary_of(SHARD).unwrap(), cluster.world.tier(Role::Follower)[0]);
    let topology = cluster.world.topology().clone();
    let is_delivered_directly =
        |&shard: &u16| topology.home(shard) != 0 && topology.group(shard).has(primary);
    let destination = (0..6).find(is_delivered_directly).expect("the leader has a learner");
    let [home, near] = [SHARD, destination].map(|shard| cluster.ids_on(shard).next().unwrap());
    let remote = cluster.world.region(topology.home(destination));
    remote.iter().for_each(|&peer| cluster.world.report_congestion(primary, peer, true));
    let writes = register(&mut cluster, [block([put(home, 1), put(near, 1)]), put(near, 2)], false);
    let sent = send(&mut cluster, follower, &writes);
    cluster.run_for(20 * MS)?;
    cluster.world.begin_shutdown(primary);
    cluster.run_for(800 * MS)?;
    remote.iter().for_each(|&peer| cluster.world.report_congestion(primary, peer, false));
    assert_all_succeed(&mut cluster, sent)
}

fn start(leaders: usize, survive: Survive, round_trip_ms: f64) -> Checked<Cluster> {
    let mut spec = ClusterSpec { shards: 6, ..ClusterSpec::uniform(3, leaders, 1, survive) };
    spec.rtt_ms.iter_mut().flatten().filter(|trip| **trip > 0.0).for_each(|trip| *trip = round_trip_ms);
    let mut cluster = Cluster::ready(Setup { spec, workers: 2, ..three_regions() })?;
    cluster.clients.allow_failures();
    Ok(cluster)
}

/// Each pipeline has `depth` writes.
fn restart_three_leaders(mut cluster: Cluster, depth: u64) -> Checked {
    let mut sent = Vec::new();
    for leader in cluster.world.tier(Role::Leader).into_iter().take(3) {
        cluster.world.begin_shutdown(leader);
        write_until(&mut cluster, &mut sent, depth, |it| it.world.is_ready_to_stop(leader))?;
        cluster.world.kill(leader);
        let stopped_at = cluster.world.now();
        write_until(&mut cluster, &mut sent, depth, |it| it.world.now() > stopped_at + 500 * MS)?;
        cluster.world.start(leader)?;
        write_until(&mut cluster, &mut sent, depth, |it| it.health_problem().is_none())?;
    }
    assert_all_succeed(&mut cluster, sent)
}

fn write_until(
    cluster: &mut Cluster,
    sent: &mut Vec<CommandId>,
    depth: u64,
    is_done: impl Fn(&Cluster) -> bool,
) -> Checked {
    let (began, followers) = (cluster.world.now(), cluster.world.tier(Role::Follower));
    while !is_done(cluster) {
        assert!(cluster.world.now() < began + 15 * SECOND, "the restart is stuck");
        let first = sent.len() as Id + 1;
        let writes =
            register(cluster, (first..first + depth).map(|number| random_write(first, number)), false);
        sent.extend(send(cluster, followers[mix64(first) as usize % followers.len()], &writes));
        cluster.run_for(25 * MS)?;
    }
    Ok(())
}

/// A put, a link or a block of both, among the three ids from `first` on.
fn random_write(first: Id, number: u64) -> Operation {
    let draw = |which: u64, choices| mix64(8 * number + which) % choices;
    let (id1, id2) = (first + draw(0, 3), first + (draw(0, 3) + 1 + draw(1, 2)) % 3);
    let edit = LinkEdit::Add { time: None, data: number.to_string().into() };
    let link = Operation::Link { id1, kind: [LIKES, LIKED_BY][draw(2, 2) as usize], id2, edit };
    let object = put(first + draw(3, 3), number);
    match draw(4, 3) {
        0 => object,
        1 => link,
        _ => block([object, link]),
    }
}
