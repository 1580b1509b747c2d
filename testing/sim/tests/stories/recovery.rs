//! An operator recovers a lost shard from one of its copies, and the new history keeps all that the copy
//! held.

use std::collections::BTreeSet;

use liana_model::catalog::LinkType;
use liana_model::command::{LinkEdit, Operation};
use liana_model::format::Format;
use liana_model::recovery::{CopyNumber, CopyState};
use liana_model::{Id, Key, ShardId};
use liana_sim::clients::{FRIEND, Options, Read, Reply, TAG};
use liana_sim::world::Latencies;
use liana_sim::world::{BadBlock, World};
use liana_sim::{Checked, Cluster, MS, SECOND};
use liana_store::engine::{Read as _, Space, keys_of_inventory, keys_of_replica};

use crate::damage_fixtures::*;
use crate::fixtures::*;

fn link(id1: Id, kind: LinkType, id2: Id, data: impl ToString) -> Operation {
    Operation::Link { id1, kind, id2, edit: LinkEdit::Add { time: Some(id2), data: data.to_string().into() } }
}

/// Returns the new object's id.
fn add(cluster: &mut Cluster) -> Checked<Id> {
    let operation = Operation::Add { kind: "user".into(), data: cluster.world.now().to_string().into() };
    match cluster.write(HOME.follower, operation)?.parts() {
        [Reply::Integer(id), ..] => Ok(*id),
        other => panic!("{other:?}"),
    }
}

#[test]
fn the_copy_on_a_learner_replaces_a_lost_voter_and_a_token_for_a_lost_write_still_works() -> Checked {
    let (mut cluster, id) = start_cluster(voter_and_learner())?;
    save(&mut cluster, HOME.follower, put(id, "on the learner"))?;
    cluster.run_for(SECOND)?;
    cluster.world.block_packets(&[HOME.leader], &NEAR.nodes());
    let write = cluster.model.registry.register(put(id, "lost"), false).expect("the write is new");
    cluster.call(HOME.follower, |cluster, client| cluster.send_write(client, write, Some(0)))?;
    cluster.run_for(5 * SECOND)?;

    wipe(&mut cluster, &[HOME.leader])?;
    cluster.world.reconnect_all();
    assert_refuses(&mut cluster, id)?;
    recover_all(&mut cluster, NEAR.leader, CopyState::Live)?;

    let with_token = Read { options: Options { session: Some(0), ..Options::default() }, ..get(id) };
    assert_eq!(data_or_error(cluster.read(HOME.follower, with_token)?), "on the learner");
    save(&mut cluster, HOME.follower, put(id, "in the new history"))
}

/// No survivor has seen the lost write, so the new history starts ten minutes below its version.
#[test]
fn a_token_for_a_lost_write_works_even_if_a_fast_clock_gave_its_version() -> Checked {
    let (mut cluster, id) = start_cluster(single_server())?;
    save(&mut cluster, HOME.follower, put(id, "saved"))?;
    let old_disk = cluster.world.back_up(HOME.leader);
    set_all_clocks(&mut cluster, 600 * SECOND as i64)?;
    let write = cluster.model.registry.register(put(id, "lost"), false).expect("the write is new");
    cluster.call(HOME.follower, |cluster, client| cluster.send_write(client, write, Some(0)))?;

    set_all_clocks(&mut cluster, 0)?;
    cluster.world.lose_writes(HOME.leader, old_disk);
    cluster.world.start(HOME.leader)?;
    restart_followers(&mut cluster)?;
    assert_refuses(&mut cluster, id)?;
    recover_all(&mut cluster, HOME.leader, CopyState::Rebuilding)?;

    let with_token = Read { options: Options { session: Some(0), ..Options::default() }, ..get(id) };
    assert_eq!(data_or_error(cluster.read(HOME.follower, with_token)?), "saved");
    Ok(())
}

fn listed_copies(cluster: &Cluster) -> BTreeSet<CopyNumber> {
    let copies = cluster.world.copies(FAR.leader, SHARD).expect("a node can list its copies");
    copies.iter().map(|copy| copy.number).collect()
}

/// A copy that has rows on the far leader's disk, and that the leader does not list.
fn unlisted_copy(cluster: &Cluster) -> Option<CopyNumber> {
    let (keys, mut with_rows) = (keys_of_replica(SHARD), BTreeSet::new());
    // In a key, the copy's number follows the shard's.
    let mut note_copy = |key: &[u8], _: &[u8]| {
        with_rows.insert(key[size_of::<ShardId>()]);
        true
    };
    let disk = cluster.world.disk(FAR.leader);
    disk.scan(Space::Graph, &keys.start[..]..&keys.end[..], &mut note_copy).expect("the disk is intact");
    with_rows.difference(&listed_copies(cluster)).next().copied()
}

