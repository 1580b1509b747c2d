//! A run of `liana-sim --fleet`, in which the controller alone carries out a change in five regions with two copies each.
//!
//! Leaders die, pause or are cut off at some step of the change, and some return at a later one. The config must then come to rest, although the others
//! stay away, and every shard that can have its voters and copies must have them. The same must hold once all have returned.

use std::collections::BTreeSet;

use liana_model::cluster::{ClusterSpec, Edit, Members, Role, Survive, Topology};
use liana_model::format::Formats;
use liana_model::{NodeId, RegionId, ShardId};

use super::operator::add_node;
use super::stages::Stage;
use super::state::Scenario;
use super::{reconfiguration, upkeep};
use crate::random::Random;
use crate::time::{MS, Micros, SECOND};
use crate::violation::{Checked, Promise, check, violated};
use crate::world::{Proofs, Setup, World};

const REGIONS: RegionId = 5;
/// Longer than any of the controller's delays here, and than a leader needs to be back.
const QUIET: Micros = 15 * SECOND;
const AT_REST_WITHIN: Micros = 300 * SECOND;
/// A change may have no further step.
const LONGEST_STEP: Micros = 8 * SECOND;

#[derive(Default)]
struct Faults {
    /// The nodes that are dead, paused or cut off.
    absent: BTreeSet<NodeId>,
    /// The nodes that have restarted, whose votes may not count yet.
    restarted: BTreeSet<NodeId>,
}

/// One seed in 20 has hundreds of shards. The others take as many steps, in far less time.
pub fn setup(seed: u64, random: &mut Random) -> Setup {
    let survive = if random.one_in(5) { Survive::Node } else { Survive::Region };
    let leaders = survive.leaders_needed(2) + random.pick(&[1, 1, 2]);
    let shards = if seed % 20 == 19 { 200 } else { 10 };
    let mut spec =
        ClusterSpec { shards, copies: 2, ..ClusterSpec::uniform(REGIONS.into(), leaders, 1, survive) };
    spec.format = Formats::KNOWN.newest;
    spec.controller.repair_after_seconds = Some(5);
    spec.controller.forget_after_seconds = random.one_in(3).then_some(5);
    let mut setup = Setup { spec, ..Setup::standard(1, Survive::Nothing) };
    setup.proofs = random.pick(&[Proofs::None, Proofs::UntilPowerCut]);
    setup.leader.store.log_entries = random.pick(&[2, 20_000]);
    setup.leader.runs_controller = true;
    setup
}

pub fn run(scenario: &mut Scenario) -> Checked {
    scenario.cluster.boot()?;
    scenario.traffic.load(&mut scenario.cluster);
    scenario.run_without_faults()?;
    scenario.cluster.clients.allow_failures();
    let is_held = scenario.random.one_in(8);
    begin_change(is_held, scenario)?;

    let mut faults = Faults::default();
    for _ in 0..scenario.random.in_range(1..=3) {
        await_steps(scenario)?;
        strike(&mut faults, scenario)?;
    }
    come_to_rest(scenario)?;
    check_shards(&faults, scenario)?;

    scenario.cluster.world.heal()?;
    come_to_rest(scenario)?;
    check_shards(&Faults::default(), scenario)?;
    if is_held {
        commit(scenario, |config| config.edited(&[Edit::Resume(32)]).ok()?)?;
        come_to_rest(scenario)?;
    }
    commit(scenario, Topology::without_emptied_nodes)?;
    let config = scenario.cluster.world.topology().clone();
    check!(!config.is_changing(), Promise::Repair, "the change is stuck at {:?}", config.changes());
    upkeep::check_survive(&config)?;
    reconfiguration::check_members(scenario)?;
    scenario.totals.config_changes += config.epoch();
    scenario.check_convergence()?;
    scenario.cluster.audit()
}

