//! A shard is recovered from an intact copy that lacks a write's key, while another shard keeps what the write has made.
//! The operator asks for the recovery at once, and the client retries for as long as it may.

use liana_model::cluster::{Edit, Survive};
use liana_model::command::{ObjectEdit, Operation};
use liana_model::format::Format;
use liana_model::recovery::CopyState;
use liana_model::{Id, NodeId};
use liana_sim::clients::Reply;
use liana_sim::history::WriteId;
use liana_sim::world::Setup;
use liana_sim::{Checked, Cluster, MS, SECOND};

use crate::blocks::block;
use crate::damage_fixtures::*;
use crate::fixtures::*;
use crate::growth::new_id_in;
use crate::pipelines::{register, send};
use crate::placements::{add, start_with_six_shards};

fn attempt(cluster: &mut Cluster, write: WriteId) -> Checked<Reply> {
    cluster.call(HOME.follower, |cluster, client| cluster.send_write(client, write, None))
}

/// Returns whether no shard is left that the node declines to recover.
fn ask_for_recovery(cluster: &mut Cluster, node: NodeId, reachable: &[NodeId]) -> Checked<bool> {
    let mut is_done = true;
    for shard in cluster.lost_shards(reachable) {
        let copy = find_copy(cluster, node, shard, CopyState::Live).expect("the copy is intact");
        is_done &= cluster.try_to_recover(shard, (node, copy), reachable, false)?.is_some();
    }
    cluster.run_for(5 * SECOND)?;
    Ok(is_done)
}

/// Retries the writes until five minutes after `first_sent`, and then lets the recovery finish. Returns the acknowledgments,
/// each with the index of its write.
fn retry_through_recovery(
    cluster: &mut Cluster,
    (writes, first_sent): (&[WriteId], u64),
    (node, reachable): (NodeId, &[NodeId]),
) -> Checked<Vec<(usize, Reply)>> {
    assert!(!cluster.lost_shards(reachable).is_empty());
    let (lost_at, mut acknowledged) = (cluster.world.now(), Vec::new());
    let last_retry = first_sent + 299 * SECOND;
    for at in [lost_at, last_retry - 10 * SECOND] {
        cluster.run_for(at.saturating_sub(cluster.world.now()))?;
        ask_for_recovery(cluster, node, reachable)?;
        cluster.clients.allow_failures();
        let commands = Vec::from_iter(writes.iter().flat_map(|&it| send(cluster, HOME.follower, &[it])));
        for (index, command) in commands.into_iter().enumerate() {
            let reply = cluster.reply(command)?;
            acknowledged.extend(reply.code().is_none().then_some((index, reply)));
        }
    }
    while !ask_for_recovery(cluster, node, reachable)? {
        assert!(cluster.world.now() < lost_at + 370 * SECOND, "the wait must end after six minutes");
    }
    Ok(acknowledged)
}

fn fresh(cluster: &mut Cluster, id: Id) -> Checked<Reply> {
    cluster.read(HOME.follower, get_fresh(id))
}

/// A block writes two objects, and the first one's shard loses it. The second may be written again, with `later`. Returns
/// the data of both after the recovery.
fn lose_a_part(format: Format, later: Option<&str>) -> Checked<[String; 2]> {
    let (mut cluster, home) = start_cluster(in_format(format, voter_and_learner()))?;
    let (near, nodes) = (cluster.ids_on(1).next().expect("ids do not run out"), cluster.world.nodes());
    save(&mut cluster, HOME.follower, put(home, "old"))?;
    cluster.run_for(SECOND)?;
    let old_disk = back_up(&cluster, &[HOME.leader]);
    let writes = register(&mut cluster, [block([home, near].map(|id| put(id, "block")))], true);
    let first_sent = cluster.world.now();
    assert_eq!(attempt(&mut cluster, writes[0])?.code(), None);
    if let Some(data) = later {
        save(&mut cluster, HOME.follower, put(near, data))?;
    }

    restore_old_disks(&mut cluster, old_disk)?;
    assert_refuses(&mut cluster, home)?;
    cluster.model.registry.lose_effect(writes[0]);
    retry_through_recovery(&mut cluster, (&writes, first_sent), (HOME.leader, &nodes))?;
    Ok([data_or_error(fresh(&mut cluster, home)?), data_or_error(fresh(&mut cluster, near)?)])
}

#[test]
fn the_retry_of_a_lost_block_does_not_make_its_surviving_part_again() -> Checked {
    in_each_format(|format| {
        let [home, near] = lose_a_part(format, Some("later"))?;
        assert_eq!(near, "later", "the defect: a part was made twice");
        assert_eq!(home, "old");
        Ok(())
    })
}

