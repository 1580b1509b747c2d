//! Counts each kind of command, with its errors and its latency.

use liana_health::Latencies;
use liana_protocol::resp::CommandId;

/// What one thread has counted since its counters were last taken.
pub struct CommandCounters {
    /// The reads of the present iteration that were answered at once. They have no latency until the iteration ends.
    immediate_reads: [u32; CommandId::READS],
    /// Indexed by command.
    counts: Box<[CommandCounts]>,
}

impl Default for CommandCounters {
    fn default() -> CommandCounters {
        let counts = CommandId::all().map(|_| CommandCounts::default()).collect();
        CommandCounters { immediate_reads: [0; CommandId::READS], counts }
    }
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
        let counts = &mut self.counts[command.index()];
        counts.calls += 1;
        counts.errors += u64::from(has_failed);
        if let Some(us) = took_us {
            counts.latencies.record(us, 1);
        }
    }

    /// Gives one latency to all the reads that the iteration has answered at once.
    #[inline]
    pub fn end_iteration(&mut self, took_us: u64) {
        for index in 0..CommandId::READS {
            let reads = std::mem::take(&mut self.immediate_reads[index]);
            if reads > 0 {
                let counts = &mut self.counts[index];
                counts.calls += u64::from(reads);
                counts.latencies.record(took_us, reads.into());
            }
        }
    }

    /// Returns the counts of the commands that have been answered, and starts those again from zero.
    pub fn take(&mut self) -> impl Iterator<Item = (CommandId, CommandCounts)> {
        let used = CommandId::all().zip(&mut self.counts).filter(|(_, counts)| counts.calls > 0);
        used.map(|(command, counts)| (command, std::mem::take(counts)))
    }
}
