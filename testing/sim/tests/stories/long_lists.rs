//! Reads of lists that a cache holds only in part: from the end, since a time, and by id.

use liana_model::command::{LinkEdit, Operation};
use liana_model::{Id, Key};
use liana_protocol::peer::Message;
use liana_sim::clients::{Plan, Read, ReadQuery, Ref, Step, TAG};
use liana_sim::world::Setup;
use liana_sim::{Checked, Cluster, SECOND};

use crate::fixtures::*;

/// The links' ids and times run from 0.
fn with_list(setup: Setup, length: u64, data_bytes: usize) -> Checked<(Cluster, Key)> {
    let (mut cluster, id) = start_cluster(setup)?;
    let writer = cluster.connect(HOME.follower);
    for id2 in 0..length {
        let write =
            cluster.model.registry.register(add(id, id2, data_bytes), false).expect("each link is new");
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
    Ok(has_missed(cluster))
}

fn has_missed(cluster: &mut Cluster) -> bool {
    let is_miss = |message: &Message| matches!(message, Message::Fetch { .. } | Message::Query { .. });
    cluster.world.take_captured().iter().any(|(_, _, message)| is_miss(message))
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

#[test]
fn a_repeated_lookup_is_a_hit_until_its_list_changes() -> Checked {
    let (mut cluster, list) = with_list(three_regions(), 200, 2000)?;
    let lookups = [3, 199, 500].map(|id2| ReadQuery::Links(vec![id2]));
    let beside_a_range = [&lookups[..], &[ReadQuery::Range { offset: 0, limit: 1 }]].concat();
    let delete = Operation::Link { id1: list.id, kind: TAG, id2: 3, edit: LinkEdit::Delete };
    for change in [add(list.id, 500, 0), delete] {
        assert!(misses(&mut cluster, list, &lookups)?);
        assert!(!misses(&mut cluster, list, &beside_a_range)?);
        assert!(!misses(&mut cluster, list, &[ReadQuery::Links(vec![500, 3, 199])])?);
        save(&mut cluster, HOME.follower, change)?;
    }
    assert!(misses(&mut cluster, list, &lookups)?);
    Ok(())
}

#[test]
fn a_plans_repeated_lookups_need_no_leader() -> Checked {
    let (mut cluster, list) = with_list(three_regions(), 200, 0)?;
    let oldest = Step::Plain(list, ReadQuery::RevRange { offset: 0, limit: 3 });
    let long = Key::list(cluster.ids_on(SHARD).nth(1).expect("ids do not run out"), TAG.id);
    (0..140).try_for_each(|id2| save(&mut cluster, HOME.follower, add(long.id, id2, 0)))?;
    let (lookup, beside) =
        (Step::LinksTo(long, Ref::to(0)), Step::ForEach(Ref::to(0), list, ReadQuery::Count));
    let plan = Plan { steps: vec![oldest, lookup, beside], options: Default::default() };
    let run =
        |cluster: &mut Cluster| cluster.call(HOME.follower, |it, client| it.send_plan(client, plan.clone()));
    let first = run(&mut cluster)?;
    cluster.world.take_captured();
    assert_eq!((run(&mut cluster)?, first.parts()[1].parts()[2].parts().len()), (first.clone(), 3));
    assert!(!has_missed(&mut cluster));
    Ok(())
}
