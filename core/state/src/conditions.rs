//! Checks a block's conditions before any of its writes is made, so that a refusal has nothing to undo.
//!
//! A condition sees the block's earlier writes to its object. So the check runs those writes on a scratch copy of each
//! object that has a condition. It also works out the merges, so that the writes which it accepts cannot fail.
//!
//! A block may name a gigabyte of objects. So only a merge reads an object's data, and a block's merges have a limit.

// A new kind of write must not get a silent default.
#![deny(clippy::wildcard_enum_match_arm, clippy::match_wildcard_for_single_variants)]

use std::collections::BTreeSet;

use bytes::Bytes;
use liana_engine::Result;
use liana_model::access::Target;
use liana_model::block::{BlockWrite, MAX_MERGED_BYTES, WriteIndex};
use liana_model::command::{Expected, LinkEdit, ObjectEdit, Outcome, Refusal};
use liana_model::format::Format;
use liana_model::{Id, Map, Version};

use super::MAX_COST;
use super::applier::Applier;
use super::objects::merged;

/// The result of checking the coordinator's writes.
pub enum Checked {
    /// The writes, with each merge replaced by an update. Up to format 11, `None` stands for a merge that finds nothing.
    Accepted(Vec<(WriteIndex, Option<BlockWrite>)>),
    /// The block must change nothing, and this is its outcome.
    Refused(Outcome),
}

/// An object as the block's earlier writes would leave it.
struct ScratchObject {
    /// The type and the data, if the object exists.
    value: Option<(Bytes, Bytes)>,
    /// The version before the block, which is 0 for an absent object.
    stored_version: Version,
    is_written: bool,
}

impl Applier<'_> {
    pub fn check_conditions(&mut self, writes: Vec<(WriteIndex, BlockWrite)>) -> Result<Checked> {
        if *self.cost > MAX_COST && writes.iter().any(|(_, write)| write.is_merge()) {
            return Ok(Checked::Refused(Outcome::Refused(Refusal::Costly)));
        }
        if let Some(index) = self.first_failed_check(&writes)? {
            return Ok(Checked::Refused(Outcome::CheckFailed(index)));
        }
        let conditional_ids = BTreeSet::from_iter(ids_with_conditions(&writes));
        let mut objects = Map::default();
        let mut accepted = Vec::with_capacity(writes.len());
        let mut merged_bytes = 0;
        for (index, write) in writes {
            let write = match write {
                BlockWrite::Object { id, if_version, edit } if conditional_ids.contains(&id) => {
                    let mut object = self.scratch_copy(id, &edit, objects.remove(&id))?;
                    if matches!(edit, ObjectEdit::Check(expected) if !object.is_as(expected)) {
                        return Ok(Checked::Refused(Outcome::CheckFailed(index)));
                    }
                    let edit = match self.check_edit(&mut object, if_version, edit, &mut merged_bytes) {
                        Ok(edit) => edit,
                        Err(outcome) => return Ok(Checked::Refused(outcome)),
                    };
                    objects.insert(id, object);
                    // A merge that finds nothing must leave its mark, as a delete of the absent object does.
                    let edit = edit.or((self.applied.format >= Format::STRICT).then_some(ObjectEdit::Delete));
                    edit.map(|edit| BlockWrite::Object { id, if_version: None, edit })
                }
                BlockWrite::Object { .. }
                | BlockWrite::Add { .. }
                | BlockWrite::AddWithTtl { .. }
                | BlockWrite::NewId { .. } => Some(write),
                BlockWrite::Link { ref edit, .. } => match edit {
                    // An `AddIf` has a condition, but is refused before its block enters the log. The checks have passed.
                    LinkEdit::Add { .. }
                    | LinkEdit::Delete
                    | LinkEdit::AddWith { .. }
                    | LinkEdit::AddLimited { .. }
                    | LinkEdit::Increment(_)
                    | LinkEdit::Check { .. }
                    | LinkEdit::Retype(_)
                    | LinkEdit::AddIf { .. } => Some(write),
                },
            };
            accepted.push((index, write));
        }
        Ok(Checked::Accepted(accepted))
    }

    /// Tries the edit, and counts a merge as the larger of its input and its output. It has parsed its input even if it
    /// fails.
    fn check_edit(
        &mut self,
        object: &mut ScratchObject,
        if_version: Option<Version>,
        edit: ObjectEdit,
        merged_bytes: &mut usize,
    ) -> std::result::Result<Option<ObjectEdit>, Outcome> {
        if !matches!(edit, ObjectEdit::Merge(_)) {
            return object.try_edit(if_version, edit);
        }
        let input = if self.applied.has_old_rules() { 0 } else { object.data_len() };
        self.count_merged(input, merged_bytes)?;
        let edit = object.try_edit(if_version, edit)?;
        self.count_merged(object.data_len().saturating_sub(input), merged_bytes)?;
        Ok(edit)
    }

    fn count_merged(&mut self, bytes: usize, merged_bytes: &mut usize) -> std::result::Result<(), Outcome> {
        *self.cost += bytes;
        *merged_bytes += bytes;
        if *merged_bytes > MAX_MERGED_BYTES {
            let reason = "the block's merges would rewrite over 16 MiB; divide them among several blocks";
            return Err(Outcome::Invalid(reason.into()));
        }
        Ok(())
    }

    /// The object as the edit finds it. Only a merge looks at the stored data.
    fn scratch_copy(
        &self,
        id: Id,
        edit: &ObjectEdit,
        earlier: Option<ScratchObject>,
    ) -> Result<ScratchObject> {
        if let Some(object) = earlier.filter(|object| object.is_written) {
            return Ok(object);
        }
        let head = self.object_head(id)?;
        let data = if matches!(edit, ObjectEdit::Merge(_)) { self.object_data(id)? } else { Bytes::new() };
        Ok(ScratchObject {
            stored_version: head.as_ref().map_or(0, |head| head.version),
            value: head.map(|head| (head.kind, data)),
            is_written: false,
        })
    }
}

