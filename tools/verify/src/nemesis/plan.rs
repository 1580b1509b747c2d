//! The fault scenarios. Each scenario draws its targets from the seed, and returns a list of planned faults.

use std::ops::Range;

use clap::ValueEnum;
use rand::Rng;
use rand::seq::{IndexedRandom, SliceRandom};

use crate::history::{FaultKind, MILLISECOND, Micros, Node, SECOND, Setup, Survive};

/// How long most faults last. It is long enough to see whether writes resume within five seconds.
const FAULT_DURATION: Micros = 7 * SECOND;

/// A named pattern of faults. The order of the variants matters to [`Scenario::default_set`].
#[derive(Debug, Clone, Copy, PartialEq, ValueEnum)]
pub enum Scenario {
    /// Kill one leader.
    KillLeader,
    /// Partition one region from the others.
    IsolateRegion,
    /// Suspend one leader.
    PauseLeader,
    /// Partition one leader from all other nodes.
    IsolateLeader,
    /// Kill one follower.
    KillFollower,
    /// Suspend one follower.
    PauseFollower,
    /// Partition one follower from all other nodes.
    IsolateFollower,
    /// Kill every node of one region.
    KillRegion,
    /// Suspend every node of one region.
    PauseRegion,
    /// Drop all messages from, or all messages to, one leader or region.
    OneWay,
    /// Drop the messages from one region to one other region.
    Cut,
    /// Add jitter and packet loss to the network.
    Degrade,
    /// Kill every node at once.
    KillAll,
    /// Restart one leader with no data.
    EmptyDisk,
    /// Restart one leader with an earlier copy of its data.
    OldDisk,
    /// Restart one leader with damaged files.
    CorruptDisk,
    /// Make one voter lag, kill a second, and empty or roll back the disk of the third. The two running
    /// voters then look like a majority, but lack acknowledged writes.
    Amnesia,
    /// Inject six short faults, each before the cluster has recovered from the previous fault.
    RapidFaults,
    /// Partition one region from the others for 40 seconds.
    LongIsolation,
    /// Partition a region just after its leader was paused or isolated, or the network lost packets.
    PartitionAfterFault,
    /// Partition a region, and restart all of its nodes during the partition.
    RestartDuringPartition,
    /// Pause one follower while another follower of its region is isolated, so that hedged reads get stale
    /// answers. This scenario is not in the default set.
    HedgeToStaleFollower,
}

/// A fault that a scenario asks the nemesis to inject.
#[derive(Debug, Clone, PartialEq)]
pub struct PlannedFault {
    pub kind: FaultKind,
    pub targets: Vec<String>,
    /// When the fault is active, counted from the start of the scenario.
    pub during: Range<Micros>,
}

impl Scenario {
    /// The default set, shuffled. The first two scenarios stay first, so that even a short run tests every
    /// promise. The last two stay last.
    pub fn default_set(rng: &mut impl Rng) -> Vec<Self> {
        let mut default_set = Self::value_variants().to_vec();
        default_set.retain(|&scenario| scenario != Self::HedgeToStaleFollower);
        let shuffled = 2..default_set.len() - 2;
        default_set[shuffled].shuffle(rng);
        default_set
    }

    /// Plans the scenario's faults. The plan is empty if the cluster is too small to promise anything under
    /// them.
    pub fn plan(self, setup: &Setup, rng: &mut impl Rng) -> Vec<PlannedFault> {
        use FaultKind::{CorruptDisk, Cut, Deafen, Degrade, EmptyDisk, Isolate, Kill, Mute, OldDisk, Pause};
        let mut regions: Vec<String> = setup.regions().into_iter().map(String::from).collect();
        let mut leaders: Vec<String> = setup.leaders().map(|node| node.name.clone()).collect();
        let mut followers: Vec<String> = setup.followers().map(|node| node.name.clone()).collect();
        for names in [&mut regions, &mut leaders, &mut followers] {
            names.shuffle(rng);
        }
        let leader = if setup.survive == Survive::Nothing { None } else { leaders.get(..1) };
        let region = if regions.len() >= 2 { regions.get(..1) } else { None };
        let follower = followers.get(..1);
        let (kind, targets, duration) = match self {
            Self::KillLeader => (Kill, leader, FAULT_DURATION),
            Self::PauseLeader => (Pause, leader, FAULT_DURATION),
            Self::IsolateLeader => (Isolate, leader, FAULT_DURATION),
            Self::KillFollower => (Kill, follower, 2 * SECOND),
            Self::PauseFollower => (Pause, follower, FAULT_DURATION),
            Self::IsolateFollower => (Isolate, follower, FAULT_DURATION),
            Self::KillRegion => (Kill, region, FAULT_DURATION),
            Self::PauseRegion => (Pause, region, FAULT_DURATION),
            Self::IsolateRegion => (Isolate, region, FAULT_DURATION),
            Self::LongIsolation => (Isolate, region, 40 * SECOND),
            Self::OneWay => {
                let kind = if rng.random() { Mute } else { Deafen };
                let targets = if rng.random() { leader } else { region };
                (kind, targets, FAULT_DURATION)
            }
            Self::Cut => (Cut, regions.get(..2), FAULT_DURATION),
            Self::Degrade => (Degrade, Some(&regions[..]), FAULT_DURATION),
            Self::KillAll => (Kill, Some(&regions[..]), SECOND),
            Self::EmptyDisk => (EmptyDisk, leader, SECOND),
            Self::OldDisk => (OldDisk, leader, SECOND),
            Self::CorruptDisk => (CorruptDisk, leader, SECOND),
            Self::Amnesia => return amnesia(setup, rng),
            Self::PartitionAfterFault => {
                return region.map_or(Vec::new(), |it| partition_after_fault(setup, &it[0], rng));
            }
            Self::RestartDuringPartition => return region.map_or(Vec::new(), restart_during_partition),
            Self::HedgeToStaleFollower => return hedge_to_stale_follower(setup, &regions[0]),
            Self::RapidFaults => return rapid_faults(&[leaders, regions].concat(), rng),
        };
        let Some(targets) = targets else { return Vec::new() };
        vec![PlannedFault { kind, targets: targets.to_vec(), during: 0..duration }]
    }
}

