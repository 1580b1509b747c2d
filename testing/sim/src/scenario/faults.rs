//! The faults, and their undoing.

use liana_model::{NodeId, ShardId};

use super::disk_rollbacks::DiskRollbacks;
use super::state::Scenario;
use crate::time::{MS, SECOND};
use crate::violation::Checked;
use crate::world::{Latencies, NetworkConditions};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Fault {
    Kill,
    PowerCut,
    /// Of every machine at once.
    TotalPowerCut,
    OldDisk,
    EmptyDisk,
    FullDisk,
    SlowDisk,
    SlowNode,
    Pause,
    /// Every machine pauses for minutes, which ages `ONCE` keys at no cost.
    PauseAll,
    Partition,
    OneWayPartition,
    BrokenConnections,
    Congestion,
    PacketLoss,
    ClockJump,
    /// A deposed leader wakes among voters that have forgotten its successor.
    StalePrimary,
}

pub struct Injection {
    pub fault: Fault,
    pub victims: Vec<NodeId>,
    /// The far side of a cut.
    pub others: Vec<NodeId>,
}

impl Injection {
    pub fn inject(&mut self, rollbacks: &mut DiskRollbacks, scenario: &mut Scenario) -> Checked {
        let (world, random) = (&mut scenario.cluster.world, &mut scenario.random);
        let (usual, each) = (world.setup().latencies, self.victims.iter().copied());
        match self.fault {
            Fault::Kill => each.for_each(|node| world.kill(node)),
            Fault::PowerCut | Fault::TotalPowerCut => each.for_each(|node| world.cut_power(node)),
            Fault::OldDisk | Fault::EmptyDisk => {
                let empty = self.fault == Fault::EmptyDisk;
                if each.filter(|&node| rollbacks.roll_back(node, empty, &mut scenario.cluster)).count() == 0 {
                    self.fault = Fault::PowerCut;
                }
            }
            Fault::FullDisk => each.for_each(|node| world.fill_disk(node)),
            Fault::SlowDisk => each.for_each(|node| {
                world.set_latencies(
                    node,
                    Latencies { sync: random.skewed(2 * SECOND), read: random.skewed(2 * SECOND), ..usual },
                )
            }),
            Fault::SlowNode => each.for_each(|node| {
                world.set_latencies(node, Latencies { iteration: 10 * MS + random.skewed(400 * MS), ..usual })
            }),
            Fault::Pause => each.for_each(|node| world.pause(node)),
            Fault::PauseAll => pause_all(scenario)?,
            Fault::OneWayPartition => world.block_packets(&self.victims, &self.others),
            Fault::Partition => {
                world.block_packets(&self.victims, &self.others);
                world.block_packets(&self.others, &self.victims);
            }
            Fault::BrokenConnections => each.for_each(|node| world.break_some_connections(node)),
            Fault::Congestion => each.for_each(|node| world.congest(node, Some(random.skewed(400) as usize))),
            Fault::PacketLoss => world.set_network_conditions(NetworkConditions {
                jitter: random.skewed(300 * MS),
                loss_percent: random.skewed(30),
            }),
            Fault::ClockJump => {
                let most = random.pick(&[SECOND, 600 * SECOND]);
                each.for_each(|node| world.set_clock(node, random.in_range(..2 * most) as i64 - most as i64));
            }
            Fault::StalePrimary => {
                self.victims = isolate_stale_primary(rollbacks, scenario)?;
                self.others = scenario.cluster.world.others(&self.victims);
            }
        }
        scenario.totals.count(self.fault);
        Ok(())
    }

    pub fn undo(self, scenario: &mut Scenario) -> Checked {
        let (world, mut each) = (&mut scenario.cluster.world, self.victims.iter().copied());
        match self.fault {
            Fault::Kill | Fault::PowerCut | Fault::TotalPowerCut | Fault::OldDisk | Fault::EmptyDisk => {
                each.try_for_each(|node| world.start(node))?
            }
            Fault::FullDisk => each.try_for_each(|node| world.free_disk(node))?,
            Fault::SlowDisk | Fault::SlowNode => {
                each.for_each(|node| world.set_latencies(node, world.setup().latencies))
            }
            Fault::Pause => each.for_each(|node| world.resume(node)),
            Fault::OneWayPartition => world.reconnect(&self.victims, &self.others),
            Fault::Partition | Fault::StalePrimary => {
                world.reconnect(&self.victims, &self.others);
                world.reconnect(&self.others, &self.victims);
            }
            Fault::Congestion => each.for_each(|node| world.congest(node, None)),
            Fault::PacketLoss => world.set_network_conditions(NetworkConditions::default()),
            Fault::ClockJump if scenario.random.one_in(2) => each.for_each(|node| world.set_clock(node, 0)),
            Fault::ClockJump | Fault::BrokenConnections | Fault::PauseAll => {}
        }
        Ok(())
    }
}

/// Clients give up meanwhile, so that no retry lies in a socket for longer than its key is promised to last.
fn pause_all(scenario: &mut Scenario) -> Checked {
    let (cluster, time) = (&mut scenario.cluster, scenario.random.in_range(60 * SECOND..290 * SECOND));
    cluster.clients.disconnect_all(&mut cluster.world);
    cluster.world.nodes().into_iter().for_each(|node| cluster.world.pause(node));
    cluster.run_for(time)?;
    cluster.world.nodes().into_iter().for_each(|node| cluster.world.resume(node));
    scenario.totals.paused_time += time;
    Ok(())
}

/// Returns the zombie, a bare majority of voters with it, and its region, which are cut off together.
fn isolate_stale_primary(rollbacks: &mut DiskRollbacks, scenario: &mut Scenario) -> Checked<Vec<NodeId>> {
    let topology = scenario.cluster.world.topology().clone();
    let shard = scenario.random.in_range(..u64::from(topology.spec().shards)) as ShardId;
    let Some(stale_primary) = scenario.cluster.world.primary_of(shard) else { return Ok(Vec::new()) };
    scenario.cluster.world.isolate(&[stale_primary]);
    scenario.cluster.world.pause(stale_primary);
    let sleep = scenario.random.in_range(SECOND..4 * SECOND);
    scenario.run_for(sleep)?;

    let (mut voters, cluster) = (topology.group(shard).voters.clone(), &mut scenario.cluster);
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
