//! An idle shard stays current through shared heartbeats, without committing entries.

use liana_model::Id;
use liana_protocol::peer::raft::{HeartbeatStep, SharedHeartbeat};
use liana_protocol::peer::{Health, Message};
use liana_sim::clients::{Options, Read};
use liana_sim::{Checked, Cluster, MS, SECOND};

use crate::fixtures::*;

fn get_recent(id: Id, max_age: u64) -> Read {
    Read { options: Options { max_age: Some(max_age), ..Options::default() }, ..get(id) }
}

fn last_index(cluster: &Cluster) -> u64 {
    let replica = cluster.world.store(HOME.leader).and_then(|store| store.replica(SHARD));
    replica.expect("the node has the shard").applied().index
}

#[test]
fn an_idle_shard_stays_current_with_hardly_an_entry_and_then_takes_a_write() -> Checked {
    let (mut cluster, id) = start_cluster(three_regions())?;
    save(&mut cluster, HOME.follower, put(id, "before"))?;
    let before = last_index(&cluster);
    for _ in 0..1000 {
        cluster.run_for(100 * MS)?;
        assert_eq!(cluster.health(FAR.leader, SHARD), Some(Health::Current));
        assert!(cluster.world.is_ready(FAR.follower));
    }
    assert!(last_index(&cluster) <= before + 6, "{before} became {}", last_index(&cluster));
    save(&mut cluster, FAR.follower, put(id, "after"))
}

#[test]
fn a_follower_of_an_idle_shard_meets_maxage_without_asking_the_primary() -> Checked {
    let (mut cluster, id) = start_cluster(three_regions())?;
    save(&mut cluster, HOME.follower, put(id, "saved"))?;
    cluster.run_for(10 * SECOND)?;
    cluster.world.take_captured();
    assert_eq!(data_or_error(cluster.read(FAR.follower, get_recent(id, 1000))?), "saved");
    assert!(!cluster.world.take_captured().iter().any(|captured| matches!(captured.2, Message::Propose(_))));
    Ok(())
}

#[test]
fn a_primary_that_is_paused_during_a_heartbeat_round_does_not_take_the_late_responses_for_recent() -> Checked
{
    let (mut cluster, id) = start_cluster(three_regions())?;
    save(&mut cluster, HOME.follower, put(id, "old"))?;
    assert_eq!(data_or_error(cluster.read(HOME.follower, get(id))?), "old");
    cluster.run_for(2 * SECOND)?;
    cluster.world.take_captured();
    let is_request = |(from, _, message): &(_, _, Message)| {
        let step = if let Message::SharedHeartbeat(SharedHeartbeat { step, .. }) = message {
            Some(step)
        } else {
            None
        };
        *from == HOME.leader && matches!(step, Some(HeartbeatStep::Request(_)))
    };
    while !cluster.world.take_captured().iter().any(is_request) {
        cluster.run_for(MS)?;
    }

    // The responses reach the paused primary, and nothing after them does.
    cluster.world.pause(HOME.leader);
    cluster.run_for(200 * MS)?;
    cluster.world.isolate(&HOME.nodes());
    cluster.run_for(3 * SECOND)?;
    save(&mut cluster, NEAR.follower, put(id, "new"))?;
    cluster.run_for(2 * SECOND)?;
    cluster.world.resume(HOME.leader);
    cluster.run_for(500 * MS)?;
    assert_eq!(data_or_error(cluster.read(HOME.follower, get_recent(id, 2000))?), "UNAVAILABLE");
    Ok(())
}

/// A token has room for 24 shards, so the other shards must pass its floor.
#[test]
fn idle_shards_pass_a_recent_floor_before_any_read_asks_for_it() -> Checked {
    let mut setup = three_regions();
    setup.spec.shards = 36;
    let mut cluster = Cluster::ready(setup)?;
    let ids: Vec<_> =
        (0..36).map(|shard| cluster.ids_on(shard).next().expect("ids do not run out")).collect();
    for &id in &ids[3..] {
        let write = cluster.model.registry.register(put(id, "new"), false).expect("the write is new");
        cluster.call(HOME.follower, |cluster, client| cluster.send_write(client, write, Some(0)))?;
    }
    cluster.run_for(2 * SECOND)?;

    cluster.clients.allow_failures();
    cluster.world.isolate(&FAR.nodes());
    for id in ids {
        let with_token = Read { options: Options { session: Some(0), ..Options::default() }, ..get(id) };
        assert_eq!(cluster.read(FAR.follower, with_token)?.code(), None);
    }
    Ok(())
}

/// Some writes ask for no sync, such as a log's truncation. A power cut must not undo one long afterwards.
#[test]
fn an_idle_leader_syncs_its_disk_every_few_seconds() -> Checked {
    let (mut cluster, _) = start_cluster(three_regions())?;
    for _ in 0..20 {
        cluster.run_for(SECOND)?;
        assert!(cluster.run_until(3 * SECOND, |cluster| cluster.world.disk(HOME.leader).unsynced() == 0)?);
    }
    Ok(())
}
