//! A region has two copies of each shard, and the follower's source is slow.

use liana_model::cluster::{ClusterSpec, Survive};
use liana_model::command::{LinkEdit, ObjectEdit, Operation};
use liana_model::{Id, NodeId};
use liana_protocol::peer::{Message, StreamEvent};
use liana_sim::clients::{Ref, Step, TAG};
use liana_sim::world::{Latencies, Setup};
use liana_sim::{Checked, Cluster, MS, Micros, SECOND};

use crate::fixtures::{SHARD, data_or_error, get, put, save, start_cluster, three_regions};
use crate::plans::{plan, range, tag, tags};

const HOME_FOLLOWER: NodeId = 2;
/// The nodes of the last region. Its follower prefers the first leader as its source for [`SHARD`].
const PAIRED: NodeId = 6;
const SECOND_COPY: NodeId = 7;
const FOLLOWER: NodeId = 8;

/// Writes "before" to that many objects. Neither the follower nor the leaders have them cached.
fn two_copies(objects: usize) -> Checked<(Cluster, Vec<Id>)> {
    let spec = ClusterSpec { copies: 2, ..ClusterSpec::uniform(3, 2, 1, Survive::Region) };
    let (mut cluster, _) = start_cluster(Setup { spec, ..three_regions() })?;
    let ids: Vec<_> = cluster.ids_on(SHARD).take(objects).collect();
    ids.iter().try_for_each(|&id| save(&mut cluster, HOME_FOLLOWER, put(id, "before")))?;
    cluster.run_for(2 * SECOND)?;
    cluster.world.take_captured();
    Ok((cluster, ids))
}

fn timed_read(cluster: &mut Cluster, id: Id) -> Checked<(String, Micros)> {
    let began = cluster.world.now();
    let answer = data_or_error(cluster.read(FOLLOWER, get(id))?);
    Ok((answer, cluster.world.now() - began))
}

/// The leaders that have opened the shard's stream to the follower since the last call.
fn new_sources(cluster: &mut Cluster) -> Vec<NodeId> {
    let opens = |message: &Message| {
        matches!(message, Message::Stream { shard: SHARD, event: StreamEvent::Opened { .. } })
    };
    let messages = cluster.world.take_captured().into_iter();
    messages.filter(|(_, to, message)| *to == FOLLOWER && opens(message)).map(|(from, ..)| from).collect()
}

#[test]
fn while_the_source_stalls_the_first_miss_is_hedged_and_the_next_ones_wait_for_nothing() -> Checked {
    let (mut cluster, ids) = two_copies(5)?;
    cluster.world.pause(PAIRED);
    for (place, &id) in ids.iter().enumerate() {
        let (answer, waited) = timed_read(&mut cluster, id)?;
        assert_eq!(answer, "before");
        assert!(waited <= if place == 0 { 80 * MS } else { 10 * MS }, "miss {place} took {waited} us");
    }
    cluster.world.resume(PAIRED);
    cluster.run_for(2 * SECOND)?;
    assert!(new_sources(&mut cluster).is_empty(), "a short stall moves no stream");
    Ok(())
}

/// A new connection may have only a few reads at a leader, so most of these wait for admission.
#[test]
fn misses_that_wait_for_admission_to_a_slow_source_take_no_longer_than_those_that_were_sent() -> Checked {
    let (mut cluster, ids) = two_copies(24)?;
    let healthy = cluster.world.setup().latencies;
    cluster.world.set_latencies(PAIRED, Latencies { read: 2 * SECOND, ..healthy });
    let client = cluster.connect(FOLLOWER);
    let reads = Vec::from_iter(ids.iter().map(|&id| cluster.send_read(client, get(id))));
    reads.iter().for_each(|&read| _ = cluster.keep_reply(read));
    let mut answered_at = Vec::new();
    for read in reads {
        assert_eq!(data_or_error(cluster.reply(read)?), "before");
        answered_at.push(cluster.world.now());
    }
    let spread = answered_at[answered_at.len() - 1] - answered_at[0];
    assert!(spread < 10 * MS, "the last came {spread} us after the first");
    Ok(())
}

#[test]
fn an_answer_that_is_newer_than_the_stream_is_not_used() -> Checked {
    for is_deleted in [false, true] {
        let (mut cluster, ids) = two_copies(1)?;
        let delete = Operation::Object { id: ids[0], if_version: None, edit: ObjectEdit::Delete };

        cluster.world.isolate(&[PAIRED]);
        save(&mut cluster, HOME_FOLLOWER, if is_deleted { delete } else { put(ids[0], "during") })?;
        cluster.run_for(100 * MS)?;

        let client = cluster.connect(FOLLOWER);
        let first = cluster.send_read(client, get(ids[0]));
        cluster.keep_reply(first);
        cluster.run_for(100 * MS)?;
        let is_answer = |(from, _, message): &(NodeId, NodeId, Message)| {
            *from == SECOND_COPY && matches!(message, Message::HedgeAnswer(it) if !it.states.is_empty())
        };
        assert!(cluster.world.take_captured().iter().any(is_answer));
        cluster.world.reconnect(&[PAIRED], &[FOLLOWER]);
        cluster.world.reconnect(&[FOLLOWER], &[PAIRED]);
        assert_eq!(data_or_error(cluster.reply(first)?), "before", "or the next read would go back");
    }
    Ok(())
}

