//! What a replica does with a peer's message. Raft sees a message only after it has passed the checks here.

use liana_model::cluster::LogPosition;
use liana_model::{NodeId, Now};
use liana_protocol::peer::Connections;
use liana_protocol::peer::raft::{RaftMessage, RaftMessageKind};

use crate::Consensus;
use crate::raft::MAX_COUNTER;

impl Consensus {
    /// The connection to a peer has come up or gone down. The peer may have restarted with a shorter log, so a primary
    /// must learn afresh what it has. Otherwise the next heartbeat would tell the peer to commit entries that it lacks.
    pub fn connection_changed(&mut self, peer: NodeId, is_up: bool, connections: &mut Connections) {
        self.forget_status(peer);
        self.forget_if_predecessor(peer);
        self.repeat_question(peer);
        if is_up && self.members().has(peer) {
            self.compare_proposals_afresh(peer, connections);
        }
        if is_up && self.members().is_voter(peer) {
            self.voter_became_reachable();
        }
        self.announcements.connection_changed(peer);
        if self.raft.primary() == Some(peer) {
            self.outlines.discard_messages();
        }
        self.raft.drop_messages_to(peer);
        self.withheld.retain(|(to, _)| *to != peer);
        self.syncs.drop_messages_to(peer);
        if let Some(primary) = &mut self.as_primary {
            primary.peer_timestamps.remove(&peer);
        }
        self.forget_progress(peer);
    }

    /// On a primary, forgets all that the peer has acknowledged.
    pub(super) fn forget_progress(&mut self, peer: NodeId) {
        if let Some(primary) = &mut self.as_primary
            && self.raft.reset_progress(peer)
        {
            primary.recovering_peers.forget(peer);
            primary.snapshots.cancel(peer);
        }
    }

    /// Passes a message to Raft, which may change its role.
    pub(super) fn step(&mut self, from: NodeId, message: RaftMessage) {
        self.raft.receive(from, message);
        self.update_role();
    }

    /// A heartbeat commits entries without comparing logs, because the primary relies on what the peer has
    /// acknowledged. A rebuilding replica no longer has the log that it acknowledged, and may hold other entries at
    /// those indexes.
    pub fn ignore_heartbeat_commit_if_rebuilding(&self, message: &mut RaftMessage) {
        fail::fail_point!("heartbeat-commits-rebuilt-log", |_| ());
        if message.kind == RaftMessageKind::Heartbeat && self.is_rebuilding() {
            message.commit = 0;
        }
    }

    /// raft-rs panics on some messages that no correct peer sends.
    pub fn is_plausible(&self, message: &RaftMessage) -> bool {
        let counters =
            [message.term, message.log_term, message.index, message.commit, message.reject.unwrap_or(0)];
        if message.term == 0 || counters.iter().any(|&counter| counter >= MAX_COUNTER) {
            return false;
        }
        let last_index = self.raft.last_index();
        match message.kind {
            RaftMessageKind::Append => {
                let entry_terms = message.entries.iter().map(|&(term, _)| term);
                let terms = [message.log_term.max(1)].into_iter().chain(entry_terms).chain([message.term]);
                terms.is_sorted() && (message.log_term > 0 || message.index == 0)
            }
            RaftMessageKind::Heartbeat => message.term < self.raft.term() || message.commit <= last_index,
            RaftMessageKind::AppendResponse => {
                message.term != self.raft.term() || !self.is_primary() || message.index <= last_index
            }
            _ => true,
        }
    }

    /// Applies the rules that Liana adds to Raft. Where a match arm returns early, Raft never sees the message.
    pub fn receive_raft_message(&mut self, from: NodeId, mut message: RaftMessage, now: Now) {
        use RaftMessageKind::*;

        // A pre-vote tells a candidate of the restart in time for its inquiry to run beside the vote.
        let is_pre_vote_grant = message.kind == PreVoteResponse && message.reject.is_none();
        if let Some(boot_nonce) = message.recovery_nonce
            && (is_pre_vote_grant || matches!(message.kind, Vote | VoteResponse))
        {
            self.continuity.note_start(from, boot_nonce);
            self.note_restarted_voters();
        }
        let term = self.raft.term();
        let senders_log_end = LogPosition { term: message.log_term, index: message.index };
        match message.kind {
            PreVote | Vote | HandoverVote if !self.includes_last_move(senders_log_end) => return,
            PreVoteResponse | VoteResponse => return self.receive_vote_response(from, message),
            AppendResponse | HeartbeatResponse if message.term == term => {
                if self.has_started_again(from, &message) {
                    self.forget_progress(from);
                }
                if self.as_primary.is_none() || !self.members().has(from) {
                    return;
                }
                self.note_member_response(from, &mut message, now);
            }
            // Raft would grant this pre-vote to the candidate that it voted for. But that candidate may have been the
            // primary of this very term and forgotten it, so the candidate is refused, and learns the term instead.
            PreVote if message.term == term => return self.raft.refuse_pre_vote(from),
            PreVote if message.term > term && self.has_vote_in_flight() => return,
            PreVote if message.term > term => self.note_rival_candidate(from, &message),
            TimeoutNow if self.declines_handovers() || self.would_win_unsynced() => {
                return;
            }
            TimeoutNow if message.term == term => self.note_predecessor(from, now),
            Append if message.term >= term => {
                self.drop_entries_without_room(&mut message);
                self.replicated = message.replicated;
                if let Some(timestamp) = message.stamp {
                    self.freshness.note_commit(message.commit, timestamp.min(now.steady));
                }
            }
            _ => {}
        }
        self.step(from, message);
        self.count_recovering_acknowledgments();
        self.count_early_announcements();
    }

    /// On a primary, takes note of a member's response to an append or a heartbeat, before Raft sees the response.
    fn note_member_response(&mut self, from: NodeId, response: &mut RaftMessage, now: Now) {
        let primary = self.as_primary.as_mut().expect("only a primary takes responses");
        primary.note_response(from, response.stamp);
        primary.rounds.note_heard(from, now);
        if primary.recovering_peers.note_response(from, response) {
            // The peer recovers by applying an entry that carries its nonce.
            primary.is_entry_due = true;
            // The others may have had a later term, and forgotten it, while this primary was paused.
            let members = &self.members;
            let is_restarted =
                |voter| primary.recovering_peers.contains(voter) || self.node.excused.contains(&voter);
            if let Some(boot_nonce) = response.recovery_nonce.filter(|_| members.is_voter(from)) {
                self.continuity.note_start(from, boot_nonce);
                if !members.is_quorum(|voter| !is_restarted(voter)) {
                    self.note_restarted_voters();
                }
            }
        }
        let is_acknowledgment = response.kind == RaftMessageKind::AppendResponse && response.reject.is_none();
        if is_acknowledgment && response.recovery_nonce.is_some() {
            self.hide_recovering_acknowledgment(from, response);
        }
    }
}
