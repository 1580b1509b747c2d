//! The things whose writes a connection keeps in order.

use std::collections::BTreeSet;

use liana_model::Id;
use liana_model::command::Operation;
use liana_model::purge::PurgeTarget;
use smallvec::{SmallVec, smallvec};

/// An object, or a link of any type between two ids, of which the lower comes first.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Subject {
    Object(Id),
    Link(Id, Id),
    /// All the links of an id. A write has this subject only if it is a purge, or follows an unanswered one.
    Lists(Id),
}

/// No subject is listed twice.
pub fn subjects_of(operation: &Operation) -> SmallVec<[Subject; 1]> {
    fail::fail_point!("write-overtakes-block", |_| SmallVec::new());
    match *operation {
        Operation::Object { id, .. } => smallvec![Subject::Object(id)],
        Operation::Link { id1, id2, .. } => smallvec![Subject::Link(id1.min(id2), id1.max(id2))],
        Operation::Purge(PurgeTarget { id, kind: None }) => {
            smallvec![Subject::Object(id), Subject::Lists(id)]
        }
        Operation::Purge(PurgeTarget { id, kind: Some(_) }) => smallvec![Subject::Lists(id)],
        Operation::Block(ref block) => {
            let subjects = block.0.iter().flat_map(|write| subjects_of(&write.to_operation()));
            subjects.collect::<BTreeSet<_>>().into_iter().collect()
        }
        _ => SmallVec::new(),
    }
}
