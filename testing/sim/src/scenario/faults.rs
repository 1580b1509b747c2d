//! The faults, and their undoing.

use liana_model::{NodeId, ShardId};

use super::amnesia::Amnesia;
use super::stage::Stage;
use crate::time::{MS, SECOND};
use crate::violation::Checked;
use crate::world::{Pace, Weather};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Fault {
    Kill,
    PowerCut,
    /// Of every machine at once.
    Blackout,
    OldDisk,
    EmptyDisk,
    FullDisk,
    SlowDisk,
    SlowNode,
    Pause,
    /// Every machine pauses for minutes, which ages `ONCE` keys at no cost.
    Freeze,
    Partition,
    OneWayCut,
    BrokenConnections,
    Congestion,
    Loss,
    ClockJump,
    /// A deposed leader wakes among voters that have forgotten its successor.
    Zombie,
}

pub struct Strike {
    pub fault: Fault,
    pub victims: Vec<NodeId>,
    /// The far side of a cut.
    pub others: Vec<NodeId>,
}

impl Strike {
    pub fn make(&mut self, amnesia: &mut Amnesia, stage: &mut Stage) -> Checked {
        let (world, dice) = (&mut stage.cluster.world, &mut stage.dice);
        let (usual, each) = (world.plan().pace, self.victims.iter().copied());
        match self.fault {
            Fault::Kill => each.for_each(|node| world.kill(node)),
            Fault::PowerCut | Fault::Blackout => each.for_each(|node| world.cut_power(node)),
            Fault::OldDisk | Fault::EmptyDisk => {
                let empty = self.fault == Fault::EmptyDisk;
                if each.filter(|&node| amnesia.strike(node, empty, &mut stage.cluster)).count() == 0 {
                    self.fault = Fault::PowerCut;
                }
            }
            Fault::FullDisk => each.for_each(|node| world.fill_disk(node)),
            Fault::SlowDisk => each.for_each(|node| {
                world.set_pace(
                    node,
                    Pace { sync: dice.skewed(2 * SECOND), read: dice.skewed(2 * SECOND), ..usual },
                )
            }),
            Fault::SlowNode => each.for_each(|node| {
                world.set_pace(node, Pace { turn: 10 * MS + dice.skewed(400 * MS), ..usual })
            }),
            Fault::Pause => each.for_each(|node| world.pause(node)),
            Fault::Freeze => freeze(stage)?,
            Fault::OneWayCut => world.cut(&self.victims, &self.others),
            Fault::Partition => {
                world.cut(&self.victims, &self.others);
                world.cut(&self.others, &self.victims);
            }
            Fault::BrokenConnections => each.for_each(|node| world.sever_connections(node)),
            Fault::Congestion => each.for_each(|node| world.congest(node, Some(dice.skewed(400) as usize))),
            Fault::Loss => {
                world.set_weather(Weather { jitter: dice.skewed(300 * MS), loss_percent: dice.skewed(30) })
            }
            Fault::ClockJump => {
                let most = dice.pick(&[SECOND, 600 * SECOND]);
                each.for_each(|node| world.set_clock(node, dice.roll(..2 * most) as i64 - most as i64));
            }
            Fault::Zombie => {
                self.victims = raise_zombie(amnesia, stage)?;
                self.others = stage.cluster.world.others(&self.victims);
            }
        }
        stage.tally.count(self.fault);
        Ok(())
    }

    pub fn undo(self, stage: &mut Stage) -> Checked {
        let (world, mut each) = (&mut stage.cluster.world, self.victims.iter().copied());
        match self.fault {
            Fault::Kill | Fault::PowerCut | Fault::Blackout | Fault::OldDisk | Fault::EmptyDisk => {
                each.try_for_each(|node| world.start(node))?
            }
            Fault::FullDisk => each.try_for_each(|node| world.free_disk(node))?,
            Fault::SlowDisk | Fault::SlowNode => {
                each.for_each(|node| world.set_pace(node, world.plan().pace))
            }
            Fault::Pause => each.for_each(|node| world.resume(node)),
            Fault::OneWayCut => world.reconnect(&self.victims, &self.others),
            Fault::Partition | Fault::Zombie => {
                world.reconnect(&self.victims, &self.others);
                world.reconnect(&self.others, &self.victims);
            }
            Fault::Congestion => each.for_each(|node| world.congest(node, None)),
            Fault::Loss => world.set_weather(Weather::default()),
            Fault::ClockJump if stage.dice.one_in(2) => each.for_each(|node| world.set_clock(node, 0)),
            Fault::ClockJump | Fault::BrokenConnections | Fault::Freeze => {}
        }
        Ok(())
    }
}

/// Clients give up meanwhile, so that no retry lies in a socket for longer than its key is promised to last.
fn freeze(stage: &mut Stage) -> Checked {
    let (cluster, time) = (&mut stage.cluster, stage.dice.roll(60 * SECOND..290 * SECOND));
    cluster.clients.hang_up_all(&mut cluster.world);
    cluster.world.nodes().into_iter().for_each(|node| cluster.world.pause(node));
    cluster.run_for(time)?;
    cluster.world.nodes().into_iter().for_each(|node| cluster.world.resume(node));
    stage.tally.frozen += time;
    Ok(())
}

/// Returns the zombie, a bare majority of voters with it, and its region, which are cut off together.
fn raise_zombie(amnesia: &mut Amnesia, stage: &mut Stage) -> Checked<Vec<NodeId>> {
    let topology = stage.cluster.world.topology().clone();
    let shard = stage.dice.roll(..u64::from(topology.spec().shards)) as ShardId;
    let Some(zombie) = stage.cluster.world.leader_of(shard) else { return Ok(Vec::new()) };
    stage.cluster.world.isolate(&[zombie]);
    stage.cluster.world.pause(zombie);
    let sleep = stage.dice.roll(SECOND..4 * SECOND);
    stage.run_for(sleep)?;

    let (mut voters, cluster) = (topology.group(shard).voters.clone(), &mut stage.cluster);
    let mut side: Vec<_> = cluster.world.region(topology.region_of(zombie));
    side.retain(|node| *node == zombie || !voters.contains(node));
    voters.retain(|&voter| voter != zombie);
    for _ in 0..voters.len() / 2 {
        let voter = voters.swap_remove(stage.dice.roll(..voters.len() as u64) as usize);
        amnesia.strike(voter, stage.dice.one_in(3), cluster);
        cluster.world.start(voter)?;
        side.push(voter);
    }
    cluster.world.isolate(&side);
    cluster.world.reconnect(&side, &side);
    cluster.world.resume(zombie);
    Ok(side)
}
