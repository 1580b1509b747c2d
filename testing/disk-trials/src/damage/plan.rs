//! The choices that a seed makes for a damage trial.

use rand::Rng;
use rand::seq::{IndexedRandom, SliceRandom};
use rustix::process::Signal;

use crate::cluster::Deployment;

const LEADERS: usize = 3;
/// The index of the follower, which comes after the leaders.
const FOLLOWER: usize = LEADERS;

/// Everything that is random about a trial's damage, except the choice of files and bytes.
#[derive(Debug)]
pub struct Plan {
    pub deployment: Deployment,
    /// How many restarts precede the damage. Each restart turns the write-ahead log into a generation of
    /// tables.
    pub restarts: usize,
    /// How many 1 MiB writes precede the damage. A few flush the Raft log's write buffer. Many also flush the
    /// graph's write buffer, and trim the log.
    pub megabytes: usize,
    /// A leader that is down during the last writes, so that they have only two copies.
    pub lagging_leader: Option<usize>,
    /// The nodes whose folders are damaged.
    pub victims: Vec<usize>,
    /// How many times each victim's folder is damaged.
    pub damage_count: usize,
    /// A victim whose whole folder is deleted instead.
    pub wiped: Option<usize>,
    /// The signal that stops the victims before the damage. With `None`, they keep running.
    pub signal: Option<Signal>,
    /// Whether the other nodes are stopped too, so that no follower remembers what was committed.
    pub stops_all: bool,
    /// How many times the victims are killed soon after they start, which may interrupt a repair.
    pub interruptions: usize,
}

impl Plan {
    pub fn draw(rng: &mut impl Rng) -> Plan {
        let deployment =
            if rng.random_ratio(1, 3) { Deployment::SingleServer } else { Deployment::ThreeVoters };
        let mut victims = vec![0];
        if deployment == Deployment::ThreeVoters {
            victims = (0..LEADERS).collect();
            victims.shuffle(rng);
            victims.truncate(pick(rng, &[1, 1, 2, 3, 3]));
        }
        let signal = pick(rng, &[Some(Signal::KILL), Some(Signal::KILL), Some(Signal::TERM), None]);
        let is_cluster = deployment == Deployment::ThreeVoters;
        let wiped =
            if is_cluster && signal.is_some() && rng.random_ratio(1, 10) { Some(victims[0]) } else { None };
        if is_cluster && rng.random_ratio(1, 8) {
            victims.push(FOLLOWER);
        }
        Plan {
            deployment,
            restarts: rng.random_range(0..=3),
            megabytes: pick(rng, &[0, 0, 0, 0, 0, 6, 6, 40]),
            lagging_leader: if is_cluster && rng.random_ratio(1, 4) {
                Some(rng.random_range(0..LEADERS))
            } else {
                None
            },
            victims,
            damage_count: pick(rng, &[1, 1, 2, 3, 8]),
            wiped,
            signal,
            stops_all: signal.is_some() && rng.random_bool(0.5),
            interruptions: if signal.is_some() { pick(rng, &[0, 0, 1, 3]) } else { 0 },
        }
    }

    /// Whether every shard keeps an undamaged majority of its voters, and so must heal without an operator.
    pub fn spares_a_majority(&self) -> bool {
        self.deployment == Deployment::ThreeVoters && self.damaged_leaders() == 1
    }

    pub fn describe(&self) -> String {
        match self.deployment {
            Deployment::SingleServer => self.deployment.describe().into(),
            Deployment::ThreeVoters => {
                format!("{}, {} damaged", self.deployment.describe(), self.damaged_leaders())
            }
        }
    }

    fn damaged_leaders(&self) -> usize {
        self.victims.iter().filter(|&&node| node < LEADERS).count()
    }
}

fn pick<T: Copy>(rng: &mut impl Rng, choices: &[T]) -> T {
    *choices.choose(rng).expect("there are choices")
}
