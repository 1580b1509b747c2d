//! Blocks of writes across shards. Every reply is also checked against the model.

use liana_model::block::{Block, BlockWrite};
use liana_model::catalog::LinkType;
use liana_model::cluster::{Edit, Role, Survive};
use liana_model::command::{LinkEdit, ObjectEdit, Operation, Outcome, ReportedOutcome};
use liana_model::format::Format;
use liana_model::recovery::CopyState;
use liana_model::{Id, Key, NodeId};
use liana_protocol::peer::Message;
use liana_sim::clients::{CommandId, FRIEND, LIKED_BY, LIKES, Options, Read, Reply};
use liana_sim::world::{Latencies, Setup};
use liana_sim::{Checked, Cluster, MS, Micros, SECOND};

use crate::damage_fixtures::*;
use crate::fixtures::*;

pub fn block(operations: impl IntoIterator<Item = Operation>) -> Operation {
    Operation::Block(Block(operations.into_iter().map(|write| BlockWrite::new(write).unwrap()).collect()))
}

/// One id on the shard of each region, starting with [`HOME`].
pub fn ids_in_each_region(cluster: &Cluster) -> [Id; 3] {
    [0, 1, 2].map(|shard| cluster.ids_on(shard).next().unwrap())
}

fn fresh_data(cluster: &mut Cluster, ids: [Id; 3]) -> Checked<Vec<String>> {
    ids.into_iter().map(|id| cluster.read(NEAR.follower, get_fresh(id)).map(data_or_error)).collect()
}

fn send_once(cluster: &mut Cluster, operation: Operation) -> (usize, CommandId) {
    let client = cluster.connect(NEAR.follower);
    let write = cluster.model.registry.register(operation, true).unwrap();
    let command_id = cluster.send_write(client, write, None);
    (write, cluster.keep_reply(command_id))
}

#[test]
fn a_block_is_completed_by_the_next_primary_of_its_coordinator_and_its_retry_changes_nothing() -> Checked {
    in_each_format(complete_block_without_its_primary)
}

fn complete_block_without_its_primary(format: Format) -> Checked {
    let (mut cluster, _) = start_cluster(in_format(format, three_regions()))?;
    let ids = ids_in_each_region(&cluster);
    cluster.world.pause(FAR.leader);
    let (write, first_attempt) = send_once(&mut cluster, block(ids.map(|id| put(id, "block"))));
    cluster.run_for(400 * MS)?;
    assert_eq!(data_or_error(cluster.read(HOME.follower, get(ids[0]))?), "block");

    cluster.world.block_packets(&[HOME.leader], &[NEAR.leader, FAR.leader, NEAR.follower]);
    cluster.world.pause(HOME.leader);
    cluster.world.resume(FAR.leader);
    // The client's own region sees the last part arrive.
    assert_eq!(cluster.reply(first_attempt)?.code(), None);
    cluster.run_for(5 * SECOND)?;
    assert_eq!(fresh_data(&mut cluster, ids)?, ["block"; 3]);

    save(&mut cluster, NEAR.follower, put(ids[2], "later"))?;
    let retry = cluster.call(NEAR.follower, |cluster, client| cluster.send_write(client, write, None))?;
    assert_eq!(retry.code(), None);
    assert_eq!(fresh_data(&mut cluster, ids)?, ["block", "block", "later"]);
    Ok(())
}

#[test]
fn a_condition_that_fails_on_the_last_write_stops_the_writes_on_every_shard() -> Checked {
    let (mut cluster, _) = start_cluster(three_regions())?;
    let ids = ids_in_each_region(&cluster);
    // The block's own put has given the object a version by then.
    let if_absent = Operation::Object { id: ids[2], if_version: Some(0), edit: ObjectEdit::Delete };
    let writes = ids.map(|id| put(id, "block")).into_iter().chain([if_absent]);
    assert_eq!(cluster.write(HOME.follower, block(writes))?.code(), Some("CONFLICT"));
    assert_eq!(fresh_data(&mut cluster, ids)?, ["nil"; 3]);
    Ok(())
}

#[test]
fn a_connection_s_writes_before_and_after_a_block_keep_their_order() -> Checked {
    let (mut cluster, _) = start_cluster(three_regions())?;
    let [home, _, far] = ids_in_each_region(&cluster);
    let client = cluster.connect(HOME.follower);
    for operation in [put(home, "before"), block([put(far, "block"), put(home, "block")]), put(home, "after")]
    {
        let write = cluster.model.registry.register(operation, false).unwrap();
        cluster.send_write(client, write, None);
    }
    let read = cluster.send_read(client, get(home));
    assert_eq!(data_or_error(cluster.reply(read)?), "after");
    Ok(())
}

#[test]
fn a_block_s_token_covers_its_inverse_links_in_a_region_that_has_not_heard_of_them() -> Checked {
    let (mut cluster, _) = start_cluster(three_regions())?;
    let [home, near, _] = ids_in_each_region(&cluster);
    let friends_of_near = Read::whole(Key::list(near, FRIEND.id));
    cluster.read(FAR.follower, friends_of_near.clone())?;
    cluster.world.block_packets(&[FAR.leader], &[FAR.follower]);

    let edit = LinkEdit::Add { time: None, data: "friends".into() };
    let writes = [put(home, "block"), Operation::Link { id1: home, kind: FRIEND, id2: near, edit }];
    let write = cluster.model.registry.register(block(writes), false).unwrap();
    let reply = cluster.call(HOME.follower, |cluster, client| cluster.send_write(client, write, Some(0)))?;
    assert_eq!(reply.code(), None);
    let options = Options { session: Some(0), ..Options::default() };
    assert_eq!(cluster.read(FAR.follower, Read { options, ..friends_of_near })?.code(), None);
    Ok(())
}

