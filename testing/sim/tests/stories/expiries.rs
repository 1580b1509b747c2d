//! More objects are due than their shard can delete at once.

use liana_model::Id;
use liana_model::cluster::Survive;
use liana_model::command::{ObjectEdit, Operation};
use liana_protocol::peer::{Message, StreamEvent};
use liana_sim::world::{Latencies, Setup};
use liana_sim::{Checked, Cluster, MS, Micros, SECOND};

use crate::blocks::block;
use crate::everyday_writes::story;
use crate::fixtures::*;
use crate::upgrades::finalise;

/// Puts objects on [`SHARD`] whose TTLs all end at one moment, and waits for that.
fn await_common_deadline(cluster: &mut Cluster, count: usize, bytes: usize) -> Checked<Vec<Id>> {
    let moment: Micros = cluster.world.now() + 30 * SECOND;
    let ids = Vec::from_iter(cluster.ids_on(SHARD).take(count));
    let data = bytes::Bytes::from("x".repeat(bytes));
    for ids in ids.chunks(1000.min((3 << 20) / bytes)) {
        let ttl = (moment - cluster.world.now()) / MS;
        let edit = ObjectEdit::PutWithTtl { kind: "story".into(), data: data.clone(), keep_type: false, ttl };
        let puts = ids.iter().map(|&id| Operation::Object { id, if_version: None, edit: edit.clone() });
        save(cluster, HOME.follower, block(puts))?;
    }
    cluster.run_for(moment - cluster.world.now())?;
    Ok(ids)
}

fn all_are_deleted_within_five_seconds(count: usize, bytes: usize) -> Checked {
    let (mut cluster, _) = start_cluster(three_regions())?;
    await_common_deadline(&mut cluster, count, bytes)?;
    assert_eq!(cluster.model.expiring_objects(), count);
    cluster.run_for(5 * SECOND)?;
    assert_eq!(cluster.model.expiring_objects(), 0);
    Ok(())
}

#[test]
fn a_burst_of_more_objects_than_a_shard_may_have_purges_is_deleted_in_time() -> Checked {
    all_are_deleted_within_five_seconds(120_000, 1)
}

#[test]
fn a_burst_of_large_objects_is_deleted_in_time() -> Checked {
    all_are_deleted_within_five_seconds(240, 1 << 20)
}

/// Each shard's objects use up one read's budget. Slow reads stand for a worker with many more shards.
#[test]
fn an_overdue_object_is_absent_while_its_shard_waits_for_a_read_of_its_deadlines() -> Checked {
    [0, 2099].into_iter().try_for_each(sample_is_absent_while_its_shard_waits)
}

fn sample_is_absent_while_its_shard_waits(sample: usize) -> Checked {
    let mut setup = Setup::standard(1, Survive::Nothing);
    setup.spec.shards = 24;
    // With memory to spare, a prefetch would read these small objects by the thousand, and they would be deleted.
    setup.leader.store.prefetch_bytes = 0;
    let (shards, slow) = (setup.spec.shards, Latencies { read: SECOND, ..setup.latencies });
    let mut cluster = Cluster::ready(setup)?;
    let moment = cluster.world.now() + 30 * SECOND;
    let mut samples = Vec::new();
    for shard in 0..shards {
        let ids = Vec::from_iter(cluster.ids_on(shard).take(2100));
        for ids in ids.chunks(700) {
            let ttl = (moment - cluster.world.now()) / MS;
            save(&mut cluster, HOME.follower, block(ids.iter().map(|&id| story(id, ttl))))?;
        }
        samples.push(ids[sample]);
    }
    let read_samples = |cluster: &mut Cluster| -> Checked<Vec<String>> {
        samples.iter().map(|&id| cluster.read(HOME.follower, get(id)).map(data_or_error)).collect()
    };
    assert!(read_samples(&mut cluster)?.iter().all(|data| data != "nil"));
    cluster.run_for(moment - SECOND - cluster.world.now())?;
    cluster.world.set_latencies(HOME.leader, slow);
    cluster.run_for(6 * SECOND)?;
    // The first few shards have had their turn, and the slow reads now keep them from applying their logs.
    assert_eq!(read_samples(&mut cluster)?[12..], ["nil"; 12]);
    // A shard's last object follows 699 with its deadline, so it has not been deleted.
    assert!(cluster.model.expiring_objects() > 24 * 2100 - 700);
    Ok(())
}

#[test]
fn a_burst_of_objects_that_slow_disks_must_read_is_hidden_in_time() -> Checked {
    let mut setup = Setup::standard(1, Survive::Nothing);
    setup.spec.shards = 24;
    let slow = Latencies { read: 50 * MS, ..setup.latencies };
    let mut cluster = Cluster::ready(setup)?;
    let (moment, mut samples) = (cluster.world.now() + 30 * SECOND, Vec::new());
    for shard in 0..24 {
        let ids = Vec::from_iter(cluster.ids_on(shard).take(2100));
        for ids in ids.chunks(700) {
            let ttl = (moment - cluster.world.now()) / MS;
            save(&mut cluster, HOME.follower, block(ids.iter().map(|&id| story(id, ttl))))?;
        }
        samples.push(ids[2099]);
        assert_ne!(data_or_error(cluster.read(HOME.follower, get(ids[2099]))?), "nil");
    }
    cluster.world.set_latencies(HOME.leader, slow);
    cluster.run_for(moment + 5 * SECOND - cluster.world.now())?;
    for id in samples {
        assert_eq!(data_or_error(cluster.read(HOME.follower, get(id))?), "nil");
    }
    Ok(())
}

#[test]
fn the_finalising_drops_no_cache_while_objects_are_deleted_in_time() -> Checked {
    let (mut cluster, id) = start_cluster(in_format(FORMATS[0], three_regions()))?;
    for (ttl, id) in (1000..20_000).step_by(700).zip(cluster.ids_on(SHARD)) {
        save(&mut cluster, HOME.follower, story(id, ttl))?;
    }
    cluster.world.take_captured();
    finalise(&mut cluster, HOME.follower);
    cluster.run_for(30 * SECOND)?;
    let closes = |message: &Message| matches!(message, Message::Stream { event: StreamEvent::Closed, .. });
    assert!(!cluster.world.take_captured().iter().any(|(_, _, message)| closes(message)));
    assert_eq!(cluster.world.config_at(FAR.leader).map(|config| config.format()), Some(NEW_FORMAT));
    assert_eq!(cluster.model.expiring_objects(), 0);
    assert_eq!(data_or_error(cluster.read(FAR.follower, get(id))?), "nil");
    Ok(())
}
