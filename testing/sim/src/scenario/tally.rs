//! What runs came to.

use std::collections::BTreeMap;
use std::fmt;

use crate::cluster::Cluster;
use crate::time::{Micros, SECOND};

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Tally {
    pub runs: u64,
    /// Virtual time, and the part of it in which every machine was paused.
    pub time: Micros,
    pub frozen: Micros,
    pub turns: u64,
    pub items_read: u64,
    pub writes: u64,
    pub failed: u64,
    pub tickets: u64,
    pub elections: u64,
    pub shapes: u64,
    pub faults: BTreeMap<String, u64>,
    /// How the shards fared that were damaged beyond promise 1.
    pub outcomes: BTreeMap<&'static str, u64>,
    pub fingerprint: u64,
}

impl Tally {
    /// Fills in what the cluster has counted.
    pub(super) fn of(self, cluster: &Cluster) -> Tally {
        let (world, counts) = (&cluster.world, cluster.clients.counts);
        Tally {
            runs: 1,
            time: world.now(),
            turns: world.turns,
            items_read: counts.items_read,
            writes: counts.writes,
            failed: counts.failed,
            tickets: counts.tickets,
            elections: cluster.witness.elections() as u64,
            fingerprint: world.fingerprint,
            ..self
        }
    }

    pub(super) fn count(&mut self, fault: impl fmt::Debug) {
        *self.faults.entry(format!("{fault:?}")).or_default() += 1;
    }

    pub(super) fn note(&mut self, outcome: &'static str) {
        *self.outcomes.entry(outcome).or_default() += 1;
    }

    pub fn add(&mut self, other: Tally) {
        self.runs += other.runs;
        self.time += other.time;
        self.frozen += other.frozen;
        self.turns += other.turns;
        self.items_read += other.items_read;
        self.writes += other.writes;
        self.failed += other.failed;
        self.tickets += other.tickets;
        self.elections += other.elections;
        self.shapes += other.shapes;
        self.fingerprint ^= other.fingerprint;
        other.faults.into_iter().for_each(|(fault, count)| *self.faults.entry(fault).or_default() += count);
        other.outcomes.into_iter().for_each(|(what, count)| *self.outcomes.entry(what).or_default() += count);
    }
}

impl fmt::Display for Tally {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        let Tally { turns, items_read, writes, failed, tickets, elections, shapes, fingerprint, .. } = self;
        let hours = |time: Micros| time as f64 / (3600 * SECOND) as f64;
        let (running, frozen) = (hours(self.time - self.frozen), hours(self.frozen));
        let faults: Vec<_> = self.faults.iter().map(|(fault, count)| format!("{fault} {count}")).collect();
        writeln!(out, "simulated    {running:.1} hours in {turns} turns, and {frozen:.1} hours frozen")?;
        writeln!(
            out,
            "checked      {items_read} items read and {writes} writes; {failed} commands got an error"
        )?;
        writeln!(out, "faults       {}: {}", self.faults.values().sum::<u64>(), faults.join(", "))?;
        writeln!(out, "tickets      {tickets}")?;
        writeln!(out, "elections    {elections}")?;
        writeln!(out, "new shapes   {shapes}")?;
        for (outcome, count) in &self.outcomes {
            writeln!(out, "{count:<12} {outcome}")?;
        }
        write!(out, "fingerprint  {fingerprint:016x}")
    }
}