/// A node that loses its manifest treats every copy prefix that has any row as a copy.
#[test]
fn half_a_snapshot_from_before_a_recovery_does_not_come_back_as_a_copy() -> Checked {
    for chosen in [NEAR.leader, FAR.leader] {
        let mut setup = three_regions();
        let store = &mut setup.leader.store;
        store.log_entries = 20;
        store.snapshot_chunk_bytes = 256;
        store.snapshot_table_bytes = 256;
        store.snapshot_bytes_per_second = 5000;
        let (mut cluster, id) = start_cluster(setup)?;
        cluster.world.kill(FAR.leader);
        for (round, id) in cluster.ids_on(SHARD).take(40).enumerate() {
            save(&mut cluster, HOME.follower, put(id, format!("{round:500}")))?;
        }
        cluster.world.start(FAR.leader)?;
        cluster.run_for(3 * SECOND)?;

        flip_bit_in_object(&mut cluster, HOME.leader, id);
        flip_bit_in_object(&mut cluster, NEAR.leader, id);
        assert_refuses(&mut cluster, id)?;
        let state = if chosen == FAR.leader { CopyState::Live } else { CopyState::Damaged };
        let copy = find_copy(&cluster, chosen, SHARD, state).expect("the node has that copy");
        let half_snapshot = unlisted_copy(&cluster).expect("half a snapshot has arrived");
        cluster.recover(SHARD, (chosen, copy), &VOTERS)?;
        // A status may bring the new history first, but the new copy has no row until it has saved the primary's term.
        let history = |cluster: &Cluster| {
            let replica = cluster.world.store(FAR.leader)?.replica(SHARD)?;
            replica.primary().map(|_| replica.history())
        };
        assert!(cluster.run_until(SECOND, |cluster| history(cluster) > Some(World::FIRST_HISTORY))?);
        cluster.run_for(10 * MS)?;
        let listed = listed_copies(&cluster);
        assert_eq!(unlisted_copy(&cluster), None, "copy {half_snapshot}, after a recovery from {chosen}");

        cluster.world.lose_manifest(FAR.leader, &[]);
        cluster.world.start(FAR.leader)?;
        let copies = cluster.world.copies(FAR.leader, SHARD)?;
        let found = copies.iter().filter(|copy| copy.state != CopyState::Rebuilding).map(|copy| copy.number);
        assert_eq!(found.collect::<BTreeSet<_>>(), listed, "after a recovery from {chosen}");
    }
    Ok(())
}

/// The remaining voter has the write in its log, but was never told that the write was committed.
#[test]
fn a_recovery_keeps_an_acknowledged_write_that_the_copy_had_not_applied() -> Checked {
    let (mut cluster, id) = start_cluster(three_regions())?;
    // The primary would otherwise announce its sync along with the entry.
    cluster.world.set_latencies(HOME.leader, Latencies { sync: 40 * MS, ..three_regions().latencies });
    let write = cluster.model.registry.register(put(id, "acknowledged"), false).expect("the write is new");
    let client = cluster.connect(HOME.follower);
    let command_id = cluster.send_write(client, write, None);
    cluster.keep_reply(command_id);
    cluster.run_for(30 * MS)?;
    cluster.world.block_packets(&[HOME.leader], &[NEAR.leader, FAR.leader]);
    assert_eq!(cluster.reply(command_id)?.code(), None);

    wipe(&mut cluster, &[HOME.leader, FAR.leader])?;
    cluster.run_for(5 * SECOND)?;
    cluster.world.reconnect_all();
    assert_refuses(&mut cluster, id)?;
    assert!(cluster.world.copies(NEAR.leader, SHARD)?[0].unapplied > 0);
    recover_all(&mut cluster, NEAR.leader, CopyState::Live)?;
    assert_eq!(data_or_error(cluster.read(HOME.follower, get(id))?), "acknowledged");
    Ok(())
}

#[test]
fn a_single_server_loses_only_the_unreadable_link_and_counts_the_list_again() -> Checked {
    let (mut cluster, id) = start_cluster(without_log_tail(single_server()))?;
    (1..=100).try_for_each(|id2| save(&mut cluster, HOME.follower, link(id, TAG, id2, id2)))?;

    // The rows end with the list's 100 links, and then their 100 times.
    let rows = rows(&cluster, HOME.leader, SHARD, Space::Graph);
    flip_bit(&mut cluster, HOME.leader, Space::Graph, &rows[rows.len() - 110]);
    assert_refuses(&mut cluster, id)?;
    recover_all(&mut cluster, HOME.leader, CopyState::Damaged)?;

    let list = cluster.read(HOME.follower, Read::whole(Key::list(id, TAG.id)))?;
    assert_eq!((&list.parts()[1], list.parts()[2].parts().len()), (&Reply::Integer(99), 99));
    Ok(())
}

