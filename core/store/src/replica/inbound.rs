//! What a replica does with what it is sent.

use liana_model::cluster::LogPosition;
use liana_model::command::{Command, Refusal};
use liana_model::history::HistoryId;
use liana_model::{NodeId, Now};
use liana_protocol::peer::Connections;
use liana_protocol::peer::raft::{GroupMessage, RaftMessage, RaftMessageKind};
use raft::eraftpb::{Message, MessageType};
use raft::{Progress, ProgressState, StateRole};

use super::envelope::{self, MAX_COUNTER, raft_id};
use super::state::{Context, MAX_APPENDS_IN_FLIGHT, Replica};
use crate::engine::Result;
use crate::event::ReplyAddress;

impl Replica {
    pub(crate) fn proposal_footprint(&self) -> usize {
        self.proposals.footprint()
    }

    /// Takes a command for the next entry, if this replica leads, and in `term` if that is given.
    pub(crate) fn propose(
        &mut self,
        term: Option<u64>,
        ticket: Option<ReplyAddress>,
        command: Command,
    ) -> std::result::Result<(), Refusal> {
        let office = self.office.as_ref().filter(|office| term.is_none_or(|term| term == office.term));
        let office = office.ok_or(Refusal::NoPrimary)?;
        // Only new writes are turned away. The rest finish work that has already begun.
        if matches!(command, Command::Write(_)) && office.handover.is_some() {
            return Err(Refusal::NoPrimary);
        }
        if self.members().awaits_voters && command != Command::Barrier {
            return Err(Refusal::NoPrimary);
        }
        if self.proposals.is_full() {
            return Err(Refusal::Overloaded);
        }
        self.proposals.push(office.term, ticket, command);
        Ok(())
    }

    pub(crate) fn receive(
        &mut self,
        from: NodeId,
        mut message: GroupMessage,
        context: &mut Context,
    ) -> Result<()> {
        // A heartbeat commits entries without comparing logs. Its sender may remember a log that has been set aside.
        if let GroupMessage::Raft(RaftMessage { kind: RaftMessageKind::Heartbeat, commit, .. }) = &mut message
            && self.is_rebuilding()
        {
            *commit = 0;
        }
        // The store has moved this replica to the sender's history if that was later.
        let is_obsolete = message.history().is_some_and(|it| it != HistoryId::NONE && it < self.history());
        // A replica that was deleted and begun again has forgotten the term, and must not follow a leader from before.
        let least = self.host.topology.placement(self.shard).arrived.term;
        match message {
            _ if is_obsolete => {}
            GroupMessage::Status(status) => self.hear_status(from, status),
            _ if self.inventory.diverged => {}
            GroupMessage::Raft(message) if message.term < least => {}
            GroupMessage::Raft(message) if self.is_plausible(&message) => {
                self.filter(from, message, context.now)
            }
            GroupMessage::Raft(message) => {
                tracing::warn!(self.shard, from, ?message.kind, "dropped an impossible message")
            }
            GroupMessage::Syncing { term, stamp } => self.hear_syncing(from, term, stamp),
            GroupMessage::RequestHandover => self.consider_claim(from, context.now),
            GroupMessage::Snapshot(chunk) if (least..MAX_COUNTER).contains(&chunk.term) => {
                self.receive_chunk(from, chunk, context)
            }
            GroupMessage::Snapshot(_) => {}
            GroupMessage::Received { transfer, chunks } => {
                self.chunks_received(from, transfer, chunks, context)
            }
            GroupMessage::SendSnapshot(order) => {
                self.hear_snapshot_order(from, order, context.links, context.now)
            }
            GroupMessage::SnapshotProgress(order, progress) => {
                self.hear_snapshot_progress(from, order, progress, context.now)
            }
        }
        Ok(())
    }

