//! Tests the rule for a follower in a cluster of three regions. The test plays the leaders.

use liana_model::Millis;
use liana_model::cluster::{ClusterSpec, Survive, Topology};
use liana_model::history::{HistoryId, ShardPosition};
use liana_model::{NodeId, Version};
use liana_protocol::peer::Health::{Behind, Current};
use liana_protocol::peer::{Connections, Health, HeartbeatEntry};

use super::*;
use crate::HeartbeatRequests;

const LOCAL: NodeId = 0;
const REMOTE: NodeId = 2;

struct Fixture {
    source: Source,
    now: Now,
}

fn at(version: Version) -> ShardPosition {
    ShardPosition { history: HistoryId(1), version, ..ShardPosition::default() }
}

impl Fixture {
    /// Both replicas are current. `node` has brought the follower to version 200, and the other replica is at
    /// 100.
    fn streaming_from(node: NodeId) -> Fixture {
        let topology = Topology::new(ClusterSpec::uniform(3, 1, 1, Survive::Region)).unwrap();
        let now = Now { steady: 10_000, wall_us: 0 };
        let mut fixture = Fixture { source: Source::new(&topology, 0, 1, true, now), now };
        let number = fixture.source.stream.subscribe(Choice { node, at_least: 0 });
        assert!(fixture.source.on_opened(node, number, &at(200), now));
        fixture.source.note_reported(node, at(200));
        fixture.source.on_advanced(at(200), Current, now);
        for replica in [LOCAL, REMOTE] {
            fixture.on_heartbeat(replica, at(if replica == node { 200 } else { 100 }), Current);
        }
        fixture
    }

    fn on_heartbeat(&mut self, from: NodeId, position: ShardPosition, health: Health) {
        self.on_late_heartbeat(0, from, position, health);
    }

    fn on_late_heartbeat(&mut self, delay: Millis, from: NodeId, position: ShardPosition, health: Health) {
        let round_trip = self.source.replicas.iter().find(|replica| replica.node == from).unwrap().round_trip;
        let status = HeartbeatEntry { shard: 0, position, health, may_answer: true };
        self.source.on_heartbeat(
            from,
            status,
            self.now.steady - round_trip - delay,
            &mut Connections::new(6),
            self.now,
        );
    }

    /// Repeats these heartbeats until the rule names another replica. Returns that choice, and how long it
    /// took.
    fn await_move(&mut self, heartbeats: &[(NodeId, ShardPosition, Health)]) -> Option<(Choice, Millis)> {
        (250..=10_000).step_by(250).find_map(|waited| {
            self.now.steady += 250;
            for &(from, position, health) in heartbeats.iter() {
                self.on_heartbeat(from, position, health);
            }
            let choice =
                choose(&self.source, self.now).filter(|choice| Some(choice.node) != self.source.node());
            Some((choice?, waited))
        })
    }
}

#[test]
fn a_local_replica_that_is_behind_gets_two_seconds_and_a_silent_one_less() {
    let remote = Choice { node: REMOTE, at_least: 200 };
    let heartbeats = [(REMOTE, at(300), Current), (LOCAL, at(200), Behind)];
    assert_eq!(Fixture::streaming_from(LOCAL).await_move(&heartbeats), Some((remote, 2000)));
    assert_eq!(Fixture::streaming_from(LOCAL).await_move(&heartbeats[..1]), Some((remote, 1500)));
}

#[test]
fn in_a_slow_election_it_takes_the_furthest_replica_and_a_silent_one_only_delays_that() {
    let heartbeats = [(LOCAL, at(200), Behind), (REMOTE, at(300), Behind), (4, at(250), Behind)];
    let remote = Choice { node: REMOTE, at_least: 200 };
    assert_eq!(
        Fixture::streaming_from(LOCAL).await_move(&heartbeats).map(|(choice, _)| choice),
        Some(remote)
    );
    assert_eq!(Fixture::streaming_from(LOCAL).await_move(&heartbeats[..2]), Some((remote, 3000)));

    let all_caught_up = heartbeats.map(|(node, _, health)| (node, at(200), health));
    assert_eq!(Fixture::streaming_from(LOCAL).await_move(&all_caught_up), None);
}

