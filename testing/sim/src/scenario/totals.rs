//! The totals that `liana-sim` prints, which show how much a batch of seeds has exercised.

use std::collections::BTreeMap;
use std::fmt;

use crate::cluster::Cluster;
use crate::time::{Micros, SECOND};

/// What happened in one run, or the sum over several runs.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Totals {
    /// The seeds that passed.
    pub runs: u64,
    /// The virtual time that passed.
    pub time: Micros,
    /// The part of `time` in which every machine was paused.
    pub paused_time: Micros,
    /// The iterations of all nodes' event loops.
    pub iterations: u64,
    /// The items in all reads that got a reply.
    pub items_read: u64,
    /// The attempts at writes whose replies were checked.
    pub writes: u64,
    /// The commands that were refused in whole or in part.
    pub failed: u64,
    /// The tickets that were answered.
    pub tickets: u64,
    /// The entries of the change feed that were read and checked.
    pub feed_entries: u64,
    /// The shards of saved caches that were kept, and those that were dropped.
    pub saved_shards: [u64; 2],
    /// The terms that had a primary, over all shards.
    pub elections: u64,
    /// The sum of the cluster config's epoch after each reconfiguration.
    pub config_changes: u64,
    /// How often each kind of fault was injected.
    pub faults: BTreeMap<String, u64>,
    /// How often each rare state was reached, such as the fates of the shards that were damaged beyond promise 1.
    pub outcomes: BTreeMap<&'static str, u64>,
    /// How often each shrinkable limit that was looked at was passed.
    pub limits: BTreeMap<&'static str, u64>,
    /// The XOR of each run's [`World::fingerprint`](crate::world::World::fingerprint).
    pub fingerprint: u64,
}

impl Totals {
    /// Completes one run's totals with what its cluster has counted.
    pub(super) fn of(mut self, cluster: &Cluster) -> Totals {
        let world = &cluster.world;
        let counts = cluster.clients.counts;
        let relayed = world.relay_counts();
        let relays = [("appends relayed", relayed.outlines), ("relays that failed", relayed.failures)];
        self.outcomes.extend(relays.into_iter().filter(|&(_, count)| count > 0));
        Totals {
            runs: 1,
            time: world.now(),
            iterations: world.iterations,
            items_read: counts.items_read,
            writes: counts.writes,
            failed: counts.failed,
            tickets: counts.tickets,
            feed_entries: counts.feed_entries,
            saved_shards: [world.saved_shards().kept, world.saved_shards().dropped],
            elections: cluster.replica_checker.elections() as u64,
            fingerprint: world.fingerprint,
            ..self
        }
    }

    pub(super) fn count(&mut self, fault: impl fmt::Debug) {
        *self.faults.entry(format!("{fault:?}")).or_default() += 1;
    }

    pub(super) fn count_outcome(&mut self, outcome: &'static str) {
        *self.outcomes.entry(outcome).or_default() += 1;
    }

    /// Adds the totals of further runs. The order in which runs are added makes no difference.
    pub fn add(&mut self, other: Totals) {
        self.runs += other.runs;
        self.time += other.time;
        self.paused_time += other.paused_time;
        self.iterations += other.iterations;
        self.items_read += other.items_read;
        self.writes += other.writes;
        self.failed += other.failed;
        self.tickets += other.tickets;
        self.feed_entries += other.feed_entries;
        self.saved_shards = [0, 1].map(|it| self.saved_shards[it] + other.saved_shards[it]);
        self.elections += other.elections;
        self.config_changes += other.config_changes;
        self.fingerprint ^= other.fingerprint;
        other.faults.into_iter().for_each(|(fault, count)| *self.faults.entry(fault).or_default() += count);
        other.outcomes.into_iter().for_each(|(what, count)| *self.outcomes.entry(what).or_default() += count);
        other.limits.into_iter().for_each(|(limit, count)| *self.limits.entry(limit).or_default() += count);
    }
}

impl fmt::Display for Totals {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        let Totals {
            iterations,
            items_read,
            writes,
            failed,
            tickets,
            elections,
            config_changes,
            fingerprint,
            ..
        } = self;
        let hours = |time: Micros| time as f64 / (3600 * SECOND) as f64;
        let running = hours(self.time - self.paused_time);
        let paused = hours(self.paused_time);
        let faults: Vec<_> = self.faults.iter().map(|(fault, count)| format!("{fault} {count}")).collect();
        writeln!(
            out,
            "simulated    {running:.1} hours in {iterations} iterations, and {paused:.1} hours paused"
        )?;
        writeln!(
            out,
            "checked      {items_read} items read and {writes} writes; {failed} commands got an error"
        )?;
        writeln!(out, "faults       {}: {}", self.faults.values().sum::<u64>(), faults.join(", "))?;
        writeln!(out, "tickets      {tickets}")?;
        writeln!(out, "feed entries {}", self.feed_entries)?;
        writeln!(out, "saved shards {} kept, {} dropped", self.saved_shards[0], self.saved_shards[1])?;
        writeln!(out, "elections    {elections}")?;
        writeln!(out, "new configs  {config_changes}")?;
        for (outcome, count) in &self.outcomes {
            writeln!(out, "{count:<12} {outcome}")?;
        }
        for (limit, count) in &self.limits {
            writeln!(
                out,
                "{:<12} passed: {limit}",
                if *count == 0 { "never".into() } else { count.to_string() }
            )?;
        }
        write!(out, "fingerprint  {fingerprint:016x}")
    }
}
