//! Appends entries to a primary's log.

use liana_engine::Result;
use liana_model::Now;
use liana_model::cluster::LogPosition;
use liana_model::format::Format;

use crate::timeouts::MAX_TIME_WITHOUT_ENTRY;
use crate::{Consensus, EntryHeader};

impl Consensus {
    /// Must be called in each flush before anything is proposed, with the nonce of the last applied entry that had one.
    pub fn chain_to_last_entry(&mut self, applied_nonce: u32) -> Result<()> {
        if let Some(primary) = &mut self.as_primary
            && primary.last_entry_at.is_none()
        {
            // The first entry of a term follows an entry of an earlier primary.
            primary.previous_nonce = match self.raft.log().last_unapplied_with_payload()? {
                Some(entry) => EntryHeader::decode(&entry.data)?.nonce,
                None => applied_nonce,
            };
        }
        Ok(())
    }

    /// The term, if this member is a primary that must propose an entry even though it has no command.
    pub fn term_of_due_entry(&self) -> Option<u64> {
        self.as_primary.as_ref().filter(|primary| primary.is_entry_due).map(|primary| primary.term)
    }

    /// Whether a handover has closed the log, so that it takes no command and no empty entry.
    pub fn is_handing_over(&self) -> bool {
        self.as_primary.as_ref().is_some_and(|primary| primary.handover.is_some_and(|it| it.has_closed_log))
    }

    /// Appends the data that `encode` makes, which must begin with the header. Returns `None` if this member is no longer the
    /// primary of `term`, or has told its successor to campaign.
    pub fn propose(
        &mut self,
        term: u64,
        format: Format,
        now: Now,
        encode: impl FnOnce(EntryHeader) -> Vec<u8>,
    ) -> Option<LogPosition> {
        // After a long outage, the age must not jump past the expiry of the writes that have just been sent.
        let since_last_term = self.takeover.entry_clock.elapsed(now).min(MAX_TIME_WITHOUT_ENTRY);
        let recovery_nonces = self.recovery_nonces();
        let primary = self.as_primary.as_mut().filter(|primary| primary.term == term)?;
        let changes_members = primary.next_members.is_some();
        let header = EntryHeader {
            format,
            members: primary.next_members.take(),
            nonce: primary.nonce,
            previous_nonce: primary.previous_nonce,
            wall_us: now.wall_us,
            elapsed: primary.last_entry_at.map_or(since_last_term, |at| now.since(at)),
            recovery_nonces,
        };
        if !self.raft.propose(encode(header)) {
            return None;
        }
        for voter in self.members.all_voters().filter(|&voter| voter != self.node.id) {
            self.raft.send_behind_first_probe(voter);
        }
        let position = LogPosition { term, index: self.raft.last_index() };
        if changes_members {
            primary.membership_change_index = position.index;
        }
        primary.previous_nonce = primary.nonce;
        primary.spread_commit = self.raft.commit_index();
        primary.rounds.is_idle = false;
        primary.first_entry_at.get_or_insert(now.steady);
        primary.last_entry_at = Some(now.steady);
        primary.replicated_at_last_entry = self.replicated;
        primary.is_entry_due = false;
        Some(position)
    }
}
