//! A node's counters, and the rates that two readings of them give.

use serde::{Deserialize, Serialize};

use crate::latencies::Latencies;
use crate::waits::{ByReadStage, Stage};

/// Reads are late if more than this fraction of them are, which puts their 99th percentile over the limit.
const MAX_LATE_FRACTION: f64 = 0.01;
/// On a quiet node, one late read would be a large fraction, and says little.
const MIN_LATE_READS: u64 = 2;

/// A node's counters since its process started.
#[derive(Clone, Copy, Debug, Default)]
pub struct Totals {
    /// How long the process has run.
    pub seconds: f64,
    /// The CPU time that the process has used.
    pub cpu_seconds: f64,
    /// Items read from the cache.
    pub hits: u64,
    /// Items that were not in the cache.
    pub misses: u64,
    /// Reads that failed through no fault of the client.
    pub failed_reads: u64,
    /// Writes that failed through no fault of the client.
    pub failed_writes: u64,
    /// Items that were late, by the stage that took longest.
    pub late_reads: ByReadStage<u64>,
    /// The latencies of reads.
    pub reads: Latencies,
    /// The latencies of writes, including those that failed.
    pub writes: Latencies,
}

/// The load in the period between two readings of [`Totals`].
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Traffic {
    /// CPU seconds used each second.
    pub cores: f64,
    /// Items read from the cache each second.
    pub hits: f64,
    /// Items missed each second.
    pub misses: f64,
    /// Successful writes each second.
    pub writes: f64,
    /// Commands each second that failed through no fault of the client.
    pub failures: f64,
    /// How many reads of the period were late, by the stage that took longest.
    #[serde(default)]
    pub late_reads: ByReadStage<u64>,
    /// The latencies of all the reads in the period.
    pub read_latencies: Latencies,
    /// The latencies of all the writes in the period.
    pub write_latencies: Latencies,
}

impl Totals {
    /// Returns the load since an `earlier` reading of the same counters.
    pub fn since(&self, earlier: &Totals) -> Traffic {
        let seconds = (self.seconds - earlier.seconds).max(1e-3);
        let rate = |now: u64, before: u64| (now - before) as f64 / seconds;
        let failed_writes = rate(self.failed_writes, earlier.failed_writes);
        Traffic {
            cores: (self.cpu_seconds - earlier.cpu_seconds) / seconds,
            hits: rate(self.hits, earlier.hits),
            misses: rate(self.misses, earlier.misses),
            writes: (rate(self.writes.count(), earlier.writes.count()) - failed_writes).max(0.0),
            failures: rate(self.failed_reads, earlier.failed_reads) + failed_writes,
            late_reads: std::array::from_fn(|stage| self.late_reads[stage] - earlier.late_reads[stage]),
            read_latencies: self.reads.since(&earlier.reads),
            write_latencies: self.writes.since(&earlier.writes),
        }
    }
}

impl Traffic {
    /// Adds up the load of two nodes.
    pub fn plus(mut self, other: &Traffic) -> Traffic {
        self.cores += other.cores;
        self.hits += other.hits;
        self.misses += other.misses;
        self.writes += other.writes;
        self.failures += other.failures;
        self.late_reads.iter_mut().zip(other.late_reads).for_each(|(late, more)| *late += more);
        self.read_latencies.add(&other.read_latencies);
        self.write_latencies.add(&other.write_latencies);
        self
    }

    /// If too many reads were late in the stages that `counts` picks, returns the stage with most of them.
    pub(crate) fn cause_of_late_reads(&self, counts: impl Fn(Stage) -> bool) -> Option<Stage> {
        let stages = Stage::OF_READS.into_iter().zip(self.late_reads).filter(|&(stage, _)| counts(stage));
        let late: u64 = stages.clone().map(|(_, late)| late).sum();
        if late < MIN_LATE_READS || late as f64 <= MAX_LATE_FRACTION * self.read_latencies.count() as f64 {
            return None;
        }
        stages.max_by_key(|&(_, late)| late).map(|(stage, _)| stage)
    }
}
