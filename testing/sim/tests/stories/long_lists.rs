//! Reads of lists that a cache holds only in part: from the end, since a time, and by id.

use liana_model::command::{LinkEdit, Operation};
use liana_model::{Id, Key};
use liana_protocol::peer::Message;
use liana_sim::clients::{Read, ReadQuery, TAG};
use liana_sim::world::Setup;
use liana_sim::{Checked, Cluster, SECOND};

use crate::fixtures::*;

/// The links' ids and times run from 0.
fn with_list(setup: Setup, length: u64, data_bytes: usize) -> Checked<(Cluster, Key)> {
    let (mut cluster, id) = start_cluster(setup)?;
    let writer = cluster.connect(HOME.follower);
    for id2 in 0..length {
        let write = cluster.model.registry.register(add(id, id2, data_bytes), false).expect("each link is new");
        cluster.send_write(writer, write, None);
        if id2 % 10 == 9 {
            cluster.run_for(SECOND / 10)?;
        }
    }
    cluster.run_for(2 * SECOND)?;
    assert_eq!(cluster.model.items.latest(Key::list(id, TAG.id)).links().len() as u64, length);
    Ok((cluster, Key::list(id, TAG.id)))
}

fn add(id1: Id, id2: Id, data_bytes: usize) -> Operation {
    let data = format!("{id2:data_bytes$}").into();
    Operation::Link { id1, kind: TAG, id2, edit: LinkEdit::Add { time: Some(id2), data } }
}

/// Reads, which the simulator checks against its model, and returns whether the follower has asked a leader.
fn misses(cluster: &mut Cluster, list: Key, queries: &[ReadQuery]) -> Checked<bool> {
    cluster.world.take_captured();
    let items = queries.iter().map(|query| (list, query.clone())).collect();
    let reply = cluster.read(HOME.follower, Read { items, ..get(list.id) })?;
    assert!(reply.code().is_none() && reply.parts().iter().all(|part| part.code().is_none()), "{reply:?}");
    let is_miss = |message: &Message| matches!(message, Message::Fetch { .. } | Message::Query { .. });
    Ok(cluster.world.take_captured().iter().any(|(_, _, message)| is_miss(message)))
}

#[test]
fn a_list_that_fits_in_the_cache_is_read_from_its_end_there_even_as_it_changes() -> Checked {
    let (mut cluster, list) = with_list(three_regions(), 300, 0)?;
    let queries =
        [ReadQuery::RevRange { offset: 1, limit: 5 }, ReadQuery::RevPage { time: 9, id2: 9, limit: 400 }];
    assert!(misses(&mut cluster, list, &queries)?);
    save(&mut cluster, HOME.follower, add(list.id, 300, 0))?;
    assert!(!misses(&mut cluster, list, &queries)?);
    Ok(())
}

#[test]
fn a_count_of_new_links_is_cached_as_deep_as_it_needs() -> Checked {
    let (mut cluster, list) = with_list(three_regions(), 1400, 0)?;
    let since = |time, max| [ReadQuery::Since { time, max }];
    for (query, is_cached) in [
        (since(1390, 100), true),
        (since(0, 100), true),
        (since(400, 10_000), true),
        (since(9, 10_000), false),
    ] {
        misses(&mut cluster, list, &query)?;
        assert_eq!(misses(&mut cluster, list, &query)?, !is_cached, "{query:?}");
    }
    Ok(())
}

#[test]
fn the_end_of_a_long_list_comes_from_the_store_in_pages() -> Checked {
    let (mut cluster, list) = with_list(three_regions(), 100, 30_000)?;
    for query in [
        ReadQuery::RevRange { offset: 0, limit: 1 },
        ReadQuery::RevRange { offset: 3, limit: 90 },
        ReadQuery::RevPage { time: 5, id2: 5, limit: 10_000 },
    ] {
        assert!(misses(&mut cluster, list, &[ReadQuery::Since { time: 20, max: 99 }, query])?);
    }
    Ok(())
}
