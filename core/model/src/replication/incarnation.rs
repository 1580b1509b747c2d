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

/// How far a leader's process is known to have come. A process that has not come that far has gone back in time.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Sighting {
    /// The process.
    pub incarnation: Incarnation,
    /// The leader that has heard from it.
    pub by: NodeId,
    /// How many introductions the process had had from that leader.
    pub received: u64,
}

/// What a leader keeps on its disk of another leader's processes, besides which of them is the highest.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct PeerRecord {
    /// The furthest that this leader has itself seen the latest process come.
    pub own_sighting: Option<Sighting>,
    /// A later sighting by a third leader, which the process has yet to confirm.
    pub relayed_sighting: Option<Sighting>,
    /// A process that this leader has heard in turn with another of the same name, and that must stop.
    pub replaced: Option<Incarnation>,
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