#[test]
fn a_follower_returns_only_to_a_local_replica_that_keeps_up_with_it() {
    let returns_to = |version| {
        Fixture::streaming_from(REMOTE)
            .await_move(&[(LOCAL, at(version), Current), (REMOTE, at(200), Current)])
    };
    assert_eq!(returns_to(200), Some((Choice { node: LOCAL, at_least: 200 }, 250)));
    assert_eq!(returns_to(150), None);
}

#[test]
fn with_no_current_replica_it_keeps_a_remote_stream_until_that_is_badly_delayed() {
    let mut fixture = Fixture::streaming_from(REMOTE);
    assert_eq!(fixture.await_move(&[(LOCAL, at(100), Behind), (REMOTE, at(200), Behind)]), None);
    fixture.on_late_heartbeat(600, REMOTE, at(200), Behind);
    assert_eq!(choose(&fixture.source, fixture.now), Some(Choice { node: LOCAL, at_least: 100 }));
}

#[test]
fn a_follower_that_is_cut_off_from_its_remote_stream_falls_back_once_an_election_would_have_ended() {
    let fallback = Choice { node: LOCAL, at_least: 100 };
    assert_eq!(
        Fixture::streaming_from(REMOTE).await_move(&[(LOCAL, at(100), Behind)]),
        Some((fallback, 2500))
    );
}

#[test]
fn a_replica_that_is_behind_what_it_had_reported_is_no_source_whatever_it_says() {
    assert_eq!(Fixture::streaming_from(REMOTE).await_move(&[(LOCAL, at(90), Current)]), None);
}

#[test]
fn it_never_falls_back_on_another_region_or_on_an_earlier_history() {
    assert_eq!(Fixture::streaming_from(LOCAL).await_move(&[(REMOTE, at(150), Behind)]), None);

    let mut fixture = Fixture::streaming_from(REMOTE);
    fixture.source.on_advanced(ShardPosition { history: HistoryId(2), ..at(300) }, Current, fixture.now);
    assert_eq!(fixture.await_move(&[(LOCAL, at(400), Current)]), None);
}

#[test]
fn a_late_heartbeat_attracts_no_stream_but_still_keeps_an_old_copy_from_being_served() {
    let mut fixture = Fixture::streaming_from(LOCAL);
    assert_eq!(fixture.await_move(&[(LOCAL, at(200), Behind)]), None);
    for _ in 0..20 {
        fixture.now.steady += 250;
        fixture.on_heartbeat(LOCAL, at(200), Behind);
        fixture.on_late_heartbeat(2000, REMOTE, at(300), Current);
        assert_eq!(choose(&fixture.source, fixture.now).map(|choice| choice.node), Some(LOCAL));
    }
    assert!(fixture.source.reads_held().contains(&fixture.now.steady));
    assert!(
        !fixture.source.reads_held().contains(&(fixture.now.steady + 500)),
        "unless the region is cut off"
    );
}

#[test]
fn a_follower_that_catches_up_only_in_steps_holds_its_reads_after_three_seconds_until_it_is_current() {
    let mut fixture = Fixture::streaming_from(LOCAL);
    for step in 1..=20 {
        fixture.now.steady += 250;
        fixture.on_heartbeat(LOCAL, at(200 + step), Behind);
        fixture.on_heartbeat(REMOTE, at(300 + step), Current);
        fixture.source.on_advanced(at(200 + step), Behind, fixture.now);
        assert_eq!(fixture.source.reads_held().contains(&fixture.now.steady), 250 * step >= 3000);
    }
    fixture.on_heartbeat(LOCAL, at(320), Current);
    fixture.source.on_advanced(at(320), Current, fixture.now);
    assert!(!fixture.source.reads_held().contains(&fixture.now.steady));
}

