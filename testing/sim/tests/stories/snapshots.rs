//! A snapshot comes from the nearest replica, and survives network partitions and restarts.

use std::collections::BTreeSet;

use liana_model::NodeId;
use liana_protocol::peer::raft::GroupMessage;
use liana_protocol::peer::{Health, Message};
use liana_sim::world::{Latencies, Setup};
use liana_sim::{Checked, Cluster, MS, SECOND};
use liana_store::engine::{CopyPrefix, Read as _, Space, keys};

use crate::fixtures::*;

/// The far leader has just restarted, and needs a snapshot that takes about ten seconds. It is much closer to
/// the near leader than to the primary.
fn far_leader_needs_a_snapshot() -> Checked<Cluster> {
    far_leader_needs_a_snapshot_with_a_feed_of(0)
}

/// A feed that keeps every change doubles the snapshot, and so the time that it takes.
fn far_leader_needs_a_snapshot_with_a_feed_of(feed_bytes: u64) -> Checked<Cluster> {
    far_leader_needs_a_snapshot_in(three_regions(), feed_bytes)
}

fn far_leader_needs_a_snapshot_in(mut setup: Setup, feed_bytes: u64) -> Checked<Cluster> {
    setup.spec.rtt_ms = vec![vec![0.0, 100.0, 110.0], vec![100.0, 0.0, 20.0], vec![110.0, 20.0, 0.0]];
    let store = &mut setup.leader.store;
    store.log_entries = 20;
    store.feed.bytes = feed_bytes;
    store.snapshot_chunk_bytes = 256;
    store.snapshot_bytes_per_second = 5000;
    let (mut cluster, _) = start_cluster(setup)?;
    cluster.world.kill(FAR.leader);
    for (round, id) in cluster.ids_on(SHARD).take(100).enumerate() {
        save(&mut cluster, HOME.follower, put(id, format!("{round:500}")))?;
    }
    cluster.world.take_captured();
    cluster.world.start(FAR.leader)?;
    Ok(cluster)
}

/// How many copies of the shard have rows on the far leader's disk.
fn copies(cluster: &Cluster) -> usize {
    let has_rows = |&copy: &_| {
        let (rows, mut is_empty) = (CopyPrefix { shard: SHARD, copy }.all(), true);
        let visit = &mut |_: &[u8], _: &[u8]| std::mem::replace(&mut is_empty, false);
        cluster.world.disk(FAR.leader).scan(Space::Graph, keys::borrow(&rows), visit).unwrap();
        !is_empty
    };
    (0..10).filter(has_rows).count()
}

/// The sender and the number of each chunk that has been delivered since the last call.
fn chunks(cluster: &mut Cluster) -> Vec<(NodeId, u64)> {
    let chunk_in = |(from, _, message)| match message {
        Message::Group { shard: SHARD, message: GroupMessage::Snapshot(chunk) } => Some((from, chunk.number)),
        _ => None,
    };
    cluster.world.take_captured().into_iter().filter_map(chunk_in).collect()
}

fn senders(chunks: &[(NodeId, u64)]) -> BTreeSet<NodeId> {
    chunks.iter().map(|chunk| chunk.0).collect()
}

#[test]
fn the_nearest_replica_sends_the_snapshot_and_resumes_it_after_a_network_partition() -> Checked {
    let mut cluster = far_leader_needs_a_snapshot()?;
    cluster.run_for(5500 * MS)?;
    let before = chunks(&mut cluster);
    assert!((20..80).contains(&before.len()), "{before:?}");

    cluster.world.isolate(&[FAR.leader]);
    cluster.run_for(20 * SECOND)?;
    cluster.world.take_captured();
    cluster.world.heal()?;
    cluster.run_for(15 * SECOND)?;
    let after = chunks(&mut cluster);
    assert!(after.iter().all(|&(_, number)| number + 5 > before.len() as u64), "{after:?}");
    assert_eq!([senders(&before), senders(&after)], [[NEAR.leader].into(), [NEAR.leader].into()]);
    cluster.await_healthy()?;
    cluster.audit()
}

#[test]
fn one_snapshot_gets_its_sender_s_whole_allowance_however_many_workers_that_has() -> Checked {
    let sent_with = |workers| {
        let mut cluster = far_leader_needs_a_snapshot_in(Setup { workers, ..three_regions() }, 0)?;
        assert!(workers == 1 || cluster.world.store(NEAR.leader).unwrap().iter().count() > 2);
        cluster.run_for(7 * SECOND)?;
        Checked::Ok(chunks(&mut cluster).len())
    };
    let (alone, among_many) = (sent_with(1)?, sent_with(16)?);
    assert!(4 * alone.abs_diff(among_many) < alone, "{alone} and {among_many}");
    Ok(())
}

