//! A model of how one of three restarted voters hears the followers and another leader, before the voters go on.
//!
//! The two other voters may commit a write, or move the shard to that leader, without voter 0 noticing. A follower may see that,
//! and every voter may then come back as it was before. Questions and answers take any time, and arrive in any order.
//!
//! The *destination* witnesses every move, and is never restored. It is not asked for its epoch, but announces it on each
//! connection. A move and its record in the config are one step here, which [`crate::moves`] takes apart.
//!
//! A follower sees a change only while some leader has it. A message that outlives every voter's restart is left out: the
//! shard then stops when that follower next shows its position.

use std::collections::BTreeSet;

use stateright::{Checker, HasDiscoveries, Model, Property};

const FOLLOWERS: usize = 2;

/// The voters do not go on after any move, nor without a write that a follower has seen.
pub const NO_FORK: &str = "no fork";
/// Nor do they without a config that a follower has.
pub const NO_LOST_CONFIG: &str = "no lost config";
/// An example, which shows why the catalog does not compare epochs.
pub const LOGGED_CONFIG_IS_APPLIED: &str = "a logged config is applied";
/// An example, which shows that they do go on after all have restarted.
pub const VOTERS_GO_ON: &str = "the voters go on";

/// The rules.
#[derive(Clone, Copy, Debug)]
pub struct RollCall {
    /// The shard is the catalog, which counts a follower's answer whatever its epoch.
    pub is_catalog: bool,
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
    /// A follower's config is such a position of the catalog.
    pub judges_configs: bool,
    /// The destination must be connected, and have had its turn to announce an epoch.
    pub hears_destination: bool,
    /// It does not count if that epoch is later than the asker's.
    pub compares_destinations_epoch: bool,
    /// An assumption about time. A connection brings the config or times out, before a whole move and the restores are over.
    pub stalled_connection_closes: bool,
}

/// What the voters can lose.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Change {
    /// It raises a follower's position in the shard.
    Write,
    /// It raises only the epoch of a follower that does not use the shard.
    Move,
    /// A config that moves nothing, and that no leader keeps. It too raises only a follower's epoch.
    Config,
    /// The same, but the catalog's logs keep it, and it is applied again once the catalog goes on.
    LoggedConfig,
}

/// The asker's connection to the destination.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct Connection {
    /// The first epoch on it has the move. A later announcement does not make a leader unheard again.
    announces_move: bool,
    is_heard: bool,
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
    connection: Option<Connection>,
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
    /// The destination gets a new connection to the asker, and announces its epoch.
    Connect,
    /// That announcement arrives, and a message after it.
    HearDestination,
    /// The destination's later config arrives.
    Adopt,
    /// The connection closes.
    Disconnect,
    /// The voters agree unanimously.
    GoOn,
}

impl State {
    fn has_moved(&self) -> bool {
        self.change == Some(Change::Move)
    }

    fn has_gone_on_despite(&self, seen: Change) -> bool {
        self.has_gone_on && self.seen.contains(&Some(seen))
    }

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
        let checker = self.checker().finish_when(HasDiscoveries::AnyOf([property].into()));
        checker.spawn_bfs().join().discovery(property).map(|path| path.into_actions())
    }

    fn may_go_on(&self, state: &State) -> bool {
        let needed = if self.hears_every_follower { FOLLOWERS } else { 1 };
        // Every vote carries its sender's boot nonce, and a voter that has the change gives none to a candidate without it.
        let is_unanimous = state.has_unseen_start == [false; 3] && state.has_change == [false; 3];
        let counts = |it: Connection| it.is_heard && !(it.announces_move && self.compares_destinations_epoch);
        let has_destination = !self.hears_destination || state.connection.is_some_and(counts);
        is_unanimous
            && has_destination
            && !state.is_stopped
            && state.heard.iter().filter(|&&it| it).count() >= needed
    }
}

impl Model for RollCall {
    type State = State;
    type Action = Step;

    fn init_states(&self) -> Vec<State> {
        vec![State::default()]
    }

