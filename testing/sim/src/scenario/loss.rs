//! The loss of one node or one region from a healthy cluster, which the rest must get over in time.

use liana_model::cluster::{Role, Survive};
use liana_model::{NodeId, RegionId, ShardId};

use super::faults::Fault;
use super::stage::Stage;
use crate::clients::{Expectations, Receipt, Reply};
use crate::time::{MS, Micros, SECOND};
use crate::violation::{Checked, Promise, demand};

const RESUME_WITHIN: Micros = 5 * SECOND;
/// Clients that keep trying are stood in for by writes sent at these times after the loss.
const ATTEMPTS: [Micros; 3] = [3000 * MS, 3800 * MS, 4400 * MS];

/// The second loss comes as soon as the replicas say that the first is made good, while
/// leadership is on its way home.
pub fn suffer_twice(stage: &mut Stage) -> Checked {
    suffer(stage)?;
    stage.cluster.world.heal()?;
    for _ in 0..100 {
        stage.run_for(100 * MS)?;
        if stage.cluster.claims_to_be_caught_up() {
            let delay = stage.dice.roll(..1500 * MS);
            return stage.run_for(delay).and_then(|()| lose(true, stage));
        }
    }
    Ok(())
}

pub fn suffer(stage: &mut Stage) -> Checked {
    lose(false, stage)
}

fn lose(is_second: bool, stage: &mut Stage) -> Checked {
    let (world, dice) = (&stage.cluster.world, &mut stage.dice);
    let (topology, region) = (world.topology().clone(), dice.one_in(2));
    let mut lost = match region {
        true => world.region(dice.roll(..topology.regions().len() as u64) as RegionId),
        false => vec![dice.pick(&world.tier(Role::Leader))],
    };
    let has_majority = |&shard: &ShardId| {
        let voters = &topology.group(shard).voters;
        2 * voters.iter().filter(|voter| lost.contains(voter)).count() < voters.len()
    };
    let writable: Vec<_> = topology.shards().filter(has_majority).collect();
    let reads = (topology.spec().survive != Survive::Nothing).then_some(Promise::ReadsOutliveTheWan);

    stage.cluster.clients.excuse();
    if is_second && region {
        stage.cluster.clients.may_be_ahead = lost.clone();
    }
    let reads = if strike(&lost, stage) == Fault::Pause && region { None } else { reads };
    stage.cluster.clients.expect(Expectations { reads, ..Expectations::default() });
    await_writes(&lost, &writable, stage)?;
    // A follower that had only just started cannot learn the link types once their last copy is gone.
    if topology.group(topology.catalog_shard()).replicas().all(|node| lost.contains(&node)) {
        let world = &stage.cluster.world;
        lost.extend(world.nodes().into_iter().filter(|&node| world.lacks_catalog(node)));
    }
    stage.cluster.clients.expect(Expectations { reads, converged: false, writable, lost });
    stage.run_for(1500 * MS)?;
    stage.cluster.clients.excuse();
    Ok(())
}

fn strike(lost: &[NodeId], stage: &mut Stage) -> Fault {
    let fault =
        stage.dice.pick(&[Fault::Kill, Fault::PowerCut, Fault::Pause, Fault::Partition, Fault::OneWayCut]);
    stage.tally.count(fault);
    let world = &mut stage.cluster.world;
    let others = world.others(lost);
    match fault {
        Fault::Kill => lost.iter().for_each(|&node| world.kill(node)),
        Fault::PowerCut => lost.iter().for_each(|&node| world.cut_power(node)),
        Fault::Pause => lost.iter().for_each(|&node| world.pause(node)),
        Fault::Partition => world.isolate(lost),
        _ if stage.dice.one_in(2) => world.cut(lost, &others),
        _ => world.cut(&others, lost),
    }
    fault
}

/// Every follower that is left must have a write to every shard that is left acknowledged in time.
fn await_writes(lost: &[NodeId], writable: &[ShardId], stage: &mut Stage) -> Checked {
    let (lost_at, catalog) = (stage.cluster.world.now(), stage.cluster.world.topology().catalog_shard());
    let mut wanted = Vec::new();
    for follower in stage.cluster.world.tier(Role::Follower).into_iter().filter(|node| !lost.contains(node)) {
        wanted.extend(
            writable.iter().filter(|&&shard| shard != catalog).map(|&shard| (follower, shard, Vec::new())),
        );
    }
    for time in ATTEMPTS.into_iter().chain([RESUME_WITHIN]) {
        stage.run_for(lost_at + time - stage.cluster.world.now())?;
        let cluster = &mut stage.cluster;
        let acknowledged = |receipt: &Receipt| matches!(cluster.clients.kept[receipt], Some(Reply::Array(_)));
        wanted.retain(|(_, _, receipts)| !receipts.iter().any(acknowledged));
        for (follower, shard, receipts) in &mut wanted {
            demand!(
                time < RESUME_WITHIN,
                Promise::WritesResume,
                "{follower} cannot write to shard {shard} without {lost:?}"
            );
            let operation =
                stage.traffic.commands.put(cluster.ids_on(*shard).next().expect("ids do not run out"));
            let write = cluster.model.ledger.enter(operation, false).expect("its data is new");
            let client = cluster.connect(*follower);
            let receipt = cluster.send_write(client, write, None);
            receipts.push(cluster.keep(receipt));
        }
    }
    Ok(())
}
