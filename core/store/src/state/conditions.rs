//! Checks a block's conditions before any of its writes is made, so that a refusal has nothing to undo.
//!
//! A condition sees the block's earlier writes to its object. So the check runs those writes on a scratch copy of each
//! object that has a condition. It also works out the merges, so that the writes which it accepts cannot fail.

use bytes::Bytes;
use liana_model::block::{BlockWrite, WriteIndex};
use liana_model::command::{ObjectEdit, Outcome, Refusal};
use liana_model::object::Object;
use liana_model::{Id, Key, Map, Version};

use super::MAX_COST;
use super::applier::Applier;
use super::objects::merged;
use crate::engine::Result;

/// A block's merges may produce this much data in all. They run in one step, during which the shard does nothing else.
const MAX_MERGED_BYTES: usize = 16 << 20;

/// The result of checking the coordinator's writes.
pub enum Verdict {
    /// The writes, with each merge replaced by an update. `None` stands for a merge that finds nothing.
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
    pub fn check_conditions(&mut self, writes: Vec<(WriteIndex, BlockWrite)>) -> Result<Verdict> {
        let mut objects = Map::default();
        for (_, write) in writes.iter().filter(|(_, write)| write.is_conditional()) {
            if let BlockWrite::Object { id, .. } = *write {
                objects.insert(id, self.scratch_copy(id)?);
            }
        }
        let is_merge =
            |write: &BlockWrite| matches!(write, BlockWrite::Object { edit: ObjectEdit::Merge(_), .. });
        if *self.cost > MAX_COST && writes.iter().any(|(_, write)| is_merge(write)) {
            return Ok(Verdict::Refused(Outcome::Refused(Refusal::Costly)));
        }

        let mut accepted = Vec::with_capacity(writes.len());
        let mut merged_bytes = 0;
        for (index, write) in writes {
            let was_merge = is_merge(&write);
            let write = match write {
                BlockWrite::Object { id, if_version, edit } if objects.contains_key(&id) => {
                    let object = objects.get_mut(&id).expect("the guard has found the object");
                    match object.try_edit(if_version, edit) {
                        Ok(edit) => edit.map(|edit| BlockWrite::Object { id, if_version: None, edit }),
                        Err(outcome) => return Ok(Verdict::Refused(outcome)),
                    }
                }
                unconditional => Some(unconditional),
            };
            if was_merge && let Some(update) = &write {
                merged_bytes += update.data_len();
                *self.cost += update.data_len();
            }
            if merged_bytes > MAX_MERGED_BYTES {
                let reason = "the block's merges would rewrite over 16 MiB; divide them among several blocks";
                return Ok(Verdict::Refused(Outcome::Invalid(reason.into())));
            }
            accepted.push((index, write));
        }
        Ok(Verdict::Accepted(accepted))
    }

    fn scratch_copy(&self, id: Id) -> Result<ScratchObject> {
        let state = self.rows.get(self.prefix.item(Key::object(id)))?.unwrap_or_default();
        let object = Object::decode(&state);
        Ok(ScratchObject {
            value: object.map(|object| (state.slice_ref(object.kind), state.slice_ref(object.data))),
            stored_version: object.map_or(0, |object| object.version),
            is_written: false,
        })
    }
}

impl ScratchObject {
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
            (ObjectEdit::Put { kind, keep_type: true, .. }, Some((old, _))) if old != kind.as_bytes() => {
                return Err(Outcome::OtherType(String::from_utf8_lossy(old).into()));
            }
            (ObjectEdit::Merge(_), None) => return Ok(None),
            (ObjectEdit::Merge(patch), Some((_, data))) => ObjectEdit::Update(merged(data, &patch)?),
            (edit, _) => edit,
        };
        self.value = match (&edit, self.value.take()) {
            (ObjectEdit::Put { kind, data, .. }, _) => Some((kind.clone().into(), data.clone())),
            (ObjectEdit::Update(data), Some((kind, _))) => Some((kind, data.clone())),
            _ => None,
        };
        self.is_written = true;
        Ok(Some(edit))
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
