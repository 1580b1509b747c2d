//! A run in which the leaders run the real controller, with delays so short that ordinary faults set it to work.
//!
//! First leaders are suspected falsely, flap and are cut off, while an operator and a [rival controller](super::rival) change
//! the config too. The cluster must then settle with every leader back, and survive disks from before
//! its votes moved. Last, a leader is gone for good, and promise 10 must hold.

use std::sync::Arc;

use liana_leader::DiskUsage;
use liana_model::cluster::{ClusterSpec, ConfigChanges, Rebalance, Role, Survive, Topology};
use liana_model::format::Formats;
use liana_model::slot::SLOTS;
use liana_model::{NodeId, RegionId};

use super::disk_rollbacks::DiskRollbacks;
use super::operator::Operator;
use super::rival::Rival;
use super::state::Scenario;
use super::{random_faults, reconfiguration, setup};
use crate::clients::Expectations;
use crate::random::Random;
use crate::time::{MS, Micros, SECOND};
use crate::violation::{Checked, Promise, check};
use crate::world::Setup;

/// The controller must have nothing left to do within this time after the faults end, or after a repair is due.
const SETTLED_WITHIN: Micros = 120 * SECOND;
/// After this time, a config that has been offered has been committed, or never will be.
const QUIET: Micros = 6 * SECOND;
/// New sizes or a lost leader can call for a balancing or two. Under steady traffic, more than this many are a swing.
const MAX_BALANCINGS: u32 = 4;

pub fn setup(random: &mut Random) -> Setup {
    let shapes = [
        (3, 2, 1, Survive::Region),
        (4, 2, 1, Survive::Region),
        (3, 3, 2, Survive::Region),
        (1, 5, 1, Survive::Node),
        (2, 4, 1, Survive::Node),
    ];
    setup_among(&shapes, 1, random)
}

/// Each shape has its regions, their leaders and copies, and what it survives. Each region may have a seat besides its followers.
pub fn setup_among(
    shapes: &[(usize, usize, usize, Survive)],
    followers: usize,
    random: &mut Random,
) -> Setup {
    let mut setup = setup::draw(random, |random| {
        let (regions, leaders, copies, survive) = random.pick(shapes);
        // A clone, so that the seeds without seats stay as they were.
        let has_seats = random.clone().fork().one_in(3);
        let spec = ClusterSpec::uniform(regions, leaders, followers + usize::from(has_seats), survive);
        let cell_size = has_seats.then_some(survive.leaders_needed(copies));
        let mut spec = ClusterSpec { shards: 5, copies, cell_size, ..spec };
        spec.nodes
            .iter_mut()
            .for_each(|node| node.seat = node.name.ends_with(&format!("follower-{}", followers + 1)));
        spec.controller.repair_after_seconds = Some(5);
        spec.controller.forget_after_seconds = random.clone().fork().fork().one_in(3).then_some(5);
        spec.controller.balance_after_seconds = random.one_in(2).then_some(5);
        spec
    });
    (setup.spec.format, setup.leader.store.formats) = (Formats::KNOWN.newest, Formats::KNOWN);
    setup.leader.runs_controller = true;
    setup
}

pub fn run(scenario: &mut Scenario) -> Checked {
    run_after(|_| Ok(()), scenario)
}

/// What `first_stage` leaves in force overlaps with the faults.
pub fn run_after(first_stage: fn(&mut Scenario) -> Checked, scenario: &mut Scenario) -> Checked {
    scenario.cluster.boot()?;
    scenario.traffic.load(&mut scenario.cluster);
    scenario.run_without_faults()?;
    scenario.cluster.clients.allow_failures();
    let usage = &invent_sizes(scenario);
    report_sizes(usage, scenario)?;
    let old_disks = DiskRollbacks::new(&scenario.cluster);
    if scenario.random.one_in(2) {
        scenario.rival = Some(Rival::new(scenario.random.fork(), &scenario.cluster));
    }
    if scenario.random.one_in(4) {
        let mut operator = Operator::new(scenario.random.in_range(..), &scenario.cluster);
        operator.random_edits = scenario.random.in_range(1..=3);
        scenario.operator = Some(operator);
    }
    first_stage(scenario)?;
    mislead(scenario)?;
    if scenario.random.one_in(2) {
        random_faults::run(scenario)?;
    }
    scenario.rival = None;
    scenario.cluster.world.stop_capturing();
    scenario.cluster.world.heal()?;
    if scenario.operator.is_some() {
        reconfiguration::finish(scenario)?;
    }
    let followers = scenario.cluster.world.tier(Role::Follower);
    settle(usage, scenario, |config| {
        config.upkeep().away.is_empty()
            && !is_any_relieved(config)
            && !followers.iter().any(|&it| config.is_vacant(it))
    })?;
    reconfiguration::check_members(scenario)?;
    if scenario.random.one_in(2) {
        reconfiguration::restore_regions(old_disks, scenario)?;
        settle(usage, scenario, |config| config.upkeep().away.is_empty())?;
    }
    scenario.check_convergence()?;
    lose_a_leader(usage, scenario)
}

