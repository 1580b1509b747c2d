//! Tests the auditor inside a real partition. The test plays the leader.

use std::sync::Arc;

use bytes::Bytes;
use liana_model::change::{Change, Effect};
use liana_model::cluster::{ClusterSpec, Survive, Topology};
use liana_model::list::{Capacity, Link, LinkPosition, List};
use liana_model::object::Object;
use liana_model::{Key, NodeId, Now, Watermark, history};
use liana_protocol::peer::{self, ConnectionEvent, Health, HeartbeatEntry, Message, StreamEvent};

use crate::partition::state::PartitionState;
use crate::shared::PartitionView;
use crate::{Input, PartitionLayout, Settings, Shared};

const LEADER: NodeId = 0;
const POST: Key = Key::object(7);
const LIKES: Key = Key::list(7, 1);
const SHARD_AGE: u64 = 3_600_000;

struct Fixture {
    partition: PartitionState,
    view: PartitionView,
    now: Now,
}

impl Fixture {
    /// A partition with the shard's stream open, and one entry in its cache.
    fn holding(key: Key, state: &[u8]) -> Fixture {
        Fixture::in_cluster(first_config(), key, state)
    }

    fn in_cluster(topology: Topology, key: Key, state: &[u8]) -> Fixture {
        let topology = Arc::new(topology);
        let settings = Settings::for_one_thread(1 << 20);
        let shared = Shared::new(topology.clone(), 1, PartitionLayout::from_table(&[0, 0]), settings);
        let view = PartitionView::new(topology, 1, settings.cache_bytes, settings.unsubscribe_policy, 1);
        let now = Now::default();
        let mut fixture = Fixture { partition: PartitionState::new(&view, shared, 0, 1, now), view, now };
        let watermark = Watermark { version: 100, age: SHARD_AGE, ..Watermark::default() };
        let health = Health::Current;
        fixture.receive(ConnectionEvent::Up(liana_model::format::Formats::KNOWN.newest));
        let position = history::ShardPosition { version: 100, ..Default::default() };
        let replicas = vec![HeartbeatEntry { shard: 0, position, health, may_answer: true }];
        fixture.receive(ConnectionEvent::Message(Message::Heartbeat { stamp: 0, replicas }));
        fixture.partition.flush(&fixture.view, now);
        fixture.stream(StreamEvent::Opened { stream: 1, watermark, applied: position, missed: None, health });
        fixture.view.cache.insert(0, key, state);
        fixture
    }

    fn receive(&mut self, event: ConnectionEvent) {
        self.partition.handle(Input::Connection(LEADER, event), &mut self.view, self.now);
    }

    fn stream(&mut self, event: StreamEvent) {
        self.receive(ConnectionEvent::Message(Message::Stream { shard: 0, event }));
    }

    fn wait_until_asked_for(&mut self, key: Key) {
        self.now.steady += super::AUDIT_EVERY;
        self.partition.tick(&self.view, self.now);
        let mut sent = self.partition.connections().pending(LEADER);
        let mut messages = std::iter::from_fn(|| peer::decode(&mut sent).unwrap());
        assert!(messages.any(|message| matches!(message, Message::Fetch { key: asked, .. } if asked == key)));
    }

    /// Delivers a fill, and returns how many audits and mismatches it caused.
    fn fill(&mut self, key: Key, state: &[u8]) -> (u64, u64) {
        self.stream(StreamEvent::Fill { key, depth: 0, state: Bytes::copy_from_slice(state) });
        let activity = self.partition.take_activity();
        (activity.audits, activity.mismatches)
    }
}

fn first_config() -> Topology {
    Topology::new(ClusterSpec::uniform(1, 1, 1, Survive::Nothing)).unwrap()
}

fn post(version: u64, text: &str) -> Vec<u8> {
    Object { version, kind: b"post", data: text.as_bytes() }.encode()
}

