//! One connection's writes to the same items, sent without waiting for replies. The model checks their order, and that no
//! retry takes effect twice.

use liana_follower::StreamPolicy;
use liana_model::cluster::Edit;
use liana_model::command::{LinkEdit, ObjectEdit, Operation};
use liana_model::{Id, NodeId};
use liana_sim::clients::{CommandId, FRIEND, LIKES};
use liana_sim::world::Setup;
use liana_sim::{Checked, Cluster, MS, Operator, SECOND};

use crate::blocks::{block, far_apart, ids_in_each_region};
use crate::fixtures::*;
use crate::turns::conditional_turns;

pub fn register(
    cluster: &mut Cluster,
    operations: impl IntoIterator<Item = Operation>,
    once: bool,
) -> Vec<usize> {
    operations
        .into_iter()
        .map(|operation| cluster.model.registry.register(operation, once).unwrap())
        .collect()
}

pub fn send(cluster: &mut Cluster, follower: NodeId, writes: &[usize]) -> Vec<CommandId> {
    let client = cluster.connect(follower);
    let send_one = |&write: &usize| {
        let command = cluster.send_write(client, write, None);
        cluster.keep_reply(command)
    };
    writes.iter().map(send_one).collect()
}

/// The code of each reply, or "ok".
pub fn codes(cluster: &mut Cluster, commands: Vec<CommandId>) -> Checked<Vec<String>> {
    commands.into_iter().map(|command| Ok(cluster.reply(command)?.code().unwrap_or("ok").into())).collect()
}

fn codes_of_pipeline(cluster: &mut Cluster, operations: Vec<Operation>, once: bool) -> Checked<Vec<String>> {
    let writes = register(cluster, operations, once);
    let commands = send(cluster, FAR.follower, &writes);
    codes(cluster, commands)
}

pub fn link(id1: Id, id2: Id, data: impl ToString) -> Operation {
    Operation::Link {
        id1,
        kind: FRIEND,
        id2,
        edit: LinkEdit::Add { time: None, data: data.to_string().into() },
    }
}

