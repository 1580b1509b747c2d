//! The far region's replica lags, so its follower streams from another region, and still asks that replica for misses.

use liana_follower::UnsubscribePolicy;
use liana_model::command::{LinkEdit, ObjectEdit, Operation};
use liana_model::slot::slot_of;
use liana_model::{Id, Key, NodeId};
use liana_protocol::peer::{Health, Message, StreamEvent};
use liana_sim::clients::{Read, ReadQuery, TAG};
use liana_sim::world::Setup;
use liana_sim::{Checked, Cluster, MS, SECOND};

use crate::fixtures::*;

/// Writes "before" to four objects of one slot. The far follower caches only the first.
fn one_slot(setup: Setup) -> Checked<(Cluster, Vec<Id>)> {
    let (mut cluster, first) = start_cluster(setup)?;
    let ids: Vec<_> = cluster.ids_on(SHARD).filter(|&id| slot_of(id) == slot_of(first)).take(4).collect();
    ids.iter().try_for_each(|&id| save(&mut cluster, HOME.follower, put(id, "before")))?;
    cluster.run_for(SECOND)?;
    cluster.read(FAR.follower, get(first))?;
    cluster.world.take_captured();
    Ok((cluster, ids))
}

fn cut_off_the_far_replica(cluster: &mut Cluster) {
    cluster.world.block_packets(&[HOME.leader, NEAR.leader], &[FAR.leader]);
}

/// The senders of the far follower's events of one kind, since the last call.
fn senders_of(cluster: &mut Cluster, is_wanted: fn(&StreamEvent) -> bool) -> Vec<NodeId> {
    let matches =
        |message: &Message| matches!(message, Message::Stream { shard: SHARD, event } if is_wanted(event));
    let messages = cluster.world.take_captured().into_iter();
    messages
        .filter(|(_, to, message)| *to == FAR.follower && matches(message))
        .map(|(from, ..)| from)
        .collect()
}

fn new_sources(cluster: &mut Cluster) -> Vec<NodeId> {
    senders_of(cluster, |event| matches!(event, StreamEvent::Opened { .. }))
}

/// The answer, and whether it came too soon to have left the region.
fn read_far(cluster: &mut Cluster, id: Id) -> Checked<(String, bool)> {
    let began = cluster.world.now();
    let answer = data_or_error(cluster.read(FAR.follower, get(id))?);
    Ok((answer, cluster.world.now() - began <= 10 * MS))
}

#[test]
fn misses_stay_in_the_region_and_show_what_its_replica_lacks() -> Checked {
    in_each_format(|format| {
        let (mut cluster, ids) = one_slot(in_format(format, three_regions()))?;
        cut_off_the_far_replica(&mut cluster);
        // The follower learns of the first change from the replay, and of the second from the stream.
        save(&mut cluster, HOME.follower, put(ids[1], "after"))?;
        cluster.run_for(4 * SECOND)?;
        assert!(new_sources(&mut cluster).last().is_some_and(|&source| source != FAR.leader));
        let delete = Operation::Object { id: ids[2], if_version: None, edit: ObjectEdit::Delete };
        save(&mut cluster, HOME.follower, delete)?;
        cluster.run_for(6 * SECOND)?;

        assert_eq!(read_far(&mut cluster, ids[1])?, ("after".into(), true));
        assert_eq!(read_far(&mut cluster, ids[2])?, ("nil".into(), true));
        assert_eq!(read_far(&mut cluster, ids[3])?, ("before".into(), true));

        // The source's fill has been cached meanwhile, and is kept up to date after the return.
        cluster.run_for(SECOND)?;
        cluster.world.heal()?;
        cluster.run_for(5 * SECOND)?;
        assert_eq!(new_sources(&mut cluster), [FAR.leader]);
        save(&mut cluster, HOME.follower, put(ids[3], "after"))?;
        cluster.run_for(SECOND)?;
        assert_eq!(read_far(&mut cluster, ids[3])?, ("after".into(), true));
        cluster.audit()
    })
}

