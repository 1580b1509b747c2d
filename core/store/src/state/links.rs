//! Writes to links. Each becomes a few assignments: those on this shard are made at once, and the rest
//! are saved, in the same batch, as an inverse write to the shard of the other end.

use bytes::Bytes;
use liana_model::catalog::LinkType;
use liana_model::command::{
    Digest, InverseWrite, LinkAssignment, LinkEdit, Operation, Receipt, VersionRequest,
};
use liana_model::{Id, Key, ShardId};
use smallvec::SmallVec;

use super::writer::{CommandResult, Writer};
use crate::engine::Result;

type Edge = (Id, LinkType, Id);
type Assignments = SmallVec<[LinkAssignment; 4]>;

/// Sets the link in its own list and, if that is a different link, in the inverse list.
pub fn both_ways((id1, kind, id2): Edge, value: Option<(u64, Bytes)>) -> Assignments {
    let forward = LinkAssignment { list: Key::list(id1, kind.id), id2, value: value.clone() };
    let backward =
        kind.inverse.map(|inverse| LinkAssignment { list: Key::list(id2, inverse), id2: id1, value });
    let backward = backward.filter(|backward| backward.list != forward.list);
    std::iter::once(forward).chain(backward).collect()
}

impl Writer<'_> {
    pub fn edit_link(
        &mut self,
        edge: Edge,
        edit: LinkEdit,
        far: Option<ShardId>,
        once: Option<Digest>,
    ) -> Result<CommandResult> {
        let named = Key::list(edge.0, edge.1.id);
        let adding = matches!(edit, LinkEdit::Add { .. });
        let (near, distant): (Assignments, Assignments) =
            self.plan(edge, edit)?.into_iter().partition(|assignment| self.is_local(assignment.list.id));

        // Both sides agree, so the one that is here speaks for both.
        let (version, mut found) = (self.next_version(), false);
        for assignment in near {
            *self.effort += assignment.value.as_ref().map_or(0, |(_, data)| data.len());
            found |= self.assign(assignment, version)?;
        }
        let changed = adding || found;
        // After a recovery from a damaged copy, a delete may find the link in its inverse list alone.
        let version = if adding || !self.is_local(named.id) { version } else { self.list_version(named)? };
        let receipt = self.receipt((found != adding).into(), version);

        let Some(far) = far else { return Ok(receipt.into()) };
        let assignments = distant.into_iter().filter(|_| changed).collect();
        let report = (!self.is_local(named.id)).then_some(VersionRequest::Version { list: named, once });
        Ok(self.issue(
            far,
            InverseWrite { assignments, version_request: report, first_number: None },
            receipt,
        ))
    }

    /// Answers a write that was made before. The first attempt's inverse write may not have arrived yet, so this
    /// one queues an empty one behind it.
    pub fn replay(
        &mut self,
        receipt: Receipt,
        operation: &Operation,
        far: Option<ShardId>,
        digest: Digest,
    ) -> CommandResult {
        let (Some(far), Operation::Link { id1, .. }) = (far, operation) else { return receipt.into() };
        let report = (!self.is_local(*id1)).then_some(VersionRequest::Replay(digest));
        self.issue(
            far,
            InverseWrite { assignments: SmallVec::new(), version_request: report, first_number: None },
            receipt,
        )
    }

    fn plan(&self, edge: Edge, edit: LinkEdit) -> Result<Assignments> {
        Ok(match edit {
            LinkEdit::Add { time, data } => {
                both_ways(edge, Some((time.unwrap_or(self.progress.watermark.wall_us / 1000), data)))
            }
            LinkEdit::Delete => both_ways(edge, None),
            LinkEdit::Retype(new) => {
                let mut plan = both_ways(edge, None);
                let here = plan.iter().find(|assignment| self.is_local(assignment.list.id));
                if let Some(value) = here.map_or(Ok(None), |here| self.find_link(here.list, here.id2))? {
                    plan.extend(both_ways((edge.0, new, edge.2), Some(value)));
                }
                plan
            }
        })
    }
}