/// If the log were applied again, the check in `Cluster::recover` would find the object twice, under two ids.
#[test]
fn a_copy_that_no_longer_knows_its_progress_does_not_apply_its_log_again() -> Checked {
    let mut cluster = Cluster::ready(single_server())?;
    let id = add(&mut cluster)?;
    let shard = cluster.world.topology().shard_of(id);
    let progress = rows(&cluster, HOME.leader, shard, Space::Graph).remove(0);

    flip_bit(&mut cluster, HOME.leader, Space::Graph, &progress);
    assert_refuses(&mut cluster, id)?;
    recover_all(&mut cluster, HOME.leader, CopyState::Damaged)?;
    assert_ne!(data_or_error(cluster.read(HOME.follower, get(id))?), "nil");
    Ok(())
}

/// A log that is damaged too cannot be replayed in place of the copy's rows.
#[test]
fn a_copy_that_no_longer_knows_its_progress_does_not_apply_the_start_of_a_damaged_log_again() -> Checked {
    let mut cluster = Cluster::ready(single_server())?;
    let id = add(&mut cluster)?;
    let shard = cluster.world.topology().shard_of(id);
    save(&mut cluster, HOME.follower, put(id, "later"))?;
    let progress = rows(&cluster, HOME.leader, shard, Space::Graph).remove(0);
    let last_entry = rows(&cluster, HOME.leader, shard, Space::Log).pop().expect("the log has entries");

    flip_bit(&mut cluster, HOME.leader, Space::Graph, &progress);
    flip_bit(&mut cluster, HOME.leader, Space::Log, &last_entry);
    assert_refuses(&mut cluster, id)?;
    recover_all(&mut cluster, HOME.leader, CopyState::Damaged)?;
    assert_eq!(data_or_error(cluster.read(HOME.follower, get(id))?), "later");
    Ok(())
}

#[test]
fn new_versions_are_above_the_surviving_items_even_if_only_those_items_remember_them() -> Checked {
    let (mut cluster, id) = start_cluster(single_server())?;
    save(&mut cluster, HOME.follower, put(id, "old"))?;
    let old_version = cluster.model.items.latest(Key::object(id)).version;
    let progress = rows(&cluster, HOME.leader, SHARD, Space::Graph).remove(0);

    set_all_clocks(&mut cluster, -600 * SECOND as i64)?;
    flip_bit(&mut cluster, HOME.leader, Space::Graph, &progress);
    restart_followers(&mut cluster)?;
    assert_refuses(&mut cluster, id)?;
    recover_all(&mut cluster, HOME.leader, CopyState::Damaged)?;
    save(&mut cluster, HOME.follower, put(id, "new"))?;
    assert!(cluster.model.items.latest(Key::object(id)).version > old_version);
    Ok(())
}

#[test]
fn damage_to_the_inventory_that_nobody_has_found_does_not_stop_a_recovery() -> Checked {
    let (mut cluster, id) = start_cluster(voter_and_learner())?;
    wipe(&mut cluster, &[HOME.leader])?;
    assert_refuses(&mut cluster, id)?;

    cluster.world.damage(NEAR.leader, BadBlock { space: Space::Log, range: keys_of_inventory(SHARD) });
    recover_all(&mut cluster, NEAR.leader, CopyState::Live)
}

#[test]
fn two_recoveries_from_the_same_old_disk_do_not_hand_out_the_same_ids() -> Checked {
    let mut cluster = Cluster::ready(single_server())?;
    let mut old_disk = cluster.world.back_up(HOME.leader);
    let mut ids = Vec::new();
    for round in 0..3 {
        cluster.world.lose_writes(HOME.leader, old_disk.after_power_cut());
        cluster.world.start(HOME.leader)?;
        cluster.run_for(5 * SECOND)?;
        recover_all(&mut cluster, HOME.leader, CopyState::Rebuilding)?;
        if round == 0 {
            old_disk = cluster.world.back_up(HOME.leader);
        }
        (0..8).try_for_each(|_| add(&mut cluster).map(|id| ids.push(id)))?;
    }
    assert_eq!(ids.iter().collect::<BTreeSet<_>>().len(), ids.len());
    Ok(())
}

