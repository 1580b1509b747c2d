//! A move pauses a shard's writes so briefly that even blocks with links keep their time.

mod rolling_restarts;

use liana_model::cluster::{ClusterSpec, Edit, Role, Survive, TERMS_PER_ERA};
use liana_model::command::{LinkEdit, Operation};
use liana_model::{Id, NodeId};
use liana_sim::clients::{CommandId, FRIEND};
use liana_sim::world::Setup;
use liana_sim::{Checked, Cluster, MS, Operator, SECOND};

use crate::blocks::{block, ids_in_each_region};
use crate::fixtures::*;
use crate::pipelines::{register, send};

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
fn no_block_fails_while_shards_move_between_regions_that_are_half_a_second_apart() -> Checked {
    let mut cluster = regions_apart(500.0)?;
    cluster.clients.allow_failures();
    move_homes_under_blocks(cluster)
}

/// The blocks go through a region whose leader stays, and the stopping leader is never killed.
#[test]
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

/// The leader has its region's only copies, so that region's follower must change its sources too.
#[test]
fn no_block_fails_in_any_region_while_a_distant_leader_stops_and_exits() -> Checked {
    stop_and_exit_under_blocks(regions_apart(350.0)?)
}

#[test]
fn no_block_fails_while_the_only_copies_of_a_very_distant_region_stop() -> Checked {
    stop_and_exit_under_blocks(regions_apart(520.0)?)
}

fn stop_and_exit_under_blocks(mut cluster: Cluster) -> Checked {
    cluster.clients.allow_failures();
    let mut sent = Vec::new();
    for (round, follower) in (0..360).zip(cluster.world.tier(Role::Follower).into_iter().cycle()) {
        if round == 150 {
            cluster.world.begin_shutdown(HOME.leader);
        }
        if cluster.world.is_ready_to_stop(HOME.leader) {
            cluster.world.kill(HOME.leader);
        }
        sent.push(send_triangle(&mut cluster, follower, 1 + 3 * round)?);
    }
    assert!(!cluster.world.is_running(HOME.leader), "it has outlasted its grace period");
    assert_all_succeed(&mut cluster, sent)
}

/// Returns a cluster in which [`NEAR`]'s leader has just been named as the successor, and an id on the shard.
fn with_named_successor() -> Checked<(Cluster, Id)> {
    let mut cluster = regions_apart(200.0)?;
    let id = cluster.ids_on(SHARD).next().expect("ids do not run out");
    [NEAR, FAR].into_iter().try_for_each(|it| save(&mut cluster, it.follower, put(id, it.follower)))?;
    cluster.clients.allow_failures();
    let mut operator = Operator::new(0, &cluster);
    operator.edits = vec![Edit::Home(SHARD, 1)];
    let named =
        |it: &Cluster| Some(it.world.store(NEAR.leader)?.replica(SHARD)?.primary_or_successor()?.node);
    while named(&cluster) != Some(NEAR.leader) {
        assert!(cluster.world.now() < 60 * SECOND, "the shard does not move");
        operator.act(&mut cluster)?;
        cluster.run_for(MS)?;
    }
    assert_eq!(cluster.world.primary_of(SHARD), Some(HOME.leader));
    Ok((cluster, id))
}

#[test]
fn a_write_that_waited_at_a_successor_which_is_never_elected_is_made_by_the_next_primary() -> Checked {
    let (mut cluster, id) = with_named_successor()?;
    cluster.world.block_packets(&[HOME.leader, FAR.leader], &[NEAR.leader]);
    save(&mut cluster, NEAR.follower, put(id, "queued"))?;
    assert_ne!(cluster.world.primary_of(SHARD), Some(NEAR.leader));
    cluster.world.heal()?;
    cluster.await_healthy()?;
    cluster.audit()
}

#[test]
fn writes_resume_if_a_successor_loses_power_just_after_it_was_named() -> Checked {
    for delay in (0..500 * MS).step_by(50_000) {
        let (mut cluster, id) = with_named_successor()?;
        cluster.run_for(delay)?;
        cluster.world.destroy(NEAR.leader);
        cluster.run_for(3 * SECOND)?;
        let began = cluster.world.now();
        save(&mut cluster, FAR.follower, put(id, "after"))?;
        assert!(cluster.world.now() - began < 2 * SECOND, "after {delay} µs");
    }
    Ok(())
}

