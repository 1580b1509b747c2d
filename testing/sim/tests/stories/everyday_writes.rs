//! Conditions, counters, caps and expiry. The model checks every reply, and every replica's rows and feed.

use liana_model::catalog::LinkType;
use liana_model::command::{LinkEdit, ObjectEdit, Operation};
use liana_model::format::Format;
use liana_model::purge::PurgeTarget;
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

/// A list of counters that a purge takes a minute to reach the end of.
fn start_with_counters(format: Format) -> Checked<(Cluster, Id)> {
    let mut setup = in_format(format, three_regions());
    setup.leader.purge_links_per_tick = 1;
    let (mut cluster, id) = start_cluster(setup)?;
    pipeline(&mut cluster, (1..=1000).map(|n| link(id, TAG, n, add(100 + n))));
    cluster.run_for(SECOND)?;
    Ok((cluster, id))
}

fn count_up(cluster: &mut Cluster, id: Id, delta: i64) -> Checked<Reply> {
    Ok(cluster.write(FAR.follower, link(id, TAG, 1000, LinkEdit::Increment(delta)))?.parts()[0].clone())
}

#[test]
fn a_counter_that_a_clear_a_purge_or_an_expiry_has_yet_to_delete_starts_again() -> Checked {
    let purge = |id, kind| Operation::Purge(PurgeTarget { id, kind });
    for (format, counts) in FORMATS.map(|format| (format, [1, 3])) {
        for reset in 0..3 {
            let (mut cluster, id) = start_with_counters(format)?;
            save(
                &mut cluster,
                HOME.follower,
                [purge(id, Some(TAG.id)), purge(id, None), story(id, 1)][reset].clone(),
            )?;
            cluster.run_for(2 * SECOND)?;
            for (delta, count) in (1..).zip(counts) {
                assert_eq!(count_up(&mut cluster, id, delta)?, Reply::Integer(count), "{format} {reset}");
            }
            assert!(cluster.run_until(300 * SECOND, |cluster| cluster.model.doomed_links() == 0)?);
            assert_eq!(count_up(&mut cluster, id, 3)?, Reply::Integer(counts[1] + 3));
            cluster.audit()?;
        }
    }
    Ok(())
}

#[test]
fn a_clear_of_another_list_resets_no_counter_and_a_second_purge_resets_it_again() -> Checked {
    let (mut cluster, id) = start_with_counters(NEW_FORMAT)?;
    pipeline(&mut cluster, (2001..=2100).map(|n| link(id, LIKES, n, add(n))));
    cluster.run_for(2 * SECOND)?;
    for (kind, delta, count) in [(Some(LIKES.id), 1, 1101), (Some(TAG.id), 2, 2), (None, 3, 3)] {
        save(&mut cluster, HOME.follower, Operation::Purge(PurgeTarget { id, kind }))?;
        assert_eq!(count_up(&mut cluster, id, delta)?, Reply::Integer(count));
    }
    Ok(())
}

/// The counter falls to the end of its list, so the cap of format 13 deletes it. One that the block has written first counts on.
#[test]
fn a_check_sees_that_an_increment_of_its_block_has_started_a_counter_again() -> Checked {
    for is_written_first in [false, true] {
        let (mut cluster, id) = start_with_counters(Format::EXACT)?;
        save(&mut cluster, HOME.follower, Operation::Purge(PurgeTarget { id, kind: Some(TAG.id) }))?;
        let writes = [
            link(id, TAG, if is_written_first { 1000 } else { 999 }, add(5000)),
            link(id, TAG, 1000, LinkEdit::Increment(1)),
            link(id, TAG, 2000, add_with(2000, false, Some(500))),
            link(id, TAG, 1000, LinkEdit::Check { exists: is_written_first }),
        ];
        assert_eq!(cluster.write(HOME.follower, block(writes))?.code(), None);
    }
    Ok(())
}

#[test]
fn a_cap_deletes_the_links_that_await_a_purge_before_any_new_one() -> Checked {
    for kind in [Some(TAG.id), None] {
        let (mut cluster, id) = start_with_counters(NEW_FORMAT)?;
        save(&mut cluster, HOME.follower, Operation::Purge(PurgeTarget { id, kind }))?;
        // The new links have the lowest times, and the last is one that was doomed.
        let new = |n, keep| link(id, TAG, n, add_with(n % 100, false, Some(keep)));
        let check = |n, exists| link(id, TAG, n, LinkEdit::Check { exists });
        let writes = [new(2001, 100), new(2002, 100), new(1000, 100), check(2001, true), check(40, false)];
        assert_eq!(cluster.write(HOME.follower, block(writes))?.code(), None);
        pipeline(&mut cluster, (2003..2090).map(|n| new(n, 100)));
        assert!(cluster.run_until(300 * SECOND, |cluster| cluster.model.doomed_links() == 0)?);
        cluster.run_for(SECOND)?;
        let list = cluster.read(HOME.follower, Read::whole(Key::list(id, TAG.id)))?;
        assert_eq!(list.parts()[2].parts().len(), 90);
        cluster.audit()?;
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