#[test]
fn a_pipeline_of_blocks_with_one_coordinator_takes_about_as_long_as_one_block() -> Checked {
    let (mut cluster, _) = start_cluster(three_regions())?;
    let ids = ids_in_each_region(&cluster);
    let client = cluster.connect(NEAR.follower);
    let began = cluster.world.now();
    for number in 0..100 {
        let write = cluster.model.registry.register(block(ids.map(|id| put(id, number))), false).unwrap();
        cluster.send_write(client, write, None);
    }
    let read = cluster.send_read(client, get(ids[2]));
    assert_eq!(data_or_error(cluster.reply(read)?), "99");
    assert!(cluster.world.now() - began < SECOND && cluster.clients.counts.failed == 0);
    Ok(())
}

/// Each block has another coordinator than the one before, and the pipeline meets a handover of both.
#[test]
fn a_pipeline_of_blocks_that_meets_two_handovers_is_not_shed() -> Checked {
    for delay in (0..2800).step_by(100) {
        let (mut cluster, _) = start_cluster(three_regions())?;
        let [home, near, _] = ids_in_each_region(&cluster);
        let client = cluster.connect(FAR.follower);
        let mut commands = Vec::new();
        for (number, ids) in (0..20).zip([[home, near], [near, home]].into_iter().cycle()) {
            let write = cluster.model.registry.register(block(ids.map(|id| put(id, number))), false).unwrap();
            let command = cluster.send_write(client, write, None);
            commands.push(cluster.keep_reply(command));
        }
        cluster.run_for(delay * MS)?;
        cluster.world.begin_shutdown(HOME.leader);
        cluster.world.begin_shutdown(NEAR.leader);
        for command in commands {
            assert_ne!(cluster.reply(command)?.code(), Some("OVERLOADED"), "after {delay} ms");
        }
    }
    Ok(())
}

