//! Long pipelines of dependent writes, of which an idle cluster must refuse none. The model checks their order.

use liana_model::catalog::LinkType;
use liana_model::command::{LinkEdit, ObjectEdit, Operation};
use liana_model::purge::PurgeTarget;
use liana_model::{Id, Key, mix64};
use liana_sim::clients::{FRIEND, LIKES, Read, Reply, TAG};
use liana_sim::world::Setup;
use liana_sim::{Checked, Cluster, MS, SECOND};

use crate::blocks::{block, far_apart, ids_in_each_region};
use crate::fixtures::*;
use crate::isolated_fixtures;
use crate::pipelines::{codes, merge, register, send};

pub fn with_round_trips(rtt_ms: f64) -> Setup {
    let mut setup = three_regions();
    setup.spec.rtt_ms.iter_mut().flatten().filter(|rtt| **rtt > 0.0).for_each(|rtt| *rtt = rtt_ms);
    (setup.workers, setup.spec.shards) = (3, 6);
    setup
}

fn start_with_round_trips(rtt_ms: f64) -> Checked<Cluster> {
    Cluster::ready(with_round_trips(rtt_ms))
}

#[track_caller]
fn assert_all_succeed(cluster: &mut Cluster, writes: &[usize]) -> Checked {
    for (index, command) in send(cluster, HOME.follower, writes).into_iter().enumerate() {
        let reply = cluster.reply(command)?;
        assert_eq!(reply.code(), None, "the defect: write {index} got {reply:?}");
    }
    Ok(())
}

#[track_caller]
fn save_pipeline(
    cluster: &mut Cluster,
    operations: impl IntoIterator<Item = Operation>,
    once: bool,
) -> Checked {
    let writes = register(cluster, operations, once);
    assert_all_succeed(cluster, &writes)
}

