//! Counts what the follower does, for its operator. Hits that a session answers are not seen here.

use std::collections::BTreeMap;

use liana_health::Latencies;
use liana_model::Millis;
use liana_protocol::resp::Code;

#[derive(Debug, Default)]
pub struct Activity {
    /// For each item that had to wait, and for each write.
    pub reads: Latencies,
    pub writes: Latencies,
    pub read_errors: BTreeMap<&'static str, u64>,
    pub write_errors: BTreeMap<&'static str, u64>,
    /// Changes that came on streams, and the watermarks that they came with.
    pub changes: u64,
    pub watermarks: u64,
    pub audits: u64,
    pub mismatches: u64,
    /// How often a shard fell back on a replica that was behind the follower.
    pub fallbacks: u64,
    pub hedges: HedgeCounts,
    /// How often streams were moved off a leader that stayed slow.
    pub slow_leaders: u64,
}

/// Counts the reads for which the region's second copy was asked, or would have been.
#[derive(Debug, Default)]
pub struct HedgeCounts {
    /// Asked of both copies.
    pub sent: u64,
    /// Asked of the second copy first.
    pub diverted: u64,
    pub over_budget: u64,
    /// Of those that were sent or diverted: answered by the second copy, and refused by it or too new to be used.
    pub won: u64,
    pub unusable: u64,
}

impl Activity {
    pub(crate) fn read(&mut self, items: usize, waited: Millis, error: Option<Code>) {
        self.reads.record(micros(waited), items as u64);
        error.inspect(|code| *self.read_errors.entry(code.as_str()).or_default() += items as u64);
    }

    pub(crate) fn wrote(&mut self, waited: Millis, error: Option<Code>) {
        self.writes.record(micros(waited), 1);
        error.inspect(|code| *self.write_errors.entry(code.as_str()).or_default() += 1);
    }
}

/// The logic's clock counts milliseconds, and a wait that it did not see took some part of one.
fn micros(waited: Millis) -> u64 {
    (waited * 1000).max(500)
}
