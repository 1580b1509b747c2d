//! Tests one partition. The test plays all of its leaders.

use std::collections::BTreeSet;
use std::sync::Arc;

use bytes::Bytes;
use liana_model::cluster::{ClusterSpec, Survive, Topology};
use liana_model::format::Format;
use liana_model::history::ShardPosition;
use liana_model::list::{Capacity, List};
use liana_model::query::Query;
use liana_model::{Key, NodeId, Now, ShardId, Version, Watermark};
use liana_protocol::peer::{self, ConnectionEvent, Health, HeartbeatEntry, Message, StreamEvent};
use liana_protocol::resp::Protocol;

use super::PartitionState;
use crate::fallback::SeenVersion;
use crate::job::{AnswerContent, JobKind, PartitionJob, ReadJob};
use crate::shared::PartitionView;
use crate::{Input, PartitionLayout, Settings, Shared, StreamPolicy, TICK};

const LEADERS_PER_REGION: NodeId = 20;

/// The leaders that a follower among 1,000 nodes connects to in ten seconds. All are current, except the
/// `dead` one.
fn dialled(format: Format, shards: u16, dead: Option<NodeId>) -> BTreeSet<NodeId> {
    let spec = ClusterSpec::uniform(5, LEADERS_PER_REGION.into(), 180, Survive::Region);
    let topology = Arc::new(Topology::new(ClusterSpec { format, shards, ..spec }).unwrap());
    let settings =
        Settings { stream_policy: StreamPolicy::for_cluster(&topology), ..Settings::for_one_thread(1 << 20) };
    let shared = Shared::new(
        topology.clone(),
        LEADERS_PER_REGION,
        PartitionLayout::balanced(&topology, 1, 0),
        settings,
    );
    let mut view = PartitionView::new(
        topology,
        LEADERS_PER_REGION,
        settings.cache_bytes,
        settings.unsubscribe_policy,
        1,
    );
    let mut follower = PartitionState::new(&view, shared, 0, 1, Now::default());
    let mut dialled = BTreeSet::new();
    for now in (0..10_000).step_by(TICK as usize).map(|steady| Now { steady, wall_us: 0 }) {
        follower.tick(&view, now);
        follower.flush(&view, now);
        dialled.extend(follower.connections().take_wanted());
        for &leader in dialled.iter().filter(|&&leader| Some(leader) != dead) {
            if !follower.connections().is_up(leader) {
                follower.handle(
                    Input::Connection(
                        leader,
                        ConnectionEvent::Up(liana_model::format::Formats::KNOWN.newest),
                    ),
                    &mut view,
                    now,
                );
            }
            for heartbeat in take_requests(&mut follower, leader) {
                follower.handle(
                    Input::Connection(leader, ConnectionEvent::Message(heartbeat)),
                    &mut view,
                    now,
                );
            }
        }
    }
    dialled
}

/// Returns a heartbeat for each request that the follower has for that leader.
fn take_requests(follower: &mut PartitionState, leader: NodeId) -> Vec<Message> {
    let bytes = follower.connections().pending(leader).to_vec();
    follower.connections().consume(leader, bytes.len());
    let position = ShardPosition { version: 100, ..ShardPosition::default() };
    let current = |shard| HeartbeatEntry { shard, position, health: Health::Current, may_answer: true };
    let mut rest = &bytes[..];
    let answer = |message| match message {
        Message::HeartbeatRequest { stamp, shards } => {
            Some(Message::Heartbeat { stamp, replicas: shards.into_iter().map(current).collect() })
        }
        _ => None,
    };
    std::iter::from_fn(|| peer::decode(&mut rest).unwrap()).filter_map(answer).collect()
}

#[test]
fn among_a_thousand_nodes_a_follower_dials_only_its_own_region_and_the_other_holders_of_a_dead_leaders_shards()
 {
    for (shards, holder_of_catalog) in [(200, 0), (4096, 19)] {
        // A migrated cluster has no cells yet.
        assert_eq!(dialled(Format::SAFEGUARDS, shards, None), (0..LEADERS_PER_REGION).collect());
        assert_eq!(dialled(Format::FLEET, shards, None), [0, 1, 2, 3, 4, 5, holder_of_catalog].into());
    }
    for format in [Format::SAFEGUARDS, Format::FLEET] {
        let remote =
            dialled(format, 200, Some(0)).into_iter().filter(|&leader| leader >= LEADERS_PER_REGION).count();
        assert!((1..=12).contains(&remote), "it dialled {remote} of the 80 remote leaders");
    }
}

fn at(version: Version) -> (Watermark, ShardPosition) {
    (Watermark { version, ..Watermark::default() }, ShardPosition { version, ..ShardPosition::default() })
}

