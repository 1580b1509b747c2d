//! A salvaged copy is rebuilt from its log only if that loses nothing that its rows have.

use std::sync::Arc;

use liana_model::command::{ObjectEdit, Operation};
use liana_model::recovery::CopyState;
use liana_sim::world::BadBlock;
use liana_sim::{Checked, Cluster, SECOND};
use liana_store::engine::{Batch, Engine, RawKey, Read, Space};

use crate::damage_fixtures::*;
use crate::fixtures::*;

fn row(space: Space, key: &RawKey) -> BadBlock {
    BadBlock::between(space, key, key)
}

fn salvage_and_recover(cluster: &mut Cluster, missing: &[BadBlock]) -> Checked {
    cluster.world.lose_manifest(HOME.leader, missing);
    cluster.world.start(HOME.leader)?;
    cluster.run_for(5 * SECOND)?;
    let nodes = cluster.world.nodes();
    for shard in cluster.lost_shards(&nodes) {
        let copies = cluster.world.copies(HOME.leader, shard)?;
        let copy = copies
            .iter()
            .filter(|it| it.state == CopyState::Damaged)
            .max_by_key(|it| it.position.version)
            .expect("the story has set that up");
        cluster.recover(shard, (HOME.leader, copy.number), &nodes)?;
    }
    cluster.await_healthy()
}

fn bring_back(cluster: &mut Cluster, space: Space, key: RawKey, value: impl AsRef<[u8]>) {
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