    /// A log that has an entry of that index and term is the committed one up to there, however old its disk. Raft
    /// learns of commits from votes in the same way, and also ends a candidacy if they may change the group.
    pub(crate) fn receive_reminder(&mut self, LogPosition { term, index }: LogPosition) {
        let may_regroup = self.raft.store().regroupings().next().is_some();
        let raft = &mut self.raft.raft;
        // To Raft, an entry that it lacks has term 0, and it would panic at committing one.
        let is_news = term > 0 && raft.state != StateRole::Leader && raft.raft_log.maybe_commit(index, term);
        if is_news && may_regroup && raft.state != StateRole::Follower {
            raft.become_follower(raft.term, raft::INVALID_ID);
        }
    }

    /// The peer may have restarted with a shorter log, so a leader must learn afresh what it has.
    /// Otherwise its next heartbeat would tell the peer to commit entries that it lacks.
    pub(crate) fn connection_changed(&mut self, peer: NodeId, up: bool, links: &mut Connections) {
        self.forget_status(peer);
        self.send_status(|holder| holder == peer, links);
        if up && self.members().is_voter(peer) {
            self.meet_voter();
        }
        let raft = &mut self.raft.raft;
        raft.msgs.retain(|message| message.to != raft_id(peer));
        self.withheld.retain(|(to, _)| *to != peer);
        for unsynced in &mut self.unsynced {
            unsynced.messages.retain(|(to, _)| *to != peer);
        }
        self.office.as_mut().and_then(|office| office.stamps.remove(&peer));
        if let Some(transfer) = self.transfers.get_mut(&peer) {
            transfer.rewind();
        }
        self.forget_progress(peer);
    }

    fn forget_progress(&mut self, peer: NodeId) {
        let raft = &mut self.raft.raft;
        let next = raft.raft_log.last_index() + 1;
        if let (Some(office), Some(progress)) = (&mut self.office, raft.mut_prs().get_mut(raft_id(peer))) {
            *progress = Progress {
                recent_active: progress.recent_active,
                ..Progress::new(next, MAX_APPENDS_IN_FLIGHT)
            };
            office.recovering_peers.forget(peer);
            office.snapshot_orders.remove(&peer);
        }
    }

    /// Raft panics on some messages that no correct peer sends.
    fn is_plausible(&self, message: &RaftMessage) -> bool {
        let raft = &self.raft.raft;
        let counters =
            [message.term, message.log_term, message.index, message.commit, message.reject.unwrap_or(0)];
        let (stale, last) = (message.term < raft.term, raft.raft_log.last_index());
        let terms = || message.entries.iter().map(|entry| entry.0);
        let in_order =
            || [message.log_term.max(1)].into_iter().chain(terms()).chain([message.term]).is_sorted();
        message.term > 0
            && counters.iter().all(|&counter| counter < MAX_COUNTER)
            && match message.kind {
                RaftMessageKind::Append => in_order() && (message.log_term > 0 || message.index == 0),
                RaftMessageKind::Heartbeat => stale || message.commit <= last,
                RaftMessageKind::AppendResponse => {
                    message.term != raft.term || !self.is_primary() || message.index <= last
                }
                _ => true,
            }
    }

