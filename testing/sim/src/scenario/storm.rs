//! Faults upon faults. Nothing need succeed in a storm, but no answer may be wrong or late.

use liana_model::cluster::Role;
use liana_model::{NodeId, RegionId, ShardId};
use liana_protocol::peer::Health;
use liana_store::engine::CopyPrefix;

use super::amnesia::Amnesia;
use super::faults::Fault::{self, *};
use super::faults::Strike;
use super::stage::Stage;
use crate::cluster::Cluster;
use crate::time::{MS, Micros, SECOND};
use crate::violation::Checked;

/// The faults that take nothing from a disk, which may therefore be mixed freely with damage.
#[rustfmt::skip]
pub const HARMLESS_FAULTS: &[Fault] = &[
    Kill, PowerCut, PowerCut, Blackout, FullDisk, SlowDisk, SlowNode, Pause, Partition, Partition, OneWayCut,
    BrokenConnections, Congestion, Loss, ClockJump,
];

#[rustfmt::skip]
const FAULTS: &[Fault] = &[
    Kill, PowerCut, Blackout, OldDisk, OldDisk, EmptyDisk, FullDisk, SlowDisk, SlowNode, Pause, Freeze,
    Partition, Partition, Partition, OneWayCut, BrokenConnections, Congestion, Loss, ClockJump, Zombie,
];
/// How long an ambush waits for something to happen, and how often it looks.
const AMBUSH: Micros = 2 * SECOND;
const GLANCE: Micros = 10 * MS;

struct Storm {
    amnesia: Amnesia,
    /// What to undo, and when; the last is the soonest.
    endings: Vec<(Micros, Strike)>,
}

pub fn rage(stage: &mut Stage) -> Checked {
    rage_with(FAULTS, stage)
}

/// Each storm has only some of the faults, so that each mix of a few gets a good trial.
pub fn rage_with(faults: &[Fault], stage: &mut Stage) -> Checked {
    let faults: Vec<_> = (0..stage.dice.roll(2..=8)).map(|_| stage.dice.pick(faults)).collect();
    let mut storm = Storm { amnesia: Amnesia::new(&stage.cluster), endings: Vec::new() };
    let (gap, length) = (stage.dice.pick(&[1, 3, 6]) * SECOND, stage.dice.pick(&[2, 12, 12]) * SECOND);
    stage.cluster.clients.excuse();
    for _ in 0..stage.dice.roll(3..=14) {
        let fault = stage.dice.pick(&faults);
        let caught = if stage.dice.one_in(3) { storm.ambush(stage)? } else { None };
        let mut strike = aim(fault, caught, stage);
        stage.traffic.surge(&stage.cluster);
        strike.make(&mut storm.amnesia, stage)?;
        storm.endings.push((stage.cluster.world.now() + stage.dice.skewed(length), strike));
        storm.endings.sort_by_key(|ending| std::cmp::Reverse(ending.0));
        let lull = stage.dice.skewed(gap);
        storm.wait(lull, stage)?;
    }
    Ok(())
}

impl Storm {
    fn wait(&mut self, time: Micros, stage: &mut Stage) -> Checked {
        let end = stage.cluster.world.now() + time;
        while let Some((at, strike)) = self.endings.pop_if(|ending| ending.0 <= end) {
            stage.run_for(at.saturating_sub(stage.cluster.world.now()))?;
            strike.undo(stage)?;
        }
        stage.run_for(end - stage.cluster.world.now())
    }

    /// Waits for a node to win or lose a shard, finish recovering or install a snapshot, and returns it.
    /// Such moments are the most delicate, and too brief to be hit by chance.
    fn ambush(&mut self, stage: &mut Stage) -> Checked<Option<NodeId>> {
        let leaders = stage.cluster.world.tier(Role::Leader);
        let before: Vec<_> = leaders.iter().map(|&node| standing(node, &stage.cluster)).collect();
        for _ in 0..AMBUSH / GLANCE {
            self.wait(GLANCE, stage)?;
            let changed = leaders
                .iter()
                .zip(&before)
                .find(|(node, before)| standing(**node, &stage.cluster) != **before);
            if let Some((&node, _)) = changed {
                return Ok(Some(node));
            }
        }
        Ok(None)
    }
}

fn standing(node: NodeId, cluster: &Cluster) -> Vec<(bool, bool, CopyPrefix)> {
    let (replicas, now) = (
        cluster.world.store(node).into_iter().flat_map(|store| store.replicas()),
        cluster.world.clocks(node),
    );
    replicas
        .map(|replica| (replica.is_primary(), replica.health(now) == Health::Recovering, replica.prefix()))
        .collect()
}

fn aim(fault: Fault, caught: Option<NodeId>, stage: &mut Stage) -> Strike {
    let (world, dice) = (&stage.cluster.world, &mut stage.dice);
    let victims = match (dice.roll(..8), caught) {
        _ if matches!(fault, Blackout | Freeze) => world.nodes(),
        (2.., Some(node)) => vec![node],
        (0, _) => vec![dice.pick(&world.tier(Role::Follower))],
        (1, _) => world.nodes().into_iter().filter(|_| dice.one_in(3)).collect(),
        (2..=3, _) => world.region(dice.roll(..world.topology().regions().len() as u64) as RegionId),
        (4..=5, _) => world
            .leader_of(dice.roll(..world.topology().shards().len() as u64) as ShardId)
            .into_iter()
            .collect(),
        _ => vec![dice.pick(&world.tier(Role::Leader))],
    };
    let mut others = world.others(&victims);
    if dice.one_in(4) {
        others.retain(|_| dice.one_in(2));
    }
    match fault == OneWayCut && dice.one_in(2) {
        true => Strike { fault, victims: others, others: victims },
        false => Strike { fault, victims, others },
    }
}
