//! A trial in which an operator upgrades the cluster from the previous release, among random faults.
//!
//! The operator first moves nodes back and forth between the two releases, then upgrades them all, and finalises as
//! `liana upgrade finalize` does. It is deliberately careless after that: it rolls nodes back while the finalisation
//! is under way. Such a node may refuse to start, or be cut off, but it must do no harm.

use liana_model::NodeId;
use liana_model::cluster::Role;
use liana_model::format::{Format, Formats};

use super::random_faults;
use super::state::Scenario;
use crate::cluster::Cluster;
use crate::random::Random;
use crate::time::{MS, Micros, SECOND};
use crate::violation::{Checked, Promise, check};

const NEW_FORMAT: Format = Formats::KNOWN.newest;
/// Every replica must have the new format within this time after the faults end.
const DONE_WITHIN: Micros = 60 * SECOND;

/// Takes the next step of an upgrade, whenever [`Upgrader::act`] is called.
pub struct Upgrader {
    random: Random,
    next_step_at: Micros,
    /// How many more nodes are to change their release at random, before the upgrade proper.
    random_installs: u64,
    /// How many more nodes are to be rolled back once a finalisation has been sent.
    late_rollbacks: u64,
    has_sent_finalisation: bool,
}

pub fn run(scenario: &mut Scenario) -> Checked {
    let mut random = scenario.random.fork();
    scenario.upgrader = Some(Upgrader {
        next_step_at: 0,
        random_installs: random.in_range(..12),
        late_rollbacks: random.pick(&[0, 1, 3]),
        has_sent_finalisation: false,
        random,
    });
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

impl Upgrader {
    /// Takes a step if one is due. This lets no time pass.
    pub fn act(&mut self, cluster: &mut Cluster) -> Checked {
        let world = &mut cluster.world;
        if world.now() < self.next_step_at {
            return Ok(());
        }
        self.next_step_at = world.now() + self.random.skewed(SECOND);
        let node = self.random.pick(&world.nodes());
        let old = world.nodes().into_iter().find(|&node| world.release(node) != Formats::KNOWN);
        if self.random_installs > 0 {
            self.random_installs -= 1;
            let is_new = world.release(node) == Formats::KNOWN;
            world.install(node, if is_new { Formats::PREVIOUS } else { Formats::KNOWN })
        } else if self.has_sent_finalisation && self.late_rollbacks > 0 {
            self.late_rollbacks -= 1;
            world.install(node, Formats::PREVIOUS)
        } else if let Some(old) = old.filter(|_| !self.random.one_in(4)) {
            world.install(old, Formats::KNOWN)
        } else {
            self.finalise(self.random.clone().pick(&world.tier(Role::Follower)), cluster);
            Ok(())
        }
    }

    /// Sends the next config through the follower, if every node says that it knows the format.
    fn finalise(&mut self, follower: NodeId, cluster: &mut Cluster) {
        let world = &mut cluster.world;
        let Some(config) = world.config_at(follower).filter(|config| config.format() < NEW_FORMAT) else {
            return;
        };
        if !world.status(&world.nodes()).upgrade.obstacles(NEW_FORMAT).is_empty() {
            return;
        }
        let next = config.finalized(NEW_FORMAT).expect("a format may rise");
        world.allow_format(NEW_FORMAT);
        let client = cluster.connect(follower);
        cluster.clients.admin_command(client, &[b"CONFIG.SET", &next.encode()], &mut cluster.world);
        self.has_sent_finalisation = true;
    }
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
