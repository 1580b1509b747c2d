//! A salvaged copy is never rebuilt from its log, so it keeps all that its rows have.

use std::sync::Arc;

use liana_model::cluster::{ClusterSpec, Survive};
use liana_model::command::{LinkEdit, ObjectEdit, Operation};
use liana_model::purge::PurgeTarget;
use liana_model::recovery::{CopyState, UnappliedWrite, Unreadable};
use liana_model::{Id, Key};
use liana_sim::clients::{LIKED_BY, LIKES, Read};
use liana_sim::world::{BadBlock, Setup};
use liana_sim::{Checked, Cluster, SECOND};
use liana_store::engine::{Batch, CopyPrefix, Engine, RawKey, Read as _, Space};

use crate::damage_fixtures::*;
use crate::fixtures::*;

fn row(space: Space, key: &RawKey) -> BadBlock {
    BadBlock::between(space, key, key)
}

fn salvage_and_recover(cluster: &mut Cluster, missing: &[BadBlock]) -> Checked<Vec<UnappliedWrite>> {
    cluster.world.lose_manifest(HOME.leader, missing);
    cluster.world.start(HOME.leader)?;
    cluster.run_for(5 * SECOND)?;
    let nodes = cluster.world.nodes();
    let mut listed = Vec::new();
    for shard in cluster.lost_shards(&nodes) {
        let copies = cluster.world.copies(HOME.leader, shard)?;
        let copy = copies
            .iter()
            .filter(|it| it.state == CopyState::Damaged)
            .max_by_key(|it| it.position.version)
            .expect("the story has set that up");
        listed.extend(cluster.recover(shard, (HOME.leader, copy.number), &nodes)?);
    }
    cluster.await_healthy().map(|()| listed)
}

pub fn bring_back(cluster: &mut Cluster, space: Space, key: RawKey, value: impl AsRef<[u8]>) {
    let mut batch = Batch::default();
    batch.values.insert((space, key), Some(value.as_ref().to_vec().into()));
    cluster.world.disk(HOME.leader).write(Arc::new(batch)).expect("the story has set that up");
    cluster.world.disk(HOME.leader).sync(usize::MAX);
}

#[test]
fn an_entry_of_an_earlier_history_does_not_make_a_salvaged_log_complete() -> Checked {
    let (mut cluster, id) = start_cluster(single_server())?;
    save(&mut cluster, HOME.follower, put(id, "kept"))?;
    cluster.run_for(SECOND)?;
    let prefix = cluster
        .world
        .store(HOME.leader)
        .expect("the story has set that up")
        .replica(SHARD)
        .expect("the story has set that up")
        .prefix();
    let first = cluster
        .world
        .disk(HOME.leader)
        .get(Space::Log, &prefix.log_entry(1))
        .expect("the story has set that up")
        .expect("the story has set that up");
    salvage_and_recover(
        &mut cluster,
        &[row(Space::Graph, &prefix.applied_state()), row(Space::Log, &prefix.log_entry(2))],
    )?;
    assert_eq!(data_or_error(cluster.read(HOME.follower, get_fresh(id))?), "kept", "first");
    cluster.run_for(SECOND)?;
    cluster.world.kill(HOME.leader);
    bring_back(&mut cluster, Space::Log, prefix.log_entry(1), first);
    salvage_and_recover(&mut cluster, &[])?;
    assert_eq!(data_or_error(cluster.read(HOME.follower, get_fresh(id))?), "kept", "second");
    Ok(())
}

#[test]
fn a_replay_does_not_undo_a_deletion_that_a_salvaged_log_lacks() -> Checked {
    let (mut cluster, id) = start_cluster(single_server())?;
    save(&mut cluster, HOME.follower, put(id, "deleted"))?;
    cluster.run_for(SECOND)?;
    let replica = cluster
        .world
        .store(HOME.leader)
        .expect("the story has set that up")
        .replica(SHARD)
        .expect("the story has set that up");
    let (prefix, applied) = (replica.prefix(), replica.applied().index);
    let old = cluster
        .world
        .disk(HOME.leader)
        .get(Space::Log, &prefix.second_position())
        .expect("the story has set that up")
        .expect("the story has set that up");
    save(&mut cluster, HOME.follower, Operation::Object { id, if_version: None, edit: ObjectEdit::Delete })?;
    cluster.run_for(SECOND)?;
    cluster.world.kill(HOME.leader);
    bring_back(&mut cluster, Space::Log, prefix.second_position(), old);
    let tail =
        BadBlock::between(Space::Log, &prefix.log_entry(applied + 1), &prefix.log_entry(applied + 1000));
    salvage_and_recover(&mut cluster, &[row(Space::Graph, &prefix.applied_state()), tail])?;
    assert_ne!(data_or_error(cluster.read(HOME.follower, get_fresh(id))?), "deleted");
    Ok(())
}

