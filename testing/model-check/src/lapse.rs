//! A model of a voter whose vote lapses while it is away, and is given back when it returns.
//!
//! One primary goes through the changes of members, with a write at any step. Then every node keeps some prefix of that log, a
//! minority of the original voters go back to any earlier prefix, and any node campaigns. The rules for restarted voters are
//! taken as given. The question is whether a candidate can win without a committed entry.

use stateright::{Checker, Model, Property};

use crate::node_set::{Node, NodeSet};

/// A group whose last voter is the one that goes away.
#[derive(Clone, Copy, Debug)]
pub struct Lapse {
    /// How many voters the group has at first.
    pub voters: usize,
    /// How many nodes may get an old disk.
    pub old_disks: usize,
    /// The rule that a vote lapses by a change of members in the log. Otherwise unanimity merely leaves the absent voter out.
    pub changes_members: bool,
}

/// For each length of the applied log, whether the absent node is in the incoming and in the outgoing voters. Each change is a
/// joint entry, a write that commits jointly, the entry that ends joint consensus, and a write.
const VOTES: [[bool; 2]; 10] = [
    [true, true],
    [true, true],
    [false, true],
    [false, true],
    [false, false],
    [false, false],
    [true, false],
    [true, false],
    [true, true],
    [true, true],
];

/// One state of the model.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct State {
    /// The length of each node's log.
    logs: Vec<usize>,
    committed: usize,
    restored: NodeSet,
}

/// One step of the model.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Step {
    /// The node's log gets its next entry.
    Append(Node),
    /// The next entry is committed.
    Commit,
    /// The node returns with a disk whose log has this length.
    Restore(Node, usize),
}

impl Lapse {
    /// Returns the steps to a state in which a candidate can win without a committed entry, if there is one.
    pub fn find_loss(self) -> Option<Vec<Step>> {
        self.checker().spawn_bfs().join().discovery(NO_LOSS).map(|path| path.into_actions())
    }

    fn nodes(&self) -> NodeSet {
        NodeSet::first(self.voters)
    }

    fn present(&self) -> NodeSet {
        NodeSet::first(self.voters - 1)
    }

    fn voter_sets(&self, applied: usize) -> [NodeSet; 2] {
        VOTES[applied].map(|votes| if votes || !self.changes_members { self.nodes() } else { self.present() })
    }

    fn holders(&self, state: &State, length: usize) -> NodeSet {
        self.nodes().filter(|node| state.logs[usize::from(node.0)] >= length)
    }

    /// Only the restored nodes count as restarted, since that gives the candidate the most votes. It may not know that its last
    /// entry is committed.
    fn can_win(&self, state: &State, candidate: Node) -> bool {
        let length = state.logs[usize::from(candidate.0)];
        let grants = self.nodes().filter(|node| state.logs[usize::from(node.0)] <= length);
        let unbroken = grants.filter(|node| !state.restored.contains(node));
        [length.saturating_sub(1), length].into_iter().any(|applied| {
            let sets = self.voter_sets(applied);
            let must_agree = |voters: NodeSet| if self.changes_members { voters } else { self.present() };
            sets.iter().any(|voters| voters.contains(candidate))
                && (sets.iter().all(|&voters| unbroken.is_majority_of(voters))
                    || sets.iter().all(|&voters| grants.includes_all_of(must_agree(voters))))
        })
    }
}

const NO_LOSS: &str = "every candidate that can win has every committed entry";

impl Model for Lapse {
    type State = State;
    type Action = Step;

    fn init_states(&self) -> Vec<State> {
        vec![State { logs: vec![0; self.voters], committed: 0, restored: NodeSet::default() }]
    }

    fn actions(&self, state: &State, steps: &mut Vec<Step>) {
        let next = state.committed + 1;
        if state.restored == NodeSet::default() && next < VOTES.len() {
            let holders = self.holders(state, next);
            steps.extend(self.nodes().filter(|node| !holders.contains(node)).iter().map(Step::Append));
            let has_quorum = self.voter_sets(state.committed).iter().all(|&it| holders.is_majority_of(it));
            steps.extend(has_quorum.then_some(Step::Commit));
        }
        if state.restored.len() < self.old_disks {
            for node in self.nodes().iter() {
                steps.extend((0..state.logs[usize::from(node.0)]).map(|length| Step::Restore(node, length)));
            }
        }
    }

    fn next_state(&self, state: &State, step: Step) -> Option<State> {
        let mut next = state.clone();
        match step {
            Step::Append(node) => next.logs[usize::from(node.0)] += 1,
            Step::Commit => next.committed += 1,
            Step::Restore(node, length) => {
                next.logs[usize::from(node.0)] = length;
                next.restored.set(node, true);
            }
        }
        Some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![Property::always(NO_LOSS, |lapse: &Lapse, state: &State| {
            let complete = lapse.holders(state, state.committed);
            lapse.nodes().iter().all(|node| complete.contains(node) || !lapse.can_win(state, node))
        })]
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_vote_that_lapses_in_the_log_leaves_as_many_old_disks_harmless_as_before() {
        for (voters, old_disks) in [(3, 1), (5, 2)] {
            let lapse = Lapse { voters, old_disks, changes_members: true };
            assert_eq!(lapse.find_loss(), None, "{lapse:?}");
            assert!(Lapse { old_disks: old_disks + 1, ..lapse }.find_loss().is_some(), "{lapse:?}");
        }
    }

    #[test]
    fn a_voter_that_is_only_left_out_of_unanimity_lets_a_minority_of_old_disks_lose_a_write() {
        for (voters, old_disks) in [(3, 1), (5, 2)] {
            assert!(Lapse { voters, old_disks, changes_members: false }.find_loss().is_some());
        }
    }
}
