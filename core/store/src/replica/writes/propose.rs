//! Accepts commands on the primary, and turns them into log entries.

use liana_engine::{Result, decode};
use liana_model::Now;
use liana_model::cluster::LogPosition;
use liana_model::command::{Command, Outcome, Refusal};
use liana_model::format::Format;
use liana_state::EntryPayload;

use super::proposals::ProposalBatch;
use crate::event::{Event, ReplyAddress};
use crate::replica::{Context, Replica};

impl Replica {
    /// Queues a command for the next entry, if this replica is the primary, and in `term` if that is given.
    pub(crate) fn propose(
        &mut self,
        term: Option<u64>,
        reply_to: Option<ReplyAddress>,
        command: Command,
    ) -> std::result::Result<(), Refusal> {
        let Some(primary) = &self.as_primary else { return Err(Refusal::NoPrimary) };
        if term.is_some_and(|term| term != primary.term) {
            return Err(Refusal::NoPrimary);
        }
        // A handover that waits for outboxes turns away only new writes, since the other commands empty them.
        if (command.as_write().is_some() && primary.handover.is_some()) || self.is_log_closed_for_handover() {
            return Err(Refusal::NoPrimary);
        }
        if self.members().awaits_voters && command != Command::Barrier {
            return Err(Refusal::NoPrimary);
        }
        if let Command::Delivery { from, lineage, .. } = &command
            && self.node.topology.is_fork(*from, &lineage.position)
        {
            return Err(Refusal::NoPrimary);
        }
        if !self.proposals.has_room_for(&command)
            || !self.id_pace.admit(command.cost().new_ids, self.node.topology.shards().len())
        {
            return Err(Refusal::Overloaded);
        }
        self.proposals.push(primary.term, reply_to, command);
        Ok(())
    }

    /// About how much memory the replica's undecided commands take.
    pub(crate) fn proposal_footprint(&self) -> usize {
        self.proposals.footprint()
    }

    /// Ends the replica, and reports a result for every command that it still holds.
    pub(crate) fn close(mut self, events: &mut Vec<Event>) {
        self.abandon_appended_proposals(events);
        while let Some((_, batch)) = self.proposals.pop_queued() {
            self.refuse(batch, events);
        }
    }

    /// This replica will never apply the entries in its log, so it cannot tell whether they are committed.
    pub(crate) fn abandon_appended_proposals(&mut self, events: &mut Vec<Event>) {
        let abandoned = self.proposals.abandon_appended();
        self.report_outcome(abandoned, &Outcome::Unknown, events);
    }

    /// Appends an entry for each batch of queued commands, or an empty entry if one is due.
    pub(crate) fn append_proposals(&mut self, context: &mut Context) -> Result<()> {
        self.id_pace.update(self.state.last_id(), context.now);
        if let Some(primary) = &mut self.as_primary
            && primary.last_entry_at.is_none()
        {
            // The first entry of a term follows an entry of an earlier primary.
            primary.previous_nonce = match self.raft.log().last_unapplied_with_payload() {
                Some(entry) => decode::<EntryPayload>(&entry.data)?.nonce,
                None => self.state.position().nonce,
            };
        }
        while let Some((term, batch)) = self.proposals.pop_queued() {
            if let Err(batch) = self.append_entry(term, batch, context.now) {
                self.refuse(batch, context.events);
            }
        }
        if let Some(primary) = &self.as_primary
            && primary.is_entry_due
        {
            _ = self.append_entry(primary.term, ProposalBatch::default(), context.now);
        }
        Ok(())
    }

    /// Gives the batch back if this replica is no longer the primary of `term`, or is handing over.
    fn append_entry(
        &mut self,
        term: u64,
        mut batch: ProposalBatch,
        now: Now,
    ) -> std::result::Result<(), ProposalBatch> {
        let format = self.format_for_entries();
        let Some(primary) = self.as_primary.as_mut().filter(|primary| primary.term == term) else {
            return Err(batch);
        };
        let payload = EntryPayload {
            format,
            members: primary.next_members.take(),
            nonce: primary.nonce,
            previous_nonce: primary.previous_nonce,
            wall_us: now.wall_us,
            elapsed: primary.last_entry_at.map_or(0, |at| now.since(at)),
            recovery_nonces: primary.recovering_peers.nonces(),
            feed_retention: self.node.settings.feed,
            commands: std::mem::take(&mut batch.commands),
        };
        let data =
            postcard::to_io(&payload, Vec::with_capacity(batch.bytes)).expect("an entry always encodes");
        if !self.raft.propose(data) {
            return Err(batch);
        }
        for voter in self.state.members().all_voters().filter(|&voter| voter != self.node.id) {
            self.raft.send_behind_first_probe(voter);
        }
        let position = LogPosition { term, index: self.raft.last_index() };
        if payload.members.is_some() {
            primary.membership_change_index = position.index;
        }
        primary.previous_nonce = primary.nonce;
        primary.rounds.is_idle = false;
        primary.first_entry_at.get_or_insert(now.steady);
        primary.last_entry_at = Some(now.steady);
        primary.is_entry_due = false;
        self.evidence.note_proposal(position);
        batch.appended_at = Some(now.steady);
        self.proposals.note_appended(position, batch);
        Ok(())
    }

    /// A primary marks its entries with a new format once the operator has finalised it, and never before.
    pub(crate) fn format_for_entries(&self) -> Format {
        fail::fail_point!("format-begins-before-finalisation", |_| self.node.settings.formats.newest);
        self.node.topology.format().max(self.format())
    }

    /// The batch never reached the log, so its senders may safely try again.
    fn refuse(&self, batch: ProposalBatch, events: &mut Vec<Event>) {
        let reply_addresses = batch.reply_addresses.into_iter().flatten();
        self.report_outcome(reply_addresses, &Outcome::Refused(Refusal::NoPrimary), events);
    }

    pub(super) fn report_outcome(
        &self,
        reply_addresses: impl IntoIterator<Item = ReplyAddress>,
        outcome: &Outcome,
        events: &mut Vec<Event>,
    ) {
        for reply_to in reply_addresses {
            events.push(Event::Decided {
                shard: self.shard,
                reply_to,
                result: outcome.clone().into(),
                appended_at: None,
            });
        }
    }
}
