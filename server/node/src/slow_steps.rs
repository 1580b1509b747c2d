//! Logs any one step that takes so long that renders wait for it. Percentiles hide a rare stall, and say nothing
//! of where it was.

use std::time::{Duration, Instant};

/// Half of what a whole render may take.
const HOLDS_UP_READS: Duration = Duration::from_millis(50);
/// A sync holds up only writes, until followers take the silence for a failure.
const HOLDS_UP_WRITES: Duration = Duration::from_millis(500);

/// Times a step, from now until it is dropped.
pub struct SlowStepTimer {
    step: &'static str,
    limit: Duration,
    began: Instant,
}

impl SlowStepTimer {
    pub fn for_reads(step: &'static str) -> SlowStepTimer {
        SlowStepTimer { step, limit: HOLDS_UP_READS, began: Instant::now() }
    }

    pub fn for_writes(step: &'static str) -> SlowStepTimer {
        SlowStepTimer { step, limit: HOLDS_UP_WRITES, began: Instant::now() }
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