/// A list that was built by one write for each id, oldest first.
fn likes(by: &[u64]) -> Vec<u8> {
    (1..).zip(by).fold(Vec::new(), |state, (time, &id2)| {
        let link = Link { position: LinkPosition { time, id2 }, data: b"" };
        List::decode(&state).patched(time, None, Some(link), Capacity::CACHE)
    })
}

#[test]
fn a_planted_entry_is_found_counted_and_repaired() {
    for (key, planted, truth) in [
        (POST, post(5, "hello"), post(6, "hello")),
        (POST, post(5, "hellp"), post(5, "hello")),
        (POST, post(5, "deleted"), vec![]),
        (LIKES, likes(&[1, 2]), likes(&[1, 2, 3])),
        (LIKES, likes(&[1, 9, 3]), likes(&[1, 2, 3])),
    ] {
        let mut fixture = Fixture::holding(key, &planted);
        fixture.wait_until_asked_for(key);
        assert_eq!(fixture.fill(key, &truth), (1, 1));
        assert_eq!(fixture.view.cache.get(0, key), Some(&truth[..]));
        assert_eq!(fixture.partition.status(&fixture.view, fixture.now).report.audit_mismatches, 1);

        fixture.wait_until_asked_for(key);
        assert_eq!(fixture.fill(key, &truth), (1, 0));
    }
}

#[test]
fn a_write_that_lands_during_an_audit_is_no_mismatch() {
    let mut fixture = Fixture::holding(POST, &post(5, "hello"));
    let edited = post(101, "edited");
    fixture.wait_until_asked_for(POST);
    fixture.stream(StreamEvent::Advance {
        follows: 100,
        watermark: Watermark { version: 101, ..Watermark::default() },
        applied: history::ShardPosition { version: 101, ..Default::default() },
        changes: vec![Change { key: POST, version: 101, effect: Effect::State(edited.clone().into()) }],
        health: Health::Current,
    });
    assert_eq!(fixture.fill(POST, &edited), (1, 0));
}

#[test]
fn holding_less_of_a_list_than_the_leader_is_no_mismatch() {
    let whole = likes(&[1, 2, 3]);
    let newest = List::decode(&whole).trimmed(Capacity { links: 1, ..Capacity::CACHE }).encode();
    let mut fixture = Fixture::holding(LIKES, &newest);
    fixture.wait_until_asked_for(LIKES);
    assert_eq!(fixture.fill(LIKES, &whole), (1, 0));
}

#[test]
fn a_state_from_format_11_may_lack_its_deadline_and_nothing_else() {
    let story = |data| super::Object { version: 1, kind: b"story", data };
    let fill = story(b"a").encode_with_deadline(Some(9), liana_model::format::Format::STRICT);
    assert!(super::agree(Key::object(1), &story(b"a").encode(), &fill, true));
    assert!(!super::agree(Key::object(1), &story(b"a").encode(), &fill, false));
    assert!(!super::agree(Key::object(1), &story(b"b").encode(), &fill, true));
}

#[test]
fn a_wrong_deadline_is_a_mismatch_unless_an_upgrade_explains_it_and_is_always_repaired() {
    let format = liana_model::format::Format::STRICT;
    let story =
        |deadline| Object { version: 1, kind: b"story", data: b"a" }.encode_with_deadline(deadline, format);
    let (overdue, later) = (Some(1), Some(2 * SHARD_AGE));
    for (may_be_upgraded, cached, truth, mismatches) in [
        (false, None, later, 1),
        (true, None, overdue, 1),
        (true, Some(3 * SHARD_AGE), later, 1),
        (true, later, None, 1),
        (true, None, later, 0),
    ] {
        let config = if may_be_upgraded {
            first_config().finalized(liana_model::format::Formats::KNOWN.newest).unwrap()
        } else {
            first_config()
        };
        let mut fixture = Fixture::in_cluster(config, POST, &story(cached));
        fixture.wait_until_asked_for(POST);
        assert_eq!(fixture.fill(POST, &story(truth)), (1, mismatches), "{cached:?} for {truth:?}");
        assert_eq!(fixture.view.cache.peek(0, POST), Some(&story(truth)[..]));
    }
}
