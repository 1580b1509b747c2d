//! Accepts commands on the primary, and turns them into log entries.

use liana_consensus::EntryHeader;
use liana_consensus::election::handover::Workload;
use liana_engine::{Result, WriteBatch};
use liana_model::command::{Command, Outcome, Refusal};
use liana_model::feed::FeedRetention;
use liana_model::format::{Format, Formats};
use liana_state::EntryPayload;

use super::feed_allowance::FeedAllowances;
use super::proposals::ProposalBatch;
use crate::event::{Applied, Event, ReplyAddress};
use crate::replica::{Context, Replica};

impl Replica {
    /// Queues a command for the next entry, if this replica is the primary or about to be, and in `term` if that is given.
    /// Returns whether that entry is held, which it is only if `may_hold`.
    pub(crate) fn propose(
        &mut self,
        term: Option<u64>,
        reply_to: Option<ReplyAddress>,
        command: Command,
        may_hold: bool,
        batch: &WriteBatch,
    ) -> std::result::Result<bool, Refusal> {
        let Some(own_term) = self.term_for_commands() else { return Err(Refusal::NoPrimary) };
        if term.is_some_and(|term| term != own_term) {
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
        // Another shard may have begun a new format first. A replica of the previous release could not decode this entry.
        if self.format_for_entries() < Formats::KNOWN.newest && command.format() > self.format_for_entries() {
            return Err(Refusal::Overloaded);
        }
        let source = if let Command::Delivery { from, .. } = command { Some(from) } else { None };
        let slots = self.node.topology.slots_of(self.shard).len();
        let caps = self.caps_of(&command);
        if !self.writes.proposals.has_room_for(&command)
            || !self.has_room_for_caps(&caps, batch)
            || !self.writes.id_pace.admit(command.cost().new_ids, slots, source)
        {
            return Err(Refusal::Overloaded);
        }
        let proposals = &mut self.writes.proposals;
        if may_hold {
            proposals.hold_next_entry();
        }
        proposals.push(own_term, reply_to, command);
        proposals.count_caps(caps.len());
        Ok(proposals.is_held())
    }

    /// The term in which this replica would append a command that it took now.
    pub(crate) fn term_for_commands(&self) -> Option<u64> {
        let consensus = &self.consensus;
        consensus.expected_term().or(consensus.primary_term().filter(|_| !consensus.is_handing_over()))
    }

    pub(crate) fn release_proposals(&mut self) {
        self.writes.proposals.release();
    }

    /// About how much memory the replica's undecided commands take.
    pub(crate) fn proposal_footprint(&self) -> usize {
        self.writes.proposals.footprint()
    }

    pub(crate) fn workload(&self) -> Workload {
        Workload {
            has_undecided_commands: self.writes.proposals.has_any_up_to(self.term()),
            can_apply: self.can_apply(),
        }
    }

    /// Ends the replica, and reports a result for every command that it still holds.
    pub(crate) fn close(mut self, events: &mut Vec<Event>) {
        self.abandon_appended_proposals(events);
        while let Some((_, batch)) = self.writes.proposals.pop_queued() {
            self.refuse(batch, events);
        }
    }

    /// This replica will never apply the entries in its log, so it cannot tell whether they are committed.
    pub(crate) fn abandon_appended_proposals(&mut self, events: &mut Vec<Event>) {
        let abandoned = self.writes.proposals.abandon_appended();
        self.report_outcome(abandoned, &Outcome::Unknown, events);
    }

    /// Appends an entry for each batch of queued commands, or an empty entry if one is due. Held commands go only with an
    /// entry that is due.
    pub(crate) fn append_proposals(
        &mut self,
        allowances: &FeedAllowances,
        context: &mut Context,
    ) -> Result<()> {
        self.writes.id_pace.update(self.state.last_id(), self.format().id_clock(), context.now);
        self.consensus.chain_to_last_entry(self.state.position().nonce)?;
        if self.writes.proposals.is_held() && self.consensus.term_of_due_entry().is_none() {
            return Ok(());
        }
        self.writes.proposals.release();
        while let Some((term, batch)) =
            self.writes.proposals.pop_queued_before(self.consensus.expected_term())
        {
            if let Err(batch) = self.append_entry(term, batch, allowances, context) {
                self.refuse(batch, context.events);
            }
        }
        if let Some(term) = self.consensus.term_of_due_entry() {
            _ = self.append_entry(term, ProposalBatch::default(), allowances, context);
        }
        Ok(())
    }

    /// Gives the batch back if this replica is no longer the primary of `term`, or is handing over.
    fn append_entry(
        &mut self,
        term: u64,
        mut batch: ProposalBatch,
        allowances: &FeedAllowances,
        context: &mut Context,
    ) -> std::result::Result<(), ProposalBatch> {
        let (now, forwarded) = (context.now, self.forwarded_commands(&batch));
        let retention = self.feed_retention(allowances);
        let encode = |header| encode_entry(header, retention, &mut batch);
        let Some(position) = self.consensus.propose(term, self.format_for_entries(), now, encode) else {
            return Err(batch);
        };
        self.recovery.note_proposal(position);
        if self.node.topology.regions_commit_locally() {
            self.share_evidence(context.connections);
        }
        self.send_notices(position.index, forwarded, context.connections);
        self.writes.proposals.note_appended(position, batch);
        Ok(())
    }

    /// A primary marks its entries with a new format once the operator has finalised it, and never before.
    pub(crate) fn format_for_entries(&self) -> Format {
        fail::fail_point!("format-begins-before-finalisation", |_| self.settings.formats.newest);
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
                command: Applied::not_applied(reply_to, outcome.clone()),
            });
        }
    }
}

fn encode_entry(header: EntryHeader, feed_retention: FeedRetention, batch: &mut ProposalBatch) -> Vec<u8> {
    let EntryHeader { format, members, nonce, previous_nonce, wall_us, elapsed, recovery_nonces } = header;
    let commands = std::mem::take(&mut batch.commands);
    let payload = EntryPayload {
        format,
        members,
        nonce,
        previous_nonce,
        wall_us,
        elapsed,
        recovery_nonces,
        feed_retention,
        commands,
    };
    postcard::to_io(&payload, Vec::with_capacity(batch.bytes)).expect("an entry always encodes")
}

#[cfg(test)]
mod tests {
    use liana_model::cluster::Members;

    use super::*;

    #[test]
    fn consensus_and_the_log_find_their_fields_at_the_start_of_an_entry() {
        for members in [None, Some(Members::sole_voter(3, 9))] {
            let header = || EntryHeader {
                format: Format::FLEET,
                members: members.clone(),
                nonce: 1,
                previous_nonce: 2,
                wall_us: 3,
                elapsed: 4,
                recovery_nonces: vec![5],
            };
            let mut batch = ProposalBatch::default();
            batch.commands.push(Command::Barrier);
            let data = encode_entry(header(), FeedRetention::default(), &mut batch);
            assert_eq!(EntryHeader::decode(&data).unwrap(), header());
            assert_eq!(liana_log::changes_members(&data), members.is_some());
        }
    }
}
