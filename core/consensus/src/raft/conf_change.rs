//! Describes a group's [`Members`], and a change to them, in the terms of raft-rs.
//!
//! A membership change is an entry like any other, and takes effect when it is applied. That is safe only if no
//! candidate's view of the group is two changes behind its own log. Three rules ensure that:
//!
//! 1. A primary proposes a change only after it has applied the last one.
//! 2. raft-rs does not campaign while it has a committed change to apply.
//! 3. A replica that restarts has forgotten its commit index, so it infers from the first rule that every change in its
//!    log is committed, except perhaps the last.

use liana_model::NodeId;
use liana_model::cluster::Members;
use raft::eraftpb::{ConfChangeSingle, ConfChangeTransition, ConfChangeType, ConfChangeV2, ConfState};

use super::messages::raft_id;

pub fn conf_state(members: &Members) -> ConfState {
    let ids = |nodes: &[NodeId]| nodes.iter().copied().map(raft_id).collect();
    ConfState {
        voters: ids(&members.voters),
        voters_outgoing: ids(&members.outgoing),
        learners: ids(&members.learners),
        learners_next: members.retiring().map(raft_id).collect(),
        ..ConfState::default()
    }
}

/// One entry does one of three things: it leaves joint consensus, it enters joint consensus, or it adds and removes
/// learners.
pub fn changes(old: &Members, new: &Members) -> Vec<ConfChangeV2> {
    use ConfChangeType::{AddLearnerNode, AddNode, RemoveNode};

    if !old.outgoing.is_empty() {
        // To the library, an empty change means "leave joint consensus".
        return vec![ConfChangeV2::default()];
    }
    if !new.outgoing.is_empty() {
        let voters = new.voters.iter().map(|&node| single(AddNode, node));
        let demoted = new.retiring().map(|node| single(AddLearnerNode, node));
        return vec![change(ConfChangeTransition::Explicit, voters.chain(demoted).collect())];
    }
    let added = new.all().filter(|&node| !old.has(node)).map(|node| single(AddLearnerNode, node));
    let removed = old.all().filter(|&node| !new.has(node)).map(|node| single(RemoveNode, node));
    added.chain(removed).map(|single| change(ConfChangeTransition::Auto, vec![single])).collect()
}

fn single(change_type: ConfChangeType, node: NodeId) -> ConfChangeSingle {
    ConfChangeSingle { change_type, node_id: raft_id(node), ..Default::default() }
}

fn change(transition: ConfChangeTransition, changes: Vec<ConfChangeSingle>) -> ConfChangeV2 {
    ConfChangeV2 { transition, changes: changes.into(), ..Default::default() }
}