fn replica_prefix(cluster: &Cluster) -> CopyPrefix {
    let replica = cluster.world.store(HOME.leader).and_then(|store| store.replica(SHARD));
    replica.expect("the leader has the shard").prefix()
}

fn stored(cluster: &Cluster, space: Space, key: &RawKey) -> Vec<u8> {
    let row = cluster.world.disk(HOME.leader).get(space, key).expect("the row can be read");
    row.expect("the row has been written").to_vec()
}

fn object_row(cluster: &Cluster, id: Id) -> RawKey {
    let key = [&id.to_be_bytes()[..], &[0, 0]].concat();
    let rows = rows(cluster, HOME.leader, SHARD, Space::Graph);
    rows.into_iter().find(|row| row[4..] == key).expect("the object was written")
}

#[test]
fn a_copy_that_cannot_be_replayed_is_listed_with_its_second_position() -> Checked {
    let (mut cluster, id) = start_cluster(without_log_tail(single_server()))?;
    save(&mut cluster, HOME.follower, put(id, "kept"))?;
    cluster.run_for(SECOND)?;
    let before = cluster.world.copies(HOME.leader, SHARD)?.remove(0).position;
    let progress = replica_prefix(&cluster).applied_state();
    flip_bit(&mut cluster, HOME.leader, Space::Graph, &progress);
    assert_refuses(&mut cluster, id)?;

    let copy = cluster.world.copies(HOME.leader, SHARD)?.remove(1);
    assert_eq!(copy.unreadable, [Unreadable::Bookkeeping, Unreadable::Log]);
    assert!(copy.position.version >= before.version && copy.last_entry >= before.entry, "{copy:?}");
    recover_all(&mut cluster, HOME.leader, CopyState::Damaged)?;
    assert_eq!(data_or_error(cluster.read(HOME.follower, get_fresh(id))?), "kept");
    Ok(())
}

#[test]
fn a_copy_without_a_readable_row_is_credited_with_none_of_its_damaged_log() -> Checked {
    let (mut cluster, id) = start_cluster(single_server())?;
    save(&mut cluster, HOME.follower, put(id, "lost"))?;
    cluster.run_for(SECOND)?;
    let before = cluster.world.copies(HOME.leader, SHARD)?.remove(0).position;
    let prefix = replica_prefix(&cluster);
    cluster.world.damage(HOME.leader, BadBlock { space: Space::Graph, range: prefix.all() });
    flip_bit(&mut cluster, HOME.leader, Space::Log, &prefix.log_entry(2));
    assert_refuses(&mut cluster, id)?;

    let copy = cluster.world.copies(HOME.leader, SHARD)?.remove(1);
    assert!(copy.position.version >= before.version, "{copy:?}");
    assert_eq!(copy.last_entry.index, 0);
    Ok(())
}

#[test]
fn a_salvaged_copy_keeps_the_rows_that_are_ahead_of_its_position_and_lists_its_whole_log() -> Checked {
    let (mut cluster, id) = start_cluster(single_server())?;
    let other = cluster.ids_on(SHARD).nth(1).expect("ids do not run out");
    save(&mut cluster, HOME.follower, put(id, "in a lost table"))?;
    cluster.run_for(SECOND)?;
    let progress = replica_prefix(&cluster).applied_state();
    let stale = stored(&cluster, Space::Graph, &progress);
    save(&mut cluster, HOME.follower, put(other, "later"))?;
    cluster.run_for(SECOND)?;
    let lost = row(Space::Graph, &object_row(&cluster, id));
    cluster.world.kill(HOME.leader);
    bring_back(&mut cluster, Space::Graph, progress, stale);
    let listed = salvage_and_recover(&mut cluster, &[lost])?;
    let is_lost_write = |write: &UnappliedWrite| match write {
        UnappliedWrite::Logged { command, .. } => {
            command.as_write().is_some_and(|it| it.operation == put(id, "in a lost table"))
        }
        UnappliedWrite::Skipped { .. } => false,
    };
    assert!(listed.iter().any(is_lost_write));
    assert_eq!(data_or_error(cluster.read(HOME.follower, get_fresh(id))?), "nil");
    assert_eq!(data_or_error(cluster.read(HOME.follower, get_fresh(other))?), "later");
    Ok(())
}

