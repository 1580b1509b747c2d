use bytes::Bytes;
use liana_model::Key;
use liana_model::block::{Block, BlockWrite};
use liana_model::command::{LinkEdit, Operation, Replacement};
use liana_model::feed::FeedQuery;
use liana_model::list::{LinkPosition, List};
use liana_model::load::{Load, LoadCommand};
use liana_model::object::Object;
use liana_model::query::Query;
use liana_protocol::peer::{ConnectionEvent, Hedge, Message, StreamEvent};

use super::cluster::*;
use crate::Lane;

/// Returns the state in the fill that ends these events.
fn filled_state(events: &[StreamEvent]) -> Bytes {
    match events.last() {
        Some(StreamEvent::Fill { state, .. }) => state.clone(),
        _ => panic!("no fill ends {events:?}"),
    }
}

#[test]
fn a_write_that_commits_during_the_read_is_in_the_fill() {
    let mut cluster = Cluster::one_region();
    let post = cluster.an_id();
    cluster.write(put(post, "old"));
    cluster.open_stream(FOLLOWER);

    cluster.hold_reads();
    cluster.fetch(FOLLOWER, Key::object(post));
    let receipt = cluster.write(put(post, "new"));
    assert_eq!(cluster.take_events(FOLLOWER), [], "the follower does not subscribe to the post yet");
    cluster.finish_held_reads();

    let events = cluster.take_events(FOLLOWER);
    assert_eq!(Object::decode(&filled_state(&events)).unwrap().data, b"new");
    assert!(
        matches!(events[0], StreamEvent::Advance { watermark, .. } if watermark.version >= receipt.version),
        "the watermark must cover the fill before the fill arrives"
    );
}

#[test]
fn batches_of_one_length_are_joined_and_each_fill_has_its_own_item() {
    let mut cluster = Cluster::one_region();
    let posts: Vec<_> = cluster.ids_on(0).take(4).collect();
    posts.iter().for_each(|&post| _ = cluster.write(put(post, &post.to_string())));
    cluster.open_stream(FOLLOWER);

    cluster.hold_reads();
    for some in [&posts[..1], &posts[1..3], &posts[3..]] {
        some.iter().for_each(|&post| cluster.fetch(FOLLOWER, Key::object(post)));
        cluster.wait(1);
    }
    cluster.send(FOLLOWER, LEADER, Message::Fetch { key: Key::list(posts[0], LIKES.id), depth: 500 });
    cluster.wait(1);
    assert_eq!(cluster.finish_held_reads_jointly(), [4, 1]);

    let object = |event| match event {
        StreamEvent::Fill { key, state, .. } if key.is_object() => {
            Some((key.id, Object::decode(&state).unwrap().data.to_vec()))
        }
        _ => None,
    };
    let objects = Vec::from_iter(cluster.take_events(FOLLOWER).into_iter().filter_map(object));
    assert_eq!(objects, Vec::from_iter(posts.iter().map(|&post| (post, post.to_string().into_bytes()))));
}

#[test]
fn batches_are_not_joined_once_their_items_have_proved_large() {
    let mut cluster = Cluster::one_region();
    let posts: Vec<_> = cluster.ids_on(0).take(64).collect();
    posts.iter().for_each(|&post| _ = cluster.write(put(post, &"x".repeat(900_000))));
    cluster.open_stream(FOLLOWER);
    let mut most_joined = |two: &[_]| {
        cluster.hold_reads();
        for &post in two {
            cluster.fetch(FOLLOWER, Key::object(post));
            cluster.wait(1);
        }
        let sizes = cluster.finish_held_reads_jointly();
        cluster.take_events(FOLLOWER);
        sizes.into_iter().max().unwrap()
    };
    let joined = Vec::from_iter(posts.chunks(2).map(&mut most_joined));
    assert_eq!((joined[0], joined[31]), (2, 1));
}

