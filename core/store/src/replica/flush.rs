//! The end of a turn: new entries go to the log, committed ones to the state machine, and messages to
//! the peers. Nothing here waits for the disk. Whatever needs a sync is set aside until one has covered
//! it, and meanwhile later turns add to the next.

use liana_model::cluster::LogPosition;
use liana_model::command::{Outcome, Refusal};
use liana_model::{NodeId, Now};
use liana_protocol::peer::Connections;
use liana_protocol::peer::raft::{GroupMessage, RaftMessage, RaftMessageKind};
use raft::eraftpb::{self, MessageType};

use super::envelope::{self, Sender, node_id, raft_id};
use super::proposals::Bundle;
use super::state::{Context, Replica, Unsynced};
use crate::engine::{Draft, Result, decode};
use crate::event::{Event, ReplyAddress};
use crate::state::{EntryPayload, PrefetchQueue};

impl Replica {
    /// Returns whether it now waits for the sync numbered `sync`.
    pub(crate) fn flush(
        &mut self,
        sync: u64,
        prefetches: &mut PrefetchQueue,
        context: &mut Context,
    ) -> Result<bool> {
        self.release_log(context);
        self.log_proposals(context)?;
        if self.is_primary() {
            self.currency.hear(self.raft.raft.raft_log.committed, context.now.steady);
            self.catch_up(sync, context.draft);
        }
        let mut needs_sync = self.raft.has_ready() && self.handle_ready(sync, context)?;
        self.prefetch(prefetches);
        self.apply(sync, context)?;
        // Applying has freed memory for later entries.
        self.prefetch(prefetches);
        self.send_synced(Vec::new(), context.links);
        self.currency.applied(self.machine.applied().0);
        self.delete_redundant_copies(context.draft);
        if std::mem::take(&mut self.inventory_changed) {
            self.inventory.save(context.draft);
            needs_sync = true;
        }
        self.announce(context);
        self.raft.store().take_failure().map(|()| needs_sync)
    }

    fn announce(&mut self, context: &mut Context) {
        if self.announced != self.primary() {
            self.announced = self.primary();
            context.events.push(Event::PrimaryChanged { shard: self.shard });
        }
        let is_lost = self.loss(context.now).is_some();
        if is_lost && !self.announced_loss {
            context.events.push(Event::Lost { shard: self.shard });
        }
        self.announced_loss = is_lost;
    }

    /// The replica now holds all that it ever acknowledged. If it was rebuilding, it says otherwise until the sync
    /// numbered `sync` is done, because a power cut would bring the old inventory back.
    pub(super) fn catch_up(&mut self, sync: u64, draft: &mut Draft) {
        if self.is_rebuilding() {
            self.inventory_mut().rebuilding = false;
            self.inventory.save(draft);
            self.trusted_after = Some(sync);
        } else if self.trusted_after.is_none() {
            self.recovering = false;
        }
    }

    /// Answers every proposal that the replica still holds.
    pub(crate) fn close(mut self, events: &mut Vec<Event>) {
        let shard = self.shard;
        let mut answer = |ticket, outcome: Outcome| {
            events.push(Event::Decided { shard, reply_to: ticket, result: outcome.into() });
        };
        for ticket in self.proposals.abandon() {
            answer(ticket, Outcome::Unknown);
        }
        while let Some((_, bundle)) = self.proposals.next_bundle() {
            for ticket in bundle.tickets.into_iter().flatten() {
                answer(ticket, Outcome::Refused(Refusal::NoPrimary));
            }
        }
    }

    /// Whether another flush would find work at once.
    pub(crate) fn is_busy(&self) -> bool {
        self.raft.has_ready() || self.can_apply()
    }

    pub(crate) fn is_recovering(&self) -> bool {
        self.recovering
    }

    /// Returns whether it still waits for a later sync.
    pub(crate) fn synced(&mut self, sync: u64, links: &mut Connections) -> bool {
        while self.unsynced.front().is_some_and(|unsynced| unsynced.sync <= sync) {
            let Unsynced { ready, term, messages, .. } = self.unsynced.pop_front().expect("there is a front");
            self.synced_term = term;
            self.raft.on_persist_ready(ready);
            self.send_synced(messages, links);
        }
        if self.trusted_after.take_if(|needed| *needed <= sync).is_some() {
            self.recovering = false;
        }
        self.count_early_votes();
        self.credit_recovering_peers();
        self.awaits_sync()
    }

    fn log_proposals(&mut self, context: &mut Context) -> Result<()> {
        if let Some(office) = self.office.as_mut().filter(|office| office.last_entry_at.is_none()) {
            let last = self.raft.store().last_unapplied().map(|entry| decode::<EntryPayload>(&entry.data));
            office.previous_nonce =
                last.transpose()?.map_or(self.machine.position().nonce, |entry| entry.nonce);
        }
        while let Some((term, bundle)) = self.proposals.next_bundle() {
            if let Err(bundle) = self.log_entry(term, bundle, context.now) {
                let refusal = Outcome::Refused(Refusal::NoPrimary);
                self.conclude(bundle.tickets.into_iter().flatten(), &refusal, context);
            }
        }
        if let Some(term) = self.office.as_ref().filter(|office| office.tick_due).map(|office| office.term) {
            _ = self.log_entry(term, Bundle::default(), context.now);
        }
        Ok(())
    }

