//! Sends the requests for heartbeats, and handles their answers.
//!
//! The follower asks, and the answer echoes the follower's clock. So a heartbeat proves that the connection
//! works in both directions. A heartbeat that was delayed in a queue is dated by its request, and so counts
//! as an old one.

use std::collections::BTreeMap;

use liana_model::history::{HistoryId, ShardPosition};
use liana_model::seal::SealedPosition;
use liana_model::{Millis, NodeId, Now, ShardId};
use liana_protocol::peer::{Connections, Health, HeartbeatEntry, Message};

use crate::replica::{Heartbeat, Replica, reaches};
use crate::source::Source;
use crate::timeouts::{FALL_BACK_AFTER, HEARTBEAT_EVERY, SILENT_AFTER};
use crate::timers::Timer;

/// Collects the requests of one iteration, so that each leader gets one message for all of its shards.
#[derive(Default)]
pub struct HeartbeatRequests(BTreeMap<NodeId, Vec<ShardId>>);

impl HeartbeatRequests {
    /// Asks the replica at most once in each period of [`HEARTBEAT_EVERY`]. If it is not connected, asks for
    /// a connection instead.
    pub(crate) fn add(
        &mut self,
        shard: ShardId,
        replica: &mut Replica,
        connections: &mut Connections,
        now: Now,
    ) {
        replica.awaited_since.get_or_insert(now.steady);
        let round = Some(now.steady / HEARTBEAT_EVERY);
        if replica.asked_in != round && connections.want(replica.node) {
            replica.asked_in = round;
            self.0.entry(replica.node).or_default().push(shard);
        }
    }

    /// Sends what has been collected.
    pub fn send(&mut self, connections: &mut Connections, now: Now) {
        for (leader, shards) in std::mem::take(&mut self.0) {
            connections.send(leader, &Message::HeartbeatRequest { stamp: now.steady, shards });
        }
    }
}

impl Source {
    /// Handles a replica's answer to the request that was sent at `asked_at`.
    pub fn on_heartbeat(
        &mut self,
        from: NodeId,
        status: HeartbeatEntry,
        asked_at: Millis,
        connections: &mut Connections,
        now: Now,
    ) {
        let own = self.position().version;
        let Some(replica) = self.replica_mut(from) else { return };
        let is_first = replica.heartbeat.is_none();
        let was_current = replica.heartbeat.is_some_and(|last| last.status.health == Health::Current);
        let heartbeat = replica.on_heartbeat(status, asked_at, own, now);
        let replica = *replica;
        if !heartbeat.status.may_answer && now.steady >= replica.reminded_from {
            self.send_last_reported(&replica, connections);
        }
        self.note_loss(from, &heartbeat, now);
        if self.is_lost() || (!heartbeat.may_stream() && self.is_subscribed_to(from)) {
            self.close(connections);
        }
        if is_first && let Some(position) = replica.unsaved_evidence {
            connections.send(from, &self.report(position));
        }
        if is_first && replica.is_muted {
            self.pass_on_evidence_of_muted(connections);
        }
        if is_first || status.health != Health::Current || status.position.history < self.furthest().history {
            self.send_furthest_seen(from, connections);
        }
        if !was_current || self.forks.awaits_judgement() {
            let furthest = (self.furthest(), self.timers.at(Timer::Furthest));
            for (position, age) in self.forks.seen_in_earlier_eras(furthest, &status.position, now) {
                connections.send(from, &Message::SeenInEarlierEra { shard: self.shard, position, age });
            }
            self.forks.note_shown(&status.position, status.health, now);
        }
        // The heartbeat has come through the same queue as the stream.
        if self.node() == Some(from) && replica.is_prompt(now) && self.progress.reaches(&status.position) {
            self.timers.clear(Timer::Backlog);
        }
        if !replica.is_local() {
            self.timers.raise(Timer::RemoteReached, asked_at);
        }
        if !replica.is_local() || heartbeat.is_current() {
            self.note_contact(heartbeat.dated, replica.round_trip);
        }
        if heartbeat.is_current() || reaches(&status.position, &self.furthest_heard) {
            self.furthest_heard = status.position;
        }
        if heartbeat.is_current() {
            self.timers.raise(Timer::FallBack, heartbeat.dated + FALL_BACK_AFTER);
        }
        if heartbeat.is_current() && self.node() != Some(from) {
            self.current_positions.note(status.position, asked_at, self.timers.at(Timer::Behind), now);
            self.credit_reached_positions();
            if !self.progress.reaches(&status.position) {
                self.timers.raise(Timer::NewerSeen, heartbeat.dated);
            }
        }
        self.raise_stable();
        self.assert_invariants();
    }

    /// The latest history that any replica has shown.
    pub fn latest_history(&self) -> HistoryId {
        self.replicas.iter().map(|replica| replica.reported.history).fold(self.furthest().history, Ord::max)
    }