/// [`FAR`]'s leader applies the relayed write while it catches up, and then delivers sooner than the primary can.
#[test]
fn a_courier_that_has_just_restarted_lets_no_relayed_write_expire() -> Checked {
    for start_at in (0..60).step_by(10) {
        let mut setup = three_regions();
        setup.spec.shards = 3;
        setup.spec.rtt_ms = vec![vec![0.0, 400.0, 10.0], vec![400.0, 0.0, 20.0], vec![10.0, 20.0, 0.0]];
        let mut cluster = Cluster::ready(setup)?;
        let [_, near, far] = ids_in_each_region(&cluster);
        cluster.clients.allow_failures();
        cluster.world.kill(FAR.leader);
        cluster.run_for(6 * SECOND)?;
        let mut sent = Vec::new();
        for step in 0..100 {
            if step == start_at {
                cluster.world.start(FAR.leader)?;
            }
            let relayed = (step == 0).then(|| put(far, "relayed"));
            let writes = [block([put(near, step), put(far, step)])].into_iter().chain(relayed);
            let writes = register(&mut cluster, writes, false);
            sent.extend(send(&mut cluster, NEAR.follower, &writes));
            cluster.run_for(10 * MS)?;
        }
        assert_all_succeed(&mut cluster, sent)?;
    }
    Ok(())
}

/// The leader shares no shard before the move, so no connection can show that its pause was no snapshot.
#[test]
#[ignore = "a known issue"]
fn a_sole_voter_that_was_once_paused_stays_up_when_its_shard_first_moves() -> Checked {
    move_sole_voter_after(|cluster, leader| {
        cluster.world.pause(leader);
        cluster.run_for(10 * SECOND)?;
        cluster.world.resume(leader);
        Ok(())
    })
}

/// A process that resumes from its proof expects its peers' clocks to agree with its own.
#[test]
#[ignore = "a known issue"]
fn a_sole_voter_that_restarted_with_a_slow_clock_stays_up_when_its_shard_first_moves() -> Checked {
    move_sole_voter_after(|cluster, leader| {
        cluster.world.kill(leader);
        cluster.world.set_clock(leader, -400 * SECOND as i64);
        cluster.world.start(leader)
    })
}

fn move_sole_voter_after(fault: impl FnOnce(&mut Cluster, liana_model::NodeId) -> Checked) -> Checked {
    let spec = ClusterSpec { shards: 2, ..ClusterSpec::uniform(1, 2, 1, Survive::Nothing) };
    let mut cluster = Cluster::ready(Setup { spec, ..three_regions() })?;
    let [leader, follower] = [0, 2];
    fault(&mut cluster, leader)?;
    cluster.run_for(10 * SECOND)?;
    cluster.clients.allow_failures();
    let mut operator = Operator::new(0, &cluster);
    operator.edits = vec![Edit::Remove(leader)];
    let mut sent = Vec::new();
    for round in 0..150 {
        operator.act(&mut cluster)?;
        sent.push(send_triangle(&mut cluster, follower, 1 + 3 * round)?);
    }
    assert_all_succeed(&mut cluster, sent)
}

/// An object's TTL runs by its shard's age. Only the time in which the last entry travels to the successor cannot be counted.
#[test]
fn a_shard_goes_on_aging_through_its_handovers() -> Checked {
    let mut cluster = regions_apart(80.0)?;
    let id = cluster.ids_on(SHARD).next().expect("ids do not run out");
    let uncounted_ms = |cluster: &mut Cluster, data| {
        save(cluster, HOME.follower, put(id, data))?;
        let watermark =
            cluster.world.store(HOME.leader).and_then(|it| it.replica(SHARD)).expect("it runs").watermark();
        Checked::Ok((watermark.wall_us / 1000 - watermark.age) as i64)
    };
    let before = uncounted_ms(&mut cluster, "before")?;
    (1..=10).try_for_each(|turn| reconfigure(&mut cluster, &[Edit::Home(SHARD, turn % 3)], 4 * SECOND))?;
    let lost = uncounted_ms(&mut cluster, "after")? - before;
    assert!((0..600).contains(&lost), "ten handovers have lost {lost} ms");
    Ok(())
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
