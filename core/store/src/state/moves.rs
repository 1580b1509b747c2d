//! Carries the inverse of a `LINK.RETYPE` without the link's data.
//!
//! A retype is a few bytes, but moves up to 64 KiB. With that data, one block would put 64 MB into an outbox, ahead of every
//! other client's inverse writes. The destination has the same data in its own old list, so it is sent only a digest.

use liana_model::command::{InverseWrite, LinkAssignment, OutboxPayload, Receipt, link_digest};
use liana_model::format::Format;
use liana_model::{Key, ShardId, Version};

use super::applier::Applier;
use super::assignments::{LinkId, both_directions};
use super::entry::{CommandResult, PendingInverse};
use crate::engine::Result;

/// Data up to this size is sent, since it is not much larger than the rest of its row.
const MAX_SENT_BYTES: usize = 256;

impl Applier<'_> {
    /// As [`Applier::add_to_outbox`], for the inverse of a retype.
    pub fn add_retype_to_outbox(
        &mut self,
        to: ShardId,
        mut write: InverseWrite,
        receipt: Receipt,
    ) -> CommandResult {
        let is_in_force = self.applied.format >= Format::SAFEGUARDS;
        let digest = match &mut write.assignments[..] {
            [_, LinkAssignment { value: Some((time, data)), .. }]
                if is_in_force && data.len() > MAX_SENT_BYTES =>
            {
                link_digest(Some((*time, &std::mem::take(data))))
            }
            _ => return self.add_to_outbox(to, write, receipt),
        };
        self.await_move(to, OutboxPayload::Move { inverse: write.clone(), digest }, write, receipt)
    }

    /// As [`Applier::add_to_outbox`], for the empty inverse write of a retype's retry. `link` has the new type.
    pub fn add_retried_retype_to_outbox(
        &mut self,
        to: ShardId,
        link: LinkId,
        write: InverseWrite,
        receipt: Receipt,
    ) -> Result<CommandResult> {
        let side = |is_local| {
            both_directions(link, None).into_iter().find(|side| self.is_local(side.list.id) == is_local)
        };
        if self.applied.format >= Format::SAFEGUARDS
            && receipt.result == 1
            && let (Some(local), Some(link)) = (side(true), side(false))
            && let Some((time, data)) = self.find_link(local.list, local.id2)?
            && data.len() > MAX_SENT_BYTES
        {
            let digest = link_digest(Some((time, &data)));
            let check = OutboxPayload::MoveCheck { inverse: write.clone(), link, digest };
            return Ok(self.await_move(to, check, write, receipt));
        }
        Ok(self.add_to_outbox(to, write, receipt))
    }

    /// Saves a row that the destination must confirm by naming a version.
    pub fn await_move(
        &mut self,
        to: ShardId,
        row: OutboxPayload,
        write: InverseWrite,
        receipt: Receipt,
    ) -> CommandResult {
        let sequence = self.push_to_outbox(to, row);
        CommandResult::AwaitsInverse(PendingInverse { receipt, to, sequence, write, is_move: true })
    }

    /// Returns a version only if the move has been made, since the write must not be acknowledged otherwise.
    pub fn apply_move(
        &mut self,
        from: ShardId,
        mut write: InverseWrite,
        digest: u64,
    ) -> Result<Option<Version>> {
        let [old, new] = &mut write.assignments[..] else { return Ok(None) };
        let found = self.find_link(old.list, old.id2)?;
        if link_digest(found.as_ref().map(|(time, data)| (*time, &data[..]))) != digest {
            let wanted = LinkAssignment { value: None, ..new.clone() };
            self.push_to_outbox(from, OutboxPayload::LinkWanted(wanted));
            write.assignments.truncate(1);
            return self.apply_inverse_write(write).map(|_| None);
        }
        *self.cost += found.as_ref().map_or(0, |(_, data)| data.len());
        new.value = found;
        let version = self.apply_inverse_write(write)?.unwrap_or(0);
        self.rows.write_feed_ahead()?;
        Ok(Some(version))
    }

    /// Returns a version only if this shard has the link, and otherwise asks for it.
    pub fn check_move(
        &mut self,
        from: ShardId,
        write: InverseWrite,
        link: LinkAssignment,
        digest: u64,
    ) -> Result<Option<Version>> {
        let found = self.find_link(link.list, link.id2)?;
        let unasked = write.version_request.is_none().then_some(0);
        let version = self.apply_inverse_write(write)?.or(unasked);
        if link_digest(found.as_ref().map(|(time, data)| (*time, &data[..]))) != digest {
            self.push_to_outbox(from, OutboxPayload::LinkWanted(link));
            return Ok(None);
        }
        Ok(version)
    }

    /// Sends the shard `to` its side of a link, as this shard has it now.
    pub fn send_wanted_link(&mut self, to: ShardId, wanted: LinkAssignment) -> Result<()> {
        let Some(kind @ 1..) = wanted.inverse else { return Ok(()) };
        let value = self.find_link(Key::list(wanted.id2, kind), wanted.list.id)?;
        let assignments = [LinkAssignment { value, ..wanted }].into();
        let write = InverseWrite { assignments, version_request: None, source_version: self.next_version() };
        self.push_to_outbox(to, OutboxPayload::Inverse(write));
        Ok(())
    }
}
