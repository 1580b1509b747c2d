//! Carries the inverse of a `LINK.RETYPE` without the link's data, as a [move](OutboxPayload::Move).
//!
//! A retype is a few bytes, but moves up to 64 KiB. With that data, one block would put 64 MB into an outbox, ahead of every
//! other client's inverse writes. The destination has the same data in its own old list, so it is sent only a digest.

use liana_model::ShardId;
use liana_model::command::{InverseWrite, LinkAssignment, OutboxPayload, Receipt, link_digest};
use liana_model::format::Format;

use super::applier::Applier;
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
        let sequence = self.push_to_outbox(to, OutboxPayload::Move { inverse: write.clone(), digest });
        CommandResult::AwaitsInverse(PendingInverse { receipt, to, sequence, write, is_whole_row: false })
    }

    /// Gives a move its data from this shard's old list. Returns false if the list has other data or none, and the source
    /// may still have it. Any other kind of row is complete as it is.
    pub fn complete_move(&mut self, payload: &mut OutboxPayload) -> Result<bool> {
        let OutboxPayload::Move { inverse, digest } = payload else { return Ok(true) };
        let [old, new] = &mut inverse.assignments[..] else { return Ok(false) };
        let found = self.find_link(old.list, old.id2)?;
        if link_digest(found.as_ref().map(|(time, data)| (*time, &data[..]))) != *digest {
            if new.value.is_some() {
                return Ok(false);
            }
            // The new list keeps any link that it has, until the row that has replaced the data arrives.
            inverse.assignments.pop();
            return Ok(true);
        }
        *self.cost += found.as_ref().map_or(0, |(_, data)| data.len());
        new.value = found;
        Ok(true)
    }
}
