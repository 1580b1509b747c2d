//! A trial in which an operator changes the cluster config.
//!
//! There are three variants: with no fault, when no command may fail; among random faults; and to replace a
//! leader that is gone for good.

use std::collections::BTreeSet;

use liana_model::cluster::{Edit, Role, Survive};

use super::disk_rollbacks::DiskRollbacks;
use super::operator::{Operator, add_node};
use super::random_faults;
use super::state::Scenario;
use crate::clients::Expectations;
use crate::time::{MS, Micros, SECOND};
use crate::violation::{Checked, Promise, check};

/// The operator must finish within this time after the faults end.
const DONE_WITHIN: Micros = 180 * SECOND;
/// After this time, a config that the operator has offered has been committed, or never will be.
const QUIET: Micros = 6 * SECOND;

pub fn run(scenario: &mut Scenario) -> Checked {
    let mut operator = Operator::new(scenario.random.in_range(..), &scenario.cluster);
    let config = scenario.cluster.world.topology().clone();
    let variant = scenario.random.in_range(..6);
    if variant == 0 && config.spec().survive != Survive::Nothing {
        let lost = scenario.random.pick(&scenario.cluster.world.tier(Role::Leader));
        scenario.cluster.clients.allow_failures();
        scenario.cluster.world.destroy(lost);
        scenario
            .cluster
            .clients
            .expect(Expectations { reads: Some(Promise::Answers), ..Expectations::default() });
        operator.edits = vec![add_node(&config, config.region_of(lost), Role::Leader), Edit::Remove(lost)];
    } else {
        operator.random_edits = scenario.random.in_range(1..=6);
    }
    scenario.operator = Some(operator);
    let old_disks = DiskRollbacks::new(&scenario.cluster);
    if variant > 1 {
        let head_start = scenario.random.in_range(..3 * SECOND);
        scenario.run_for(head_start)?;
        random_faults::run(scenario)?;
        scenario.cluster.world.heal()?;
    }
    finish(scenario)?;
    scenario.check_convergence()?;
    check_removed_followers(scenario)?;
    check_members(scenario)?;
    restore_regions(old_disks, scenario)
}

/// Ends a change. Some regions then usually come back with as many disks or whole machines from before the change as
/// promise 1 allows, and often they are cut off together at first.
pub(super) fn restore_regions(mut old_disks: DiskRollbacks, scenario: &mut Scenario) -> Checked {
    scenario.cluster.world.renew_cluster_files();
    if scenario.random.one_in(3) {
        return Ok(());
    }
    let world = &scenario.cluster.world;
    let draws = scenario.random.pick(&[1, 1, 2, 4]);
    let draw = |_| world.region(world.topology().region_of(scenario.random.pick(&world.tier(Role::Leader))));
    let nodes = Vec::from_iter((0..draws).flat_map(draw).collect::<BTreeSet<_>>());
    scenario.cluster.clients.allow_failures();
    if scenario.random.one_in(2) {
        scenario.cluster.world.isolate(&nodes);
    }
    for &node in &nodes {
        old_disks.roll_back(node, false, &mut scenario.cluster);
    }
    if scenario.random.one_in(2) {
        old_disks.restore_cluster_files(&mut scenario.cluster);
    }
    nodes.iter().try_for_each(|&node| scenario.cluster.world.start(node))?;
    scenario.run_for(4 * SECOND)?;
    scenario.heal_and_check()
}

/// Runs until the operator has had nothing to do for a while, and then removes the operator.
pub(super) fn finish(scenario: &mut Scenario) -> Checked {
    let end = scenario.cluster.world.now() + DONE_WITHIN;
    let mut quiet_since = scenario.cluster.world.now();
    while scenario.cluster.world.now() < quiet_since + QUIET {
        if scenario
            .operator
            .as_ref()
            .is_some_and(|operator| !operator.is_done(scenario.cluster.world.topology()))
        {
            quiet_since = scenario.cluster.world.now();
        }
        let changes = scenario.cluster.world.topology().changes();
        check!(
            scenario.cluster.world.now() < end,
            Promise::Convergence,
            "the cluster config is stuck at {changes:?}"
        );
        scenario.run_for(200 * MS)?;
    }
    scenario.operator = None;
    scenario.totals.config_changes += scenario.cluster.world.topology().epoch();
    Ok(())
}

/// Demands that no removed follower would still answer a read. A real one stops as soon as it knows of its removal.
pub(super) fn check_removed_followers(scenario: &Scenario) -> Checked {
    let world = &scenario.cluster.world;
    for &node in &world.topology().changes().removed {
        let is_unaware = world.config_at(node).is_some_and(|config| !config.is_removed(node));
        let serves = is_unaware && world.topology().node(node).role == Role::Follower;
        check!(!serves, Promise::Convergence, "{node} was removed, and goes on serving");
    }
    Ok(())
}

/// Demands that each shard's Raft members are those in the cluster config, and that no other node keeps a
/// replica.
pub(super) fn check_members(scenario: &Scenario) -> Checked {
    let world = &scenario.cluster.world;
    let config = scenario.cluster.world.topology();
    for node in world.tier(Role::Leader) {
        for replica in world.store(node).into_iter().flat_map(|store| store.replicas()) {
            let target = config.group(replica.shard());
            let members = replica.members();
            let is_right = target.has(node)
                && members.all().count() == target.replicas().count()
                && target.replicas().all(|member| {
                    members.has(member) && members.is_voter(member) == target.rank(member).is_some()
                });
            check!(
                is_right,
                Promise::Convergence,
                "{node} is left with {members:?}, and the target is {target:?}"
            );
        }
    }
    Ok(())
}