/// Each write is acknowledged only once the model has seen its inverse saved.
#[test]
fn inverse_writes_arrive_in_both_directions_after_a_shard_has_lost_some() -> Checked {
    let (mut cluster, id) = start_cluster(three_regions())?;
    let friends: Vec<_> = cluster.ids_on(SHARD + 1).take(8).collect();
    let befriend = |cluster: &mut Cluster, round: &str| {
        friends
            .iter()
            .try_for_each(|&it| save(cluster, HOME.follower, link(id, FRIEND, it, format!("{round} {it}"))))
    };
    save(&mut cluster, HOME.follower, put(id, "saved"))?;
    cluster.run_for(SECOND)?;
    cluster.world.kill(FAR.leader);
    cluster.run_for(5 * SECOND)?;
    befriend(&mut cluster, "lost")?;

    flip_bit_in_object(&mut cluster, HOME.leader, id);
    flip_bit_in_object(&mut cluster, NEAR.leader, id);
    cluster.world.start(FAR.leader)?;
    assert_refuses(&mut cluster, id)?;
    recover_all(&mut cluster, FAR.leader, CopyState::Live)?;
    assert!(cluster.model.items.latest(Key::list(id, FRIEND.id)).links().is_empty());

    befriend(&mut cluster, "new")?;
    cluster.run_for(SECOND)?;
    cluster.audit()
}

#[test]
fn a_follower_that_is_paused_throughout_a_recovery_does_not_keep_its_cache() -> Checked {
    let (mut cluster, id) = start_cluster(without_log_tail(three_regions()))?;
    save(&mut cluster, HOME.follower, put(id, "unreadable"))?;
    assert_eq!(data_or_error(cluster.read(FAR.follower, get_fresh(id))?), "unreadable");
    cluster.run_for(SECOND)?;
    cluster.world.pause(FAR.follower);

    VOTERS.into_iter().for_each(|node| flip_bit_in_object(&mut cluster, node, id));
    cluster.run_for(5 * SECOND)?;
    let copy = find_copy(&cluster, HOME.leader, SHARD, CopyState::Damaged).expect("the copy was quarantined");
    cluster.recover(SHARD, (HOME.leader, copy), &VOTERS)?;
    cluster.run_for(5 * SECOND)?;

    cluster.world.resume(FAR.follower);
    cluster.run_for(5 * SECOND)?;
    assert_eq!(data_or_error(cluster.read(FAR.follower, get(id))?), "nil");
    Ok(())
}

/// On that disk the chosen node is still the only voter, so it could elect itself and commit over the group's writes.
#[test]
fn a_disk_from_the_middle_of_a_recovery_does_not_start_the_history_again() -> Checked {
    let (mut cluster, id) = start_cluster(three_regions())?;
    save(&mut cluster, HOME.follower, put(id, "unreadable"))?;
    cluster.run_for(SECOND)?;
    flip_bit_in_object(&mut cluster, NEAR.leader, id);
    flip_bit_in_object(&mut cluster, FAR.leader, id);
    assert_refuses(&mut cluster, id)?;

    let copy = find_copy(&cluster, HOME.leader, SHARD, CopyState::Live).expect("the copy is intact");
    cluster.recover(SHARD, (HOME.leader, copy), &VOTERS)?;
    cluster.run_for(10 * MS)?;
    let old_disk = back_up(&cluster, &[HOME.leader]);
    cluster.run_for(5 * SECOND)?;
    save(&mut cluster, HOME.follower, put(id, "in the new history"))?;

    cluster.world.isolate(&[HOME.leader]);
    restart_with_disks(&mut cluster, old_disk)?;
    cluster.run_for(5 * SECOND)?;
    cluster.world.reconnect_all();
    cluster.await_healthy()?;
    assert_eq!(data_or_error(cluster.read(HOME.follower, get_fresh(id))?), "in the new history");
    cluster.audit()
}

#[test]
fn a_late_order_does_not_supersede_a_recovery_that_has_acknowledged_writes() -> Checked {
    in_each_format(give_late_order)
}

/// Two operators have listed the same copies, and chosen different ones. The far leader is cut off before it hears of the
/// first recovery. The slower operator's order knows no more than that leader does.
fn give_late_order(format: Format) -> Checked {
    let (mut cluster, id) = start_cluster(in_format(format, three_regions()))?;
    save(&mut cluster, HOME.follower, put(id, "old"))?;
    cluster.run_for(SECOND)?;
    VOTERS.into_iter().for_each(|node| flip_bit_in_object(&mut cluster, node, id));
    assert_refuses(&mut cluster, id)?;
    let [first, second] = [HOME.leader, FAR.leader]
        .map(|node| (node, find_copy(&cluster, node, SHARD, CopyState::Damaged).expect("it is kept")));

    cluster.world.isolate(&FAR.nodes());
    cluster.recover(SHARD, first, &cluster.world.nodes())?;
    cluster.run_for(10 * SECOND)?;
    save(&mut cluster, HOME.follower, put(id, "new"))?;
    cluster.recover(SHARD, second, &FAR.nodes())?;
    cluster.world.reconnect_all();
    cluster.run_for(10 * SECOND)?;
    let data = data_or_error(cluster.read(HOME.follower, get_fresh(id))?);
    assert_ne!(data, "old", "the defect: an acknowledged write is gone");
    Ok(())
}
