//! Turns a write to a link into assignments to the link's two lists.

use bytes::Bytes;
use liana_model::catalog::LinkType;
use liana_model::command::LinkAssignment;
use liana_model::{Id, Key};
use smallvec::{SmallVec, smallvec};

/// A link's id1, type and id2.
pub type LinkId = (Id, LinkType, Id);
/// A change of type makes the most assignments: it removes a link and its inverse, and adds another pair.
pub type Assignments = SmallVec<[LinkAssignment; 4]>;

/// Assigns `value` to the link and to its inverse, if it has one. A symmetric link from an id to itself is its own
/// inverse.
pub fn both_directions((id1, kind, id2): LinkId, value: Option<(u64, Bytes)>) -> Assignments {
    let list = Key::list(id1, kind.id);
    let mut assignments: Assignments =
        smallvec![LinkAssignment { list, inverse: kind.inverse, id2, value: value.clone() }];
    if let Some(inverse) = kind.inverse
        && Key::list(id2, inverse) != list
    {
        assignments.push(LinkAssignment {
            list: Key::list(id2, inverse),
            inverse: Some(kind.id),
            id2: id1,
            value,
        });
    }
    assignments
}