/// The partitions fall in each half of the snapshot, so one of them interrupts the feed. The audit compares the feeds.
#[test]
fn a_snapshot_that_carries_a_feed_resumes_after_a_network_partition() -> Checked {
    for delay in [5500 * MS, 15_500 * MS] {
        let mut cluster = far_leader_needs_a_snapshot_with_a_feed_of(1 << 20)?;
        cluster.run_for(delay)?;
        let before = chunks(&mut cluster).len() as u64;

        cluster.world.isolate(&[FAR.leader]);
        cluster.run_for(20 * SECOND)?;
        cluster.world.take_captured();
        cluster.world.heal()?;
        cluster.run_for(25 * SECOND)?;
        let after = chunks(&mut cluster);
        assert!(!after.is_empty() && after.iter().all(|&(_, number)| number + 5 > before), "{after:?}");
        cluster.await_healthy()?;
        cluster.audit()?;
    }
    Ok(())
}

#[test]
fn the_primary_sends_the_snapshot_if_the_nearest_replica_cannot_reach_the_receiver() -> Checked {
    let mut cluster = far_leader_needs_a_snapshot()?;
    cluster.run_for(4 * SECOND)?;
    assert_eq!(senders(&chunks(&mut cluster)), [NEAR.leader].into());

    cluster.world.block_packets(&[NEAR.leader], &[FAR.leader]);
    cluster.run_for(30 * SECOND)?;
    assert!(senders(&chunks(&mut cluster)).contains(&HOME.leader));
    assert_eq!(cluster.health(FAR.leader, SHARD), Some(Health::Current));
    cluster.world.heal()?;
    cluster.await_healthy()?;
    cluster.audit()
}

#[test]
fn a_snapshot_starts_again_if_either_end_restarts() -> Checked {
    for node in [NEAR.leader, FAR.leader] {
        let mut cluster = far_leader_needs_a_snapshot()?;
        cluster.run_for(4 * SECOND)?;
        cluster.world.cut_power(node);
        cluster.world.take_captured();
        cluster.world.start(node)?;
        cluster.run_for(30 * SECOND)?;
        assert!(chunks(&mut cluster).iter().any(|&(_, number)| number == 0));
        assert_eq!(cluster.health(FAR.leader, SHARD), Some(Health::Current));
        cluster.audit()?;
    }
    Ok(())
}

/// Otherwise the replica would come back behind what it had reported, and its follower would take its disk for an old one.
#[test]
fn a_replica_that_loses_power_just_after_it_reports_a_snapshot_still_answers_in_a_network_partition()
-> Checked {
    let mut cluster = far_leader_needs_a_snapshot()?;
    let id = cluster.ids_on(SHARD).nth(99).expect("ids do not run out");
    cluster.run_for(SECOND)?;
    cluster.world.set_latencies(FAR.leader, Latencies { sync: 900 * MS, ..cluster.world.setup().latencies });
    let reports_snapshot = |(from, to, message): &(NodeId, NodeId, Message)| match message {
        Message::Heartbeat { replicas, .. } if (*from, *to) == (FAR.leader, FAR.follower) => {
            replicas.iter().any(|it| it.shard == SHARD && it.may_answer && it.position.entry.index > 100)
        }
        _ => false,
    };
    while !cluster.world.take_captured().iter().any(reports_snapshot) {
        assert!(cluster.world.now() < 120 * SECOND, "the snapshot never arrived");
        cluster.run_for(10 * MS)?;
    }

    cluster.world.isolate(&FAR.nodes());
    cluster.world.cut_power(FAR.leader);
    cluster.world.start(FAR.leader)?;
    cluster.run_for(5 * SECOND)?;
    assert_eq!(data_or_error(cluster.read(FAR.follower, get(id))?).trim(), "99");
    Ok(())
}

/// The primary has too short a log for the far leader, and is killed during the snapshot. Its successor has the whole log.
#[test]
fn the_rows_of_a_snapshot_that_was_interrupted_and_then_not_needed_are_deleted() -> Checked {
    for restarts in [false, true] {
        let mut setup = three_regions();
        setup.spec.rtt_ms = vec![vec![0.0, 100.0, 20.0], vec![100.0, 0.0, 110.0], vec![20.0, 110.0, 0.0]];
        let store = &mut setup.leader.store;
        (store.snapshot_chunk_bytes, store.snapshot_table_bytes, store.snapshot_bytes_per_second) =
            (256, 512, 5000);
        let (mut cluster, _) = start_cluster(setup)?;
        cluster.world.store_settings_mut().log_entries = 20;
        cluster.world.kill(HOME.leader);
        cluster.world.start(HOME.leader)?;
        cluster.run_for(15 * SECOND)?;
        cluster.world.kill(FAR.leader);
        for (round, id) in cluster.ids_on(SHARD).take(100).enumerate() {
            save(&mut cluster, HOME.follower, put(id, format!("{round:500}")))?;
        }
        cluster.world.start(FAR.leader)?;
        cluster.run_for(4 * SECOND)?;
        assert_eq!(copies(&cluster), 2, "no snapshot has begun");
        cluster.world.kill(HOME.leader);
        if restarts {
            cluster.world.kill(FAR.leader);
            cluster.world.start(FAR.leader)?;
        }
        cluster.world.take_captured();
        cluster.run_for(10 * SECOND)?;
        assert!(!senders(&chunks(&mut cluster)).contains(&NEAR.leader));
        cluster.world.start(HOME.leader)?;
        cluster.await_healthy()?;
        assert_eq!(copies(&cluster), 1);
        cluster.audit()?;
    }
    Ok(())
}