/// The object of each write that has a condition on one.
pub(super) fn ids_with_conditions(writes: &[(WriteIndex, BlockWrite)]) -> impl Iterator<Item = Id> {
    let conditional = writes.iter().map(|(_, write)| write.access()).filter(|write| write.is_conditional);
    conditional.filter_map(|write| if let Target::Object(id) = write.target { Some(id) } else { None })
}

impl ScratchObject {
    fn data_len(&self) -> usize {
        self.value.as_ref().map_or(0, |(_, data)| data.len())
    }

    /// Makes the edit, and returns an edit with the same effect that is not a merge.
    fn try_edit(
        &mut self,
        if_version: Option<Version>,
        edit: ObjectEdit,
    ) -> std::result::Result<Option<ObjectEdit>, Outcome> {
        if if_version.is_some_and(|expected| !self.has_version(expected)) {
            return Err(Outcome::Conflict(self.stored_version));
        }
        let edit = match (edit, &self.value) {
            (
                ObjectEdit::Put { kind, keep_type: true, .. }
                | ObjectEdit::PutWithTtl { kind, keep_type: true, .. },
                Some((old, _)),
            ) if old != kind.as_bytes() => {
                return Err(Outcome::OtherType(String::from_utf8_lossy(old).into()));
            }
            (check @ ObjectEdit::Check(_), _) => return Ok(Some(check)),
            (ObjectEdit::Merge(_), None) => return Ok(None),
            (ObjectEdit::Merge(patch), Some((_, data))) => ObjectEdit::Update(merged(data, &patch)?),
            (
                edit @ (ObjectEdit::Put { .. }
                | ObjectEdit::PutWithTtl { .. }
                | ObjectEdit::Update(_)
                | ObjectEdit::Delete),
                _,
            ) => edit,
        };
        self.value = match (&edit, self.value.take()) {
            (ObjectEdit::Put { kind, data, .. } | ObjectEdit::PutWithTtl { kind, data, .. }, _) => {
                Some((kind.clone().into(), data.clone()))
            }
            (ObjectEdit::Update(data), Some((kind, _))) => Some((kind, data.clone())),
            (ObjectEdit::Update(_), None) | (ObjectEdit::Delete, _) => None,
            (ObjectEdit::Merge(_) | ObjectEdit::Check(_), _) => unreachable!("these have just been handled"),
        };
        self.is_written = true;
        Ok(Some(edit))
    }

    fn is_as(&self, expected: Expected) -> bool {
        match expected {
            Expected::Exists => self.value.is_some(),
            Expected::Version(version) => self.has_version(version),
        }
    }

    /// An earlier write of the block gives the object a new version, which no client can know yet.
    fn has_version(&self, expected: Version) -> bool {
        fail::fail_point!("condition-ignores-own-block", |_| expected == self.stored_version);
        match self.value {
            None => expected == 0,
            Some(_) => !self.is_written && expected == self.stored_version,
        }
    }
}
