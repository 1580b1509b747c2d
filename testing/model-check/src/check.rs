//! Runs the `stateright` model checker on the model, breadth first.

use std::fmt;

use clap::ValueEnum;
use stateright::{Checker, HasDiscoveries, Model, Property};

use crate::Rules;
use crate::bounds::Bounds;
use crate::cluster::{Action, Cluster, Milestone, Shard};
use crate::properties::Invariant;

/// What a search looks for.
#[derive(Clone, Copy, Debug)]
pub enum Goal {
    AnyViolation,
    Violation(Invariant),
    Example(Milestone),
}

pub struct Outcome {
    /// Distinct states, up to the names of the nodes. If nothing was found, these are all that can be reached.
    pub states: usize,
    /// The steps to a state that was looked for.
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
            "{} states, and {} steps that break {:?}",
            self.states,
            trace.len(),
            self.violated
        )?;
        trace.iter().try_for_each(|action| write!(formatter, "\n    {action:?}"))
    }
}

/// With one thread, the trace is a shortest one.
pub fn search(rules: Rules, bounds: Bounds, goal: Goal, threads: usize) -> Outcome {
    let shard = Shard { rules, bounds, keeps_milestones: matches!(goal, Goal::Example(_)) };
    let checker =
        Search { shard, goal }.checker().threads(threads).finish_when(HasDiscoveries::Any).spawn_bfs().join();
    let path = checker.discovery(GOAL);
    Outcome {
        states: checker.unique_state_count(),
        violated: path.iter().flat_map(|path| violations(&shard, path.last_state())).collect(),
        trace: path.map(|path| path.into_actions()),
    }
}

pub(crate) fn violations<'a>(shard: &'a Shard, cluster: &'a Cluster) -> impl Iterator<Item = Invariant> + 'a {
    Invariant::value_variants().iter().copied().filter(|invariant| !invariant.holds(shard, cluster))
}

const GOAL: &str = "goal";

struct Search {
    shard: Shard,
    goal: Goal,
}

impl Model for Search {
    type State = Cluster;
    type Action = Action;

    fn init_states(&self) -> Vec<Cluster> {
        vec![self.shard.initial_state()]
    }

    fn actions(&self, cluster: &Cluster, actions: &mut Vec<Action>) {
        self.shard.possible_actions(cluster, actions);
    }

    fn next_state(&self, cluster: &Cluster, action: Action) -> Option<Cluster> {
        let mut next = *cluster;
        self.shard.apply(&mut next, action);
        (next != *cluster).then_some(next)
    }

    fn properties(&self) -> Vec<Property<Search>> {
        // The checker ends the search at the first state in which its only property fails.
        vec![Property::always(GOAL, |search: &Search, cluster| match search.goal {
            Goal::AnyViolation => violations(&search.shard, cluster).next().is_none(),
            Goal::Violation(invariant) => invariant.holds(&search.shard, cluster),
            Goal::Example(milestone) => !cluster.record.has_reached(milestone),
        })]
    }
}