fn begin_change(is_held: bool, scenario: &mut Scenario) -> Checked {
    let Scenario { cluster, random, totals, .. } = scenario;
    let config = cluster.world.topology().clone();
    let leader = random.pick(&cluster.world.tier(Role::Leader));
    let region = config.region_of(leader);
    let other_survive = if config.spec().survive == Survive::Node { Survive::Region } else { Survive::Node };
    let (kind, mut edits) = match random.in_range(..10) {
        0 => ("leaders added", vec![add_node(&config, region, Role::Leader)]),
        1 => ("leaders removed", vec![Edit::Remove(leader)]),
        2 => ("leaders replaced", vec![add_node(&config, region, Role::Leader), Edit::Remove(leader)]),
        3 => ("homes changed", config.shards().step_by(2).map(|shard| Edit::Home(shard, region)).collect()),
        4 => ("regions drained", vec![Edit::Drain(region)]),
        5 => ("regions added", Stage::AddRegion(REGIONS, 30).edits(&config)),
        6 => ("regions retired", Stage::RetireRegion(region).edits(&config)),
        7 => ("changes of what is survived", Stage::Survive(other_survive).edits(&config)),
        8 => ("changes of copies", Stage::Copies(random.pick(&[1, 3])).edits(&config)),
        _ => {
            ("changes of a region's copies", Stage::RegionCopies(region, random.pick(&[1, 3])).edits(&config))
        }
    };
    totals.count_outcome(kind);
    let at_once = (config.shards().len() as u16 / random.pick(&[1, 5])).min(64);
    edits.push(if is_held { Edit::Hold } else { Edit::Resume(at_once) });
    commit(scenario, |config| config.edited(&edits).expect("the change is valid"))?;
    let world = &mut scenario.cluster.world;
    world.nodes().into_iter().try_for_each(|node| world.start(node))
}

/// Offers the config that follows the latest, if there is one.
fn commit(scenario: &mut Scenario, next: impl Fn(&Topology) -> Option<Topology>) -> Checked {
    let Some(next) = next(scenario.cluster.world.topology()) else { return Ok(()) };
    let cluster = &mut scenario.cluster;
    let mut followers = cluster.world.tier(Role::Follower).into_iter();
    let follower = followers.find(|&it| next.changes().is_staying(it)).expect("some follower stays");
    let reply = cluster.admin(follower, &[b"CONFIG.SET", &next.encode()])?;
    check!(reply.code().is_none(), Promise::Repair, "a change of a config at rest got {reply:?}");
    cluster.run_for(100 * MS)
}

/// Waits for a few configs, and then for part of the membership changes that follow from the last.
fn await_steps(Scenario { cluster, random, .. }: &mut Scenario) -> Checked {
    for _ in 0..random.in_range(..4) {
        let epoch = cluster.world.topology().epoch();
        cluster.run_until(LONGEST_STEP, |it| it.world.topology().epoch() > epoch)?;
    }
    cluster.run_for(random.skewed(1500 * MS))
}

fn strike(faults: &mut Faults, scenario: &mut Scenario) -> Checked {
    let mut victims = victims(scenario);
    victims.retain(|node| !faults.absent.contains(node));
    let world = &mut scenario.cluster.world;
    let kind = scenario.random.in_range(..5);
    match kind {
        0 => world.isolate(&victims),
        1 => victims.iter().for_each(|&node| world.pause(node)),
        _ => victims.iter().for_each(|&node| world.kill(node)),
    }
    if kind == 0 || !scenario.random.one_in(2) {
        faults.absent.extend(victims);
        return Ok(());
    }
    await_steps(scenario)?;
    for node in victims {
        scenario.cluster.world.resume(node);
        scenario.cluster.world.start(node)?;
        faults.restarted.insert(node);
    }
    Ok(())
}

/// A whole region, the controller's leader, or a leader of some shard that is moving.
fn victims(Scenario { cluster, random, totals, .. }: &mut Scenario) -> Vec<NodeId> {
    let (world, config) = (&cluster.world, cluster.world.topology());
    let mut leaders = Vec::from_iter(config.moving().flat_map(|shard| config.placement(shard).holders()));
    if leaders.is_empty() {
        leaders = world.tier(Role::Leader);
    }
    let leader = random.pick(&leaders);
    match random.in_range(..5) {
        0 => {
            totals.count_outcome("regions lost during a change");
            world.region(config.region_of(leader))
        }
        1 => vec![world.primary_of(config.catalog_shard()).unwrap_or(leader)],
        _ => vec![leader],
    }
}

