//! Which replicas are asked for heartbeats, and what their answers change.
//!
//! The follower asks, and the answer echoes the follower's clock. So a heartbeat proves that the path works in both
//! directions, and one that sat in a queue is dated by its request and not by its arrival.

use std::collections::BTreeMap;

use liana_model::history::HistoryId;
use liana_model::{Millis, NodeId, Now, ShardId};
use liana_protocol::peer::{Connections, Health, HeartbeatEntry, Message};

use super::Source;
use super::replica::{Heartbeat, Replica, reaches};
use crate::timeouts::{FALL_BACK_AFTER, HEARTBEAT_EVERY, SILENT_AFTER};

/// Gathers one turn's requests, so that each leader gets one message for all of its shards.
#[derive(Default)]
pub struct HeartbeatRequests(BTreeMap<NodeId, Vec<ShardId>>);

impl HeartbeatRequests {
    /// Does nothing if the replica has been asked in this round, and dials it if there is no connection.
    fn add(&mut self, shard: ShardId, replica: &mut Replica, connections: &mut Connections, now: Now) {
        let round = Some(now.steady / HEARTBEAT_EVERY);
        if replica.asked_in != round && connections.want(replica.node) {
            replica.asked_in = round;
            self.0.entry(replica.node).or_default().push(shard);
        }
    }

    pub fn send(&mut self, connections: &mut Connections, now: Now) {
        for (leader, shards) in std::mem::take(&mut self.0) {
            connections.send(leader, &Message::HeartbeatRequest { stamp: now.steady, shards });
        }
    }
}

impl Source {
    /// Asks each replica once in each round, unless a nearer one is current.
    pub(super) fn request_heartbeats(
        &mut self,
        requests: &mut HeartbeatRequests,
        connections: &mut Connections,
        now: Now,
    ) {
        // The region's own replicas are given one round, or a shard would dial every region each time that it wakes.
        let was_just_activated = self.awaits_first_stream && now.since(self.behind_since) < HEARTBEAT_EVERY;
        let may_still_answer = |it: &Replica| {
            it.is_local()
                && it.recent_heartbeat(now).is_none()
                && (connections.is_up(it.node) || it.reported.version == 0)
        };
        let is_enough =
            |replica: &&Replica| replica.is_current(now) || (was_just_activated && may_still_answer(replica));
        let reach = self.replicas.iter().find(is_enough).map_or(Millis::MAX, |replica| replica.round_trip);
        for replica in &mut self.replicas {
            if replica.round_trip <= reach {
                requests.add(self.shard, replica, connections, now);
            } else if self.keeps_remote_connections {
                connections.want(replica.node);
            }
        }
    }

    /// A shard that is asleep asks its region's replicas now and then, so that it can [remind](Source::remind) them too.
    pub fn request_heartbeats_while_inactive(
        &mut self,
        requests: &mut HeartbeatRequests,
        connections: &mut Connections,
        now: Now,
    ) {
        for replica in self.replicas.iter_mut().filter(|replica| replica.is_local()) {
            requests.add(self.shard, replica, connections, now);
        }
    }

    pub fn on_heartbeat(
        &mut self,
        from: NodeId,
        status: HeartbeatEntry,
        asked_at: Millis,
        connections: &mut Connections,
        now: Now,
    ) {
        let Some(replica) = self.replicas.iter_mut().find(|replica| replica.node == from) else { return };
        let is_first = replica.heartbeat.is_none();
        let heartbeat = replica.on_heartbeat(status, asked_at, self.position.version, now);
        let replica = *replica;
        if !heartbeat.status.may_answer {
            self.remind(&replica, connections);
        }
        self.note_loss(from, &heartbeat, now);
        if self.is_lost() || (!heartbeat.status.may_answer && self.stream.node() == Some(from)) {
            self.close(connections);
        }
        if is_first || status.health != Health::Current || status.position.history < self.furthest.history {
            self.send_furthest_seen(from, connections);
        }
        self.note_contact(&replica, &heartbeat);
        if heartbeat.is_current() {
            self.fall_back_at = self.fall_back_at.max(heartbeat.dated + FALL_BACK_AFTER);
            if self.node() != Some(from) && !reaches(&self.position, &status.position) {
                self.newer_seen_at = Some(heartbeat.dated).max(self.newer_seen_at);
            }
        }
        self.raise_stable();
    }

    /// A loss outlasts the connection that told of it, so that no older replica is used in the meantime.
    fn note_loss(&mut self, from: NodeId, heartbeat: &Heartbeat, now: Now) {
        let HeartbeatEntry { position, health, may_answer, .. } = heartbeat.status;
        // A replica with no history is an empty one, and its heartbeat applies to whichever history the shard had.
        let is_superseded = position.history != HistoryId::NONE && position.history < self.furthest.history;
        let history = position.history.max(self.furthest.history);
        let disproves = |it: &Replica| it.is_current(now) && it.reported.history >= history;
        if health == Health::Lost && !is_superseded && !self.replicas.iter().any(disproves) {
            self.lost = Some((from, history));
        }
        self.lost.take_if(|&mut (witness, lost)| {
            let is_back = position.history == lost && (heartbeat.is_current() || from == witness);
            may_answer && (position.history > lost || is_back)
        });
    }

    /// The time that the follower has to catch up starts when a partition ends.
    fn note_contact(&mut self, replica: &Replica, heartbeat: &Heartbeat) {
        if replica.is_local() && !heartbeat.is_current() {
            return;
        }
        if heartbeat.dated > self.contact_at + SILENT_AFTER {
            // The dial took two round trips, and the heartbeat one.
            self.behind_since = self.behind_since.max(heartbeat.dated.saturating_sub(3 * replica.round_trip));
        }
        self.contact_at = self.contact_at.max(heartbeat.dated);
    }

    /// A replica syncs its log, but not how much of it is committed, so it restarts a moment behind its followers. In a
    /// region that is cut off, only they can tell it more, and only they can show that its disk is not an old one.
    fn remind(&self, replica: &Replica, connections: &mut Connections) {
        fail::fail_point!("no-reminder", |_| ());
        if replica.is_local() && replica.reported.version > 0 {
            connections
                .send(replica.node, &Message::LastReported { shard: self.shard, reported: replica.reported });
        }
    }

    /// Lets the replica notice if its history does not pass through what this follower has seen.
    pub(super) fn send_furthest_seen(&self, replica: NodeId, connections: &mut Connections) {
        if self.furthest.version > 0 {
            connections.send(replica, &Message::FurthestSeen { shard: self.shard, position: self.furthest });
        }
    }
}
