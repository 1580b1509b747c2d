//! A follower of three regions, with the test as its leaders. A heartbeat's stamp is chosen so that it is on time.

use liana_model::Millis;
use liana_model::cluster::{ClusterSpec, Survive, Topology};
use liana_model::history::{HistoryId, ShardPosition};
use liana_protocol::peer::Health::{Behind, Current};
use liana_protocol::peer::{Connections, Health, HeartbeatEntry};

use super::super::{HeartbeatRequests, Stream};
use super::*;

const NEAR: NodeId = 0;
const FAR: NodeId = 2;

struct Stage {
    source: Source,
    now: Now,
}

fn at(version: Version) -> ShardPosition {
    ShardPosition { history: HistoryId(1), version, ..ShardPosition::default() }
}

impl Stage {
    /// Both replicas are current. That one has brought the follower to version 200, and the other is at 100.
    fn streaming_from(node: NodeId) -> Stage {
        let topology = Topology::new(ClusterSpec::uniform(3, 1, 1, Survive::Region)).unwrap();
        let now = Now { steady: 10_000, wall_us: 0 };
        let mut stage = Stage { source: Source::new(&topology, 0, 1, true, now), now };
        (stage.source.stream, stage.source.is_waking) = (Stream::Open { from: node }, false);
        stage.source.note_reported(node, at(200));
        stage.source.advanced(at(200), Current, now);
        for replica in [NEAR, FAR] {
            stage.hear(replica, at(if replica == node { 200 } else { 100 }), Current);
        }
        stage
    }

    fn hear(&mut self, from: NodeId, position: ShardPosition, health: Health) {
        self.hear_late(0, from, position, health);
    }

    fn hear_late(&mut self, delay: Millis, from: NodeId, position: ShardPosition, health: Health) {
        let round_trip = self.source.replicas.iter().find(|it| it.node == from).unwrap().round_trip;
        let status = HeartbeatEntry { shard: 0, position, health, may_answer: true };
        self.source.hear(
            from,
            status,
            self.now.steady - round_trip - delay,
            &mut Connections::new(6),
            self.now,
        );
    }

    /// Lets rounds of these heartbeats pass until the rule names another replica. Returns it, and how long that took.
    fn await_move(&mut self, heartbeats: &[(NodeId, ShardPosition, Health)]) -> Option<(Choice, Millis)> {
        (250..=10_000).step_by(250).find_map(|waited| {
            self.now.steady += 250;
            heartbeats.iter().for_each(|&(from, position, health)| self.hear(from, position, health));
            let choice = choose(&self.source, self.now).filter(|it| Some(it.node) != self.source.peer());
            Some((choice?, waited))
        })
    }
}

#[test]
fn a_near_replica_that_is_behind_gets_two_seconds_and_a_silent_one_less() {
    let far = Choice { node: FAR, at_least: 200 };
    let heartbeats = [(FAR, at(300), Current), (NEAR, at(200), Behind)];
    assert_eq!(Stage::streaming_from(NEAR).await_move(&heartbeats), Some((far, 2000)));
    assert_eq!(Stage::streaming_from(NEAR).await_move(&heartbeats[..1]), Some((far, 1500)));
}

#[test]
fn in_a_slow_election_it_takes_the_furthest_replica_but_only_if_it_hears_them_all() {
    let heartbeats = [(NEAR, at(200), Behind), (FAR, at(300), Behind), (4, at(250), Behind)];
    let far = Choice { node: FAR, at_least: 200 };
    assert_eq!(Stage::streaming_from(NEAR).await_move(&heartbeats).map(|it| it.0), Some(far));
    assert_eq!(Stage::streaming_from(NEAR).await_move(&heartbeats[..2]), None);

    let all_level = heartbeats.map(|(node, _, health)| (node, at(200), health));
    assert_eq!(Stage::streaming_from(NEAR).await_move(&all_level), None);
}

#[test]
fn a_follower_returns_only_to_a_near_replica_that_keeps_up_with_it() {
    let returns_to = |version| {
        Stage::streaming_from(FAR).await_move(&[(NEAR, at(version), Current), (FAR, at(200), Current)])
    };
    assert_eq!(returns_to(200), Some((Choice { node: NEAR, at_least: 200 }, 250)));
    assert_eq!(returns_to(150), None);
}

