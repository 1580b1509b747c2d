//! Chooses the faults, from a seed.

use clap::ValueEnum;
use rand::Rng;
use rand::seq::{IndexedRandom, SliceRandom};

use crate::history::{FaultKind, MILLISECOND, Micros, SECOND, Setup, Survive};

/// Long enough to see whether writes resume within five seconds.
const HOLD: Micros = 7 * SECOND;

#[derive(Debug, Clone, Copy, PartialEq, ValueEnum)]
pub enum Scenario {
    KillLeader,
    IsolateRegion,
    PauseLeader,
    IsolateLeader,
    KillFollower,
    PauseFollower,
    IsolateFollower,
    KillRegion,
    PauseRegion,
    /// A leader or a region can only send, or only hear.
    OneWay,
    /// One region cannot reach one other.
    Cut,
    Degrade,
    KillAll,
    EmptyDisk,
    OldDisk,
    CorruptDisk,
    /// Short faults, each before the cluster has got over the last.
    Flurry,
    /// A region is cut off for 40 seconds.
    LongIsolation,
}

#[derive(Debug, Clone, PartialEq)]
pub struct Blow {
    pub kind: FaultKind,
    pub targets: Vec<String>,
    pub hold: Micros,
}

impl Scenario {
    /// All of them. The first two are always the same, so that a short run tests every promise.
    pub fn deck(rng: &mut impl Rng) -> Vec<Self> {
        let mut deck = Self::value_variants().to_vec();
        deck[2..].shuffle(rng);
        deck
    }

    /// None, if the cluster is too small to be promised anything through it.
    pub fn blows(self, setup: &Setup, rng: &mut impl Rng) -> Vec<Blow> {
        use FaultKind::{CorruptDisk, Cut, Deafen, Degrade, EmptyDisk, Isolate, Kill, Mute, OldDisk, Pause};
        let mut regions: Vec<String> = setup.regions().into_iter().map(String::from).collect();
        let mut leaders: Vec<String> = setup.leaders().map(|node| node.name.clone()).collect();
        let mut followers: Vec<String> = setup.followers().map(|node| node.name.clone()).collect();
        for names in [&mut regions, &mut leaders, &mut followers] {
            names.shuffle(rng);
        }
        let leader = leaders.get(..1).filter(|_| setup.survive != Survive::Nothing);
        let region = regions.get(..1).filter(|_| regions.len() >= 2);
        let follower = followers.get(..1);
        let (kind, targets, hold) = match self {
            Self::KillLeader => (Kill, leader, HOLD),
            Self::PauseLeader => (Pause, leader, HOLD),
            Self::IsolateLeader => (Isolate, leader, HOLD),
            Self::KillFollower => (Kill, follower, 2 * SECOND),
            Self::PauseFollower => (Pause, follower, HOLD),
            Self::IsolateFollower => (Isolate, follower, HOLD),
            Self::KillRegion => (Kill, region, HOLD),
            Self::PauseRegion => (Pause, region, HOLD),
            Self::IsolateRegion => (Isolate, region, HOLD),
            Self::LongIsolation => (Isolate, region, 40 * SECOND),
            Self::OneWay => {
                (if rng.random() { Mute } else { Deafen }, if rng.random() { leader } else { region }, HOLD)
            }
            Self::Cut => (Cut, regions.get(..2), HOLD),
            Self::Degrade => (Degrade, Some(&regions[..]), HOLD),
            Self::KillAll => (Kill, Some(&regions[..]), SECOND),
            Self::EmptyDisk => (EmptyDisk, leader, SECOND),
            Self::OldDisk => (OldDisk, leader, SECOND),
            Self::CorruptDisk => (CorruptDisk, leader, SECOND),
            Self::Flurry => return flurry(&[leaders, regions].concat(), rng),
        };
        targets.map(|targets| Blow { kind, targets: targets.to_vec(), hold }).into_iter().collect()
    }
}

fn flurry(targets: &[String], rng: &mut impl Rng) -> Vec<Blow> {
    let kinds = [FaultKind::Kill, FaultKind::Pause, FaultKind::Isolate, FaultKind::Mute, FaultKind::Deafen];
    let blow = |_| {
        let (kind, target) = (*kinds.choose(rng)?, targets.choose(rng)?.clone());
        Some(Blow { kind, targets: vec![target], hold: rng.random_range(200..3000) * MILLISECOND })
    };
    (0..6).filter_map(blow).collect()
}
