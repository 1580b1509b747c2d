use liana_model::Key;
use liana_model::block::{self, Block, BlockWrite};
use liana_model::catalog::LinkType;
use liana_model::change::Change;
use liana_model::command::{LinkEdit, Operation};
use liana_model::list::{Capacity, Link, List};
use liana_model::object::Object;
use liana_protocol::peer::{ConnectionEvent, StreamEvent};

use super::cluster::*;

/// Returns the replay with which the follower's stream has opened.
fn take_replay(cluster: &mut Cluster) -> Option<Vec<Change>> {
    match cluster.take_events(FOLLOWER).first() {
        Some(StreamEvent::Opened { missed, .. }) => missed.clone(),
        other => panic!("the stream began with {other:?}"),
    }
}

#[test]
fn a_follower_that_moves_to_another_replica_is_sent_only_the_changes_to_what_it_caches() {
    let mut cluster = Cluster::three_regions();
    let ids: Vec<_> = cluster.ids_on(0).take(2).collect();
    cluster.write(put(ids[0], "seen"));
    let position = cluster.replica(LEADER, 0).position();
    let missed = cluster.write(put(ids[0], "missed"));
    cluster.write(put(ids[1], "not cached"));
    cluster.wait(300);

    let other_leader = cluster.topology.find_node("r1-leader-1").unwrap();
    cluster.subscribe(FOLLOWER, other_leader, position, &[Key::object(ids[0])]);

    let replay = take_replay(&mut cluster).unwrap();
    assert_eq!(replay.iter().map(|change| change.version).collect::<Vec<_>>(), [missed.version]);
}

#[test]
fn an_idle_leader_keeps_a_change_for_a_day_and_no_longer_than_two() {
    let mut cluster = Cluster::one_region();
    let post = cluster.an_id();
    cluster.write(put(post, "first"));
    let position = cluster.replica(LEADER, 0).position();
    cluster.wait(1000);
    cluster.write(put(post, "personal"));
    let has_change = [(); 2].map(|()| {
        cluster.skip(crate::timeouts::REPLAY_LIFETIME);
        cluster.take_events(FOLLOWER);
        cluster.subscribe(FOLLOWER, LEADER, position, &[Key::object(post)]);
        take_replay(&mut cluster).is_some()
    });
    assert_eq!(has_change, [true, false]);
}

#[test]
fn a_change_that_is_too_large_for_the_buffer_costs_a_follower_only_that_item() {
    let mut cluster = Cluster::one_region();
    let post = cluster.an_id();
    let position = cluster.replica(LEADER, 0).position();
    cluster.write(put(post, &"x".repeat(REPLAY_BYTES)));
    cluster.wait(300);

    cluster.subscribe(FOLLOWER, LEADER, position, &[Key::object(post)]);
    assert!(matches!(&take_replay(&mut cluster).unwrap()[..], [only] if only.is_invalidation()));
}

#[test]
fn a_follower_that_has_missed_more_than_the_buffer_holds_must_drop_its_cache() {
    let mut cluster = Cluster::one_region();
    let post = cluster.an_id();
    let position = cluster.replica(LEADER, 0).position();
    (0..REPLAY_BYTES / 200).for_each(|_| _ = cluster.write(put(post, &"x".repeat(200))));
    cluster.wait(300);

    cluster.subscribe(FOLLOWER, LEADER, position, &[Key::object(post)]);
    assert_eq!(take_replay(&mut cluster), None);

    cluster.write(put(post, "later"));
    assert_eq!(cluster.take_changes(FOLLOWER), [], "its subscriptions ended with its cache");
}

#[test]
fn a_replica_that_is_behind_the_follower_opens_the_stream_only_when_it_has_caught_up() {
    let mut cluster = Cluster::three_regions();
    let post = cluster.an_id();
    let other_leader = cluster.topology.find_node("r2-leader-1").unwrap();
    cluster.handle(LEADER, other_leader, ConnectionEvent::Down);
    cluster.write(put(post, "hello"));

    cluster.subscribe(FOLLOWER, other_leader, cluster.replica(LEADER, 0).position(), &[]);
    assert_eq!(cluster.take_messages(FOLLOWER), []);

    cluster.handle(LEADER, other_leader, ConnectionEvent::Up(liana_model::format::Formats::KNOWN.newest));
    cluster.wait(1000);
    assert_eq!(take_replay(&mut cluster), Some(Vec::new()));
}

#[test]
fn an_update_invalidates_the_lists_for_whose_new_links_it_has_no_room() {
    let mut cluster = Cluster::one_region();
    let [inbox, archive] = [7, 8].map(|id| LinkType { id, inverse: None });
    let owners: Vec<_> = cluster.ids_on(0).take(100).collect();
    cluster.open_stream(FOLLOWER);
    for &id1 in &owners {
        let edit = LinkEdit::Add { time: None, data: vec![0; Link::MAX_DATA].into() };
        cluster.write(Operation::Link { id1, kind: inbox, id2: 1, edit });
        cluster.fetch(FOLLOWER, Key::list(id1, archive.id));
    }
    cluster.take_events(FOLLOWER);

    let retype = |&id1| BlockWrite::Link { id1, kind: inbox, id2: 1, edit: LinkEdit::Retype(archive) };
    cluster.propose(OTHER_FOLLOWER, LEADER, Operation::Block(Block(owners.iter().map(retype).collect())));
    cluster.wait(300);

    let changes = cluster.take_changes(FOLLOWER);
    assert_eq!(changes.len(), owners.len());
    assert!(changes.iter().map(Change::data_len).sum::<usize>() <= block::MAX_BYTES);
    let patched: Vec<_> = changes.iter().filter_map(|change| change.patch(&[], Capacity::CACHE)).collect();
    assert_eq!(patched.len(), block::MAX_BYTES / Link::MAX_DATA);
    assert!(patched.iter().all(|state| List::decode(state).count == 1));
}

#[test]
fn a_congested_follower_is_sent_small_changes_and_drops_a_large_object_that_has_changed() {
    let mut cluster = Cluster::one_region();
    let ids: Vec<_> = cluster.ids_on(0).take(2).collect();
    cluster.open_stream(FOLLOWER);
    for &id in &ids {
        cluster.write(put(id, "old"));
        cluster.fetch(FOLLOWER, Key::object(id));
    }
    cluster.take_events(FOLLOWER);

    cluster.congest(LEADER, FOLLOWER);
    cluster.write(put(ids[0], "small"));
    cluster.write(put(ids[1], &"large".repeat(1000)));
    cluster.wait(300);

    let [small, large] = &cluster.take_changes(FOLLOWER)[..] else { panic!("two objects have changed") };
    let old = Object { version: 1, kind: b"post", data: b"old" }.encode();
    assert!(small.patch(&old, Capacity::CACHE).unwrap().ends_with(b"small"));
    assert_eq!(large.data_len(), 0);
    assert_eq!([&old[..], &[]].map(|state| large.patch(state, Capacity::CACHE)), [None, None]);
}