#[test]
#[ignore = "a known issue"]
fn a_recovery_that_accepts_a_loss_leaves_all_of_a_block_or_none() -> Checked {
    in_each_format(|format| {
        let [home, near] = lose_a_part(format, None)?;
        assert_eq!(home == "block", near == "block", "the defect: {home} and {near}");
        Ok(())
    })
}

/// Shard 0 is a key shard of the home region, but lives in another. It places the adds on shard 3, and would place their
/// retries on shard 2.
#[test]
fn the_retry_of_an_add_whose_placement_was_lost_makes_no_second_object_after_homes_have_changed() -> Checked {
    in_each_format(|format| {
        let mut cluster = start_with_six_shards(in_format(format, three_voters_apart()))?;
        reconfigure(&mut cluster, &[Edit::Home(0, 1)], 15 * SECOND)?;
        let (key_shards_id, nodes) =
            (cluster.ids_on(0).next().expect("ids do not run out"), cluster.world.nodes());
        let old_disk = back_up(&cluster, &[NEAR.leader]);
        let writes = register(&mut cluster, (0..8).map(|n| add(format!("post {n}"))), true);
        let first_sent = cluster.world.now();
        let ids: Vec<_> =
            writes.iter().map(|&it| attempt(&mut cluster, it).map(new_id_in)).collect::<Checked<_>>()?;
        save(&mut cluster, HOME.follower, put(key_shards_id, "shows the loss"))?;
        reconfigure(&mut cluster, &[Edit::Home(3, 2), Edit::Home(2, 0)], 15 * SECOND)?;

        restore_old_disks(&mut cluster, old_disk)?;
        assert_refuses(&mut cluster, key_shards_id)?;
        let acknowledged =
            retry_through_recovery(&mut cluster, (&writes, first_sent), (NEAR.leader, &nodes))?;
        assert!(acknowledged.len() < 2 * writes.len(), "some add must have had the lost key shard");
        for (index, reply) in acknowledged {
            assert_eq!(new_id_in(reply), ids[index], "the defect: an add has made two objects");
        }
        Ok(())
    })
}

/// The far shard cannot be reached when the near one decides the block, and the near one is cut off in turn during the retry.
#[test]
fn the_retry_of_a_block_whose_delegation_was_lost_does_not_repeat_a_part_that_is_held_back() -> Checked {
    in_each_format(|format| {
        let (mut cluster, home) = start_cluster(in_format(format, three_voters_apart()))?;
        let [near, far] = [1, 2].map(|shard| cluster.ids_on(shard).next().expect("ids do not run out"));
        save(&mut cluster, HOME.follower, put(home, "old"))?;
        cluster.run_for(SECOND)?;
        let old_disk = back_up(&cluster, &[HOME.leader]);
        cluster.clients.allow_failures();
        cluster.world.isolate(&FAR.nodes());
        let ahead = block([near, home].map(|id| put(id, "ahead")));
        let writes = register(&mut cluster, [ahead, block([home, far].map(|id| put(id, "block")))], true);
        let first_sent = cluster.world.now();
        let commands = send(&mut cluster, HOME.follower, &writes);
        assert_eq!(cluster.reply(commands[1])?.code(), Some("UNKNOWN"));
        let delegate = cluster.world.store(NEAR.leader).and_then(|store| store.replica(1)).expect("it runs");
        assert!(delegate.outbox_backlogs().contains_key(&2), "the delegate must hold the far part");
        cluster.world.pause(NEAR.leader);
        cluster.run_for(10 * SECOND)?;
        cluster.world.reconnect_all();

        restore_old_disks(&mut cluster, old_disk)?;
        assert_refuses(&mut cluster, home)?;
        let reachable = [HOME.nodes(), FAR.nodes()].concat();
        cluster.model.registry.lose_effect(writes[1]);
        retry_through_recovery(&mut cluster, (&writes[1..], first_sent), (HOME.leader, &reachable))?;
        let before = fresh(&mut cluster, far)?;
        cluster.world.resume(NEAR.leader);
        cluster.run_for(10 * SECOND)?;
        let after = fresh(&mut cluster, far)?;
        assert!(before == after || data_or_error(before) == "nil", "the defect: a part was made twice");
        assert_eq!(data_or_error(after), "block");
        Ok(())
    })
}