#[test]
fn links_that_are_added_during_the_read_are_in_the_fill_exactly_once() {
    let mut cluster = Cluster::one_region();
    let post = cluster.an_id();
    cluster.write(add_link(post, LIKES, 1));
    cluster.open_stream(FOLLOWER);

    cluster.hold_reads();
    cluster.fetch(FOLLOWER, Key::list(post, LIKES.id));
    cluster.write(add_link(post, LIKES, 2));
    let last = cluster.write(add_link(post, LIKES, 3));
    cluster.finish_held_reads();

    let state = filled_state(&cluster.take_events(FOLLOWER));
    let list = List::decode(&state);
    assert_eq!((list.version, list.count), (last.version, 3));
    assert_eq!(list.links.map(|link| link.position.id2).collect::<Vec<_>>(), [3, 2, 1]);
}

#[test]
fn a_fill_that_has_no_room_for_the_changes_of_a_replacement_is_shed() {
    for (old_links, is_shed) in [(7000, false), (9000, true)] {
        let mut cluster = Cluster::one_region();
        let key = Key::list(cluster.an_id(), LIKES.id);
        for first in (0..old_links).step_by(1000) {
            let adds = (first..first + 1000).filter_map(|id2| BlockWrite::new(add_link(key.id, LIKES, id2)));
            cluster.propose(OTHER_FOLLOWER, LEADER, Operation::Block(Block(adds.collect())));
            cluster.take_messages(OTHER_FOLLOWER);
        }
        cluster.open_stream(FOLLOWER);

        cluster.hold_reads();
        cluster.send(FOLLOWER, LEADER, Message::Fetch { key, depth: 500 });
        let links = [20_002, 20_001].map(|id2| (LinkPosition { time: id2, id2 }, Bytes::new())).into();
        let replaced = cluster.write(Operation::Replace(Replacement { id1: key.id, kind: key.kind, links }));
        cluster.finish_held_reads();
        let mut events = cluster.take_events(FOLLOWER);
        assert_eq!(matches!(events.last(), Some(StreamEvent::Busy { .. })), is_shed);
        if is_shed {
            cluster.fetch(FOLLOWER, key);
            events = cluster.take_events(FOLLOWER);
        }

        let state = filled_state(&events);
        let list = List::decode(&state);
        assert_eq!((list.version, list.count), (replaced.version, 2));
        assert_eq!(list.links.map(|link| link.position.id2).collect::<Vec<_>>(), [20_002, 20_001]);
    }
}

#[test]
fn followers_that_miss_the_same_item_share_one_read_and_later_misses_need_none() {
    let mut cluster = Cluster::one_region();
    let post = cluster.an_id();
    cluster.write(put(post, "hello"));
    cluster.open_stream(FOLLOWER);
    cluster.open_stream(OTHER_FOLLOWER);

    cluster.hold_reads();
    cluster.fetch(FOLLOWER, Key::object(post));
    cluster.fetch(OTHER_FOLLOWER, Key::object(post));
    cluster.finish_held_reads();
    let state = filled_state(&cluster.take_events(FOLLOWER));
    assert_eq!(filled_state(&cluster.take_events(OTHER_FOLLOWER)), state);

    cluster.fetch(FOLLOWER, Key::object(post));
    assert_eq!(filled_state(&cluster.take_events(FOLLOWER)), state);
    assert_eq!(cluster.store_reads(), 1);
}

#[test]
fn a_follower_that_reconnects_during_the_read_gets_no_fill_without_a_stream() {
    let mut cluster = Cluster::one_region();
    cluster.open_stream(FOLLOWER);

    cluster.hold_reads();
    cluster.fetch(FOLLOWER, Key::object(cluster.an_id()));
    cluster.handle(LEADER, FOLLOWER, ConnectionEvent::Down);
    cluster.handle(LEADER, FOLLOWER, ConnectionEvent::Up(liana_model::format::Formats::KNOWN.newest));
    cluster.finish_held_reads();

    assert_eq!(cluster.take_events(FOLLOWER), []);
}

