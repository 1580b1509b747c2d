//! A follower's cache stays right when fills are late, primaries are deposed, and streams are resumed.

use std::collections::BTreeMap;

use liana_model::{Key, MAX_NUMBER};
use liana_protocol::peer::{Message, StreamEvent};
use liana_sim::clients::{Options, Read, Reply, TAG};
use liana_sim::world::Latencies;
use liana_sim::{Checked, Cluster, MS, SECOND};

use crate::fixtures::*;

#[test]
fn a_late_fill_cannot_bring_back_an_old_version() -> Checked {
    let mut setup = three_regions();
    setup.follower_cache_bytes = 1 << 10;
    setup.leader.cache_bytes = 1 << 10;
    let (mut cluster, id) = start_cluster(setup.clone())?;
    save(&mut cluster, HOME.follower, put(id, 7))?;

    // The read misses, and the leader begins to read version 7 from a disk that takes seconds.
    cluster.world.set_latencies(HOME.leader, Latencies { read: 4 * SECOND, ..setup.latencies });
    let reader = cluster.connect(HOME.follower);
    let miss = cluster.send_read(reader, get(id));
    cluster.keep_reply(miss);
    cluster.run_for(10 * MS)?;
    cluster.world.set_latencies(HOME.leader, setup.latencies);

    // Version 8 is written, and other reads push any trace of it out of both caches.
    save(&mut cluster, HOME.follower, put(id, 8))?;
    let others = (1000..1100).flat_map(|other| get(other).items).collect();
    cluster.read(HOME.follower, Read { items: others, ..get(id) })?;
    assert_eq!(cluster.clients.kept_replies[&miss], None, "the fill is still on its way");

    assert_eq!(data_or_error(cluster.reply(miss)?), "8");
    assert_eq!(data_or_error(cluster.read(HOME.follower, get(id))?), "8");
    Ok(())
}

#[test]
fn misses_that_are_in_memory_wait_for_no_disk_and_stay_up_to_date() -> Checked {
    let setup = three_regions();
    let (mut cluster, id) = start_cluster(setup.clone())?;
    save(&mut cluster, HOME.follower, put(id, 7))?;
    cluster.run_for(SECOND)?;

    let in_memory = Latencies { cached_percent: 100, ..setup.latencies };
    cluster.world.set_latencies(FAR.leader, Latencies { read: 60 * SECOND, ..in_memory });
    assert_eq!(data_or_error(cluster.read(FAR.follower, get(id))?), "7");
    cluster.world.set_latencies(FAR.leader, in_memory);

    save(&mut cluster, HOME.follower, put(id, 8))?;
    cluster.run_for(SECOND)?;
    assert_eq!(data_or_error(cluster.read(FAR.follower, get(id))?), "8");
    Ok(())
}

#[test]
fn a_stale_follower_answers_only_up_to_the_versions_that_it_has() -> Checked {
    let (mut cluster, id) = start_cluster(three_regions())?;
    let up_to = |version| Read { options: Options { up_to: Some(version), ..Options::default() }, ..get(id) };
    let latest = |cluster: &Cluster| cluster.model.items.latest(Key::object(id)).version;
    save(&mut cluster, HOME.follower, put(id, "old"))?;
    let old = latest(&cluster);
    assert_eq!(data_or_error(cluster.read(FAR.follower, up_to(old))?), "old");

    cluster.world.isolate(&FAR.nodes());
    save(&mut cluster, HOME.follower, put(id, "new"))?;
    let new = latest(&cluster);
    assert_eq!(data_or_error(cluster.read(FAR.follower, up_to(old))?), "old");
    assert_eq!(data_or_error(cluster.read(FAR.follower, up_to(new))?), "UNAVAILABLE");
    // A version that the shard has never had costs only a barrier.
    assert_eq!(data_or_error(cluster.read(NEAR.follower, up_to(MAX_NUMBER))?), "new");
    Ok(())
}