fn is_any_relieved(config: &Topology) -> bool {
    let upkeep = config.upkeep();
    !upkeep.lent.is_empty() || upkeep.slow.iter().any(|it| upkeep.is_slow(it.node))
}

/// Gives the balancing something to do.
fn invent_sizes(Scenario { cluster, random, .. }: &mut Scenario) -> Arc<DiskUsage> {
    let sizes = cluster.world.topology().shards().map(|shard| (shard, random.skewed(1 << 30))).collect();
    Arc::new(DiskUsage { sizes })
}

/// A leader forgets the sizes when it restarts, so this must be repeated, as a server's measurements are. Otherwise a shard's
/// size would depend on where it is, and no placement could last.
fn report_sizes(usage: &Arc<DiskUsage>, Scenario { cluster, .. }: &mut Scenario) -> Checked {
    let mut leaders = cluster.world.tier(Role::Leader);
    leaders.retain(|&leader| cluster.world.store(leader).is_some());
    for leader in leaders {
        _ = cluster.world.run_operator_command(leader, "measures its disk", |workers| {
            workers.iter_mut().for_each(|worker| worker.set_disk_usage(usage.clone()));
            Ok(Ok(()))
        })?;
    }
    Ok(())
}

/// Makes leaders look dead that are not. What this leaves in force overlaps with the faults that follow.
fn mislead(scenario: &mut Scenario) -> Checked {
    let Scenario { cluster, random, .. } = scenario;
    let leader = random.pick(&cluster.world.tier(Role::Leader));
    let outcome = match random.in_range(..4) {
        0 => {
            cluster.world.pause(leader);
            "leaders paused until they were suspected"
        }
        1 => {
            cluster.world.isolate(&[leader]);
            "leaders cut off until they were suspected"
        }
        2 => {
            let region = cluster.world.region(cluster.world.topology().region_of(leader));
            cluster.world.isolate(&region);
            "regions cut off until they were suspected"
        }
        _ => {
            flap(leader, scenario)?;
            "flapping leaders"
        }
    };
    scenario.totals.count_outcome(outcome);
    let time = scenario.random.in_range(5 * SECOND..13 * SECOND);
    scenario.run_for(time)
}

fn flap(leader: NodeId, scenario: &mut Scenario) -> Checked {
    for _ in 0..3 {
        scenario.cluster.world.kill(leader);
        let (down, up) = (scenario.random.in_range(..8 * SECOND), scenario.random.skewed(12 * SECOND));
        scenario.run_for(down)?;
        scenario.cluster.world.start(leader)?;
        scenario.run_for(up)?;
    }
    Ok(())
}

/// Runs until the config has been `is_done`, with nothing left to move, for a while.
///
/// Slots are handed over at a fixed pace, at which all of a region's take longer than [`SETTLED_WITHIN`]. So a config may
/// come later if it does nothing else, and leaves fewer slots to hand over.
fn settle(usage: &Arc<DiskUsage>, scenario: &mut Scenario, is_done: impl Fn(&Topology) -> bool) -> Checked {
    report_sizes(usage, scenario)?;
    let began = scenario.cluster.world.now();
    let (mut earlier, mut quiet_since) = (scenario.cluster.world.topology().clone(), began);
    let mut balancings = 0;
    loop {
        let (config, now) = (scenario.cluster.world.topology().clone(), scenario.cluster.world.now());
        let is_at_rest = is_done(&config) && !config.is_changing();
        if config.epoch() != earlier.epoch() || !is_at_rest {
            quiet_since = now;
            check!(
                now + QUIET <= began + SETTLED_WITHIN
                    || (is_at_rest && only_hands_over_slots(earlier.changes(), config.changes())),
                Promise::Repair,
                "the cluster config has not come to rest: {:?}",
                config.changes()
            );
        }
        balancings += u32::from(config.upkeep().loads != earlier.upkeep().loads);
        check!(balancings <= MAX_BALANCINGS, Promise::Repair, "the shards swing: {:?}", config.changes());
        check_survive(&config)?;
        if now >= quiet_since + QUIET {
            let left = slots_to_hand_over(config.changes());
            check!(left == 0, Promise::Repair, "{left} slots are stuck in {:?}", config.changes().slots);
            return Ok(());
        }
        earlier = config;
        scenario.run_for(250 * MS)?;
    }
}

