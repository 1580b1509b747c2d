//! Raft logs stay short, and a replica that has been away catches up from the log or from a snapshot.

use liana_follower::StreamPolicy;
use liana_model::NodeId;
use liana_protocol::peer::raft::GroupMessage;
use liana_protocol::peer::{Health, Message};
use liana_sim::world::Latencies;
use liana_sim::{Checked, Cluster, MS, SECOND};

use crate::fixtures::*;

fn log_length(cluster: &Cluster, node: NodeId) -> usize {
    cluster.world.store(node).and_then(|store| store.replica(SHARD)).map_or(0, |it| it.log_span().count())
}

#[test]
fn a_region_cut_off_for_longer_than_the_log_keeps_serving_and_heals_from_a_snapshot() -> Checked {
    let mut setup = three_regions();
    setup.leader.store.log_entries = 20;
    setup.leader.store.snapshot_chunk_bytes = 256;
    let (mut cluster, id) = start_cluster(setup)?;
    save(&mut cluster, FAR.follower, put(id, "before"))?;

    cluster.world.isolate(&FAR.nodes());
    for other in cluster.ids_on(SHARD).take(100) {
        save(&mut cluster, HOME.follower, put(other, "during"))?;
    }
    assert_eq!(data_or_error(cluster.read(FAR.follower, get(id))?), "before");

    cluster.world.take_captured();
    cluster.world.heal()?;
    cluster.run_for(5 * SECOND)?;
    assert_eq!(data_or_error(cluster.read(FAR.follower, get(id))?), "during");
    let is_chunk = |captured: &(_, _, _)| {
        matches!(captured.2, Message::Group { shard: SHARD, message: GroupMessage::Snapshot(_) })
    };
    assert!(cluster.world.take_captured().into_iter().filter(is_chunk).count() > 10);
    cluster.await_healthy()?;
    cluster.audit()
}

#[test]
fn a_stream_that_opens_on_demand_skips_a_near_replica_that_is_behind_unless_there_is_no_other() -> Checked {
    for (healed, expected) in [(true, "during"), (false, "before")] {
        let mut setup = three_regions();
        setup.stream_policy = StreamPolicy::OnDemand { linger: 5000 };
        let store = &mut setup.leader.store;
        store.log_entries = 20;
        store.snapshot_chunk_bytes = 64;
        store.snapshot_bytes_per_second = 200;
        let (mut cluster, id) = start_cluster(setup)?;
        save(&mut cluster, HOME.follower, put(id, "before"))?;
        cluster.run_for(10 * SECOND)?;

        cluster.world.isolate(&FAR.nodes());
        for other in cluster.ids_on(SHARD).take(100) {
            save(&mut cluster, HOME.follower, put(other, "during"))?;
        }
        if healed {
            cluster.world.heal()?;
        }
        cluster.run_for(6 * SECOND)?;
        assert_eq!(cluster.health(FAR.leader, SHARD), Some(Health::Behind));
        assert_eq!(data_or_error(cluster.read(FAR.follower, get(id))?), expected);
    }
    Ok(())
}

#[test]
fn logs_stay_short_with_a_voter_down_and_with_no_majority() -> Checked {
    let mut setup = three_regions();
    setup.leader.store.log_entries = 40;
    let (mut cluster, id) = start_cluster(setup)?;

    cluster.world.kill(FAR.leader);
    for round in 0..500 {
        save(&mut cluster, HOME.follower, put(id, round))?;
        assert!(log_length(&cluster, HOME.leader).max(log_length(&cluster, NEAR.leader)) <= 60);
    }
    cluster.world.kill(NEAR.leader);
    cluster.run_for(120 * SECOND)?;
    assert!(log_length(&cluster, HOME.leader) <= 60);
    Ok(())
}

fn snapshot_chunks_sent(cluster: &mut Cluster) -> usize {
    let is_chunk = |captured: &(_, _, _)| {
        matches!(captured.2, Message::Group { shard: SHARD, message: GroupMessage::Snapshot(_) })
    };
    cluster.world.take_captured().into_iter().filter(is_chunk).count()
}

#[test]
fn the_log_is_kept_for_a_replica_that_is_away_through_restarts_of_the_others_and_dropped_once_it_is_back()
-> Checked {
    let mut setup = three_regions();
    setup.leader.store.log_tail_bytes = 1 << 10;
    setup.leader.store.log_summary_entries = 8;
    let (mut cluster, id) = start_cluster(setup)?;
    let write = |cluster: &mut Cluster, mut rounds: std::ops::Range<u32>| {
        rounds.try_for_each(|round| save(cluster, HOME.follower, put(id, format!("{round:500}"))))
    };
    write(&mut cluster, 0..200)?;
    assert!(log_length(&cluster, HOME.leader).max(log_length(&cluster, NEAR.leader)) < 20);

    cluster.world.kill(FAR.leader);
    write(&mut cluster, 200..400)?;
    cluster.run_for(600 * SECOND)?;
    [HOME.leader, NEAR.leader].into_iter().for_each(|node| cluster.world.kill(node));
    cluster.world.take_captured();
    cluster.world.heal()?;
    cluster.run_for(20 * SECOND)?;
    cluster.await_healthy()?;
    assert_eq!(snapshot_chunks_sent(&mut cluster), 0);
    assert!([HOME, NEAR, FAR].iter().all(|region| log_length(&cluster, region.leader) < 200));
    cluster.audit()
}