/// Raft's own ReadIndex can be granted by a deposed primary, if the request is duplicated and an old
/// acknowledgment comes late. A barrier has to be committed, so a deposed primary cannot grant one.
#[test]
fn duplicate_barriers_at_a_deposed_primary_grant_nothing() -> Checked {
    let (mut cluster, id) = start_cluster(three_regions())?;
    save(&mut cluster, HOME.follower, put(id, "old"))?;

    // The home region is paused, with acknowledgments on their way to it, while the others elect a new
    // primary.
    let writer = cluster.connect(HOME.follower);
    let write =
        cluster.model.registry.register(put(cluster.ids_on(SHARD).nth(1).unwrap(), "in flight"), false);
    cluster.send_write(writer, write.expect("the write is new"), None);
    cluster.run_for(30 * MS)?;
    cluster.world.isolate(&HOME.nodes());
    HOME.nodes().into_iter().for_each(|node| cluster.world.pause(node));
    cluster.run_for(3 * SECOND)?;
    save(&mut cluster, NEAR.follower, put(id, "new"))?;

    HOME.nodes().into_iter().for_each(|node| cluster.world.resume(node));
    let reader = cluster.connect(HOME.follower);
    let fresh = cluster.send_read(reader, get_fresh(id));
    cluster.world.duplicate_proposals();
    cluster.world.take_captured();
    cluster.run_for(400 * MS)?;

    let is_barrier =
        |captured: &(_, _, Message)| captured.1 == HOME.leader && matches!(captured.2, Message::Propose(_));
    assert!(cluster.world.take_captured().into_iter().filter(is_barrier).count() >= 2);
    assert!(
        cluster
            .world
            .store(HOME.leader)
            .and_then(|store| store.replica(SHARD))
            .is_some_and(|it| it.is_primary())
    );
    assert_eq!(data_or_error(cluster.reply(fresh)?), "UNAVAILABLE");
    assert_eq!(data_or_error(cluster.read(HOME.follower, get(id))?), "old");
    Ok(())
}

#[test]
fn commands_that_queue_behind_an_unknown_link_type_are_answered_in_time() -> Checked {
    let (mut cluster, id) = start_cluster(three_regions())?;
    cluster.world.kill(FAR.follower);
    cluster.world.isolate(&[FAR.follower]);
    cluster.world.start(FAR.follower)?;

    let reader = cluster.connect(FAR.follower);
    for _ in 0..40 {
        cluster.send_read(reader, Read::whole(Key::list(id, TAG.id)));
        cluster.run_for(250 * MS)?;
    }
    assert!(cluster.run_until(5 * SECOND, |cluster| cluster.clients.is_idle())?);
    Ok(())
}

#[test]
fn a_command_that_queues_behind_older_ones_still_has_its_own_time() -> Checked {
    let (mut cluster, id) = start_cluster(three_regions())?;
    cluster.world.kill(FAR.follower);
    cluster.world.isolate(&[FAR.follower]);
    cluster.world.start(FAR.follower)?;

    // The first read waits for the catalog, and the second waits behind it. Both run out of time.
    let reader = cluster.connect(FAR.follower);
    let read = Read::whole(Key::list(id, TAG.id));
    for wait in [100 * MS, 3 * SECOND] {
        cluster.send_read(reader, read.clone());
        cluster.run_for(wait)?;
    }
    let last = cluster.send_read(reader, read);
    cluster.keep_reply(last);
    cluster.run_for(2 * SECOND)?;

    cluster.world.heal()?;
    assert_eq!(cluster.reply(last)?.code(), None);
    Ok(())
}

#[test]
fn a_follower_that_has_not_had_the_catalog_does_not_say_that_it_is_empty() -> Checked {
    let (mut cluster, _) = start_cluster(three_regions())?;
    cluster.world.kill(FAR.follower);
    cluster.world.isolate(&[FAR.follower]);
    cluster.world.start(FAR.follower)?;

    let client = cluster.connect(FAR.follower);
    let list_types = |cluster: &mut Cluster| {
        let command_id = cluster.clients.admin_command(client, &[b"LINK.TYPES"], &mut cluster.world);
        cluster.reply(command_id)
    };
    assert_eq!(data_or_error(list_types(&mut cluster)?), "UNAVAILABLE");
    cluster.world.heal()?;
    assert!(matches!(list_types(&mut cluster)?, Reply::Array(types) if !types.is_empty()));
    Ok(())
}