#[test]
fn the_log_of_a_recovered_shard_is_not_replayed_although_its_header_is_lost() -> Checked {
    let (mut cluster, id) = start_cluster(single_server())?;
    save(&mut cluster, HOME.follower, put(id, "kept"))?;
    cluster.run_for(SECOND)?;
    let prefix = replica_prefix(&cluster);
    let first = stored(&cluster, Space::Log, &prefix.log_entry(1));
    let lost = [row(Space::Graph, &prefix.applied_state()), row(Space::Log, &prefix.log_entry(2))];
    salvage_and_recover(&mut cluster, &lost)?;
    cluster.run_for(SECOND)?;
    let header = rows(&cluster, HOME.leader, SHARD, Space::Log).remove(0);
    cluster.world.kill(HOME.leader);
    bring_back(&mut cluster, Space::Log, prefix.log_entry(1), first);
    salvage_and_recover(&mut cluster, &[row(Space::Log, &header)])?;
    assert_eq!(data_or_error(cluster.read(HOME.follower, get_fresh(id))?), "kept");
    Ok(())
}

#[test]
fn a_salvaged_copy_without_its_cursors_skips_and_lists_what_other_shards_still_hold_for_it() -> Checked {
    const CURSOR_TABLE: u8 = 4;
    let mut setup = single_server();
    setup.spec.shards = 2;
    let (mut cluster, id) = start_cluster(setup)?;
    let is_ordered_elsewhere =
        |&id2: &Id| cluster.world.topology().shards_for_link(id, LIKES, id2).0 != SHARD;
    let id2 = (1..100).find(is_ordered_elsewhere).expect("each shard orders some links");
    let edit = LinkEdit::Add { time: Some(1), data: "liked".into() };
    save(&mut cluster, HOME.follower, Operation::Link { id1: id, kind: LIKES, id2, edit })?;
    let graph = rows(&cluster, HOME.leader, SHARD, Space::Graph);
    let cursors =
        Vec::from_iter(graph.iter().filter(|key| key[3] == CURSOR_TABLE).map(|key| row(Space::Graph, key)));
    cluster.world.kill(HOME.leader);
    cluster.world.disk(HOME.leader).sync(usize::MAX);

    let listed = salvage_and_recover(&mut cluster, &cursors)?;
    assert!(listed.iter().any(|write| matches!(write, UnappliedWrite::Skipped { to: SHARD, .. })));
    cluster.run_for(5 * SECOND)?;
    let replica = cluster.world.store(HOME.leader).and_then(|store| store.replica(SHARD));
    assert_eq!(replica.expect("the leader has the shard").feed_info().length, 0, "a row was applied twice");
    Ok(())
}

/// One link is added again after the backlog has been listed, as it may be while a recovery outlives its keys.
#[test]
fn a_purge_whose_deletes_a_recovery_has_skipped_leaves_no_side_but_of_a_link_that_is_added_again() -> Checked
{
    in_each_format(|format| {
        let spec = ClusterSpec { format, shards: 4, ..ClusterSpec::uniform(1, 2, 1, Survive::Nothing) };
        let (mut cluster, person) = start_cluster(Setup { spec, ..single_server() })?;
        let (config, follower) = (cluster.world.topology().clone(), 2);
        let lost = (1..4).find(|&it| config.group(it).voters != config.group(SHARD).voters).unwrap();
        let leader = config.group(lost).voters[0];
        let is_ordered_here = |&fan: &Id| config.shards_for_link(person, LIKES, fan).0 == SHARD;
        let fans = Vec::from_iter(cluster.ids_on(lost).filter(is_ordered_here).take(5));
        let like = |id2, time| Operation::Link {
            id1: person,
            kind: LIKES,
            id2,
            edit: LinkEdit::Add { time: Some(time), data: format!("{id2} {time}").into() },
        };
        fans.iter().try_for_each(|&fan| save(&mut cluster, follower, like(fan, 1)))?;
        cluster.run_for(5 * SECOND)?;

        cluster.clients.allow_failures();
        cluster.world.lose_manifest(leader, &[]);
        save(&mut cluster, follower, Operation::Purge(PurgeTarget { id: person, kind: None }))?;
        cluster.world.start(leader)?;
        cluster.run_for(5 * SECOND)?;
        let nodes = cluster.world.nodes();
        // The recovered shard's requests arrive only after the new link has been saved on this side.
        cluster.world.block_packets(&[leader], &config.group(SHARD).voters);
        cluster.world.waive_outsiders();
        for shard in cluster.lost_shards(&nodes) {
            let copy = find_copy(&cluster, leader, shard, CopyState::Damaged).unwrap();
            cluster.recover(shard, (leader, copy), &nodes)?;
        }
        cluster.run_for(3 * SECOND)?;
        assert_eq!(cluster.write(follower, like(fans[0], 2))?.code(), Some("UNKNOWN"));
        cluster.world.heal()?;
        cluster.run_for(10 * SECOND)?;

        for &fan in &fans {
            let read = Read { options: get_fresh(fan).options, ..Read::whole(Key::list(fan, LIKED_BY.id)) };
            assert_eq!(cluster.read(follower, read)?.parts()[2].parts().len(), usize::from(fan == fans[0]));
        }
        cluster.audit()
    })
}
