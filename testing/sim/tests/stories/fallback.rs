//! Fallbacks. A follower streams from another region while its own region's replica is stalled, and so is
//! ahead of that replica when the WAN fails.

use liana_follower::ClientId;
use liana_model::cluster::Survive;
use liana_model::command::{LinkEdit, ObjectEdit, Operation};
use liana_model::{Id, Key, NodeId};
use liana_protocol::peer::{Message, StreamEvent};
use liana_sim::clients::{FRIEND, LIKES, Options, Read, ReadQuery, Ref, Reply, Step};
use liana_sim::world::{Latencies, Setup, World};
use liana_sim::{Checked, Cluster, MS, Random, SECOND};

use crate::blocks::block;
use crate::fixtures::*;
use crate::plans::plan;

/// Writes "before" to three objects, and then cuts the far region off from the primary. The far replica
/// stalls, and the far follower moves its stream to the near region.
fn streaming_from_another_region(setup: Setup) -> Checked<(Cluster, [Id; 3])> {
    let (mut cluster, _) = start_cluster(setup)?;
    let ids: Vec<_> = cluster.ids_on(SHARD).take(3).collect();
    ids.iter().try_for_each(|&id| save(&mut cluster, HOME.follower, put(id, "before")))?;
    cluster.run_for(SECOND)?;
    cluster.world.block_packets(&[HOME.leader], &FAR.nodes());
    cluster.run_for(8 * SECOND)?;
    Ok((cluster, [ids[0], ids[1], ids[2]]))
}

/// The same, but the follower has restarted since, so it does not know what its region's replica lacks.
fn streaming_without_a_detour(setup: Setup) -> Checked<(Cluster, [Id; 3])> {
    let (mut cluster, ids) = streaming_from_another_region(setup)?;
    cluster.world.kill(FAR.follower);
    cluster.world.start(FAR.follower)?;
    cluster.run_for(3 * SECOND)?;
    Ok((cluster, ids))
}

fn streaming_remotely(has_detour: bool, setup: Setup) -> Checked<(Cluster, [Id; 3])> {
    if has_detour { streaming_from_another_region(setup) } else { streaming_without_a_detour(setup) }
}

pub fn read_on(cluster: &mut Cluster, client: ClientId, id: Id) -> Checked<String> {
    let command_id = cluster.send_read(client, get(id));
    cluster.reply(command_id).map(data_or_error)
}

/// Makes the far follower read more than a small cache holds, using the shard's ids from the index `first`
/// on.
fn evict_all(cluster: &mut Cluster, first: usize) -> Checked {
    for other in cluster.ids_on(SHARD).skip(first).take(200) {
        save(cluster, HOME.follower, put(other, "x".repeat(400)))?;
        (0..4).try_for_each(|_| cluster.read(FAR.follower, get(other)).map(drop))?;
    }
    Ok(())
}

#[test]
fn a_region_that_loses_the_wan_in_two_steps_answers_all_that_the_reader_has_not_seen_newer() -> Checked {
    [true, false].into_iter().try_for_each(lose_the_wan_in_two_steps)
}

fn lose_the_wan_in_two_steps(has_detour: bool) -> Checked {
    let (mut cluster, [unchanged, unseen, written]) = streaming_remotely(has_detour, three_regions())?;
    save(&mut cluster, HOME.follower, put(unseen, "during"))?;
    let writer = cluster.connect(FAR.follower);
    let write = cluster.model.registry.register(put(written, "during"), false).expect("the write is new");
    let command_id = cluster.send_write(writer, write, None);
    assert_eq!(cluster.reply(command_id)?.code(), None);
    cluster.world.isolate(&FAR.nodes());

    assert_eq!(read_on(&mut cluster, writer, unchanged)?, "before");
    assert_eq!(read_on(&mut cluster, writer, unseen)?, if has_detour { "during" } else { "before" });
    assert_eq!(read_on(&mut cluster, writer, written)?, "during");
    // On a detour, none of those reads has waited for the fallback.
    if has_detour {
        cluster.run_for(5 * SECOND)?;
    }
    assert_eq!(
        data_or_error(cluster.read(FAR.follower, get(written))?),
        "before",
        "another connection wrote it"
    );
    assert_eq!(data_or_error(cluster.read(FAR.follower, get_fresh(unchanged))?), "UNAVAILABLE");

    cluster.world.heal()?;
    cluster.run_for(5 * SECOND)?;
    assert_eq!(data_or_error(cluster.read(FAR.follower, get(unseen))?), "during");
    cluster.audit()
}

#[test]
fn an_item_that_has_left_the_cache_is_refused_only_to_those_who_saw_it_newer() -> Checked {
    [true, false].into_iter().try_for_each(read_evicted_item)
}

