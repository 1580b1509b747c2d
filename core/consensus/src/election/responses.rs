//! The responses by which a primary [checks its quorum](super::quorum_check).

use std::collections::BTreeSet;

use liana_model::NodeId;
use liana_model::cluster::Members;

use crate::timeouts::QUORUM_LOST_TICKS;

/// Counts the ticks since a majority last responded.
#[derive(Default)]
pub struct QuorumCheck {
    pub(super) responded: BTreeSet<NodeId>,
    pub(super) ticks_without_quorum: usize,
}

impl QuorumCheck {
    pub fn has_failed(&self) -> bool {
        self.ticks_without_quorum >= QUORUM_LOST_TICKS
    }

    pub fn note_response(&mut self, from: NodeId) {
        self.responded.insert(from);
    }

    pub fn tick(&mut self, me: NodeId, members: &Members) {
        self.ticks_without_quorum += 1;
        if members.is_quorum(|voter| voter == me || self.responded.contains(&voter)) {
            *self = QuorumCheck::default();
        }
    }
}
