//! Chooses how many quick jobs share a batch.
//!
//! Each batch costs several wake-ups, however few jobs it has, so small items are cheaper in large batches. Large items
//! take long enough to be worth spreading over several threads.

/// A batch is meant to read about this much.
pub const TARGET_BYTES: usize = 192 << 10;
/// The average size is taken over about this many jobs.
const RECENT_JOBS: usize = 256;

pub struct BatchSize {
    bytes_per_job: usize,
}

impl Default for BatchSize {
    fn default() -> BatchSize {
        BatchSize { bytes_per_job: TARGET_BYTES / Self::MIN }
    }
}

impl BatchSize {
    pub const MIN: usize = 32;
    /// Two such batches fit in a disk's queue, so the disk has work while one of them is being finished.
    pub const MAX: usize = 96;

    pub fn jobs(&self) -> usize {
        (TARGET_BYTES / self.bytes_per_job.max(1)).clamp(Self::MIN, Self::MAX)
    }

    pub fn bytes_per_job(&self) -> usize {
        self.bytes_per_job
    }

    /// Notes that this many jobs have read this much.
    pub fn record(&mut self, jobs: usize, bytes: usize) {
        self.bytes_per_job = (self.bytes_per_job * RECENT_JOBS + bytes) / (RECENT_JOBS + jobs);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn batches_grow_with_small_items_and_shrink_at_once_with_large_ones() {
        let mut size = BatchSize::default();
        assert_eq!(size.jobs(), BatchSize::MIN);
        (0..20).for_each(|_| size.record(32, 32 * 700));
        assert_eq!(size.jobs(), BatchSize::MAX);
        size.record(3, 3 << 20);
        assert_eq!(size.jobs(), BatchSize::MIN);
    }
}
