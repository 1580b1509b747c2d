//! The choices that a seed makes for a damage trial.

use rand::Rng;
use rand::seq::{IndexedRandom, SliceRandom};
use rustix::process::Signal;

use crate::cluster::Shape;

const LEADERS: usize = 3;

#[derive(Debug)]
pub struct Plan {
    pub shape: Shape,
    /// Restarts before the damage. Each turns the write-ahead log into a generation of tables.
    pub restarts: usize,
    /// Large writes before the damage. A few flush the Raft log's buffer; many flush the graph's, and trim the log.
    pub megabytes: usize,
    /// A leader that is down during the last writes, so that they have only two copies.
    pub laggard: Option<usize>,
    /// The nodes whose folders are damaged.
    pub victims: Vec<usize>,
    /// How many times each victim's folder is damaged.
    pub blows: usize,
    /// A victim that loses its whole folder instead.
    pub wiped: Option<usize>,
    /// What stops the victims before the damage. With `None`, they go on running.
    pub signal: Option<Signal>,
    /// The other nodes are stopped too, so that no follower remembers what was committed.
    pub stops_all: bool,
    /// How often the victims are killed soon after they start, which may be in the middle of a repair.
    pub interruptions: usize,
}

impl Plan {
    pub fn draw(rng: &mut impl Rng) -> Plan {
        let shape = if rng.random_ratio(1, 3) { Shape::Lone } else { Shape::ThreeVoters };
        let mut victims = vec![0];
        if shape == Shape::ThreeVoters {
            victims = (0..LEADERS).collect();
            victims.shuffle(rng);
            victims.truncate(pick(rng, &[1, 1, 2, 3, 3]));
        }
        let signal = pick(rng, &[Some(Signal::KILL), Some(Signal::KILL), Some(Signal::TERM), None]);
        let is_cluster = shape == Shape::ThreeVoters;
        let wiped = (is_cluster && signal.is_some() && rng.random_ratio(1, 10)).then_some(victims[0]);
        if is_cluster && rng.random_ratio(1, 8) {
            victims.push(LEADERS);
        }
        Plan {
            shape,
            restarts: rng.random_range(0..=3),
            megabytes: pick(rng, &[0, 0, 0, 0, 0, 6, 6, 40]),
            laggard: (is_cluster && rng.random_ratio(1, 4)).then(|| rng.random_range(0..LEADERS)),
            victims,
            blows: pick(rng, &[1, 1, 2, 3, 8]),
            wiped,
            signal,
            stops_all: signal.is_some() && rng.random_bool(0.5),
            interruptions: if signal.is_some() { pick(rng, &[0, 0, 1, 3]) } else { 0 },
        }
    }

    /// Whether every shard keeps an undamaged majority of its voters, and so must heal without an operator.
    pub fn spares_a_majority(&self) -> bool {
        self.shape == Shape::ThreeVoters && self.damaged_leaders() == 1
    }

    pub fn describe(&self) -> String {
        match self.shape {
            Shape::Lone => self.shape.describe().into(),
            Shape::ThreeVoters => format!("{}, {} damaged", self.shape.describe(), self.damaged_leaders()),
        }
    }

    fn damaged_leaders(&self) -> usize {
        self.victims.iter().filter(|&&node| node < LEADERS).count()
    }
}

fn pick<T: Copy>(rng: &mut impl Rng, choices: &[T]) -> T {
    *choices.choose(rng).expect("there are choices")
}
