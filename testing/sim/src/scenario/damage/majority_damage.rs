//! A trial with more damage than promise 1 (durability) covers: a majority of some shard's voters lose data at once.

use std::collections::BTreeMap;

use liana_model::cluster::Role;
use liana_model::{NodeId, RegionId, ShardId};
use liana_store::Members;
use liana_store::engine::MemoryEngine;

use super::disk_damage::{DiskDamage, draw_block_in};
use super::loss_checks::{
    await_lost_shards, check_best_copies, check_cursors_came_first, check_forks, check_refusals,
    check_writes_to_forks, find_absent_replicas, find_cursors, find_survivors,
};
use super::repair::scrub_all;
use crate::scenario::operator::Operator;
use crate::scenario::random_faults;
use crate::scenario::state::Scenario;
use crate::time::SECOND;
use crate::violation::Checked;

/// The state in which the damage has left the cluster.
pub struct Aftermath {
    /// The shards that `liana status` names as lost.
    pub lost: Vec<ShardId>,
    /// The nodes that have been cut off since before the damage.
    pub away: Vec<NodeId>,
    /// Whether voters with old disks have forked a shard, with nothing left to show it.
    pub is_undetectable: bool,
}

/// Backs up the leaders, lets writes go on, damages a majority of one shard's voters, and checks what the
/// cluster makes of that.
pub fn inject(scenario: &mut Scenario) -> Checked<Aftermath> {
    let leaders = scenario.cluster.world.tier(Role::Leader);
    let backups: BTreeMap<_, _> =
        leaders.iter().map(|&node| (node, scenario.cluster.world.back_up(node))).collect();
    let mut hears_cursors = true;
    let lost_period = scenario.random.in_range(SECOND..3 * SECOND);
    scenario.run_for(lost_period)?;
    scenario.read_everything()?;
    scenario.traffic.retries_paused = true;
    scenario.cluster.clients.allow_failures();

    let moving_shard = if scenario.random.one_in(6) { begin_moves(scenario)? } else { None };
    let any_shard = scenario.random.pick(&scenario.cluster.world.topology().shards().collect::<Vec<_>>());
    let shard = moving_shard.unwrap_or(any_shard);
    let damages = draw_damages(shard, scenario);
    let mut away = cut_off_some(&damages, scenario)?;
    // Old disks otherwise never fork while a leader that has seen more is away.
    if !away.is_empty() && scenario.operator.is_none() && scenario.random.one_in(2) {
        scenario.cluster.world.waive_outsiders();
        hears_cursors = false;
    }
    let absent = find_absent_replicas(&scenario.cluster);
    apply_damage(shard, &damages, &backups, scenario)?;
    if scenario.random.one_in(3) {
        restart_followers(&away, scenario)?;
    }
    let survivors = find_survivors(&scenario.cluster, &absent);
    // To read a damaged disk here would find its damage early.
    let mut witnesses = scenario.cluster.world.topology().staying_leaders().to_vec();
    witnesses.retain(|node| hears_cursors && !damages.contains_key(node));
    let cursors = find_cursors(&witnesses, &scenario.cluster);
    if away.is_empty() && scenario.random.one_in(3) {
        random_faults::run_with(random_faults::NON_DESTRUCTIVE_FAULTS, scenario)?;
    }
    heal_except(&away, scenario)?;
    // Voters with old disks elect no primary while one of them is cut off, so their loss may show only after the heal.
    if !away.is_empty() && damages.values().any(|&it| it == DiskDamage::OldDisk) {
        let lost = await_lost_shards(&away, scenario)?;
        check_forks(&lost, &survivors, &away, scenario)?;
        check_refusals(&lost, &away, scenario)?;
        away.clear();
        heal_except(&away, scenario)?;
    }
    let lost = await_lost_shards(&away, scenario)?;
    check_cursors_came_first(&cursors, &scenario.cluster)?;
    let is_undetectable = check_forks(&lost, &survivors, &away, scenario)?;
    if is_undetectable {
        check_writes_to_forks(&lost, scenario)?;
    } else {
        check_refusals(&lost, &away, scenario)?;
        check_best_copies(&lost, &survivors, &scenario.cluster)?;
    }
    scenario.cluster.world.require_outsiders();
    Ok(Aftermath { lost, away, is_undetectable })
}

