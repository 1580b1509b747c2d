//! `LINK.CLEAR` and `OBJ.PURGE`. Every reply and every replica is also checked against the model.

use liana_model::catalog::LinkType;
use liana_model::cluster::Survive;
use liana_model::command::{LinkEdit, Operation};
use liana_model::purge::PurgeTarget;
use liana_model::{Id, Key};
use liana_sim::clients::{FRIEND, LIKED_BY, LIKES, TAG};
use liana_sim::world::Setup;
use liana_sim::{Checked, Cluster, MS, SECOND};

use crate::fixtures::*;

pub fn add(id1: Id, kind: LinkType, id2: Id, note: &str) -> Operation {
    let data = format!("{note} {id1} {} {id2}", kind.id).into();
    Operation::Link { id1, kind, id2, edit: LinkEdit::Add { time: None, data } }
}

fn clear(id: Id, kind: LinkType) -> Operation {
    Operation::Purge(PurgeTarget { id, kind: Some(kind.id) })
}

fn linked_ids(cluster: &Cluster, id: Id, kind: LinkType) -> Vec<Id> {
    cluster.model.items.latest(Key::list(id, kind.id)).links().iter().map(|link| link.id2).collect()
}

/// Sends the writes on one connection without waiting, and then waits for the last reply.
fn pipeline(cluster: &mut Cluster, operations: impl IntoIterator<Item = Operation>) -> Checked {
    let reply = cluster.call(HOME.follower, |cluster, client| {
        let send = |operation| {
            let write = cluster.model.registry.register(operation, false).unwrap();
            cluster.send_write(client, write, None)
        };
        operations.into_iter().map(send).max().unwrap()
    })?;
    assert_eq!(reply.code(), None);
    Ok(())
}

/// A cluster whose purges delete ten links in a tick, and a person with 100 links of each of three types.
pub fn cluster_with_a_person() -> Checked<(Cluster, Id)> {
    let mut setup = three_regions();
    setup.leader.purge_links_per_tick = 10;
    let (mut cluster, person) = start_cluster(setup)?;
    for kind in [LIKES, FRIEND, TAG] {
        pipeline(&mut cluster, (1000..1100).map(|other| add(person, kind, other, "old")))?;
    }
    Ok((cluster, person))
}

#[test]
fn a_purge_is_finished_by_the_next_primary_and_takes_the_inverses_too() -> Checked {
    let (mut cluster, person) = cluster_with_a_person()?;
    save(&mut cluster, HOME.follower, put(person, "name"))?;
    save(&mut cluster, HOME.follower, Operation::Purge(PurgeTarget { id: person, kind: None }))?;
    assert_eq!(data_or_error(cluster.read(FAR.follower, get_fresh(person))?), "nil");
    cluster.run_for(SECOND)?;
    assert!((1..300).contains(&cluster.model.doomed_links()));

    cluster.world.pause(HOME.leader);
    cluster.await_purges()?;
    cluster.run_until(5 * SECOND, |cluster| cluster.model.outboxes_are_empty())?;
    assert!(cluster.model.items.keys().all(|key| cluster.model.items.latest(key).links().is_empty()));

    cluster.world.resume(HOME.leader);
    cluster.run_for(3 * SECOND)?;
    let replica = cluster.world.store(HOME.leader).unwrap().replica(SHARD).unwrap();
    assert!(replica.purges().unfinished.is_empty());
    cluster.audit()
}

#[test]
fn a_small_purge_does_not_wait_for_a_large_one() -> Checked {
    let (mut cluster, person) = cluster_with_a_person()?;
    let neighbour = cluster.ids_on(SHARD).nth(1).unwrap();
    save(&mut cluster, HOME.follower, add(neighbour, TAG, 7, "old"))?;
    pipeline(&mut cluster, [clear(person, TAG), clear(neighbour, TAG)])?;
    cluster.run_for(600 * MS)?;
    assert!(linked_ids(&cluster, neighbour, TAG).is_empty());
    assert!(!linked_ids(&cluster, person, TAG).is_empty());
    Ok(())
}

#[test]
fn a_pipeline_s_links_before_a_clear_go_and_those_after_it_stay() -> Checked {
    let (mut cluster, person) = start_cluster(three_regions())?;
    let before = (1000..1020).map(|other| add(other, LIKED_BY, person, "old"));
    let after = (1010..1030).map(|other| add(person, LIKES, other, "new"));
    pipeline(&mut cluster, before.chain([clear(person, LIKES)]).chain(after))?;
    cluster.await_purges()?;
    cluster.run_for(2 * SECOND)?;
    let mut kept = linked_ids(&cluster, person, LIKES);
    kept.sort_unstable();
    assert_eq!(kept, Vec::from_iter(1010..1030));
    Ok(())
}

/// The add is committed on the shard that orders the link, and the purge's own shard has not heard of it.
#[test]
fn a_link_that_is_added_again_stays_although_its_delete_is_already_on_the_way() -> Checked {
    for delay in (0..600).step_by(40) {
        let (mut cluster, person) = start_cluster(three_regions())?;
        let topology = cluster.world.topology().clone();
        let friend =
            cluster.ids_on(2).find(|&id| topology.shards_for_link(person, FRIEND, id).0 == 2).unwrap();
        save(&mut cluster, HOME.follower, add(person, FRIEND, friend, "old"))?;
        save(&mut cluster, HOME.follower, clear(person, FRIEND))?;
        cluster.run_for(delay * MS)?;
        save(&mut cluster, FAR.follower, add(friend, FRIEND, person, "new"))?;
        cluster.run_for(2 * SECOND)?;
        assert_eq!(linked_ids(&cluster, person, FRIEND), [friend]);
        assert_eq!(linked_ids(&cluster, friend, FRIEND), [person]);
        cluster.audit()?;
    }
    Ok(())
}

#[test]
fn a_purge_that_waits_for_an_unreachable_shard_does_not_stop_one_that_needs_no_other() -> Checked {
    let (mut cluster, person) = start_cluster(Setup::standard(2, Survive::Nothing))?;
    let topology = cluster.world.topology().clone();
    let is_ordered_there = |&id2: &Id| topology.shards_for_link(person, FRIEND, id2).0 != SHARD;
    let friends: Vec<_> = cluster.ids_on(SHARD + 1).filter(is_ordered_there).take(500).collect();
    pipeline(&mut cluster, friends.into_iter().map(|friend| add(person, FRIEND, friend, "old")))?;
    save(&mut cluster, HOME.follower, add(person, TAG, 1, "old"))?;

    // The purge sends its deletes again every ten seconds, until the outbox takes no more.
    cluster.world.kill(NEAR.leader);
    save(&mut cluster, HOME.follower, clear(person, FRIEND))?;
    cluster.run_for(400 * SECOND)?;
    let replica = cluster.world.store(HOME.leader).unwrap().replica(SHARD).unwrap();
    assert!((16_384..17_000).contains(&replica.outbox_backlog(SHARD + 1).count()));

    save(&mut cluster, HOME.follower, clear(person, TAG))?;
    cluster.run_for(SECOND)?;
    assert_eq!(linked_ids(&cluster, person, TAG), [0; 0]);
    Ok(())
}
