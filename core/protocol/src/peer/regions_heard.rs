//! When a node last heard from each region.

use std::collections::BTreeMap;

use liana_model::cluster::Topology;
use liana_model::{Millis, NodeId, RegionId};

use super::timing::PING_AFTER;

/// Any message of any node counts, so a region is heard while its followers run, even if its leaders do not.
#[derive(Default)]
pub(super) struct RegionsHeard {
    heard_at: BTreeMap<RegionId, Millis>,
    /// The time of the driver's last iteration.
    now: Millis,
    /// The driver has run without a long gap since then.
    listening_since: Millis,
}

impl RegionsHeard {
    #[inline]
    pub fn note_iteration(&mut self, now: Millis) {
        if now > self.now + PING_AFTER {
            self.listening_since = now;
        }
        self.now = now;
    }

    pub fn listened_for(&self) -> Millis {
        self.now.saturating_sub(self.listening_since)
    }

    #[inline]
    pub fn note(&mut self, peer: NodeId, topology: &Topology) {
        self.heard_at.insert(topology.region_of(peer), self.now);
    }

    pub fn silences(&self) -> Vec<(RegionId, Millis)> {
        self.heard_at.iter().map(|(&region, &at)| (region, self.now.saturating_sub(at))).collect()
    }
}