#[test]
fn with_no_current_replica_it_keeps_a_far_stream_until_that_only_trickles() {
    let mut stage = Stage::streaming_from(FAR);
    assert_eq!(stage.await_move(&[(NEAR, at(100), Behind), (FAR, at(200), Behind)]), None);
    stage.hear_late(600, FAR, at(200), Behind);
    assert_eq!(choose(&stage.source, stage.now), Some(Choice { node: NEAR, at_least: 100 }));
}

#[test]
fn a_follower_that_is_cut_off_from_its_far_stream_falls_back_once_an_election_would_have_ended() {
    let fallback = Choice { node: NEAR, at_least: 100 };
    assert_eq!(Stage::streaming_from(FAR).await_move(&[(NEAR, at(100), Behind)]), Some((fallback, 2500)));
}

#[test]
fn a_replica_that_is_behind_what_it_had_reported_is_no_source_whatever_it_says() {
    assert_eq!(Stage::streaming_from(FAR).await_move(&[(NEAR, at(90), Current)]), None);
}

#[test]
fn it_never_falls_back_on_another_region_or_on_an_earlier_history() {
    assert_eq!(Stage::streaming_from(NEAR).await_move(&[(FAR, at(150), Behind)]), None);

    let mut stage = Stage::streaming_from(FAR);
    stage.source.advanced(ShardPosition { history: HistoryId(2), ..at(300) }, Current, stage.now);
    assert_eq!(stage.await_move(&[(NEAR, at(400), Current)]), None);
}

#[test]
fn a_late_heartbeat_attracts_no_stream_but_still_keeps_an_old_copy_from_being_served() {
    let mut stage = Stage::streaming_from(NEAR);
    assert_eq!(stage.await_move(&[(NEAR, at(200), Behind)]), None);
    for _ in 0..20 {
        stage.now.steady += 250;
        stage.hear(NEAR, at(200), Behind);
        stage.hear_late(2000, FAR, at(300), Current);
        assert_eq!(choose(&stage.source, stage.now).map(|it| it.node), Some(NEAR));
    }
    assert!(stage.source.reads_held().contains(&stage.now.steady));
    assert!(!stage.source.reads_held().contains(&(stage.now.steady + 500)), "unless the region is cut off");
}

#[test]
fn a_follower_that_catches_up_only_in_steps_holds_its_reads_after_three_seconds_until_it_is_current() {
    let mut stage = Stage::streaming_from(NEAR);
    for step in 1..=20 {
        stage.now.steady += 250;
        stage.hear(NEAR, at(200 + step), Behind);
        stage.hear(FAR, at(300 + step), Current);
        stage.source.advanced(at(200 + step), Behind, stage.now);
        assert_eq!(stage.source.reads_held().contains(&stage.now.steady), 250 * step >= 3000);
    }
    stage.hear(NEAR, at(320), Current);
    stage.source.advanced(at(320), Current, stage.now);
    assert!(!stage.source.reads_held().contains(&stage.now.steady));
}

#[test]
fn every_far_replica_is_asked_as_soon_as_the_near_one_is_not_current_though_its_stream_advances() {
    for health in [Current, Behind, Health::Recovering] {
        let mut stage = Stage::streaming_from(NEAR);
        stage.now.steady += 1500;
        stage.hear(NEAR, at(210), health);
        stage.source.advanced(at(210), health, stage.now);

        let (mut requests, mut links) = (HeartbeatRequests::default(), Connections::new(6));
        let far = [FAR, 4];
        far.iter().for_each(|&node| links.set_connected(node, true));
        stage.source.ask(&mut requests, &mut links, stage.now);
        requests.send(&mut links, stage.now);
        assert_eq!(far.map(|node| links.pending(node).is_empty()), [health == Current; 2]);
    }
}

/// A deposed primary that has just woken takes itself for current, and will never catch up.
#[test]
fn a_replica_that_did_not_catch_up_with_the_follower_is_passed_over_once_it_knows_that_it_is_behind() {
    let mut stage = Stage::streaming_from(FAR);
    stage.source.stream = Stream::Absent;
    stage.hear(FAR, at(200), Behind);
    for (health, node) in [(Current, NEAR), (Behind, FAR)] {
        stage.hear(NEAR, at(150), health);
        assert_eq!(choose(&stage.source, stage.now), Some(Choice { node, at_least: 200 }));
    }
}
