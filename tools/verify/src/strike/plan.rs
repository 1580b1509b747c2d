//! Chooses the faults, from a seed.

use std::ops::Range;

use clap::ValueEnum;
use rand::Rng;
use rand::seq::{IndexedRandom, SliceRandom};

use crate::history::{FaultKind, MILLISECOND, Micros, Node, SECOND, Setup, Survive};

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
    /// One voter lags, a second dies, and the third loses its disk: what is left looks like a
    /// majority, but lacks acknowledged writes.
    Amnesia,
    /// Short faults, each before the cluster has got over the last.
    Flurry,
    /// A region is cut off for 40 seconds.
    LongIsolation,
    /// A region is cut off just after its leader was paused or isolated, or the links were lossy.
    CutAfterFault,
    /// A region is cut off, and all of its nodes restart meanwhile.
    RestartInCut,
    /// A follower pauses while another of its region is cut off, so hedged reads get old answers. It is not in the default set.
    PauseBesideStale,
}

#[derive(Debug, Clone, PartialEq)]
pub struct Blow {
    pub kind: FaultKind,
    pub targets: Vec<String>,
    /// When it is in force, counted from the start of the scenario.
    pub during: Range<Micros>,
}

impl Scenario {
    /// The default set. The first two are always the same, so that a short run tests every promise, and so are
    /// the last two.
    pub fn deck(rng: &mut impl Rng) -> Vec<Self> {
        let mut deck = Self::value_variants().to_vec();
        deck.retain(|&scenario| scenario != Self::PauseBesideStale);
        let shuffled = 2..deck.len() - 2;
        deck[shuffled].shuffle(rng);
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
            Self::Amnesia => return amnesia(setup, rng),
            Self::CutAfterFault => {
                return region.map_or(Vec::new(), |it| cut_after_fault(setup, &it[0], rng));
            }
            Self::RestartInCut => return region.map_or(Vec::new(), restart_in_cut),
            Self::PauseBesideStale => return pause_beside_stale(setup, &regions[0]),
            Self::Flurry => return flurry(&[leaders, regions].concat(), rng),
        };
        targets.map(|targets| Blow { kind, targets: targets.to_vec(), during: 0..hold }).into_iter().collect()
    }
}

/// The three leaders are picked so that they are likely to vote on the same shards.
fn amnesia(setup: &Setup, rng: &mut impl Rng) -> Vec<Blow> {
    let mut leaders: Vec<&Node> = setup.leaders().collect();
    leaders.shuffle(rng);
    match (setup.survive, leaders.first().map(|node| &node.region)) {
        (Survive::Region, _) => {}
        (Survive::Node, Some(home)) => leaders.retain(|node| node.region == *home),
        _ => return Vec::new(),
    }
    let forgets = if rng.random() { FaultKind::EmptyDisk } else { FaultKind::OldDisk };
    let parts = [(FaultKind::Isolate, 0, 6), (FaultKind::Kill, 5, 12), (forgets, 5, 6)];
    let blow = |((kind, from, to), node): ((FaultKind, u64, u64), &Node)| Blow {
        kind,
        targets: vec![node.name.clone()],
        during: from * SECOND..to * SECOND,
    };
    parts.into_iter().zip(leaders).map(blow).collect()
}

/// The region's followers are streaming from afar when the partition begins.
fn cut_after_fault(setup: &Setup, region: &str, rng: &mut impl Rng) -> Vec<Blow> {
    let leaders = setup.leaders().filter(|node| node.region == region).take(1).map(|node| node.name.clone());
    let cut_at = 5 * SECOND;
    let first = match rng.random_range(0..3) {
        // It resumes only once it can no longer catch up.
        0 => Blow { kind: FaultKind::Pause, targets: leaders.collect(), during: 0..cut_at + MILLISECOND },
        1 => Blow { kind: FaultKind::Isolate, targets: leaders.collect(), during: 0..cut_at },
        _ => Blow { kind: FaultKind::Degrade, targets: vec![region.into()], during: 0..cut_at },
    };
    let cut = Blow { kind: FaultKind::Isolate, targets: vec![region.into()], during: cut_at..cut_at + HOLD };
    [first, cut].into_iter().filter(|blow| !blow.targets.is_empty()).collect()
}

fn pause_beside_stale(setup: &Setup, region: &str) -> Vec<Blow> {
    let followers: Vec<&Node> = setup.followers().filter(|node| node.region == region).collect();
    let [stale, paused, ..] = followers[..] else { return Vec::new() };
    let blow = |kind, node: &Node, during| Blow { kind, targets: vec![node.name.clone()], during };
    let pause = |at: Micros| blow(FaultKind::Pause, paused, at * SECOND..at * SECOND + 300 * MILLISECOND);
    [blow(FaultKind::Isolate, stale, 0..HOLD)].into_iter().chain((1..7).map(pause)).collect()
}

fn restart_in_cut(region: &[String]) -> Vec<Blow> {
    let parts = [(FaultKind::Isolate, 0..2 * SECOND + HOLD), (FaultKind::Kill, SECOND..2 * SECOND)];
    parts.map(|(kind, during)| Blow { kind, targets: region.to_vec(), during }).into()
}

fn flurry(targets: &[String], rng: &mut impl Rng) -> Vec<Blow> {
    let kinds = [FaultKind::Kill, FaultKind::Pause, FaultKind::Isolate, FaultKind::Mute, FaultKind::Deafen];
    let mut end = 0;
    let blow = |_| {
        let (kind, target) = (*kinds.choose(rng)?, targets.choose(rng)?.clone());
        let start = end;
        end += rng.random_range(200..3000) * MILLISECOND;
        Some(Blow { kind, targets: vec![target], during: start..end })
    };
    (0..6).filter_map(blow).collect()
}
