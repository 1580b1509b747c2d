//! A fourth model: one process, which is resumed from a snapshot of its memory, and one peer that must notice.
//!
//! The process makes promises to third nodes, and sends the peer marks, which may be lost. Once it has been resumed it goes on
//! writing to its dead connection, until it opens a new one. A mark's digest is here the very list of promises.

use stateright::{Checker, Model, Property};

const MAX_PROMISES: usize = 3;
const MAX_MARKS: usize = 4;

/// The peer refuses a process that lacks a promise which it had made before the last mark that the peer has had.
pub const FORGETTING_IS_NOTICED: &str = "forgetting is noticed";
/// The peer refuses no process that has not gone back.
pub const NO_FALSE_ALARM: &str = "no false alarm";

/// The rules.
#[derive(Clone, Copy, Debug)]
pub struct Marks {
    /// Without this, the peer compares only the marks' numbers.
    pub has_digests: bool,
}

/// Each promise is one of two that contradict each other.
type Promises = Vec<bool>;

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct Process {
    promises: Promises,
    /// The digest of each mark. Those before `forgotten` are kept only to count them.
    trail: Vec<Promises>,
    forgotten: usize,
}

/// One state of the model.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct State {
    process: Process,
    snapshot: Option<Process>,
    is_resumed: bool,
    is_connected: bool,
    /// The number and the digest of the last mark that the peer has had.
    seen: (usize, Promises),
    is_refused: bool,
}

/// One step of the model.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Step {
    /// The process makes a promise to a third node.
    Promise(bool),
    /// It sends a mark, which arrives if the connection is alive.
    Send,
    /// The peer acknowledges its last mark.
    Acknowledge,
    /// The connection dies.
    Break,
    /// A new connection begins with the trail.
    Connect,
    /// The process's memory is copied.
    Snapshot,
    /// It goes back to that copy.
    Resume,
}

impl Marks {
    /// Returns the steps to a state that violates the invariant of this name, if there is one.
    pub fn find_violation(self, invariant: &'static str) -> Option<Vec<Step>> {
        self.checker().spawn_bfs().join().discovery(invariant).map(|path| path.into_actions())
    }

    fn contains(&self, process: &Process, (number, digest): &(usize, Promises)) -> bool {
        *number <= process.forgotten
            || process.trail.get(number - 1).is_some_and(|sent| sent == digest || !self.has_digests)
    }
}

impl Model for Marks {
    type State = State;
    type Action = Step;

    fn init_states(&self) -> Vec<State> {
        vec![State::default()]
    }

    fn actions(&self, state: &State, steps: &mut Vec<Step>) {
        if state.process.promises.len() < MAX_PROMISES {
            steps.extend([false, true].map(Step::Promise));
        }
        steps.extend((state.process.trail.len() < MAX_MARKS).then_some(Step::Send));
        steps.extend(if state.is_connected {
            &[Step::Acknowledge, Step::Break][..]
        } else {
            &[Step::Connect]
        });
        if !state.is_resumed {
            steps.push(if state.snapshot.is_some() { Step::Resume } else { Step::Snapshot });
        }
    }

    fn next_state(&self, state: &State, step: Step) -> Option<State> {
        let mut next = state.clone();
        match step {
            Step::Promise(promise) => next.process.promises.push(promise),
            Step::Send => {
                next.process.trail.push(state.process.promises.clone());
                if state.is_connected {
                    next.seen = (next.process.trail.len(), state.process.promises.clone());
                }
            }
            Step::Acknowledge => next.process.forgotten = state.seen.0.saturating_sub(1),
            Step::Break => next.is_connected = false,
            Step::Connect => {
                next.is_refused |= !self.contains(&state.process, &state.seen);
                next.is_connected = !next.is_refused;
            }
            Step::Snapshot => next.snapshot = Some(state.process.clone()),
            Step::Resume => {
                next.process = next.snapshot.take()?;
                (next.is_resumed, next.is_connected) = (true, false);
            }
        }
        Some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(FORGETTING_IS_NOTICED, |_, state: &State| {
                !state.is_connected || state.process.promises.starts_with(&state.seen.1)
            }),
            Property::always(NO_FALSE_ALARM, |_, state: &State| state.is_resumed || !state.is_refused),
        ]
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_peer_notices_every_forgotten_promise_that_came_before_its_last_mark_but_only_by_the_digests() {
        for invariant in [FORGETTING_IS_NOTICED, NO_FALSE_ALARM] {
            assert_eq!(Marks { has_digests: true }.find_violation(invariant), None);
        }
        assert!(Marks { has_digests: false }.find_violation(FORGETTING_IS_NOTICED).is_some());
    }
}
