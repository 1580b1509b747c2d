//! Keeps an idle shard current without writing to its log.
//!
//! Every replica and follower must keep learning that it has everything that was committed a moment ago. A busy shard
//! shows that by committing. An idle shard could commit an empty entry on each heartbeat tick, but each entry costs
//! every replica a log write, a sync and four messages. So the primary takes the same three steps with no entry, as
//! Raft's ReadIndex does. The three steps are a *heartbeat round*:
//!
//! ```text
//!   primary                                      member
//!      | --- 1. request (term, time T) ------------> |   The member restarts its election timer.
//!      | <-- 2. response (term) -------------------- |
//!      | --- 3. confirmation (last index, T) ------> |   Its watermark's wall time becomes T.
//! ```
//!
//! Once a majority has responded in the primary's term, no other primary can have committed anything before the round
//! began. So the primary confirms that the log ended at its last entry at time T. The confirmation is dated by the
//! request, because the responses may have been delayed for any time. The members advance the wall time of their
//! watermarks, which `MAXAGE` compares, and pass it on to their followers. The version stays the same.
//!
//! All of a worker's idle shards share the messages of a round, so each adds only a few
//! bytes.
//!
//! No replica sleeps, so none has to be woken: every timer runs as it does for a busy shard, and a primary that fails
//! is replaced just as soon. The primary decides afresh on each heartbeat tick, and commits an empty entry instead if,
//! for example, its log or its group is changing, or a member is silent. A member asks for that entry by declining the
//! request. A [recovering](crate::recovery::quorum) voter always declines, since it may have forgotten a later
//! term.

use liana_model::cluster::LogPosition;
use liana_model::{Millis, NodeId, Now};
use liana_protocol::peer::Connections;
use liana_protocol::peer::raft::HeartbeatRound;

use super::rounds::Confirmation;
use crate::Consensus;
use crate::raft::{PeerProgress, Role};
use crate::timeouts::{MAX_TIME_WITHOUT_ENTRY, MEMBER_SILENT_AFTER};

/// When a member has caught up by this many entries, the primary proposes one, so that the others can truncate their logs.
const MAX_UNANNOUNCED_TRUNCATION: u64 = 100;

/// The primary's part.
impl Consensus {
    /// Whether this replica is the primary, and a heartbeat round can take the place of the next empty entry.
    pub(crate) fn heartbeat_round_suffices(&self, connections: &Connections, now: Now) -> bool {
        let Some(primary) = &self.as_primary else { return false };
        let is_responsive = |peer| {
            self.raft.peer(peer).is_some_and(PeerProgress::takes_appends)
                && primary.rounds.heard_at.get(&peer).is_some_and(|&at| now.since(at) < MEMBER_SILENT_AFTER)
        };
        self.is_quiescent_primary()
            && !primary.is_entry_due
            && primary.handover.is_none()
            && primary.recovering_peers.is_empty()
            && self.replicated <= primary.replicated_at_last_entry + MAX_UNANNOUNCED_TRUNCATION
            && !primary.quorum_check.has_failed()
            && primary.last_entry_at.is_some_and(|at| now.since(at) < MAX_TIME_WITHOUT_ENTRY)
            && self.peers().filter(|&peer| connections.is_up(peer)).all(is_responsive)
    }

    /// The term to send in a request, if this replica chose a round on the last heartbeat tick.
    pub fn heartbeat_request(&self) -> Option<u64> {
        self.as_primary.as_ref().filter(|primary| primary.rounds.is_idle).map(|primary| primary.term)
    }

    /// Returns whether the primary must now propose an entry.
    pub fn receive_heartbeat_declined(&mut self) -> bool {
        let Some(primary) = self.as_primary.as_mut().filter(|primary| primary.rounds.is_idle) else {
            return false;
        };
        primary.is_entry_due = true;
        true
    }

    /// Returns whether the response counts. `timestamp` is a reading of the member's own clock.
    pub fn receive_heartbeat_response(
        &mut self,
        from: NodeId,
        term: u64,
        round: HeartbeatRound,
        timestamp: Millis,
        now: Now,
    ) -> bool {
        let may_talk = self.may_talk_to(from);
        let Some(primary) = self.as_primary.as_mut().filter(|_| may_talk) else { return false };
        if primary.term != term || round.began > now.steady || !self.raft.mark_active(from) {
            return false;
        }
        primary.note_response(from, Some(timestamp));
        primary.rounds.note_heard(from, now);
        primary.rounds.responses.insert(from, round.began);
        true
    }

