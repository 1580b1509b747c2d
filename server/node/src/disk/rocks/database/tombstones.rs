//! Finds the ranges of the graph that consist mostly of tombstones, so that they can be compacted.
//!
//! A deleted link stays in RocksDB as a tombstone until a compaction carries it to the last level, and a scan must
//! step over each tombstone. A store that is seldom written may never run that compaction, so we trigger it in two
//! ways. RocksDB compacts a new table that is mostly tombstones (see [`tuning`](super::tuning)), and a scan that
//! tombstones have slowed reports its range here. The second way also covers deletions that are mixed with other
//! writes, or that are still in the memtable.
//!
//! RocksDB's counters of skipped keys are compiled out of its Rust build. So a scan first runs with a limit on the
//! keys that one step may skip. If it exceeds that limit, it continues without the limit, and is timed from there.

use std::ops::Range;
use std::sync::Mutex;
use std::time::Duration;

use liana_store::engine::RawKey;
use rustix::time::{ClockId, clock_gettime};

/// The most deleted or overwritten keys in a row that an ordinary scan is expected to meet.
pub const MAX_SKIPPED_KEYS: u64 = 32;
/// A brief scan gives up at a run of this many, which takes about a quarter of a millisecond to pass.
pub const MAX_SKIPPED_BRIEFLY: u64 = 1024;
/// A scan is slow if it uses more CPU time than this, plus [`CPU_PER_ROW`] for each row that it returns. This much
/// time skips about 5,000 tombstones.
const CPU_PER_SCAN: Duration = Duration::from_millis(1);
const CPU_PER_ROW: Duration = Duration::from_micros(2);

/// Measures this thread's CPU time, so that a slow disk or a busy machine does not make a scan look slow.
pub struct ScanTimer(Duration);

impl ScanTimer {
    pub fn start() -> ScanTimer {
        ScanTimer(thread_cpu_time())
    }

    pub fn is_slow_for(&self, rows: u32) -> bool {
        thread_cpu_time() - self.0 > CPU_PER_SCAN + CPU_PER_ROW * rows
    }
}

fn thread_cpu_time() -> Duration {
    clock_gettime(ClockId::ThreadCPUTime).try_into().expect("CPU time is not negative")
}

/// The last range in which a scan was slow. One is enough, because the next slow scan reports any other range again.
#[derive(Default)]
pub struct SlowRange(Mutex<Option<Range<RawKey>>>);

impl SlowRange {
    pub fn report(&self, range: Range<RawKey>) {
        *self.0.lock().expect("a panic ends the process") = Some(range);
    }

    pub fn take(&self) -> Option<Range<RawKey>> {
        self.0.lock().expect("a panic ends the process").take()
    }
}
