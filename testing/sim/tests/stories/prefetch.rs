//! A replica reads the rows that an entry needs on another thread, before it applies the entry.

use std::collections::BTreeMap;

use liana_model::block::{Block, BlockWrite};
use liana_model::command::{LinkEdit, ObjectEdit, Operation};
use liana_protocol::resp::Value;
use liana_sim::clients::{CommandId, FRIEND};
use liana_sim::world::Latencies;
use liana_sim::{Checked, Cluster, MS, SECOND};
use liana_store::Store;

use crate::fixtures::*;

fn send(cluster: &mut Cluster, operation: Operation) -> CommandId {
    let client = cluster.connect(HOME.follower);
    let write = cluster.model.registry.register(operation, false);
    let command_id = cluster.send_write(client, write.expect("the write is new"), None);
    cluster.keep_reply(command_id)
}

#[test]
fn an_update_finds_the_object_that_was_made_while_its_row_was_being_read() -> Checked {
    let setup = three_regions();
    let (mut cluster, id) = start_cluster(setup.clone())?;
    cluster.world.set_latencies(HOME.leader, Latencies { read: SECOND, ..setup.latencies });

    // Both entries are in the log before the read that finds no object has finished.
    let created = send(&mut cluster, put(id, "made"));
    cluster.run_for(20 * MS)?;
    let edit = ObjectEdit::Update("updated".into());
    let updated = send(&mut cluster, Operation::Object { id, if_version: None, edit });

    assert_eq!(cluster.reply(created)?.code(), None);
    assert_eq!(cluster.reply(updated)?.code(), None);
    assert_eq!(data_or_error(cluster.read(HOME.follower, get_fresh(id))?), "updated");
    cluster.audit()
}

#[test]
fn no_replica_reads_the_disk_on_its_own_thread_to_apply_ordinary_writes() -> Checked {
    let (mut cluster, id) = start_cluster(three_regions())?;
    let blocking_reads = |cluster: &Cluster| {
        [HOME, NEAR, FAR].map(|region| {
            cluster.world.store(region.leader).unwrap().iter().map(Store::blocking_reads).sum::<u64>()
        })
    };
    let before = blocking_reads(&cluster);

    save(&mut cluster, HOME.follower, put(id, "post"))?;
    save(&mut cluster, HOME.follower, Operation::Add { kind: "post".into(), data: "new".into() })?;
    // The list grows too long for its head, and then loses its oldest link.
    let friends: Vec<_> = cluster.ids_on(SHARD).skip(1).take(70).collect();
    for &id2 in &friends {
        let edit = LinkEdit::Add { time: Some(id2), data: id2.to_string().into() };
        save(&mut cluster, HOME.follower, Operation::Link { id1: id, kind: FRIEND, id2, edit })?;
    }
    let unfriend = Operation::Link { id1: id, kind: FRIEND, id2: friends[0], edit: LinkEdit::Delete };
    save(&mut cluster, HOME.follower, unfriend)?;
    cluster.run_for(SECOND)?;

    assert_eq!(blocking_reads(&cluster), before);
    cluster.audit()
}

/// The keys fill several pages, so retries come before, during and after the scan that rebuilds the filter.
#[test]
fn every_retry_finds_its_key_while_restarted_replicas_rebuild_their_filters() -> Checked {
    let (mut cluster, id) = start_cluster(three_regions())?;
    let register = |number| cluster.model.registry.register(put(id, number), true).expect("the write is new");
    let writes: Vec<_> = (0..2500).map(register).collect();
    let send_all = |cluster: &mut Cluster| -> Checked<Vec<_>> {
        let client = cluster.connect(HOME.follower);
        let mut replies = Vec::new();
        for writes in writes.chunks(100) {
            let sent: Vec<_> = writes.iter().map(|&write| cluster.send_write(client, write, None)).collect();
            let kept: Vec<_> = sent.into_iter().map(|command| cluster.keep_reply(command)).collect();
            for command in kept {
                replies.push(cluster.reply(command)?);
            }
        }
        Ok(replies)
    };
    let first = send_all(&mut cluster)?;

    for region in [HOME, NEAR, FAR] {
        cluster.world.kill(region.leader);
        cluster.world.start(region.leader)?;
    }
    cluster.await_healthy()?;

    for (again, first) in send_all(&mut cluster)?.iter().zip(&first) {
        assert_eq!(first.code(), None);
        assert_eq!(again.parts()[..2], first.parts()[..2]);
    }
    cluster.audit()
}

