//! What a follower knows of one replica of a shard.

use liana_model::cluster::Topology;
use liana_model::history::ShardPosition;
use liana_model::seal::SealedPosition;
use liana_model::{Millis, NodeId, Now, RegionId, ShardId, Version};
use liana_protocol::peer::{Health, HeartbeatEntry};

use crate::muted::Consultation;
use crate::timeouts::{HEARTBEAT_EVERY, OLD_REMINDER_AFTER, SILENT_AFTER};

/// One replica's place in the cluster config, and what it has told this follower.
#[derive(Clone, Copy)]
pub struct Replica {
    pub node: NodeId,
    pub region: RegionId,
    /// The configured round trip from the follower. It is zero within the follower's region.
    pub round_trip: Millis,
    /// The replica is moving to another node, so followers should switch to its replacement before it is
    /// deleted.
    pub is_leaving: bool,
    /// The replica is a voter, or may still be one because it is leaving.
    pub is_voter: bool,
    /// The replica is in the shard's home region.
    pub is_at_home: bool,
    /// The replica is the first of the shard's local replicas. Clients send a slot's reads to a follower that
    /// is paired with it.
    pub is_paired: bool,
    /// The other leaders tell the replica nothing, and may not wait for it.
    pub is_muted: bool,
    pub consultation: Option<Consultation>,
    /// The last heartbeat on the present connection.
    pub heartbeat: Option<Heartbeat>,
    /// The furthest position that the replica has reported while it was allowed to answer.
    pub reported: ShardPosition,
    /// The furthest position that the replica has sealed. Each seal comes first, so it is not behind `reported`.
    pub sealed: Option<SealedPosition>,
    /// A position that may show a loss, which the replica has only in its memory.
    pub unsaved_evidence: Option<ShardPosition>,
    /// The number of the period in which the replica was last asked for a heartbeat.
    pub asked_in: Option<u64>,
    /// Since when the follower has been waiting for a heartbeat, or for the connection on which to ask for one.
    pub awaited_since: Option<Millis>,
    /// When the follower asked for the last heartbeat, if that showed that the replica may answer.
    pub sound_at: Option<Millis>,
    /// The follower has stopped asking the replica since then, so what it knows may be of any age.
    pub has_rested: bool,
    /// The replica gets no reminder before this time.
    pub reminded_from: Millis,
    /// What the replica has reported may be from before a bulk load's close. So if it restarts, to hold all of that does not
    /// show that it remembers the close.
    pub may_predate_close: bool,
}

/// A replica's answer, and how it compares with the previous one.
#[derive(Clone, Copy)]
pub struct Heartbeat {
    pub status: HeartbeatEntry,
    /// When the heartbeat would have arrived, had it not been delayed in either direction.
    pub dated: Millis,
    pub arrived_at: Millis,
    /// How many heartbeats in a row have said that the replica is current.
    pub current_streak: u32,
    /// The follower's watermark when the heartbeat arrived.
    pub follower_was_at: Version,
    /// Whether the replica has reached the watermark that the follower had at the previous heartbeat. One that has only
    /// just become current may still be catching up, so it must have reached the present watermark.
    pub keeps_up: bool,
    /// The replica is in another region, has restarted, and may not answer yet. But this follower knew it before, and it
    /// still holds all that it reported then.
    pub is_known_intact: bool,
}

impl Replica {
    /// Lists the shard's replicas, nearest first. Those that are also in `earlier` keep their heartbeats and
    /// positions.
    pub fn all(topology: &Topology, shard: ShardId, me: NodeId, earlier: &[Replica]) -> Vec<Replica> {
        let paired = topology.group(shard).replicas().find(|&node| topology.distance(me, node) == 0);
        let replica = |node| {
            let known = earlier.iter().find(|replica| replica.node == node);
            Replica {
                node,
                region: topology.region_of(node),
                round_trip: topology.distance(me, node),
                is_leaving: !topology.group(shard).has(node),
                is_voter: !topology.group(shard).learners.contains(&node),
                is_at_home: topology.region_of(node) == topology.primary_region(shard),
                is_paired: Some(node) == paired,
                is_muted: topology.is_muted(node),
                consultation: known.and_then(|known| known.consultation),
                heartbeat: known.and_then(|known| known.heartbeat),
                reported: known.map(|known| known.reported).unwrap_or_default(),
                sealed: known.and_then(|known| known.sealed),
                unsaved_evidence: known.and_then(|known| known.unsaved_evidence),
                asked_in: None,
                awaited_since: known.and_then(|known| known.awaited_since),
                sound_at: known.and_then(|known| known.sound_at),
                has_rested: known.is_some_and(|known| known.has_rested),
                reminded_from: known.map_or(0, |known| known.reminded_from),
                may_predate_close: known.is_some_and(|known| known.may_predate_close),
            }
        };
        topology.replicas_near(shard, me).into_iter().map(replica).collect()
    }

