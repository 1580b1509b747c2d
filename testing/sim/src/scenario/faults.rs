//! The kinds of fault, and how each is injected and undone.

use liana_model::{NodeId, ShardId};

use super::disk_rollbacks::DiskRollbacks;
use super::state::Scenario;
use crate::time::{MS, SECOND};
use crate::violation::Checked;
use crate::world::{Latencies, NetworkConditions};

/// A kind of fault. [`World`](crate::world::World) describes the simple ones.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Fault {
    Kill,
    PowerCut,
    /// Every machine loses power at once.
    TotalPowerCut,
    OldDisk,
    EmptyDisk,
    FullDisk,
    SlowDisk,
    SlowNode,
    Pause,
    /// Every machine pauses for minutes, which ages the `ONCE` keys at little cost in real time.
    PauseAll,
    Partition,
    OneWayPartition,
    BrokenConnections,
    Congestion,
    PacketLoss,
    ClockJump,
    /// One node's clock jumps a year ahead. It is the same node throughout a run, so the others can outvote it.
    ClockYearAhead,
    /// A primary is paused and replaced. It then resumes among voters whose disks have gone back to before
    /// its successor's election, so that they know of no later term.
    StalePrimary,
}

/// One fault, with the nodes that it affects.
pub struct Injection {
    pub fault: Fault,
    pub victims: Vec<NodeId>,
    /// The nodes on the other side, if the fault is a network partition.
    pub others: Vec<NodeId>,
}

impl Injection {
    /// Injects the fault. If no victim may lose its disk's contents, the fault becomes a power cut.
    pub fn inject(&mut self, rollbacks: &mut DiskRollbacks, scenario: &mut Scenario) -> Checked {
        let world = &mut scenario.cluster.world;
        let random = &mut scenario.random;
        let usual = world.setup().latencies;
        let victims = self.victims.iter().copied();
        match self.fault {
            // A power cut leaves a follower cold too, so most kills may as well let it save its cache.
            Fault::Kill if world.now().is_multiple_of(7) => victims.for_each(|node| world.kill(node)),
            Fault::Kill => victims.for_each(|node| world.stop(node)),
            Fault::PowerCut | Fault::TotalPowerCut => victims.for_each(|node| world.cut_power(node)),
            Fault::OldDisk | Fault::EmptyDisk => {
                let empty = self.fault == Fault::EmptyDisk;
                let mut has_rolled_back = false;
                for node in victims {
                    has_rolled_back |= rollbacks.roll_back(node, empty, &mut scenario.cluster);
                }
                if !has_rolled_back {
                    self.fault = Fault::PowerCut;
                }
            }
            Fault::FullDisk => victims.for_each(|node| world.fill_disk(node)),
            Fault::SlowDisk => victims.for_each(|node| {
                let sync = random.skewed(2 * SECOND);
                let read = random.skewed(2 * SECOND);
                world.set_latencies(node, Latencies { sync, read, ..usual })
            }),
            Fault::SlowNode => victims.for_each(|node| {
                world.set_latencies(node, Latencies { iteration: 10 * MS + random.skewed(400 * MS), ..usual })
            }),
            Fault::Pause => victims.for_each(|node| world.pause(node)),
            Fault::PauseAll => pause_all(scenario)?,
            Fault::OneWayPartition => world.block_packets(&self.victims, &self.others),
            Fault::Partition => {
                world.block_packets(&self.victims, &self.others);
                world.block_packets(&self.others, &self.victims);
            }
            Fault::BrokenConnections => victims.for_each(|node| world.break_some_connections(node)),
            Fault::Congestion => {
                victims.for_each(|node| world.congest(node, Some(random.skewed(400) as usize)))
            }
            Fault::PacketLoss => world.set_network_conditions(NetworkConditions {
                jitter: random.skewed(300 * MS),
                loss_percent: random.skewed(30),
            }),
            Fault::ClockJump => {
                let most = random.pick(&[SECOND, 600 * SECOND]);
                let mut skew = 0;
                for node in victims {
                    skew = random.in_range(..2 * most) as i64 - most as i64;
                    world.set_clock(node, skew);
                }
                // A few wrong clocks are outvoted, so only a jump of all of them is sure to reach the versions.
                if skew % 2 != 0 {
                    self.victims = world.nodes();
                    self.victims.iter().for_each(|&node| world.set_clock(node, skew));
                }
            }
            Fault::ClockYearAhead => {
                self.victims.truncate(1);
                self.victims.iter_mut().for_each(|node| *node = world.put_one_clock_a_year_ahead(*node));
            }
            Fault::StalePrimary => {
                self.victims = isolate_stale_primary(rollbacks, scenario)?;
                self.others = scenario.cluster.world.others(&self.victims);
            }
        }
        scenario.totals.count(self.fault);
        Ok(())
    }

