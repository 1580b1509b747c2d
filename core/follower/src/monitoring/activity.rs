//! Counters for the operator's metrics. They do not include the hits that sessions answer by themselves.

use std::collections::BTreeMap;

use liana_health::Latencies;
use liana_model::Millis;
use liana_protocol::resp::Code;

/// What one partition or thread has done since its counters were last taken.
#[derive(Debug, Default)]
pub struct Activity {
    /// The latency of each item that was not answered as an immediate hit.
    pub reads: Latencies,
    /// The latency of each write.
    pub writes: Latencies,
    /// The items whose reads failed, by error code.
    pub read_errors: BTreeMap<&'static str, u64>,
    /// The writes that failed, by error code.
    pub write_errors: BTreeMap<&'static str, u64>,
    /// The changes that arrived on streams.
    pub changes: u64,
    /// The watermarks that arrived on streams.
    pub watermarks: u64,
    /// The cached entries that the auditor compared with a leader's.
    pub audits: u64,
    /// The audited entries that differed.
    pub mismatches: u64,
    /// How often a shard fell back on a replica that was behind the follower.
    pub fallbacks: u64,
    /// The misses for which a second copy was considered.
    pub hedges: HedgeCounts,
    /// How often streams were moved off a leader that stayed slow.
    pub slow_leaders: u64,
}

/// Counts the misses that were sent to the region's second copy, or would have been.
#[derive(Debug, Default)]
pub struct HedgeCounts {
    /// The misses that were sent to the source, and later to the second copy too.
    pub sent: u64,
    /// The misses that were sent to the second copy first.
    pub diverted: u64,
    /// The misses that were overdue, but were not hedged because the budget was spent.
    pub over_budget: u64,
    /// The sent or diverted misses that the second copy answered first.
    pub won: u64,
    /// The sent or diverted misses that the second copy refused, or whose answer could not be used.
    pub unusable: u64,
}

impl Activity {
    pub(crate) fn read(&mut self, items: usize, waited: Millis, error: Option<Code>) {
        self.reads.record(micros(waited), items as u64);
        if let Some(code) = error {
            *self.read_errors.entry(code.as_str()).or_default() += items as u64;
        }
    }

    pub(crate) fn wrote(&mut self, waited: Millis, error: Option<Code>) {
        self.writes.record(micros(waited), 1);
        if let Some(code) = error {
            *self.write_errors.entry(code.as_str()).or_default() += 1;
        }
    }
}

/// The clock counts whole milliseconds, so a wait of zero is counted as half a millisecond.
fn micros(waited: Millis) -> u64 {
    (waited * 1000).max(500)
}
