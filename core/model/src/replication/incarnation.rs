//! Tells apart the processes that have run under one leader's name.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::NodeId;

/// One start of a leader. A higher incarnation supersedes every lower one of the same node.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Incarnation {
    /// The Unix time of the start in microseconds, unless that is not above an earlier incarnation's number.
    pub number: u64,
    /// A random number, by which two processes differ even if they started from copies of one disk.
    pub nonce: u64,
}

/// The highest incarnation that a node has heard of, for each of some leaders.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Incarnations(BTreeMap<NodeId, Incarnation>);

impl Incarnations {
    /// Returns `None` if no process of the node has been heard of.
    pub fn of(&self, node: NodeId) -> Option<Incarnation> {
        self.0.get(&node).copied()
    }

    /// Records the incarnation, and returns true, unless it or a higher one is already known.
    pub fn raise(&mut self, node: NodeId, incarnation: Incarnation) -> bool {
        let is_higher = Some(incarnation) > self.of(node);
        if is_higher {
            self.0.insert(node, incarnation);
        }
        is_higher
    }

    /// Each node with its incarnation, in the order of the nodes.
    pub fn iter(&self) -> impl Iterator<Item = (NodeId, Incarnation)> + '_ {
        self.0.iter().map(|(&node, &incarnation)| (node, incarnation))
    }
}
