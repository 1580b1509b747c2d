//! Random walks through the model, for bounds whose states are too many to visit. They can find a violation, but
//! cannot show that there is none.
//!
//! A uniform choice of steps would restart nodes so often that nothing would ever be committed. So each walk
//! draws its own weight for each kind of step and for each connection, as in swarm testing. The connections'
//! weights are occasionally drawn again, which acts like a changing network partition.

use std::ops::Range;

use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};

use crate::Rules;
use crate::bounds::Bounds;
use crate::check::{Outcome, violations};
use crate::cluster::{Action, Delivery, ShardModel};
use crate::node_set::MAX_NODES;

const STEPS: usize = 200;
const MEAN_STEPS_BETWEEN_PARTITIONS: u32 = 15;

/// Takes one walk for each seed, and stops at the first violation. The outcome's count includes repeated
/// states.
pub fn walk(rules: Rules, bounds: Bounds, seeds: Range<u64>) -> Outcome {
    let model = ShardModel { rules, bounds, keeps_milestones: false };
    let mut states = 0;
    let mut actions = Vec::new();
    for seed in seeds {
        let mut rng = SmallRng::seed_from_u64(seed);
        let mut weights = Weights::draw(&mut rng);
        let mut cluster = model.initial_state();
        let mut trace = Vec::new();
        for _ in 0..STEPS {
            if rng.random_ratio(1, MEAN_STEPS_BETWEEN_PARTITIONS) {
                weights.connections = Weights::draw(&mut rng).connections;
            }
            actions.clear();
            model.possible_actions(&cluster, &mut actions);
            let Ok(&action) = actions.choose_weighted(&mut rng, |action| weights.of(action)) else {
                break;
            };
            let before = cluster;
            model.apply(&mut cluster, action);
            if cluster != before {
                states += 1;
                trace.push(action);
                let violated: Vec<_> = violations(&model, &cluster).collect();
                if !violated.is_empty() {
                    return Outcome { states, trace: Some(trace), violated };
                }
            }
        }
    }
    Outcome { states, trace: None, violated: Vec::new() }
}

/// The relative probability of each kind of step.
struct Weights {
    connections: [[u32; MAX_NODES]; MAX_NODES],
    time_out: u32,
    propose: u32,
    delay: u32,
    restart: u32,
    fault: u32,
    operator: u32,
}

impl Weights {
    fn draw(rng: &mut SmallRng) -> Weights {
        let connections =
            std::array::from_fn(|_| std::array::from_fn(|_| if rng.random_ratio(2, 3) { 64 } else { 1 }));
        let [time_out, propose, delay, restart, fault, operator] =
            [5, 8, 7, 4, 5, 6].map(|powers_of_two| 1 << rng.random_range(0..powers_of_two));
        Weights { connections, time_out, propose, delay, restart, fault, operator }
    }

    fn of(&self, action: &Action) -> u32 {
        match *action {
            Action::Send { from, to, delivery: Delivery::Answered, .. } => {
                self.connections[from.index()][to.index()]
            }
            Action::Send { from, to, .. } => self.connections[from.index()][to.index()] / 8,
            Action::Deliver { .. } | Action::Lose { .. } | Action::LearnHistory(..) => self.delay,
            Action::TimeOut(_) | Action::AskAllForPreVotes(_) => self.time_out,
            Action::Propose(_) | Action::RestoreVoters(_) => self.propose,
            Action::ChangePlaces(_) | Action::Restart(_) | Action::Resume(_) | Action::PowerCut(_) => {
                self.restart
            }
            Action::CopyDisk(_) | Action::Fail(..) => self.fault,
            Action::RequestBootstrap | Action::Bootstrap(_) | Action::Recover(_) => self.operator,
        }
    }
}
