//! Counters, and the rates that two readings of them give.

use serde::{Deserialize, Serialize};

use crate::latencies::Latencies;

/// Since the process started.
#[derive(Clone, Copy, Debug, Default)]
pub struct Totals {
    pub seconds: f64,
    pub cpu_seconds: f64,
    pub hits: u64,
    pub misses: u64,
    /// Those that failed through no fault of the client.
    pub failed_reads: u64,
    pub failed_writes: u64,
    pub reads: Latencies,
    pub writes: Latencies,
}

/// Each for one second, but for the latencies, which are those of the whole period.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Traffic {
    pub cores: f64,
    pub hits: f64,
    pub misses: f64,
    /// Those that did not fail.
    pub writes: f64,
    pub failures: f64,
    pub read_latencies: Latencies,
    pub write_latencies: Latencies,
}

impl Totals {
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
            read_latencies: self.reads.since(&earlier.reads),
            write_latencies: self.writes.since(&earlier.writes),
        }
    }
}

impl Traffic {
    pub fn plus(mut self, other: &Traffic) -> Traffic {
        self.cores += other.cores;
        self.hits += other.hits;
        self.misses += other.misses;
        self.writes += other.writes;
        self.failures += other.failures;
        self.read_latencies.add(&other.read_latencies);
        self.write_latencies.add(&other.write_latencies);
        self
    }
}
