//! Power cuts, old disks and full disks lose no acknowledged write.

use liana_model::Key;
use liana_model::cluster::{Survive, Topology};
use liana_model::command::{LinkEdit, ObjectEdit, Operation};
use liana_model::format::Format;
use liana_sim::clients::{LIKES, Read, Reply, TAG};
use liana_sim::world::{Latencies, Setup};
use liana_sim::{Checked, Cluster, MS, SECOND};
use liana_store::engine::MemoryEngine;

use crate::blocks::block;
use crate::fixtures::*;

/// In plain Raft, the two voters that lack the write would elect one of themselves, and overwrite it.
#[test]
fn a_voter_with_an_old_disk_does_not_help_to_lose_a_write() -> Checked {
    let (mut cluster, id) = start_cluster(three_regions())?;
    let old_disk = cluster.world.back_up(NEAR.leader);
    cluster.world.isolate(&FAR.nodes());
    save(&mut cluster, HOME.follower, put(id, "on two disks"))?;

    cluster.world.cut_power(HOME.leader);
    cluster.world.swap_disk(NEAR.leader, old_disk);
    cluster.world.start(NEAR.leader)?;
    cluster.world.reconnect_all();
    cluster.run_for(20 * SECOND)?;
    assert_eq!(cluster.world.primary_of(SHARD), None);
    assert_eq!(data_or_error(cluster.write(FAR.follower, put(id, "refused"))?), "UNAVAILABLE");

    cluster.world.start(HOME.leader)?;
    cluster.await_healthy()?;
    assert_eq!(data_or_error(cluster.read(FAR.follower, get_fresh(id))?), "on two disks");
    cluster.audit()
}

#[test]
fn nothing_is_lost_when_all_the_power_goes_and_the_disk_of_the_leader_with_it() -> Checked {
    let (mut cluster, id) = start_cluster(three_regions())?;
    save(&mut cluster, HOME.follower, put(id, "saved"))?;

    cluster.world.nodes().into_iter().for_each(|node| cluster.world.cut_power(node));
    cluster.world.swap_disk(HOME.leader, MemoryEngine::default());
    cluster.world.heal()?;
    cluster.run_for(5 * SECOND)?;

    for region in [HOME, NEAR, FAR] {
        assert_eq!(data_or_error(cluster.read(region.follower, get(id))?), "saved");
    }
    cluster.await_healthy()?;
    cluster.audit()
}

/// The leader's log has the write, but only the follower knows that the write was committed.
#[test]
fn a_leader_that_loses_power_while_its_region_is_cut_off_catches_up_with_its_follower() -> Checked {
    let (mut cluster, id) = start_cluster(three_regions())?;
    let unread = cluster.ids_on(SHARD).nth(1).expect("ids do not run out");
    save(&mut cluster, HOME.follower, put(unread, "a miss"))?;
    save(&mut cluster, FAR.follower, put(id, "the last"))?;
    let reader = cluster.connect(FAR.follower);
    let applied = |cluster: &Cluster| cluster.world.store(FAR.leader)?.replica(SHARD).map(|it| it.applied());
    // A sync may happen to end between the read and the power cut, and then the leader forgets nothing.
    for attempt in 1.. {
        let command_id = cluster.send_read(reader, get_fresh(id));
        assert_eq!(data_or_error(cluster.reply(command_id)?), "the last");
        let before = applied(&cluster);

        cluster.world.isolate(&FAR.nodes());
        cluster.world.cut_power(FAR.leader);
        cluster.world.start(FAR.leader)?;
        if applied(&cluster) < before {
            break;
        }
        assert!(attempt < 5, "no power cut took the leader back");
        cluster.world.heal()?;
        cluster.await_healthy()?;
    }
    let command_id = cluster.send_read(reader, get(unread));
    assert_eq!(data_or_error(cluster.reply(command_id)?), "a miss");
    cluster.audit()
}

#[test]
fn a_full_disk_refuses_writes_says_why_and_still_answers_reads() -> Checked {
    let (mut cluster, id) = start_cluster(Setup::standard(1, Survive::Nothing))?;
    save(&mut cluster, HOME.follower, put(id, "saved"))?;

    cluster.world.fill_disk(HOME.leader);
    cluster.run_for(SECOND)?;
    let refusal = cluster.write(HOME.follower, put(id, "refused"))?;
    assert!(matches!(&refusal, Reply::Error(why) if why.contains("cannot write to its disk")), "{refusal:?}");
    assert_eq!(data_or_error(cluster.read(HOME.follower, get(id))?), "saved");

    cluster.world.free_disk(HOME.leader)?;
    cluster.await_healthy()?;
    save(&mut cluster, HOME.follower, put(id, "saved again"))
}

