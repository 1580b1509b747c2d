//! Tells Raft who is in the group.
//!
//! A change is an entry like any other, and takes effect when it is applied. That is safe only if no candidate's
//! idea of the group is two changes behind its own log. So a leader proposes a change only once it has applied the
//! last; Raft does not stand while it has a committed one to apply; and a replica that starts, and so has forgotten
//! what was committed, infers it from the same rule.

use liana_model::NodeId;
use raft::eraftpb::{ConfChangeSingle, ConfChangeTransition, ConfChangeType, ConfChangeV2, ConfState};

use super::envelope::raft_id;
use crate::state::Members;

pub fn state(members: &Members) -> ConfState {
    let ids = |nodes: &[NodeId]| nodes.iter().copied().map(raft_id).collect();
    ConfState {
        voters: ids(&members.voters),
        voters_outgoing: ids(&members.outgoing),
        learners: ids(&members.learners),
        learners_next: members.retiring().map(raft_id).collect(),
        ..ConfState::default()
    }
}

/// An entry begins a change of voters, or ends one, or adds and removes learners.
pub fn changes(old: &Members, new: &Members) -> Vec<ConfChangeV2> {
    use ConfChangeType::{AddLearnerNode, AddNode, RemoveNode};
    let single = |change_type| {
        move |node| ConfChangeSingle { change_type, node_id: raft_id(node), ..Default::default() }
    };
    let change = |transition, changes: Vec<_>| ConfChangeV2 {
        transition,
        changes: changes.into(),
        ..Default::default()
    };
    if !old.outgoing.is_empty() {
        return vec![ConfChangeV2::default()];
    }
    if !new.outgoing.is_empty() {
        let singles =
            new.voters.iter().copied().map(single(AddNode)).chain(new.retiring().map(single(AddLearnerNode)));
        return vec![change(ConfChangeTransition::Explicit, singles.collect())];
    }
    let added = new.all().filter(|&node| !old.has(node)).map(single(AddLearnerNode));
    let removed = old.all().filter(|&node| !new.has(node)).map(single(RemoveNode));
    added.chain(removed).map(|single| change(ConfChangeTransition::Auto, vec![single])).collect()
}