#[test]
fn every_remote_replica_is_asked_as_soon_as_the_local_one_is_not_current_though_its_stream_advances() {
    for health in [Current, Behind, Health::Recovering] {
        let mut fixture = Fixture::streaming_from(LOCAL);
        fixture.source.note_reported(4, at(100));
        fixture.now.steady += 1500;
        fixture.on_heartbeat(LOCAL, at(210), health);
        fixture.source.on_advanced(at(210), health, fixture.now);

        let mut requests = HeartbeatRequests::default();
        let mut connections = Connections::new(6);
        let remote = [REMOTE, 4];
        for &node in &remote {
            connections.set_connected(node, true);
        }
        fixture.source.request_heartbeats(&mut requests, &Default::default(), &mut connections, fixture.now);
        requests.send(&mut connections, fixture.now);
        assert_eq!(remote.map(|node| connections.pending(node).is_empty()), [health == Current; 2]);
    }
}

/// A deposed primary that has just resumed from a pause believes that it is current, and will never catch up.
#[test]
fn a_replica_that_did_not_catch_up_with_the_follower_is_passed_over_once_it_knows_that_it_is_behind() {
    let mut fixture = Fixture::streaming_from(REMOTE);
    fixture.source.stream.close();
    fixture.on_heartbeat(REMOTE, at(200), Behind);
    for (health, node) in [(Current, LOCAL), (Behind, REMOTE)] {
        fixture.on_heartbeat(LOCAL, at(150), health);
        assert_eq!(choose(&fixture.source, fixture.now), Some(Choice { node, at_least: 200 }));
    }
}

#[test]
fn a_replica_that_is_ahead_but_may_not_answer_holds_the_reads_unless_the_region_is_cut_off() {
    for (ahead, source) in [(REMOTE, LOCAL), (LOCAL, REMOTE)] {
        let mut fixture = Fixture::streaming_from(source);
        let status =
            HeartbeatEntry { shard: 0, position: at(300), health: Health::Recovering, may_answer: false };
        for step in 1..=40 {
            fixture.now.steady += 250;
            let Fixture { source: follower, now } = &mut fixture;
            let is_cut_off = step > 20;
            if !is_cut_off || ahead == LOCAL {
                follower.on_heartbeat(ahead, status, now.steady, &mut Connections::new(6), *now);
            }
            if !is_cut_off || source == LOCAL {
                fixture.on_heartbeat(source, at(200), Behind);
            }
            assert_eq!(fixture.source.reads_held().contains(&fixture.now.steady), (12..30).contains(&step));
        }
    }
}

#[test]
fn a_follower_that_lags_its_own_current_source_holds_its_reads_until_it_has_caught_up() {
    let mut fixture = Fixture::streaming_from(LOCAL);
    // The follower takes a second over each quarter of a second of its stream. The three seconds count from that first quarter.
    for second in 1..=20 {
        fixture.now.steady += 1000;
        fixture.on_late_heartbeat(750 * second, LOCAL, at(200 + second), Current);
        fixture.source.on_advanced(at(200 + second), Current, fixture.now);
        assert_eq!(fixture.source.reads_held().contains(&(fixture.now.steady + 999)), second >= 3);
    }
    fixture.on_heartbeat(LOCAL, at(300), Current);
    fixture.source.on_advanced(at(300), Current, fixture.now);
    assert!(!fixture.source.reads_held().contains(&fixture.now.steady));
}

#[test]
fn a_restarted_replica_is_taken_only_if_it_is_ahead_and_holds_what_it_had_told_this_follower() {
    for (told, holds, is_taken) in [(100, 300, true), (0, 300, false), (400, 300, false), (100, 200, false)] {
        let mut fixture = Fixture::streaming_from(LOCAL);
        fixture.source.note_reported(4, at(told));
        let status =
            HeartbeatEntry { shard: 0, position: at(holds), health: Health::Recovering, may_answer: false };
        for _ in 0..16 {
            fixture.now.steady += 250;
            fixture.on_heartbeat(LOCAL, at(200), Behind);
            fixture.source.on_heartbeat(4, status, fixture.now.steady, &mut Connections::new(6), fixture.now);
        }
        let (node, at_least) = if is_taken { (4, 201) } else { (LOCAL, 200) };
        assert_eq!(choose(&fixture.source, fixture.now), Some(Choice { node, at_least }));
    }
}