fn put_json(id: Id, number: u64) -> Operation {
    put(id, format!(r#"{{"put":{number}}}"#))
}

fn add_link(id1: Id, kind: LinkType, id2: Id, data: impl ToString) -> Operation {
    Operation::Link { id1, kind, id2, edit: LinkEdit::Add { time: None, data: data.to_string().into() } }
}

#[test]
fn blocks_follow_the_merges_between_them() -> Checked {
    for (rounds, once) in [(10, false), (20, false), (20, true), (300, false), (300, true)] {
        let mut cluster = start_with_round_trips(150.0)?;
        let [home, near, _] = ids_in_each_region(&cluster);
        let round = |n| [block([put(home, n), put_json(near, n)]), merge(near, n)];
        save_pipeline(&mut cluster, (0..rounds).flat_map(round), once)?;
        cluster.audit()?;
    }
    Ok(())
}

/// Nearly every block follows two others that have nothing to do with each other.
#[test]
fn blocks_on_random_pairs_of_objects_wait_only_once() -> Checked {
    // The moment of sending decides the order in which keyed blocks learn of their delegates.
    for (once, delay) in [(false, 0), (true, 0), (true, 7), (true, 14), (true, 21), (true, 28)] {
        let mut cluster = start_with_round_trips(280.0)?;
        cluster.run_for(delay * liana_sim::MS)?;
        let id = |draw| mix64(draw) % 100;
        let blocks = (0..1000).map(|n| block([put(id(2 * n), n), put(id(2 * n + 1), format!("and {n}"))]));
        save_pipeline(&mut cluster, blocks, once)?;
        cluster.audit()?;
    }
    Ok(())
}

#[test]
fn keyed_blocks_that_begin_with_a_new_object_do_not_take_turns() -> Checked {
    let mut cluster = start_with_round_trips(280.0)?;
    let [_, author, _] = ids_in_each_region(&cluster);
    let add = |n| Operation::Add { kind: "post".into(), data: format!("post {n}").into() };
    save_pipeline(&mut cluster, (0..50).map(|n| block([add(n), put(author, n)])), true)?;
    cluster.audit()
}

/// As after a lost connection. Without the first block, none of the others is sent to its delegate at first.
#[test]
fn the_rest_of_a_pipeline_of_delegated_blocks_is_retried_together() -> Checked {
    for coordinators in [[1, 1, 1], [1, 2, 0], [0, 1, 2]] {
        let (mut cluster, author) = start_cluster(far_apart())?;
        let post = |n: usize| cluster.ids_on(coordinators[n % 3]).nth(n + 1).unwrap();
        let round = |n| [block([put(post(n), n), put(author, n)]), put(author, format!("after {n}"))];
        let operations =
            Vec::from_iter([block([put(author, "first")])].into_iter().chain((0..20).flat_map(round)));
        let writes = register(&mut cluster, operations, true);
        assert_all_succeed(&mut cluster, &writes)?;
        assert_all_succeed(&mut cluster, &writes[1..])?;
        cluster.audit()?;
    }
    Ok(())
}

/// Each block's first attempt is decided by its own coordinator, to which its retry must return.
#[test]
fn blocks_that_were_sent_one_by_one_are_retried_together() -> Checked {
    let mut cluster = start_with_round_trips(150.0)?;
    cluster.clients.allow_failures();
    let id = |draw| 1 + mix64(draw) % 10;
    let blocks = (0..200).map(|n| block([put(id(2 * n), n), put(id(2 * n + 1), format!("and {n}"))]));
    let writes = register(&mut cluster, blocks, true);
    let mut commands = Vec::new();
    for &write in &writes {
        commands.extend(send(&mut cluster, HOME.follower, &[write]));
        cluster.run_for(100 * MS)?;
    }
    assert_eq!(codes(&mut cluster, commands)?, ["ok"; 200]);
    assert_all_succeed(&mut cluster, &writes)
}

/// The new blocks must keep their order, although the retries between them are sent out of their turn.
#[test]
fn new_blocks_between_such_retries_keep_their_order() -> Checked {
    for new_every in [2, 7] {
        let mut cluster = start_with_round_trips(150.0)?;
        let id = |draw| 1 + mix64(draw) % 10;
        let blocks = (0..100).map(|n| block([put(id(2 * n), n), put(id(2 * n + 1), format!("and {n}"))]));
        let writes = register(&mut cluster, blocks, true);
        for (_, &write) in writes.iter().enumerate().filter(|(at, _)| at % new_every != 1) {
            assert_all_succeed(&mut cluster, &[write])?;
        }
        assert_all_succeed(&mut cluster, &writes)?;
        cluster.audit()?;
    }
    Ok(())
}

#[test]
fn isolated_and_conditional_blocks_are_retried_together_too() -> Checked {
    for condition in ["LINK.INCR {id} tally 0 1 ISOLATED", "LINK.CHECK {id} tally 0 ABSENT"] {
        let (mut cluster, _) = isolated_fixtures::start(with_round_trips(150.0))?;
        let blocks = Vec::from_iter((0..100).map(|n| {
            let first = condition.replace("{id}", &(1 + mix64(n) % 10).to_string());
            format!("{first}; LINK.INCR 99 tally 0 1 ONCE key{n}")
        }));
        for block in &blocks {
            assert_eq!(isolated_fixtures::call(&mut cluster, block)?.code(), None);
        }
        let client = cluster.connect(HOME.follower);
        let retries =
            Vec::from_iter(blocks.iter().map(|it| isolated_fixtures::send_on(&mut cluster, client, it)));
        for (count, retry) in (1..).zip(retries) {
            let reply = cluster.reply(retry)?;
            assert_eq!(reply.code(), None, "retry {count} with {condition}");
            assert_eq!(reply.parts()[1].parts()[0], Reply::Integer(count));
        }
    }
    Ok(())
}

/// Each id's list is cleared, and then links to the next ids, whose own lists are cleared later.
#[test]
fn a_purge_does_not_wait_for_links_that_are_in_none_of_its_lists() -> Checked {
    for kind in [TAG, LIKES] {
        let mut cluster = start_with_round_trips(280.0)?;
        save_pipeline(&mut cluster, (1..=30).map(|id| add_link(id, kind, 99, format!("old {id}"))), false)?;
        let clear = |id| Operation::Purge(PurgeTarget { id, kind: Some(kind.id) });
        let add = |id, step| add_link(id, kind, id + step, format!("{id} + {step}"));
        save_pipeline(&mut cluster, (1..=30).flat_map(|id| [clear(id), add(id, 1), add(id, 2)]), false)?;
        cluster.await_purges()?;
        (1..=30).try_for_each(|id| assert_count(&mut cluster, Key::list(id, kind.id), 2))?;
    }
    Ok(())
}

/// Some of the links are ordered by the purged id's shard, and the others reach it as inverse writes.
#[test]
fn a_purge_in_a_chain_deletes_the_links_before_it_and_spares_those_after_it() -> Checked {
    for (kind, is_whole) in [(TAG, false), (TAG, true), (LIKES, false), (LIKES, true)] {
        let mut cluster = start_with_round_trips(150.0)?;
        let add = |id2, when| add_link(1, kind, id2, format!("{when} {id2}"));
        let mut writes =
            vec![block([put(1, "person")].into_iter().chain((10..30).map(|id2| add(id2, "block"))))];
        writes.extend((10..30).map(|id2| add(id2, "before")));
        writes.push(Operation::Purge(PurgeTarget { id: 1, kind: (!is_whole).then_some(kind.id) }));
        writes.extend((25..37).map(|id2| add(id2, "after")));
        save_pipeline(&mut cluster, writes, false)?;
        cluster.await_purges()?;
        assert_count(&mut cluster, Key::list(1, kind.id), 12)?;
    }
    Ok(())
}

#[test]
#[ignore = "a known issue"]
fn a_list_with_inverses_is_cleared_and_refilled_many_times() -> Checked {
    let mut cluster = start_with_round_trips(150.0)?;
    cluster.clients.allow_failures();
    let clear = |id| Operation::Purge(PurgeTarget { id, kind: Some(FRIEND.id) });
    let refill = |id| (1..=4).map(move |step| add_link(id, FRIEND, id + step, format!("{id} + {step}")));
    save_pipeline(&mut cluster, (1..=60).flat_map(|id| [clear(id)].into_iter().chain(refill(id))), false)
}

#[test]
fn merges_on_two_shards_follow_the_blocks_between_them() -> Checked {
    let mut cluster = start_with_round_trips(150.0)?;
    let [home, near, _] = ids_in_each_region(&cluster);
    let round = |n| [block([put_json(home, n), put_json(near, n)]), merge(home, n), merge(near, n)];
    save_pipeline(&mut cluster, (0..100).flat_map(round), false)?;
    cluster.audit()
}

#[test]
fn merges_into_small_objects_follow_large_blocks() -> Checked {
    for (others, bytes) in [(0, 8000), (98, 200)] {
        let mut cluster = start_with_round_trips(150.0)?;
        let [home, near, _] = ids_in_each_region(&cluster);
        let padded = |id, n| put(id, format!(r#"{{"put":{n},"pad":"{}"}}"#, "x".repeat(bytes)));
        let ids = || [home, near].into_iter().chain(1000..1000 + others);
        let round = |n| [block(ids().map(|id| padded(id, n))), merge(home, n), merge(near, n)];
        save_pipeline(&mut cluster, (0..50).flat_map(round), false)?;
        cluster.audit()?;
    }
    Ok(())
}

/// One entry could not take all of these, and only the object's own log can turn the rest away together.
#[test]
fn merges_into_a_large_object_wait_for_the_block_before_them() -> Checked {
    let mut cluster = start_with_round_trips(20.0)?;
    let [home, near, _] = ids_in_each_region(&cluster);
    let first = block([put(home, "first"), put(near, format!(r#"{{"pad":"{}"}}"#, "x".repeat(900_000)))]);
    let refused = Operation::Object { id: near, if_version: Some(0), edit: ObjectEdit::Update("{}".into()) };
    let writes = [put(near, "before"), first, refused].into_iter().chain((0..22).map(|n| merge(near, n)));
    let writes = register(&mut cluster, writes, false);
    let commands = send(&mut cluster, HOME.follower, &writes);
    assert_eq!(codes(&mut cluster, commands)?[3..], ["ok"; 22]);
    Ok(())
}

fn assert_count(cluster: &mut Cluster, list: Key, count: u64) -> Checked {
    cluster.run_for(SECOND)?;
    assert_eq!(cluster.read(HOME.follower, Read::whole(list))?.parts()[1], Reply::Integer(count), "{list:?}");
    Ok(())
}

#[test]
fn neither_merges_into_a_large_object_nor_the_writes_after_them_are_shed() -> Checked {
    let (mut cluster, _) = start_cluster(far_apart())?;
    let [large, small] = [0, 1].map(|index| cluster.ids_on(1).nth(index).unwrap());
    save(&mut cluster, HOME.follower, put(large, format!(r#"{{"pad":"{}"}}"#, "x".repeat(150_000))))?;
    for (round, count) in (0..).zip([12, 20, 40, 40]) {
        save_pipeline(&mut cluster, (0..count).map(|n| merge(large, 100 * round + n)), false)?;
        save_pipeline(&mut cluster, (0..300).map(|n| put(small, 1000 * round + n)), false)?;
    }
    let merges = (500..540).map(|n| merge(large, n));
    save_pipeline(&mut cluster, merges.chain((0..300).map(|n| put(large, n))), false)
}

/// Returns the replies to the reads.
fn write_between_reads(rounds: u64, read: &str) -> Checked<Vec<Reply>> {
    let mut cluster = start_with_round_trips(100.0)?;
    let (client, id) = (cluster.connect(NEAR.follower), cluster.ids_on(SHARD).next().unwrap());
    let words = Vec::from_iter(read.split(' ').map(str::as_bytes));
    let mut pairs = Vec::new();
    for write in register(&mut cluster, (0..rounds).map(|round| put(id, round)), false) {
        let write = cluster.send_write(client, write, None);
        let read = cluster.clients.admin_command(client, &words, &mut cluster.world);
        pairs.push([write, read].map(|command| cluster.keep_reply(command)));
    }
    let mut replies = Vec::new();
    for [write, read] in pairs {
        assert_eq!(cluster.reply(write)?.code(), None);
        replies.push(cluster.reply(read)?);
    }
    assert!(replies.iter().all(|reply| reply.code().is_none()), "{:?}", replies.last());
    Ok(replies)
}

#[test]
fn reads_that_block_at_dollar_use_up_the_time_of_no_later_write() -> Checked {
    write_between_reads(100, "XREAD BLOCK 1 STREAMS changes:0 $")?;
    let replies = write_between_reads(100, "XREAD BLOCK 4000 STREAMS changes:0 $")?;
    assert_ne!(replies[0], Reply::Nil);
    for (round, reply) in replies.iter().enumerate().filter(|(_, reply)| **reply != Reply::Nil) {
        let first_entry = &reply.parts()[0].parts()[1].parts()[0];
        let next_write = Reply::Bulk((round + 1).to_string().into_bytes());
        assert_eq!(first_entry.parts()[1].parts().last(), Some(&next_write));
    }
    Ok(())
}

#[test]
fn thousands_of_reads_of_the_feed_hold_up_no_later_write() -> Checked {
    write_between_reads(4000, "XREAD COUNT 1 STREAMS changes:0 changes:1 0 0").map(drop)
}

#[test]
fn a_write_that_its_session_holds_does_not_outlive_its_key_while_the_clocks_are_stopped() -> Checked {
    let mut cluster = start_with_round_trips(280.0)?;
    let [home, near, _] = ids_in_each_region(&cluster);
    cluster.clients.allow_failures();
    let writes = register(&mut cluster, [block([put(home, 1), put_json(near, 1)]), merge(near, 2)], true);
    let commands = send(&mut cluster, HOME.follower, &writes);
    let sent_at = cluster.world.now();
    cluster.run_for(10 * MS)?;
    cluster.world.pause(HOME.follower);
    cluster.run_for(90 * SECOND)?;
    save(&mut cluster, NEAR.follower, put_json(near, 3))?;
    cluster.run_for(SECOND)?;
    cluster.world.stop_steady_clock(HOME.follower, cluster.world.now() - sent_at - 10 * MS);
    cluster.world.resume(HOME.follower);
    assert_eq!(cluster.reply(commands[1])?.code(), Some("UNAVAILABLE"));
    Ok(())
}

#[test]
fn a_held_write_outlasts_the_correction_of_its_followers_clock() -> Checked {
    let mut cluster = start_with_round_trips(150.0)?;
    let [home, near, _] = ids_in_each_region(&cluster);
    cluster.clients.allow_failures();
    [HOME, NEAR, FAR].into_iter().for_each(|it| cluster.world.set_clock(it.leader, 100 * SECOND as i64));
    let rounds = |n| [block([put(home, n), put_json(near, n)]), merge(near, n)];
    let mut commands = Vec::new();
    for n in 0..220 {
        let writes = register(&mut cluster, rounds(n), true);
        commands.extend(send(&mut cluster, HOME.follower, &writes));
        cluster.run_for(50 * MS)?;
    }
    assert!(codes(&mut cluster, commands)?.iter().all(|code| code == "ok"));
    Ok(())
}

/// Blocks whose conditions lie on two shards in turn. Each must be decided before the next can be.
pub fn conditional_turns(cluster: &Cluster, rounds: u64) -> Vec<Operation> {
    let [home, near, _] = ids_in_each_region(cluster);
    let turn = |n: u64| {
        let absent = cluster.ids_on(n as u16 % 2).nth(1).unwrap();
        let condition = Operation::Object { id: absent, if_version: Some(0), edit: ObjectEdit::Delete };
        block([put(home, n), put(near, n), condition])
    };
    (0..2 * rounds).map(turn).collect()
}
