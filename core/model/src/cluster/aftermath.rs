//! What a recovery has left to do, as the cluster config records it.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

use super::Topology;
use super::edit::Draft;
use crate::block::BlockWrite;
use crate::catalog::LinkType;
use crate::command::{LinkEdit, Operation};
use crate::{Id, ShardId};

/// No lost history of the catalog can have come half this far unseen by every leader.
const SKIPPED_EPOCHS: u64 = 100_000;

/// What recoveries have left to do.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Aftermath {
    /// The shards that have lost writes, and whose links have not been repaired since.
    pub unrepaired: BTreeSet<ShardId>,
    /// The epoch in which the last of them was recorded. A repair that began earlier may have missed its links.
    pub unrepaired_in: u64,
    /// A follower may have a later config, which the catalog has lost.
    pub has_lost_configs: bool,
}

impl Topology {
    /// What recoveries have left to do.
    pub fn aftermath(&self) -> &Aftermath {
        &self.changes().aftermath
    }

    /// Returns the next config, which records these losses, unless there are none.
    pub fn after_loss(&self, shards: &[ShardId], has_lost_configs: bool) -> Option<Topology> {
        let mut draft = Draft::of(self);
        let aftermath = &mut draft.changes.aftermath;
        for &shard in shards.iter().filter(|&&shard| shard < self.catalog_shard()) {
            aftermath.unrepaired.insert(shard);
            aftermath.unrepaired_in = self.epoch() + 1;
        }
        aftermath.has_lost_configs |= has_lost_configs;
        self.successor(draft).ok()?
    }

    /// Returns the next config, after a repair of all links that began under `earlier`, unless that has settled nothing.
    pub fn after_repair(&self, earlier: &Topology) -> Option<Topology> {
        let mut draft = Draft::of(self);
        let aftermath = &mut draft.changes.aftermath;
        if aftermath.unrepaired_in == earlier.aftermath().unrepaired_in {
            (aftermath.unrepaired, aftermath.unrepaired_in) = Default::default();
        }
        self.successor(draft).ok()?
    }

    /// The same config, at an epoch above those of all lost ones.
    pub fn above_lost_configs(&self) -> Option<Topology> {
        let mut draft = Draft::of(self);
        draft.changes.epoch += SKIPPED_EPOCHS;
        draft.changes.aftermath.has_lost_configs = false;
        self.successor(draft).ok()?
    }

    /// Whether this config has been raised [above the lost ones](Topology::above_lost_configs) from `epoch` or later.
    pub fn has_skipped_from(&self, epoch: u64) -> bool {
        self.epoch().saturating_sub(epoch) > SKIPPED_EPOCHS
    }

    /// Whether a config of that epoch, lost or not, is from before such a raise.
    pub fn is_far_above(&self, epoch: u64) -> bool {
        self.epoch().saturating_sub(epoch) > SKIPPED_EPOCHS / 2
    }

    /// An unrepaired shard that would decide some write by its own side of a link, although the write names the other side.
    pub fn doubtful_shard(&self, operation: &Operation) -> Option<ShardId> {
        let unrepaired = Some(&self.aftermath().unrepaired).filter(|it| !it.is_empty())?;
        let of_link = |&id1: &Id, &kind: &LinkType, &id2: &Id, edit: &LinkEdit| {
            let (shard, _) = self.shards_for_link(id1, kind, id2);
            let is_doubtful = shard != self.shard_of(id1) && unrepaired.contains(&shard);
            (is_doubtful && goes_by_one_side(edit)).then_some(shard)
        };
        let of_write = |write: &BlockWrite| match write {
            BlockWrite::Link { id1, kind, id2, edit } => of_link(id1, kind, id2, edit),
            _ => None,
        };
        match operation {
            Operation::Link { id1, kind, id2, edit } => of_link(id1, kind, id2, edit),
            Operation::Block(block) => block.0.iter().find_map(of_write),
            Operation::Fenced { write, .. } | Operation::Watched { write, .. } => of_write(write),
            _ => None,
        }
    }
}

/// A delete and a repair look at both sides, and an increment's type has only one.
fn goes_by_one_side(edit: &LinkEdit) -> bool {
    match *edit {
        LinkEdit::AddWith { if_absent, .. } => if_absent,
        LinkEdit::Retype(_) | LinkEdit::Check { .. } => true,
        LinkEdit::Add { .. } | LinkEdit::AddIf { .. } | LinkEdit::Delete | LinkEdit::Increment(_) => false,
    }
}