#[test]
fn a_replica_that_is_away_for_longer_than_either_limit_of_the_log_is_sent_a_snapshot() -> Checked {
    for (log_age, log_bytes) in [(5000, 1 << 30), (3_600_000, 20 << 10)] {
        let mut setup = three_regions();
        let store = &mut setup.leader.store;
        store.log_age = log_age;
        store.log_bytes = log_bytes;
        store.log_summary_entries = 8;
        let (mut cluster, id) = start_cluster(setup)?;
        cluster.world.kill(FAR.leader);
        for round in 0..200 {
            save(&mut cluster, HOME.follower, put(id, format!("{round:500}")))?;
            cluster.run_for(100 * MS)?;
        }
        assert!(log_length(&cluster, HOME.leader).max(log_length(&cluster, NEAR.leader)) < 80);
        cluster.world.take_captured();
        cluster.world.heal()?;
        cluster.await_healthy()?;
        assert!(snapshot_chunks_sent(&mut cluster) > 0);
        cluster.audit()?;
    }
    Ok(())
}

#[test]
fn a_replica_that_returns_is_sent_the_log_a_window_at_a_time_and_only_once() -> Checked {
    let mut setup = three_regions();
    setup.leader.store.append_bytes = 1 << 10;
    let (mut cluster, id) = start_cluster(setup)?;
    cluster.world.kill(FAR.leader);
    (0..300).try_for_each(|round| save(&mut cluster, HOME.follower, put(id, format!("{round:1000}"))))?;

    cluster.world.take_captured();
    cluster.world.start(FAR.leader)?;
    let mut bursts = Vec::new();
    for _ in 0..200 {
        cluster.run_for(20 * MS)?;
        let writes_in = |(_, to, message)| match message {
            Message::Group { shard: SHARD, message: GroupMessage::Raft(raft) } if to == FAR.leader => {
                raft.entries.iter().filter(|entry| entry.1.len() > 1000).count()
            }
            _ => 0,
        };
        bursts.push(cluster.world.take_captured().into_iter().map(writes_in).sum::<usize>());
    }
    assert!(bursts.iter().all(|&writes| writes < 40), "{bursts:?}");
    assert!((300..310).contains(&bursts.iter().sum::<usize>()), "{bursts:?}");
    cluster.await_healthy()
}

/// The shard is written half as fast again as the usual window can carry in each round trip.
#[test]
fn a_distant_replica_catches_up_with_a_shard_that_is_written_faster_than_its_usual_window() -> Checked {
    let mut setup = crate::blocks::far_apart();
    setup.leader.store.append_bytes = 1 << 10;
    let (mut cluster, _) = start_cluster(setup)?;
    cluster.world.kill(FAR.leader);
    let client = cluster.connect(HOME.follower);
    for (round, id) in cluster.ids_on(SHARD).take(3000).enumerate() {
        if round == 300 {
            cluster.world.start(FAR.leader)?;
        }
        let write = cluster.model.registry.register(put(id, format!("{round:1000}")), false).unwrap();
        cluster.send_write(client, write, None);
        cluster.run_for(6 * MS)?;
    }
    let applied = |node| cluster.world.store(node).unwrap().replica(SHARD).unwrap().applied().index;
    let lag = applied(HOME.leader).saturating_sub(applied(FAR.leader));
    assert!(lag < 100, "the replica is {lag} entries behind");
    Ok(())
}

#[test]
fn a_replica_that_applies_slowly_is_sent_a_long_log_no_faster_than_it_applies() -> Checked {
    let mut setup = three_regions();
    setup.leader.store.append_bytes = 1 << 10;
    setup.leader.store.prefetch_bytes = 1 << 10;
    let latencies = Latencies { read: 50 * MS, ..setup.latencies };
    let (mut cluster, _) = start_cluster(setup)?;
    cluster.world.kill(FAR.leader);
    for (round, id) in cluster.ids_on(SHARD).take(400).enumerate() {
        save(&mut cluster, HOME.follower, put(id, format!("{round:1000}")))?;
    }

    cluster.world.set_latencies(FAR.leader, latencies);
    cluster.world.start(FAR.leader)?;
    for _ in 0..400 {
        cluster.run_for(100 * MS)?;
        let replica = cluster
            .world
            .store(FAR.leader)
            .and_then(|store| store.replica(SHARD))
            .expect("the node is running");
        let unapplied = replica.log_span().end - replica.applied().index;
        assert!(unapplied < 100, "{unapplied} entries wait in its memory");
    }
    cluster.await_healthy()
}

/// Raft is told of only a part of what a recovering voter acknowledges. That must not leave its window of
/// appends full for ever.
#[test]
fn recovering_voters_are_sent_an_uncommitted_log_that_is_longer_than_the_window() -> Checked {
    let mut setup = three_regions();
    setup.leader.store.append_bytes = 1 << 10;
    let (mut cluster, id) = start_cluster(setup)?;
    [NEAR.leader, FAR.leader].into_iter().for_each(|node| cluster.world.kill(node));
    let client = cluster.connect(HOME.follower);
    for round in 0..90 {
        let write = cluster
            .model
            .registry
            .register(put(id, format!("{round:1000}")), false)
            .expect("the write is new");
        cluster.send_write(client, write, None);
        cluster.run_for(9 * MS)?;
    }
    cluster.run_for(5 * SECOND)?;

    cluster.world.heal()?;
    cluster.run_for(2 * SECOND)?;
    save(&mut cluster, HOME.follower, put(id, "after"))
}