fn read_evicted_item(has_detour: bool) -> Checked {
    let (mut cluster, [changed, unchanged, _]) =
        streaming_remotely(has_detour, Setup { follower_cache_bytes: 16 << 10, ..three_regions() })?;
    let early = cluster.connect(FAR.follower);
    (0..2).try_for_each(|_| read_on(&mut cluster, early, changed).map(drop))?;
    save(&mut cluster, HOME.follower, put(changed, "during"))?;
    cluster.run_for(SECOND)?;
    evict_all(&mut cluster, 3)?;
    let [missed, hit, new_reader] = [(); 3].map(|()| cluster.connect(FAR.follower));
    assert_eq!(read_on(&mut cluster, missed, changed)?, "during");
    assert_eq!(read_on(&mut cluster, hit, changed)?, "during");
    assert_eq!(read_on(&mut cluster, hit, unchanged)?, "before");
    evict_all(&mut cluster, 203)?;
    cluster.world.isolate(&FAR.nodes());

    assert_eq!(read_on(&mut cluster, missed, changed)?, if has_detour { "during" } else { "UNAVAILABLE" });
    assert_eq!(read_on(&mut cluster, hit, changed)?, if has_detour { "during" } else { "UNAVAILABLE" });
    assert_eq!(read_on(&mut cluster, hit, unchanged)?, "before");
    if has_detour {
        cluster.run_for(5 * SECOND)?;
        assert_eq!(read_on(&mut cluster, hit, changed)?, "during");
    }
    assert_eq!(read_on(&mut cluster, early, changed)?, "before");
    assert_eq!(read_on(&mut cluster, new_reader, changed)?, "before");
    assert_eq!(read_on(&mut cluster, new_reader, changed)?, "before", "and it may ask again");
    Ok(())
}

#[test]
fn after_a_fallback_a_reader_is_answered_the_evicted_items_that_another_region_had_changed() -> Checked {
    let (mut cluster, [changed, liker, _]) =
        streaming_from_another_region(Setup { follower_cache_bytes: 16 << 10, ..three_regions() })?;
    save(&mut cluster, HOME.follower, put(changed, "during"))?;
    for id2 in cluster.ids_on(SHARD).skip(3).take(100) {
        save(&mut cluster, HOME.follower, add_like(liker, id2))?;
    }
    cluster.run_for(SECOND)?;
    let (reader, list) = (cluster.connect(FAR.follower), Key::list(liker, LIKES.id));
    let deep = ReadQuery::Range { offset: 95, limit: 10 };
    let shown = read_list(&mut cluster, reader, list, deep.clone())?;
    assert_eq!(read_on(&mut cluster, reader, changed)?, "during");
    evict_all(&mut cluster, 3)?;
    fall_back(&mut cluster)?;
    cluster.run_for(2 * SECOND)?;

    assert_eq!(data_or_error(cluster.read(FAR.follower, get(changed))?), "before");
    assert_eq!(read_on(&mut cluster, reader, changed)?, "during");
    assert_eq!(read_list(&mut cluster, reader, list, deep)?, shown);
    Ok(())
}

#[test]
fn after_a_fallback_upto_binds_only_the_item_that_is_read() -> Checked {
    let (mut cluster, [unchanged, deleted, changed]) = streaming_from_another_region(three_regions())?;
    save(
        &mut cluster,
        HOME.follower,
        Operation::Object { id: deleted, if_version: None, edit: ObjectEdit::Delete },
    )?;
    let reply = cluster.write(HOME.follower, put(changed, "during"))?;
    let Reply::Integer(version) = reply.parts()[1] else { panic!("{reply:?}") };
    cluster.run_for(SECOND)?;
    fall_back(&mut cluster)?;
    cluster.run_for(2 * SECOND)?;

    let mut read = |id, up_to| {
        let options = Options { up_to: Some(up_to), ..Options::default() };
        cluster.read(FAR.follower, Read { options, ..get(id) }).map(data_or_error)
    };
    for (id, expected) in [(unchanged, "before"), (deleted, "nil"), (changed, "during")] {
        assert_eq!([read(id, 1)?, read(id, version)?], ["before", expected]);
    }
    assert_eq!(read(unchanged, version + 3 * SECOND)?, "UNAVAILABLE", "the follower never came that far");
    Ok(())
}

/// The burst is far larger than the replay buffer from which the follower's remote stream opens.
#[test]
fn a_burst_of_large_writes_does_not_end_what_a_follower_knows_of_the_other_items() -> Checked {
    let (mut cluster, _) = start_cluster(three_regions())?;
    let ids = Vec::from_iter(cluster.ids_on(SHARD).take(3));
    let [unchanged, large, changed] = ids[..] else { unreachable!() };
    save(&mut cluster, HOME.follower, put(unchanged, "before"))?;
    cluster.run_for(SECOND)?;
    cluster.world.block_packets(&[HOME.leader], &FAR.nodes());
    (0..4).try_for_each(|n| save(&mut cluster, HOME.follower, put(large, "x".repeat(500_000 + n))))?;
    cluster.run_for(8 * SECOND)?;
    let reply = cluster.write(HOME.follower, put(changed, "during"))?;
    let Reply::Integer(version) = reply.parts()[1] else { panic!("{reply:?}") };
    cluster.run_for(SECOND)?;
    fall_back(&mut cluster)?;
    cluster.run_for(2 * SECOND)?;

    let mut read = |id| {
        let options = Options { up_to: Some(version), ..Options::default() };
        cluster.read(FAR.follower, Read { options, ..get(id) }).map(data_or_error)
    };
    assert_eq!([read(unchanged)?, read(changed)?, read(large)?], ["before", "during", "UNAVAILABLE"]);
    Ok(())
}

#[test]
#[ignore = "a known issue"]
fn after_a_fallback_without_a_detour_upto_binds_only_the_item_that_is_read() -> Checked {
    let (mut cluster, [unchanged, changed, _]) = streaming_without_a_detour(three_regions())?;
    let reply = cluster.write(FAR.follower, put(changed, "during"))?;
    let Reply::Integer(version) = reply.parts()[1] else { panic!("{reply:?}") };
    fall_back(&mut cluster)?;
    let options = Options { up_to: Some(version), ..Options::default() };
    let answer = data_or_error(cluster.read(FAR.follower, Read { options, ..get(unchanged) })?);
    assert_eq!(answer, "before", "the defect: an item is refused for the write to another");
    Ok(())
}