    /// Applies the rules of [`super::recovering`] before Raft sees the message.
    fn filter(&mut self, from: NodeId, mut message: RaftMessage, now: Now) {
        let (term, granted) = (self.raft.raft.term, message.reject.is_none());
        match message.kind {
            RaftMessageKind::PreVote | RaftMessageKind::Vote | RaftMessageKind::HandoverVote
                if !self.is_recent(message.log_term, message.index) =>
            {
                return;
            }
            RaftMessageKind::PreVoteResponse | RaftMessageKind::VoteResponse => {
                return self.count_answer(from, message);
            }
            RaftMessageKind::AppendResponse | RaftMessageKind::HeartbeatResponse if message.term == term => {
                if self.has_relapsed(from, &message) {
                    self.forget_progress(from);
                }
                let Some(office) = self.office.as_mut().filter(|_| self.machine.members().has(from)) else {
                    return;
                };
                office.hear(from, message.stamp);
                office.rounds.heard_at.insert(from, now.steady);
                office.tick_due |= office.recovering_peers.hear(from, &message);
                if message.recovery_nonce.is_some()
                    && message.kind == RaftMessageKind::AppendResponse
                    && granted
                {
                    self.send_on_from(from, std::mem::take(&mut message.index));
                }
            }
            // Raft would grant this to the candidate that it voted for. But that candidate may have led
            // this very term and forgotten it, so it is refused, and learns the term instead.
            RaftMessageKind::PreVote if message.term == term => return self.refuse_pre_vote(from),
            RaftMessageKind::PreVote if message.term > term && self.awaits_winner() => return,
            RaftMessageKind::PreVote if message.term > term => self.meet_rival(from, &message),
            RaftMessageKind::TimeoutNow
                if self.recovering || self.host.stopping || self.would_win_unsynced() =>
            {
                return;
            }
            RaftMessageKind::Append if message.term >= term => {
                self.replicated = message.replicated;
                message.stamp.inspect(|&stamp| self.currency.hear(message.commit, stamp.min(now.steady)));
            }
            _ => {}
        }
        self.step(envelope::unwrap(message, from, self.host.me));
        self.credit_recovering_peers();
    }

    /// Raft is told of only part of a recovering peer's acknowledgment, and would send it the rest a second time.
    fn send_on_from(&mut self, peer: NodeId, acknowledged: u64) {
        let progress = self.raft.raft.mut_prs().get_mut(raft_id(peer));
        if let Some(progress) = progress.filter(|progress| progress.state == ProgressState::Probe) {
            progress.become_replicate();
            progress.next_idx = progress.next_idx.max(acknowledged + 1);
        }
    }

    /// A peer that begins to recover while its connection lasts has deleted its replica, and begun another. That one
    /// has neither the log that the first acknowledged, nor the part of a snapshot that it had yet to acknowledge.
    fn has_relapsed(&self, peer: NodeId, message: &RaftMessage) -> bool {
        let is_news =
            |nonce| self.office.as_ref().is_some_and(|office| office.recovering_peers.is_news(peer, nonce));
        let had_progress = |peer: &Progress| peer.matched > 0 || peer.state == ProgressState::Snapshot;
        message.recovery_nonce.is_some_and(is_news)
            && self.raft.raft.prs().get(raft_id(peer)).is_some_and(had_progress)
    }

    fn refuse_pre_vote(&mut self, candidate: NodeId) {
        let raft = &mut self.raft.raft;
        let (msg_type, to) = (MessageType::MsgRequestPreVoteResponse, raft_id(candidate));
        raft.msgs.push(Message { msg_type, to, term: raft.term, reject: true, ..Message::default() });
    }

    /// Tells Raft of as much of the recovering peers' acknowledgments as is safe.
    pub(super) fn credit_recovering_peers(&mut self) {
        let Some(office) = self.office.as_ref().filter(|office| !office.recovering_peers.is_empty()) else {
            return;
        };
        let raft = &self.raft.raft;
        let matched = |node| raft.prs().get(raft_id(node)).map_or(0, |progress| progress.matched);
        let mut credits = office.recovering_peers.credits(
            raft.raft_log.committed,
            (self.members(), &self.must_be_intact()),
            matched,
        );
        credits.retain(|&(peer, index)| index > matched(peer));
        let (msg_type, term, to) = (MessageType::MsgAppendResponse, raft.term, raft.id);
        for (peer, index) in credits {
            self.step(Message { msg_type, from: raft_id(peer), to, term, index, ..Message::default() });
        }
    }

    pub(super) fn step(&mut self, message: Message) {
        if let Err(error) = self.raft.step(message) {
            tracing::debug!(self.shard, %error, "Raft dropped a message");
        }
        self.note_role();
    }
}
