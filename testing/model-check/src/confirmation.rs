//! A model of how the catalog confirms the cluster config to three restarted voters, in place of an absent outsider.
//!
//! The shard may move to that outsider at any moment, without voter 0 noticing, and each voter may then come back as it was
//! before. Voter 0 asks the catalog, and questions and answers take any time.

use std::collections::BTreeSet;

use stateright::{Checker, Model, Property};

const MAX_STARTS: u8 = 2;

/// The former voters do not go on after the move.
pub const NO_FORK: &str = "no fork";
/// An example, which shows that they do go on if there has been no move.
pub const VOTERS_GO_ON: &str = "the voters go on";

/// The rules.
#[derive(Clone, Copy, Debug)]
pub struct Confirmation {
    /// The catalog's primary commits an entry before it answers, so a deposed one cannot answer.
    pub commits_first: bool,
    /// An answer counts only until the asker sees that another voter has restarted.
    pub expires_at_restart: bool,
    /// An answer counts only if the asker's config is as late as the catalog's.
    pub compares_epochs: bool,
}

/// How often each voter has started. What the asker has seen of these counts is its *round*.
type Starts = [u8; 3];

/// One state of the model.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct State {
    has_moved: bool,
    knows_move: [bool; 3],
    starts: Starts,
    round: Starts,
    questions: BTreeSet<Starts>,
    /// The round of the answer that is under way or has come, and whether its epoch has the move.
    answer: Option<(Starts, bool)>,
    has_gone_on: bool,
    has_forked: bool,
}

/// One step of the model.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Step {
    /// The two other voters move the shard away, and the catalog records that.
    Move,
    /// The voter starts on a disk from before any move.
    Restore(usize),
    /// The asker has a message from the voter, with its boot nonce.
    Hear(usize),
    /// It sends a question.
    Ask,
    /// The catalog's primary answers that question.
    Answer(Starts),
    /// A primary that was deposed before the move does.
    AnswerStale(Starts),
    /// The voters agree unanimously.
    GoOn,
}

impl Confirmation {
    /// Returns the steps to a state that violates the invariant of this name, or that is the example of this name.
    pub fn find(self, property: &'static str) -> Option<Vec<Step>> {
        self.checker().spawn_bfs().join().discovery(property).map(|path| path.into_actions())
    }
}

impl Model for Confirmation {
    type State = State;
    type Action = Step;

    fn init_states(&self) -> Vec<State> {
        vec![State::default()]
    }

    fn actions(&self, state: &State, steps: &mut Vec<Step>) {
        steps.extend([Step::Ask, Step::Hear(1), Step::Hear(2)]);
        steps.extend((!state.has_moved).then_some(Step::Move));
        steps.extend((0..3).filter(|&voter| state.starts[voter] < MAX_STARTS).map(Step::Restore));
        steps.extend(state.questions.iter().copied().map(Step::Answer));
        steps.extend(state.questions.iter().copied().filter(|_| !self.commits_first).map(Step::AnswerStale));
        let is_confirmed = state.answer.is_some_and(|(round, has_move)| {
            let is_present =
                if self.expires_at_restart { round == state.round } else { round[0] == state.round[0] };
            is_present && !(has_move && self.compares_epochs)
        });
        // Every vote carries its sender's boot nonce, and a voter that knows of the move gives none.
        let is_unanimous = state.round == state.starts && state.knows_move == [false; 3];
        steps.extend((is_confirmed && is_unanimous).then_some(Step::GoOn));
    }

    fn next_state(&self, state: &State, step: Step) -> Option<State> {
        let mut next = state.clone();
        match step {
            Step::Move => (next.has_moved, next.knows_move) = (true, [false, true, true]),
            Step::Restore(voter) => {
                next.starts[voter] += 1;
                next.knows_move[voter] = false;
                next.round[0] = next.starts[0];
            }
            Step::Hear(voter) => next.round[voter] = state.starts[voter],
            Step::Ask => _ = next.questions.insert(state.round),
            Step::Answer(round) => next.answer = Some((round, state.has_moved)),
            Step::AnswerStale(round) => next.answer = Some((round, false)),
            Step::GoOn => (next.has_gone_on, next.has_forked) = (true, state.has_moved),
        }
        Some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(NO_FORK, |_, state: &State| !state.has_forked),
            Property::sometimes(VOTERS_GO_ON, |_, state: &State| {
                state.has_gone_on && !state.starts.contains(&0)
            }),
        ]
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_catalog_lets_restarted_voters_go_on_and_each_rule_is_needed_to_prevent_a_fork() {
        let all = Confirmation { commits_first: true, expires_at_restart: true, compares_epochs: true };
        assert_eq!(all.find(NO_FORK), None);
        assert!(all.find(VOTERS_GO_ON).is_some());
        for without_one in [
            Confirmation { commits_first: false, ..all },
            Confirmation { expires_at_restart: false, ..all },
            Confirmation { compares_epochs: false, ..all },
        ] {
            assert!(without_one.find(NO_FORK).is_some(), "{without_one:?}");
        }
    }
}