/// The watermark meets the token when the miss is sent. The follower then falls back to before the token's write.
#[test]
fn a_miss_that_outlasts_a_fallback_waits_for_its_token_again() -> Checked {
    let (mut cluster, [id, ..]) = streaming_without_a_detour(three_regions())?;
    let write = cluster.model.registry.register(put(id, "during"), false).expect("the write is new");
    let reply = cluster.call(HOME.follower, |cluster, client| cluster.send_write(client, write, Some(0)))?;
    assert_eq!(reply.code(), None);
    cluster.run_for(SECOND)?;

    cluster.world.isolate(&FAR.nodes());
    let options = Options { session: Some(0), ..Options::default() };
    let reply = cluster.read(FAR.follower, Read { options, ..get(id) })?;
    assert!(matches!(&reply, Reply::Error(why) if why.contains("fresh enough")), "{reply:?}");
    assert_eq!(data_or_error(cluster.read(FAR.follower, get(id))?), "before", "the follower has fallen back");
    Ok(())
}

/// A leader limits how many reads of its store it runs at a time. Here one follower with a huge window stands
/// in for many followers.
#[test]
fn a_refill_that_the_leader_sheds_is_asked_for_again() -> Checked {
    let (mut cluster, _) =
        streaming_from_another_region(Setup { follower_window_bytes: 1 << 40, ..three_regions() })?;
    fall_back(&mut cluster)?;
    cluster.world.take_captured();
    let ids: Vec<_> = cluster.ids_on(SHARD).take(20_000).collect();
    let mut reads = Vec::new();
    for ids in ids.chunks(1000) {
        let items = ids.iter().flat_map(|&id| get(id).items).collect();
        let client = cluster.connect(FAR.follower);
        let read = cluster.send_read(client, Read { items, options: Options::default() });
        cluster.keep_reply(read);
        reads.push(read);
    }
    for read in reads {
        assert_eq!(cluster.reply(read)?.parts().iter().filter(|item| item.code().is_none()).count(), 1000);
    }
    let is_shed = |(.., message): &(NodeId, NodeId, Message)| {
        matches!(message, Message::Stream { event: StreamEvent::Busy { .. }, .. })
    };
    assert!(cluster.world.take_captured().iter().any(is_shed), "the leader shed nothing");
    Ok(())
}

#[test]
fn many_long_reads_that_wait_for_a_fallback_are_all_answered() -> Checked {
    let (mut cluster, _) = streaming_from_another_region(three_regions())?;
    cluster.world.isolate(&FAR.nodes());
    let lists: Vec<_> = cluster.ids_on(SHARD).take(600).map(|id| Key::list(id, LIKES.id)).collect();
    let items = lists.into_iter().map(|key| (key, ReadQuery::Range { offset: 0, limit: 10_000 })).collect();
    let reply = cluster.read(FAR.follower, Read { items, options: Default::default() })?;
    assert_eq!(reply.parts().iter().filter(|item| item.code().is_none()).count(), 600);
    Ok(())
}

/// The follower can still reach another region's replica, but that replica is as stale as its own.
#[test]
fn two_regions_that_are_cut_off_together_answer_too() -> Checked {
    let (mut cluster, id) = start_cluster(Setup::standard(5, Survive::Region))?;
    save(&mut cluster, HOME.follower, put(id, "before"))?;
    cluster.run_for(SECOND)?;
    let near = cluster.world.region(3);
    let beside = cluster.world.region(4);
    cluster.world.block_packets(&[HOME.leader], &[near[0], beside[0]]);
    cluster.run_for(8 * SECOND)?;

    cluster.world.isolate(&[&near[..], &beside[..]].concat());
    cluster.run_for(SECOND)?;
    assert_eq!(data_or_error(cluster.read(near[1], get(id))?), "before");
    Ok(())
}

/// The follower's own replica is far behind, and would answer at once. But a fallback is only for a region
/// that is cut off.
#[test]
fn a_follower_whose_remote_stream_breaks_waits_for_the_next_remote_stream() -> Checked {
    for trip in [100.0, 300.0, 450.0, 600.0] {
        let mut setup = three_regions();
        setup.spec.rtt_ms.iter_mut().flatten().filter(|it| **it > 0.0).for_each(|it| *it = trip);
        let (mut cluster, id) = start_cluster(setup)?;
        save(&mut cluster, HOME.follower, put(id, "before"))?;
        cluster.run_for(2 * SECOND)?;
        cluster.world.block_packets(&[HOME.leader, NEAR.leader], &[FAR.leader]);
        save(&mut cluster, HOME.follower, put(id, "during"))?;
        cluster.run_for(20 * SECOND)?;

        (0..20).for_each(|_| cluster.world.break_some_connections(FAR.follower));
        assert_eq!(data_or_error(cluster.read(FAR.follower, get(id))?), "during", "with trips of {trip} ms");
    }
    Ok(())
}

pub fn fall_back(cluster: &mut Cluster) -> Checked {
    cluster.world.isolate(&FAR.nodes());
    cluster.run_for(3 * SECOND)
}

