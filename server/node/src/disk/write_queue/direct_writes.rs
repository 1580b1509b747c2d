//! Decides which batches a worker writes itself.
//!
//! The worker has the batch in its processor's cache, so it writes for less than the write thread does. But a worker that
//! is loading a graph needs that thread's help, and cache misses wait while a worker writes.

use std::time::{Duration, Instant};

use liana_store::engine::Batch;

/// A batch of this many keys takes about as long to write as to hand over.
const SMALL_KEYS: usize = 128;
/// About how long a key takes to write, and a byte.
const KEY_TIME: Duration = Duration::from_micros(1);
const BYTE_TIME: Duration = Duration::from_nanos(1);
const MAX_BATCH_TIME: Duration = Duration::from_micros(450);
/// The batches that are not small get one part in this many of the worker's time, and may save it up for one window.
const TIME_PARTS: u32 = 8;
const WINDOW: Duration = Duration::from_millis(12);

/// A token bucket of the worker's time, in its virtual scheduling form.
#[derive(Default)]
pub struct DirectWrites {
    full_at: Option<Instant>,
}

impl DirectWrites {
    pub fn admit(&mut self, batch: &Batch, now: impl FnOnce() -> Instant) -> bool {
        if batch.values.len() <= SMALL_KEYS {
            return true;
        }
        let time = KEY_TIME * batch.values.len() as u32 + BYTE_TIME * batch.value_bytes() as u32;
        let now = now();
        let full_at = self.full_at.map_or(now, |at| at.max(now)) + time * TIME_PARTS;
        let is_admitted = time <= MAX_BATCH_TIME && full_at <= now + WINDOW;
        if is_admitted {
            self.full_at = Some(full_at);
        }
        is_admitted
    }
}

#[cfg(test)]
mod tests {
    use liana_store::engine::Space;

    use super::*;

    /// How many of a thousand batches, one each `gap_us`, are admitted.
    fn admitted(keys: u32, gap_us: u64) -> usize {
        let values = (0..keys).map(|key| ((Space::Graph, key.to_be_bytes()[..].into()), None)).collect();
        let batch = Batch { values, cleared: Vec::new() };
        let (mut writes, start) = (DirectWrites::default(), Instant::now());
        (0..1000).filter(|at| writes.admit(&batch, || start + Duration::from_micros(at * gap_us))).count()
    }

    #[test]
    fn a_worker_writes_all_small_batches_no_large_one_and_the_others_for_an_eighth_of_its_time() {
        assert_eq!([admitted(128, 1), admitted(1000, 100_000), admitted(250, 2000)], [1000, 0, 1000]);
        assert!((245..=260).contains(&admitted(250, 500)));
    }
}