    /// Ends the fault. A clock that has jumped is corrected only half the time.
    pub fn undo(self, scenario: &mut Scenario) -> Checked {
        let world = &mut scenario.cluster.world;
        let mut victims = self.victims.iter().copied();
        match self.fault {
            Fault::Kill | Fault::PowerCut | Fault::TotalPowerCut | Fault::OldDisk | Fault::EmptyDisk => {
                victims.try_for_each(|node| world.start(node))?
            }
            Fault::FullDisk => victims.try_for_each(|node| world.free_disk(node))?,
            Fault::SlowDisk | Fault::SlowNode => {
                victims.for_each(|node| world.set_latencies(node, world.setup().latencies))
            }
            Fault::Pause => victims.for_each(|node| world.resume(node)),
            Fault::OneWayPartition => world.reconnect(&self.victims, &self.others),
            Fault::Partition | Fault::StalePrimary => {
                world.reconnect(&self.victims, &self.others);
                world.reconnect(&self.others, &self.victims);
            }
            Fault::Congestion => victims.for_each(|node| world.congest(node, None)),
            Fault::PacketLoss => world.set_network_conditions(NetworkConditions::default()),
            Fault::ClockJump | Fault::ClockYearAhead if scenario.random.one_in(2) => {
                victims.for_each(|node| world.set_clock(node, 0))
            }
            Fault::ClockJump | Fault::ClockYearAhead | Fault::BrokenConnections | Fault::PauseAll => {}
        }
        Ok(())
    }
}

/// The clients disconnect first, so that no retry waits in a socket for longer than its `ONCE` key is
/// promised to last.
fn pause_all(scenario: &mut Scenario) -> Checked {
    let cluster = &mut scenario.cluster;
    let time = scenario.random.in_range(60 * SECOND..290 * SECOND);
    cluster.clients.disconnect_all(&mut cluster.world);
    cluster.world.nodes().into_iter().for_each(|node| cluster.world.pause(node));
    cluster.run_for(time)?;
    cluster.world.nodes().into_iter().for_each(|node| cluster.world.resume(node));
    scenario.totals.paused_time += time;
    Ok(())
}

/// Injects [`Fault::StalePrimary`]. Returns the nodes that are left partitioned from the rest: the stale
/// primary, enough voters to make a bare majority with it, and the other nodes of its region that do not
/// vote.
fn isolate_stale_primary(rollbacks: &mut DiskRollbacks, scenario: &mut Scenario) -> Checked<Vec<NodeId>> {
    let topology = scenario.cluster.world.topology().clone();
    let shard = scenario.random.in_range(..u64::from(topology.spec().shards)) as ShardId;
    let Some(stale_primary) = scenario.cluster.world.primary_of(shard) else { return Ok(Vec::new()) };
    scenario.cluster.world.isolate(&[stale_primary]);
    scenario.cluster.world.pause(stale_primary);
    let sleep = scenario.random.in_range(SECOND..4 * SECOND);
    scenario.run_for(sleep)?;

    let cluster = &mut scenario.cluster;
    let mut voters = topology.group(shard).voters.clone();
    let mut side: Vec<_> = cluster.world.region(topology.region_of(stale_primary));
    side.retain(|node| *node == stale_primary || !voters.contains(node));
    voters.retain(|&voter| voter != stale_primary);
    for _ in 0..voters.len() / 2 {
        let voter = voters.swap_remove(scenario.random.in_range(..voters.len() as u64) as usize);
        rollbacks.roll_back(voter, scenario.random.one_in(3), cluster);
        cluster.world.start(voter)?;
        side.push(voter);
    }
    cluster.world.isolate(&side);
    cluster.world.reconnect(&side, &side);
    cluster.world.resume(stale_primary);
    Ok(side)
}