#[test]
fn after_a_fallback_an_absent_object_keeps_the_version_that_it_was_given() -> Checked {
    for has_detour in [true, false] {
        let (mut cluster, [other, ..]) = streaming_remotely(has_detour, three_regions())?;
        let absent = cluster.ids_on(SHARD).nth(3).expect("ids do not run out");
        save(&mut cluster, FAR.follower, put(other, "during"))?;
        let reader = cluster.connect(FAR.follower);
        cluster.clients.date_absences(reader, &mut cluster.world);
        let command = cluster.send_read(reader, get(absent));
        let before = cluster.reply(command)?;
        fall_back(&mut cluster)?;
        cluster.run_for(2 * SECOND)?;

        let command = cluster.send_read(reader, get(absent));
        assert_eq!(cluster.reply(command)?, before);
    }
    Ok(())
}

#[test]
fn after_a_fallback_a_reader_gets_what_it_saw_at_once_and_an_absent_object_stays_absent() -> Checked {
    let (mut cluster, [changed, deleted, _]) = streaming_from_another_region(three_regions())?;
    let never_made = cluster.ids_on(SHARD).nth(3).expect("ids do not run out");
    save(&mut cluster, HOME.follower, put(changed, "during"))?;
    save(
        &mut cluster,
        HOME.follower,
        Operation::Object { id: deleted, if_version: None, edit: ObjectEdit::Delete },
    )?;
    cluster.run_for(SECOND)?;
    let reader = cluster.connect(FAR.follower);
    for (id, expected) in [(changed, "during"), (deleted, "nil"), (never_made, "nil")] {
        assert_eq!(read_on(&mut cluster, reader, id)?, expected);
    }
    fall_back(&mut cluster)?;

    let began = cluster.world.now();
    for (id, expected) in [(changed, "during"), (deleted, "nil"), (never_made, "nil")] {
        // Another connection brings the old version into the cache, so that the second read is a hit.
        assert_eq!(read_on(&mut cluster, reader, id)?, expected);
        cluster.read(FAR.follower, get(id))?;
        assert_eq!(read_on(&mut cluster, reader, id)?, expected);
    }
    assert!(cluster.world.now() - began < 200 * MS);
    Ok(())
}

#[test]
fn after_a_fallback_a_cached_entry_answers_those_who_saw_it_and_nobody_who_saw_newer() -> Checked {
    [true, false].into_iter().try_for_each(fall_back_twice)
}

fn fall_back_twice(has_detour: bool) -> Checked {
    let mut setup = three_regions();
    setup.leader.cache_bytes = 1 << 10;
    let latencies = setup.latencies;
    let (mut cluster, [kept, released, _]) = streaming_remotely(has_detour, setup)?;
    let reader = cluster.connect(FAR.follower);
    for id in [kept, released] {
        save(&mut cluster, HOME.follower, put(id, "during"))?;
        cluster.run_for(SECOND)?;
        assert_eq!(read_on(&mut cluster, reader, id)?, "during");
    }
    fall_back(&mut cluster)?;
    assert_eq!(
        data_or_error(cluster.read(FAR.follower, get(kept))?),
        "before",
        "a new connection gets the replica's"
    );
    assert_eq!(read_on(&mut cluster, reader, kept)?, "during");

    // The follower streams from another region again, which no longer updates the entry, and then falls back
    // a second time. The source's disk is slow to read the written item, so the partition loses that fetch.
    cluster.world.reconnect(&[FAR.follower], &[NEAR.leader]);
    cluster.world.reconnect(&[NEAR.leader], &[FAR.follower]);
    cluster.run_for(8 * SECOND)?;
    // In the second case, these leave no room to keep the last write.
    let last = if has_detour { "later".into() } else { "x".repeat(1_000_000) };
    for id in cluster.ids_on(SHARD).skip(23).take(if has_detour { 0 } else { 17 }) {
        save(&mut cluster, FAR.follower, put(id, &last))?;
    }
    for id in cluster.ids_on(SHARD).skip(3).take(20) {
        save(&mut cluster, HOME.follower, put(id, "x".repeat(100)))?;
        cluster.read(NEAR.follower, get(id))?;
    }
    cluster.world.set_latencies(NEAR.leader, Latencies { read: 20 * SECOND, ..latencies });
    let write = cluster.model.registry.register(put(released, last), false).expect("the write is new");
    let command_id = cluster.send_write(reader, write, None);
    let is_fetch = |(.., message): &(NodeId, NodeId, Message)| matches!(message, Message::Fetch { key, .. } if key.id == released);
    cluster.world.take_captured();
    for _ in 0..1000 {
        cluster.run_for(MS)?;
        if cluster.world.take_captured().iter().any(is_fetch) {
            break;
        }
    }
    cluster.world.set_latencies(NEAR.leader, latencies);
    assert_eq!(cluster.reply(command_id)?.code(), None);
    fall_back(&mut cluster)?;
    assert_eq!(read_on(&mut cluster, reader, released)?, if has_detour { "later" } else { "UNAVAILABLE" });
    Ok(())
}

#[test]
fn a_miss_that_is_waiting_when_the_follower_falls_back_is_held_to_its_token_again() -> Checked {
    [true, false].into_iter().try_for_each(read_with_token_across_a_fallback)
}