/// The home shard refuses a write that the near shard has relayed, and whose confirmation is lost. The old disk would accept it.
#[test]
fn a_relayed_write_whose_refusal_a_recovery_has_lost_is_not_decided_again() -> Checked {
    in_each_format(|format| {
        let (mut cluster, home) = start_cluster(in_format(format, three_voters_apart()))?;
        let (near, nodes) = (cluster.ids_on(1).next().expect("ids do not run out"), cluster.world.nodes());
        cluster.run_for(SECOND)?;
        let old_disk = back_up(&cluster, &[HOME.leader]);
        save(&mut cluster, HOME.follower, put(home, "lost"))?;
        let update =
            Operation::Object { id: home, edit: ObjectEdit::Update("ahead".into()), if_version: None };
        let create = Operation::Object {
            id: home,
            edit: ObjectEdit::Put { kind: "user".into(), data: "refused".into(), keep_type: false },
            if_version: Some(0),
        };
        let writes = register(&mut cluster, [block([put(near, "ahead"), update]), create], false);
        let first_sent = cluster.world.now();
        cluster.clients.allow_failures();
        let commands = send(&mut cluster, NEAR.follower, &writes);
        assert_eq!(cluster.reply(commands[1])?.code(), Some("CONFLICT"));
        let source = cluster.world.store(NEAR.leader).and_then(|store| store.replica(1)).expect("it runs");
        assert!(source.outbox_backlogs().contains_key(&SHARD), "the relayed write must not be trimmed yet");
        cluster.world.cut_power(NEAR.leader);
        cluster.run_for(SECOND)?;

        restore_old_disks(&mut cluster, old_disk)?;
        cluster.world.start(NEAR.leader)?;
        assert_refuses(&mut cluster, home)?;
        retry_through_recovery(&mut cluster, (&[], first_sent), (HOME.leader, &nodes))?;
        assert_ne!(
            data_or_error(fresh(&mut cluster, home)?),
            "refused",
            "the defect: a refused write appears"
        );
        Ok(())
    })
}

/// The client gives the stopped follower up, and makes its write through another.
#[test]
fn an_attempt_in_a_follower_whose_clocks_were_stopped_does_not_outlast_a_recovery() -> Checked {
    let (mut cluster, home) = start_cluster(three_voters_apart())?;
    let near = cluster.ids_on(1).next().expect("ids do not run out");
    save(&mut cluster, FAR.follower, put(home, "old"))?;
    cluster.run_for(SECOND)?;
    let old_disk = back_up(&cluster, &[HOME.leader]);
    cluster.clients.allow_failures();
    cluster.world.isolate(&[FAR.follower]);
    cluster.run_for(2500 * MS)?;
    let writes = register(&mut cluster, [block([home, near].map(|id| put(id, "block")))], true);
    send(&mut cluster, FAR.follower, &writes);
    cluster.run_for(10 * MS)?;
    cluster.world.pause(FAR.follower);
    let paused_at = cluster.world.now();
    cluster.world.reconnect_all();
    assert_eq!(attempt(&mut cluster, writes[0])?.code(), None);
    save(&mut cluster, HOME.follower, put(near, "later"))?;

    restore_old_disks(&mut cluster, old_disk)?;
    cluster.run_for(5 * SECOND)?;
    cluster.model.registry.lose_effect(writes[0]);
    let reachable = [&HOME.nodes()[..], &NEAR.nodes(), &[FAR.leader]].concat();
    retry_through_recovery(&mut cluster, (&[], paused_at), (HOME.leader, &reachable))?;
    cluster.world.stop_steady_clock(FAR.follower, cluster.world.now() - paused_at);
    cluster.world.resume(FAR.follower);
    cluster.run_for(10 * SECOND)?;
    assert_eq!(data_or_error(fresh(&mut cluster, near)?), "later", "the defect: a part was made twice");
    Ok(())
}

/// The far leader has known of a loss for long, but cannot tell whether the other voters have served without it since.
#[test]
fn the_time_in_which_a_node_was_cut_off_does_not_count_towards_outliving_the_keys() -> Checked {
    let (mut cluster, id) = start_cluster(three_regions())?;
    save(&mut cluster, HOME.follower, put(id, "old"))?;
    cluster.run_for(SECOND)?;
    let (others, nodes) = ([HOME.leader, NEAR.leader], cluster.world.nodes());
    let disks = back_up(&cluster, &others);
    wipe(&mut cluster, &others)?;
    assert_refuses(&mut cluster, id)?;
    cluster.world.isolate(&FAR.nodes());
    restart_with_disks(&mut cluster, disks)?;
    cluster.run_for(370 * SECOND)?;
    wipe(&mut cluster, &others)?;
    cluster.world.reconnect_all();
    assert_refuses(&mut cluster, id)?;
    let copy = find_copy(&cluster, FAR.leader, SHARD, CopyState::Live).expect("the copy is intact");
    assert_eq!(cluster.try_to_recover(SHARD, (FAR.leader, copy), &nodes, false)?, None);
    Ok(())
}

/// Each of three regions has the only voter of its shards, and learners of the others.
fn three_voters_apart() -> Setup {
    Setup::standard(3, Survive::Nothing)
}
