//! Whether a leader still hears from a majority.

use std::collections::BTreeSet;

use liana_graph::NodeId;

use crate::machine::Members;

/// A healthy majority answers every third tick.
const DEAF_AFTER_TICKS: usize = 7;

#[derive(Default)]
pub struct Hearing {
    answered: BTreeSet<NodeId>,
    silent_ticks: usize,
}

impl Hearing {
    pub fn hear(&mut self, from: NodeId) {
        self.answered.insert(from);
    }

    /// Raft takes up to two leases to step down, and all that while each message would put off the
    /// election of a leader that can hear. So a deaf one says nothing.
    pub fn is_deaf(&self) -> bool {
        self.silent_ticks >= DEAF_AFTER_TICKS
    }

    pub fn tick(&mut self, me: NodeId, members: &Members) {
        self.silent_ticks += 1;
        if members.is_quorum(|voter| voter == me || self.answered.contains(&voter)) {
            *self = Hearing::default();
        }
    }
}
