//! Faults upon faults. Nothing need succeed in a storm, but no answer may be wrong or late.

use std::collections::{BTreeMap, BTreeSet};

use liana_graph::cluster::Role;
use liana_graph::{NodeId, RegionId, ShardId};
use liana_store::disk::MemoryEngine;
use liana_wire::peer::Health;

use super::run::Run;
use crate::world::{Pace, Weather};
use crate::{Checked, MS, Micros, SECOND};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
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
    Loss,
    ClockJump,
}

const FAULTS: [Fault; 18] = {
    use Fault::*;
    [
        Kill,
        PowerCut,
        Blackout,
        OldDisk,
        OldDisk,
        EmptyDisk,
        FullDisk,
        SlowDisk,
        SlowNode,
        Pause,
        Freeze,
        Partition,
        Partition,
        Partition,
        OneWayCut,
        BrokenConnections,
        Loss,
        ClockJump,
    ]
};

/// Each storm has only some of the faults, so that each mix of a few gets a good trial.
pub struct Storm {
    faults: Vec<Fault>,
    backups: BTreeMap<NodeId, MemoryEngine>,
    /// The nodes whose disks were swapped, and which have not caught up since.
    forgetful: BTreeSet<NodeId>,
    /// What to undo, and when.
    endings: Vec<(Micros, Fault, Vec<NodeId>, Vec<NodeId>)>,
}

impl Storm {
    pub fn rage(run: &mut Run) -> Checked {
        let faults = (0..run.dice.roll(2..=8)).map(|_| run.dice.pick(&FAULTS)).collect();
        let leaders = run.cluster.world.tier(Role::Leader).into_iter();
        let backups = leaders.map(|node| (node, run.cluster.world.back_up(node))).collect();
        let mut storm = Storm { faults, backups, forgetful: BTreeSet::new(), endings: Vec::new() };
        let gap = run.dice.pick(&[SECOND, 3 * SECOND, 6 * SECOND]);
        run.cluster.clients.excuse();
        for _ in 0..run.dice.roll(3..=16) {
            storm.strike(run)?;
            let lull = run.dice.skewed(gap);
            storm.wait(lull, run)?;
        }
        Ok(())
    }

    fn wait(&mut self, time: Micros, run: &mut Run) -> Checked {
        let end = run.cluster.world.now() + time;
        self.endings.sort_by_key(|ending| std::cmp::Reverse(ending.0));
        while let Some((at, fault, victims, others)) = self.endings.pop_if(|ending| ending.0 <= end) {
            run.run_for(at.saturating_sub(run.cluster.world.now()))?;
            undo(fault, &victims, &others, run)?;
        }
        run.run_for(end - run.cluster.world.now())
    }

    fn strike(&mut self, run: &mut Run) -> Checked {
        let fault = run.dice.pick(&self.faults);
        let everyone = matches!(fault, Fault::Blackout | Fault::Freeze);
        let victims = if everyone { run.cluster.world.nodes() } else { victims(run) };
        let mut others = run.cluster.world.others(&victims);
        if run.dice.one_in(4) {
            others.retain(|_| run.dice.one_in(2));
        }
        let (victims, others) = if fault == Fault::OneWayCut && run.dice.one_in(2) {
            (others, victims)
        } else {
            (victims, others)
        };
        run.count(fault);
        let (world, dice) = (&mut run.cluster.world, &mut run.dice);
        match fault {
            Fault::Freeze => return freeze(run),
            Fault::OneWayCut => world.cut(&victims, &others),
            Fault::Partition => {
                world.cut(&victims, &others);
                world.cut(&others, &victims);
            }
            Fault::Loss => {
                world.set_weather(Weather { jitter: dice.skewed(300 * MS), loss_percent: dice.skewed(30) })
            }
            _ => victims.iter().for_each(|&node| self.strike_node(fault, node, run)),
        }
        self.endings.push((run.cluster.world.now() + run.dice.skewed(12 * SECOND), fault, victims, others));
        Ok(())
    }