/// Asks whether the user likes the post, as a follower does when the list is too long to cache.
fn likes(cluster: &mut Cluster, post: u64, user: u64) -> bool {
    let queries = vec![Query::by_ids([user])];
    let query = Message::Query { request: 1, key: Key::list(post, LIKES.id), queries, max_bytes: 1000 };
    cluster.send(FOLLOWER, LEADER, query);
    match cluster.take_events(FOLLOWER).last() {
        Some(StreamEvent::Answer { states, .. }) => List::decode(&states[0]).held == 1,
        other => panic!("the query got {other:?}"),
    }
}

#[test]
fn a_list_with_many_lookups_rules_out_absent_links_without_the_store_and_still_finds_new_ones() {
    let mut cluster = Cluster::one_region();
    let post = cluster.an_id();
    for user in 0..200 {
        cluster.write(add_link(post, LIKES, user));
    }
    cluster.open_stream(FOLLOWER);
    for stranger in 1000..1000 + 2 * HOT_THRESHOLD {
        assert!(!likes(&mut cluster, post, stranger));
    }

    let reads_before = cluster.store_reads();
    assert!((2000..2100).all(|stranger| !likes(&mut cluster, post, stranger)));
    assert!(cluster.store_reads() - reads_before < 5, "the Bloom filter should rule out nearly all of them");

    cluster.write(add_link(post, LIKES, 2000));
    assert!((0..200).chain([2000]).all(|user| likes(&mut cluster, post, user)));
}

/// Makes a list whose first 60 links take 3 KB, and which the leader has cached and given a Bloom filter.
fn filtered_list(cluster: &mut Cluster) -> Key {
    let post = cluster.an_id();
    for id2 in 0..200 {
        let edit = LinkEdit::Add { time: None, data: vec![0; 50].into() };
        cluster.write(Operation::Link { id1: post, kind: LIKES, id2, edit });
    }
    cluster.open_stream(FOLLOWER);
    let key = Key::list(post, LIKES.id);
    cluster.send(FOLLOWER, LEADER, Message::Fetch { key, depth: 60 });
    (1000..1000 + 2 * HOT_THRESHOLD).for_each(|stranger| _ = likes(cluster, post, stranger));
    key
}

#[test]
fn an_answer_from_a_list_with_a_bloom_filter_is_paged_like_any_other() {
    let mut cluster = Cluster::one_region();
    let key = filtered_list(&mut cluster);
    let queries = vec![Query::Range { offset: 0, limit: 60 }; 1000];
    cluster.send(FOLLOWER, LEADER, Message::Query { request: 1, key, queries, max_bytes: 10_000 });
    let events = cluster.take_events(FOLLOWER);
    assert!(
        matches!(events.last(), Some(StreamEvent::Answer { states, is_truncated: true, .. }) if states.len() < 5)
    );
}

#[test]
fn a_hedge_with_a_large_answer_is_refused_even_if_its_list_is_cached() {
    let mut cluster = Cluster::one_region();
    let key = filtered_list(&mut cluster);
    for (ranges, answers) in [(10, 10), (1000, 0)] {
        let queries = vec![Query::Range { offset: 0, limit: 60 }; ranges];
        let from = cluster.replica(LEADER, 0).position();
        cluster.send(FOLLOWER, LEADER, Message::Hedge(Hedge { request: 1, key, queries, from }));
        let messages = cluster.take_messages(FOLLOWER);
        assert!(
            matches!(messages.last(), Some(Message::HedgeAnswer(answer)) if answer.states.len() == answers)
        );
    }
}

#[test]
fn a_throttled_stream_defers_a_small_answer_and_not_a_large_one() {
    let mut cluster = Cluster::three_regions();
    let key = filtered_list(&mut cluster);
    [2, 4, 5, 7].into_iter().for_each(|follower| cluster.open_stream(follower));
    for (ranges, is_deferred) in [(1, true), (100, false)] {
        let queries = vec![Query::Range { offset: 0, limit: 60 }; ranges];
        cluster.send(FOLLOWER, LEADER, Message::Query { request: 1, key, queries, max_bytes: 1 << 20 });
        assert_eq!(cluster.take_events(FOLLOWER).is_empty(), is_deferred);
    }
}

