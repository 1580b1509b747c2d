//! Damage that the cluster must repair by itself.

use liana_model::cluster::Role;
use liana_model::history::HistoryId;
use liana_model::recovery::CopyState;
use liana_model::{NodeId, ShardId};
use liana_protocol::peer::Health;

use super::decay::Decay;
use super::injury::{Injury, draw_block_in, is_damaged};
use crate::clients::Expectations;
use crate::cluster::Cluster;
use crate::scenario::operator::Operator;
use crate::scenario::stage::Stage;
use crate::scenario::{reshaping, storm};
use crate::time::{MS, Micros, SECOND};
use crate::violation::{Checked, Promise, demand};

const GLANCE: Micros = 100 * MS;
const WATCHED_FOR: Micros = 5 * SECOND;

/// One bad block in a calm cluster. The other shards must not notice, even on the same node.
pub fn one_replica(stage: &mut Stage) -> Checked {
    let topology = stage.cluster.world.topology().clone();
    let shard = stage.dice.pick(&topology.shards().collect::<Vec<_>>());
    let group = topology.group(shard);
    let node = stage.dice.pick(&group.replicas().collect::<Vec<_>>());
    let block = draw_block_in(shard, node, &stage.cluster.world, &mut stage.dice);
    let Some(block) = block.filter(|_| group.voters != [node]) else { return Ok(()) };

    let others: Vec<_> = topology.shards().filter(|&other| other != shard).collect();
    stage.cluster.clients.excuse();
    stage.cluster.model.losses.excused.insert(shard);
    stage.cluster.clients.expect(serving(others.clone()));
    stage.cluster.world.damage(node, block);
    stage.tally.count(Injury::BadBlock);
    let scrub_at = stage.dice.roll(..SECOND / GLANCE);
    for glance in 0..WATCHED_FOR / GLANCE {
        if glance == scrub_at {
            stage.cluster.world.scrub(node);
        }
        stage.run_for(GLANCE)?;
        for &other in &others {
            let health = stage.cluster.health(node, other);
            demand!(
                health.is_none_or(|health| health == Health::Current),
                Promise::NoSilentLoss,
                "damage to shard {shard} has left shard {other} {health:?} on {node}"
            );
        }
    }
    stage.cluster.model.losses.excused.clear();
    stage.check_convergence()?;
    check_repaired(&stage.cluster)
}

/// Damage of every kind among the other faults, and sometimes while the cluster changes its shape.
pub fn in_a_storm(stage: &mut Stage) -> Checked {
    let reshapes = stage.dice.one_in(4);
    stage.cluster.clients.excuse();
    stage.decay = Some(Decay::new(stage.dice.fork(), reshapes));
    if reshapes {
        let mut operator = Operator::new(stage.dice.roll(..), &stage.cluster);
        operator.whims = stage.dice.roll(1..=4);
        stage.operator = Some(operator);
    }
    let head_start = stage.dice.skewed(10 * SECOND);
    stage.run_for(head_start)?;
    storm::rage_with(storm::HARMLESS_FAULTS, stage)?;

    stage.decay = None;
    scrub_all(&mut stage.cluster);
    if reshapes {
        stage.cluster.world.heal()?;
        reshaping::finish(stage)?;
    }
    stage.recover()?;
    discard_left_behind(&mut stage.cluster)?;
    if reshapes {
        reshaping::check_subscriptions(stage)?;
    }
    check_repaired(&stage.cluster)
}

/// Discards the damaged copies that a node must keep because it cannot tell whether they are the last: those of a
/// shard that has moved away, and those of an unknown history if the shard has had more than one.
pub fn discard_left_behind(cluster: &mut Cluster) -> Checked {
    let topology = cluster.world.topology().clone();
    for shard in topology.shards() {
        let was_recovered = cluster.model.former.keys().any(|(of, _)| *of == shard);
        for (node, copy) in cluster.survey(shard, &cluster.world.tier(Role::Leader))? {
            let is_unidentified = was_recovered && copy.position.history == HistoryId::UNKNOWN;
            if copy.state == CopyState::Damaged && (is_unidentified || !topology.group(shard).has(node)) {
                cluster.discard(node, &copy)?;
            }
        }
    }
    Ok(())
}

/// These shards take writes, and every shard that is not excused answers reads with what was just committed.
pub fn serving(writable: Vec<ShardId>) -> Expectations {
    Expectations { reads: Some(Promise::Answers), converged: true, writable, ..Expectations::default() }
}

pub fn scrub_all(cluster: &mut Cluster) {
    cluster.world.tier(Role::Leader).into_iter().for_each(|node| cluster.world.scrub(node));
}

/// No damage is left in any live copy, and no other copy is kept.
pub fn check_repaired(cluster: &Cluster) -> Checked {
    let world = &cluster.world;
    let replicas = |node: NodeId| world.store(node).into_iter().flat_map(|store| store.replicas());
    for node in world.tier(Role::Leader) {
        for replica in replicas(node) {
            demand!(
                replica.quarantined_copies() == 0 && !is_damaged(replica.shard(), node, world),
                Promise::Convergence,
                "{node} is left with damage to shard {}, and {:?}",
                replica.shard(),
                world.copies(node, replica.shard())?
            );
        }
    }
    Ok(())
}
