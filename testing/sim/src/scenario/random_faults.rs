//! A trial of random faults that overlap. No command needs to succeed, but no answer may be wrong or take over five
//! seconds.

use liana_model::cluster::Role;
use liana_model::{NodeId, RegionId, ShardId};
use liana_protocol::peer::Health;
use liana_store::engine::CopyPrefix;

use super::disk_rollbacks::DiskRollbacks;
use super::faults::Fault::{self, *};
use super::faults::Injection;
use super::state::Scenario;
use crate::cluster::Cluster;
use crate::time::{MS, Micros, SECOND};
use crate::violation::Checked;

/// The faults that take no synced data from a disk, and so may be mixed freely with damage.
#[rustfmt::skip]
pub const NON_DESTRUCTIVE_FAULTS: &[Fault] = &[
    Kill, PowerCut, PowerCut, TotalPowerCut, FullDisk, SlowDisk, SlowNode, Pause, Partition, Partition, OneWayPartition,
    BrokenConnections, Congestion, PacketLoss, ClockJump,
];

/// A fault that is listed twice is drawn twice as often.
#[rustfmt::skip]
const FAULTS: &[Fault] = &[
    Kill, PowerCut, TotalPowerCut, OldDisk, OldDisk, EmptyDisk, FullDisk, SlowDisk, SlowNode, Pause, PauseAll,
    Partition, Partition, Partition, OneWayPartition, BrokenConnections, Congestion, PacketLoss, ClockJump, StalePrimary,
    ClockYearAhead,
];
/// How long [`FaultSchedule::await_transition`] waits.
const TRANSITION_WAIT: Micros = 2 * SECOND;
const POLL_INTERVAL: Micros = 10 * MS;

/// The faults that are in force.
struct FaultSchedule {
    rollbacks: DiskRollbacks,
    /// Each fault with the time at which it ends. The fault that ends soonest is last.
    active: Vec<(Micros, Injection)>,
}

/// Runs the trial with every kind of fault.
pub fn run(scenario: &mut Scenario) -> Checked {
    run_with(FAULTS, scenario)
}

/// Runs the trial with a random handful of these faults, so that each small combination is tested often
/// (swarm testing). Some faults may still be in force when it returns.
pub fn run_with(faults: &[Fault], scenario: &mut Scenario) -> Checked {
    let faults: Vec<_> = (0..scenario.random.in_range(2..=8)).map(|_| scenario.random.pick(faults)).collect();
    let mut schedule = FaultSchedule { rollbacks: DiskRollbacks::new(&scenario.cluster), active: Vec::new() };
    let longest_gap = scenario.random.pick(&[1, 3, 6]) * SECOND;
    let longest_fault = scenario.random.pick(&[2, 12, 12]) * SECOND;
    scenario.cluster.clients.allow_failures();
    for _ in 0..scenario.random.in_range(3..=14) {
        let fault = scenario.random.pick(&faults);
        let transitioned =
            if scenario.random.one_in(3) { schedule.await_transition(scenario)? } else { None };
        let mut injection = choose_victims(fault, transitioned, scenario);
        scenario.traffic.surge(&scenario.cluster);
        injection.inject(&mut schedule.rollbacks, scenario)?;
        schedule
            .active
            .push((scenario.cluster.world.now() + scenario.random.skewed(longest_fault), injection));
        schedule.active.sort_by_key(|entry| std::cmp::Reverse(entry.0));
        let quiet_time = scenario.random.skewed(longest_gap);
        schedule.wait(quiet_time, scenario)?;
    }
    Ok(())
}

impl FaultSchedule {
    /// Lets time pass, and undoes each fault when its time is up.
    fn wait(&mut self, time: Micros, scenario: &mut Scenario) -> Checked {
        let end = scenario.cluster.world.now() + time;
        while let Some((at, injection)) = self.active.pop_if(|entry| entry.0 <= end) {
            scenario.run_for(at.saturating_sub(scenario.cluster.world.now()))?;
            injection.undo(scenario)?;
        }
        scenario.run_for(end - scenario.cluster.world.now())
    }

    /// Waits for one of a node's replicas to become or cease to be a primary, to finish recovering, or to
    /// install a snapshot, and returns that node. Faults are most dangerous at such moments, which are too
    /// brief to be hit by chance.
    fn await_transition(&mut self, scenario: &mut Scenario) -> Checked<Option<NodeId>> {
        let leaders = scenario.cluster.world.tier(Role::Leader);
        let before: Vec<_> = leaders.iter().map(|&node| replica_states(node, &scenario.cluster)).collect();
        for _ in 0..TRANSITION_WAIT / POLL_INTERVAL {
            self.wait(POLL_INTERVAL, scenario)?;
            let changed = leaders
                .iter()
                .zip(&before)
                .find(|(node, before)| replica_states(**node, &scenario.cluster) != **before);
            if let Some((&node, _)) = changed {
                return Ok(Some(node));
            }
        }
        Ok(None)
    }
}

/// For each of the node's replicas: whether it is a primary, whether it is recovering, and which copy it
/// uses.
fn replica_states(node: NodeId, cluster: &Cluster) -> Vec<(bool, bool, CopyPrefix)> {
    let replicas = cluster.world.store(node).into_iter().flat_map(|store| store.replicas());
    let now = cluster.world.clocks(node);
    replicas
        .map(|replica| (replica.is_primary(), replica.health(now) == Health::Recovering, replica.prefix()))
        .collect()
}

/// Chooses a follower, a leader, a shard's primary, a region or a random set of nodes. A node that has just
/// `transitioned` is chosen three times in four.
fn choose_victims(fault: Fault, transitioned: Option<NodeId>, scenario: &mut Scenario) -> Injection {
    let world = &scenario.cluster.world;
    let random = &mut scenario.random;
    let victims = match (random.in_range(..8), transitioned) {
        _ if matches!(fault, TotalPowerCut | PauseAll) => world.nodes(),
        (2.., Some(node)) => vec![node],
        (0, _) => vec![random.pick(&world.tier(Role::Follower))],
        (1, _) => world.nodes().into_iter().filter(|_| random.one_in(3)).collect(),
        (2..=3, _) => world.region(random.in_range(..world.topology().regions().len() as u64) as RegionId),
        (4..=5, _) => world
            .primary_of(random.in_range(..world.topology().shards().len() as u64) as ShardId)
            .into_iter()
            .collect(),
        _ => vec![random.pick(&world.tier(Role::Leader))],
    };
    let mut others = world.others(&victims);
    if random.one_in(4) {
        others.retain(|_| random.one_in(2));
    }
    if fault == OneWayPartition && random.one_in(2) {
        Injection { fault, victims: others, others: victims }
    } else {
        Injection { fault, victims, others }
    }
}
