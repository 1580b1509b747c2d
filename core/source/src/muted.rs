//! Speaks for the [muted](liana_model::cluster::Absentees) replicas that this follower can reach.
//!
//! Restarted voters do not wait for a forgotten leader, since the floors stand in for it. But a follower, or a leader that the
//! controller could not reach, may have shown it a later write. So a follower passes on what such a replica knows, and tries to
//! reach it before it answers a roll call.

use liana_model::history::ShardPosition;
use liana_model::{Millis, Now};
use liana_protocol::peer::Connections;

use crate::heartbeats::HeartbeatRequests;
use crate::source::Source;
use crate::timeouts::SILENT_AFTER;

/// A roll call repeats its question far sooner, so a later one belongs to another.
const ROLL_CALL_ENDS_AFTER: Millis = 10_000;

/// The follower's attempt to hear a muted replica for a roll call.
#[derive(Clone, Copy)]
pub struct Consultation {
    /// When it began to dial, or else to ask.
    since: Millis,
    has_asked: bool,
    last_question_at: Millis,
}

impl Source {
    /// Must be called for each question of a roll call. Returns whether every muted replica has been heard, or is out of reach.
    pub fn consult_muted(
        &mut self,
        requests: &mut HeartbeatRequests,
        connections: &mut Connections,
        now: Now,
    ) -> bool {
        fail::fail_point!("forgotten-witness-not-consulted", |_| true);
        let mut is_done = true;
        for replica in self.replicas.iter_mut().filter(|it| it.is_muted && it.recent_heartbeat(now).is_none())
        {
            requests.add(self.shard, replica, connections, now);
            let is_up = connections.is_up(replica.node);
            let goes_on = |it: &Consultation| {
                now.since(it.last_question_at) < ROLL_CALL_ENDS_AFTER && (it.has_asked || !is_up)
            };
            let new = Consultation { since: now.steady, has_asked: is_up, last_question_at: now.steady };
            let consultation = replica.consultation.filter(goes_on).unwrap_or(new);
            replica.consultation = Some(Consultation { last_question_at: now.steady, ..consultation });
            // TCP, TLS and the greetings take a round trip each.
            is_done &= now.since(consultation.since) >= SILENT_AFTER + 3 * replica.round_trip;
        }
        is_done
    }

    /// What the muted replicas have applied, and what others have shown them.
    pub(crate) fn evidence_of_muted(&self) -> impl Iterator<Item = ShardPosition> {
        let muted = self.replicas.iter().filter(|it| it.is_muted);
        let positions = muted.flat_map(|it| [it.heartbeat.map(|it| it.status.position), it.unsaved_evidence]);
        positions.flatten().filter(|it| it.version > 0 && it.is_possible())
    }

    /// Must be called when that has changed, since the voters may have gone on before the replica was reached.
    pub(crate) fn pass_on_evidence_of_muted(&self, connections: &mut Connections) {
        for replica in self.replicas.iter().filter(|it| !it.is_muted && it.heartbeat.is_some()) {
            for position in self.evidence_of_muted() {
                connections.send(replica.node, &self.report(position));
            }
        }
    }
}
