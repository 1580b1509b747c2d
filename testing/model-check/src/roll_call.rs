//! A model of the roll call, in which one of three restarted voters asks the followers what they have seen.
//!
//! The two other voters may commit a write, or move the shard away, without voter 0 noticing. A follower may see that, and
//! every leader may then come back as it was before. Questions and answers take any time, and arrive in any order.
//!
//! A follower sees a change only while some voter has it. A message that outlives every voter's restart is left out: the
//! shard then stops when that follower next shows its position. So are the catalog, which does not compare epochs, and the
//! leaders that witness a move, which [`crate::moves`] has.

use std::collections::BTreeSet;

use stateright::{Checker, Model, Property};

const FOLLOWERS: usize = 2;

/// The voters do not go on without a change that a follower has seen.
pub const NO_FORK: &str = "no fork";
/// An example, which shows that they do go on after all have restarted.
pub const VOTERS_GO_ON: &str = "the voters go on";

/// The rules.
#[derive(Clone, Copy, Debug)]
pub struct RollCall {
    /// One follower's answer is not enough.
    pub hears_every_follower: bool,
    /// An answer counts only until the asker sees that another voter has restarted.
    pub expires_at_restart: bool,
    /// An answer to the question of an earlier round does not count.
    pub compares_rounds: bool,
    /// An answer counts only if the asker's config is as late as the follower's.
    pub compares_epochs: bool,
    /// A position that the asker lacks stops the shard.
    pub judges_positions: bool,
}

/// What the voters can lose.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Change {
    /// It raises a follower's position in the shard.
    Write,
    /// It raises only the epoch of a follower that does not use the shard.
    Move,
}

/// The asker begins a round when it starts, and when it sees that another voter has. No round's number is used twice, so all
/// earlier rounds are alike, and the model needs no limit on restarts.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Round {
    /// The one that the asker is in.
    Present,
    /// Any other.
    Earlier,
}

/// One state of the model.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct State {
    change: Option<Change>,
    has_change: [bool; 3],
    seen: [Option<Change>; FOLLOWERS],
    has_restarted: [bool; 3],
    /// The asker has not yet seen the voter's present boot nonce.
    has_unseen_start: [bool; 3],
    questions: BTreeSet<Round>,
    /// Each follower's answer that is under way: the question's round, and what the follower had seen.
    answers: [Option<(Round, Option<Change>)>; FOLLOWERS],
    heard: [bool; FOLLOWERS],
    is_stopped: bool,
    has_gone_on: bool,
}

/// One step of the model.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Step {
    /// The two other voters commit the change.
    Commit(Change),
    /// The follower sees it.
    See(usize),
    /// The voter starts on a disk from before the change.
    Restore(usize),
    /// The asker has a message from the voter, with its boot nonce.
    Hear(usize),
    /// It sends a question to every follower.
    Ask,
    /// The follower answers that question.
    Answer(usize, Round),
    /// The follower's answer arrives.
    Receive(usize),
    /// The voters agree unanimously.
    GoOn,
}

impl State {
    fn begin_round(&mut self, forgets_answers: bool) {
        self.questions = self.questions.iter().map(|_| Round::Earlier).collect();
        self.answers.iter_mut().flatten().for_each(|(round, _)| *round = Round::Earlier);
        if forgets_answers {
            self.heard = [false; FOLLOWERS];
        }
    }
}

impl RollCall {
    /// Returns the steps to a state that violates the invariant of this name, or that is the example of this name.
    pub fn find(self, property: &'static str) -> Option<Vec<Step>> {
        self.checker().spawn_bfs().join().discovery(property).map(|path| path.into_actions())
    }

    fn may_go_on(&self, state: &State) -> bool {
        let needed = if self.hears_every_follower { FOLLOWERS } else { 1 };
        // Every vote carries its sender's boot nonce, and a voter that has the change gives none to a candidate without it.
        let is_unanimous = state.has_unseen_start == [false; 3] && state.has_change == [false; 3];
        is_unanimous && !state.is_stopped && state.heard.iter().filter(|&&it| it).count() >= needed
    }
}

impl Model for RollCall {
    type State = State;
    type Action = Step;

    fn init_states(&self) -> Vec<State> {
        vec![State::default()]
    }

    fn actions(&self, state: &State, steps: &mut Vec<Step>) {
        if state.has_gone_on {
            return;
        }
        steps.extend([Step::Ask, Step::Hear(1), Step::Hear(2)]);
        if state.change.is_none() {
            steps.extend([Change::Write, Change::Move].map(Step::Commit));
        }
        steps.extend((0..3).map(Step::Restore));
        for follower in 0..FOLLOWERS {
            steps.extend(state.has_change.contains(&true).then_some(Step::See(follower)));
            steps.extend(state.questions.iter().map(|&round| Step::Answer(follower, round)));
            steps.push(Step::Receive(follower));
        }
        steps.extend(self.may_go_on(state).then_some(Step::GoOn));
    }

    fn next_state(&self, state: &State, step: Step) -> Option<State> {
        let mut next = state.clone();
        match step {
            Step::Commit(change) => (next.change, next.has_change) = (Some(change), [false, true, true]),
            Step::See(follower) => next.seen[follower] = state.change,
            Step::Restore(voter) => {
                (next.has_restarted[voter], next.has_change[voter]) = (true, false);
                next.has_unseen_start[voter] = voter != 0;
                if voter == 0 {
                    next.begin_round(true);
                }
            }
            Step::Hear(voter) => {
                std::mem::take(&mut next.has_unseen_start[voter]).then_some(())?;
                next.begin_round(self.expires_at_restart);
            }
            Step::Ask => _ = next.questions.insert(Round::Present),
            Step::Answer(follower, round) => next.answers[follower] = Some((round, state.seen[follower])),
            Step::Receive(follower) => {
                let (round, seen) = next.answers[follower].take()?;
                next.is_stopped |= self.judges_positions && seen == Some(Change::Write);
                let is_ahead = self.compares_epochs && seen == Some(Change::Move);
                next.heard[follower] |= !is_ahead && (round == Round::Present || !self.compares_rounds);
            }
            Step::GoOn => next.has_gone_on = true,
        }
        Some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(NO_FORK, |_, state: &State| {
                !state.has_gone_on || state.seen == [None; FOLLOWERS]
            }),
            Property::sometimes(VOTERS_GO_ON, |_, state: &State| {
                state.has_gone_on && state.has_restarted == [true; 3]
            }),
        ]
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn restarted_voters_go_on_after_a_roll_call_and_each_rule_is_needed_to_prevent_a_fork() {
        let all = RollCall {
            hears_every_follower: true,
            expires_at_restart: true,
            compares_rounds: true,
            compares_epochs: true,
            judges_positions: true,
        };
        assert_eq!(all.find(NO_FORK), None);
        assert!(all.find(VOTERS_GO_ON).is_some());
        for without_one in [
            RollCall { hears_every_follower: false, ..all },
            RollCall { expires_at_restart: false, ..all },
            RollCall { compares_rounds: false, ..all },
            RollCall { compares_epochs: false, ..all },
            RollCall { judges_positions: false, ..all },
        ] {
            assert!(without_one.find(NO_FORK).is_some(), "{without_one:?}");
        }
    }
}
