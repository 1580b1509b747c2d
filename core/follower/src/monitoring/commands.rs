//! Counts each kind of command, with its errors and its latency.

use std::collections::BTreeMap;

use liana_health::Latencies;
use liana_protocol::resp::CommandId;

/// What one thread has counted since its counters were last taken.
#[derive(Default)]
pub struct CommandCounters {
    /// The reads of the present iteration that were answered at once. They have no latency until the iteration ends.
    immediate_reads: [u32; CommandId::READS],
    counts: BTreeMap<CommandId, CommandCounts>,
}

/// The commands of one kind that have been answered.
#[derive(Debug, Default)]
pub struct CommandCounts {
    /// How many there were.
    pub calls: u64,
    /// How many had an error for a reply, or for some item of the reply.
    pub errors: u64,
    /// The latencies of the reads, and of the other commands that needed a leader.
    pub latencies: Latencies,
}

impl CommandCounters {
    /// Counts a read that the cache has answered. This is all that a hit pays for these metrics.
    #[inline]
    pub(crate) fn count_immediate_read(&mut self, command: CommandId) {
        self.immediate_reads[command.index()] += 1;
    }

    /// Counts a command, and its latency if it was timed.
    pub(crate) fn count(&mut self, command: CommandId, has_failed: bool, took_us: Option<u64>) {
        let counts = self.counts.entry(command).or_default();
        counts.calls += 1;
        counts.errors += u64::from(has_failed);
        if let Some(us) = took_us {
            counts.latencies.record(us, 1);
        }
    }

    /// Gives one latency to all the reads that the iteration has answered at once.
    #[inline]
    pub fn end_iteration(&mut self, took_us: u64) {
        for (command, reads) in CommandId::reads().zip(std::mem::take(&mut self.immediate_reads)) {
            if reads > 0 {
                let counts = self.counts.entry(command).or_default();
                counts.calls += u64::from(reads);
                counts.latencies.record(took_us, reads.into());
            }
        }
    }

    /// Returns the counts, and starts again from zero.
    pub fn take(&mut self) -> BTreeMap<CommandId, CommandCounts> {
        std::mem::take(&mut self.counts)
    }
}
