//! A fifth model: several operators recover one lost shard, and some of their orders arrive late.
//!
//! A late order was planned before any recovery, and a node obeys it unless it has heard of one. Joining a history, and a
//! write, is one step here, since [the main model](crate::cluster) has explored their messages. One disk may be wiped, so that
//! two siblings can both get a majority.

use stateright::{Checker, Model, Property};

const VOTERS: usize = 3;
const MAX_HISTORIES: usize = 5;

/// A history with a write stays on a majority of the voters until an operator has been shown it.
const NO_UNLISTED_LOSS: &str = "no unlisted loss";
/// Until then, no later history answers a read.
const NO_ANSWER_WITHOUT_WRITE: &str = "no answer without the write";
/// No replica refuses a recovery whose operator was shown that replica's history.
const INFORMED_RECOVERY_IS_FOLLOWED: &str = "an informed recovery is followed";
/// No replica gives up a write for a history whose operators have never been shown that write's history.
const NO_UNSEEN_HISTORY_SUPERSEDED: &str = "no unseen history is superseded";

/// The rules.
#[derive(Clone, Copy, Debug)]
pub struct Siblings {
    /// Without this, a later history always supersedes an earlier one.
    pub refuses_siblings: bool,
    /// Without this, a history answers before a majority has joined it.
    pub awaits_voters: bool,
    /// A history lists those that its operator saw. Without this, it supersedes every one that counts fewer recoveries.
    pub lists_seen: bool,
    /// Without this, a recovery counts on from the latest history that it sees, and not from the highest count.
    pub covers_counts: bool,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct History {
    recoveries: u8,
    has_write: bool,
    /// The histories that its operator was shown, and those that they list.
    listed: [bool; MAX_HISTORIES],
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Replica {
    history: usize,
    has_joined: bool,
    is_stopped: bool,
}

/// One state of the model.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct State {
    /// In the order of their dates. The first is the lost one.
    histories: Vec<History>,
    replicas: [Replica; VOTERS],
    has_wiped: bool,
    has_superseded_unseen: bool,
}

/// One step of the model.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Step {
    /// The node obeys an order that knows only the lost history.
    LateOrder(usize),
    /// The node obeys an order that knows every node's present history.
    InformedOrder(usize),
    /// The first node obeys an order that knows only the history which it has joined with the second.
    OrderWithin(usize, usize),
    /// The node loses its disk.
    Wipe(usize),
    /// The first node hears of the second's history.
    Hear(usize, usize),
    /// Two nodes of one history become its voters.
    Join(usize, usize),
    /// They acknowledge a write.
    Write(usize, usize),
}

impl State {
    fn recover(&mut self, node: usize, recoveries: u8, seen: &[usize]) {
        let listed = std::array::from_fn(|history| {
            seen.iter().any(|&it| it == history || self.histories[it].listed[history])
        });
        self.replicas[node] = Replica { history: self.histories.len(), ..Replica::default() };
        self.histories.push(History { recoveries: recoveries + 1, has_write: false, listed });
    }

    fn unlisted_writes(&self) -> impl Iterator<Item = usize> {
        let is_listed =
            |history| self.histories.iter().any(|later: &History| later.listed.get(history) == Some(&true));
        (0..self.histories.len()).filter(move |&it| self.histories[it].has_write && !is_listed(it))
    }
}

impl Siblings {
    /// The invariants that some state violates.
    pub fn violated(self) -> Vec<&'static str> {
        self.checker().spawn_bfs().join().discoveries().into_keys().collect()
    }

    fn refuses(&self, state: &State, replica: Replica, later: usize) -> bool {
        let is_sibling = match self.lists_seen {
            true => !state.histories[later].listed[replica.history],
            false => state.histories[later].recoveries <= state.histories[replica.history].recoveries,
        };
        self.refuses_siblings && is_sibling && replica.has_joined
    }
}

impl Model for Siblings {
    type State = State;
    type Action = Step;

    fn init_states(&self) -> Vec<State> {
        let lost = Replica { is_stopped: true, ..Replica::default() };
        vec![State {
            histories: vec![History::default()],
            replicas: [lost; VOTERS],
            has_wiped: false,
            has_superseded_unseen: false,
        }]
    }