/// A leader's replay buffer is divided equally among its replicas, and a change takes its data and about 110 bytes.
#[test]
fn a_follower_that_changes_its_source_after_ten_seconds_keeps_its_cache_if_the_replay_buffer_covers_them()
-> Checked {
    const WRITES_A_SECOND: usize = 200;
    const CHANGE_BYTES: usize = 110 + 200;
    for (seconds_covered, keeps_cache) in [(12, true), (6, false)] {
        let mut setup = three_regions();
        let replicas = usize::from(setup.spec.shards) + 1;
        setup.leader.replay_bytes = replicas * seconds_covered * WRITES_A_SECOND * CHANGE_BYTES;
        let (mut cluster, _) = start_cluster(setup)?;
        let mut ids = cluster.ids_on(SHARD);
        let [unchanged, changed] = [(); 2].map(|()| ids.next().expect("ids do not run out"));
        for id in [unchanged, changed] {
            save(&mut cluster, FAR.follower, put(id, "before"))?;
            cluster.read(FAR.follower, get(id))?;
        }

        cluster.world.isolate(&[FAR.follower]);
        save(&mut cluster, HOME.follower, put(changed, "during"))?;
        let writer = cluster.connect(HOME.follower);
        for id in ids.take(10 * WRITES_A_SECOND) {
            let write =
                cluster.model.registry.register(put(id, "x".repeat(200)), false).expect("the write is new");
            cluster.send_write(writer, write, None);
            cluster.run_for(SECOND / WRITES_A_SECOND as u64)?;
        }
        cluster.world.kill(FAR.leader);
        cluster.world.heal_apart_from(&[FAR.leader])?;
        cluster.run_for(3 * SECOND)?;

        cluster.world.take_captured();
        assert_eq!(data_or_error(cluster.read(FAR.follower, get(unchanged))?), "before");
        assert_eq!(data_or_error(cluster.read(FAR.follower, get(changed))?), "during");
        let is_fetch =
            |captured: &(_, _, _)| captured.0 == FAR.follower && matches!(captured.2, Message::Fetch { .. });
        assert_eq!(cluster.world.take_captured().iter().any(is_fetch), !keeps_cache);
    }
    Ok(())
}

#[test]
fn large_replays_go_one_at_a_time_and_one_that_is_too_large_for_the_connection_is_not_sent() -> Checked {
    let mut setup = three_regions();
    setup.leader.largest_replay_bytes = 12_000;
    let (mut cluster, _) = start_cluster(setup)?;
    let shards = [(0, 5000), (1, 5000), (2, 15_000)];
    let items = shards.map(|(shard, size)| (cluster.ids_on(shard).next().expect("ids do not run out"), size));
    items.iter().try_for_each(|&(id, _)| cluster.read(FAR.follower, get(id)).map(drop))?;

    cluster.world.isolate(&[FAR.follower]);
    cluster.world.break_all_connections(FAR.follower);
    items.iter().try_for_each(|&(id, size)| save(&mut cluster, HOME.follower, put(id, "x".repeat(size))))?;
    cluster.run_for(SECOND)?;
    cluster.world.take_captured();
    cluster.world.heal()?;

    // For each shard, when its stream first opened, and whether it opened with a replay.
    let mut opened = BTreeMap::new();
    for time in 0..3000 {
        cluster.run_for(MS)?;
        for (_, to, message) in cluster.world.take_captured() {
            if let Message::Stream { shard, event: StreamEvent::Opened { missed, .. } } = message
                && to == FAR.follower
            {
                opened.entry(shard).or_insert((time, missed.is_some()));
            }
        }
    }
    assert_eq!([0, 1, 2].map(|shard| opened[&shard].1), [true, true, false]);
    assert!(u32::abs_diff(opened[&0].0, opened[&1].0) > 10);
    for (id, size) in items {
        assert_eq!(data_or_error(cluster.read(FAR.follower, get(id))?).len(), size);
    }
    Ok(())
}

