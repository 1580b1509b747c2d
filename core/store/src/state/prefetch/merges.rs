//! Works out the merges of an entry's blocks one at a time, before the entry is applied.
//!
//! Before [`Format::SAFEGUARDS`], a block may parse a gigabyte, as long as its merges shrink their objects. Every
//! release must give it the same outcome, and an entry is applied in one step. So the replica does the parsing over many
//! flushes, between which its worker serves the other shards, and the step then finds the results in the
//! [`RowCache`](super::RowCache). Like any prefetch, this changes no outcome: a write to an object drops its results.

use std::collections::BTreeSet;

use bytes::Bytes;
use liana_model::block::{BlockWrite, MAX_MERGED_BYTES};
use liana_model::command::{Command, ObjectEdit, Operation, Outcome, Write};
use liana_model::format::Format;
use liana_model::object::Object;
use liana_model::{Id, Key, Version};

use super::Rows;
use crate::engine::{Result, WriteBatch};
use crate::state::StateMachine;
use crate::state::objects::merged;

/// An entry is refused long before its merges have made this much, so further ones would be of no use.
const MAX_RESULT_BYTES: usize = 2 * MAX_MERGED_BYTES;

/// All that a block needs of a stored object whose first write is a merge.
pub struct MergedObject {
    pub version: Version,
    pub kind: Bytes,
    pub state_len: usize,
    pub data_len: usize,
    /// Each patch, with what it makes of the stored data.
    results: Vec<(Bytes, MergeResult)>,
}

pub type MergeResult = std::result::Result<Bytes, Outcome>;

impl MergedObject {
    pub fn result_of(&self, patch: &Bytes) -> Option<&MergeResult> {
        self.results.iter().find(|(other, _)| other == patch).map(|(_, result)| result)
    }
}

/// How far the merges of the next entry have been worked out.
#[derive(Default)]
pub struct MergesAhead {
    /// The objects and patches that are left. It is `None` until the entry has been looked at.
    left: Option<std::vec::IntoIter<(Id, Bytes)>>,
    /// The size of the results so far.
    pub bytes: usize,
}

impl StateMachine {
    /// Works out one merge of the next entry, and returns its [cost](crate::state::MAX_COST). Returns `None` once the
    /// entry is ready to be applied.
    pub fn merge_ahead(&mut self, batch: &mut WriteBatch) -> Result<Option<usize>> {
        let lookahead = &mut self.lookahead;
        let Some(payload) = lookahead.entries.front().and_then(|next| next.payload.as_ref()) else {
            return Ok(None);
        };
        if self.applied.format.max(payload.format) >= Format::SAFEGUARDS
            || lookahead.merges.bytes > MAX_RESULT_BYTES
        {
            return Ok(None);
        }
        let all = || Vec::from_iter(payload.commands.iter().flat_map(first_merges)).into_iter();
        let Some((id, patch)) = lookahead.merges.left.get_or_insert_with(all).next() else { return Ok(None) };
        let key = self.prefix.item(Key::object(id));
        let state = Rows::new(batch, &mut lookahead.rows).get(key.clone())?.unwrap_or_default();
        let Some(Object { version, kind, data }) = Object::decode(&state) else { return Ok(Some(0)) };
        let result = merged(data, &patch);
        lookahead.merges.bytes += result.as_ref().map_or(0, Bytes::len);
        let object = lookahead.rows.merged.entry(key).or_insert_with(|| MergedObject {
            version,
            kind: Bytes::copy_from_slice(kind),
            state_len: state.len(),
            data_len: data.len(),
            results: Vec::new(),
        });
        object.results.push((patch, result));
        Ok(Some(state.len()))
    }
}

/// The merges that are the first write of a block to their object. The input of any other is bounded by the block's size,
/// or by its limit on the output of merges.
fn first_merges(command: &Command) -> Vec<(Id, Bytes)> {
    let Command::Write(Write { operation: Operation::Block(block), .. }) = command else { return Vec::new() };
    let mut written = BTreeSet::new();
    let first_merge = |write: &BlockWrite| {
        let BlockWrite::Object { id, edit, .. } = write else { return None };
        match (written.insert(*id), edit) {
            (true, ObjectEdit::Merge(patch)) => Some((*id, patch.clone())),
            _ => None,
        }
    };
    block.0.iter().filter_map(first_merge).collect()
}
