//! Which shards may lack their sides of some links.
//!
//! A recovery can lose one side of a link, and the shard that orders the link judges `NX`, `LINK.RETYPE` and `LINK.CHECK` by its own
//! side. A `LIMIT` counts its own list. So followers refuse those until `liana check --repair` has matched every link. The config records
//! the repairs, and not the recoveries. So a recovery needs no catalog, and a config that is late or lost can only refuse too much.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

use super::Topology;
use super::edit::Draft;
use crate::block::BlockWrite;
use crate::catalog::{Catalog, LinkType};
use crate::command::{LinkEdit, Operation};
use crate::format::Format;
use crate::history::HistoryId;
use crate::{Id, ShardId, TypeId};

/// What a repair of all links has covered. Formats before 13 record none.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Repair {
    /// The [marked](HistoryId::is_marked) histories that the shards had before the repair read any link.
    pub histories: BTreeSet<(ShardId, HistoryId)>,
    /// The link types with inverses that were defined then. The repair sees no lists of a type that the catalog has lost.
    pub types: BTreeSet<String>,
    /// A type with a higher number was defined later, and so had no lists. Formats before 14 do not record it.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub highest_type: Option<TypeId>,
}

impl Repair {
    /// A repair that begins with these histories and this catalog.
    pub fn new(histories: BTreeSet<(ShardId, HistoryId)>, catalog: &Catalog, format: Format) -> Repair {
        let types = catalog.names().filter_map(|(_, name, inverse)| inverse.and(Some(name.into()))).collect();
        Repair {
            histories,
            types,
            highest_type: (format >= Format::BOUNDED).then(|| catalog.highest_number()),
        }
    }

    /// Whether the repair has seen every list that the type had. `lost_name` is its name, if it may have been lost and defined again.
    pub fn has_seen(&self, kind: TypeId, lost_name: Option<&str>) -> bool {
        lost_name.is_none_or(|name| {
            self.types.contains(name) || self.highest_type.is_some_and(|highest| highest < kind)
        })
    }
}

impl Topology {
    /// The last repair of all links.
    pub fn last_repair(&self) -> &Repair {
        &self.changes().repair
    }

    /// Returns the next config, after a repair that began under `earlier`, unless that has settled nothing.
    pub fn after_repair(&self, earlier: &Topology, repair: &Repair) -> Option<Topology> {
        let mut draft = Draft::of(self);
        draft.changes.aftermath.note_repair(earlier.aftermath());
        if !repair.histories.is_empty() {
            draft.changes.repair = repair.clone();
        }
        draft.record_amendments(self);
        self.successor(draft).ok()?
    }

    /// Whether the shard, which has this history, has been recovered since the last repair began.
    pub fn awaits_repair(&self, shard: ShardId, history: HistoryId) -> bool {
        (history.is_marked() && !self.last_repair().histories.contains(&(shard, history)))
            || self.aftermath().unrepaired.contains(&shard)
    }

    /// A shard that may have lost its side of some links, and that would decide some write by that side: one that names the other side,
    /// or one that limits a list which the repair may yet lengthen. `lost_type` gives a type's name, if the type may have been lost and defined again.
    pub fn doubtful_shard(
        &self,
        operation: &Operation,
        history_of: impl Fn(ShardId) -> HistoryId,
        lost_type: impl Fn(LinkType) -> Option<String>,
    ) -> Option<ShardId> {
        let is_doubtful = |shard: ShardId, kind: LinkType| {
            fail::fail_point!("unrepaired-history-trusted", |_| false);
            let (history, has_seen_type) =
                (history_of(shard), || self.last_repair().has_seen(kind.id, lost_type(kind).as_deref()));
            self.awaits_repair(shard, history) || (history.is_marked() && !has_seen_type())
        };
        let of_link = |&id1: &Id, &kind: &LinkType, &id2: &Id, edit: &LinkEdit| {
            let is_limited = matches!(edit, LinkEdit::AddLimited { .. }) && kind.inverse.is_some();
            if is_limited && is_doubtful(self.shard_of(id1), kind) {
                return Some(self.shard_of(id1));
            }
            let (shard, _) = goes_by_one_side(edit).then(|| self.shards_for_link(id1, kind, id2))?;
            (shard != self.shard_of(id1) && is_doubtful(shard, kind)).then_some(shard)
        };
        let of_write = |write: &BlockWrite| match write {
            BlockWrite::Link { id1, kind, id2, edit } => of_link(id1, kind, id2, edit),
            _ => None,
        };
        match operation {
            Operation::Link { id1, kind, id2, edit } => of_link(id1, kind, id2, edit),
            Operation::Block(block) | Operation::Isolated(block) => block.0.iter().find_map(of_write),
            Operation::Fenced { write, .. } | Operation::Watched { write, .. } => of_write(write),
            _ => None,
        }
    }
}

/// A delete and a repair look at both sides, and an increment's type has only one.
fn goes_by_one_side(edit: &LinkEdit) -> bool {
    match *edit {
        LinkEdit::AddWith { if_absent, .. } | LinkEdit::AddLimited { if_absent, .. } => if_absent,
        LinkEdit::Retype(_) | LinkEdit::Check { .. } => true,
        LinkEdit::Add { .. } | LinkEdit::AddIf { .. } | LinkEdit::Delete | LinkEdit::Increment(_) => false,
    }
}
