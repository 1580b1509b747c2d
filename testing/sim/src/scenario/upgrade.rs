//! A trial in which an operator upgrades the cluster from the previous release, among random faults.
//!
//! The operator first moves nodes back and forth between the two releases, then upgrades them all, and finalises as
//! `liana upgrade finalize` does. It is deliberately careless after that: it rolls nodes back while the finalisation
//! is under way. Such a node may refuse to start, or be cut off, but it must do no harm.

use liana_model::cluster::Role;

use super::random_faults;
use super::state::Scenario;
use super::upgrader::{NEW_FORMAT, Upgrader};
use crate::cluster::Cluster;
use crate::time::{MS, Micros, SECOND};
use crate::violation::{Checked, Promise, check};

/// Every replica must have the new format within this time after the faults end.
const DONE_WITHIN: Micros = 60 * SECOND;

pub fn run(scenario: &mut Scenario) -> Checked {
    scenario.upgrader = Some(Upgrader::new(scenario.random.fork()));
    scenario.cluster.clients.allow_failures();
    let head_start = scenario.random.in_range(..6 * SECOND);
    scenario.run_for(head_start)?;
    random_faults::run(scenario)?;
    finish(scenario)?;
    scenario.heal_and_check()
}

fn finish(scenario: &mut Scenario) -> Checked {
    let end = scenario.cluster.world.now() + DONE_WITHIN;
    while !is_finished(&scenario.cluster) {
        check!(
            scenario.cluster.world.now() < end,
            Promise::Upgrades,
            "format {NEW_FORMAT} never reached every node"
        );
        // This also starts the nodes that had refused to run, once they have the new release again.
        scenario.cluster.world.heal()?;
        scenario.run_for(500 * MS)?;
    }
    scenario.upgrader = None;
    scenario.totals.count_outcome("upgrades were finalised");
    Ok(())
}

fn is_finished(cluster: &Cluster) -> bool {
    cluster.world.status(&cluster.world.nodes()).upgrade.unfinished(NEW_FORMAT).is_empty()
}

/// Demands that the replicas of a shard that have applied the same entries hold the same bytes in their change feeds.
/// They would not if they had begun a format at different entries.
pub(super) fn check_feed_rows(cluster: &Cluster) -> Checked {
    let world = &cluster.world;
    let mut seen = liana_model::Map::default();
    for node in world.tier(Role::Leader) {
        for store in world.store(node).into_iter().flat_map(|stores| stores.iter()) {
            for replica in store.replicas() {
                let rows = replica.feed_rows(&store.reader()).expect("no disk is damaged");
                let shard = replica.shard();
                let (first, expected) =
                    seen.entry((shard, replica.applied().index)).or_insert((node, rows.clone()));
                check!(
                    rows == *expected,
                    Promise::Upgrades,
                    "{first} and {node} encode shard {shard}'s feed differently"
                );
            }
        }
    }
    Ok(())
}