/// A follower of the first of three regions, which has that leader's stream of the item's shard at version 100.
fn streaming(leader: NodeId, key: Key) -> (PartitionState, PartitionView, ShardId) {
    let (me, now, health) = (1, Now::default(), Health::Current);
    let topology = Arc::new(Topology::new(ClusterSpec::uniform(3, 1, 1, Survive::Region)).unwrap());
    let settings = Settings::for_one_thread(1 << 20);
    let shard = topology.shard_of(key.id);
    let shared = Shared::new(topology.clone(), me, PartitionLayout::balanced(&topology, 1, 0), settings);
    let mut view = PartitionView::new(topology, me, settings.cache_bytes, settings.unsubscribe_policy, 1);
    let mut follower = PartitionState::new(&view, shared, 0, 1, now);
    let (watermark, applied) = at(100);
    let replicas = vec![HeartbeatEntry { shard, position: applied, health, may_answer: true }];
    let up = ConnectionEvent::Up(liana_model::format::Formats::KNOWN.newest);
    for event in [up, ConnectionEvent::Message(Message::Heartbeat { stamp: 0, replicas })] {
        follower.handle(Input::Connection(leader, event), &mut view, now);
    }
    follower.flush(&view, now);
    let opened = StreamEvent::Opened { stream: 1, watermark, applied, missed: None, health };
    follower.handle(on_stream(leader, shard, opened), &mut view, now);
    (follower, view, shard)
}

fn on_stream(leader: NodeId, shard: ShardId, event: StreamEvent) -> Input {
    Input::Connection(leader, ConnectionEvent::Message(Message::Stream { shard, event }))
}

/// The next advance may create the object, so the absence must not be dated after it.
#[test]
fn an_absent_object_is_recorded_at_the_watermark_of_its_fill_though_the_stream_advances_in_the_same_iteration()
 {
    let (remote_leader, key, now, health) = (2, Key::object(7), Now::default(), Health::Current);
    let (follower, view, shard) = &mut streaming(remote_leader, key);
    let shard = *shard;
    let event = |event| on_stream(remote_leader, shard, event);
    let mut read = ReadJob::new(1, Protocol::Resp2, shard, key, 0);
    read.parts.push((0, Query::Object));
    follower.submit(PartitionJob(JobKind::Read(read)), view, now);

    let (watermark, applied) = at(200);
    follower.handle(event(StreamEvent::Fill { key, depth: 0, state: Default::default() }), view, now);
    follower.handle(
        event(StreamEvent::Advance { follows: 100, watermark, applied, changes: Vec::new(), health }),
        view,
        now,
    );
    follower.answer_fills(view);
    let recorded = follower.flush(view, now).find_map(|answer| match answer.content {
        AnswerContent::Shown(_, _, seen) => Some(seen),
        _ => None,
    });
    assert_eq!(recorded, Some(SeenVersion::exactly_absent(shard, 100)));
}

#[test]
fn a_leaders_wait_is_that_of_its_fills() {
    let (leader, later) = (0, Now { steady: 500, wall_us: 0 });
    for (offset, is_filled) in [(0, true), (Capacity::CACHE.links, false), (4000, false)] {
        let (mut follower, mut view, shard) = streaming(leader, Key::list(7, 1));
        let head = List { version: 1, count: 5000, ..List::decode(&[]) }.encode();
        for kind in 1..=200 {
            if !is_filled {
                view.fill(shard, Key::list(7, kind), &head);
            }
            let mut read = ReadJob::new(kind.into(), Protocol::Resp2, shard, Key::list(7, kind), 0);
            read.parts.push((0, Query::Range { offset, limit: 1 }));
            follower.submit(PartitionJob(JobKind::Read(read)), &view, Now::default());
        }
        let asked = follower.connections().pending(leader).to_vec();
        let (mut asked, state) = (&asked[..], Bytes::new);
        let answers = std::iter::from_fn(|| peer::decode(&mut asked).unwrap()).filter_map(|it| match it {
            Message::Fetch { key, depth } => Some(StreamEvent::Fill { key, depth, state: state() }),
            Message::Query { request, .. } => {
                Some(StreamEvent::Answer { request, states: vec![state()], is_truncated: false })
            }
            _ => None,
        });
        answers
            .take(100)
            .for_each(|answer| follower.handle(on_stream(leader, shard, answer), &mut view, later));
        follower.answer_fills(&view);

        assert_eq!(follower.flush(&view, later).filter(|answer| answer.read_bytes() > 0).count(), 100);
        assert_eq!(follower.context.shared.miss_waits.mean(later) > 0, is_filled);
        assert_eq!(follower.context.shared.miss_waits.recent(later).len(), 1, "any answer tells of its room");
    }
}
