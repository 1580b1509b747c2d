//! Writes take effect once and in order, through retries, failovers and overload.

use liana_follower::{ClientId, StreamPolicy};
use liana_model::cluster::{ClusterSpec, Survive};
use liana_model::command::{LinkEdit, ObjectEdit, Operation, Outcome, Refusal};
use liana_model::{Id, NodeId};
use liana_protocol::peer::Message;
use liana_sim::clients::{CommandId, FRIEND};
use liana_sim::world::Setup;
use liana_sim::{Checked, Cluster, MS, SECOND};

use crate::blocks::{block, ids_in_each_region};
use crate::fixtures::*;

/// `ONCE` keys are dropped in batches that each cover seven minutes, so this key is written just before such
/// a period ends.
#[test]
fn a_retry_takes_effect_once_after_five_minutes_a_failover_and_a_jump_of_every_clock() -> Checked {
    let (mut cluster, _) = start_cluster(three_regions())?;
    cluster.run_for(415 * SECOND)?;
    let add =
        cluster.model.registry.register(Operation::Add { kind: "post".into(), data: "once".into() }, true);
    let send =
        |cluster: &mut Cluster, client| cluster.send_write(client, add.expect("the write is new"), None);
    let first = cluster.call(HOME.follower, send)?;

    cluster.world.kill(HOME.leader);
    cluster.world.nodes().into_iter().for_each(|node| cluster.world.set_clock(node, 3_600_000_000));
    cluster.run_for(299 * SECOND)?;

    let again = cluster.call(HOME.follower, send)?;
    assert_eq!(again.parts()[..2], first.parts()[..2]);
    cluster.audit()
}

#[test]
fn a_refused_write_is_not_sent_again_once_a_later_one_has_gone_ahead() -> Checked {
    let (mut cluster, id) = start_cluster(three_regions())?;
    let client = cluster.connect(FAR.follower);
    let send = |cluster: &mut Cluster, data: &str| {
        let write = cluster.model.registry.register(put(id, data), false).expect("the write is new");
        let command_id = cluster.send_write(client, write, None);
        cluster.keep_reply(command_id)
    };

    // The first write fills the connection to the primary, so the second is refused. The third is sent before
    // the follower knows of that refusal.
    cluster.world.congest(FAR.leader, Some(0));
    cluster.world.block_packets(&[FAR.leader], &[FAR.follower]);
    cluster.world.pause(FAR.leader);
    let [_, second] = ["first", "second"].map(|data| send(&mut cluster, data));
    cluster.run_for(5 * MS)?;
    cluster.world.resume(FAR.leader);
    cluster.run_for(5 * MS)?;
    cluster.world.congest(FAR.leader, None);
    let third = send(&mut cluster, "third");
    cluster.run_for(5 * MS)?;
    cluster.world.reconnect_all();

    assert_eq!(cluster.reply(third)?.code(), None);
    assert_eq!(data_or_error(cluster.reply(second)?), "OVERLOADED");
    assert_eq!(data_or_error(cluster.read(FAR.follower, get_fresh(id))?), "third");
    Ok(())
}

