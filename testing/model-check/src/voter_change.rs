//! A second, coarser model: a change of one shard's voters, followed by old disks.
//!
//! The main model shows that restarted voters elect a primary only unanimously. That is safe only if they know who the
//! voters are. This model takes it as given, and asks whether all of the former voters can be unaware of a change that is
//! done, together with the outsiders that they must hear, in which case they could elect a second primary.

use stateright::{Checker, Model, Property};

use crate::node_set::{Node, NodeSet};

/// One change, and the faults that follow it.
#[derive(Clone, Copy, Debug)]
pub struct VoterChange {
    /// The voters before the change.
    pub old: NodeSet,
    /// The voters after it.
    pub new: NodeSet,
    /// The other leaders that the cluster had before the change.
    pub outsiders: NodeSet,
    /// How many of those the former voters must hear. The rule is that they hear all.
    pub outsiders_heard: usize,
    /// How many nodes may get an old disk. Those that still vote are always a minority.
    pub old_disks: usize,
    /// Whether such a node also loses its record of the config, as when its whole machine is restored.
    pub restores_machines: bool,
    /// The rule that a change is done only once the running nodes have a record outside their disks.
    pub awaits_records: bool,
    /// The rule that more of the old voters must know of the change than the new group may lose.
    pub awaits_old_voters: bool,
}

/// How far the change has come.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
enum Phase {
    #[default]
    Joint,
    Arrived,
    Done,
}

/// One state of the model.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct State {
    phase: Phase,
    /// The nodes whose logs have the change.
    logged: NodeSet,
    /// The nodes that have recorded the arrival outside their disks.
    recorded: NodeSet,
    /// The nodes that are down, or cut off from the operator and the primary.
    down: NodeSet,
    restored: NodeSet,
}

/// One step of the model.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Step {
    /// The node's log gets the change.
    Log(Node),
    /// The node saves the config that has the arrival.
    Record(Node),
    /// The node goes down, or comes back.
    Toggle(Node),
    /// The group leaves joint consensus, and arrives.
    Arrive,
    /// `liana reconfigure` prints "Done".
    Finish,
    /// The node returns with its disk from before the change.
    Restore(Node),
}

impl VoterChange {
    /// Returns the steps to a state in which the former voters could elect a primary, if there is one.
    pub fn find_fork(self) -> Option<Vec<Step>> {
        self.checker().spawn_bfs().join().discovery(NO_FORK).map(|path| path.into_actions())
    }

    fn nodes(&self) -> NodeSet {
        self.old.iter().chain(self.new.iter()).chain(self.outsiders.iter()).collect()
    }

    fn may_arrive(&self, state: &State) -> bool {
        let aware = self.old.filter(|node| state.logged.contains(node));
        let outlasts_faults = aware == self.old || aware.len() > (self.new.len() - 1) / 2;
        [self.old, self.new].into_iter().all(|voters| state.logged.is_majority_of(voters))
            && (outlasts_faults || !self.awaits_old_voters)
    }

    /// If every former voter is down by now, none can record anything, so the model leaves that case out.
    fn may_finish(&self, state: &State) -> bool {
        let running = self.nodes().filter(|node| !state.down.contains(node));
        running.is_majority_of(self.new)
            && !state.down.includes_all_of(self.old)
            && (state.recorded.includes_all_of(running) || !self.awaits_records)
    }

    fn may_restore(&self, state: &State, node: Node) -> bool {
        let restored = state.restored.with(node);
        restored.len() <= self.old_disks
            && self.new.filter(|it| !restored.contains(it)).is_majority_of(self.new)
    }
}

const NO_FORK: &str = "some former voter, or an outsider that they must hear, knows of the change";

impl Model for VoterChange {
    type State = State;
    type Action = Step;

    fn init_states(&self) -> Vec<State> {
        vec![State::default()]
    }

    fn actions(&self, state: &State, steps: &mut Vec<Step>) {
        let running = self.nodes().filter(|node| !state.down.contains(node));
        if state.phase == Phase::Done {
            return steps
                .extend(self.nodes().filter(|node| self.may_restore(state, node)).iter().map(Step::Restore));
        }
        steps.extend(self.nodes().iter().map(Step::Toggle).chain(running.iter().map(Step::Log)));
        if state.phase == Phase::Joint {
            steps.extend(self.may_arrive(state).then_some(Step::Arrive));
        } else {
            steps.extend(
                running.iter().map(Step::Record).chain(self.may_finish(state).then_some(Step::Finish)),
            );
        }
    }

    fn next_state(&self, state: &State, step: Step) -> Option<State> {
        let mut next = *state;
        match step {
            Step::Log(node) => next.logged.set(node, true),
            Step::Record(node) => next.recorded.set(node, true),
            Step::Toggle(node) => next.down.set(node, !state.down.contains(node)),
            Step::Arrive => next.phase = Phase::Arrived,
            Step::Finish => next.phase = Phase::Done,
            Step::Restore(node) => {
                next.restored.set(node, true);
                next.logged.set(node, false);
                next.recorded.set(node, state.recorded.contains(node) && !self.restores_machines);
            }
        }
        Some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![Property::always(NO_FORK, |change: &VoterChange, state: &State| {
            let knows = |node| state.logged.contains(node) || state.recorded.contains(node);
            // Only the config, and not an outsider's log, tells the former voters of the change.
            let outdated = change.outsiders.filter(|node| !state.recorded.contains(node));
            state.phase != Phase::Done
                || change.old.iter().any(knows)
                || outdated.len() < change.outsiders_heard
        })]
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn change(old: &[u8], new: &[u8]) -> VoterChange {
        let [old, new] = [old, new].map(|nodes| nodes.iter().copied().map(Node).collect());
        VoterChange {
            old,
            new,
            outsiders: NodeSet::default(),
            outsiders_heard: 0,
            old_disks: 5,
            restores_machines: false,
            awaits_records: true,
            awaits_old_voters: true,
        }
    }

    #[test]
    fn records_keep_former_voters_from_forking_however_many_of_their_disks_are_old() {
        for change in [change(&[0], &[0, 1, 2]), change(&[0], &[1]), change(&[0, 1, 2], &[0, 3, 4])] {
            assert_eq!(change.find_fork(), None, "{change:?}");
            assert!(VoterChange { awaits_records: false, ..change }.find_fork().is_some(), "{change:?}");
        }
    }

    #[test]
    fn whole_machines_fork_unless_the_former_voters_hear_every_other_leader() {
        for change in [
            change(&[0], &[1]),
            change(&[0, 1, 2], &[3]),
            change(&[0], &[1, 2, 3]),
            change(&[0, 1, 2], &[0, 3, 4]),
        ] {
            let outsiders = NodeSet::first(5).filter(|node| !change.old.contains(node));
            let hearing = |outsiders_heard| VoterChange {
                outsiders,
                outsiders_heard,
                restores_machines: true,
                ..change
            };
            assert_eq!(hearing(outsiders.len()).find_fork(), None, "{change:?}");
            let present_majority = change.new.len() / 2 + 1;
            assert!(hearing(outsiders.len() - present_majority).find_fork().is_some(), "{change:?}");
        }
    }

    #[test]
    fn two_old_machines_of_five_cannot_undo_the_growth_from_three() {
        let growth =
            VoterChange { old_disks: 2, restores_machines: true, ..change(&[0, 1, 2], &[0, 1, 2, 3, 4]) };
        assert_eq!(growth.find_fork(), None);
        assert!(VoterChange { awaits_old_voters: false, ..growth }.find_fork().is_some());
    }
}