/// The worker's other shards would wait for each such read, and a block can name a gigabyte.
#[test]
fn a_block_on_more_objects_than_the_prefetch_can_hold_reads_none_on_its_worker() -> Checked {
    let mut setup = three_regions();
    setup.leader.store.prefetch_bytes = 64 << 10;
    let (mut cluster, _) = start_cluster(setup)?;
    let ids: Vec<_> = cluster.ids_on(SHARD).take(100).collect();
    let mut deletes = Vec::new();
    for &id in &ids {
        let written = send(&mut cluster, put(id, format!("{id:>16000}")));
        let Value::Integer(version) = cluster.reply(written)?.parts()[1] else { panic!("the put failed") };
        deletes.push(BlockWrite::Object { id, if_version: Some(version), edit: ObjectEdit::Delete });
    }
    let blocking_reads = |cluster: &Cluster| {
        cluster.world.store(HOME.leader).unwrap().iter().map(Store::blocking_reads).sum::<u64>()
    };
    let before = blocking_reads(&cluster);

    save(&mut cluster, HOME.follower, Operation::Block(Block(deletes)))?;
    assert_eq!(blocking_reads(&cluster), before);
    cluster.audit()
}

/// The shard is offered 2,000 writes a second, and every disk can read the rows of less than half as many.
#[test]
fn a_shard_that_cannot_keep_up_has_its_excess_writes_refused_and_none_times_out() -> Checked {
    let mut setup = three_regions();
    setup.leader.store.prefetch_bytes = 32 << 10;
    let (mut cluster, _) = start_cluster(setup.clone())?;
    for region in [HOME, NEAR, FAR] {
        let latencies = Latencies { read: 250 * MS, cached_percent: 0, ..setup.latencies };
        cluster.world.set_latencies(region.leader, latencies);
    }
    cluster.clients.allow_failures();
    let ids: Vec<_> = cluster.ids_on(SHARD).take(24_000).collect();
    let mut commands = Vec::new();
    for ids in ids.chunks(200) {
        let client = cluster.connect(HOME.follower);
        for &id in ids {
            let write = cluster.model.registry.register(put(id, "new"), false).expect("the write is new");
            let command = cluster.send_write(client, write, None);
            commands.push(cluster.keep_reply(command));
        }
        cluster.run_for(100 * MS)?;
    }

    let mut replies = BTreeMap::<_, usize>::new();
    for command in commands {
        *replies.entry(cluster.reply(command)?.code().map(String::from)).or_default() += 1;
    }
    assert_eq!(Vec::from_iter(replies.keys().map(Option::as_deref)), [None, Some("OVERLOADED")]);
    assert!(replies[&None] > 8000, "{replies:?}");
    cluster.audit()
}

/// Offers two shards 1,000 links a second for 20 s, each of which waits in its own shard's queue, and then in the other's.
/// A read of the disk takes `read` ms. Returns how many replies had each code.
fn flood_of_links(read: u64, followers: usize) -> Checked<BTreeMap<Option<String>, usize>> {
    let mut setup = three_regions();
    setup.leader.store.prefetch_bytes = 64 << 10;
    let (mut cluster, _) = start_cluster(setup.clone())?;
    for region in [HOME, NEAR, FAR] {
        let latencies = Latencies { read: read * MS, cached_percent: 0, ..setup.latencies };
        cluster.world.set_latencies(region.leader, latencies);
    }
    cluster.clients.allow_failures();
    let pairs = Vec::from_iter(cluster.ids_on(SHARD).zip(cluster.ids_on(SHARD + 1)).take(20_000));
    let mut commands = Vec::new();
    for (pairs, region) in pairs.chunks(100).zip([HOME, NEAR, FAR][..followers].iter().cycle()) {
        let client = cluster.connect(region.follower);
        for (number, &(a, b)) in pairs.iter().enumerate() {
            let (id1, id2) = if number % 2 == 0 { (a, b) } else { (b, a) };
            let edit = LinkEdit::Add { time: Some(1), data: id1.to_string().into() };
            let link = Operation::Link { id1, kind: FRIEND, id2, edit };
            let write = cluster.model.registry.register(link, false).expect("the write is new");
            let command = cluster.send_write(client, write, None);
            commands.push(cluster.keep_reply(command));
        }
        cluster.run_for(100 * MS)?;
    }

    let mut replies = BTreeMap::<_, usize>::new();
    for command in commands {
        *replies.entry(cluster.reply(command)?.code().map(String::from)).or_default() += 1;
    }
    Ok(replies)
}

#[test]
fn no_link_between_two_shards_that_cannot_keep_up_times_out() -> Checked {
    for read in [150, 200] {
        let replies = flood_of_links(read, 1)?;
        assert_eq!(Vec::from_iter(replies.keys().map(Option::as_deref)), [None, Some("OVERLOADED")]);
        assert!(replies[&None] > 8000, "{replies:?}");
    }
    Ok(())
}

#[test]
#[ignore = "a known issue"]
fn nor_does_one_if_several_followers_send_them() -> Checked {
    for read in (90..250).step_by(5) {
        let replies = flood_of_links(read, 3)?;
        assert!(
            !replies.contains_key(&Some("UNKNOWN".into())),
            "the defect, with reads of {read} ms: {replies:?}"
        );
    }
    Ok(())
}
