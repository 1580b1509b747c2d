//! A consumer gets through a backlog, however its entries are spread over the shards.

use liana_model::cluster::Survive;
use liana_protocol::resp::stream_name;
use liana_sim::clients::Reply;
use liana_sim::world::Setup;
use liana_sim::{Checked, SECOND};

use crate::fixtures::*;

/// Each command ends after eight of its pages. The last shards have no entries, and so are answered at once.
#[test]
fn a_consumer_gets_through_large_entries_on_many_shards() -> Checked {
    const OBJECTS: u16 = 90;
    let mut setup = Setup { workers: 1, ..Setup::standard(1, Survive::Nothing) };
    setup.spec.shards = OBJECTS + 10;
    let (mut cluster, _) = start_cluster(setup)?;
    cluster.stop_modelling();
    let client = cluster.connect(HOME.follower);
    for shard in 0..OBJECTS {
        let id = cluster.ids_on(shard).next().expect("ids do not run out").to_string();
        let write = cluster.send_words(client, &["OBJ.PUT", &id, "post", &"x".repeat(1 << 20)]);
        assert_eq!(cluster.reply(write)?.code(), None);
    }
    cluster.run_for(3 * SECOND)?;

    let names = Vec::from_iter((0..OBJECTS + 10).map(|shard| stream_name(shard).into_bytes()));
    let mut positions = vec![b"0-0".to_vec(); names.len()];
    let (deadline, mut entries) = (cluster.world.now() + 30 * SECOND, 0);
    while entries < OBJECTS {
        assert!(cluster.world.now() < deadline, "only {entries} entries have come");
        let command = ["XREAD", "BLOCK", "1000", "STREAMS"].map(Vec::from);
        let read = cluster.send_words(client, &[&command, &names[..], &positions].concat());
        for stream in cluster.reply(read)?.parts() {
            let [Reply::Bulk(name), page] = stream.parts() else { panic!("not a stream") };
            let [Reply::Bulk(id), _] = page.parts()[0].parts() else { panic!("not an entry") };
            positions[names.iter().position(|it| it == name).unwrap()] = id.clone();
            entries += 1;
        }
    }
    Ok(())
}

/// The second shard has no entries, and so is answered at once. The pages of the first wait in a queue for longer than a second.
#[test]
fn no_consumer_gets_nil_while_its_page_waits_behind_those_of_others() -> Checked {
    let mut setup = Setup { workers: 1, ..Setup::standard(1, Survive::Nothing) };
    setup.spec.shards = 2;
    let (mut cluster, _) = start_cluster(setup)?;
    cluster.stop_modelling();
    let client = cluster.connect(HOME.follower);
    for id in Vec::from_iter(cluster.ids_on(0).take(40)) {
        let write = cluster.send_words(client, &["OBJ.PUT", &id.to_string(), "post", &"x".repeat(100_000)]);
        assert_eq!(cluster.reply(write)?.code(), None);
    }
    cluster.run_for(3 * SECOND)?;

    let reads = Vec::from_iter((0..250).map(|_| {
        let consumer = cluster.connect(HOME.follower);
        cluster.send_words(consumer, &["XREAD", "STREAMS", "changes:0", "changes:1", "0", "0"])
    }));
    for read in reads {
        let reply = cluster.reply(read)?;
        assert!(reply.code() == Some("OVERLOADED") || matches!(reply, Reply::Array(_)), "{reply:?}");
    }
    Ok(())
}
