//! A move pauses a shard's writes so briefly that even blocks with links keep their time.

use liana_model::cluster::{ClusterSpec, Edit, Role, Survive, TERMS_PER_ERA};
use liana_model::command::{LinkEdit, Operation};
use liana_model::{Id, NodeId};
use liana_sim::clients::{CommandId, FRIEND};
use liana_sim::world::Setup;
use liana_sim::{Checked, Cluster, MS, Operator, SECOND};

use crate::blocks::block;
use crate::fixtures::*;

/// A block that makes three ids each other's friends.
fn triangle(first: Id) -> Operation {
    block([(0, 1), (1, 2), (2, 0)].map(|(one, other)| {
        let edit = LinkEdit::Add { time: None, data: format!("{first}-{one}").into() };
        Operation::Link { id1: first + one, kind: FRIEND, id2: first + other, edit }
    }))
}

/// Such a block needs six round trips, so it cannot also wait a second for a primary whose log never comes to rest.
#[test]
fn no_block_fails_while_busy_shards_move_between_distant_regions() -> Checked {
    move_homes_under_blocks(regions_apart(350.0)?)
}

#[test]
#[ignore = "a known issue"]
fn no_block_fails_while_shards_move_between_regions_that_are_half_a_second_apart() -> Checked {
    let mut cluster = regions_apart(500.0)?;
    cluster.clients.allow_failures();
    move_homes_under_blocks(cluster)
}

/// The blocks go through a region whose leader stays, and the stopping leader is never killed.
#[test]
#[ignore = "a known issue"]
fn no_block_fails_while_a_distant_leader_stops() -> Checked {
    let mut cluster = regions_apart(350.0)?;
    cluster.clients.allow_failures();
    let mut sent = Vec::new();
    for round in 0..300 {
        if round == 150 {
            cluster.world.begin_shutdown(HOME.leader);
        }
        sent.push(send_triangle(&mut cluster, FAR.follower, 1 + 3 * round)?);
    }
    assert_all_succeed(&mut cluster, sent)
}

/// A new connection makes a primary doubt its uncommitted entries, and it would then drop the votes that begin its era.
#[test]
fn a_learner_that_keeps_reconnecting_does_not_make_a_primary_lose_the_election_that_begins_its_era() -> Checked
{
    (15..25).try_for_each(move_voters_while_a_learner_reconnects)
}

/// The learner's connections break once in `period` steps of 20 ms.
fn move_voters_while_a_learner_reconnects(period: u32) -> Checked {
    let mut spec = ClusterSpec { shards: 3, ..ClusterSpec::uniform(3, 3, 1, Survive::Node) };
    spec.rtt_ms = vec![vec![0.0, 250.0, 2.0], vec![250.0, 0.0, 2.0], vec![2.0, 2.0, 0.0]];
    let mut cluster = Cluster::ready(Setup { spec, ..three_regions() })?;
    let topology = cluster.world.topology().clone();
    let learner = topology
        .group(0)
        .replicas()
        .find(|&node| topology.region_of(node) == 2)
        .expect("every region has one");
    let began = cluster.world.now();
    let mut operator = Operator::new(began, &cluster);
    operator.edits = [Edit::Home(0, 1)].into();
    let (mut led_at, mut longest_pause) = (began, 0);
    for step in 0..750 {
        operator.act(&mut cluster)?;
        if step % period == 0 {
            cluster.world.break_all_connections(learner);
        }
        cluster.run_for(20 * MS)?;
        longest_pause = longest_pause.max(cluster.world.now() - led_at);
        led_at = cluster.world.primary_of(0).map_or(led_at, |_| cluster.world.now());
    }
    let primary = cluster.world.primary_of(0).expect("the shard has a primary");
    let term = cluster.world.store(primary).and_then(|stores| stores.replica(0)).expect("it runs").term();
    assert!(term >= TERMS_PER_ERA, "no era has begun");
    assert!(longest_pause < 600 * MS, "the shard had no primary for {longest_pause} µs");
    Ok(())
}

fn regions_apart(round_trip_ms: f64) -> Checked<Cluster> {
    let mut spec = ClusterSpec { shards: 8, ..ClusterSpec::uniform(3, 1, 1, Survive::Region) };
    spec.rtt_ms.iter_mut().flatten().filter(|trip| **trip > 0.0).for_each(|trip| *trip = round_trip_ms);
    Cluster::ready(Setup { spec, ..three_regions() })
}

fn move_homes_under_blocks(mut cluster: Cluster) -> Checked {
    let mut senders = cluster.world.tier(Role::Follower).into_iter().cycle().zip((1..).step_by(3));
    let mut sent = Vec::new();
    for region in 0..3 {
        let began = cluster.world.now();
        let mut operator = Operator::new(began, &cluster);
        operator.edits = (0..8).map(|shard| Edit::Home(shard, region)).collect();
        while !operator.is_done(cluster.world.topology()) || cluster.health_problem().is_some() {
            assert!(cluster.world.now() < began + 60 * SECOND, "the move never ends");
            operator.act(&mut cluster)?;
            let (follower, first) = senders.next().expect("ids do not run out");
            sent.push(send_triangle(&mut cluster, follower, first)?);
        }
    }
    assert_all_succeed(&mut cluster, sent)
}

/// Sends a block, and lets 20 ms pass.
fn send_triangle(cluster: &mut Cluster, follower: NodeId, first: Id) -> Checked<CommandId> {
    let write = cluster.model.registry.register(triangle(first), false).expect("the ids are new");
    let client = cluster.connect(follower);
    let command_id = cluster.send_write(client, write, None);
    cluster.keep_reply(command_id);
    cluster.run_for(20 * MS)?;
    Ok(command_id)
}

fn assert_all_succeed(cluster: &mut Cluster, sent: Vec<CommandId>) -> Checked {
    for command_id in sent {
        let reply = cluster.reply(command_id)?;
        assert_eq!(reply.code(), None, "the defect: {reply:?}");
    }
    Ok(())
}