/// The writes never stop, and take four times the snapshot's rate. In the second case the far leader then needs more than
/// half a minute to catch up from the log.
#[test]
fn one_snapshot_is_enough_although_the_shard_is_written_faster_than_it_is_sent() -> Checked {
    for slow_reads in [None, Some(17 * MS)] {
        let mut setup = three_regions();
        let store = &mut setup.leader.store;
        (store.log_bytes, store.log_summary_entries) = (8 << 10, 8);
        (store.append_bytes, store.prefetch_bytes) = (4 << 10, 1 << 10);
        let latencies = setup.latencies;
        let mut cluster = far_leader_needs_a_snapshot_in(setup, 0)?;
        if let Some(read) = slow_reads {
            cluster.world.set_latencies(FAR.leader, Latencies { read, cached_percent: 0, ..latencies });
        }
        let client = cluster.connect(HOME.follower);
        let ids = Vec::from_iter(cluster.ids_on(SHARD).take(100));
        let mut first_chunks = 0;
        for (round, &id) in ids.iter().cycle().take(6000).enumerate() {
            let write = cluster.model.registry.register(put(id, format!("{round:<500}.")), false).unwrap();
            cluster.send_write(client, write, None);
            cluster.run_for(25 * MS)?;
            first_chunks += chunks(&mut cluster).iter().filter(|chunk| chunk.1 == 0).count();
        }
        assert_eq!((first_chunks, cluster.health(FAR.leader, SHARD)), (1, Some(Health::Current)));
        cluster.run_for(5 * SECOND)?;
        let log = cluster.world.store(HOME.leader).unwrap().replica(SHARD).unwrap().log_span();
        assert!(log.count() < 100);
        cluster.audit()?;
    }
    Ok(())
}

/// The snapshot has 50 KB and takes ten seconds, in which 400 KB are written.
#[test]
fn the_log_that_is_kept_for_a_snapshot_leaves_the_disk_room() -> Checked {
    const ROOM: usize = 200_000;
    let mut setup = three_regions();
    (setup.leader.store.log_bytes, setup.leader.store.log_summary_entries) = (8 << 10, 8);
    let mut cluster = far_leader_needs_a_snapshot_in(setup, 0)?;
    let client = cluster.connect(HOME.follower);
    let ids = Vec::from_iter(cluster.ids_on(SHARD).take(100));
    for (round, &id) in ids.iter().cycle().take(1000).enumerate() {
        let log = cluster.world.store(HOME.leader).unwrap().replica(SHARD).unwrap().log_bytes();
        assert!(log < ROOM, "the log has {log} bytes");
        cluster.world.set_room_on_disk(HOME.leader, (ROOM - log) as u64);
        let write = cluster.model.registry.register(put(id, format!("{round:<500}.")), false).unwrap();
        cluster.send_write(client, write, None);
        cluster.run_for(12 * MS)?;
    }
    cluster.run_for(60 * SECOND)?;
    assert_eq!(cluster.health(FAR.leader, SHARD), Some(Health::Current));
    cluster.audit()
}

/// The far leader's disk is nearly full throughout. It runs out in the middle of the snapshot, and later has a little room again.
#[test]
fn a_snapshot_that_does_not_fit_is_deleted_and_seldom_tried_until_it_does() -> Checked {
    let mut setup = three_regions();
    setup.leader.store.snapshot_table_bytes = 512;
    let mut cluster = far_leader_needs_a_snapshot_in(setup, 0)?;
    cluster.world.set_disk_is_nearly_full(FAR.leader, true);
    cluster.run_for(5 * SECOND)?;
    assert_eq!(copies(&cluster), 2, "no snapshot has begun");
    cluster.world.set_usable_disk(FAR.leader, 0);
    cluster.run_for(5 * SECOND)?;
    assert_eq!(copies(&cluster), 1);
    cluster.world.take_captured();
    cluster.run_for(20 * SECOND)?;
    let attempts = chunks(&mut cluster).iter().filter(|(_, number)| *number == 0).count();
    assert!((1..=5).contains(&attempts), "{attempts} attempts");
    let problems = cluster.world.status(&cluster.world.nodes()).problems.join("\n");
    assert!(problems.contains("some replicas wait for room"), "{problems}");

    cluster.world.set_usable_disk(FAR.leader, 100_000);
    cluster.run_for(60 * SECOND)?;
    assert_eq!(cluster.health(FAR.leader, SHARD), Some(Health::Current));
    cluster.world.set_disk_is_nearly_full(FAR.leader, false);
    cluster.await_healthy()?;
    cluster.audit()
}
