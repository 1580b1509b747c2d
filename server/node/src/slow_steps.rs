//! Logs any single step that takes long enough to delay clients. Percentiles hide a rare stall, and do not say where
//! it happened.

use std::time::{Duration, Instant};

/// The limit for a step that reads wait for. It is half of the 100 ms in which all the reads of a web page should be
/// served.
const LIMIT_FOR_READS: Duration = Duration::from_millis(50);
/// The limit for a step that only writes wait for, such as a sync. After a longer stall, followers may take the
/// leader for failed.
const LIMIT_FOR_WRITES: Duration = Duration::from_millis(500);

/// Times a step until the timer is dropped, and logs a warning if the step exceeded its limit.
pub struct SlowStepTimer {
    step: &'static str,
    limit: Duration,
    began: Instant,
}

impl SlowStepTimer {
    pub fn for_reads(step: &'static str) -> SlowStepTimer {
        SlowStepTimer { step, limit: LIMIT_FOR_READS, began: Instant::now() }
    }

    pub fn for_writes(step: &'static str) -> SlowStepTimer {
        SlowStepTimer { step, limit: LIMIT_FOR_WRITES, began: Instant::now() }
    }
}

impl Drop for SlowStepTimer {
    fn drop(&mut self) {
        let took = self.began.elapsed();
        if took > self.limit {
            tracing::warn!(ms = took.as_millis(), "{} was slow", self.step);
        }
    }
}