/// Picks three leaders that are likely to vote on the same shards, and gives each its part of the scenario.
fn amnesia(setup: &Setup, rng: &mut impl Rng) -> Vec<PlannedFault> {
    let mut leaders: Vec<&Node> = setup.leaders().collect();
    leaders.shuffle(rng);
    match (setup.survive, leaders.first().map(|node| &node.region)) {
        (Survive::Region, _) => {}
        (Survive::Node, Some(home)) => leaders.retain(|node| node.region == *home),
        _ => return Vec::new(),
    }
    let disk_fault = if rng.random() { FaultKind::EmptyDisk } else { FaultKind::OldDisk };
    let parts = [(FaultKind::Isolate, 0, 6), (FaultKind::Kill, 5, 12), (disk_fault, 5, 6)];
    let planned = |((kind, from, to), node): ((FaultKind, u64, u64), &Node)| PlannedFault {
        kind,
        targets: vec![node.name.clone()],
        during: from * SECOND..to * SECOND,
    };
    parts.into_iter().zip(leaders).map(planned).collect()
}

/// The first fault moves the region's followers to a source in another region, which the partition then takes
/// away.
fn partition_after_fault(setup: &Setup, region: &str, rng: &mut impl Rng) -> Vec<PlannedFault> {
    let leaders = setup.leaders().filter(|node| node.region == region).take(1).map(|node| node.name.clone());
    let partition_at = 5 * SECOND;
    let first = match rng.random_range(0..3) {
        // The leader resumes just after the partition begins, when it can no longer catch up.
        0 => PlannedFault {
            kind: FaultKind::Pause,
            targets: leaders.collect(),
            during: 0..partition_at + MILLISECOND,
        },
        1 => PlannedFault { kind: FaultKind::Isolate, targets: leaders.collect(), during: 0..partition_at },
        _ => PlannedFault { kind: FaultKind::Degrade, targets: vec![region.into()], during: 0..partition_at },
    };
    let partition = PlannedFault {
        kind: FaultKind::Isolate,
        targets: vec![region.into()],
        during: partition_at..partition_at + FAULT_DURATION,
    };
    [first, partition].into_iter().filter(|planned| !planned.targets.is_empty()).collect()
}

fn hedge_to_stale_follower(setup: &Setup, region: &str) -> Vec<PlannedFault> {
    let followers: Vec<&Node> = setup.followers().filter(|node| node.region == region).collect();
    let [stale, paused, ..] = followers[..] else { return Vec::new() };
    let planned = |kind, node: &Node, during| PlannedFault { kind, targets: vec![node.name.clone()], during };
    let pause = |at: Micros| planned(FaultKind::Pause, paused, at * SECOND..at * SECOND + 300 * MILLISECOND);
    [planned(FaultKind::Isolate, stale, 0..FAULT_DURATION)].into_iter().chain((1..7).map(pause)).collect()
}

fn restart_during_partition(region: &[String]) -> Vec<PlannedFault> {
    let parts = [(FaultKind::Isolate, 0..2 * SECOND + FAULT_DURATION), (FaultKind::Kill, SECOND..2 * SECOND)];
    parts.map(|(kind, during)| PlannedFault { kind, targets: region.to_vec(), during }).into()
}

fn rapid_faults(targets: &[String], rng: &mut impl Rng) -> Vec<PlannedFault> {
    let kinds = [FaultKind::Kill, FaultKind::Pause, FaultKind::Isolate, FaultKind::Mute, FaultKind::Deafen];
    let mut end = 0;
    let planned = |_| {
        let (kind, target) = (*kinds.choose(rng)?, targets.choose(rng)?.clone());
        let start = end;
        end += rng.random_range(200..3000) * MILLISECOND;
        Some(PlannedFault { kind, targets: vec![target], during: start..end })
    };
    (0..6).filter_map(planned).collect()
}
