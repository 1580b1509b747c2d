//! Writes to links.
//!
//! Each write becomes a few *assignments*, each of which sets or removes one link in one list. The assignments for this
//! shard's lists are made at once. The rest go, in the same batch, into the [outbox](super::outbox) as one inverse
//! write.

// A new kind of write must not get a silent default.
#![deny(clippy::wildcard_enum_match_arm, clippy::match_wildcard_for_single_variants)]

use bytes::Bytes;
use liana_engine::Result;
use liana_model::catalog::LinkType;
use liana_model::command::{
    Digest, InverseWrite, LinkAssignment, LinkEdit, Operation, OutboxPayload, Outcome, Receipt, Refusal,
    VersionRequest, link_digest,
};
use liana_model::list::{Link, LinkPosition, incremented};
use liana_model::{Id, Key, ShardId, Version};

use super::applier::Applier;
use super::assignments::{Assignments, LinkId, both_directions};
use super::entry::CommandResult;

impl Applier<'_> {
    /// `inverse_shard` is the shard of the link's other list, if that is not this shard. The list that the client named
    /// may be either of the two.
    pub fn edit_link(
        &mut self,
        link: LinkId,
        edit: LinkEdit,
        inverse_shard: Option<ShardId>,
        once: Option<Digest>,
    ) -> Result<CommandResult> {
        let (id1, kind, id2) = link;
        let named_list = Key::list(id1, kind.id);
        let (is_add, new_kind) = match edit {
            LinkEdit::AddWith { if_absent: true, .. } if self.keeps_link(link)? => {
                return self.keep_link(link, inverse_shard, once);
            }
            // The block would have been refused if the link were otherwise.
            LinkEdit::Check { exists } => {
                return Ok(self.leave_link((exists.into(), 0), inverse_shard, None));
            }
            LinkEdit::Increment(delta) => return Ok(self.increment_link(named_list, id2, delta)?.into()),
            LinkEdit::AddWith { time, data, keep: Some(keep), .. } => {
                let position = LinkPosition { time: time.unwrap_or(self.default_link_time()), id2 };
                let version = self.next_version();
                *self.cost += data.len();
                let existed = self.set_link_and_cap(named_list, (position, data), keep, version)?;
                return Ok(self.receipt((!existed).into(), version).into());
            }
            LinkEdit::Add { .. } | LinkEdit::AddIf { .. } | LinkEdit::AddWith { keep: None, .. } => {
                (true, None)
            }
            // Only a faulty peer sends one outside a block, which takes the limit off.
            LinkEdit::AddLimited { .. } => return Ok(Outcome::Invalid("LIMIT needs a block".into()).into()),
            LinkEdit::Retype(new_kind) => (false, Some(new_kind)),
            LinkEdit::Delete => (false, None),
        };
        let is_repair = edit.is_repair();
        let may_be_one_sided = self.deletes_either_side(&edit);
        let (local, mut remote): (Assignments, Assignments) = self
            .assignments_for(link, edit)?
            .into_iter()
            .partition(|assignment| self.is_local(assignment.list.id));

        // A link and its inverse normally exist together, so the list on this shard can answer for both.
        let write_version = self.next_version();
        let mut existed = false;
        for assignment in local {
            *self.cost += assignment.value.as_ref().map_or(0, |(_, data)| data.len());
            let write = if is_repair { Self::repair_link } else { Self::set_or_remove_link };
            existed |= write(self, assignment, write_version)?;
        }
        if !is_add && !existed {
            self.mark_link_unchanged(link, new_kind);
        }
        // A delete may have left the named list unchanged, so it reads the version. That can happen even if the link
        // existed: after a recovery from a damaged copy, the link may be in its inverse list alone.
        let version =
            if is_add || !self.is_local(id1) { write_version } else { self.list_version(named_list)? };
        // An add replies 1 if the link is new. The other edits reply 1 if it was there.
        let reply = if is_add { !existed } else { existed };
        let receipt = self.receipt(reply.into(), version);

        let Some(inverse_shard) = inverse_shard else { return Ok(receipt.into()) };
        if !is_add && !may_be_one_sided && !existed {
            // The reply still waits for an empty inverse write, since an earlier write to the link may be in the
            // outbox.
            remote.clear();
        }
        let version_request = if self.is_local(id1) {
            (may_be_one_sided && !existed).then_some(VersionRequest::Found(once))
        } else {
            Some(VersionRequest::Version { list: named_list, once })
        };
        let inverse = InverseWrite {
            assignments: remote.into_iter().collect(),
            version_request,
            source_version: write_version,
        };
        if is_repair {
            return Ok(self.add_row(inverse_shard, OutboxPayload::Repair(inverse.clone()), inverse, receipt));
        }
        if new_kind.is_some() {
            return Ok(self.add_retype_to_outbox(inverse_shard, inverse, receipt));
        }
        Ok(self.add_to_outbox(inverse_shard, inverse, receipt))
    }

    /// Answers an add with `NX` that has found its link.
    fn keep_link(
        &mut self,
        link @ (id1, kind, id2): LinkId,
        inverse_shard: Option<ShardId>,
        once: Option<Digest>,
    ) -> Result<CommandResult> {
        self.mark_link_unchanged(link, None);
        for side in both_directions(link, None) {
            if self.is_local(side.list.id) {
                self.end_watch_of_lists(side.list.id);
            }
        }
        let (list, is_named_here) = (Key::list(id1, kind.id), self.is_local(id1));
        let version = if is_named_here { self.list_version(list)? } else { 0 };
        // Either request tells the other shard whose lists the add counts on.
        let request = match is_named_here {
            true => self.watches_lists().then_some(VersionRequest::Kept(id2)),
            false => Some(VersionRequest::Version { list, once }),
        };
        Ok(self.leave_link((0, version), inverse_shard, request))
    }

    /// A retype also names the link of its new type.
    fn mark_link_unchanged(&mut self, (id1, kind, id2): LinkId, new_kind: Option<LinkType>) {
        let kinds = std::iter::once(kind).chain(new_kind);
        for side in kinds.flat_map(|kind| both_directions((id1, kind, id2), None)) {
            if self.is_local(side.list.id) {
                self.mark_unchanged(side.list, side.id2);
            }
        }
    }

    /// Whether a side of the link on this shard exists.
    fn has_link(&self, link: LinkId) -> Result<bool> {
        for side in both_directions(link, None).iter().filter(|side| self.is_local(side.list.id)) {
            if self.link_version(side.list, side.id2)?.is_some() {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// Whether an add with `NX` must change nothing.
    fn keeps_link(&self, link: LinkId) -> Result<bool> {
        fail::fail_point!("nx-replaces-link", |_| Ok(false));
        self.has_link(link)
    }

    /// Answers a write that changes nothing. Its token must cover what it found, and an earlier write to the link may still
    /// be in the outbox. So the reply waits for an empty inverse write.
    fn leave_link(
        &mut self,
        (result, version): (u64, Version),
        inverse_shard: Option<ShardId>,
        version_request: Option<VersionRequest>,
    ) -> CommandResult {
        let source_version = self.next_version();
        let receipt = self.receipt(result, version);
        let Some(to) = inverse_shard else { return receipt.into() };
        self.add_to_outbox(
            to,
            InverseWrite { version_request, source_version, ..InverseWrite::default() },
            receipt,
        )
    }

    fn increment_link(&mut self, list: Key, id2: Id, delta: i64) -> Result<Receipt> {
        let (time, data) = self.find_counter(list, id2)?.unwrap_or_default();
        let (time, version) = (incremented(time, delta), self.next_version());
        *self.cost += data.len();
        self.set_or_remove_link(
            LinkAssignment { list, inverse: None, id2, value: Some((time, data)) },
            version,
        )?;
        Ok(self.receipt(time, version))
    }

    fn find_counter(&self, list: Key, id2: Id) -> Result<Option<(u64, Bytes)>> {
        let found = if self.is_reset(list, id2)? { None } else { self.find_link(list, id2)? };
        fail::fail_point!("increment-drops-data", |_| Ok(found
            .as_ref()
            .map(|(time, _)| (*time, Bytes::new()))));
        Ok(found)
    }

    /// For an edit outside a block, returns the outcome if it must not be made: it has a condition that a side of the link
    /// on this shard does not meet, or it would cost its entry too much.
    pub fn link_refusal(&self, link: LinkId, edit: &LinkEdit) -> Result<Option<Outcome>> {
        let expected = match *edit {
            LinkEdit::AddIf { expected, .. } => expected,
            LinkEdit::Check { exists } => {
                return Ok((self.has_link(link)? != exists).then_some(Outcome::CheckFailed(0)));
            }
            LinkEdit::Increment(_) if !self.may_spend(Link::MAX_DATA) => {
                let (id1, kind, id2) = link;
                let (_, data) = self.find_link(Key::list(id1, kind.id), id2)?.unwrap_or_default();
                return Ok((!self.may_spend(data.len())).then_some(Outcome::Refused(Refusal::Costly)));
            }
            LinkEdit::Add { .. }
            | LinkEdit::AddWith { .. }
            | LinkEdit::AddLimited { .. }
            | LinkEdit::Increment(_)
            | LinkEdit::Delete
            | LinkEdit::Retype(_) => return Ok(None),
        };
        for (side, expected) in both_directions(link, None).iter().zip(expected) {
            if self.is_local(side.list.id) && !self.is_as_expected(side.list, side.id2, expected)? {
                return Ok(Some(Outcome::Conflict(self.list_version(side.list)?)));
            }
        }
        Ok(None)
    }

    fn is_as_expected(&self, list: Key, id2: Id, expected: u64) -> Result<bool> {
        if expected % 2 == 1 {
            return self.is_watched(list, id2, expected);
        }
        let found = self.find_link(list, id2)?;
        Ok(link_digest(found.as_ref().map(|(time, data)| (*time, &data[..]))) == expected)
    }

    /// Answers the retry of a write that has been applied. The first attempt's inverse write may not have arrived yet,
    /// so the retry queues an empty inverse write behind it, and waits for that.
    pub fn answer_retry(
        &mut self,
        receipt: Receipt,
        operation: &Operation,
        inverse_shard: Option<ShardId>,
        digest: Digest,
    ) -> Result<CommandResult> {
        let (Some(inverse_shard), Operation::Link { id1, edit, .. }) = (inverse_shard, operation) else {
            return Ok(receipt.into());
        };
        // The reply to a check names no version.
        let version_request = if self.is_local(*id1) || matches!(edit, LinkEdit::Check { .. }) {
            (self.deletes_either_side(edit) && receipt.result == 0)
                .then_some(VersionRequest::RetryFound(digest))
        } else {
            Some(VersionRequest::Retry(digest))
        };
        let empty = InverseWrite { version_request, ..InverseWrite::default() };
        Ok(self.add_to_outbox(inverse_shard, empty, receipt))
    }

    /// A recovery may have left the link on the other shard alone, where a delete must still find and remove it.
    fn deletes_either_side(&self, edit: &LinkEdit) -> bool {
        *edit == LinkEdit::Delete && !self.applied.has_old_rules()
    }

    /// The entry's time, in Unix milliseconds.
    pub fn default_link_time(&self) -> u64 {
        self.applied.watermark.wall_us / 1000
    }

    fn assignments_for(&self, link: LinkId, edit: LinkEdit) -> Result<Assignments> {
        match edit {
            LinkEdit::Add { time, data }
            | LinkEdit::AddIf { time, data, .. }
            | LinkEdit::AddWith { time, data, .. } => {
                Ok(both_directions(link, Some((time.unwrap_or(self.default_link_time()), data))))
            }
            LinkEdit::Increment(_) | LinkEdit::Check { .. } | LinkEdit::AddLimited { .. } => {
                unreachable!("the caller handles these")
            }
            LinkEdit::Delete => Ok(both_directions(link, None)),
            LinkEdit::Retype(new_kind) => {
                let (id1, _, id2) = link;
                let mut assignments = both_directions(link, None);
                if let Some(local) = assignments.iter().find(|assignment| self.is_local(assignment.list.id))
                    && let Some(value) = self.find_link(local.list, local.id2)?
                {
                    assignments.extend(both_directions((id1, new_kind, id2), Some(value)));
                }
                Ok(assignments)
            }
        }
    }
}