/// Each block has a merge on another shard than the one before, so it waits for that block's answer. One of them is released
/// with little time left, and then meets a handover.
#[test]
fn a_block_that_used_up_its_time_behind_others_does_not_call_its_shard_overloaded() -> Checked {
    let formats = FORMATS.map(|format| (format, 80));
    for (delay, (format, blocks)) in (2000..2800).step_by(100).flat_map(|delay| formats.map(|it| (delay, it)))
    {
        let (mut cluster, _) = start_cluster(in_format(format, three_regions()))?;
        let [home, near, _] = ids_in_each_region(&cluster);
        let client = cluster.connect(FAR.follower);
        let mut commands = Vec::new();
        for (number, ids) in (0..blocks).zip([[home, near], [near, home]].into_iter().cycle()) {
            let data = format!(r#"{{"{number}":1}}"#);
            let edit = ObjectEdit::Merge(data.clone().into());
            let writes = [Operation::Object { id: ids[0], if_version: None, edit }, put(ids[1], data)];
            let write = cluster.model.registry.register(block(writes), false).unwrap();
            let command = cluster.send_write(client, write, None);
            commands.push(cluster.keep_reply(command));
        }
        cluster.run_for(delay * MS)?;
        cluster.world.begin_shutdown(HOME.leader);
        cluster.world.begin_shutdown(NEAR.leader);
        let mut refused = 0;
        for command in commands {
            if let Reply::Error(text) = cluster.reply(command)? {
                let blames_shard = text.starts_with("OVERLOADED") && !text.contains("waited too long");
                assert!(!blames_shard, "{text} after {delay} ms");
                refused += 1;
            }
        }
        assert!(refused > 0, "no block has used up its time");
    }
    Ok(())
}

/// Three regions that are all 280 ms apart.
pub fn far_apart() -> Setup {
    let mut setup = three_regions();
    setup.spec.rtt_ms.iter_mut().flatten().filter(|rtt| **rtt > 0.0).for_each(|rtt| *rtt = 280.0);
    setup
}

/// Sends the writes on one connection, without waiting for their replies.
fn send_pipeline(cluster: &mut Cluster, follower: NodeId, operations: Vec<Operation>) -> Vec<CommandId> {
    let client = cluster.connect(follower);
    let send = |operation| {
        let write = cluster.model.registry.register(operation, false).unwrap();
        let command = cluster.send_write(client, write, None);
        cluster.keep_reply(command)
    };
    operations.into_iter().map(send).collect()
}

/// The merge waits over a second for the block, and then for a change of primary whose vote takes that long to sync.
/// A block takes so long only on slow disks, which are fast again by the time of the failover.
fn merge_behind_a_block_in_a_failover(format: Format, sync: Micros) -> Checked<Reply> {
    let (mut cluster, _) = start_cluster(in_format(format, far_apart()))?;
    let (usual, leaders) = (far_apart().latencies, [HOME.leader, NEAR.leader, FAR.leader]);
    let slow = Latencies { sync: 400 * MS, ..usual };
    leaders.into_iter().for_each(|leader| cluster.world.set_latencies(leader, slow));
    let sent_at = cluster.world.now();
    let [home, near, _] = ids_in_each_region(&cluster);
    let merge =
        Operation::Object { id: home, if_version: None, edit: ObjectEdit::Merge(r#"{"b":1}"#.into()) };
    let writes = vec![block([put(near, "block"), put(home, r#"{"a":1}"#)]), merge];
    let commands = send_pipeline(&mut cluster, FAR.follower, writes);
    cluster.run_for(920 * MS)?;
    leaders.into_iter().for_each(|leader| cluster.world.set_latencies(leader, usual));
    cluster.world.kill(HOME.leader);
    cluster.world.set_latencies(NEAR.leader, Latencies { sync, ..usual });
    assert_eq!(cluster.reply(commands[0])?.code(), None);
    let waited = cluster.world.now() - sent_at;
    assert!((SECOND..1500 * MS).contains(&waited), "set-up: the block took {waited} us");
    cluster.reply(commands[1])
}

#[test]
fn a_write_that_has_waited_for_a_block_on_slow_disks_still_outlasts_an_ordinary_failover() -> Checked {
    let reply = merge_behind_a_block_in_a_failover(NEW_FORMAT, far_apart().latencies.sync)?;
    assert_eq!(reply.code(), None, "the defect: {reply:?}");
    Ok(())
}

#[test]
fn a_write_that_used_up_its_time_behind_a_block_does_not_report_an_outage() -> Checked {
    in_each_format(|format| {
        let reply = merge_behind_a_block_in_a_failover(format, 4 * SECOND)?;
        assert!(format!("{reply:?}").contains("waited too long"), "{reply:?}");
        Ok(())
    })
}

/// The last block's link goes by way of three shards, which takes six round trips. The writes before it take a varying time.
#[test]
fn a_block_that_has_too_little_time_left_for_all_of_its_shards_is_refused_and_not_left_unknown() -> Checked {
    for writes_ahead in 0..10 {
        let (mut cluster, _) = start_cluster(far_apart())?;
        let [home, near, far] = ids_in_each_region(&cluster);
        let edit = LinkEdit::Add { time: None, data: "friends".into() };
        let link = |id2| Operation::Link { id1: near, kind: FRIEND, id2, edit: edit.clone() };
        let is_ordered_near = |link: &Operation| cluster.world.topology().shards_for(link).unwrap().0 == 1;
        let link = cluster.ids_on(2).map(link).find(is_ordered_near).unwrap();
        let mut writes = Vec::new();
        for number in 0..writes_ahead {
            writes.push(if number % 2 == 0 { put(far, number) } else { block([put(far, number)]) });
        }
        writes.push(block([put(home, "last"), put(far, "last"), link]));
        for command in send_pipeline(&mut cluster, FAR.follower, writes) {
            assert_ne!(cluster.reply(command)?.code(), Some("UNKNOWN"), "behind {writes_ahead} writes");
        }
    }
    Ok(())
}

/// The recovered shard has lost the block's writes together with their `ONCE` keys, so it has no reply to repeat.
#[test]
fn a_block_s_retry_does_not_write_again_on_a_shard_that_was_recovered_without_its_part() -> Checked {
    let (mut cluster, home) = start_cluster(voter_and_learner())?;
    let topology = cluster.world.topology().clone();
    let link = |id1, data: &'static str| {
        let edit = LinkEdit::Add { time: None, data: data.into() };
        Operation::Link { id1, kind: FRIEND, id2: home, edit }
    };
    let is_ordered_there = |&id: &Id| topology.shards_for(&link(id, "")) == Some((1, Some(SHARD)));
    let near = cluster.ids_on(1).find(is_ordered_there).unwrap();
    let (write, first_attempt) = send_once(&mut cluster, block([put(home, "block"), link(near, "lost")]));
    assert_eq!(cluster.reply(first_attempt)?.code(), None);

    wipe(&mut cluster, &[NEAR.leader])?;
    assert_refuses(&mut cluster, near)?;
    recover_all(&mut cluster, NEAR.leader, CopyState::Rebuilding)?;

    let retry = cluster.call(NEAR.follower, |cluster, client| cluster.send_write(client, write, None))?;
    assert_eq!(retry.code(), Some("UNKNOWN"));
    save(&mut cluster, NEAR.follower, link(near, "later"))?;
    cluster.audit()
}

/// The retry's client gets no result, so only the checker can see whether the part's shard still has the key.
#[test]
fn a_retried_part_that_is_delivered_minutes_late_finds_its_key() -> Checked {
    let (mut cluster, home) = start_cluster(voter_and_learner())?;
    cluster.clients.allow_failures();
    let topology = cluster.world.topology().clone();
    let edit = LinkEdit::Add { time: None, data: "friends".into() };
    let link = |id1| Operation::Link { id1, kind: FRIEND, id2: home, edit: edit.clone() };
    let is_ordered_there = |link: &Operation| topology.shards_for(link) == Some((1, Some(SHARD)));
    let link = cluster.ids_on(1).map(link).find(is_ordered_there).unwrap();
    let (write, first_attempt) = send_once(&mut cluster, block([put(home, "block"), link]));
    assert_eq!(cluster.reply(first_attempt)?.code(), None);

    cluster.world.isolate(&NEAR.nodes());
    let retry = cluster.call(HOME.follower, |cluster, client| cluster.send_write(client, write, None))?;
    assert_eq!(retry.code(), Some("UNKNOWN"));
    cluster.run_for(130 * SECOND)?;
    cluster.world.reconnect_all();
    cluster.await_healthy()?;
    cluster.audit()
}

#[test]
fn large_retypes_that_meet_a_handover_are_acknowledged() -> Checked {
    in_each_format(|format| {
        let (mut cluster, id1) = start_cluster(in_format(format, three_regions()))?;
        let topology = cluster.world.topology().clone();
        let is_ordered_at_home = |&id: &Id| topology.shards_for_link(id1, FRIEND, id) == (SHARD, Some(1));
        let ids = Vec::from_iter(cluster.ids_on(1).filter(is_ordered_at_home).take(100));
        let link = |id2, edit| Operation::Link { id1, kind: FRIEND, id2, edit };
        let add = |&id2| link(id2, LinkEdit::Add { time: None, data: format!("{id2:300}").into() });
        save(&mut cluster, NEAR.follower, block(ids.iter().map(add)))?;
        cluster.world.pause(HOME.leader);
        cluster.run_for(5 * SECOND)?;
        assert_ne!(cluster.world.primary_of(SHARD), Some(HOME.leader));

        cluster.world.resume(HOME.leader);
        let mut retypes = Vec::new();
        for id2 in ids {
            retypes.push(send_write(&mut cluster, NEAR.follower, link(id2, LinkEdit::Retype(LIKES))));
            cluster.run_for(120 * MS)?;
        }
        for retype in retypes {
            assert_eq!(cluster.reply(retype)?.code(), None);
        }
        assert_eq!(cluster.world.primary_of(SHARD), Some(HOME.leader));
        Ok(())
    })
}

/// The recovered shard has lost the link's data, so it must ask for that before the retype can be acknowledged.
#[test]
fn a_retype_whose_data_had_to_be_fetched_is_acknowledged() -> Checked {
    retype_after_loss(false)
}

#[test]
fn a_retype_whose_data_is_gone_from_both_shards_holds_up_no_later_write() -> Checked {
    retype_after_loss(true)
}

fn retype_after_loss(is_retyped_again: bool) -> Checked {
    let (mut cluster, home) = start_cluster(voter_and_learner())?;
    let topology = cluster.world.topology().clone();
    let link = |id2, edit| Operation::Link { id1: home, kind: FRIEND, id2, edit };
    let is_ordered_at_home =
        |&id: &Id| topology.shards_for(&link(id, LinkEdit::Delete)) == Some((SHARD, Some(1)));
    let near = cluster.ids_on(1).find(is_ordered_at_home).unwrap();
    save(
        &mut cluster,
        NEAR.follower,
        link(near, LinkEdit::Add { time: None, data: "x".repeat(1000).into() }),
    )?;
    cluster.run_for(5 * SECOND)?;
    wipe(&mut cluster, &[NEAR.leader])?;
    assert_refuses(&mut cluster, near)?;
    recover_all(&mut cluster, NEAR.leader, CopyState::Rebuilding)?;

    let retype = link(near, LinkEdit::Retype(LIKES));
    if is_retyped_again {
        cluster.clients.allow_failures();
        let again = Operation::Link { id1: home, kind: LIKES, id2: near, edit: LinkEdit::Retype(FRIEND) };
        let [first, second] = [retype, again].map(|operation| send_once(&mut cluster, operation).1);
        assert_eq!(cluster.reply(first)?.code(), None);
        assert_eq!(cluster.reply(second)?.code(), None);
    } else {
        save(&mut cluster, NEAR.follower, retype)?;
    }
    cluster.audit()
}

/// Returns large links from one id, whose other sides a recovery has lost, as a function of a link's number.
fn lost_links(count: usize) -> Checked<(Cluster, impl Fn(usize, LinkType, LinkEdit) -> Operation)> {
    lost_links_in(voter_and_learner(), count)
}

fn lost_links_in(
    setup: Setup,
    count: usize,
) -> Checked<(Cluster, impl Fn(usize, LinkType, LinkEdit) -> Operation)> {
    let (mut cluster, home) = start_cluster(setup)?;
    let topology = cluster.world.topology().clone();
    let leaders = Vec::from_iter(topology.present_in(1, Role::Leader));
    let follower = topology.present_in(1, Role::Follower).next().unwrap();
    let is_ordered_at_home = |&id: &Id| topology.shards_for_link(home, FRIEND, id) == (SHARD, Some(1));
    let ids = Vec::from_iter(cluster.ids_on(1).filter(is_ordered_at_home).take(count));
    let near = ids[0];
    let link = move |at: usize, kind, edit| Operation::Link { id1: home, kind, id2: ids[at], edit };
    for at in 0..count {
        let data = format!("{at:1000}").into();
        save(&mut cluster, follower, link(at, FRIEND, LinkEdit::Add { time: None, data }))?;
    }
    cluster.run_for(5 * SECOND)?;
    wipe(&mut cluster, &leaders)?;
    assert_refuses(&mut cluster, near)?;
    recover_all(&mut cluster, leaders[0], CopyState::Rebuilding)?;
    Ok((cluster, link))
}

#[test]
fn a_block_that_retypes_many_lost_links_is_acknowledged() -> Checked {
    let (mut cluster, link) = lost_links(150)?;
    save(&mut cluster, NEAR.follower, block((0..150).map(|at| link(at, FRIEND, LinkEdit::Retype(LIKES)))))?;
    cluster.audit()
}

/// The block's own later writes have taken the data away before the other shard can ask for it.
#[test]
fn a_block_that_retypes_and_rewrites_an_unrepaired_link_is_acknowledged() -> Checked {
    in_each_format(|format| {
        let (mut cluster, link) = lost_links_in(in_format(format, voter_and_learner()), 2)?;
        let add = |at, data: String| link(at, LIKES, LinkEdit::Add { time: None, data: data.into() });
        let retype = |at, old, new| link(at, old, LinkEdit::Retype(new));
        let rewrite = block([retype(0, FRIEND, LIKES), add(0, "later".into())]);
        let there_and_back =
            block([retype(1, FRIEND, LIKES), add(1, "y".repeat(1000)), retype(1, LIKES, FRIEND)]);
        for (at, operation, inverse) in [(0, rewrite, LIKED_BY), (1, there_and_back, FRIEND)] {
            let Operation::Link { id2, .. } = retype(at, FRIEND, LIKES) else { unreachable!() };
            let (_, command) = send_once(&mut cluster, operation);
            assert_eq!(cluster.reply(command)?.code(), None);
            let links = cluster.read(NEAR.follower, Read::whole(Key::list(id2, inverse.id)))?;
            assert_eq!(links.parts()[2].parts().len(), 1);
        }
        cluster.audit()
    })
}

#[test]
fn many_retypes_whose_data_is_gone_from_both_shards_hold_up_no_later_write() -> Checked {
    let (mut cluster, link) = lost_links(150)?;
    cluster.clients.allow_failures();
    for (old, new) in [(FRIEND, LIKES), (LIKES, FRIEND)] {
        send_once(&mut cluster, block((0..150).map(|at| link(at, old, LinkEdit::Retype(new)))));
        cluster.run_for(10 * MS)?;
    }
    let (_, later) =
        send_once(&mut cluster, link(0, LIKES, LinkEdit::Add { time: None, data: "later".into() }));
    let code = cluster.reply(later)?.code().map(str::to_owned);
    cluster.run_for(60 * SECOND)?;
    cluster.audit()?;
    assert_eq!(code, None, "the defect: a later write waits too long");
    Ok(())
}

/// The second link stops the delivery between the retry and the row that gives the first link its other side.
#[test]
fn the_retry_of_a_retype_is_not_acknowledged_while_its_link_lacks_a_side() -> Checked {
    let (mut cluster, link) = lost_links(2)?;
    cluster.clients.allow_failures();
    let (write, _) = send_once(&mut cluster, link(0, FRIEND, LinkEdit::Retype(LIKES)));
    cluster.run_for(5 * MS)?;
    let client = cluster.connect(NEAR.follower);
    let retry = cluster.send_write(client, write, None);
    let retry = cluster.keep_reply(retry);
    let add = |at| link(at, LIKES, LinkEdit::Add { time: None, data: format!("later {at}").into() });
    for operation in [link(1, FRIEND, LinkEdit::Retype(LIKES)), add(1), add(0)] {
        cluster.run_for(5 * MS)?;
        send_once(&mut cluster, operation);
    }
    if cluster.reply(retry)?.code().is_none() {
        let Operation::Link { id2, .. } = add(0) else { unreachable!() };
        let inverse = Read { options: get_fresh(id2).options, ..Read::whole(Key::list(id2, LIKED_BY.id)) };
        let at_once = cluster.read(NEAR.follower, inverse.clone())?;
        cluster.run_for(5 * SECOND)?;
        assert_eq!(at_once, cluster.read(NEAR.follower, inverse)?);
    }
    cluster.run_for(5 * SECOND)?;
    cluster.audit()
}

/// The former primary cannot reach the destination until its successor has sent the move without the link, or has had time
/// to. The successor is then cut off, before the other links' rows and the one that sets the link right have all arrived.
#[test]
fn a_former_primary_does_not_acknowledge_a_retype_while_its_link_lacks_a_side() -> Checked {
    in_each_format(|format| retype_across_a_handover(format, Pause::None, 1))?;
    retype_given_up_by_the_successor(News::OwnDelivery, 1)?;
    retype_given_up_by_the_successor(News::Report, 1)
}

#[test]
fn a_former_primary_does_not_acknowledge_the_retry_of_a_retype_while_its_link_lacks_a_side() -> Checked {
    in_each_format(|format| retype_across_a_handover(format, Pause::None, 2))?;
    retype_given_up_by_the_successor(News::OwnDelivery, 2)?;
    retype_given_up_by_the_successor(News::Report, 2)
}

#[test]
fn a_former_primary_that_was_paused_with_its_follower_acknowledges_no_one_sided_retype() -> Checked {
    in_each_format(|format| retype_across_a_handover(format, Pause::Processes, 1))
}

#[test]
fn a_former_primary_that_was_suspended_with_its_follower_acknowledges_no_one_sided_retype() -> Checked {
    in_each_format(|format| retype_across_a_handover(format, Pause::Machines, 1))
}

#[test]
fn a_former_primary_that_applied_a_retype_late_does_not_acknowledge_it_to_a_suspended_follower() -> Checked {
    in_each_format(|format| retype_across_short_suspensions(format, false))
}

#[test]
fn a_former_primary_that_was_briefly_suspended_with_its_follower_acknowledges_no_one_sided_retype() -> Checked
{
    in_each_format(|format| retype_across_short_suspensions(format, true))
}

/// A slow disk makes the primary apply a retype only after its handover. The follower's steady clock then stops three
/// times, too briefly for a connection to be dropped, so it still waits when the successor gives the move's data up.
fn retype_across_short_suspensions(format: Format, is_former_suspended: bool) -> Checked {
    let (mut cluster, link) = lost_links_in(in_format(format, Setup::standard(2, Survive::Node)), 300)?;
    let topology = cluster.world.topology().clone();
    let [sources, destinations] = [0, 1].map(|it| Vec::from_iter(topology.present_in(it, Role::Leader)));
    let follower = topology.present_in(0, Role::Follower).next().unwrap();
    let replica = |node| cluster.world.store(node).and_then(|store| store.replica(SHARD)).unwrap();
    let (former, others): (Vec<_>, Vec<_>) = sources.iter().partition(|&&node| replica(node).is_primary());
    let sequence = replica(former[0]).outbox_backlog(1).issued + 1;
    let usual = cluster.world.setup().latencies;
    cluster.clients.allow_failures();
    cluster.world.block_packets(&former, &destinations);
    cluster.world.set_latencies(former[0], Latencies { sync: 2600 * MS, ..usual });

    let retype = send_write(&mut cluster, follower, link(0, FRIEND, LinkEdit::Retype(LIKES)));
    cluster.run_for(20 * MS)?;
    let add = |at| link(at, LIKES, LinkEdit::Add { time: None, data: format!("later {at}").into() });
    send_write(&mut cluster, follower, block((1..300).map(|at| link(at, FRIEND, LinkEdit::Retype(LIKES)))));
    cluster.run_for(10 * MS)?;
    send_write(&mut cluster, follower, block((0..300).map(add)));
    cluster.run_for(20 * MS)?;
    cluster.world.begin_shutdown(former[0]);
    // Whenever the successor gives the data up, it is cut off at once, or else its later rows would set the link right.
    // So is the former primary, after the one delivery that gets it a confirmation.
    let mut cursor_at_cut = None;
    let mut run_for = |cluster: &mut Cluster, duration| {
        (0..duration / MS).try_for_each(|_| {
            let cursor = highest_cursor(cluster, &destinations);
            if cursor >= Some(sequence) {
                let cut_off = if cursor > *cursor_at_cut.get_or_insert(cursor) { &sources } else { &others };
                cluster.world.block_packets(cut_off, &destinations);
            }
            cluster.run_for(MS)
        })
    };
    run_for(&mut cluster, 2450 * MS)?;
    cluster.world.set_latencies(former[0], usual);
    cluster.world.reconnect(&former, &destinations);

    let suspended = if is_former_suspended { vec![follower, former[0]] } else { vec![follower] };
    for _ in 0..3 {
        suspended.iter().for_each(|&node| cluster.world.pause(node));
        run_for(&mut cluster, SECOND)?;
        for &node in &suspended {
            cluster.world.stop_steady_clock(node, SECOND);
            cluster.world.resume(node);
        }
        run_for(&mut cluster, 100 * MS)?;
    }
    let end = cluster.world.now() + 5 * SECOND;
    while highest_cursor(&cluster, &destinations) < Some(sequence) {
        assert!(cluster.world.now() < end, "the successor must give the move's data up");
        cluster.run_for(MS)?;
    }
    cluster.world.block_packets(&others, &destinations);
    if cluster.reply(retype)?.code().is_none() {
        let Operation::Link { id2, .. } = add(0) else { unreachable!() };
        let inverse = Read { options: get_fresh(id2).options, ..Read::whole(Key::list(id2, LIKED_BY.id)) };
        let links = cluster.read(follower, inverse)?.parts()[2].parts().len();
        assert_eq!(links, 1, "the defect: the acknowledged retype's link lacks a side");
    }
    cluster.world.reconnect_all();
    cluster.world.kill(former[0]);
    cluster.world.start(former[0])?;
    cluster.run_for(20 * SECOND)?;
    cluster.audit()
}

fn send_write(cluster: &mut Cluster, follower: NodeId, operation: Operation) -> CommandId {
    let client = cluster.connect(follower);
    let write = cluster.model.registry.register(operation, true).unwrap();
    let command_id = cluster.send_write(client, write, None);
    cluster.keep_reply(command_id)
}

fn highest_cursor(cluster: &Cluster, leaders: &[NodeId]) -> Option<u64> {
    let replicas = leaders.iter().filter_map(|&node| cluster.world.store(node)?.replica(1));
    replicas.map(|replica| replica.highest_outbox_cursor()).max()
}

/// What stands still, of the former primary and the follower, until the successor has given the move's data up.
#[derive(PartialEq)]
enum Pause {
    None,
    Processes,
    /// Their steady clocks stop too.
    Machines,
}

/// The reply that is checked is that of the retype's last attempt.
fn retype_across_a_handover(format: Format, pause: Pause, attempts: usize) -> Checked {
    let setup = in_format(format, Setup::standard(2, Survive::Node));
    let (mut cluster, link) = lost_links_in(setup, 300)?;
    let topology = cluster.world.topology().clone();
    let leaders_in = |region| Vec::from_iter(topology.present_in(region, Role::Leader));
    let follower = topology.present_in(0, Role::Follower).next().unwrap();
    let is_primary = |&node: &NodeId| {
        cluster.world.store(node).and_then(|store| store.replica(SHARD)).is_some_and(|it| it.is_primary())
    };
    let former = leaders_in(0).into_iter().find(is_primary).unwrap();
    let send = |cluster: &mut Cluster, operation| send_write(cluster, follower, operation);
    cluster.clients.allow_failures();
    cluster.world.block_packets(&[former], &leaders_in(1));
    let write = cluster.model.registry.register(link(0, FRIEND, LinkEdit::Retype(LIKES)), true).unwrap();
    let commands = Vec::from_iter((0..attempts).map(|_| {
        let client = cluster.connect(follower);
        cluster.send_write(client, write, None)
    }));
    let retype = cluster.keep_reply(commands[attempts - 1]);
    cluster.run_for(20 * MS)?;
    let sequence =
        cluster.world.store(former).and_then(|store| store.replica(SHARD)).unwrap().outbox_backlog(1).issued;
    let add = |at| link(at, LIKES, LinkEdit::Add { time: None, data: format!("later {at}").into() });
    send(&mut cluster, block((1..300).map(|at| link(at, FRIEND, LinkEdit::Retype(LIKES)))));
    cluster.run_for(10 * MS)?;
    send(&mut cluster, block((0..300).map(add)));
    cluster.run_for(20 * MS)?;
    cluster.world.begin_shutdown(former);
    let cursor = |cluster: &Cluster| highest_cursor(cluster, &leaders_in(1));
    let paused = if pause == Pause::None { vec![] } else { vec![former, follower] };
    if pause != Pause::None {
        cluster.run_for(1500 * MS)?;
    }
    paused.iter().for_each(|&node| cluster.world.pause(node));
    let began = cluster.world.now();
    let end = began + if pause == Pause::None { 3500 * MS } else { 10 * SECOND };
    while cursor(&cluster) < Some(sequence) && cluster.world.now() < end {
        cluster.run_for(MS)?;
    }
    cluster.world.block_packets(&leaders_in(0), &leaders_in(1));
    cluster.world.reconnect(&[former], &leaders_in(1));
    for node in paused {
        assert!(cursor(&cluster) >= Some(sequence));
        if pause == Pause::Machines {
            cluster.world.stop_steady_clock(node, cluster.world.now() - began);
        }
        cluster.world.resume(node);
    }
    if cluster.reply(retype)?.code().is_none() {
        let Operation::Link { id2, .. } = add(0) else { unreachable!() };
        let inverse = Read { options: get_fresh(id2).options, ..Read::whole(Key::list(id2, LIKED_BY.id)) };
        assert_eq!(cluster.read(follower, inverse)?.parts()[2].parts().len(), 1);
    }
    cluster.world.reconnect_all();
    cluster.world.kill(former);
    cluster.world.start(former)?;
    cluster.run_for(20 * SECOND)?;
    cluster.audit()
}

/// How a former primary first learns that the retype's row has arrived.
#[derive(Clone, Copy, Debug, PartialEq)]
enum News {
    /// The successor reports the outcome of its delivery.
    Report,
    /// The destination confirms the former primary's own delivery.
    OwnDelivery,
}

/// The later writes go to the successor. A former primary delivers every row for which it has a client, so if they were its own,
/// it would race the client's read to set the link right. Here the link lacks a side for as long as the successor is cut off.
fn retype_given_up_by_the_successor(news: News, attempts: usize) -> Checked {
    let (mut cluster, link) = lost_links_in(Setup::standard(2, Survive::Node), 200)?;
    let topology = cluster.world.topology().clone();
    let [sources, destinations] = [0, 1].map(|it| Vec::from_iter(topology.present_in(it, Role::Leader)));
    let [follower, far_follower] = [0, 1].map(|it| topology.present_in(it, Role::Follower).next().unwrap());
    let former = cluster.world.primary_of(SHARD).unwrap();
    let others = Vec::from_iter(sources.iter().copied().filter(|&node| node != former));
    cluster.clients.allow_failures();
    cluster.world.block_packets(&[former], &destinations);
    let write = cluster.model.registry.register(link(0, FRIEND, LinkEdit::Retype(LIKES)), true).unwrap();
    let commands = Vec::from_iter((0..attempts).map(|_| {
        let client = cluster.connect(follower);
        cluster.send_write(client, write, None)
    }));
    let retype = cluster.keep_reply(commands[attempts - 1]);
    cluster.run_for(20 * MS)?;
    let sequence = cluster.world.store(former).unwrap().replica(SHARD).unwrap().outbox_backlog(1).issued;
    cluster.world.begin_shutdown(former);
    let end = cluster.world.now() + 2 * SECOND;
    while cluster.world.primary_of(SHARD) == Some(former) {
        assert!(cluster.world.now() < end, "the primary must hand the shard over");
        cluster.run_for(MS)?;
    }
    cluster.world.block_packets(&others, &destinations);
    cluster.run_for(100 * MS)?;
    let add = |at| link(at, LIKES, LinkEdit::Add { time: None, data: format!("later {at}").into() });
    send_write(&mut cluster, follower, block((1..200).map(|at| link(at, FRIEND, LinkEdit::Retype(LIKES)))));
    cluster.run_for(10 * MS)?;
    send_write(&mut cluster, follower, block((0..200).map(add)));
    cluster.run_for(20 * MS)?;

    cluster.world.reconnect(&others, &destinations);
    let end = cluster.world.now() + 2 * SECOND;
    while highest_cursor(&cluster, &destinations) < Some(sequence) {
        assert!(cluster.world.now() < end, "the successor must give the move's data up");
        cluster.run_for(MS)?;
    }
    cluster.world.block_packets(&others, &destinations);
    if news == News::OwnDelivery {
        cluster.world.block_packets(&others, &[former]);
    }
    cluster.world.reconnect(&[former], &destinations);
    cluster.world.take_captured();
    let reply = cluster.reply(retype)?;
    let first_news = cluster.world.take_captured().into_iter().find_map(|(_, to, message)| match message {
        Message::Outcome { origin, outcome, .. } if to == former && origin == former => match outcome {
            Outcome::Delivered(it) if it.through >= sequence => Some(News::OwnDelivery),
            Outcome::Reported(report) => {
                matches!(report.outcome, ReportedOutcome::Delivered(it) if it.through >= sequence)
                    .then_some(News::Report)
            }
            _ => None,
        },
        _ => None,
    });
    cluster.world.stop_capturing();
    assert_eq!(
        first_news,
        Some(news),
        "the former primary must hear of the row before its client is answered"
    );

    let Operation::Link { id2, .. } = add(0) else { unreachable!() };
    let inverse = Read { options: get_fresh(id2).options, ..Read::whole(Key::list(id2, LIKED_BY.id)) };
    let links = cluster.read(far_follower, inverse)?.parts()[2].parts().len();
    assert_eq!(links, 0, "the link must still lack a side");
    assert_eq!(reply.code(), Some("UNKNOWN"), "the defect: the acknowledged retype's link lacks a side");
    cluster.world.reconnect_all();
    cluster.world.kill(former);
    cluster.world.start(former)?;
    cluster.run_for(20 * SECOND)?;
    cluster.audit()
}

/// The courier gives the move's data up. Clients wait at the primary, at the courier, and at a replica that only watches.
/// More than a window of other rows lie before the one that sets the link right, so that arrives a whole commit later.
#[test]
fn no_region_acknowledges_a_retype_while_a_courier_has_left_its_link_without_a_side() -> Checked {
    let (mut cluster, link) = lost_links_in(Setup::standard(3, Survive::Node), 63)?;
    reconfigure(&mut cluster, &[Edit::Survive(Survive::Region)], 30 * SECOND)?;
    cluster.await_healthy()?;
    let topology = cluster.world.topology().clone();
    assert!(topology.regions_commit_locally());
    cluster.clients.allow_failures();
    for (at, follower) in cluster.world.tier(Role::Follower).into_iter().enumerate() {
        let earlier_rows = highest_cursor(&cluster, &cluster.world.tier(Role::Leader)).unwrap();
        cluster.world.take_captured();
        let write = cluster.model.registry.register(link(at, FRIEND, LinkEdit::Retype(LIKES)), true).unwrap();
        let attempts = [(); 2].map(|()| {
            let client = cluster.connect(follower);
            let command = cluster.send_write(client, write, None);
            cluster.keep_reply(command)
        });
        cluster.run_for(5 * MS)?;
        let add = |at, data: String| link(at, LIKES, LinkEdit::Add { time: None, data: data.into() });
        let others = (3..63).map(|other| add(other, format!("{at} {other:60000}")));
        send_write(&mut cluster, follower, block(others.chain([add(at, format!("later {at}"))])));
        let end = cluster.world.now() + 5 * SECOND;
        while attempts.iter().all(|attempt| cluster.clients.kept_replies[attempt].is_none()) {
            assert!(cluster.world.now() < end);
            cluster.run_for(MS / 10)?;
        }
        let Operation::Link { id2, .. } = add(at, String::new()) else { unreachable!() };
        let inverse = cluster.read(follower, Read::whole(Key::list(id2, LIKED_BY.id)))?;
        assert_eq!(inverse.parts()[2].parts().len(), 1, "the link lacks a side in region {at}");
        for attempt in attempts {
            assert_eq!(cluster.reply(attempt)?.code(), None, "in region {at}");
        }
        cluster.run_for(3 * SECOND)?;
        let mut reporters = Vec::new();
        for (from, _, message) in cluster.world.take_captured() {
            if let Message::Outcome { outcome: Outcome::Reported(report), .. } = message
                && let ReportedOutcome::Delivered(delivered) = report.outcome
                && delivered.bare_move.is_some_and(|bare| bare.sequence > earlier_rows)
            {
                reporters.push((usize::from(topology.region_of(from)), report.is_from_sender));
            }
        }
        assert!(reporters.contains(&(1, true)), "the courier must deliver the move");
        assert!(at == 1 || reporters.contains(&(at, false)), "a watch must be answered in region {at}");
    }
    cluster.world.stop_capturing();
    cluster.audit()
}

/// The retype replaces a link that both shards have. Large links keep the row that sets it right from following at once.
#[test]
fn a_retype_whose_data_is_gone_does_not_remove_the_link_that_it_replaces() -> Checked {
    let (mut cluster, link) = lost_links(60)?;
    let add = |at, kind, data: String| link(at, kind, LinkEdit::Add { time: None, data: data.into() });
    save(&mut cluster, HOME.follower, add(0, LIKES, "earlier".into()))?;
    for at in 1..60 {
        save(&mut cluster, HOME.follower, add(at, FRIEND, format!("{at:60000}")))?;
    }
    cluster.clients.allow_failures();
    cluster.world.block_packets(&[HOME.leader], &[NEAR.leader]);
    let retypes = block((0..60).map(|at| link(at, FRIEND, LinkEdit::Retype(LIKES))));
    for operation in [retypes, add(0, LIKES, "later".into())] {
        let client = cluster.connect(HOME.follower);
        let write = cluster.model.registry.register(operation, true).unwrap();
        cluster.send_write(client, write, None);
        cluster.run_for(100 * MS)?;
    }
    cluster.world.reconnect_all();
    let Operation::Link { id2, .. } = add(0, LIKES, String::new()) else { unreachable!() };
    let inverse = Read { options: get_fresh(id2).options, ..Read::whole(Key::list(id2, LIKED_BY.id)) };
    let end = cluster.world.now() + 5 * SECOND;
    while cluster.world.now() < end {
        assert_eq!(cluster.read(NEAR.follower, inverse.clone())?.parts()[2].parts().len(), 1);
    }
    cluster.audit()
}

/// The link that the retype has replaced outlives the move, so whatever has taken the data away must remove it.
#[test]
fn a_link_that_a_retype_without_its_data_has_replaced_does_not_stay() -> Checked {
    for (edit, restarts) in [LinkEdit::Delete, LinkEdit::Retype(FRIEND)]
        .into_iter()
        .flat_map(|edit| [(edit.clone(), false), (edit, true)])
    {
        let (mut cluster, link) = lost_links(1)?;
        save(
            &mut cluster,
            HOME.follower,
            link(0, LIKES, LinkEdit::Add { time: None, data: "earlier".into() }),
        )?;
        cluster.clients.allow_failures();
        cluster.world.block_packets(&[HOME.leader], &[NEAR.leader]);
        for operation in [link(0, FRIEND, LinkEdit::Retype(LIKES)), link(0, LIKES, edit)] {
            let client = cluster.connect(HOME.follower);
            let write = cluster.model.registry.register(operation, true).unwrap();
            cluster.send_write(client, write, None);
            cluster.run_for(100 * MS)?;
        }
        if restarts {
            cluster.world.kill(HOME.leader);
            cluster.world.start(HOME.leader)?;
        }
        cluster.world.reconnect_all();
        cluster.run_for(20 * SECOND)?;
        let Operation::Link { id2, .. } = link(0, LIKES, LinkEdit::Delete) else { unreachable!() };
        let inverse = Read { options: get_fresh(id2).options, ..Read::whole(Key::list(id2, LIKED_BY.id)) };
        assert_eq!(cluster.read(NEAR.follower, inverse)?.parts()[2].parts().len(), 0);
        cluster.audit()?;
    }
    Ok(())
}
