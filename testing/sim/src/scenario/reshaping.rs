//! Changes of shape: in a calm, when nothing may fail; in a storm; and to replace a leader that is gone for good.

use liana_model::cluster::{Edit, Role, Survive};

use super::operator::{Operator, newcomer};
use super::stage::Stage;
use super::storm;
use crate::clients::Expectations;
use crate::time::{MS, Micros, SECOND};
use crate::violation::{Checked, Promise, demand};

const DONE_WITHIN: Micros = 180 * SECOND;
/// By then, a shape that the operator has offered is committed, or never will be.
const QUIET: Micros = 6 * SECOND;

pub fn reshape(stage: &mut Stage) -> Checked {
    let mut operator = Operator::new(stage.dice.roll(..), &stage.cluster);
    let (shape, trial) = (stage.cluster.world.topology().clone(), stage.dice.roll(..6));
    if trial == 0 && shape.spec().survive != Survive::Nothing {
        let lost = stage.dice.pick(&stage.cluster.world.tier(Role::Leader));
        stage.cluster.clients.excuse();
        stage.cluster.world.scrap(lost);
        stage
            .cluster
            .clients
            .expect(Expectations { reads: Some(Promise::Answers), ..Expectations::default() });
        operator.orders = vec![newcomer(&shape, shape.region_of(lost), Role::Leader), Edit::Remove(lost)];
    } else {
        operator.whims = stage.dice.roll(1..=6);
    }
    stage.operator = Some(operator);
    if trial > 1 {
        let head_start = stage.dice.roll(..3 * SECOND);
        stage.run_for(head_start)?;
        storm::rage(stage)?;
        stage.cluster.world.heal()?;
    }
    finish(stage)?;
    stage.check_convergence()?;
    check_subscriptions(stage)
}

pub(super) fn finish(stage: &mut Stage) -> Checked {
    let (end, mut quiet_since) = (stage.cluster.world.now() + DONE_WITHIN, stage.cluster.world.now());
    while stage.cluster.world.now() < quiet_since + QUIET {
        if stage.operator.as_ref().is_some_and(|operator| !operator.is_done(stage.cluster.world.topology())) {
            quiet_since = stage.cluster.world.now();
        }
        let changes = stage.cluster.world.topology().changes();
        demand!(stage.cluster.world.now() < end, Promise::Convergence, "the shape is stuck at {changes:?}");
        stage.run_for(200 * MS)?;
    }
    stage.operator = None;
    stage.tally.shapes += stage.cluster.world.topology().epoch();
    Ok(())
}

/// Every group is its target, and no node keeps a replica besides.
pub(super) fn check_subscriptions(stage: &Stage) -> Checked {
    let (world, shape) = (&stage.cluster.world, stage.cluster.world.topology());
    for node in world.tier(Role::Leader) {
        for replica in world.store(node).into_iter().flat_map(|store| store.replicas()) {
            let (target, members) = (shape.group(replica.shard()), replica.members());
            let right = target.has(node)
                && members.all().count() == target.replicas().count()
                && target.replicas().all(|member| {
                    members.has(member) && members.is_voter(member) == target.rank(member).is_some()
                });
            demand!(
                right,
                Promise::Convergence,
                "{node} is left with {members:?}, and the target is {target:?}"
            );
        }
    }
    Ok(())
}
