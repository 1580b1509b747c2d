//! Runs the `stateright` model checker on the model, breadth first.

use std::fmt;

use clap::ValueEnum;
use stateright::{Checker, HasDiscoveries, Model, Property};

use crate::Rules;
use crate::bounds::Bounds;
use crate::cluster::{Action, Cluster, Milestone, ShardModel};
use crate::properties::Invariant;

/// What a search looks for.
#[derive(Clone, Copy, Debug)]
pub enum Goal {
    /// A state that violates any invariant.
    AnyViolation,
    /// A state that violates this invariant.
    Violation(Invariant),
    /// A state that has reached this milestone.
    Example(Milestone),
}

/// The result of a search or of a set of random walks.
pub struct Outcome {
    /// The number of distinct states visited, ignoring the names of the nodes. If a search found nothing, it
    /// visited every reachable state.
    pub states: usize,
    /// The steps that lead to the goal, if the goal was found.
    pub trace: Option<Vec<Action>>,
    /// The invariants that fail at the end of the trace.
    pub violated: Vec<Invariant>,
}

impl fmt::Display for Outcome {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        let Some(trace) = &self.trace else {
            return write!(formatter, "{} states, and nothing found", self.states);
        };
        write!(
            formatter,
            "{} states, and a trace of {} steps that violates {:?}",
            self.states,
            trace.len(),
            self.violated
        )?;
        trace.iter().try_for_each(|action| write!(formatter, "\n    {action:?}"))
    }
}

/// Explores states until it finds the goal or has visited them all. With one thread, the trace is as short as
/// possible.
pub fn search(rules: Rules, bounds: Bounds, goal: Goal, threads: usize) -> Outcome {
    let model = ShardModel { rules, bounds, keeps_milestones: matches!(goal, Goal::Example(_)) };
    let checker =
        Search { model, goal }.checker().threads(threads).finish_when(HasDiscoveries::Any).spawn_bfs().join();
    let path = checker.discovery(GOAL);
    Outcome {
        states: checker.unique_state_count(),
        violated: path.iter().flat_map(|path| violations(&model, path.last_state())).collect(),
        trace: path.map(|path| path.into_actions()),
    }
}

pub(crate) fn violations<'a>(
    model: &'a ShardModel,
    cluster: &'a Cluster,
) -> impl Iterator<Item = Invariant> + 'a {
    Invariant::value_variants().iter().copied().filter(|invariant| !invariant.holds(model, cluster))
}

const GOAL: &str = "goal";

struct Search {
    model: ShardModel,
    goal: Goal,
}

impl Model for Search {
    type State = Cluster;
    type Action = Action;

    fn init_states(&self) -> Vec<Cluster> {
        vec![self.model.initial_state()]
    }

    fn actions(&self, cluster: &Cluster, actions: &mut Vec<Action>) {
        self.model.possible_actions(cluster, actions);
    }

    fn next_state(&self, cluster: &Cluster, action: Action) -> Option<Cluster> {
        let mut next = *cluster;
        self.model.apply(&mut next, action);
        if next == *cluster { None } else { Some(next) }
    }

    fn properties(&self) -> Vec<Property<Search>> {
        // The checker ends the search at the first state in which its only property fails.
        vec![Property::always(GOAL, |search: &Search, cluster| match search.goal {
            Goal::AnyViolation => violations(&search.model, cluster).next().is_none(),
            Goal::Violation(invariant) => invariant.holds(&search.model, cluster),
            Goal::Example(milestone) => !cluster.ghost.has_reached(milestone),
        })]
    }
}