#[test]
fn the_rest_of_a_deep_pipeline_fails_at_once_when_its_first_reads_have_waited_in_vain() -> Checked {
    let (mut cluster, id) = start_cluster(three_regions())?;
    cluster.clients.allow_failures();
    cluster.world.isolate(&FAR.nodes());
    cluster.run_for(5 * SECOND)?;
    let client = cluster.connect(FAR.follower);
    let began = cluster.world.now();
    for _window in 0..3 {
        let last = (0..100).map(|_| cluster.send_read(client, get_fresh(id))).max().expect("a read was sent");
        cluster.keep_reply(last);
        assert_eq!(data_or_error(cluster.reply(last)?), "UNAVAILABLE");
    }
    assert!(cluster.world.now() - began < 5 * SECOND);
    Ok(())
}

/// A window of commands leaves the socket only when the one before has been answered, and they all take time to answer.
#[test]
fn a_deep_pipeline_fails_with_time_to_spare_however_long_ago_its_region_was_cut_off() -> Checked {
    for cut_off_for in [0, SECOND, 3 * SECOND, 10 * SECOND] {
        let (mut cluster, _) = start_cluster(three_regions())?;
        cluster.clients.allow_failures();
        cluster.world.isolate(&FAR.nodes());
        cluster.run_for(cut_off_for)?;
        let client = cluster.connect(FAR.follower);
        let began = cluster.world.now();
        for _window in 0..3 {
            let last =
                (0..200).map(|id| cluster.send_read(client, get_fresh(id))).max().expect("a read was sent");
            cluster.keep_reply(last);
            assert_eq!(data_or_error(cluster.reply(last)?), "UNAVAILABLE");
        }
        assert!(cluster.world.now() - began < 4 * SECOND, "after {cut_off_for} microseconds");
    }
    Ok(())
}

#[test]
fn a_miss_whose_deadline_comes_just_after_a_fault_is_not_told_of_a_load() -> Checked {
    let mut setup = three_regions();
    setup.latencies.read = 300 * MS;
    let (mut cluster, _) = start_cluster(setup)?;
    cluster.clients.allow_failures();
    cluster.world.isolate(&FAR.nodes());
    cluster.world.kill(FAR.leader);
    let mut reads = Vec::new();
    for (count, id) in cluster.ids_on(SHARD).take(100).enumerate() {
        if count == 70 {
            cluster.world.start(FAR.leader)?;
        }
        let client = cluster.connect(FAR.follower);
        let read = cluster.send_read(client, get(id));
        reads.push(cluster.keep_reply(read));
        cluster.run_for(100 * MS)?;
    }
    let answers: Checked<Vec<_>> =
        reads.into_iter().map(|read| cluster.reply(read).map(data_or_error)).collect();
    let mut answers = answers?;
    answers.dedup();
    assert_eq!(answers, ["UNAVAILABLE", "nil"]);
    Ok(())
}

#[test]
fn a_deep_pipeline_of_misses_fails_with_time_to_spare_if_no_replica_can_be_reached() -> Checked {
    for cut_off_for in [0, SECOND, 3 * SECOND, 10 * SECOND] {
        let (mut cluster, _) = start_cluster(three_regions())?;
        cluster.clients.allow_failures();
        cluster.world.isolate(&FAR.nodes());
        cluster.world.kill(FAR.leader);
        cluster.run_for(cut_off_for)?;
        let client = cluster.connect(FAR.follower);
        let began = cluster.world.now();
        for _window in 0..3 {
            let last = (0..200).map(|id| cluster.send_read(client, get(id))).max().expect("a read was sent");
            cluster.keep_reply(last);
            assert_eq!(data_or_error(cluster.reply(last)?), "UNAVAILABLE");
        }
        assert!(cluster.world.now() - began < 4 * SECOND, "after {cut_off_for} microseconds");
    }
    Ok(())
}