#[test]
fn reads_are_shed_while_a_busy_worker_has_many_bytes_of_results_to_take() {
    let mut cluster = Cluster::one_region();
    let ids: Vec<_> = cluster.ids_on(0).take(60).collect();
    let data = "x".repeat(400_000);
    ids.iter().for_each(|&id| _ = cluster.write(put(id, &data)));
    // Neither connection is sent enough to be congested.
    let followers = [FOLLOWER, OTHER_FOLLOWER];
    followers.into_iter().for_each(|follower| cluster.open_stream(follower));
    let count_fills = |cluster: &mut Cluster| {
        let events = followers.into_iter().flat_map(|follower| cluster.take_events(follower));
        events.filter(|event| matches!(event, StreamEvent::Fill { .. })).count()
    };

    cluster.hold_reads();
    ids.iter()
        .zip(followers.iter().cycle())
        .for_each(|(&id, &follower)| cluster.fetch(follower, Key::object(id)));
    cluster.wait(100);
    cluster.finish_held_reads();
    assert!((30..50).contains(&count_fills(&mut cluster)));

    cluster.fetch(FOLLOWER, Key::object(ids[59]));
    assert_eq!(count_fills(&mut cluster), 1);
}

#[test]
fn a_page_of_the_feed_does_not_queue_behind_a_read_at_a_deep_offset() {
    let mut cluster = Cluster::one_region();
    let post = cluster.an_id();
    cluster.write(add_link(post, LIKES, 1));
    cluster.open_stream(FOLLOWER);
    cluster.lanes.clear();

    let queries = vec![Query::Range { offset: 1_000_000, limit: 10 }];
    cluster.send(
        FOLLOWER,
        LEADER,
        Message::Query { request: 1, key: Key::list(post, LIKES.id), queries, max_bytes: 1000 },
    );
    cluster.send(FOLLOWER, LEADER, Message::ReadFeed { request: 2, shard: 0, query: FeedQuery::Ends });
    assert_eq!(cluster.lanes, [Lane::LongWalks, Lane::Feed]);
}

#[test]
fn a_few_lookups_in_long_lists_share_one_batch_with_a_fill() {
    let mut cluster = Cluster::one_region();
    let lists = Vec::from_iter(cluster.ids_on(0).take(2).map(|id| Key::list(id, LIKES.id)));
    (0..400).for_each(|id2| _ = cluster.write(add_link(lists[id2 as usize % 2].id, LIKES, id2)));
    cluster.wait(1000);
    cluster.open_stream(FOLLOWER);
    let post = cluster.an_id();
    cluster.lanes.clear();

    // The first read makes the others wait for the next batch.
    cluster.hold_reads();
    cluster.fetch(FOLLOWER, Key::object(post));
    for (request, key) in (0..).zip(lists) {
        let queries = vec![Query::by_ids([6, 7, 8, 900]), Query::Count, Query::by_ids([9])];
        cluster.send(FOLLOWER, LEADER, Message::Query { request, key, queries, max_bytes: 10_000 });
    }
    cluster.fetch(FOLLOWER, Key::list(post, LIKES.id));
    cluster.finish_held_reads();

    let ids = |state: &Bytes| Vec::from_iter(List::decode(state).links.map(|link| link.position.id2));
    let answers = cluster.take_events(FOLLOWER).into_iter().filter_map(|event| match event {
        StreamEvent::Answer { states, .. } => Some(Vec::from_iter(states.iter().map(ids))),
        _ => None,
    });
    assert_eq!(Vec::from_iter(answers), [[vec![8, 6], vec![], vec![]], [vec![7], vec![], vec![9]]]);
    assert_eq!(cluster.lanes, [Lane::Quick; 2]);
}