    /// Gives the bundle back if this replica no longer leads in that term, or is handing over.
    fn log_entry(&mut self, term: u64, mut bundle: Bundle, now: Now) -> std::result::Result<(), Bundle> {
        let Some(office) = self.office.as_mut().filter(|office| office.term == term) else {
            return Err(bundle);
        };
        let entry = EntryPayload {
            members: office.regroup.take(),
            nonce: office.nonce,
            previous_nonce: office.previous_nonce,
            wall_us: now.wall_us,
            elapsed: office.last_entry_at.map_or(0, |at| now.since(at)),
            recovery_nonces: office.recovering_peers.nonces(),
            commands: std::mem::take(&mut bundle.commands),
        };
        let data = postcard::to_io(&entry, Vec::with_capacity(bundle.bytes));
        if self.raft.propose(Vec::new(), data.expect("an entry always encodes")).is_err() {
            return Err(bundle);
        }
        if entry.members.is_some() {
            office.regrouped_at = self.raft.raft.raft_log.last_index();
        }
        office.previous_nonce = office.nonce;
        office.rounds.is_idle = false;
        office.first_entry_at.get_or_insert(now.steady);
        (office.last_entry_at, office.tick_due) = (Some(now.steady), false);
        let index = self.raft.raft.raft_log.last_index();
        self.evidence.note_proposal(LogPosition { term, index });
        self.proposals.logged((index, term), bundle);
        Ok(())
    }

    fn handle_ready(&mut self, sync: u64, context: &mut Context) -> Result<bool> {
        let mut ready = self.raft.ready();
        // The messages are wrapped first, so that each says whether the replica was recovering when it was made.
        let mut at_once = self.wrap(ready.take_messages(), context);
        let mut messages = self.wrap(ready.take_persisted_messages(), context);
        // A sole voter leads before its term is on disk. Were it to send entries and then lose power, it would
        // lead the same term again, and a learner would take different entries for the same ones.
        if self.raft.raft.term > self.synced_term {
            messages.append(&mut at_once);
        }
        let asks_for_vote = |(_, message): &mut (NodeId, RaftMessage)| {
            matches!(message.kind, RaftMessageKind::Vote | RaftMessageKind::HandoverVote)
        };
        at_once.extend(messages.extract_if(.., asks_for_vote));
        self.send_all(at_once, context.links);

        if !ready.snapshot().is_empty() {
            self.install_snapshot(context)?;
        }
        if let Some(state) = ready.hs() {
            self.raft.mut_store().save_vote(state, context.draft);
        }
        if let Some(first) = ready.entries().first() {
            self.machine.lookahead.note_appended(first.index);
        }
        self.raft.mut_store().append(ready.take_entries(), context.draft);
        self.backlog.extend(ready.take_committed_entries());

        let (needs_sync, number) = (ready.must_sync(), ready.number());
        self.raft.advance_append_async(ready);
        match if needs_sync { Some(sync) } else { self.unsynced.back().map(|earlier| earlier.sync) } {
            Some(sync) => {
                let (since, term) = (context.now.steady, self.raft.raft.term);
                self.unsynced.push_back(Unsynced { sync, since, ready: number, term, messages })
            }
            None => {
                self.raft.on_persist_ready(number);
                self.send_synced(messages, context.links);
            }
        }
        Ok(needs_sync)
    }

    pub(crate) fn awaits_sync(&self) -> bool {
        !self.unsynced.is_empty() || self.trusted_after.is_some()
    }

    fn wrap(&mut self, messages: Vec<eraftpb::Message>, context: &mut Context) -> Vec<(NodeId, RaftMessage)> {
        let recovery_nonce = self.recovering.then_some(self.nonce);
        let (history, rebuilding) = (self.history(), self.is_rebuilding());
        let sender = Sender { history, rebuilding, recovery_nonce, replicated: self.replicated };
        let mut wrapped = Vec::with_capacity(messages.len());
        for message in messages {
            let Some(to) = node_id(message.to) else { continue };
            if message.msg_type == MessageType::MsgSnapshot {
                self.order_snapshot(to, context.now);
                self.send_snapshot_order(to, context.links, context.now);
            } else {
                let stamp = match message.msg_type {
                    MessageType::MsgAppend => {
                        self.office.as_ref().and_then(|office| office.stamps.get(&to).copied())
                    }
                    _ => Some(context.now.steady),
                };
                wrapped.extend(envelope::wrap(message, sender, stamp).map(|message| (to, message)));
            }
        }
        wrapped
    }

    pub(super) fn send_all(&mut self, messages: Vec<(NodeId, RaftMessage)>, links: &mut Connections) {
        let deaf = self.office.as_ref().is_some_and(|office| office.hearing.is_deaf());
        for (to, message) in messages {
            let can_wait = deaf || (!message.entries.is_empty() && links.is_congested(to));
            if can_wait || !self.send(to, GroupMessage::Raft(message), links) {
                self.raft.report_unreachable(raft_id(to));
            }
        }
    }

    pub(super) fn conclude(
        &self,
        tickets: impl IntoIterator<Item = ReplyAddress>,
        outcome: &Outcome,
        context: &mut Context,
    ) {
        let decided =
            |ticket| Event::Decided { shard: self.shard, reply_to: ticket, result: outcome.clone().into() };
        context.events.extend(tickets.into_iter().map(decided));
    }
}