    fn actions(&self, state: &State, steps: &mut Vec<Step>) {
        if state.has_gone_on || state.is_stopped {
            return;
        }
        steps.extend([Step::Ask, Step::Hear(1), Step::Hear(2)]);
        steps.extend([Step::Connect, Step::HearDestination, Step::Disconnect]);
        steps.extend((state.has_moved() && state.connection.is_some()).then_some(Step::Adopt));
        if state.change.is_none() {
            steps.extend(
                [Change::Write, Change::Move, Change::Config, Change::LoggedConfig].map(Step::Commit),
            );
        }
        steps.extend((0..3).map(Step::Restore));
        for follower in 0..FOLLOWERS {
            let is_visible = state.has_moved() || state.has_change.contains(&true);
            steps.extend(is_visible.then_some(Step::See(follower)));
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
                    next.connection = None;
                }
                if self.stalled_connection_closes && next.has_moved() && next.has_change == [false; 3] {
                    next.connection.take_if(|it| !it.announces_move);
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
                next.is_stopped |= self.is_catalog && self.judges_configs && seen == Some(Change::Config);
                let is_ahead =
                    self.compares_epochs && !self.is_catalog && seen.is_some_and(|it| it != Change::Write);
                next.heard[follower] |= !is_ahead && (round == Round::Present || !self.compares_rounds);
            }
            Step::Connect => {
                next.connection = Some(Connection { announces_move: state.has_moved(), is_heard: false })
            }
            Step::HearDestination => next.connection.as_mut()?.is_heard = true,
            Step::Adopt => next.has_change[0] = true,
            Step::Disconnect => next.connection = None,
            Step::GoOn => next.has_gone_on = true,
        }
        Some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(NO_FORK, |_, state: &State| {
                !(state.has_gone_on_despite(Change::Write) || (state.has_gone_on && state.has_moved()))
            }),
            Property::always(NO_LOST_CONFIG, |_, state: &State| !state.has_gone_on_despite(Change::Config)),
            Property::sometimes(LOGGED_CONFIG_IS_APPLIED, |_, state: &State| {
                state.has_gone_on_despite(Change::LoggedConfig)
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

    const SHARD: RollCall = RollCall {
        is_catalog: false,
        hears_every_follower: true,
        expires_at_restart: true,
        compares_rounds: true,
        compares_epochs: true,
        judges_positions: true,
        judges_configs: true,
        hears_destination: true,
        compares_destinations_epoch: true,
        stalled_connection_closes: true,
    };
    const CATALOG: RollCall = RollCall { is_catalog: true, ..SHARD };

    #[test]
    fn restarted_voters_go_on_after_a_roll_call_and_each_rule_is_needed_to_prevent_a_fork() {
        for all in [SHARD, CATALOG] {
            assert_eq!(all.find(NO_FORK), None);
            assert!(all.find(VOTERS_GO_ON).is_some());
            for without_one in [
                RollCall { hears_every_follower: false, ..all },
                RollCall { expires_at_restart: false, ..all },
                RollCall { compares_rounds: false, ..all },
                RollCall { judges_positions: false, ..all },
                RollCall { hears_destination: false, ..all },
                RollCall { compares_destinations_epoch: false, ..all },
                RollCall { stalled_connection_closes: false, ..all },
            ] {
                assert!(without_one.find(NO_FORK).is_some(), "{without_one:?}");
            }
        }
    }

    #[test]
    fn a_followers_later_epoch_holds_up_every_shard_but_the_catalog() {
        assert_eq!(SHARD.find(NO_LOST_CONFIG), None);
        assert!(RollCall { compares_epochs: false, ..SHARD }.find(NO_LOST_CONFIG).is_some());
        assert_eq!(SHARD.find(LOGGED_CONFIG_IS_APPLIED), None);
        assert!(CATALOG.find(LOGGED_CONFIG_IS_APPLIED).is_some());
    }

    #[test]
    fn the_catalog_does_not_go_on_without_a_config_that_a_follower_has() {
        assert_eq!(CATALOG.find(NO_LOST_CONFIG), None);
        assert!(RollCall { judges_configs: false, ..CATALOG }.find(NO_LOST_CONFIG).is_some());
    }
}