#[test]
fn a_short_walk_that_meets_many_deleted_links_is_repeated_in_the_slow_lane() {
    let mut cluster = Cluster::one_region();
    let key = Key::list(cluster.an_id(), LIKES.id);
    (0..200).for_each(|id2| _ = cluster.write(add_link(key.id, LIKES, id2)));
    cluster.wait(1000);
    cluster.open_stream(FOLLOWER);
    cluster.disk(LEADER).imitate_tombstones();
    let read = |cluster: &mut Cluster, message| {
        cluster.lanes.clear();
        cluster.send(FOLLOWER, LEADER, message);
        let links = match cluster.take_events(FOLLOWER).last() {
            Some(StreamEvent::Answer { states, .. }) => List::decode(&states[0]).held,
            Some(StreamEvent::Fill { state, .. }) => List::decode(state).held,
            other => panic!("the read got {other:?}"),
        };
        (links, cluster.lanes.clone())
    };
    let query = |query| Message::Query { request: 1, key, queries: vec![query], max_bytes: 10_000 };
    let oldest = query(Query::FromEnd { offset: 0, limit: 10 });

    assert_eq!(read(&mut cluster, oldest.clone()), (10, vec![Lane::Quick, Lane::AmongTombstones]));
    assert_eq!(read(&mut cluster, oldest), (10, vec![Lane::AmongTombstones]));
    assert_eq!(read(&mut cluster, query(Query::by_ids([7]))), (1, vec![Lane::Quick]));
    cluster.wait(2000);
    assert_eq!(
        read(&mut cluster, Message::Fetch { key, depth: 150 }),
        (150, vec![Lane::Quick, Lane::AmongTombstones])
    );
}

#[test]
fn a_short_walk_among_deleted_links_starts_while_long_walks_fill_their_queue() {
    let mut cluster = Cluster::one_region();
    let key = Key::list(cluster.an_id(), LIKES.id);
    (0..200).for_each(|id2| _ = cluster.write(add_link(key.id, LIKES, id2)));
    cluster.wait(1000);
    cluster.open_stream(FOLLOWER);
    cluster.disk(LEADER).imitate_tombstones();
    let ask = |cluster: &mut Cluster, request, offset| {
        let queries = vec![Query::FromEnd { offset, limit: 10 }];
        cluster.send(FOLLOWER, LEADER, Message::Query { request, key, queries, max_bytes: 10_000 });
    };
    ask(&mut cluster, 0, 0);

    cluster.lanes.clear();
    cluster.hold_reads();
    (1..300).for_each(|request| ask(&mut cluster, request, 1_000_000));
    assert_eq!(std::mem::take(&mut cluster.lanes), [Lane::LongWalks; 4]);
    ask(&mut cluster, 300, 0);
    assert_eq!(cluster.lanes, [Lane::AmongTombstones]);
}

#[test]
fn many_offsets_from_a_lists_end_take_one_walk_and_a_walk_ends_with_its_commands_time() {
    let mut cluster = Cluster::one_region();
    let key = Key::list(cluster.an_id(), LIKES.id);
    for first in (0..5000).step_by(1000) {
        let adds = (first..first + 1000).filter_map(|id2| BlockWrite::new(add_link(key.id, LIKES, id2)));
        cluster.propose(OTHER_FOLLOWER, LEADER, Operation::Block(Block(adds.collect())));
    }
    cluster.open_stream(FOLLOWER);
    let offsets = (0..5000).step_by(100);
    let queries = Vec::from_iter(offsets.clone().map(|offset| Query::FromEnd { offset, limit: 1 }));
    // The time is looked at 20 times in a walk of the whole list, and once for each query.
    let mut read = |millis_for_each_look| {
        let elapsed = std::cell::Cell::new(0);
        cluster.hold_reads();
        cluster.send(
            FOLLOWER,
            LEADER,
            Message::Query { request: 1, key, queries: queries.clone(), max_bytes: 1 << 20 },
        );
        cluster.finish_held_reads_timed(&|| elapsed.replace(elapsed.get() + millis_for_each_look));
        cluster.take_events(FOLLOWER).pop()
    };

    let Some(StreamEvent::Answer { states, .. }) = read(50) else { panic!("the read was shed") };
    assert!(states.iter().map(|state| List::decode(state).links.next().unwrap().position.id2).eq(offsets));
    assert!(matches!(read(500), Some(StreamEvent::Busy { .. })));
}

