//! What a recovery in format 12 has left to do, as the cluster config records it.
//!
//! That format has neither a [lineage](super::lineage) nor a record of [repairs](super::repairs), and its nodes relied on this. A later
//! recovery records nothing here. What was left to do at the upgrade is still done.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

use super::Topology;
use super::edit::Draft;
use crate::ShardId;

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

impl Aftermath {
    /// Notes a repair of all links that began under `earlier`.
    pub(super) fn note_repair(&mut self, earlier: &Aftermath) {
        if self.unrepaired_in == earlier.unrepaired_in {
            (self.unrepaired, self.unrepaired_in) = Default::default();
        }
    }
}

impl Topology {
    /// What recoveries have left to do.
    pub fn aftermath(&self) -> &Aftermath {
        &self.changes().aftermath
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
}
