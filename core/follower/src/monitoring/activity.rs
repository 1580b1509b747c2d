//! Counters for the operator's metrics. They do not include the hits that sessions answer by themselves.

use std::collections::BTreeMap;

use liana_health::{ByReadStage, LATE_AFTER, Latencies, Waits};
use liana_model::Millis;
use liana_protocol::resp::Code;

/// What one partition or thread has done since its counters were last taken.
#[derive(Debug, Default)]
pub struct Activity {
    /// The latency of each item that was not answered as an immediate hit.
    pub reads: Latencies,
    /// How many of those items were late, by the stage in which they spent most of their time.
    pub late_reads: ByReadStage<u64>,
    /// The commands that entered the slow log.
    pub slow_commands: u64,
    /// The load that was shed.
    pub shed: ShedCounts,
    /// The latency of each write.
    pub writes: Latencies,
    /// The items whose reads failed, by error code.
    pub read_errors: BTreeMap<&'static str, u64>,
    /// The writes that failed, by error code.
    pub write_errors: BTreeMap<&'static str, u64>,
    /// The reads of the change feed, by their error code, or `ok`.
    pub feed_reads: BTreeMap<&'static str, u64>,
    /// The entries in their replies.
    pub feed_entries: u64,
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
    /// The shards of a saved cache that their first streams have proved.
    pub saved_shards_kept: u64,
    /// Those that they could not prove.
    pub saved_shards_dropped: u64,
    /// The `ATOMIC` commands whose first answers did not go together.
    pub atomic_repeats: u64,
    /// The misses for which a second copy was considered.
    pub hedges: HedgeCounts,
    /// How often streams were moved off a leader that stayed slow.
    pub slow_leaders: u64,
}

/// Counts the items and the writes that were refused in order to shed load, by the reason.
#[derive(Debug, Default)]
pub struct ShedCounts {
    /// The items that were refused without a look in the cache, because the thread was saturated.
    pub saturated: u64,
    /// The items of reads that were refused because they needed a leader, while misses were waiting too long.
    pub misses: u64,
    /// The items that were refused because a queue of the follower was full.
    pub queue_full: u64,
    /// The writes that were refused while reads were being refused.
    pub writes: u64,
    /// The misses that a leader refused. The follower sends these again.
    pub by_leader: u64,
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
    pub(crate) fn read(&mut self, items: usize, waits: &Waits, error: Option<Code>) {
        self.reads.record(micros(waits.total()), items as u64);
        if waits.total() > LATE_AFTER {
            self.late_reads[waits.longest() as usize] += items as u64;
        }
        if let Some(code) = error {
            *self.read_errors.entry(code.as_str()).or_default() += items as u64;
        }
    }

    pub(crate) fn read_feed(&mut self, entries: Result<usize, Code>) {
        *self.feed_reads.entry(entries.map_or_else(Code::as_str, |_| "ok")).or_default() += 1;
        self.feed_entries += entries.unwrap_or(0) as u64;
    }

    pub(crate) fn wrote(&mut self, waited: Millis, error: Option<Code>) {
        self.writes.record(micros(waited), 1);
        if let Some(code) = error {
            *self.write_errors.entry(code.as_str()).or_default() += 1;
        }
    }
}

/// The clock counts whole milliseconds, so a wait of zero is counted as half a millisecond.
pub(crate) fn micros(waited: Millis) -> u64 {
    (waited * 1000).max(500)
}
