//! A trial in which a healthy cluster loses one leader or one region. Writes must resume within five seconds
//! (promise 6), and reads must go on (promise 7).

use liana_model::cluster::{Role, Survive};
use liana_model::{NodeId, RegionId, ShardId};

use super::faults::Fault;
use super::state::Scenario;
use crate::clients::{CommandId, Expectations, Reply};
use crate::time::{MS, Micros, SECOND};
use crate::violation::{Checked, Promise, check};

const RESUME_WITHIN: Micros = 5 * SECOND;
/// Writes are sent at these times after the loss, in place of clients that retry constantly.
const ATTEMPTS: [Micros; 3] = [3000 * MS, 3800 * MS, 4400 * MS];

/// Runs the trial twice. The second loss comes as soon as the replicas report that they have caught up after
/// the first, while the primaries are still returning home.
pub fn run_twice(scenario: &mut Scenario) -> Checked {
    run(scenario)?;
    scenario.cluster.world.heal()?;
    for _ in 0..100 {
        scenario.run_for(100 * MS)?;
        if scenario.cluster.claims_to_be_caught_up() {
            let delay = scenario.random.in_range(..1500 * MS);
            scenario.run_for(delay)?;
            return fail_over(true, scenario);
        }
    }
    Ok(())
}

pub fn run(scenario: &mut Scenario) -> Checked {
    fail_over(false, scenario)
}

fn fail_over(is_second: bool, scenario: &mut Scenario) -> Checked {
    let world = &scenario.cluster.world;
    let random = &mut scenario.random;
    let topology = world.topology().clone();
    let is_region = random.one_in(2);
    let mut lost = if is_region {
        world.region(random.in_range(..topology.regions().len() as u64) as RegionId)
    } else {
        vec![random.pick(&world.tier(Role::Leader))]
    };
    let has_majority = |&shard: &ShardId| {
        let voters = &topology.group(shard).voters;
        2 * voters.iter().filter(|voter| lost.contains(voter)).count() < voters.len()
    };
    let writable: Vec<_> = topology.shards().filter(has_majority).collect();

    scenario.cluster.clients.allow_failures();
    if is_second && is_region {
        scenario.cluster.clients.may_be_ahead = lost.clone();
    }
    let fault = take_down(&lost, scenario);
    // The followers of a paused region cannot answer.
    let reads_may_fail = topology.spec().survive == Survive::Nothing || (is_region && fault == Fault::Pause);
    let reads = if reads_may_fail { None } else { Some(Promise::ReadsOutliveTheWan) };
    scenario.cluster.clients.expect(Expectations { reads, ..Expectations::default() });
    await_writes(&lost, &writable, scenario)?;
    // A follower that had only just started cannot learn the link types once their last copy is gone.
    if topology.group(topology.catalog_shard()).replicas().all(|node| lost.contains(&node)) {
        let world = &scenario.cluster.world;
        lost.extend(world.nodes().into_iter().filter(|&node| world.lacks_catalog(node)));
    }
    scenario.cluster.clients.expect(Expectations { reads, converged: false, writable, lost });
    scenario.run_for(1500 * MS)?;
    scenario.cluster.clients.allow_failures();
    Ok(())
}

/// Takes the nodes out of service with a random fault, and returns that fault.
fn take_down(lost: &[NodeId], scenario: &mut Scenario) -> Fault {
    let fault = scenario.random.pick(&[
        Fault::Kill,
        Fault::PowerCut,
        Fault::Pause,
        Fault::Partition,
        Fault::OneWayPartition,
    ]);
    scenario.totals.count(fault);
    let world = &mut scenario.cluster.world;
    let others = world.others(lost);
    match fault {
        Fault::Kill => lost.iter().for_each(|&node| world.kill(node)),
        Fault::PowerCut => lost.iter().for_each(|&node| world.cut_power(node)),
        Fault::Pause => lost.iter().for_each(|&node| world.pause(node)),
        Fault::Partition => world.isolate(lost),
        _ if scenario.random.one_in(2) => world.block_packets(lost, &others),
        _ => world.block_packets(&others, lost),
    }
    fault
}

/// Demands that each remaining follower gets a write to each `writable` shard acknowledged in time.
fn await_writes(lost: &[NodeId], writable: &[ShardId], scenario: &mut Scenario) -> Checked {
    let lost_at = scenario.cluster.world.now();
    let catalog = scenario.cluster.world.topology().catalog_shard();
    let mut wanted = Vec::new();
    for follower in
        scenario.cluster.world.tier(Role::Follower).into_iter().filter(|node| !lost.contains(node))
    {
        wanted.extend(
            writable.iter().filter(|&&shard| shard != catalog).map(|&shard| (follower, shard, Vec::new())),
        );
    }
    for time in ATTEMPTS.into_iter().chain([RESUME_WITHIN]) {
        scenario.run_for(lost_at + time - scenario.cluster.world.now())?;
        let cluster = &mut scenario.cluster;
        let acknowledged = |command_id: &CommandId| {
            matches!(cluster.clients.kept_replies[command_id], Some(Reply::Array(_)))
        };
        wanted.retain(|(_, _, command_ids)| !command_ids.iter().any(acknowledged));
        for (follower, shard, command_ids) in &mut wanted {
            check!(
                time < RESUME_WITHIN,
                Promise::WritesResume,
                "{follower} cannot write to shard {shard} without {lost:?}"
            );
            let operation =
                scenario.traffic.commands.put(cluster.ids_on(*shard).next().expect("ids do not run out"));
            let write = cluster.model.registry.register(operation, false).expect("the write is new");
            let client = cluster.connect(*follower);
            let command_id = cluster.send_write(client, write, None);
            command_ids.push(cluster.keep_reply(command_id));
        }
    }
    Ok(())
}