#[test]
fn a_lists_answer_is_brought_up_to_date_in_the_region() -> Checked {
    let (mut cluster, ids) = one_slot(three_regions())?;
    let edit_each = |cluster: &mut Cluster, id2, is_add| {
        let edit = |id1| {
            if is_add {
                LinkEdit::Add { time: Some(id2), data: format!("{id1} {id2}").into() }
            } else {
                LinkEdit::Delete
            }
        };
        ids.iter().try_for_each(|&id1| {
            save(cluster, HOME.follower, Operation::Link { id1, kind: TAG, id2, edit: edit(id1) })
        })
    };
    (1..6).try_for_each(|id2| edit_each(&mut cluster, id2, true))?;
    cluster.run_for(SECOND)?;
    cut_off_the_far_replica(&mut cluster);
    [(5, false), (4, false), (9, true)]
        .into_iter()
        .try_for_each(|(id2, is_add)| edit_each(&mut cluster, id2, is_add))?;
    cluster.run_for(6 * SECOND)?;

    let queries = [
        ReadQuery::Count,
        ReadQuery::Range { offset: 1, limit: 2 },
        ReadQuery::TimeRange { high: 8, low: 0, limit: 2 },
        ReadQuery::Links(vec![3, 4, 9]),
    ];
    for (&id, query) in ids.iter().zip(queries) {
        let read = Read { items: vec![(Key::list(id, TAG.id), query)], ..get(id) };
        let expected = cluster.read(HOME.follower, read.clone())?;
        let began = cluster.world.now();
        assert_eq!(cluster.read(FAR.follower, read)?, expected);
        assert!(cluster.world.now() - began <= 10 * MS);
    }
    Ok(())
}

#[test]
fn a_miss_leaves_the_region_once_its_items_changes_have_been_forgotten() -> Checked {
    let (mut cluster, ids) = one_slot(three_regions())?;
    cut_off_the_far_replica(&mut cluster);
    cluster.run_for(4 * SECOND)?;
    save(&mut cluster, HOME.follower, put(ids[1], "after"))?;
    (0..5).try_for_each(|round| {
        save(&mut cluster, HOME.follower, put(ids[2], round.to_string().repeat(60_000)))
    })?;
    cluster.run_for(6 * SECOND)?;
    assert_eq!(read_far(&mut cluster, ids[1])?, ("after".into(), false));
    Ok(())
}

#[test]
fn a_slot_whose_changes_are_no_longer_sent_is_not_taken_for_unchanged() -> Checked {
    let unsubscribe_policy = UnsubscribePolicy { items_per_slot: 0, grace: 0, few_followers: 0 };
    let (mut cluster, ids) = one_slot(Setup { unsubscribe_policy, ..three_regions() })?;
    cut_off_the_far_replica(&mut cluster);
    cluster.run_for(4 * SECOND)?;
    (0..4).try_for_each(|round| save(&mut cluster, HOME.follower, put(ids[1], round)))?;
    cluster.run_for(SECOND)?;
    assert!(
        !senders_of(&mut cluster, |event| matches!(event, StreamEvent::SubscriptionDropped(_))).is_empty()
    );

    save(&mut cluster, HOME.follower, put(ids[2], "after"))?;
    cluster.run_for(6 * SECOND)?;
    assert_eq!(read_far(&mut cluster, ids[2])?.0, "after");
    Ok(())
}

/// For ten seconds, delays what the home and far leaders send each other, while an object keeps changing. The delay grows
/// gradually, so no connection falls silent.
fn delay(cluster: &mut Cluster, to_far_ms: u64, from_far_ms: u64, id: Id) -> Checked {
    for step in 0..200 {
        cluster.world.delay_next_packet(HOME.leader, FAR.leader, to_far_ms.min(50 * step) * MS);
        cluster.world.delay_next_packet(FAR.leader, HOME.leader, from_far_ms.min(50 * step) * MS);
        if step % 2 == 0 {
            let write = cluster.model.registry.register(put(id, step), false).expect("the write is new");
            let client = cluster.connect(HOME.follower);
            cluster.send_write(client, write, None);
        }
        cluster.run_for(50 * MS)?;
    }
    Ok(())
}

#[test]
fn a_follower_stays_with_a_replica_that_keeps_pace_although_its_responses_are_late() -> Checked {
    let (mut cluster, ids) = one_slot(three_regions())?;
    delay(&mut cluster, 600, 2200, ids[0])?;
    assert_eq!(cluster.health(FAR.leader, SHARD), Some(Health::Behind));
    assert!(new_sources(&mut cluster).is_empty());
    assert!(read_far(&mut cluster, ids[0])?.1);
    Ok(())
}

#[test]
fn a_follower_leaves_a_replica_that_advances_but_stays_far_behind() -> Checked {
    let (mut cluster, ids) = one_slot(three_regions())?;
    delay(&mut cluster, 4000, 0, ids[0])?;
    assert!(new_sources(&mut cluster).last().is_some_and(|&source| source != FAR.leader));
    Ok(())
}