/// Merges into a large object get the connection throttled, so that most of its later writes are held. Each fault then
/// keeps its queue from sending for some ticks. The simulator checks the order of every acknowledged write.
#[test]
fn a_throttled_connections_writes_keep_their_order_while_its_queue_cannot_send() -> Checked {
    let faults: [fn(&mut Cluster); 4] = [
        |cluster| cluster.world.kill(HOME.leader),
        |cluster| cluster.world.begin_shutdown(HOME.leader),
        |cluster| cluster.world.break_all_connections(NEAR.follower),
        |cluster| cluster.world.kill(NEAR.leader),
    ];
    for (fault, delay) in faults.into_iter().flat_map(|fault| [(fault, 60 * MS), (fault, 250 * MS)]) {
        let (mut cluster, id) = start_cluster(three_regions())?;
        save(&mut cluster, NEAR.follower, put(id, format!(r#"{{"pad":"{}"}}"#, "x".repeat(300_000))))?;
        let client = cluster.connect(NEAR.follower);
        let merge = |n| ObjectEdit::Merge(format!(r#"{{"{n}":1}}"#).into());
        let merges = (0..4).map(|n| Operation::Object { id, if_version: None, edit: merge(n) });
        cluster.world.take_captured();
        pipeline(&mut cluster, client, merges, |_| Ok(()))?;
        assert!(has_refusal(&mut cluster, Refusal::Costly), "the connection was not throttled");

        cluster.clients.allow_failures();
        let acknowledged = pipeline(&mut cluster, client, (0..100).map(|n| put(id, n)), |cluster| {
            cluster.run_for(delay).map(|()| fault(cluster))
        })?;
        assert!(acknowledged > 50, "only {acknowledged} writes were acknowledged");
    }
    Ok(())
}

/// Sends the writes, does something `meanwhile`, and returns how many were acknowledged.
fn pipeline(
    cluster: &mut Cluster,
    client: ClientId,
    operations: impl Iterator<Item = Operation>,
    meanwhile: impl FnOnce(&mut Cluster) -> Checked,
) -> Checked<usize> {
    let commands: Vec<_> = operations.map(|operation| send_on(cluster, client, operation)).collect();
    meanwhile(cluster)?;
    commands.into_iter().map(|command| Ok(usize::from(cluster.reply(command)?.code().is_none()))).sum()
}

fn has_refusal(cluster: &mut Cluster, refusal: Refusal) -> bool {
    let is_refusal = |(.., message): &(NodeId, NodeId, Message)| matches!(message, Message::Outcome { outcome: Outcome::Refused(found), .. } if *found == refusal);
    cluster.world.take_captured().iter().any(is_refusal)
}

#[test]
fn a_write_does_not_outlive_its_key_in_a_follower_whose_clocks_were_stopped() -> Checked {
    let (mut cluster, id) = start_cluster(three_regions())?;
    cluster.clients.allow_failures();
    cluster.world.isolate(&[NEAR.follower]);
    cluster.run_for(2500 * MS)?;
    let waiting = send(&mut cluster, put(id, "late"));
    cluster.run_for(10 * MS)?;
    cluster.world.pause(NEAR.follower);
    cluster.world.reconnect_all();
    cluster.run_for(90 * SECOND)?;
    cluster.world.stop_steady_clock(NEAR.follower, 90 * SECOND);
    cluster.world.resume(NEAR.follower);

    assert_eq!(data_or_error(cluster.reply(waiting)?), "UNAVAILABLE");
    Ok(())
}

/// The follower has no stream of the shard, so it knows nothing of the shard's age when the write arrives.
#[test]
fn a_write_does_not_outlive_its_key_in_a_stopped_follower_that_had_no_stream() -> Checked {
    stop_follower_without_stream(false)
}

#[test]
fn a_write_does_not_outlive_its_key_in_a_stopped_follower_that_had_just_started_with_a_fast_clock() -> Checked
{
    stop_follower_without_stream(true)
}

fn stop_follower_without_stream(has_fast_clock: bool) -> Checked {
    const STOP: u64 = 1200 * SECOND;
    let skew = if has_fast_clock { STOP as i64 } else { 0 };
    let mut setup = Setup::standard(1, Survive::Nothing);
    setup.spec = ClusterSpec::uniform(1, 1, 2, Survive::Nothing);
    setup.stream_policy = StreamPolicy::OnDemand { linger: 10_000 };
    let (mut cluster, id) = start_cluster(setup)?;
    let [stopped, other] = [1, 2];
    cluster.clients.allow_failures();
    cluster.world.kill(stopped);
    if has_fast_clock {
        cluster.world.isolate(&[stopped]);
        cluster.world.set_clock(stopped, skew);
    }
    cluster.world.start(stopped)?;
    cluster.run_for(if has_fast_clock { 10 * MS } else { 3 * SECOND })?;
    let write = cluster.model.registry.register(put(id, "first"), true).expect("the write is new");
    cluster.world.isolate(&[stopped]);
    let client = cluster.connect(stopped);
    cluster.send_write(client, write, None);
    cluster.run_for(10 * MS)?;
    cluster.world.pause(stopped);
    cluster.world.break_all_connections(stopped);
    cluster.world.reconnect_all();

    let retry = cluster.call(other, |cluster, client| cluster.send_write(client, write, None))?;
    assert_eq!(retry.code(), None);
    save(&mut cluster, other, put(id, "newer"))?;
    cluster.run_for(STOP)?;
    cluster.world.stop_steady_clock(stopped, STOP);
    cluster.world.set_clock(stopped, skew - STOP as i64);
    cluster.world.resume(stopped);
    let outcome = cluster.run_for(6 * SECOND);
    assert!(outcome.is_ok(), "the defect: the write is made again, which the model reports as {outcome:?}");
    Ok(())
}

/// Sends a write that [`SHARD`] orders, and whose inverse is on the shard whose home is [`FAR`].
fn unfriend(cluster: &mut Cluster) -> CommandId {
    unfriend_from(cluster, cluster.ids_on(SHARD).next().unwrap())
}

fn unfriend_from(cluster: &mut Cluster, id1: Id) -> CommandId {
    send(cluster, unfriending(cluster, id1))
}

fn unfriending(cluster: &Cluster, id1: Id) -> Operation {
    let link = |id2| Operation::Link { id1, kind: FRIEND, id2, edit: LinkEdit::Delete };
    let is_ours = |link: &Operation| cluster.world.topology().shards_for(link) == Some((SHARD, Some(2)));
    cluster.ids_on(2).map(link).find(is_ours).unwrap()
}

fn send(cluster: &mut Cluster, operation: Operation) -> CommandId {
    let client = cluster.connect(NEAR.follower);
    send_on(cluster, client, operation)
}

fn send_on(cluster: &mut Cluster, client: ClientId, operation: Operation) -> CommandId {
    let write = cluster.model.registry.register(operation, false);
    let command_id = cluster.send_write(client, write.expect("the write is new"), None);
    cluster.keep_reply(command_id)
}

#[test]
fn a_write_that_waits_for_its_inverse_outlasts_a_handover_and_holds_up_no_other() -> Checked {
    in_each_format(|format| hand_over_while_an_inverse_waits(in_format(format, three_regions())))
}

fn hand_over_while_an_inverse_waits(setup: Setup) -> Checked {
    let (mut cluster, id) = start_cluster(setup)?;
    cluster.world.pause(FAR.leader);
    let slow = unfriend(&mut cluster);
    cluster.run_for(100 * MS)?;
    cluster.world.begin_shutdown(HOME.leader);
    cluster.run_for(1400 * MS)?;

    save(&mut cluster, NEAR.follower, put(id, "meanwhile"))?;
    assert_eq!(cluster.clients.kept_replies[&slow], None);
    assert_eq!(cluster.reply(slow)?.code(), None);
    Ok(())
}

/// The successor has not forwarded the write, and has applied it before its election, so it finds the row only in the outbox.
#[test]
fn a_successor_keeps_an_inherited_inverse_until_it_is_delivered() -> Checked {
    let (mut cluster, id) = start_cluster(three_regions())?;
    cluster.world.pause(FAR.leader);
    let (client, link) = (cluster.connect(HOME.follower), unfriending(&cluster, id));
    let slow = send_on(&mut cluster, client, link);
    cluster.run_for(500 * MS)?;
    cluster.world.begin_shutdown(HOME.leader);
    assert_eq!(cluster.reply(slow)?.code(), None);
    Ok(())
}

#[test]
fn a_write_outlasts_a_move_to_a_nearer_replica_and_a_failover_of_the_destination_shard() -> Checked {
    let (mut cluster, _) = start_cluster(three_regions())?;
    cluster.world.block_packets(&[NEAR.leader], &[NEAR.follower]);
    cluster.run_for(4 * SECOND)?;

    cluster.world.reconnect_all();
    cluster.world.pause(FAR.leader);
    let write = unfriend(&mut cluster);
    assert_eq!(cluster.reply(write)?.code(), None);
    Ok(())
}

#[test]
fn a_write_is_given_up_as_soon_as_the_leader_that_forwarded_it_loses_the_primary() -> Checked {
    let (mut cluster, id) = start_cluster(three_regions())?;
    cluster.world.pause(HOME.leader);
    let write = send(&mut cluster, put(id, "stranded"));
    cluster.run_for(2300 * MS)?;
    assert_eq!(cluster.clients.kept_replies[&write].as_ref().and_then(|reply| reply.code()), Some("UNKNOWN"));
    Ok(())
}

#[test]
fn two_shards_keep_no_backlog_between_their_inverse_writes_and_read_none_back() -> Checked {
    let (mut cluster, _) = start_cluster(three_regions())?;
    for id1 in cluster.ids_on(SHARD).take(3) {
        let write = unfriend_from(&mut cluster, id1);
        assert_eq!(cluster.reply(write)?.code(), None);
        cluster.run_for(SECOND)?;

        let store = cluster.world.store(HOME.leader).expect("the node is running");
        assert!(store.replicas().all(|replica| replica.outbox_backlogs().is_empty()));
        assert!(store.iter().all(|store| store.blocking_reads() == 0));
    }
    cluster.audit()
}

#[test]
fn a_write_of_an_item_that_its_follower_does_not_hold_takes_one_round_trip() -> Checked {
    let (mut cluster, id) = start_cluster(three_regions())?;
    cluster.world.take_captured();
    for round in 0..10 {
        save(&mut cluster, HOME.follower, put(id, round))?;
    }
    let messages = cluster.world.take_captured();
    let count = |is_wanted: fn(&Message) -> bool| messages.iter().filter(|(.., it)| is_wanted(it)).count();
    assert_eq!(count(|message| matches!(message, Message::Propose(_))), 10);
    assert_eq!(count(|message| matches!(message, Message::AwaitWatermark { .. })), 0);
    Ok(())
}

#[test]
fn a_primary_takes_no_more_writes_than_its_budget_holds_and_the_rest_follow_later() -> Checked {
    let mut setup = three_regions();
    setup.leader.store.proposal_bytes = 0;
    let (mut cluster, _) = start_cluster(setup)?;
    cluster.world.take_captured();
    let client = cluster.connect(HOME.follower);
    let ids = cluster.ids_on(SHARD).take(12_000);
    let send = |id| {
        let write = cluster.model.registry.register(put(id, "x"), false).expect("the write is new");
        let command_id = cluster.send_write(client, write, None);
        cluster.keep_reply(command_id)
    };
    for command_id in ids.map(send).collect::<Vec<_>>() {
        assert_eq!(cluster.reply(command_id)?.code(), None);
    }
    assert!(has_refusal(&mut cluster, Refusal::Overloaded), "the primary took them all at once");
    Ok(())
}

/// The successor inherits the outbox and delivers first, so the destination gives the results to it alone.
#[test]
fn a_former_primary_answers_the_writes_whose_rows_its_successor_delivers_first() -> Checked {
    for is_block in [false, true] {
        let (mut cluster, _) = start_cluster(three_regions())?;
        let [id2, _, id1] = ids_in_each_region(&cluster);
        let link = |id1| Operation::Link { id1, kind: FRIEND, id2, edit: LinkEdit::Delete };
        let is_ours = |link: &Operation| cluster.world.topology().shards_for(link) == Some((SHARD, Some(2)));
        let operation = match is_block {
            true => block([put(id2, "block"), put(id1, "block")]),
            false => cluster.ids_on(2).map(link).find(is_ours).unwrap(),
        };
        cluster.world.block_packets(&[HOME.leader], &[FAR.leader]);
        let write = send(&mut cluster, operation);
        cluster.run_for(100 * MS)?;
        cluster.world.begin_shutdown(HOME.leader);
        assert_eq!(cluster.reply(write)?.code(), None, "{is_block}");
    }
    Ok(())
}

/// A predecessor on a new connection may have started from an old disk, and would take the results for those of other writes.
#[test]
fn a_successor_passes_no_results_to_a_predecessor_that_has_restarted() -> Checked {
    for restarts in [false, true] {
        let (mut cluster, _) = start_cluster(three_regions())?;
        let [id2, _, id1] = ids_in_each_region(&cluster);
        cluster.clients.allow_failures();
        cluster.world.block_packets(&[HOME.leader], &[FAR.leader]);
        send(&mut cluster, block([put(id2, "block"), put(id1, "block")]));
        cluster.run_for(100 * MS)?;
        cluster.world.begin_shutdown(HOME.leader);
        assert!(cluster.run_until(2 * SECOND, |it| it.world.primary_of(SHARD) == Some(NEAR.leader))?);

        cluster.world.block_packets(&[NEAR.leader], &[FAR.leader]);
        cluster.run_for(100 * MS)?;
        if restarts {
            cluster.world.kill(HOME.leader);
            cluster.world.start(HOME.leader)?;
        }
        cluster.run_for(300 * MS)?;
        cluster.world.take_captured();
        cluster.world.reconnect(&[NEAR.leader], &[FAR.leader]);
        cluster.run_for(1500 * MS)?;

        let is_result = |(from, to, message): &(NodeId, NodeId, Message)| {
            (*from, *to) == (NEAR.leader, HOME.leader)
                && matches!(message, Message::Outcome { outcome: Outcome::PartApplied { .. }, .. })
        };
        assert_eq!(cluster.world.take_captured().iter().any(is_result), !restarts);
    }
    Ok(())
}

#[test]
fn a_write_that_waits_beyond_its_timeout_is_refused_and_never_made() -> Checked {
    let (mut cluster, id) = start_cluster(three_regions())?;
    cluster.clients.allow_failures();
    cluster.world.isolate(&[NEAR.follower]);
    cluster.run_for(2500 * MS)?;
    cluster.clients.timeout = Some(100);
    let hasty = send(&mut cluster, put(id, "hasty"));
    cluster.clients.timeout = None;
    let patient = send(&mut cluster, put(id + 1, "patient"));
    cluster.run_for(300 * MS)?;
    assert!(
        cluster.clients.kept_replies[&hasty].is_some() && cluster.clients.kept_replies[&patient].is_none()
    );
    cluster.world.reconnect_all();

    let refusal = format!("{:?}", cluster.reply(hasty)?);
    assert!(refusal.contains("UNAVAILABLE") && refusal.contains("timeout passed"), "{refusal}");
    assert_eq!(cluster.reply(patient)?.code(), None);
    assert_eq!(data_or_error(cluster.read(NEAR.follower, get_fresh(id))?), "nil");
    Ok(())
}

#[test]
fn a_timeout_stops_only_the_work_that_has_not_begun() -> Checked {
    let (mut cluster, id) = start_cluster(three_regions())?;
    cluster.clients.allow_failures();
    cluster.clients.timeout = Some(0);
    assert_eq!(cluster.write(FAR.follower, put(id, "never"))?.code(), Some("UNAVAILABLE"));
    assert_eq!(
        cluster.write(FAR.follower, block([put(id, "nor"), put(id + 1, "this")]))?.code(),
        Some("UNAVAILABLE")
    );
    assert_eq!(data_or_error(cluster.read(FAR.follower, get(id))?), "UNAVAILABLE");

    // Both of these take far longer, since they cross regions.
    cluster.clients.timeout = Some(20);
    save(&mut cluster, FAR.follower, put(id, "sent"))?;
    cluster.run_for(SECOND)?;
    assert_eq!(data_or_error(cluster.read(FAR.follower, get(id))?), "sent");
    cluster.clients.timeout = Some(0);
    assert_eq!(data_or_error(cluster.read(FAR.follower, get(id))?), "sent");
    Ok(())
}

/// The model checks that no refused write appears, that blocks are whole, and that a connection's writes keep their order.
#[test]
fn pipelines_with_timeouts_keep_every_promise_through_a_failover() -> Checked {
    for longest in [0, 30, 300, 3000] {
        let (mut cluster, _) = start_cluster(three_regions())?;
        let [a, b, c] = ids_in_each_region(&cluster);
        cluster.clients.allow_failures();
        let clients = [HOME, NEAR, FAR].map(|region| cluster.connect(region.follower));
        let mut sent = Vec::new();
        for step in 0..240 {
            if step == 60 {
                cluster.world.pause(HOME.leader);
            }
            cluster.clients.timeout = (step % 7 > 1).then_some(step * 37 % (longest + 1));
            let write = match step % 5 {
                0 => block([put(a, step), put(b, step)]),
                1 => block([put(c, step), put(a, step)]),
                2 => put(b, step),
                _ => put(a, step),
            };
            sent.push(send_on(&mut cluster, clients[step as usize % 3], write));
            cluster.clients.timeout = Some(step % (longest + 1));
            cluster.send_read(clients[step as usize % 3], get(a));
            cluster.run_for(25 * MS)?;
        }
        cluster.clients.timeout = None;
        cluster.world.resume(HOME.leader);
        let replies = sent.into_iter().map(|command| cluster.reply(command)).collect::<Checked<Vec<_>>>()?;
        assert!(replies.iter().any(|it| it.code().is_none()) && replies.iter().any(|it| it.code().is_some()));
        cluster.await_healthy()?;
        cluster.audit()?;
    }
    Ok(())
}

#[test]
fn large_writes_to_many_shards_take_turns_and_a_small_one_passes_them() -> Checked {
    let mut setup = three_regions();
    setup.spec.shards = 48;
    let (mut cluster, _) = start_cluster(setup)?;
    cluster.world.take_captured();
    let mut command_ids = Vec::new();
    for shard in 0..=40 {
        let (id, client) = (cluster.ids_on(shard).next().unwrap(), cluster.connect(HOME.follower));
        let data = "x".repeat(if shard < 40 { 1_000_000 } else { 1 });
        let write = cluster.model.registry.register(put(id, data), false).expect("the write is new");
        let command_id = cluster.send_write(client, write, None);
        command_ids.push(cluster.keep_reply(command_id));
    }
    cluster.run_for(10 * MS)?;
    let sent = cluster.world.take_captured().into_iter().filter_map(|(from, _, message)| match message {
        Message::Propose(proposal) if from == HOME.follower => Some(proposal.shard),
        _ => None,
    });
    let sent = Vec::from_iter(sent);
    assert!(sent.len() == 14 && sent.contains(&40), "{sent:?}");
    for command_id in command_ids {
        assert_eq!(cluster.reply(command_id)?.code(), None);
    }
    Ok(())
}

#[test]
fn large_writes_that_wait_for_one_leader_do_not_hold_up_a_large_write_to_another() -> Checked {
    let mut setup = three_regions();
    setup.spec.shards = 48;
    let (mut cluster, _) = start_cluster(setup)?;
    let shards_of =
        |leader| Vec::from_iter((0..48).filter(|&it| cluster.world.primary_of(it) == Some(leader)));
    let (stalled, healthy) = (shards_of(FAR.leader), shards_of(HOME.leader));
    assert!(stalled.len() > 13, "their writes must use up the follower's budget");
    let send = |cluster: &mut Cluster, shard, nth| {
        let (id, client) = (cluster.ids_on(shard).nth(nth).unwrap(), cluster.connect(HOME.follower));
        let write = cluster.model.registry.register(put(id, "x".repeat(1_000_000)), false);
        cluster.send_write(client, write.expect("the write is new"), None)
    };
    cluster.world.pause(FAR.leader);
    stalled.into_iter().for_each(|shard| _ = send(&mut cluster, shard, 0));
    cluster.run_for(10 * MS)?;
    // The third write fits only if the others have given their room back.
    for nth in 0..3 {
        cluster.world.take_captured();
        let command_id = send(&mut cluster, healthy[0], nth);
        let command_id = cluster.keep_reply(command_id);
        cluster.run_for(10 * MS)?;
        let is_sent = cluster.world.take_captured().iter().any(|(from, _, message)| {
            *from == HOME.follower && matches!(message, Message::Propose(it) if it.shard == healthy[0])
        });
        assert!(is_sent);
        assert_eq!(cluster.reply(command_id)?.code(), None);
    }
    Ok(())
}