    /// Keeps a position for a replica that is read-only or muted, which gets it back on each new connection. Any other replica
    /// can save its verdict, and is heard by the voters. The position follows its heartbeat.
    pub fn keep_evidence(&mut self, from: NodeId, position: ShardPosition, connections: &mut Connections) {
        let may_be_read_only = |it: Heartbeat| matches!(it.status.health, Health::ReadOnly | Health::Lost);
        if let Some(replica) = self.replica_mut(from)
            && position.is_possible()
            && (replica.is_muted || replica.heartbeat.is_none_or(may_be_read_only))
            && replica.unsaved_evidence.replace(position) != Some(position)
            && replica.is_muted
        {
            self.pass_on_evidence_of_muted(connections);
        }
    }

    /// Handles a local replica's report of how far the replicas in other regions have come.
    pub fn on_peers_position(&mut self, position: ShardPosition, now: Now) {
        self.timers.set(Timer::PeersReported, now.steady);
        if reaches(&position, &self.furthest_heard) {
            self.furthest_heard = position;
        }
    }

    /// Notes that the shard is lost, or that it has come back. The loss is remembered even if the connection
    /// to the reporting replica breaks, so that the follower does not move to an older replica in the
    /// meantime.
    fn note_loss(&mut self, from: NodeId, heartbeat: &Heartbeat, now: Now) {
        let HeartbeatEntry { position, health, may_answer, .. } = heartbeat.status;
        // A replica with no history is empty, and its heartbeat applies to whichever history the shard had.
        let is_superseded = position.history != HistoryId::NONE && position.history < self.furthest().history;
        let history = position.history.max(self.furthest().history);
        let disproves = |replica: &Replica| replica.is_current(now) && replica.reported.history >= history;
        if health == Health::Lost && !is_superseded && !self.replicas.iter().any(disproves) {
            self.lost = Some((from, history));
        }
        if let Some((reporter, lost_history)) = self.lost {
            let is_back = position.history == lost_history && (heartbeat.is_current() || from == reporter);
            if may_answer && (position.history > lost_history || is_back) {
                self.lost = None;
            }
        }
    }

    /// Detects the end of a network partition, from which the follower's time to catch up is counted. The silence of
    /// a stall was no network partition, so its end earns no such time.
    pub(crate) fn note_contact(&mut self, at: Millis, round_trip: Millis) {
        if at > self.timers.at(Timer::Contact) + SILENT_AFTER && self.listened_for(at) >= FALL_BACK_AFTER {
            // The network healed three round trips ago: the new connection took two, and the heartbeat took
            // one.
            self.timers.raise(Timer::Behind, at.saturating_sub(3 * round_trip));
            self.timers.set(
                Timer::FirstHealed,
                self.timers.get(Timer::FirstHealed).unwrap_or(self.timers.at(Timer::Behind)),
            );
        }
        self.timers.raise(Timer::Contact, at);
    }

    /// Reminds a restarted local replica, which is not yet allowed to answer reads, of the position that it
    /// last reported.
    ///
    /// A replica syncs its log but not its commit index, so it restarts slightly behind its followers. If the
    /// region is cut off, only those followers can tell it what was committed, and so show that its disk is
    /// not an old one.
    fn send_last_reported(&self, replica: &Replica, connections: &mut Connections) {
        fail::fail_point!("no-reminder", |_| ());
        if let Some(reported) = replica.sealed
            && replica.is_local()
            && !replica.may_predate_close
            && replica.reported.version > 0
            && replica.reported.is_possible()
        {
            connections.send(replica.node, &Message::SealedReminder { shard: self.shard, reported });
        }
    }

    /// The stream's replica is closed for a bulk load, at the present position.
    pub fn note_closed_for_load(&mut self) {
        for replica in &mut self.replicas {
            replica.may_predate_close |= !reaches(&replica.reported, &self.progress.position());
        }
    }

    /// Keeps the latest proofs, and those of the positions that the follower may yet report.
    pub fn keep_proof(&mut self, sealed: SealedPosition) {
        if self.proofs.len() > 64 {
            let kept = self.replicas.iter().flat_map(|it| [Some(it.reported), it.unsaved_evidence]).flatten();
            let needed = Vec::from_iter(kept.chain(self.own_evidence()).chain(self.evidence_of_muted()));
            let recent = self.proofs.split_off(48);
            self.proofs.retain(|it| needed.contains(&it.position));
            self.proofs.extend(recent);
        }
        if !self.proofs.contains(&sealed) {
            self.proofs.push(sealed);
        }
    }

    pub(crate) fn report(&self, position: ShardPosition) -> Message {
        match self.proofs.iter().find(|it| it.position == position) {
            Some(&sealed) => Message::Vouched { shard: self.shard, sealed },
            None => Message::FurthestSeen { shard: self.shard, position },
        }
    }

    /// Keeps the proof that a reminder needs.
    pub fn note_sealed(&mut self, from: NodeId, sealed: SealedPosition) {
        if let Some(replica) = self.replica_mut(from)
            && sealed.position.is_possible()
            && reaches(&sealed.position, &replica.sealed.map_or(replica.reported, |known| known.position))
        {
            replica.sealed = Some(sealed);
        }
    }

    /// Lets the replica detect that its history does not pass through the position that this follower has
    /// seen.
    pub(crate) fn send_furthest_seen(&self, replica: NodeId, connections: &mut Connections) {
        for position in self.own_evidence().chain(self.evidence_of_muted()) {
            connections.send(replica, &self.report(position));
        }
    }
}
