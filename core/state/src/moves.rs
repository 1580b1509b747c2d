//! Carries the inverse of a `LINK.RETYPE` without the link's data, as a [move](OutboxPayload::Move).
//!
//! A retype is a few bytes, but moves up to 64 KiB. With that data, one block would put 64 MB into an outbox, ahead of every
//! other client's inverse writes. The destination has the same data in its own old list, so it is sent only a digest.
//!
//! A destination that has lost the link in a recovery asks for the data. If the source has replaced that since, it sends a
//! [bare move](BareMove). The retype must not be acknowledged before the replacing write has arrived, but its reply may
//! be held by an earlier primary. So the cursor records the move, and every confirmation names it.

use liana_engine::Result;
use liana_model::ShardId;
use liana_model::command::{
    BareMove, InverseWrite, Lineage, LinkAssignment, OutboxPayload, Receipt, link_digest,
};
use liana_model::format::Format;

use super::applier::Applier;
use super::entry::CommandResult;
use super::outbox_cursor::OutboxCursor;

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
        let is_in_force = !self.applied.has_old_rules();
        let digest = match &mut write.assignments[..] {
            [_, LinkAssignment { value: Some((time, data)), .. }]
                if is_in_force && data.len() > MAX_SENT_BYTES =>
            {
                link_digest(Some((*time, &std::mem::take(data))))
            }
            _ => return self.add_to_outbox(to, write, receipt),
        };
        self.add_row(to, OutboxPayload::Move { inverse: write.clone(), digest }, write, receipt)
    }

    /// Records a completed move, which is the cursor's last row, if it only removes the old link.
    pub fn record_if_bare(
        &self,
        completed: &InverseWrite,
        lineage: Option<&Lineage>,
        cursor: &mut OutboxCursor,
    ) {
        fail::fail_point!("bare-move-not-recorded", |_| ());
        if let Some(lineage) = lineage
            && self.applied.format >= Format::FLEET
            && completed.assignments.len() == 1
        {
            let bare = BareMove { sequence: cursor.received, replaced_by: lineage.position.version };
            cursor.bare_move = Some(bare.and(cursor.bare_move));
        }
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