fn read_with_token_across_a_fallback(has_detour: bool) -> Checked {
    let (mut cluster, [id, ..]) = streaming_remotely(has_detour, three_regions())?;
    let writer = cluster.connect(HOME.follower);
    let user = Some(0);
    let write = cluster.model.registry.register(put(id, "during"), false).expect("the write is new");
    let command_id = cluster.send_write(writer, write, user);
    assert_eq!(cluster.reply(command_id)?.code(), None);
    cluster.run_for(SECOND)?;

    cluster.world.isolate(&FAR.nodes());
    let read = Read { options: Options { session: user, ..Options::default() }, ..get(id) };
    if has_detour {
        assert_eq!(data_or_error(cluster.read(FAR.follower, read.clone())?), "during");
        cluster.run_for(5 * SECOND)?;
    }
    assert_eq!(data_or_error(cluster.read(FAR.follower, read)?), "UNAVAILABLE");
    Ok(())
}

#[test]
fn a_follower_that_returns_to_its_own_region_keeps_its_cache_and_stops_asking_the_others() -> Checked {
    let (mut cluster, [id, ..]) = streaming_from_another_region(three_regions())?;
    cluster.read(FAR.follower, get(id))?;
    save(&mut cluster, HOME.follower, put(id, "during"))?;
    cluster.world.take_captured();
    cluster.world.heal()?;
    cluster.await_healthy()?;

    let resumes = cluster.world.take_captured().into_iter().filter_map(|(from, to, message)| match message {
        Message::Stream { shard: SHARD, event: StreamEvent::Opened { missed, .. } } if to == FAR.follower => {
            Some((from, missed.is_some()))
        }
        _ => None,
    });
    assert_eq!(resumes.collect::<Vec<_>>(), [(FAR.leader, true)]);

    cluster.run_for(SECOND)?;
    cluster.world.take_captured();
    cluster.run_for(2 * SECOND)?;
    let leaves_region = |(from, to, message): &(NodeId, NodeId, Message)| {
        let is_upkeep =
            matches!(message, Message::Ping | Message::ClockRequest { .. } | Message::ClockReading { .. });
        *from == FAR.follower && *to != FAR.leader && !is_upkeep
    };
    assert!(!cluster.world.take_captured().iter().any(leaves_region));
    Ok(())
}

fn save_on(cluster: &mut Cluster, client: ClientId, operation: Operation) -> Checked {
    let write = cluster.model.registry.register(operation, false).expect("the write is new");
    let command_id = cluster.send_write(client, write, None);
    assert_eq!(cluster.reply(command_id)?.code(), None);
    Ok(())
}

fn like(id1: Id, id2: Id, edit: LinkEdit) -> Operation {
    Operation::Link { id1, kind: LIKES, id2, edit }
}

fn add_like(id1: Id, id2: Id) -> Operation {
    like(id1, id2, LinkEdit::Add { time: Some(id2), data: format!("{id2:400}").into() })
}

#[test]
fn after_a_fallback_a_writer_is_answered_what_it_deleted_added_or_left_unchanged() -> Checked {
    let (mut cluster, [deleted, liked, unchanged]) = streaming_from_another_region(three_regions())?;
    let never_made = cluster.ids_on(SHARD).nth(3).expect("ids do not run out");
    let writer = cluster.connect(FAR.follower);
    for id in [deleted, never_made] {
        save_on(&mut cluster, writer, Operation::Object { id, if_version: None, edit: ObjectEdit::Delete })?;
    }
    save_on(&mut cluster, writer, like(unchanged, never_made, LinkEdit::Delete))?;
    save_on(&mut cluster, writer, add_like(liked, never_made))?;
    fall_back(&mut cluster)?;

    for id in [deleted, never_made] {
        assert_eq!(read_on(&mut cluster, writer, id)?, "nil");
    }
    for (id, count) in [(liked, 1), (unchanged, 0)] {
        let items = vec![(Key::list(id, LIKES.id), ReadQuery::Count)];
        let command_id = cluster.send_read(writer, Read { items, options: Options::default() });
        assert_eq!(cluster.reply(command_id)?.parts().get(1), Some(&Reply::Integer(count)));
    }
    Ok(())
}

#[test]
fn a_hit_that_is_taken_back_does_not_count_as_seen() -> Checked {
    let (mut cluster, [id, ..]) = streaming_from_another_region(three_regions())?;
    let writer = cluster.connect(HOME.follower);
    for id2 in cluster.ids_on(SHARD).skip(3).take(100) {
        save_on(&mut cluster, writer, add_like(id, id2))?;
    }
    cluster.run_for(SECOND)?;
    let count = (Key::list(id, LIKES.id), ReadQuery::Count);
    cluster.read(FAR.follower, Read { items: vec![count.clone()], options: Options::default() })?;
    cluster.world.isolate(&FAR.nodes());

    let uncached = (count.0, ReadQuery::Range { offset: 95, limit: 1 });
    let reply =
        cluster.read(FAR.follower, Read { items: vec![count, uncached], options: Options::default() })?;
    assert_eq!(reply.parts()[0].parts().get(1), Some(&Reply::Integer(0)), "{reply:?}");
    Ok(())
}

fn read_list(cluster: &mut Cluster, client: ClientId, key: Key, query: ReadQuery) -> Checked<Reply> {
    let command_id =
        cluster.send_read(client, Read { items: vec![(key, query)], options: Options::default() });
    cluster.reply(command_id)
}

#[test]
fn after_a_fallback_an_evicted_inverse_list_is_answered_as_the_writers_delete_left_it() -> Checked {
    [true, false].into_iter().try_for_each(read_evicted_inverse_lists)
}