/// Only the write's log entry was synced, and no follower remembers that it was committed.
#[test]
fn a_sole_voter_that_cannot_apply_its_log_does_not_answer_from_before_it() -> Checked {
    let (mut cluster, id) = start_cluster(Setup::standard(1, Survive::Nothing))?;
    save(&mut cluster, HOME.follower, put(id, "old"))?;
    cluster.run_for(10 * SECOND)?;
    save(&mut cluster, HOME.follower, put(id, "new"))?;
    let applied = |cluster: &Cluster| cluster.world.store(HOME.leader)?.replica(SHARD).map(|it| it.applied());
    let before = applied(&cluster);

    HOME.nodes().into_iter().for_each(|node| cluster.world.cut_power(node));
    cluster.world.fill_disk(HOME.leader);
    HOME.nodes().into_iter().try_for_each(|node| cluster.world.start(node))?;
    cluster.run_for(6 * SECOND)?;
    assert!(applied(&cluster).is_some() && applied(&cluster) < before, "the power cut took nothing back");
    assert_eq!(data_or_error(cluster.read(HOME.follower, get(id))?), "UNAVAILABLE");

    cluster.world.free_disk(HOME.leader)?;
    cluster.await_healthy()?;
    assert_eq!(data_or_error(cluster.read(HOME.follower, get(id))?), "new");
    cluster.audit()
}

#[test]
fn a_sole_voter_that_loses_power_twice_is_not_the_primary_of_one_term_twice() -> Checked {
    let (mut cluster, id) = start_cluster(Setup::standard(2, Survive::Nothing))?;
    let quick = cluster.world.setup().latencies;
    cluster.world.cut_power(HOME.leader);
    let synced = cluster.world.back_up(HOME.leader);

    // The voter becomes the primary at once, and its learner is listening, but nothing reaches its disk
    // before the second power cut.
    cluster.world.set_latencies(HOME.leader, Latencies { sync: 1000 * SECOND, ..quick });
    cluster.world.start(HOME.leader)?;
    cluster.run_for(2 * SECOND)?;
    cluster.world.cut_power(HOME.leader);
    cluster.world.swap_disk(HOME.leader, synced);

    cluster.world.set_latencies(HOME.leader, quick);
    cluster.world.start(HOME.leader)?;
    cluster.await_healthy()?;
    save(&mut cluster, HOME.follower, put(id, "the same everywhere"))?;
    cluster.run_for(SECOND)?;
    cluster.audit()
}

#[test]
fn a_shard_takes_only_deletes_while_the_voters_with_room_are_no_majority() -> Checked {
    let (mut cluster, id) = start_cluster(three_regions())?;
    cluster.clients.allow_failures();
    cluster.world.set_disk_is_nearly_full(NEAR.leader, true);
    cluster.run_for(SECOND)?;
    save(&mut cluster, HOME.follower, put(id, "two have room"))?;

    cluster.world.set_disk_is_nearly_full(FAR.leader, true);
    cluster.world.break_all_connections(HOME.leader);
    cluster.run_for(3 * SECOND)?;
    assert_eq!(data_or_error(cluster.write(HOME.follower, put(id, "one has room"))?), "UNAVAILABLE");
    save(&mut cluster, HOME.follower, Operation::Object { id, if_version: None, edit: ObjectEdit::Delete })?;
    assert_eq!(data_or_error(cluster.read(FAR.follower, get_fresh(id))?), "nil");

    cluster.world.set_disk_is_nearly_full(NEAR.leader, false);
    cluster.run_for(SECOND)?;
    save(&mut cluster, HOME.follower, put(id, "two have room again"))?;
    cluster.audit()
}