pub fn merge(id: Id, number: u64) -> Operation {
    Operation::Object { id, if_version: None, edit: ObjectEdit::Merge(format!(r#"{{"{number}":1}}"#).into()) }
}

/// Twelve blocks that all write `author`, and that begin on each shard in turn.
fn posts(cluster: &Cluster, author: Id) -> Vec<Operation> {
    let post_on = |number: usize| cluster.ids_on(number as u16 % 3).nth(number + 1).unwrap();
    let post = |post| block([put(post, "post"), link(author, post, post), put(author, post)]);
    (0..12).map(post_on).map(post).collect()
}

#[test]
fn single_writes_between_blocks_do_not_wait_for_them() -> Checked {
    for once in [false, true] {
        let (mut cluster, _) = start_cluster(far_apart())?;
        let [home, near, far] = ids_in_each_region(&cluster);
        let round = |n| {
            let shared = [put(home, n), put(near, n), link(near, far, format!("block {n}"))];
            [block(shared), put(near, n), link(far, near, n), put(home, n)]
        };
        assert_eq!(codes_of_pipeline(&mut cluster, (0..10).flat_map(round).collect(), once)?, ["ok"; 40]);
        cluster.audit()?;
    }
    Ok(())
}

#[test]
fn a_condition_behind_a_block_sees_the_block_and_is_rejected_alone() -> Checked {
    let (mut cluster, _) = start_cluster(far_apart())?;
    let [home, near, _] = ids_in_each_region(&cluster);
    let if_absent = Operation::Object { id: near, if_version: Some(0), edit: ObjectEdit::Delete };
    let writes = vec![block([put(home, 1), put(near, 1)]), if_absent, put(near, 2)];
    assert_eq!(codes_of_pipeline(&mut cluster, writes, true)?, ["ok", "CONFLICT", "ok"]);
    Ok(())
}

#[test]
fn blocks_with_different_coordinators_do_not_wait_for_each_other() -> Checked {
    for once in [false, true] {
        let (mut cluster, author) = start_cluster(far_apart())?;
        let posts = posts(&cluster, author);
        assert_eq!(codes_of_pipeline(&mut cluster, posts, once)?, ["ok"; 12]);
        cluster.audit()?;
    }
    Ok(())
}

/// The follower dies at each stage of the first attempts, so the retries find blocks that are unheard of, delegated, or made.
/// A new write follows each retry, and must not be overtaken by it.
#[test]
fn a_delegated_block_takes_effect_once_and_in_order_whichever_way_it_is_retried() -> Checked {
    let stages = [200, 450, 750, 3000].into_iter().flat_map(|ms| [(ms, 0), (ms, 1), (ms, 2)]);
    // Shard 0 is the delegate. To shard 2, a relayed retry has a longer way than the write behind it.
    for ((delay, first_retried), authors_shard) in stages.flat_map(|stage| [(stage, 0), (stage, 2)]) {
        let (mut cluster, _) = start_cluster(far_apart())?;
        let author = cluster.ids_on(authors_shard).next().unwrap();
        let posts = posts(&cluster, author);
        let writes = register(&mut cluster, posts, true);
        cluster.clients.allow_failures();
        send(&mut cluster, FAR.follower, &writes);
        cluster.run_for(delay * MS)?;
        cluster.world.break_all_connections(FAR.follower);
        cluster.run_for(6 * SECOND)?;

        for (number, &write) in writes.iter().enumerate().skip(first_retried).take(2) {
            let after = register(&mut cluster, [put(author, format!("after {number}"))], false);
            let commands = send(&mut cluster, FAR.follower, &[write, after[0]]);
            assert_eq!(cluster.reply(commands[0])?.code(), None, "after {delay} ms");
            let is_last = cluster.reply(commands[1])?.code().is_none();
            let data = data_or_error(cluster.read(HOME.follower, get_fresh(author))?);
            assert_eq!(data == format!("after {number}"), is_last, "after {delay} ms");
        }
        let commands = send(&mut cluster, FAR.follower, &writes[first_retried + 1..]);
        codes(&mut cluster, commands)?;
        for &write in &writes {
            let commands = send(&mut cluster, FAR.follower, &[write]);
            assert_eq!(codes(&mut cluster, commands)?, ["ok"]);
        }
        cluster.audit()?;
    }
    Ok(())
}

/// The block and the write would each fit in their time, but not one after the other with a handover between them.
#[test]
fn a_write_behind_a_block_outlasts_a_handover_of_either_shard() -> Checked {
    for (leader, delay) in
        [HOME.leader, NEAR.leader].into_iter().flat_map(|node| [(node, 0), (node, 500), (node, 1000)])
    {
        let (mut cluster, _) = start_cluster(far_apart())?;
        let [home, near, far] = ids_in_each_region(&cluster);
        let both = |n| [put(home, n), put(near, n), link(near, far, n)];
        let writes = register(&mut cluster, [block(both(1)), link(near, far, 2), block(both(3))], true);
        let commands = send(&mut cluster, FAR.follower, &writes);
        cluster.run_for(delay * MS)?;
        cluster.world.begin_shutdown(leader);
        assert_eq!(codes(&mut cluster, commands)?, ["ok"; 3], "{leader} after {delay} ms");
    }
    Ok(())
}

/// Only their own shards can decide the merges and the conditions, so these take turns. A block with a link takes six round trips.
#[test]
fn a_chain_that_cannot_finish_in_time_is_shed_and_never_left_unknown() -> Checked {
    for rtt in [100.0, 280.0, 400.0, 500.0] {
        let mut setup = far_apart();
        setup.spec.rtt_ms.iter_mut().flatten().filter(|it| **it > 0.0).for_each(|it| *it = rtt);
        let (mut cluster, _) = start_cluster(setup)?;
        let [home, near, far] = ids_in_each_region(&cluster);
        let is_ordered_near =
            |&id: &Id| cluster.world.topology().shards_for(&link(near, id, "")).unwrap().0 == 1;
        let friend = cluster.ids_on(2).find(is_ordered_near).unwrap();
        let absent = cluster.ids_on(0).nth(1).unwrap();
        let condition = || Operation::Object { id: absent, if_version: Some(0), edit: ObjectEdit::Delete };
        let round = |n| {
            [
                block([merge(far, n)]),
                block([condition(), put(home, n), put(far, r#"{"a":1}"#), link(near, friend, n)]),
            ]
        };
        cluster.clients.allow_failures();
        let writes =
            [block([put(home, "first"), put(far, r#"{"a":0}"#)])].into_iter().chain((0..10).flat_map(round));
        let mut codes = codes_of_pipeline(&mut cluster, writes.collect(), true)?;
        codes.sort();
        codes.dedup();
        assert_eq!(codes, ["OVERLOADED", "ok"], "at {rtt} ms");
    }
    Ok(())
}

/// An entry takes only the first few merges. The last ones reach the shard in time for the next entry, before the follower
/// has heard of that.
#[test]
fn a_merge_does_not_overtake_one_that_was_turned_away_for_its_cost() -> Checked {
    let (mut cluster, id) = start_cluster(three_regions())?;
    save(&mut cluster, NEAR.follower, put(id, format!(r#"{{"pad":"{}"}}"#, "x".repeat(150_000))))?;
    let client = cluster.connect(NEAR.follower);
    let mut commands = Vec::new();
    for write in register(&mut cluster, (0..12).map(|n| merge(id, n)), true) {
        let command = cluster.send_write(client, write, None);
        commands.push(cluster.keep_reply(command));
        if commands.len() >= 8 {
            cluster.run_for(3 * MS)?;
        }
    }
    assert_eq!(codes(&mut cluster, commands)?, ["ok"; 12]);
    Ok(())
}

#[test]
fn a_small_write_does_not_wait_behind_other_connections_bulk_loads() -> Checked {
    let (mut cluster, id) = start_cluster(far_apart())?;
    cluster.clients.allow_failures();
    let ids: Vec<Id> = cluster.ids_on(SHARD).skip(1).take(45).collect();
    for ids in ids.chunks(15) {
        let load = register(&mut cluster, ids.iter().map(|&id| put(id, "x".repeat(400_000))), false);
        send(&mut cluster, FAR.follower, &load);
    }
    cluster.run_for(10 * MS)?;
    assert_eq!(codes_of_pipeline(&mut cluster, vec![put(id, "small")], false)?, ["ok"]);
    Ok(())
}

#[test]
fn a_retype_of_a_large_link_is_acknowledged_from_either_end() -> Checked {
    let (mut cluster, _) = start_cluster(three_regions())?;
    let [home, near, _] = ids_in_each_region(&cluster);
    let mut writes = Vec::new();
    for (id1, id2) in [(home, near), (near, home)] {
        writes.push(link(id1, id2, format!("{id1:60000}")));
        writes.push(Operation::Link { id1, kind: FRIEND, id2, edit: LinkEdit::Retype(LIKES) });
    }
    assert_eq!(codes_of_pipeline(&mut cluster, writes, true)?, ["ok"; 4]);
    cluster.audit()
}

/// A relayed write expires by the age of its own shard, which the follower has not been watching.
#[test]
fn a_write_is_relayed_to_a_shard_that_has_long_been_idle() -> Checked {
    for stream_policy in [StreamPolicy::AllShards, StreamPolicy::OnDemand { linger: 10_000 }] {
        let (mut cluster, _) = start_cluster(Setup { stream_policy, workers: 3, ..three_regions() })?;
        let [home, near, _] = ids_in_each_region(&cluster);
        for round in 0..3 {
            let writes = vec![block([put(home, round), put(near, round)]), put(near, round)];
            assert_eq!(codes_of_pipeline(&mut cluster, writes, true)?, ["ok"; 2]);
            cluster.run_for(200 * SECOND)?;
        }
    }
    Ok(())
}

/// The second block waits for its delegation, so the last write, which shares no item with it, is sent before it.
#[test]
fn a_block_that_a_handover_turns_away_does_not_fail_for_a_later_write_to_another_item() -> Checked {
    // The handover begins on a tick, which must come between the two.
    for delay in (0..100 * MS).step_by(20_000) {
        let (mut cluster, _) = start_cluster(three_regions())?;
        cluster.run_for(delay)?;
        let [home, near, far] = ids_in_each_region(&cluster);
        let first = block([put(home, 1), put(near, 1), put(far, 1)]);
        let second = block([put(near, 2), put(home, 2)]);
        let writes = register(&mut cluster, [first, second, put(far, 3)], true);
        let commands = send(&mut cluster, NEAR.follower, &writes);
        cluster.run_for(25 * MS)?;
        cluster.world.begin_shutdown(HOME.leader);
        assert_eq!(codes(&mut cluster, commands)?, ["ok"; 3], "after {delay} microseconds");
    }
    Ok(())
}

/// Sends the writes that `prepare` registers, at each stage of a move of the first two shards to the third region.
fn send_while_two_shards_move(prepare: fn(&mut Cluster) -> Checked<Vec<usize>>) -> Checked {
    for delay in (0..2000 * MS).step_by(100_000) {
        let (mut cluster, _) = start_cluster(far_apart())?;
        let writes = prepare(&mut cluster)?;
        cluster.clients.allow_failures();
        let mut operator = Operator::new(0, &cluster);
        operator.edits = vec![Edit::Home(0, 2), Edit::Home(1, 2)];
        let mut commands = Vec::new();
        for time in (0..4 * SECOND).step_by(10_000) {
            if time == delay {
                commands = send(&mut cluster, HOME.follower, &writes);
            }
            operator.act(&mut cluster)?;
            cluster.run_for(10 * MS)?;
        }
        for command in commands {
            let reply = cluster.reply(command)?;
            assert_eq!(reply.code(), None, "the defect, after {delay} microseconds: {reply:?}");
        }
    }
    Ok(())
}

/// The write is relayed through the block's shard, which hands over while the write's own shard takes no deliveries.
#[test]
fn no_write_behind_a_block_fails_while_both_of_their_shards_move() -> Checked {
    send_while_two_shards_move(|cluster| {
        let [home, near, _] = ids_in_each_region(cluster);
        Ok(register(cluster, [block([put(home, 1), put(near, 1)]), put(near, 2)], false))
    })
}

#[test]
fn the_retry_of_a_link_is_answered_while_both_of_its_shards_move() -> Checked {
    send_while_two_shards_move(|cluster| {
        let [home, near, _] = ids_in_each_region(cluster);
        let writes = register(cluster, [link(home, near, 1)], true);
        let first_attempt = send(cluster, HOME.follower, &writes);
        assert_eq!(codes(cluster, first_attempt)?, ["ok"]);
        Ok(writes)
    })
}

/// A block of two shards and a merge into its second object.
fn turns(cluster: &Cluster, rounds: u64) -> Vec<Operation> {
    let [home, near, _] = ids_in_each_region(cluster);
    (0..rounds)
        .flat_map(|n| [block([put(home, n), put(near, format!(r#"{{"put":{n}}}"#))]), merge(near, n)])
        .collect()
}

#[test]
fn writes_that_take_turns_are_shed_only_when_their_time_is_used_up_and_never_left_unknown() -> Checked {
    for (once, round_trip) in
        [false, true].into_iter().flat_map(|once| [2, 40, 150, 280].map(|ms| (once, ms)))
    {
        for sync in [2 * MS, 50 * MS, 200 * MS] {
            let mut setup = three_regions();
            let distances = setup.spec.rtt_ms.iter_mut().flatten().filter(|rtt| **rtt > 0.0);
            distances.for_each(|rtt| *rtt = round_trip as f64);
            setup.latencies.sync = sync;
            let (mut cluster, _) = start_cluster(setup)?;
            let operations = conditional_turns(&cluster, if round_trip < 40 { 500 } else { 40 });
            let writes = register(&mut cluster, operations, once);
            let sent_at = cluster.world.now();
            let mut last_saved = 0;
            let mut shed = 0;
            for command in send(&mut cluster, FAR.follower, &writes) {
                match cluster.reply(command)?.code() {
                    None => last_saved = cluster.world.now() - sent_at,
                    Some("OVERLOADED") => shed += 1,
                    other => panic!("{other:?} with round trips of {round_trip} ms and syncs of {sync} µs"),
                }
            }
            // The next write would have taken four round trips and two commits, and ended after this time.
            let next_end = last_saved + 4 * round_trip * MS + 4 * sync;
            assert!(
                shed > 0 && next_end > 4150 * MS,
                "{shed} shed, {next_end} µs, {round_trip} ms, {sync} µs"
            );
        }
    }
    Ok(())
}

/// The clients' own check demands each answer within five seconds of its command, wherever the command has waited.
#[test]
fn a_pipeline_of_writes_that_is_deeper_than_its_connections_bounds_is_answered_in_time() -> Checked {
    let (mut cluster, _) = start_cluster(far_apart())?;
    cluster.clients.allow_failures();
    let [home, near, _] = ids_in_each_region(&cluster);
    let turn = |n| {
        let large = put(home, format!("{n}{}", "x".repeat(200_000)));
        [block([large, put(near, format!(r#"{{"put":{n}}}"#))]), merge(near, n)]
    };
    let codes = codes_of_pipeline(&mut cluster, (0..120).flat_map(turn).collect(), false)?;
    assert!(codes.iter().all(|code| code == "ok" || code == "OVERLOADED"), "{codes:?}");
    cluster.run_for(SECOND)?;
    cluster.audit()
}

/// The retry first learns of its delegate, and is then sent to it. The next block must wait for all of that.
#[test]
fn a_block_behind_the_retry_of_a_delegated_block_is_not_refused() -> Checked {
    [280.0, 450.0].into_iter().try_for_each(send_block_behind_retry)
}

fn send_block_behind_retry(rtt_ms: f64) -> Checked {
    let mut setup = far_apart();
    setup.spec.rtt_ms.iter_mut().flatten().filter(|rtt| **rtt > 0.0).for_each(|rtt| *rtt = rtt_ms);
    let (mut cluster, _) = start_cluster(setup)?;
    let [home, near, far] = ids_in_each_region(&cluster);
    let blocks = [
        block([put(near, 0), put(home, 0)]),
        block([put(home, 1), put(far, 1)]),
        block([put(home, 2), link(near, far, 2)]),
    ];
    let writes = register(&mut cluster, blocks, true);
    let first_attempts = send(&mut cluster, FAR.follower, &writes[..2]);
    assert_eq!(codes(&mut cluster, first_attempts)?, ["ok"; 2]);

    let behind_a_retry = send(&mut cluster, FAR.follower, &writes[1..]);
    assert_eq!(codes(&mut cluster, behind_a_retry)?, ["ok"; 2], "the defect: the last block is refused");
    Ok(())
}

/// One turn takes a second longer, as in a shard's move. The turns after it would be as fast as ever.
#[test]
fn writes_that_could_finish_are_not_shed_because_one_earlier_turn_was_slow() -> Checked {
    delay_one_turn(turns)?;
    delay_one_turn(conditional_turns)
}

fn delay_one_turn(turns: fn(&Cluster, u64) -> Vec<Operation>) -> Checked {
    let (mut cluster, _) = start_cluster(three_regions())?;
    cluster.clients.allow_failures();
    let operations = turns(&cluster, 100);
    let writes = register(&mut cluster, operations, false);
    let sent_at = cluster.world.now();
    let commands = send(&mut cluster, FAR.follower, &writes);
    cluster.run_for(2200 * MS)?;
    cluster.world.pause(NEAR.leader);
    cluster.run_for(900 * MS)?;
    cluster.world.resume(NEAR.leader);
    for command in commands {
        let reply = cluster.reply(command)?;
        let waited = cluster.world.now() - sent_at;
        assert!(reply.code().is_none() || waited > 3700 * MS, "the defect: {reply:?} after {waited} µs");
    }
    Ok(())
}

#[test]
fn blocks_and_merges_in_turn_all_succeed_at_any_distance_and_on_slow_disks() -> Checked {
    for (once, round_trip) in
        [false, true].into_iter().flat_map(|once| [2, 40, 150, 280].map(|ms| (once, ms)))
    {
        for sync in [2 * MS, 50 * MS, 200 * MS] {
            let mut setup = three_regions();
            setup
                .spec
                .rtt_ms
                .iter_mut()
                .flatten()
                .filter(|rtt| **rtt > 0.0)
                .for_each(|rtt| *rtt = round_trip as f64);
            setup.latencies.sync = sync;
            let (mut cluster, _) = start_cluster(setup)?;
            let operations = turns(&cluster, if round_trip < 40 { 500 } else { 40 });
            let codes = codes_of_pipeline(&mut cluster, operations, once)?;
            assert!(codes.iter().all(|code| code == "ok"), "{round_trip} ms, {sync} µs: {codes:?}");
        }
    }
    Ok(())
}

#[test]
fn merges_and_blocks_with_links_in_turn_all_succeed_between_distant_regions() -> Checked {
    for rtt in [100.0, 280.0, 400.0, 500.0] {
        let mut setup = far_apart();
        setup.spec.rtt_ms.iter_mut().flatten().filter(|it| **it > 0.0).for_each(|it| *it = rtt);
        let (mut cluster, _) = start_cluster(setup)?;
        let [home, near, far] = ids_in_each_region(&cluster);
        let is_ordered_near =
            |&id: &Id| cluster.world.topology().shards_for(&link(near, id, "")).unwrap().0 == 1;
        let friend = cluster.ids_on(2).find(is_ordered_near).unwrap();
        let round = |n| [merge(far, n), block([put(home, n), put(far, r#"{"a":1}"#), link(near, friend, n)])];
        let writes =
            [block([put(home, "first"), put(far, r#"{"a":0}"#)])].into_iter().chain((0..10).flat_map(round));
        assert_eq!(codes_of_pipeline(&mut cluster, writes.collect(), true)?, ["ok"; 21], "at {rtt} ms");
    }
    Ok(())
}
