//! The nodes for which restarted voters need not wait.
//!
//! Voters that have restarted may be on old disks, and any node may be the only witness of that. So they wait for every node,
//! unless the config can testify in its place. That takes two steps each way:
//!
//! 1. An absent node is *muted*: no leader that has this config tells it anything of the graph.
//! 2. Once the leaders have that config, their positions cover all that the node can know. They are recorded as *floors*, which
//!    are evidence like a follower's positions, and the node is *forgotten*.
//! 3. When it connects again it is *recalled*, and so awaited again.
//! 4. It is unmuted only when the leaders have saved that. So it learns nothing while a restart could overlook it.
//!
//! A seat begins as forgotten, since it has seen nothing. Any other node is forgotten only by
//! [an operator's choice](super::Policy::forget_after). A muted leader first loses its votes, and is told of a shard until then.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

use super::spec::ClusterSpec;
use super::topology::Topology;
use crate::NodeId;
use crate::format::Format;
use crate::position::ShardPosition;

/// Formats before 13 have none.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Absentees {
    /// The nodes that are told nothing of the graph.
    pub muted: BTreeSet<NodeId>,
    /// Those of them for which nobody waits.
    pub forgotten: BTreeSet<NodeId>,
    /// For each shard, a committed position beyond which no forgotten node has seen it. There are none until one has run.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub floors: Vec<ShardPosition>,
}

/// One step of a node on its way out or back.
#[derive(Clone, Debug, PartialEq)]
pub enum AbsenteeStep {
    /// Tells the nodes nothing more.
    Mute,
    /// Stops waiting for them, and records these floors.
    Forget(Vec<ShardPosition>),
    /// Waits for them again.
    Recall,
    /// Serves them again.
    Unmute,
}

impl Absentees {
    /// Those of a new cluster.
    pub(super) fn initial(spec: &ClusterSpec) -> Absentees {
        let mut absentees = Absentees::default();
        (0..spec.nodes.len() as NodeId).for_each(|node| absentees.note_new_node(node, spec));
        absentees
    }

    pub(super) fn note_new_node(&mut self, node: NodeId, spec: &ClusterSpec) {
        if spec.nodes[usize::from(node)].seat && spec.format >= Format::EXACT {
            self.forget_unseen([node]);
        }
    }

    /// Forgets seats that count as having seen nothing, and so need no floors.
    pub(super) fn forget_unseen(&mut self, seats: impl IntoIterator<Item = NodeId>) {
        for seat in seats {
            self.muted.insert(seat);
            self.forgotten.insert(seat);
        }
    }

    pub(super) fn take_step(&mut self, step: &AbsenteeStep, nodes: &BTreeSet<NodeId>) {
        match step {
            AbsenteeStep::Mute => self.muted.extend(nodes),
            AbsenteeStep::Forget(floors) => {
                self.forgotten.extend(nodes);
                fail::fail_point!("forgotten-without-floors", |_| ());
                self.floors.clone_from(floors);
            }
            AbsenteeStep::Recall => self.forgotten = &self.forgotten - nodes,
            AbsenteeStep::Unmute => self.muted = &self.muted - nodes,
        }
    }

    pub(super) fn note_removed(&mut self, node: NodeId) {
        self.muted.remove(&node);
        self.forgotten.remove(&node);
    }

    pub(super) fn is_consistent_with(&self, spec: &ClusterSpec) -> bool {
        self.muted.iter().all(|&node| usize::from(node) < spec.nodes.len())
            && self.forgotten.is_subset(&self.muted)
            && [0, usize::from(spec.shards) + 1].contains(&self.floors.len())
            && self.floors.iter().all(|floor| floor.is_possible())
    }
}

impl Topology {
    /// The nodes that are muted or forgotten.
    pub fn absentees(&self) -> &Absentees {
        &self.changes().absentees
    }

    /// Whether the node must be told nothing of the graph.
    pub fn is_muted(&self, node: NodeId) -> bool {
        fail::fail_point!("muted-node-is-served", |_| false);
        self.absentees().muted.contains(&node)
    }

    /// Whether the floors stand in for the node.
    pub fn is_forgotten(&self, node: NodeId) -> bool {
        self.absentees().forgotten.contains(&node)
    }

    /// The nodes that are muted and still awaited, and so are on their way out or back.
    pub fn absentees_in_transit(&self) -> impl Iterator<Item = NodeId> {
        self.absentees().muted.difference(&self.absentees().forgotten).copied()
    }

    /// The nodes that may have seen a write which the config does not show. A config from before a migration has forgotten nobody,
    /// and can tell only by a seat's slots.
    pub fn possible_witnesses(&self) -> impl Iterator<Item = NodeId> {
        let is_skipped = |node| match self.spec().format.is_retired() {
            true => self.is_vacant(node),
            false => self.is_forgotten(node),
        };
        (0..self.nodes().len() as NodeId).filter(move |&node| !self.is_removed(node) && !is_skipped(node))
    }
}
