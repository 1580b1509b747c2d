//! A recovery from a copy whose row of counters, which holds the shard's age, is lost or stale.

use liana_model::Id;
use liana_model::format::Format;
use liana_model::recovery::CopyState;
use liana_sim::{Checked, Cluster, Micros, SECOND};
use liana_store::engine::{CopyPrefix, Read as _, Space};

use crate::damage_fixtures::*;
use crate::everyday_writes::story;
use crate::fixtures::*;
use crate::replays::bring_back;

fn prefix(cluster: &Cluster) -> CopyPrefix {
    let replica = cluster.world.store(HOME.leader).and_then(|store| store.replica(SHARD));
    replica.expect("the node has a replica").prefix()
}

/// Puts an object with a `TTL` of a minute on a shard that is older than that, and waits until 20 seconds are left.
fn put_story(cluster: &mut Cluster, id: Id) -> Checked {
    cluster.run_for(100 * SECOND)?;
    save(cluster, HOME.follower, story(id, 60_000))?;
    cluster.run_for(40 * SECOND)
}

fn assert_time_left_after_recovery(cluster: &mut Cluster, id: Id, left: Micros) -> Checked {
    assert_refuses(cluster, id)?;
    let copy = find_copy(cluster, HOME.leader, SHARD, CopyState::Damaged).expect("the copy is kept");
    cluster.recover(SHARD, (HOME.leader, copy), &[HOME.leader])?;
    let reader = |cluster: &Cluster| Some(cluster.world.store(HOME.leader)?.of(SHARD)?.reader());
    let exists = |cluster: &Cluster| {
        let deadline = reader(cluster).expect("the node runs").deadline_of(prefix(cluster), id);
        deadline.expect("the row is readable").is_some()
    };
    cluster.run_for(left - SECOND)?;
    assert!(exists(cluster), "the object has expired early");
    cluster.run_for(6 * SECOND)?;
    assert!(!exists(cluster), "the object has not expired");
    Ok(())
}

#[test]
fn an_object_keeps_its_time_left_if_the_row_of_counters_is_lost() -> Checked {
    let (mut cluster, id) = start_cluster(without_log_tail(single_server()))?;
    put_story(&mut cluster, id)?;
    let counters = prefix(&cluster).applied_state();
    flip_bit(&mut cluster, HOME.leader, Space::Graph, &counters);
    assert_time_left_after_recovery(&mut cluster, id, 20 * SECOND)
}

#[test]
fn an_object_has_at_most_its_ttl_left_if_both_records_of_the_age_are_stale() -> Checked {
    let (mut cluster, id) = start_cluster(without_log_tail(single_server()))?;
    let prefix = prefix(&cluster);
    let old_rows = [(Space::Graph, prefix.applied_state()), (Space::Log, prefix.second_position())].map(
        |(space, key)| {
            let row = cluster.world.disk(HOME.leader).get(space, &key).expect("the disk is intact");
            (space, key, row.expect("the shard has applied an entry"))
        },
    );
    put_story(&mut cluster, id)?;
    cluster.world.lose_manifest(HOME.leader, &[]);
    for (space, key, row) in old_rows {
        bring_back(&mut cluster, space, key, row);
    }
    cluster.world.start(HOME.leader)?;
    assert_time_left_after_recovery(&mut cluster, id, 60 * SECOND)
}

/// The keys are all there, so the recovery does not wait until they have run out.
#[test]
fn a_retry_finds_its_key_if_the_row_of_counters_is_lost() -> Checked {
    in_each_format(|format: Format| {
        let (mut cluster, id) = start_cluster(in_format(format, without_log_tail(single_server())))?;
        cluster.run_for(900 * SECOND)?;
        let write = cluster.model.registry.register(put(id, "once"), true).expect("the write is new");
        let send = |cluster: &mut Cluster| {
            cluster.call(HOME.follower, |cluster, client| cluster.send_write(client, write, None))
        };
        let first = send(&mut cluster)?;
        save(&mut cluster, HOME.follower, put(id, "later"))?;
        cluster.run_for(SECOND)?;
        let counters = prefix(&cluster).applied_state();
        flip_bit(&mut cluster, HOME.leader, Space::Graph, &counters);
        assert_refuses(&mut cluster, id)?;
        recover_all(&mut cluster, HOME.leader, CopyState::Damaged)?;

        assert_eq!(send(&mut cluster)?.parts()[..2], first.parts()[..2]);
        assert_eq!(data_or_error(cluster.read(HOME.follower, get_fresh(id))?), "later");
        Ok(())
    })
}