#[test]
fn many_misses_in_a_region_that_is_cut_off_wait_for_a_leader_that_has_just_come_back() -> Checked {
    for has_restarted in [false, true] {
        let (mut cluster, _) = start_cluster(three_regions())?;
        cluster.clients.allow_failures();
        cluster.world.isolate(&FAR.nodes());
        if !has_restarted {
            cluster.world.isolate(&[FAR.leader]);
        }
        cluster.run_for(8 * SECOND)?;
        if has_restarted {
            cluster.world.cut_power(FAR.leader);
            cluster.world.start(FAR.leader)?;
        }
        cluster.world.reconnect(&FAR.nodes(), &FAR.nodes());
        let items = (0..100).flat_map(|id| get(id).items).collect();
        let reply = cluster.read(FAR.follower, Read { items, ..get(0) })?;
        assert!(reply.parts().iter().all(|item| *item == Reply::Nil), "{has_restarted}: {reply:?}");
    }
    Ok(())
}

#[test]
fn many_misses_whose_source_has_just_been_cut_off_are_not_told_of_a_load() -> Checked {
    let (mut cluster, _) = start_cluster(three_regions())?;
    cluster.clients.allow_failures();
    cluster.world.kill(FAR.leader);
    cluster.run_for(4 * SECOND)?;
    cluster.world.kill(HOME.leader);
    cluster.run_for(8 * SECOND)?;
    cluster.world.isolate(&FAR.nodes());
    let client = cluster.connect(FAR.follower);
    let items = cluster.ids_on(SHARD).take(1000).flat_map(|id| get(id).items).collect();
    let read = cluster.send_read(client, Read { items, ..get(0) });
    cluster.keep_reply(read);
    let reply = cluster.reply(read)?;
    assert!(reply.parts().iter().all(|item| item.code() == Some("UNAVAILABLE")), "{reply:?}");
    Ok(())
}

/// A thread that gets no CPU does not apply its stream, and must not take that silence for a network partition.
#[test]
fn a_follower_that_has_not_run_for_seconds_serves_no_hit_until_it_has_caught_up() -> Checked {
    let (mut cluster, id) = start_cluster(three_regions())?;
    save(&mut cluster, HOME.follower, put(id, 7))?;
    let reader = cluster.connect(NEAR.follower);
    assert_eq!(data_or_error(cluster.read(NEAR.follower, get_fresh(id))?), "7");

    // The cut stands for a change that waits behind others in the follower's input.
    cluster.world.pause(NEAR.follower);
    cluster.world.isolate(&[NEAR.follower]);
    save(&mut cluster, HOME.follower, put(id, 8))?;
    cluster.run_for(6 * SECOND)?;
    cluster.world.resume(NEAR.follower);
    let read = cluster.send_read(reader, get(id));
    cluster.keep_reply(read);
    cluster.run_for(100 * MS)?;
    cluster.world.heal()?;
    assert_eq!(data_or_error(cluster.reply(read)?), "8");
    Ok(())
}

#[test]
fn a_follower_that_is_paused_while_cut_off_still_answers_a_deep_pipeline() -> Checked {
    let (mut cluster, _) = start_cluster(three_regions())?;
    cluster.clients.allow_failures();
    let client = cluster.connect(FAR.follower);
    cluster.world.isolate(&FAR.nodes());
    cluster.run_for(8 * SECOND)?;
    cluster.world.pause(FAR.follower);
    cluster.run_for(2 * SECOND)?;
    cluster.world.resume(FAR.follower);
    let last = cluster.ids_on(SHARD).take(200).map(|id| cluster.send_read(client, get(id))).max();
    let last = cluster.keep_reply(last.expect("a read was sent"));
    assert_eq!(data_or_error(cluster.reply(last)?), "nil");
    Ok(())
}