    pub fn is_local(&self) -> bool {
        self.round_trip == 0
    }

    /// `asked_at` is the follower's own clock, which the heartbeat echoes. `own` is the follower's watermark.
    pub fn on_heartbeat(
        &mut self,
        mut status: HeartbeatEntry,
        asked_at: Millis,
        own: Version,
        now: Now,
    ) -> Heartbeat {
        self.awaited_since = (self.asked_in > Some(asked_at / HEARTBEAT_EVERY)).then_some(asked_at);
        let holds_reported = reaches(&status.position, &self.reported);
        let has_restarted =
            !status.may_answer && matches!(status.health, Health::Recovering | Health::ReadOnly);
        // A restarted replica may allow itself to answer while it is still behind what it reported to this
        // follower. It may have been reminded by a follower that knew less, or have won an election and not
        // yet committed.
        status.may_answer &= holds_reported;
        if status.may_answer {
            self.note_position(status.position);
            self.may_predate_close = false;
        }
        self.sound_at = status.may_answer.then_some(asked_at);
        if std::mem::take(&mut self.has_rested) && !status.may_answer {
            self.delay_reminders(now);
        }
        let earlier = self.recent_heartbeat(now);
        let is_current = status.may_answer && status.health == Health::Current;
        let heartbeat = Heartbeat {
            status,
            dated: asked_at.saturating_add(self.round_trip).min(now.steady),
            arrived_at: now.steady,
            current_streak: if is_current {
                earlier.map_or(0, |earlier| earlier.current_streak).saturating_add(1)
            } else {
                0
            },
            follower_was_at: own,
            keeps_up: status.position.version
                >= earlier.filter(|it| it.is_current()).map_or(own, |it| it.follower_was_at),
            is_known_intact: has_restarted
                && !self.is_local()
                && self.reported.version > 0
                && holds_reported
                && !self.may_predate_close,
        };
        // The replica was given the position back at its first heartbeat, and has judged it by now.
        self.unsaved_evidence.take_if(|kept| heartbeat.current_streak > 2 && reaches(&status.position, kept));
        *self.heartbeat.insert(heartbeat)
    }

    fn delay_reminders(&mut self, now: Now) {
        fail::fail_point!("old-reminder-comes-first", |_| ());
        self.reminded_from = now.steady + OLD_REMINDER_AFTER;
    }

    pub fn note_position(&mut self, position: ShardPosition) {
        if reaches(&position, &self.reported) {
            self.reported = position;
        }
    }

    /// The last heartbeat, or `None` if the replica is silent.
    pub fn recent_heartbeat(&self, now: Now) -> Option<&Heartbeat> {
        self.heartbeat.as_ref().filter(|heartbeat| now.since(heartbeat.dated) < SILENT_AFTER)
    }

    /// Whether the last heartbeat came without delay, which suggests that misses would get through too.
    pub fn is_prompt(&self, now: Now) -> bool {
        self.heartbeat.is_some_and(|heartbeat| now.since(heartbeat.dated) < 2 * HEARTBEAT_EVERY)
    }

    pub fn owes_heartbeat(&self, now: Now) -> bool {
        self.has_been_awaited(SILENT_AFTER, now)
    }

    /// Whether a heartbeat is this late.
    pub fn has_been_awaited(&self, delay: Millis, now: Now) -> bool {
        self.awaited_since.is_some_and(|since| now.since(since) >= delay + self.round_trip)
    }

    pub fn may_answer(&self, now: Now) -> bool {
        self.recent_heartbeat(now).is_some_and(|heartbeat| heartbeat.status.may_answer)
    }

    pub fn is_current(&self, now: Now) -> bool {
        self.recent_heartbeat(now).is_some_and(Heartbeat::is_current)
    }
}

impl Heartbeat {
    /// Whether the replica would open a stream to this follower.
    pub fn may_stream(&self) -> bool {
        self.status.may_answer || self.is_known_intact
    }

    pub fn is_current(&self) -> bool {
        self.current_streak > 0
    }
}

/// Whether `position` is at least as far as `other`. A later history supersedes all of an earlier one.
pub fn reaches(position: &ShardPosition, other: &ShardPosition) -> bool {
    (position.history, position.version) >= (other.history, other.version)
}
