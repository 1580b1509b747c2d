//! What runs came to.

use std::collections::BTreeMap;
use std::fmt;

use crate::cluster::Cluster;
use crate::time::{Micros, SECOND};

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Totals {
    pub runs: u64,
    /// Virtual time, and the part of it in which every machine was paused.
    pub time: Micros,
    pub paused_time: Micros,
    pub iterations: u64,
    pub items_read: u64,
    pub writes: u64,
    pub failed: u64,
    pub tickets: u64,
    pub elections: u64,
    pub config_changes: u64,
    pub faults: BTreeMap<String, u64>,
    /// How the shards fared that were damaged beyond promise 1.
    pub outcomes: BTreeMap<&'static str, u64>,
    pub fingerprint: u64,
}

impl Totals {
    /// Fills in what the cluster has counted.
    pub(super) fn of(self, cluster: &Cluster) -> Totals {
        let (world, counts) = (&cluster.world, cluster.clients.counts);
        Totals {
            runs: 1,
            time: world.now(),
            iterations: world.iterations,
            items_read: counts.items_read,
            writes: counts.writes,
            failed: counts.failed,
            tickets: counts.tickets,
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

    pub fn add(&mut self, other: Totals) {
        self.runs += other.runs;
        self.time += other.time;
        self.paused_time += other.paused_time;
        self.iterations += other.iterations;
        self.items_read += other.items_read;
        self.writes += other.writes;
        self.failed += other.failed;
        self.tickets += other.tickets;
        self.elections += other.elections;
        self.config_changes += other.config_changes;
        self.fingerprint ^= other.fingerprint;
        other.faults.into_iter().for_each(|(fault, count)| *self.faults.entry(fault).or_default() += count);
        other.outcomes.into_iter().for_each(|(what, count)| *self.outcomes.entry(what).or_default() += count);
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
        let (running, paused_time) = (hours(self.time - self.paused_time), hours(self.paused_time));
        let faults: Vec<_> = self.faults.iter().map(|(fault, count)| format!("{fault} {count}")).collect();
        writeln!(
            out,
            "simulated    {running:.1} hours in {iterations} turns, and {paused_time:.1} hours frozen"
        )?;
        writeln!(
            out,
            "checked      {items_read} items read and {writes} writes; {failed} commands got an error"
        )?;
        writeln!(out, "faults       {}: {}", self.faults.values().sum::<u64>(), faults.join(", "))?;
        writeln!(out, "tickets      {tickets}")?;
        writeln!(out, "elections    {elections}")?;
        writeln!(out, "new shapes   {config_changes}")?;
        for (outcome, count) in &self.outcomes {
            writeln!(out, "{count:<12} {outcome}")?;
        }
        write!(out, "fingerprint  {fingerprint:016x}")
    }
}