/// Starts an operator who changes the cluster config. Returns a shard once it is moving, if any shard moves.
fn begin_moves(scenario: &mut Scenario) -> Checked<Option<ShardId>> {
    let mut operator = Operator::new(scenario.random.in_range(..), &scenario.cluster);
    operator.random_edits = scenario.random.in_range(1..=3);
    scenario.operator = Some(operator);
    for _ in 0..100 {
        let time = scenario.random.in_range(..SECOND);
        scenario.run_for(time)?;
        if let Some(shard) = scenario.cluster.world.topology().moving().next() {
            return Ok(Some(shard));
        }
    }
    Ok(None)
}

/// Draws damage for at least a majority of the shard's voters, and sometimes for learners too.
fn draw_damages(shard: ShardId, scenario: &mut Scenario) -> BTreeMap<NodeId, DiskDamage> {
    use DiskDamage::*;
    let world = &scenario.cluster.world;
    let random = &mut scenario.random;
    let primary = world.primary_of(shard).and_then(|node| world.store(node)?.replica(shard));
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
    let kinds = random.pick(if scenario.operator.is_some() { &mixes[2..] } else { mixes });
    if !kinds.contains(&OldDisk) || random.one_in(8) {
        for _ in 0..random.in_range(..=victims.len() as u64 / 2) {
            victims.swap_remove(random.in_range(..victims.len() as u64) as usize);
        }
    }
    victims.extend(group.learners.iter().filter(|_| random.one_in(4)));
    victims.into_iter().map(|node| (node, random.pick(kinds))).collect()
}

/// Sometimes cuts off a node or a region before the damage, so that the copies differ. Returns the nodes that
/// are to stay cut off.
fn cut_off_some(damages: &BTreeMap<NodeId, DiskDamage>, scenario: &mut Scenario) -> Checked<Vec<NodeId>> {
    let world = &mut scenario.cluster.world;
    let random = &mut scenario.random;
    let mut nodes = match random.in_range(..4) {
        0 => vec![random.pick(&world.nodes())],
        1 => world.region(random.in_range(..world.topology().regions().len() as u64) as RegionId),
        _ => return Ok(Vec::new()),
    };
    world.isolate(&nodes);
    scenario.traffic.surge(&scenario.cluster);
    let time = scenario.random.skewed(4 * SECOND);
    scenario.run_for(time)?;
    let may_stay = !damages.keys().any(|node| nodes.contains(node));
    if !may_stay || scenario.random.one_in(3) {
        nodes.clear();
    }
    Ok(nodes)
}

fn apply_damage(
    shard: ShardId,
    damages: &BTreeMap<NodeId, DiskDamage>,
    backups: &BTreeMap<NodeId, MemoryEngine>,
    scenario: &mut Scenario,
) -> Checked {
    let world = &mut scenario.cluster.world;
    let random = &mut scenario.random;
    for (&node, &disk_damage) in damages {
        scenario.totals.count(disk_damage);
        if disk_damage != DiskDamage::BadBlock {
            disk_damage.inject(
                node,
                backups.get(&node).unwrap_or(&MemoryEngine::default()),
                world,
                random,
            )?;
            continue;
        }
        for _ in 0..random.pick(&[1, 1, 3]) {
            if let Some(block) = draw_block_in(shard, node, world, random) {
                world.damage(node, block);
            }
        }
        if !random.one_in(4) {
            world.scrub(node);
        }
    }
    for shard in world.topology().shards() {
        let voters = &world.topology().group(shard).voters;
        let damages: Vec<_> = voters.iter().filter_map(|voter| damages.get(voter)).collect();
        if 2 * damages.len() > voters.len() && damages.contains(&&DiskDamage::OldDisk) {
            scenario.cluster.model.data_loss.may_fork.insert(shard);
        }
    }
    Ok(())
}

/// Makes the followers forget what they have seen, so that only the disks can show what was lost.
fn restart_followers(except: &[NodeId], scenario: &mut Scenario) -> Checked {
    let world = &mut scenario.cluster.world;
    for follower in world.tier(Role::Follower).into_iter().filter(|node| !except.contains(node)) {
        world.cut_power(follower);
        world.start(follower)?;
    }
    Ok(())
}

/// Scrubs every disk, and ends every fault except the isolation of the nodes in `away`.
pub fn heal_except(away: &[NodeId], scenario: &mut Scenario) -> Checked {
    scrub_all(&mut scenario.cluster);
    scenario.cluster.world.heal_apart_from(away)
}