#[test]
fn small_items_form_large_batches_whose_parts_can_run_separately() {
    let mut cluster = Cluster::one_region();
    let ids: Vec<_> = cluster.ids_on(0).take(1_090).collect();
    let (earlier, later) = ids.split_at(1_000);
    cluster.open_stream(FOLLOWER);
    earlier.iter().for_each(|&id| cluster.fetch(FOLLOWER, Key::object(id)));
    cluster.take_events(FOLLOWER);

    // The first miss starts alone, and the other 89 gather behind it.
    cluster.hold_reads();
    later.iter().for_each(|&id| cluster.fetch(FOLLOWER, Key::object(id)));
    cluster.wait(100);
    assert_eq!(cluster.split_held_reads(), 2);
    cluster.finish_held_reads();
    let events = cluster.take_events(FOLLOWER);
    assert_eq!(events.iter().filter(|event| matches!(event, StreamEvent::Fill { .. })).count(), later.len());
}

#[test]
fn a_batch_in_a_backlog_reads_few_large_items_and_all_small_ones() {
    let mut cluster = Cluster::one_region();
    let ids: Vec<_> = cluster.ids_on(0).take(330).collect();
    let (small, large) = ids.split_at(320);
    large.iter().for_each(|&id| _ = cluster.write(put(id, &"x".repeat(800_000))));
    cluster.open_stream(FOLLOWER);

    cluster.hold_reads();
    small.iter().for_each(|&id| cluster.fetch(FOLLOWER, Key::object(id)));
    cluster.wait(100);
    large.iter().for_each(|&id| cluster.fetch(FOLLOWER, Key::object(id)));
    cluster.wait(100);
    cluster.finish_held_reads();
    let events = cluster.take_events(FOLLOWER);
    let fills = events.iter().filter(|event| matches!(event, StreamEvent::Fill { .. })).count();
    let shed = events.iter().filter(|event| matches!(event, StreamEvent::Busy { .. })).count();
    assert!(fills > 320 && shed > 0 && fills + shed == 330, "{fills} were filled and {shed} shed");
}

/// A closed shard still applies inverse links, and the leader tries to read the list that they have made hot.
#[test]
fn a_list_that_became_hot_while_a_load_had_closed_its_shard_is_filled_afterwards() {
    let mut cluster = Cluster::one_region();
    let load = |command| Operation::Load(Load { shard: 0, number: 1, command });
    let key = Key::list(cluster.an_id(), FRIEND.id);
    cluster.write(load(LoadCommand::Begin(7)));
    cluster.write(load(LoadCommand::Close { chunks: 0, types: Vec::new() }));
    cluster.subscribe(FOLLOWER, LEADER, cluster.replica(LEADER, 0).position(), &[key]);
    let links = cluster.ids_on(1).map(|friend| add_link(friend, FRIEND, key.id));
    let from_open_shard = links.filter(|link| cluster.topology.shards_for(link).unwrap().0 == 1);
    for link in Vec::from_iter(from_open_shard.take(2 * HOT_THRESHOLD as usize)) {
        cluster.propose(OTHER_FOLLOWER, LEADER, link);
    }
    cluster.wait(500);
    cluster.take_messages(OTHER_FOLLOWER);
    cluster.write(load(LoadCommand::Abandon));

    cluster.take_events(FOLLOWER);
    cluster.fetch(FOLLOWER, key);
    let events = cluster.take_events(FOLLOWER);
    assert!(!events.is_empty(), "the fetch gets no answer");
    assert_eq!(List::decode(&filled_state(&events)).count, 2 * HOT_THRESHOLD);
}