fn only_hands_over_slots(before: &ConfigChanges, after: &ConfigChanges) -> bool {
    *after == ConfigChanges { epoch: before.epoch + 1, slots: after.slots.clone(), ..before.clone() }
        && slots_to_hand_over(after) < slots_to_hand_over(before)
}

fn slots_to_hand_over(changes: &ConfigChanges) -> usize {
    let runs = changes.slots.iter().flat_map(|runs| {
        let ends = runs.iter().skip(1).map(|run| usize::from(run.0)).chain([SLOTS]);
        runs.iter().zip(ends)
    });
    runs.filter(|((_, owner, heir), _)| owner != heir).map(|(run, end)| end - usize::from(run.0)).sum()
}

pub(super) fn check_survive(config: &Topology) -> Checked {
    for shard in config.shards() {
        let voters = &config.group(shard).voters;
        let count =
            |region: RegionId| voters.iter().filter(|&&voter| config.region_of(voter) == region).count();
        // Only an absent replica's vote lapses, and it comes back in steps once that has returned.
        let may_have_lapsed = config.is_changing()
            || config.group(shard).replicas().any(|it| config.is_muted(it) || config.upkeep().is_away(it));
        let has_lapsed_votes = config.spec().controller.forget_after().is_some()
            && may_have_lapsed
            && ![3, 5].contains(&voters.len());
        let holds = match config.spec().survive {
            // Such a shard has had its fault, and must still commit on two disks, or in two regions.
            Survive::Region if has_lapsed_votes => {
                config.present_regions().all(|(region, _)| 2 * count(region) <= voters.len())
            }
            Survive::Node if has_lapsed_votes => voters.len() == 2 && count(config.home(shard)) > 0,
            Survive::Region => config.present_regions().all(|(region, _)| 2 * count(region) < voters.len()),
            _ => 2 * count(config.home(shard)) > voters.len(),
        };
        check!(
            holds,
            Promise::Repair,
            "the voters {voters:?} of shard {shard} do not survive what they should"
        );
    }
    Ok(())
}

/// Promise 10: the checks that follow must hold with no operator.
fn cut_power_beside(forgotten: NodeId, scenario: &mut Scenario) -> Checked {
    let world = &mut scenario.cluster.world;
    let mut others = world.others(&[forgotten]);
    others.retain(|&node| !world.topology().is_removed(node));
    others.iter().for_each(|&node| world.cut_power(node));
    others.iter().try_for_each(|&node| world.start(node))?;
    scenario.totals.count_outcome("power cuts beside a forgotten leader");
    scenario.run_for(15 * SECOND)
}

fn lose_a_leader(usage: &Arc<DiskUsage>, scenario: &mut Scenario) -> Checked {
    let before = scenario.cluster.world.topology().clone();
    let lost = scenario.random.pick(&scenario.cluster.world.tier(Role::Leader));
    let in_region = |node: &NodeId| before.distance(*node, lost) == 0;
    let leaders = before.staying_leaders().iter().filter(|node| in_region(node)).count();
    let has_spare = |shard| before.group(shard).replicas().filter(in_region).count() < leaders;
    scenario.cluster.clients.allow_failures();
    scenario.cluster.world.destroy(lost);
    settle(usage, scenario, |config| {
        let is_rebuilt = |shard| !has_spare(shard) || !config.group(shard).has(lost);
        config.upkeep().absence(lost).is_some_and(|it| it.is_overdue)
            && config.shards().all(is_rebuilt)
            && config.is_forgotten(lost) == config.spec().controller.forget_after().is_some()
    })?;
    if scenario.cluster.world.topology().is_forgotten(lost) {
        cut_power_beside(lost, scenario)?;
    }
    let config = scenario.cluster.world.topology().clone();
    for shard in config.shards() {
        let (group, count) = (config.group(shard), before.group(shard).replicas().count());
        let votes_needlessly = group.rank(lost).is_some() && !group.learners.is_empty();
        check!(
            group.replicas().count() == count && !votes_needlessly,
            Promise::Repair,
            "shard {shard} is left with {group:?}"
        );
    }
    scenario.totals.count_outcome("leaders replaced by the controller");
    scenario.totals.config_changes += config.epoch();
    // The power cut lasts long enough for a new balancing to begin. It must not disturb the clients, and must end.
    let is_balancing = config.is_changing() && config.upkeep().rebalance != Rebalance::No;
    if !is_balancing {
        reconfiguration::check_members(scenario)?;
    }
    let (reads, writable) = (Some(Promise::Answers), config.shards().collect());
    scenario.cluster.clients.expect(Expectations {
        reads,
        writable,
        converged: true,
        ..Expectations::default()
    });
    scenario.run_for(SECOND)?;
    scenario.read_everything()?;
    if is_balancing {
        settle(usage, scenario, |_| true)?;
        reconfiguration::check_members(scenario)?;
    }
    scenario.cluster.audit()
}
