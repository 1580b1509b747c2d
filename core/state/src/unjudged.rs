//! Lets each side of a link judge an `NX` or a retype of a block that has waited for a recovery.
//!
//! The shard that orders a link answers for both of its sides, so followers [refuse](liana_model::cluster::Topology::doubtful_shard)
//! those writes from its recovery until the links are repaired. But a block that was decided earlier must be made. So the recovered
//! shard edits only its own side, and sends the edit on [unjudged](OutboxPayload::Unjudged). Where the sides agree, they do the same.
//! Where they differ, each goes on from what it has, and the repair chooses between them as it would have before.

use liana_engine::Result;
use liana_model::ShardId;
use liana_model::command::{Digest, InverseWrite, LinkEdit, OutboxPayload, Outcome, VersionRequest};
use liana_model::format::Format;
use liana_model::origin::MAX_LEAD_US;

use super::applier::Applier;
use super::assignments::{LinkId, both_directions};
use super::entry::CommandResult;

impl Applier<'_> {
    /// As [`Applier::edit_link`], for a write of a block.
    pub fn edit_link_of_block(
        &mut self,
        link @ (id1, _, id2): LinkId,
        edit: LinkEdit,
        inverse_shard: Option<ShardId>,
        once: Option<Digest>,
    ) -> Result<CommandResult> {
        let Some(to) = inverse_shard.filter(|_| self.has_block_met_recovery() && !self.is_local(id1)) else {
            return self.edit_link(link, edit, inverse_shard, once);
        };
        let named_side = |link, value| both_directions(link, value).swap_remove(0);
        let assignments = match edit {
            LinkEdit::AddWith { if_absent: true, time, ref data, .. } => {
                vec![named_side(link, Some((time.unwrap_or(self.default_link_time()), data.clone())))]
            }
            LinkEdit::Retype(new_kind) => {
                vec![named_side(link, None), named_side((id1, new_kind, id2), None)]
            }
            _ => return self.edit_link(link, edit, inverse_shard, once),
        };
        let receipt = match self.edit_link(link, edit, None, once)? {
            CommandResult::Final(Outcome::Done(receipt)) => receipt,
            other => return Ok(other),
        };
        let inverse = InverseWrite {
            version_request: Some(VersionRequest::Version { list: assignments[0].list, once }),
            assignments: assignments.into(),
            source_version: self.applied.watermark.version,
        };
        Ok(self.add_row(to, OutboxPayload::Unjudged(inverse.clone()), inverse, receipt))
    }

    /// Whether another shard may have decided the present block before this one's history began. The outbox's numbers began at the
    /// time of that, or later. To take a later block for such a one changes nothing while the sides agree.
    fn has_block_met_recovery(&self) -> bool {
        let began_us = self.applied.outbox_start;
        began_us > 0
            && self.applied.format >= Format::BOUNDED
            && self.feed.cause.origin.is_some_and(|origin| {
                origin.shard != self.prefix.shard && origin.time_us.saturating_sub(MAX_LEAD_US) <= began_us
            })
    }

    /// Leaves an unjudged row with the assignments that this shard's list calls for. Any other kind of row stays as it is.
    pub fn judge_by_own_side(&mut self, payload: &mut OutboxPayload) -> Result<()> {
        let OutboxPayload::Unjudged(InverseWrite { assignments, .. }) = payload else { return Ok(()) };
        let Some(first) = assignments.first() else { return Ok(()) };
        match (self.find_link(first.list, first.id2)?, &mut assignments[..]) {
            (None, [_]) => {}
            (Some(found), [_, new]) => {
                *self.cost += found.1.len();
                new.value = Some(found);
            }
            _ => assignments.clear(),
        }
        Ok(())
    }
}