    fn strike_node(&mut self, fault: Fault, node: NodeId, run: &mut Run) {
        let may_forget = matches!(fault, Fault::OldDisk | Fault::EmptyDisk) && self.may_forget(node, run);
        let (world, dice) = (&mut run.cluster.world, &mut run.dice);
        let usual = world.plan().pace;
        match fault {
            Fault::Kill => world.kill(node),
            Fault::OldDisk if may_forget => {
                let old = self.backups.insert(node, world.back_up(node));
                world.swap_disk(node, old.expect("every leader has a backup"));
            }
            Fault::EmptyDisk if may_forget => world.swap_disk(node, MemoryEngine::default()),
            Fault::PowerCut | Fault::Blackout | Fault::OldDisk | Fault::EmptyDisk => world.cut_power(node),
            Fault::FullDisk => world.fill_disk(node),
            Fault::SlowDisk => world.set_pace(
                node,
                Pace { sync: dice.skewed(2 * SECOND), read: dice.skewed(2 * SECOND), ..usual },
            ),
            Fault::SlowNode => world.set_pace(node, Pace { turn: 10 * MS + dice.skewed(400 * MS), ..usual }),
            Fault::Pause => world.pause(node),
            Fault::BrokenConnections => world.sever_connections(node),
            Fault::ClockJump => {
                let most = dice.pick(&[SECOND, 600 * SECOND]);
                world.set_clock(node, dice.roll(..2 * most) as i64 - most as i64);
            }
            Fault::Freeze | Fault::Partition | Fault::OneWayCut | Fault::Loss => {
                unreachable!("it has no one victim")
            }
        }
    }

    /// Only a minority of each shard's voters may have forgotten anything. Counts the node among them if so.
    fn may_forget(&mut self, node: NodeId, run: &Run) -> bool {
        let (cluster, topology) = (&run.cluster, run.cluster.world.topology());
        self.forgetful.retain(|&node| {
            let held = |&shard: &ShardId| topology.group(shard).rank(node).is_some();
            topology.shards().filter(held).any(|shard| cluster.health(node, shard) <= Some(Health::InDoubt))
        });
        let safe = topology.shards().all(|shard| {
            let voters = &topology.group(shard).voters;
            2 * voters.iter().filter(|&&voter| voter == node || self.forgetful.contains(&voter)).count()
                < voters.len()
        });
        let may = safe && self.backups.contains_key(&node);
        self.forgetful.extend(may.then_some(node));
        may
    }
}

fn victims(run: &mut Run) -> Vec<NodeId> {
    let (world, dice) = (&run.cluster.world, &mut run.dice);
    let shard = dice.roll(..u64::from(world.topology().spec().shards)) as ShardId;
    match dice.roll(..8) {
        0 => vec![dice.pick(&world.tier(Role::Follower))],
        1 => world.nodes().into_iter().filter(|_| dice.one_in(3)).collect(),
        2..=3 => world.region(dice.roll(..world.topology().regions().len() as u64) as RegionId),
        4..=5 => world.leader_of(shard).into_iter().collect(),
        _ => vec![dice.pick(&world.tier(Role::Leader))],
    }
}

fn undo(fault: Fault, victims: &[NodeId], others: &[NodeId], run: &mut Run) -> Checked {
    let world = &mut run.cluster.world;
    let mut each = victims.iter().copied();
    match fault {
        Fault::Kill | Fault::PowerCut | Fault::Blackout | Fault::OldDisk | Fault::EmptyDisk => {
            return each.try_for_each(|node| world.start(node));
        }
        Fault::FullDisk => return each.try_for_each(|node| world.free_disk(node)),
        Fault::SlowDisk | Fault::SlowNode => each.for_each(|node| world.set_pace(node, world.plan().pace)),
        Fault::Pause => each.for_each(|node| world.resume(node)),
        Fault::OneWayCut => world.mend(victims, others),
        Fault::Partition => {
            world.mend(victims, others);
            world.mend(others, victims);
        }
        Fault::Loss => world.set_weather(Weather::default()),
        Fault::ClockJump if run.dice.one_in(2) => each.for_each(|node| world.set_clock(node, 0)),
        Fault::ClockJump | Fault::BrokenConnections | Fault::Freeze => {}
    }
    Ok(())
}

/// Clients give up meanwhile, so that no retry lies in a socket for longer than its key is promised to last.
fn freeze(run: &mut Run) -> Checked {
    let cluster = &mut run.cluster;
    cluster.clients.hang_up_all(&mut cluster.world);
    cluster.world.nodes().into_iter().for_each(|node| cluster.world.pause(node));
    let time = run.dice.roll(60 * SECOND..290 * SECOND);
    run.tally.frozen += time;
    cluster.run_for(time)?;
    cluster.world.nodes().into_iter().for_each(|node| cluster.world.resume(node));
    Ok(())
}
