//! A hot list's Bloom filter never rules out a link of the list. The model checks every answer.

use liana_model::block::{Block, BlockWrite};
use liana_model::command::{LinkEdit, Operation};
use liana_model::{Id, Key};
use liana_sim::clients::{Read, ReadQuery, TAG};
use liana_sim::world::Latencies;
use liana_sim::{Checked, Cluster, MS, SECOND};

use crate::fixtures::*;

/// More than any cache holds of one list.
const LINKS: Id = 1500;

/// Links to higher ids are older, so they lie deep in the list, and the filter's scan reaches them last.
fn link(id1: Id, id2: Id) -> BlockWrite {
    let edit = LinkEdit::Add { time: Some(10 * LINKS - id2), data: id2.to_string().into() };
    BlockWrite::Link { id1, kind: TAG, id2, edit }
}

fn look_up(cluster: &mut Cluster, id1: Id, id2: Id) -> Checked {
    let read = Read { items: vec![(Key::list(id1, TAG.id), ReadQuery::Links(vec![id2]))], ..get(id1) };
    assert_eq!(cluster.read(HOME.follower, read)?.code(), None);
    Ok(())
}

#[test]
fn a_link_is_found_while_its_lists_filter_is_built_and_if_it_is_added_afterwards() -> Checked {
    let mut setup = three_regions();
    setup.leader.hot_threshold = 16;
    let (mut cluster, id) = start_cluster(setup.clone())?;
    for first in (0..LINKS).step_by(500) {
        let links = (first..first + 500).map(|id2| link(id, id2)).collect();
        save(&mut cluster, HOME.follower, Operation::Block(Block(links)))?;
    }
    cluster.world.set_latencies(HOME.leader, Latencies { read: 10 * MS, ..setup.latencies });
    (LINKS - 60..LINKS).try_for_each(|id2| look_up(&mut cluster, id, id2))?;

    cluster.run_for(SECOND)?;
    save(&mut cluster, HOME.follower, link(id, LINKS).to_operation())?;
    look_up(&mut cluster, id, LINKS - 100)?;
    // Only the follower that made the write remembers it.
    cluster.world.kill(HOME.follower);
    cluster.world.start(HOME.follower)?;
    cluster.await_healthy()?;
    look_up(&mut cluster, id, LINKS)
}
