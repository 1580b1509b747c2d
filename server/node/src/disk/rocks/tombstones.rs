//! Finds the ranges of the graph that are mostly tombstones, so that they can be compacted.
//!
//! A deleted link stays in RocksDB as a tombstone until a compaction carries it to the last level, and a scan must
//! step over each one. A store that is seldom written may never run that compaction. Two things bring it about:
//! RocksDB compacts a new file that is mostly tombstones (see `tuning`), and a scan that tombstones have slowed
//! reports its range here. The second also covers a purge that is mixed with other writes, or still in the memtable.
//!
//! RocksDB's counters of skipped keys are compiled out of its Rust build. So a scan first runs with a limit on the
//! keys that one step may skip. If it meets a longer gap, it goes on without the limit, and is timed from there.

use std::ops::Range;
use std::sync::Mutex;
use std::time::Duration;

use liana_store::engine::RawKey;
use rustix::time::{ClockId, clock_gettime};

/// The most hidden keys in a row that an ordinary scan is expected to meet.
pub const LONGEST_GAP: u64 = 32;
/// A scan that uses more CPU than this is slow. The first is the cost of about 5,000 tombstones.
const ALLOWANCE: Duration = Duration::from_millis(1);
const PER_ROW: Duration = Duration::from_micros(2);

/// Measures the CPU time of this thread, which neither a slow disk nor a busy machine adds to.
pub struct ScanTimer(Duration);

impl ScanTimer {
    pub fn start() -> ScanTimer {
        ScanTimer(thread_cpu_time())
    }

    pub fn is_slow_for(&self, rows: u32) -> bool {
        thread_cpu_time() - self.0 > ALLOWANCE + PER_ROW * rows
    }
}

fn thread_cpu_time() -> Duration {
    clock_gettime(ClockId::ThreadCPUTime).try_into().expect("CPU time is not negative")
}

/// Only the latest report is kept. Any other range is reported again by the next scan that it slows down.
#[derive(Default)]
pub struct Reported(Mutex<Option<Range<RawKey>>>);

impl Reported {
    pub fn report(&self, range: Range<RawKey>) {
        *self.0.lock().expect("a panic ends the process") = Some(range);
    }

    pub fn take(&self) -> Option<Range<RawKey>> {
        self.0.lock().expect("a panic ends the process").take()
    }
}