#[test]
fn a_link_that_another_shard_orders_is_refused_while_its_inverse_has_no_room() -> Checked {
    let (mut cluster, full) = start_cluster(Setup::standard(2, Survive::Nothing))?;
    cluster.clients.allow_failures();
    let is_ordered_elsewhere = |&id: &u64| Topology::ordering_id_first(id, full).0 == id;
    let roomy = cluster.ids_on(SHARD + 1).find(is_ordered_elsewhere).expect("ids do not run out");
    let link = |edit| Operation::Link { id1: roomy, kind: LIKES, id2: full, edit };
    let add = |data: &'static str| link(LinkEdit::Add { time: None, data: data.into() });
    save(&mut cluster, NEAR.follower, add("both have room"))?;

    cluster.world.set_disk_is_nearly_full(HOME.leader, true);
    cluster.run_for(SECOND)?;
    let refusal = cluster.write(NEAR.follower, add("one has room"))?;
    assert!(
        matches!(&refusal, Reply::Error(why) if why.contains("shard 0 takes only deletes")),
        "{refusal:?}"
    );
    save(&mut cluster, NEAR.follower, link(LinkEdit::Delete))?;
    save(&mut cluster, NEAR.follower, put(roomy, "this shard has room"))?;

    cluster.world.set_disk_is_nearly_full(HOME.leader, false);
    cluster.run_for(SECOND)?;
    save(&mut cluster, NEAR.follower, add("both have room again"))?;
    cluster.audit()
}

/// A block that fails its condition leaves an empty row in the outbox for each of its links.
#[test]
fn refused_writes_towards_an_unreachable_shard_take_bounded_room_and_deletes_go_on() -> Checked {
    in_each_format(refuse_writes_towards_an_unreachable_shard)
}

fn refuse_writes_towards_an_unreachable_shard(format: Format) -> Checked {
    let (mut cluster, id) = start_cluster(in_format(format, Setup::standard(2, Survive::Nothing)))?;
    cluster.clients.allow_failures();
    let is_ordered_here = |&other: &u64| Topology::ordering_id_first(id, other).0 == id;
    let others: Vec<_> = cluster.ids_on(SHARD + 1).filter(is_ordered_here).take(999).collect();
    let refused_block = |version, edit: LinkEdit| {
        let links =
            others.iter().map(|&id2| Operation::Link { id1: id, kind: LIKES, id2, edit: edit.clone() });
        block(links.chain([Operation::Object { id, if_version: Some(version), edit: ObjectEdit::Delete }]))
    };
    let rows = |cluster: &Cluster| {
        let replica = cluster.world.store(HOME.leader).and_then(|store| store.replica(SHARD));
        replica.expect("the leader is running").outbox_backlog(SHARD + 1).count()
    };
    save(&mut cluster, HOME.follower, put(id, "to be deleted"))?;
    cluster.world.isolate(&NEAR.nodes());
    cluster.world.set_disk_is_nearly_full(HOME.leader, true);

    let add = refused_block(1, LinkEdit::Add { time: None, data: "no room".into() });
    assert_eq!(cluster.write(HOME.follower, add)?.code(), Some("UNAVAILABLE"));
    assert_eq!(rows(&cluster), 0);
    for version in 1..=55 {
        let reply = cluster.write(HOME.follower, refused_block(version, LinkEdit::Delete))?;
        assert_eq!(reply.code(), Some("CONFLICT"), "{version}: {reply:?}");
    }
    assert_eq!(rows(&cluster), 0);
    save(&mut cluster, HOME.follower, Operation::Object { id, if_version: None, edit: ObjectEdit::Delete })?;

    cluster.world.reconnect_all();
    assert!(cluster.run_until(30 * SECOND, |cluster| rows(cluster) == 0)?);
    cluster.audit()
}

/// The read waits for its connection's write, which times out, and so has 400 ms left for all of its pages.
#[test]
fn a_long_list_is_read_in_time_from_a_slow_disk_after_a_write_that_timed_out() -> Checked {
    let mut setup = three_regions();
    setup.follower_page_bytes = 400;
    setup.leader.cache_bytes = 1024;
    setup.latencies.read = 40 * MS;
    let (mut cluster, id) = start_cluster(setup)?;
    let link = |id2: u64| {
        let edit = LinkEdit::Add { time: None, data: id2.to_string().into() };
        Operation::Link { id1: id, kind: TAG, id2, edit }
    };
    (1..=1400).try_for_each(|id2| save(&mut cluster, HOME.follower, link(id2)))?;
    let list = Read::whole(Key::list(id, TAG.id));

    cluster.world.isolate(&HOME.nodes());
    let client = cluster.connect(HOME.follower);
    let write = cluster.model.registry.register(put(id, "never committed"), false).unwrap();
    cluster.send_write(client, write, None);
    let read = cluster.send_read(client, list);
    let reply = format!("{:?}", cluster.reply(read)?);
    assert!(!reply.contains("OVERLOADED"), "{reply}");
    Ok(())
}
