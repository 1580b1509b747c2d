//! One copy in a region reads an entry's rows for the others, and none of them depends on it.

use liana_model::cluster::{ClusterSpec, Survive};
use liana_model::command::{LinkEdit, Operation};
use liana_model::format::Format;
use liana_model::{Id, NodeId};
use liana_sim::clients::FRIEND;
use liana_sim::world::{Latencies, Setup};
use liana_sim::{Checked, Cluster, MS, SECOND};
use liana_store::Store;

use crate::fixtures::{SHARD, in_format, save, start_cluster, three_regions};

/// The first is [`SHARD`]'s primary.
const GIVERS: [NodeId; 3] = [0, 3, 6];
const HOME_TAKER: NodeId = 1;
const FOLLOWER: NodeId = 2;

fn with_two_copies(format: Format) -> Checked<(Cluster, Id)> {
    let spec = ClusterSpec { copies: 2, ..ClusterSpec::uniform(3, 2, 1, Survive::Region) };
    let (mut cluster, id) = start_cluster(in_format(format, Setup { spec, ..three_regions() }))?;
    cluster.run_for(2 * SECOND)?;
    Ok((cluster, id))
}

fn saved_lookups(cluster: &Cluster, node: NodeId) -> u64 {
    cluster.world.store(node).unwrap().iter().map(Store::saved_lookups).sum()
}

/// Adds twenty links in turn.
fn add_links(cluster: &mut Cluster, id1: Id, skipped: usize) -> Checked {
    for id2 in Vec::from_iter(cluster.ids_on(SHARD).skip(1 + skipped).take(20)) {
        let edit = LinkEdit::Add { time: Some(id2), data: "".into() };
        save(cluster, FOLLOWER, Operation::Link { id1, kind: FRIEND, id2, edit })?;
        cluster.run_for(SECOND / 2)?;
    }
    Ok(())
}

#[test]
fn a_second_copy_is_spared_most_of_its_lookups_once_the_format_allows_that() -> Checked {
    for format in [Format::EXACT, Format::BOUNDED] {
        let (mut cluster, id) = with_two_copies(format)?;
        add_links(&mut cluster, id, 0)?;
        let saved = saved_lookups(&cluster, HOME_TAKER);
        assert!(if format == Format::EXACT { saved == 0 } else { saved >= 30 }, "{saved} in {format}");
        cluster.audit()?;
    }
    Ok(())
}

#[test]
fn a_copy_keeps_up_while_its_givers_reads_take_seconds_and_takes_rows_again_afterwards() -> Checked {
    let (mut cluster, id) = with_two_copies(Format::BOUNDED)?;
    add_links(&mut cluster, id, 0)?;
    let (giver, taker, usual) = (GIVERS[2], GIVERS[2] + 1, three_regions().latencies);
    let applied = |cluster: &Cluster, node| {
        cluster.world.store(node).unwrap().iter().find_map(|store| store.replica(SHARD)).unwrap().applied()
    };

    cluster.world.set_latencies(giver, Latencies { read: 5 * SECOND, ..usual });
    for id2 in Vec::from_iter(cluster.ids_on(SHARD).skip(21).take(5)) {
        let edit = LinkEdit::Add { time: Some(id2), data: "".into() };
        save(&mut cluster, FOLLOWER, Operation::Link { id1: id, kind: FRIEND, id2, edit })?;
        let written = applied(&cluster, GIVERS[0]);
        cluster.run_for(200 * MS)?;
        assert!(applied(&cluster, taker).index >= written.index);
    }

    cluster.world.set_latencies(giver, usual);
    cluster.run_for(20 * SECOND)?;
    let before = saved_lookups(&cluster, taker);
    add_links(&mut cluster, id, 25)?;
    assert!(saved_lookups(&cluster, taker) > before);
    cluster.audit()
}