fn read_evicted_inverse_lists(has_detour: bool) -> Checked {
    let (mut cluster, [liker, unchanged, changed]) =
        streaming_remotely(has_detour, Setup { follower_cache_bytes: 16 << 10, ..three_regions() })?;
    let writer = cluster.connect(FAR.follower);
    save(&mut cluster, HOME.follower, add_like(unchanged, changed))?;
    for liked in [unchanged, changed] {
        save_on(&mut cluster, writer, like(liker, liked, LinkEdit::Delete))?;
    }
    evict_all(&mut cluster, 3)?;
    fall_back(&mut cluster)?;

    let liked_by = |id| Key::list(id, LIKES.inverse.expect("the type has an inverse"));
    let reply = read_list(&mut cluster, writer, liked_by(unchanged), ReadQuery::Count)?;
    assert_eq!(reply.parts().get(1), Some(&Reply::Integer(0)), "{reply:?}");
    let reply = read_list(&mut cluster, writer, liked_by(changed), ReadQuery::Count)?;
    assert_eq!(
        reply.code(),
        (!has_detour).then_some("UNAVAILABLE"),
        "the replica lacks what the delete found there"
    );
    Ok(())
}

/// The simulator checks that each answer is exactly the list at a version that includes the writes.
#[test]
fn after_a_fallback_a_written_list_is_answered_at_any_depth_even_if_it_was_evicted() -> Checked {
    let (mut cluster, id) = start_cluster(Setup { follower_cache_bytes: 16 << 10, ..three_regions() })?;
    let liked: Vec<_> = cluster.ids_on(SHARD).skip(1).take(120).collect();
    liked.iter().try_for_each(|&id2| save(&mut cluster, HOME.follower, add_like(id, id2)))?;
    cluster.run_for(SECOND)?;
    cluster.world.block_packets(&[HOME.leader], &FAR.nodes());
    cluster.run_for(8 * SECOND)?;
    let writer = cluster.connect(FAR.follower);
    save_on(&mut cluster, writer, like(id, liked[110], LinkEdit::Delete))?;
    save(&mut cluster, HOME.follower, like(id, liked[20], LinkEdit::Delete))?;
    save_on(&mut cluster, writer, add_like(id, id))?;
    evict_all(&mut cluster, 121)?;
    fall_back(&mut cluster)?;

    for offset in [0, 95, 115] {
        let reply =
            read_list(&mut cluster, writer, Key::list(id, LIKES.id), ReadQuery::Range { offset, limit: 10 })?;
        assert_eq!(reply.parts().get(1), Some(&Reply::Integer(119)), "{reply:?}");
    }
    Ok(())
}

#[test]
fn after_a_fallback_an_evicted_object_is_answered_as_it_was_written_and_never_older() -> Checked {
    let (mut cluster, [written, deleted, _]) =
        streaming_from_another_region(Setup { follower_cache_bytes: 16 << 10, ..three_regions() })?;
    let writer = cluster.connect(FAR.follower);
    for id in [written, deleted] {
        save_on(&mut cluster, writer, put(id, "during"))?;
    }
    let delete = Operation::Object { id: deleted, if_version: None, edit: ObjectEdit::Delete };
    save(&mut cluster, HOME.follower, delete)?;
    cluster.run_for(SECOND)?;
    assert_eq!(read_on(&mut cluster, writer, deleted)?, "nil");
    evict_all(&mut cluster, 3)?;
    fall_back(&mut cluster)?;

    assert_eq!(read_on(&mut cluster, writer, written)?, "during");
    assert_eq!(read_on(&mut cluster, writer, deleted)?, "nil");
    Ok(())
}

#[test]
fn after_a_fallback_an_object_that_a_write_found_absent_is_answered_as_absent() -> Checked {
    let (mut cluster, [id, ..]) =
        streaming_from_another_region(Setup { follower_cache_bytes: 16 << 10, ..three_regions() })?;
    save(&mut cluster, HOME.follower, Operation::Object { id, if_version: None, edit: ObjectEdit::Delete })?;
    let writer = cluster.connect(FAR.follower);
    let merge = Operation::Object { id, if_version: None, edit: ObjectEdit::Merge("{}".into()) };
    save_on(&mut cluster, writer, merge)?;
    evict_all(&mut cluster, 3)?;
    fall_back(&mut cluster)?;

    for _ in 0..2 {
        assert_eq!(read_on(&mut cluster, writer, id)?, "nil");
        assert_eq!(data_or_error(cluster.read(FAR.follower, get(id))?), "before");
    }
    Ok(())
}

/// The local replica has the deletion, so its answer could not go back.
#[test]
fn after_a_fallback_an_object_that_its_reader_had_deleted_before_the_fault_is_answered() -> Checked {
    let (mut cluster, [id, ..]) =
        streaming_from_another_region(Setup { follower_cache_bytes: 16 << 10, ..three_regions() })?;
    let client = cluster.connect(FAR.follower);
    save_on(&mut cluster, client, put(id, "deleted"))?;
    save_on(&mut cluster, client, Operation::Object { id, if_version: None, edit: ObjectEdit::Delete })?;
    cluster.world.reconnect_all();
    cluster.run_for(10 * SECOND)?;
    cluster.world.block_packets(&[HOME.leader], &FAR.nodes());
    cluster.run_for(8 * SECOND)?;
    assert_eq!(read_on(&mut cluster, client, id)?, "nil");
    evict_all(&mut cluster, 3)?;
    fall_back(&mut cluster)?;

    cluster.clients.allow_failures();
    assert_eq!(data_or_error(cluster.read(FAR.follower, get(id))?), "nil");
    assert_eq!(read_on(&mut cluster, client, id)?, "nil", "the defect");
    Ok(())
}

