//! Conditions, counters, caps and expiry. The model checks every reply, and every replica's rows and feed.

use liana_model::catalog::LinkType;
use liana_model::command::{LinkEdit, ObjectEdit, Operation};
use liana_model::{Id, Key};
use liana_sim::clients::{FRIEND, LIKES, Read, Reply, TAG};
use liana_sim::world::Latencies;
use liana_sim::{Checked, Cluster, MS, SECOND};

use crate::blocks::{block, ids_in_each_region};
use crate::fixtures::*;

fn link(id1: Id, kind: LinkType, id2: Id, edit: LinkEdit) -> Operation {
    Operation::Link { id1, kind, id2, edit }
}

fn add(time: u64) -> LinkEdit {
    LinkEdit::Add { time: Some(time), data: time.to_string().into() }
}

fn add_with(time: u64, if_absent: bool, keep: Option<u64>) -> LinkEdit {
    LinkEdit::AddWith { time: Some(time), data: time.to_string().into(), if_absent, keep }
}

fn pipeline(cluster: &mut Cluster, writes: impl IntoIterator<Item = Operation>) {
    let client = cluster.connect(HOME.follower);
    for operation in writes {
        let write = cluster.model.registry.register(operation, false).unwrap();
        cluster.send_write(client, write, None);
    }
}

#[test]
fn a_second_add_with_nx_changes_neither_side_of_the_link() -> Checked {
    let (mut cluster, _) = start_cluster(three_regions())?;
    let [a, _, b] = ids_in_each_region(&cluster);
    for (time, (id1, id2), result) in [(1, (a, b), 1), (2, (a, b), 0), (3, (b, a), 0)] {
        let reply = cluster.write(NEAR.follower, link(id1, FRIEND, id2, add_with(time, true, None)))?;
        assert_eq!(reply.parts()[0], Reply::Integer(result));
    }
    Ok(())
}

#[test]
fn a_check_sees_the_inverse_of_an_earlier_write_of_its_block() -> Checked {
    let (mut cluster, _) = start_cluster(three_regions())?;
    let [a, post, b] = ids_in_each_region(&cluster);
    for (exists, code) in [(false, Some("CONFLICT")), (true, None)] {
        let check = link(b, FRIEND, a, LinkEdit::Check { exists });
        let writes = [put(post, "post"), link(a, FRIEND, b, add(1)), check, link(a, LIKES, b, add(2))];
        assert_eq!(cluster.write(NEAR.follower, block(writes))?.code(), code);
    }
    Ok(())
}

#[test]
fn an_increment_moves_a_link_with_its_data_between_the_ends_of_a_long_list() -> Checked {
    let (mut cluster, id) = start_cluster(three_regions())?;
    pipeline(&mut cluster, (100..300).map(|n| link(id, TAG, n, add(n))));
    cluster.run_for(SECOND)?;
    for (delta, time) in [(900, 1000), (i64::MIN, 0)] {
        let reply = cluster.write(FAR.follower, link(id, TAG, 100, LinkEdit::Increment(delta)))?;
        assert_eq!(reply.parts()[0], Reply::Integer(time));
        cluster.read(FAR.follower, Read::whole(Key::list(id, TAG.id)))?;
    }
    Ok(())
}

#[test]
fn a_cap_deletes_the_last_links_of_a_long_list_whatever_other_writes_do_to_its_end() -> Checked {
    let (mut cluster, id) = start_cluster(three_regions())?;
    pipeline(&mut cluster, (1000..1700).map(|n| link(id, TAG, n, add(n))));
    for round in 0..20 {
        let oldest = link(id, TAG, round, add(round));
        let delete = link(id, TAG, 1040 + 30 * round, LinkEdit::Delete);
        let capped =
            (0..3).map(|n| 2000 + 3 * round + n).map(|n| link(id, TAG, n, add_with(n, false, Some(70))));
        pipeline(&mut cluster, [oldest, delete].into_iter().chain(capped));
        cluster.run_for(round % 3 * 100 * MS)?;
        cluster.read(NEAR.follower, Read::whole(Key::list(id, TAG.id)))?;
    }
    cluster.run_for(2 * SECOND)?;
    assert_eq!(
        cluster.read(FAR.follower, Read::whole(Key::list(id, TAG.id)))?.parts()[1],
        Reply::Integer(70)
    );
    Ok(())
}

#[test]
fn a_fill_that_races_with_a_capped_add_takes_all_of_its_changes() -> Checked {
    let (mut cluster, id) = start_cluster(three_regions())?;
    save(&mut cluster, NEAR.follower, block((1..5).map(|n| link(id, TAG, n, add(n)))))?;
    let latencies = three_regions().latencies;
    cluster.world.set_latencies(HOME.leader, Latencies { read: SECOND, ..latencies });
    let reader = cluster.connect(HOME.follower);
    let miss = cluster.send_read(reader, Read::whole(Key::list(id, TAG.id)));
    cluster.keep_reply(miss);
    cluster.run_for(10 * MS)?;
    cluster.world.set_latencies(HOME.leader, latencies);
    save(&mut cluster, HOME.follower, link(id, TAG, 5, add_with(5, false, Some(2))))?;
    assert_eq!(cluster.clients.kept_replies[&miss], None, "the fill is still on its way");
    assert_eq!(cluster.reply(miss)?.parts()[1], Reply::Integer(2));
    Ok(())
}

pub fn story(id: Id, ttl: u64) -> Operation {
    let edit = ObjectEdit::PutWithTtl { kind: "story".into(), data: "story".into(), keep_type: false, ttl };
    Operation::Object { id, if_version: None, edit }
}

#[test]
fn a_put_that_is_on_its_way_when_the_deadline_passes_cancels_the_expiry() -> Checked {
    let (mut cluster, id) = start_cluster(three_regions())?;
    save(&mut cluster, HOME.follower, story(id, 400))?;
    for leader in [NEAR.leader, FAR.leader] {
        cluster.world.pause(leader);
    }
    pipeline(&mut cluster, [put(id, "for ever")]);
    cluster.run_for(900 * MS)?;
    for leader in [NEAR.leader, FAR.leader] {
        cluster.world.resume(leader);
    }
    cluster.run_for(8 * SECOND)?;
    assert_eq!(data_or_error(cluster.read(HOME.follower, get_fresh(id))?), "for ever");
    Ok(())
}

#[test]
fn an_object_of_an_idle_shard_expires_with_its_links_after_a_failover_and_no_clock_hastens_that() -> Checked {
    let (mut cluster, id) = start_cluster(three_regions())?;
    save(&mut cluster, HOME.follower, block([story(id, 16_000), link(id, FRIEND, 1000, add(1))]))?;
    set_all_clocks(&mut cluster, 3600 * SECOND as i64)?;
    assert_eq!(data_or_error(cluster.read(NEAR.follower, get(id))?), "story");
    cluster.world.pause(HOME.leader);
    cluster.run_for(4 * SECOND)?;
    assert_eq!(data_or_error(cluster.read(NEAR.follower, get(id))?), "story");
    cluster.run_for(6 * SECOND)?;
    assert_eq!(data_or_error(cluster.read(NEAR.follower, get(id))?), "nil");
    assert_eq!(
        cluster.read(NEAR.follower, Read::whole(Key::list(1000, FRIEND.id)))?.parts()[1],
        Reply::Integer(0)
    );
    Ok(())
}
