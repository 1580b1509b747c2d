//! Damage beyond promise 1: a majority of some shard's voters lose data at once.

use std::collections::BTreeMap;

use liana_model::cluster::Role;
use liana_model::{NodeId, RegionId, ShardId};
use liana_store::Members;
use liana_store::engine::MemoryEngine;

use super::injury::{Injury, draw_block_in};
use super::repair::scrub_all;
use super::verdict::{await_verdicts, check_best_copies, check_forks, check_refusals, find_survivors};
use crate::scenario::operator::Operator;
use crate::scenario::stage::Stage;
use crate::scenario::storm;
use crate::time::SECOND;
use crate::violation::Checked;

pub struct Aftermath {
    pub lost: Vec<ShardId>,
    /// The nodes that have been cut off since before the disaster.
    pub away: Vec<NodeId>,
    /// Voters with old disks have forked a shard, and nothing that survives shows it.
    pub is_undetectable: bool,
}

pub fn strike(stage: &mut Stage) -> Checked<Aftermath> {
    let leaders = stage.cluster.world.tier(Role::Leader);
    let backups: BTreeMap<_, _> =
        leaders.iter().map(|&node| (node, stage.cluster.world.back_up(node))).collect();
    let lost_period = stage.dice.roll(SECOND..3 * SECOND);
    stage.run_for(lost_period)?;
    stage.read_everything()?;
    stage.traffic.forgets_keys = true;
    stage.cluster.clients.excuse();

    let shard = if stage.dice.one_in(6) { begin_moves(stage)? } else { None };
    let shard =
        shard.unwrap_or(stage.dice.pick(&stage.cluster.world.topology().shards().collect::<Vec<_>>()));
    let injuries = draw_injuries(shard, stage);
    let away = cut_off_some(&injuries, stage)?;
    injure(shard, &injuries, &backups, stage)?;
    if stage.dice.one_in(3) {
        restart_followers(&away, stage)?;
    }
    let survivors = find_survivors(&stage.cluster);
    if away.is_empty() && stage.dice.one_in(3) {
        storm::rage_with(storm::HARMLESS_FAULTS, stage)?;
    }
    heal_except(&away, stage)?;
    let lost = await_verdicts(&away, stage)?;
    let is_undetectable = check_forks(&lost, &survivors, stage)?;
    if !is_undetectable {
        check_refusals(&lost, &away, stage)?;
        check_best_copies(&lost, &survivors, &stage.cluster)?;
    }
    Ok(Aftermath { lost, away, is_undetectable })
}

/// Sets an operator to changing the cluster's shape. Returns a shard that is then on the move.
fn begin_moves(stage: &mut Stage) -> Checked<Option<ShardId>> {
    let mut operator = Operator::new(stage.dice.roll(..), &stage.cluster);
    operator.whims = stage.dice.roll(1..=3);
    stage.operator = Some(operator);
    for _ in 0..100 {
        let time = stage.dice.roll(..SECOND);
        stage.run_for(time)?;
        if let Some(shard) = stage.cluster.world.topology().moving().next() {
            return Ok(Some(shard));
        }
    }
    Ok(None)
}

/// Injures a majority of the shard's voters or more, and sometimes a learner too.
fn draw_injuries(shard: ShardId, stage: &mut Stage) -> BTreeMap<NodeId, Injury> {
    use Injury::*;
    let (world, dice) = (&stage.cluster.world, &mut stage.dice);
    let primary = world.leader_of(shard).and_then(|node| world.store(node)?.replica(shard));
    let group = primary.map_or(Members::first(world.topology().group(shard)), |it| it.members().clone());
    let mut victims = group.voters.clone();
    let mixes: &[&[_]] = &[
        &[OldDisk],
        &[OldDisk, OldDisk, OldDisk, BadBlock, EmptyDisk, LostWrites],
        &[BadBlock],
        &[BadBlock, LostManifest],
        &[EmptyDisk, LostWrites],
        &[BadBlock, LostWrites, LostManifest, EmptyDisk],
    ];
    // While the voters change, the scenario cannot tell which old disks would allow a fork.
    let kinds = dice.pick(if stage.operator.is_some() { &mixes[2..] } else { mixes });
    if !kinds.contains(&OldDisk) || dice.one_in(8) {
        for _ in 0..dice.roll(..=victims.len() as u64 / 2) {
            victims.swap_remove(dice.roll(..victims.len() as u64) as usize);
        }
    }
    victims.extend(group.learners.iter().filter(|_| dice.one_in(4)));
    victims.into_iter().map(|node| (node, dice.pick(kinds))).collect()
}

/// Sometimes cuts off a node or a region first, so that the copies differ. Returns the nodes that will stay away.
fn cut_off_some(injuries: &BTreeMap<NodeId, Injury>, stage: &mut Stage) -> Checked<Vec<NodeId>> {
    let (world, dice) = (&mut stage.cluster.world, &mut stage.dice);
    let mut nodes = match dice.roll(..4) {
        0 => vec![dice.pick(&world.nodes())],
        1 => world.region(dice.roll(..world.topology().regions().len() as u64) as RegionId),
        _ => return Ok(Vec::new()),
    };
    world.isolate(&nodes);
    stage.traffic.surge(&stage.cluster);
    let time = stage.dice.skewed(4 * SECOND);
    stage.run_for(time)?;
    // Voters with old disks elect nobody while one is away, and so the loss would not come to light.
    let may_stay = !injuries.iter().any(|(node, &injury)| nodes.contains(node) || injury == Injury::OldDisk);
    if !may_stay || stage.dice.one_in(3) {
        nodes.clear();
    }
    Ok(nodes)
}

fn injure(
    shard: ShardId,
    injuries: &BTreeMap<NodeId, Injury>,
    backups: &BTreeMap<NodeId, MemoryEngine>,
    stage: &mut Stage,
) -> Checked {
    let (world, dice) = (&mut stage.cluster.world, &mut stage.dice);
    for (&node, &injury) in injuries {
        stage.tally.count(injury);
        if injury != Injury::BadBlock {
            injury.strike(node, backups.get(&node).unwrap_or(&MemoryEngine::default()), world, dice)?;
            continue;
        }
        for _ in 0..dice.pick(&[1, 1, 3]) {
            draw_block_in(shard, node, world, dice).into_iter().for_each(|block| world.damage(node, block));
        }
        if !dice.one_in(4) {
            world.scrub(node);
        }
    }
    for shard in world.topology().shards() {
        let voters = &world.topology().group(shard).voters;
        let injuries: Vec<_> = voters.iter().filter_map(|voter| injuries.get(voter)).collect();
        if 2 * injuries.len() > voters.len() && injuries.contains(&&Injury::OldDisk) {
            stage.cluster.model.losses.may_fork.insert(shard);
        }
    }
    Ok(())
}

/// Leaves only the disks to show what was lost.
fn restart_followers(except: &[NodeId], stage: &mut Stage) -> Checked {
    let world = &mut stage.cluster.world;
    for follower in world.tier(Role::Follower).into_iter().filter(|node| !except.contains(node)) {
        world.cut_power(follower);
        world.start(follower)?;
    }
    Ok(())
}

pub fn heal_except(away: &[NodeId], stage: &mut Stage) -> Checked {
    scrub_all(&mut stage.cluster);
    stage.cluster.world.heal_apart_from(away)
}