fn come_to_rest(Scenario { cluster, .. }: &mut Scenario) -> Checked {
    let end = cluster.world.now() + AT_REST_WITHIN;
    loop {
        let epoch = cluster.world.topology().epoch();
        if !cluster.run_until(QUIET, |it| it.world.topology().epoch() > epoch)? {
            return Ok(());
        }
        let changes = cluster.world.topology().changes();
        check!(cluster.world.now() < end, Promise::Repair, "the config does not come to rest: {changes:?}");
    }
}

/// The members of a shard that has a working majority.
fn working_members<'a>(shard: ShardId, absent: &BTreeSet<NodeId>, world: &'a World) -> Option<&'a Members> {
    let primary = world.primary_of(shard).filter(|primary| !absent.contains(primary))?;
    let members = world.store(primary)?.replica(shard)?.members();
    members.is_quorum(|voter| !absent.contains(&voter)).then_some(members)
}

/// Goes by the shards' own members, and not by what the config asks for.
fn check_shards(Faults { absent, restarted }: &Faults, scenario: &mut Scenario) -> Checked {
    let (world, config) = (&scenario.cluster.world, scenario.cluster.world.topology());
    let counts = |voter| !absent.contains(&voter) && !restarted.contains(&voter);
    let has_controller = working_members(config.catalog_shard(), absent, world).is_some();
    for shard in config.shards() {
        let placement = config.placement(shard);
        let Some(members) = working_members(shard, absent, world) else {
            let present = placement.holders().filter(|node| !absent.contains(node));
            let mut replicas = present.filter_map(|node| world.store(node)?.replica(shard));
            let could_work = replicas.all(|replica| replica.members().is_quorum(counts));
            check!(
                !could_work,
                Promise::Repair,
                "without {absent:?}, shard {shard} has no primary: {placement:?}"
            );
            scenario.totals.count_outcome("shards left without a majority");
            continue;
        };
        if has_controller && let Some(lack) = lack(shard, members, absent, config) {
            let state = (members, placement, config.upkeep());
            violated!(Promise::Repair, "without {absent:?}, shard {shard} {lack}: {state:?}");
        }
    }
    Ok(())
}

/// What the shard could have, and does not.
fn lack(shard: ShardId, members: &Members, absent: &BTreeSet<NodeId>, config: &Topology) -> Option<String> {
    let runs = |node: &NodeId| !absent.contains(node);
    // The shard is to survive only a node, and has lost the region that it was moving to. It would stop if it got there.
    if config.spec().survive == Survive::Node && config.lacks_voters(shard) {
        return None;
    }
    if !members.outgoing.is_empty() {
        return Some("is in joint consensus".into());
    }
    let beside =
        |node, voters: &[NodeId]| voters.iter().filter(|&&it| config.distance(it, node) == 0).count();
    let is_spread = |voters: &[NodeId]| voters.iter().all(|&voter| 2 * beside(voter, voters) < voters.len());
    // A change of what the cluster survives may not have reached this shard.
    let survives = |voters: &[NodeId]| match is_spread(&members.voters) {
        true => is_spread(voters),
        false => 2 * beside(config.group(shard).voters[0], voters) > voters.len(),
    };
    for &dead in members.voters.iter().filter(|voter| !runs(voter)) {
        let with = |heir| Vec::from_iter(members.voters.iter().map(|&it| if it == dead { heir } else { it }));
        let can_vote = |&heir: &NodeId| {
            config.group(shard).has(heir) && config.changes().is_staying(heir) && survives(&with(heir))
        };
        if let Some(heir) = members.learners.iter().copied().filter(runs).find(can_vote) {
            return Some(format!("leaves a vote with {dead}, which {heir} could have"));
        }
    }
    for (region, name) in config.present_regions() {
        let is_there = |node: &NodeId| config.region_of(*node) == region;
        let leaders = config.staying_leaders().iter().copied().filter(is_there).filter(runs).count();
        let copies = members.all().filter(is_there).filter(runs).count();
        let wanted = config.spec().copies_in(name);
        // A held change adds no copy, and nothing is copied for a mass absence.
        let is_due = !config.has_mass_absence(region, |leader| !runs(&leader))
            && (!config.upkeep().is_held
                || config.group(shard).replicas().filter(is_there).count() >= wanted);
        if is_due && copies < wanted.min(leaders) {
            return Some(format!("has {copies} copies in {name}"));
        }
    }
    None
}