    fn actions(&self, state: &State, steps: &mut Vec<Step>) {
        for (node, ours) in state.replicas.iter().enumerate() {
            if state.histories.len() < MAX_HISTORIES {
                steps.extend((ours.history == 0).then_some(Step::LateOrder(node)));
                steps.push(Step::InformedOrder(node));
            }
            steps.extend((!state.has_wiped).then_some(Step::Wipe(node)));
            for (peer, theirs) in state.replicas.iter().enumerate() {
                if node != peer && ours == theirs && ours.has_joined && state.histories.len() < MAX_HISTORIES
                {
                    steps.push(Step::OrderWithin(node, peer));
                }
                steps.extend((theirs.history > ours.history).then_some(Step::Hear(node, peer)));
                if node < peer && ours.history == theirs.history && !ours.is_stopped && !theirs.is_stopped {
                    let have_joined = ours.has_joined && theirs.has_joined;
                    steps.push(if have_joined { Step::Write(node, peer) } else { Step::Join(node, peer) });
                }
            }
        }
    }

    fn next_state(&self, state: &State, step: Step) -> Option<State> {
        let mut next = state.clone();
        match step {
            Step::LateOrder(node) => next.recover(node, 0, &[0]),
            Step::InformedOrder(node) => {
                let seen = state.replicas.map(|replica| replica.history);
                let count = |&history: &usize| state.histories[history].recoveries;
                let recoveries = if self.covers_counts {
                    seen.iter().map(count).max()
                } else {
                    seen.iter().max().map(count)
                };
                next.recover(node, recoveries?, &seen);
            }
            Step::OrderWithin(node, _) => {
                let history = state.replicas[node].history;
                next.recover(node, state.histories[history].recoveries, &[history]);
            }
            Step::Wipe(node) => {
                next.replicas[node] = Replica { is_stopped: true, ..Replica::default() };
                next.has_wiped = true;
            }
            Step::Hear(node, peer) => match state.replicas[peer].history {
                later if self.refuses(state, state.replicas[node], later) => {
                    [node, peer].into_iter().for_each(|it| next.replicas[it].is_stopped = true)
                }
                history => {
                    let own = std::mem::replace(
                        &mut next.replicas[node],
                        Replica { history, ..Replica::default() },
                    );
                    next.has_superseded_unseen |= own.has_joined
                        && state.histories[own.history].has_write
                        && !state.histories[history].listed[own.history];
                }
            },
            Step::Join(node, peer) => {
                [node, peer].into_iter().for_each(|it| next.replicas[it].has_joined = true)
            }
            Step::Write(node, _) => next.histories[state.replicas[node].history].has_write = true,
        }
        Some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(NO_UNLISTED_LOSS, |_, state: &State| {
                let holders = |history| state.replicas.iter().filter(|it| it.history == history).count();
                state.has_wiped || state.unlisted_writes().all(|history| 2 * holders(history) > VOTERS)
            }),
            Property::always(NO_ANSWER_WITHOUT_WRITE, |rules: &Siblings, state: &State| {
                let answers = |it: &&Replica| !it.is_stopped && (it.has_joined || !rules.awaits_voters);
                state.has_wiped
                    || state
                        .unlisted_writes()
                        .all(|history| state.replicas.iter().filter(answers).all(|it| it.history <= history))
            }),
            Property::always(NO_UNSEEN_HISTORY_SUPERSEDED, |_, state: &State| !state.has_superseded_unseen),
            Property::always(INFORMED_RECOVERY_IS_FOLLOWED, |rules: &Siblings, state: &State| {
                state.histories.iter().enumerate().all(|(later, History { listed, .. })| {
                    state.replicas.iter().all(|&it| !listed[it.history] || !rules.refuses(state, it, later))
                })
            }),
        ]
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn no_late_order_loses_a_write_and_each_rule_is_needed() {
        let all =
            Siblings { refuses_siblings: true, awaits_voters: true, lists_seen: true, covers_counts: true };
        assert_eq!(all.violated(), [""; 0]);
        assert!(Siblings { refuses_siblings: false, ..all }.violated().contains(&NO_UNLISTED_LOSS));
        assert!(Siblings { awaits_voters: false, ..all }.violated().contains(&NO_ANSWER_WITHOUT_WRITE));
        let by_count = Siblings { lists_seen: false, ..all };
        assert_eq!(by_count.violated(), [NO_UNSEEN_HISTORY_SUPERSEDED]);
        assert!(
            Siblings { covers_counts: false, ..by_count }.violated().contains(&INFORMED_RECOVERY_IS_FOLLOWED)
        );
    }
}
