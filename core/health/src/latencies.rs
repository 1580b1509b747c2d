//! A histogram of latencies. Its buckets are fixed, so histograms from different threads, nodes and times can be added.

use serde::{Deserialize, Serialize};

const BUCKETS: usize = 21;

/// How many commands took how long.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Latencies {
    /// One count for each of [`Latencies::BOUNDS_US`], and a last one for the commands that took longer.
    pub counts: [u64; BUCKETS],
    /// The total time of all the commands.
    pub sum_us: u64,
}

impl Latencies {
    /// Each bucket's upper bound. 100 ms is among them, because that is a render's whole budget.
    pub const BOUNDS_US: [u64; BUCKETS - 1] = [
        100, 250, 500, 1_000, 2_500, 5_000, 10_000, 25_000, 50_000, 100_000, 150_000, 250_000, 350_000,
        500_000, 750_000, 1_000_000, 1_500_000, 2_000_000, 3_000_000, 5_000_000,
    ];

    /// Counts `times` commands that each took `us` microseconds.
    #[inline]
    pub fn record(&mut self, us: u64, times: u64) {
        self.counts[Self::BOUNDS_US.iter().position(|&bound| us <= bound).unwrap_or(BUCKETS - 1)] += times;
        self.sum_us = self.sum_us.saturating_add(us.saturating_mul(times));
    }

    /// How many commands have been recorded.
    pub fn count(&self) -> u64 {
        self.counts.iter().sum()
    }

    /// Adds another histogram's commands to this one.
    pub fn add(&mut self, other: &Latencies) {
        self.counts.iter_mut().zip(other.counts).for_each(|(count, more)| *count += more);
        self.sum_us = self.sum_us.saturating_add(other.sum_us);
    }

    /// Returns the commands that have been recorded since an `earlier` reading of the same histogram.
    pub fn since(mut self, earlier: &Latencies) -> Latencies {
        self.counts.iter_mut().zip(earlier.counts).for_each(|(count, before)| *count -= before);
        Latencies { sum_us: self.sum_us - earlier.sum_us, ..self }
    }

    /// Estimates a quantile as Prometheus does, by interpolating within a bucket. Returns `None` if the histogram is
    /// empty.
    pub(crate) fn quantile_ms(&self, quantile: f64) -> Option<f64> {
        let mut rank = quantile * self.count() as f64;
        let mut low = 0.0;
        for (&count, bound) in self.counts.iter().zip(Self::BOUNDS_US) {
            let count = count as f64;
            let high = bound as f64 / 1e3;
            if count > 0.0 && rank <= count {
                return Some(low + (high - low) * rank / count);
            }
            rank -= count;
            low = high;
        }
        if self.count() > 0 { Some(low) } else { None }
    }
}
