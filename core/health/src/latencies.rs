//! A histogram with fixed buckets, so that those of threads, of nodes and of moments can be added up.

use serde::{Deserialize, Serialize};

const BUCKETS: usize = 21;

#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Latencies {
    /// One for each bound, and the last for all that took longer.
    pub counts: [u64; BUCKETS],
    pub sum_us: u64,
}

impl Latencies {
    /// 100 ms is one of them, because that is a render's whole budget.
    pub const BOUNDS_US: [u64; BUCKETS - 1] = [
        100, 250, 500, 1_000, 2_500, 5_000, 10_000, 25_000, 50_000, 100_000, 150_000, 250_000, 350_000,
        500_000, 750_000, 1_000_000, 1_500_000, 2_000_000, 3_000_000, 5_000_000,
    ];

    #[inline]
    pub fn record(&mut self, us: u64, times: u64) {
        self.counts[Self::BOUNDS_US.iter().position(|&bound| us <= bound).unwrap_or(BUCKETS - 1)] += times;
        self.sum_us = self.sum_us.saturating_add(us.saturating_mul(times));
    }

    pub fn count(&self) -> u64 {
        self.counts.iter().sum()
    }

    pub fn add(&mut self, other: &Latencies) {
        self.counts.iter_mut().zip(other.counts).for_each(|(count, more)| *count += more);
        self.sum_us = self.sum_us.saturating_add(other.sum_us);
    }

    pub fn since(mut self, earlier: &Latencies) -> Latencies {
        self.counts.iter_mut().zip(earlier.counts).for_each(|(count, before)| *count -= before);
        Latencies { sum_us: self.sum_us - earlier.sum_us, ..self }
    }

    /// Estimated as Prometheus does, by spreading each bucket evenly between its bounds.
    pub fn quantile_ms(&self, quantile: f64) -> Option<f64> {
        let (mut rank, mut low) = (quantile * self.count() as f64, 0.0);
        for (&count, bound) in self.counts.iter().zip(Self::BOUNDS_US) {
            let (count, high) = (count as f64, bound as f64 / 1e3);
            if count > 0.0 && rank <= count {
                return Some(low + (high - low) * rank / count);
            }
            (rank, low) = (rank - count, high);
        }
        (self.count() > 0).then_some(low)
    }
}