#[test]
fn after_a_fallback_the_evicted_lists_of_a_block_are_answered() -> Checked {
    let (mut cluster, [liker, liked, other]) =
        streaming_from_another_region(Setup { follower_cache_bytes: 16 << 10, ..three_regions() })?;
    let writer = cluster.connect(FAR.follower);
    save_on(&mut cluster, writer, block([add_like(liker, liked), add_like(liker, other)]))?;
    evict_all(&mut cluster, 3)?;
    fall_back(&mut cluster)?;

    let liked_by = LIKES.inverse.expect("the type has an inverse");
    for (key, count) in [(Key::list(liker, LIKES.id), 2), (Key::list(liked, liked_by), 1)] {
        let reply = read_list(&mut cluster, writer, key, ReadQuery::Count)?;
        assert_eq!(reply.parts().get(1), Some(&Reply::Integer(count)), "{reply:?}");
    }
    Ok(())
}

#[test]
fn a_hit_counts_as_seen_once_its_reply_has_been_sent() -> Checked {
    [true, false].into_iter().try_for_each(read_deeper_than_a_hit)
}

/// Without tickets, the hit's reply waits for the miss of its `READ`, so the client has not seen it. With tickets it has.
fn read_deeper_than_a_hit(has_detour: bool) -> Checked {
    let refusal = (!has_detour).then_some("UNAVAILABLE");
    for (has_tickets, expected) in [(false, None), (true, refusal)] {
        let (mut cluster, [id, missed, _]) = streaming_remotely(has_detour, three_regions())?;
        for id2 in cluster.ids_on(SHARD).skip(3).take(100) {
            save(&mut cluster, HOME.follower, add_like(id, id2))?;
        }
        cluster.run_for(SECOND)?;
        let (list, deep) = (Key::list(id, LIKES.id), ReadQuery::Range { offset: 95, limit: 1 });
        let mut items = vec![(list, ReadQuery::Count)];
        cluster.read(FAR.follower, Read { items: items.clone(), options: Options::default() })?;
        let reader = cluster.connect(FAR.follower);
        if has_tickets {
            cluster.clients.enable_tickets(reader, &mut cluster.world);
        }
        cluster.world.isolate(&FAR.nodes());
        items.extend(get(missed).items);
        cluster.send_read(reader, Read { items, options: Options::default() });
        cluster.run_for(SECOND)?;

        assert_eq!(read_list(&mut cluster, reader, list, deep.clone())?.code(), expected);
        assert_eq!(read_list(&mut cluster, reader, list, deep)?.code(), refusal);
    }
    Ok(())
}

/// The first round has a hit, and a miss that waits for the fallback. The second reads deeper in the list of that hit.
#[test]
fn a_later_round_of_a_plan_does_not_go_back_after_a_fallback() -> Checked {
    let (mut cluster, [id, missed, _]) = streaming_without_a_detour(three_regions())?;
    for id2 in cluster.ids_on(SHARD).skip(3).take(100) {
        save(&mut cluster, HOME.follower, add_like(id, id2))?;
    }
    save(&mut cluster, HOME.follower, like(id, id, LinkEdit::Add { time: Some(1 << 40), data: "".into() }))?;
    cluster.run_for(SECOND)?;
    let (list, own_link) = (Key::list(id, LIKES.id), ReadQuery::Links(vec![id]));
    cluster.read(
        FAR.follower,
        Read { items: vec![(list, ReadQuery::Range { offset: 0, limit: 1 })], ..get(id) },
    )?;
    let reader = cluster.connect(FAR.follower);
    cluster.world.isolate(&FAR.nodes());
    let steps = [
        Step::Plain(list, own_link),
        Step::Plain(Key::object(missed), ReadQuery::Object),
        Step::ForEach(Ref::to(0), list, ReadQuery::Range { offset: 95, limit: 1 }),
    ];
    let command_id = cluster.send_plan(reader, plan(steps));
    let reply = cluster.reply(command_id)?;
    assert_eq!(data_or_error(reply.parts()[1].clone()), "before");
    assert_eq!(reply.parts()[2].parts()[0].parts()[1].code(), Some("UNAVAILABLE"));
    Ok(())
}

/// The older replica's answer is slow, and the region catches up meanwhile, so the follower forgets the kept changes.
#[test]
fn an_answer_that_was_to_be_patched_is_not_taken_for_a_new_one_after_a_heal() -> Checked {
    let mut setup = three_regions();
    setup.leader.cache_bytes = 4 << 10;
    let latencies = setup.latencies;
    let (mut cluster, id) = start_cluster(setup)?;
    let liked: Vec<_> = cluster.ids_on(SHARD).skip(1).take(120).collect();
    liked.iter().try_for_each(|&id2| save(&mut cluster, HOME.follower, add_like(id, id2)))?;
    cluster.run_for(SECOND)?;
    cluster.world.block_packets(&[HOME.leader], &FAR.nodes());
    cluster.run_for(8 * SECOND)?;
    let writer = cluster.connect(FAR.follower);
    save_on(&mut cluster, writer, like(id, liked[110], LinkEdit::Delete))?;
    fall_back(&mut cluster)?;
    cluster.run_for(2 * SECOND)?;

    cluster.world.set_latencies(FAR.leader, Latencies { read: 4 * SECOND, ..latencies });
    let items = vec![(Key::list(id, LIKES.id), ReadQuery::Range { offset: 110, limit: 5 })];
    let read = cluster.send_read(writer, Read { items, options: Options::default() });
    cluster.keep_reply(read);
    cluster.run_for(100 * MS)?;
    cluster.world.heal()?;
    let reply = cluster.reply(read)?;
    assert_eq!(reply.parts().get(1), Some(&Reply::Integer(119)), "{reply:?}");
    Ok(())
}

