//! Two processes of one name: a machine hangs, the node is started on another with an empty disk, and the first goes on.
//!
//! A peer has one connection to the node, so the two take turns at being it, any number of times. The model leaves out
//! that the earlier process stops once it is told of its successor, which only removes behaviour.

use super::{Action, Cluster, ShardModel};
use crate::Rule;
use crate::node_set::{Node, NodeSet};
use crate::replica::Replica;

/// The one replacement that a trace may have.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Replacement {
    pub node: Node,
    /// The process whose turn it is not.
    pub other: Replica,
    pub is_earlier_in_place: bool,
    /// The peers that have heard of the later process, and so have fenced the earlier one.
    pub fenced_by: NodeSet,
}

impl ShardModel {
    /// Lets two nodes introduce themselves, which they do before any message. Returns whether they go on to talk.
    pub(super) fn introduce(&self, cluster: &mut Cluster, pair: [Node; 2]) -> bool {
        let Some(replacement) = cluster.replacement.as_mut().filter(|_| self.rules.has(Rule::Fence)) else {
            return true;
        };
        let has_fenced = pair.iter().any(|&node| replacement.fenced_by.contains(node));
        let has_replaced_node = pair.contains(&replacement.node);
        if has_replaced_node && replacement.is_earlier_in_place {
            return !has_fenced;
        }
        for node in pair.into_iter().filter(|&node| node != replacement.node) {
            replacement.fenced_by.set(node, has_fenced || has_replaced_node);
        }
        true
    }
}

impl Cluster {
    pub(super) fn replacement_actions(&self, actions: &mut Vec<Action>) {
        actions.extend(self.replacement.map(|replacement| Action::ChangePlaces(replacement.node)));
    }

    /// An earlier process that restarts is a later one with an old disk, which is another fault.
    pub(super) fn is_earlier_process(&self, node: Node) -> bool {
        self.replacement.is_some_and(|it| it.node == node && it.is_earlier_in_place)
    }

    /// Must be called just before the node is started again.
    pub(super) fn set_aside(&mut self, node: Node) {
        let other = *self.replica(node);
        self.replacement =
            Some(Replacement { node, other, is_earlier_in_place: false, fenced_by: NodeSet::default() });
    }

    pub(super) fn change_places(&mut self) {
        let replacement = self.replacement.as_mut().expect("a node has been replaced");
        let node = replacement.node;
        std::mem::swap(&mut replacement.other, &mut self.replicas[node.index()]);
        replacement.is_earlier_in_place = !replacement.is_earlier_in_place;
        self.break_connections(node);
    }
}