#[test]
fn a_second_copy_that_is_behind_the_follower_does_not_answer() -> Checked {
    let (mut cluster, ids) = two_copies(1)?;
    let leaders: Vec<NodeId> = cluster.world.others(&[SECOND_COPY, FOLLOWER]);
    cluster.world.block_packets(&leaders, &[SECOND_COPY]);
    let client = cluster.connect(FOLLOWER);
    let write = cluster.model.registry.register(put(ids[0], "during"), false).expect("the write is new");
    let write = cluster.send_write(client, write, None);
    assert_eq!(cluster.reply(write)?.code(), None);

    cluster.world.pause(PAIRED);
    let read = cluster.send_read(client, get(ids[0]));
    cluster.keep_reply(read);
    cluster.run_for(200 * MS)?;
    cluster.world.resume(PAIRED);
    assert_eq!(data_or_error(cluster.reply(read)?), "during");
    Ok(())
}

/// The race depends on the seed's timing, so it is staged at several moments.
#[test]
fn the_late_answer_to_a_hedge_of_one_round_is_not_given_to_the_next_round() -> Checked {
    (0..12).try_for_each(|step| stage_late_answer_to_hedge(step * 17 * MS))
}

fn stage_late_answer_to_hedge(delay: Micros) -> Checked {
    let (mut cluster, ids) = two_copies(1)?;
    let (id, list) = (ids[0], tags(ids[0]));
    (1000..1100).try_for_each(|id2| save(&mut cluster, HOME_FOLLOWER, tag(id, id2)))?;
    let edit = LinkEdit::Add { time: Some(2000), data: "".into() };
    save(&mut cluster, HOME_FOLLOWER, Operation::Link { id1: id, kind: TAG, id2: id, edit })?;
    // This opens the stream.
    cluster.read(FOLLOWER, get(id))?;
    cluster.run_for(SECOND + delay)?;

    let client = cluster.connect(FOLLOWER);
    cluster.world.delay_next_packet(PAIRED, FOLLOWER, 30 * MS);
    let steps = [Step::Plain(list, range(0, 1)), Step::ForEach(Ref::to(0), list, range(99, 1))];
    let command_id = cluster.send_plan(client, plan(steps));
    cluster.keep_reply(command_id);
    cluster.run_for(15 * MS)?;
    cluster.world.pause(PAIRED);
    cluster.world.delay_next_packet(SECOND_COPY, FOLLOWER, 30 * MS);
    assert_eq!(cluster.reply(command_id)?.parts()[1].parts()[0].parts()[1].code(), None);
    Ok(())
}

#[test]
fn a_follower_leaves_a_leader_with_a_slow_disk_and_later_returns_to_it() -> Checked {
    let (mut cluster, ids) = two_copies(40)?;
    let healthy = cluster.world.setup().latencies;
    cluster.world.set_latencies(PAIRED, Latencies { read: 2 * SECOND, ..healthy });
    for &id in &ids {
        let (answer, waited) = timed_read(&mut cluster, id)?;
        assert!(answer == "before" && waited <= 80 * MS, "{answer} after {waited} us");
        cluster.run_for(50 * MS)?;
    }
    assert_eq!(new_sources(&mut cluster), [SECOND_COPY]);

    cluster.world.set_latencies(PAIRED, healthy);
    cluster.run_for(35 * SECOND)?;
    assert_eq!(new_sources(&mut cluster), [PAIRED]);
    Ok(())
}

#[test]
fn a_follower_goes_back_to_its_paired_leader_after_that_has_restarted() -> Checked {
    let (mut cluster, _) = two_copies(1)?;
    cluster.world.kill(PAIRED);
    cluster.run_for(2 * SECOND)?;
    cluster.world.start(PAIRED)?;
    cluster.run_for(5 * SECOND)?;
    assert_eq!(new_sources(&mut cluster), [SECOND_COPY, PAIRED]);
    Ok(())
}

/// The second copy's watermark is that of its answer, and not that of its read.
#[test]
fn an_absence_is_not_dated_after_a_write_that_overtook_the_second_copys_read() -> Checked {
    for read_ms in [500, 700, 900] {
        let (mut cluster, _) = two_copies(1)?;
        let id = cluster.ids_on(SHARD).nth(1).expect("ids do not run out");
        let healthy = cluster.world.setup().latencies;
        cluster.world.set_latencies(PAIRED, Latencies { read: 2 * SECOND, ..healthy });
        cluster.world.set_latencies(SECOND_COPY, Latencies { read: read_ms * MS, ..healthy });
        let client = cluster.connect(FOLLOWER);
        cluster.clients.date_absences(client, &mut cluster.world);
        let read = cluster.send_read(client, get(id));
        cluster.keep_reply(read);
        cluster.run_for(80 * MS)?;
        [PAIRED, SECOND_COPY].into_iter().for_each(|node| cluster.world.set_latencies(node, healthy));
        save(&mut cluster, HOME_FOLLOWER, put(id, "during"))?;
        // The checker compares the reply's version with the object's history.
        assert_eq!(cluster.reply(read)?.code(), None);
    }
    Ok(())
}