    /// Confirms the round, the first time that a majority has responded to it.
    pub fn confirm_if_majority(&mut self, round: HeartbeatRound, now: Now) -> Option<Confirmation> {
        if !self.is_quiescent_primary() {
            return None;
        }
        let rounds = &mut self.as_primary.as_mut()?.rounds;
        let has_responded = |voter| {
            voter == self.node.id || rounds.responses.get(&voter).is_some_and(|&began| began >= round.began)
        };
        if round.began <= rounds.confirmed || !self.members.is_quorum(has_responded) {
            return None;
        }
        rounds.confirmed = round.began;
        let confirmation =
            Confirmation { index: self.applied().index, wall_us: confirmed_wall_time(round, now) };
        self.accept_confirmation(confirmation, Some(now.steady));
        Some(confirmation)
    }

    /// The latest reading of the peer's clock that this replica has had as the primary.
    pub fn timestamp_of(&self, peer: NodeId) -> Option<Millis> {
        self.as_primary.as_ref()?.peer_timestamps.get(&peer).copied()
    }

    /// Rounds do the work of Raft's own heartbeats, except for a member that has yet to acknowledge an entry or its
    /// commit. A round carries no commit index, and Raft's heartbeat is the only message that repeats one.
    pub(crate) fn drop_raft_heartbeats_if_idle(&mut self) {
        if self.heartbeat_request().is_some() {
            self.raft.drop_heartbeats_to_up_to_date_peers();
        }
    }

    /// Whether this primary has applied its whole log, the log ends in its own term, and the group is not changing.
    fn is_quiescent_primary(&self) -> bool {
        let Some(primary) = &self.as_primary else { return false };
        self.applied() == LogPosition { term: primary.term, index: self.raft.last_index() }
            && self.members().outgoing.is_empty()
            && !self.needs_entry()
    }
}

/// Every member's part.
impl Consensus {
    /// Returns whether the replica follows that primary in that term, and needs no entry from it.
    pub fn receive_heartbeat_request(&mut self, from: NodeId, term: u64) -> bool {
        let agrees = self.is_secondary_of(from) && self.raft.term() == term && !self.needs_entry();
        if agrees {
            self.raft.set_election_timer(0);
        }
        agrees
    }

    /// `timestamp` is the latest reading of this node's clock that the primary had. Returns whether the watermark
    /// advanced.
    pub fn receive_confirmation(
        &mut self,
        from: NodeId,
        confirmation: Confirmation,
        timestamp: Option<Millis>,
    ) -> bool {
        if !self.is_secondary_of(from) || self.needs_entry() {
            return false;
        }
        self.accept_confirmation(confirmation, timestamp);
        confirmation.index == self.applied().index
    }

    fn accept_confirmation(&mut self, confirmation: Confirmation, timestamp: Option<Millis>) {
        if let Some(timestamp) = timestamp {
            self.freshness.note_confirmed_commit(confirmation.index, timestamp);
            self.freshness.note_applied(self.applied().index);
        }
        self.confirmation = Some(confirmation);
    }

    /// The wall time of the last confirmation, if it is of the last entry applied.
    pub fn confirmed_wall_us(&self) -> Option<u64> {
        self.confirmation.filter(|it| it.index == self.applied.index).map(|it| it.wall_us)
    }

    /// Whether nothing has happened since the last confirmation, so that a flush would find no work.
    pub fn is_idle(&self) -> bool {
        let applied = self.applied().index;
        applied == self.raft.last_index()
            && self.confirmation.is_some_and(|confirmation| confirmation.index == applied)
            && self.as_primary.as_ref().is_none_or(|primary| !primary.is_entry_due)
    }

    pub(super) fn is_secondary_of(&self, primary: NodeId) -> bool {
        self.raft.role() == Role::Secondary
            && self.raft.primary() == Some(primary)
            && self.may_talk_to(primary)
    }

    /// Only an entry lets a restarted replica catch up, or shows that the group can do without a peer that is rebuilding.
    fn needs_entry(&self) -> bool {
        self.is_recovering()
            || self.is_behind_since_resuming()
            || self.standing.diverged
            || self.peer_losses.is_any_rebuilding()
    }
}

/// The responses prove only that nothing more was committed when the round began, however late it is now.
fn confirmed_wall_time(round: HeartbeatRound, _now: Now) -> u64 {
    fail::fail_point!("confirmation-dated-late", |_| _now.wall_us);
    round.wall_us
}
