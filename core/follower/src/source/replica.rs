//! What a follower knows of one replica of a shard.

use liana_model::cluster::Topology;
use liana_model::history::ShardPosition;
use liana_model::{Millis, NodeId, Now, ShardId, Version};
use liana_protocol::peer::{Health, HeartbeatEntry};

use crate::timeouts::{HEARTBEAT_EVERY, SILENT_AFTER};

#[derive(Clone, Copy)]
pub struct Replica {
    pub node: NodeId,
    /// Zero within the follower's region.
    pub round_trip: Millis,
    /// It is moving away, so its followers should go over to the new replica before this one is deleted.
    pub is_leaving: bool,
    /// It is in the shard's home region.
    pub is_at_home: bool,
    /// It is the first of its region's replicas. Clients send a slot's reads to a follower that is paired with that one.
    pub is_paired: bool,
    /// The last one on the present connection.
    pub heartbeat: Option<Heartbeat>,
    /// The furthest position that it has reported while it was allowed to answer.
    pub reported: ShardPosition,
    /// The round in which it was last asked for a heartbeat.
    pub asked_in: Option<u64>,
}

#[derive(Clone, Copy)]
pub struct Heartbeat {
    pub status: HeartbeatEntry,
    /// When it would have arrived, had it not been delayed in either direction.
    pub dated: Millis,
    /// How many heartbeats in a row have said that the replica is current.
    pub current_streak: u32,
    /// The follower's watermark when it arrived.
    pub follower_was_at: Version,
    /// Whether the replica has reached what the follower's watermark was one heartbeat earlier.
    pub keeps_up: bool,
}

impl Replica {
    /// The shard's replicas, nearest first. What is known of the `earlier` ones is kept.
    pub fn all(topology: &Topology, shard: ShardId, me: NodeId, earlier: &[Replica]) -> Vec<Replica> {
        let paired = topology.group(shard).replicas().find(|&node| topology.distance(me, node) == 0);
        let replica = |node| {
            let known = earlier.iter().find(|replica| replica.node == node);
            Replica {
                node,
                round_trip: topology.distance(me, node),
                is_leaving: !topology.group(shard).has(node),
                is_at_home: topology.region_of(node) == topology.home(shard),
                is_paired: Some(node) == paired,
                heartbeat: known.and_then(|known| known.heartbeat),
                reported: known.map(|known| known.reported).unwrap_or_default(),
                asked_in: None,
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
        // A restarted replica can say that it may answer too soon for this follower: another follower may have known less,
        // or it may have won an election and have yet to commit.
        status.may_answer &= reaches(&status.position, &self.reported);
        if status.may_answer {
            self.note_position(status.position);
        }
        let earlier = self.recent_heartbeat(now);
        let is_current = status.may_answer && status.health == Health::Current;
        let heartbeat = Heartbeat {
            status,
            dated: asked_at.saturating_add(self.round_trip).min(now.steady),
            current_streak: if is_current {
                earlier.map_or(0, |it| it.current_streak).saturating_add(1)
            } else {
                0
            },
            follower_was_at: own,
            keeps_up: status.position.version >= earlier.map_or(own, |it| it.follower_was_at),
        };
        *self.heartbeat.insert(heartbeat)
    }

    pub fn note_position(&mut self, position: ShardPosition) {
        if reaches(&position, &self.reported) {
            self.reported = position;
        }
    }

    /// `None` if the replica is silent.
    pub fn recent_heartbeat(&self, now: Now) -> Option<&Heartbeat> {
        self.heartbeat.as_ref().filter(|heartbeat| now.since(heartbeat.dated) < SILENT_AFTER)
    }

    /// Whether its last heartbeats came with no delay, so that misses get through too.
    pub fn is_prompt(&self, now: Now) -> bool {
        self.heartbeat.is_some_and(|heartbeat| now.since(heartbeat.dated) < 2 * HEARTBEAT_EVERY)
    }

    pub fn may_answer(&self, now: Now) -> bool {
        self.recent_heartbeat(now).is_some_and(|heartbeat| heartbeat.status.may_answer)
    }

    pub fn is_current(&self, now: Now) -> bool {
        self.recent_heartbeat(now).is_some_and(Heartbeat::is_current)
    }
}

impl Heartbeat {
    pub fn is_current(&self) -> bool {
        self.current_streak > 0
    }
}

/// Whether a copy at `position` has come at least as far as `other`. A later history supersedes all of an earlier one.
pub fn reaches(position: &ShardPosition, other: &ShardPosition) -> bool {
    (position.history, position.version) >= (other.history, other.version)
}