/// The simulator checks each answer against its model: it must be exactly the item at a version that the reader may be shown.
#[test]
fn random_reads_after_random_writes_and_a_fallback_are_exact() -> Checked {
    let (mut answered, mut refused) = (0, 0);
    for seed in 0..12 {
        let mut random = Random::new(seed);
        let follower_cache_bytes = random.pick(&[4 << 10, 16 << 10, 1 << 20]);
        let mut setup = Setup { follower_cache_bytes, ..three_regions() };
        setup.leader.cache_bytes = random.pick(&[4 << 10, 1 << 20]);
        setup.leader.hot_threshold = random.pick(&[2, 1000]);
        let latencies = setup.latencies;
        let mut cluster = Cluster::new(World::new(setup, seed));
        cluster.boot()?;
        let ids: Vec<_> = (0..3).flat_map(|shard| cluster.ids_on(shard).take(30)).collect();
        let owners = [ids[0], ids[1], ids[30]];
        let clients = [HOME, FAR, FAR].map(|region| cluster.connect(region.follower));
        let write = |cluster: &mut Cluster, random: &mut Random, client| -> Checked {
            let one = |random: &mut Random| random_write(random, &owners, &ids, cluster.world.now());
            let (first, second) = (one(random), one(random));
            let operation = if random.one_in(8) { block([first, second]) } else { first };
            if let Some(write) = cluster.model.registry.register(operation, false) {
                let command_id = cluster.send_write(client, write, None);
                cluster.reply(command_id)?;
            }
            Ok(())
        };
        (0..200).try_for_each(|_| write(&mut cluster, &mut random, clients[0]))?;
        for _fallback in 0..2 {
            cluster.world.block_packets(&[HOME.leader], &FAR.nodes());
            cluster.run_for(8 * SECOND)?;
            for _ in 0..random.in_range(1..40) {
                let client = random.pick(&clients);
                write(&mut cluster, &mut random, client)?;
            }
            fall_back(&mut cluster)?;
            cluster.run_for(2 * SECOND)?;
            for _ in 0..60 {
                let command_id =
                    cluster.send_read(random.pick(&clients[1..]), random_read(&mut random, &owners, &ids));
                *if cluster.reply(command_id)?.code().is_some() { &mut refused } else { &mut answered } += 1;
            }
            let read = random.in_range(0..4 * SECOND);
            cluster.world.set_latencies(FAR.leader, Latencies { read, ..latencies });
            for _ in 0..20 {
                cluster.send_read(random.pick(&clients[1..]), random_read(&mut random, &owners, &ids));
            }
            cluster.run_for(50 * MS)?;
            cluster.world.heal()?;
            cluster.run_for(5 * SECOND)?;
            cluster.await_healthy()?;
        }
        cluster.audit()?;
    }
    assert!(answered > refused, "{answered} reads were answered, and {refused} refused");
    Ok(())
}

fn random_write(random: &mut Random, owners: &[Id], ids: &[Id], now: u64) -> Operation {
    let (owner, other) = (random.pick(owners), random.pick(ids));
    let (id1, id2) = if random.one_in(4) { (other, owner) } else { (owner, other) };
    let edit = match random.in_range(0..12) {
        0 => return put(owner, format!("{now}{other}")),
        1 => return Operation::Object { id: owner, if_version: None, edit: ObjectEdit::Delete },
        2..=4 => LinkEdit::Delete,
        5 => LinkEdit::Retype(FRIEND),
        _ => LinkEdit::Add { time: Some(random.in_range(0..20)), data: format!("{now:200}").into() },
    };
    like(id1, id2, edit)
}

fn random_read(random: &mut Random, owners: &[Id], ids: &[Id]) -> Read {
    let id = random.pick(owners);
    let key = Key::list(id, random.pick(&[LIKES.id, LIKES.id, LIKES.id + 1, FRIEND.id]));
    let (time, limit) = (random.in_range(0..22), random.in_range(1..8));
    let item = match random.in_range(0..10) {
        0 => (Key::object(id), ReadQuery::Object),
        1 => (key, ReadQuery::Count),
        2 => (key, ReadQuery::TimeRange { high: time, low: time / 2, limit }),
        3 => (key, ReadQuery::Page { time, id2: random.pick(ids), limit }),
        4 => (key, ReadQuery::Links(vec![random.pick(ids)])),
        5 => (key, ReadQuery::RevRange { offset: random.in_range(0..30), limit }),
        6 => (key, ReadQuery::RevPage { time, id2: random.pick(ids), limit }),
        7 => (key, ReadQuery::Since { time, max: 10 * limit }),
        _ => (key, ReadQuery::Range { offset: random.in_range(0..30), limit }),
    };
    Read { items: vec![item], options: Options::default() }
}
