//! Divides a node's prefetches among its workers: their lookups at the disk, and their memory.
//!
//! Traffic is uneven. With equal shares, a disk that is the limit would serve every worker alike, and the node's whole
//! backlog would gather at the busiest shard, until its writes ran out of time. So most of the node's allowance follows the
//! workers' backlogs, which evens out their waits. The rest is divided equally, so that a flooded shard starves no other.

use std::sync::{Mutex, PoisonError};

/// This part of the allowance is divided equally.
const EQUAL_PART: f64 = 0.25;
/// Each backlog counts as this much larger, so that the usual few entries leave the shares nearly equal.
const SMALL_BACKLOG_BYTES: f64 = (16 << 10) as f64;
/// How far a backlog's average moves on a tick. A share must shrink slowly, or rows that have been read would be dropped.
const SMOOTHING: f64 = 0.25;

/// For each worker, the recent average of the bytes of log that are committed and not applied.
#[derive(Debug, Default)]
pub(crate) struct PrefetchShares(Mutex<Vec<f64>>);

impl PrefetchShares {
    /// Each worker calls this on each of its ticks. Returns its share, from 0 to 1.
    pub fn renew(&self, worker: usize, workers: usize, backlog_bytes: usize) -> f64 {
        let mut backlogs = self.0.lock().unwrap_or_else(PoisonError::into_inner);
        backlogs.resize(workers, 0.0);
        backlogs[worker] += (backlog_bytes as f64 - backlogs[worker]) * SMOOTHING;
        let total: f64 = backlogs.iter().map(|backlog| backlog + SMALL_BACKLOG_BYTES).sum();
        EQUAL_PART / workers as f64 + (1.0 - EQUAL_PART) * (backlogs[worker] + SMALL_BACKLOG_BYTES) / total
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The shares in hundredths, after that many ticks with these backlogs.
    fn after(ticks: usize, shares: &PrefetchShares, backlogs: [usize; 4]) -> [f64; 4] {
        let tick = || [0, 1, 2, 3].map(|worker| (shares.renew(worker, 4, backlogs[worker]) * 100.0).round());
        std::iter::repeat_with(tick).take(ticks).last().unwrap()
    }

    #[test]
    fn a_worker_that_is_behind_gets_most_of_the_allowance_and_gives_it_back_slowly() {
        let shares = PrefetchShares::default();
        assert_eq!(after(1, &shares, [0; 4]), [25.0; 4]);
        assert_eq!(after(40, &shares, [64 << 20, 0, 0, 0]), [81.0, 6.0, 6.0, 6.0]);
        assert!(after(1, &shares, [0; 4])[0] > 75.0);
        assert_eq!(after(80, &shares, [1 << 20; 4]), [25.0; 4]);
    }

    #[test]
    fn the_only_worker_has_everything() {
        assert_eq!(PrefetchShares::default().renew(0, 1, 12_345), 1.0);
    }
}
