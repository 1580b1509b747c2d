//! Divides a worker's time between its inputs and a backlog of committed entries that have yet to be applied.
//!
//! One flush applies only a small part of the backlog, so that cache misses need not wait for all of it. A flood of
//! misses could then starve the writes. So a worker keeps flushing for a time that is proportional to the time that
//! it has just spent on inputs.

use std::time::{Duration, Instant};

use liana_store::engine::Result;

/// The backlog gets this many times as long as the iteration's inputs took, up to [`MAX_BACKLOG_TIME`].
const BACKLOG_TIME_FACTOR: u32 = 3;
const MAX_BACKLOG_TIME: Duration = Duration::from_millis(100);

/// Flushes at least once, and then until the backlog is empty or has had its share of the iteration. `flush` returns
/// whether another flush could apply more.
pub fn flush_within_share(
    iteration_began: Instant,
    clock: impl Fn() -> Instant,
    mut flush: impl FnMut() -> Result<bool>,
) -> Result<()> {
    let now = clock();
    let until = now + ((now - iteration_began) * BACKLOG_TIME_FACTOR).min(MAX_BACKLOG_TIME);
    while flush()? && clock() < until {}
    Ok(())
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;

    use super::*;

    /// Returns how many flushes of one millisecond follow inputs that took `inputs_ms`, if the backlog needs
    /// `needed`.
    fn flushes(inputs_ms: u64, needed: u32) -> u32 {
        let began = Instant::now();
        let now = Cell::new(began + Duration::from_millis(inputs_ms));
        let mut done = 0;
        let flush = || {
            now.set(now.get() + Duration::from_millis(1));
            done += 1;
            Ok(done < needed)
        };
        flush_within_share(began, || now.get(), flush).unwrap();
        done
    }

    #[test]
    fn a_flood_of_misses_leaves_a_backlog_three_quarters_of_the_time() {
        assert_eq!(flushes(10, u32::MAX), 30);
    }

    #[test]
    fn a_worker_with_few_inputs_looks_for_new_ones_after_each_flush() {
        assert_eq!(flushes(0, u32::MAX), 1);
    }

    #[test]
    fn a_stalled_iteration_does_not_make_misses_wait_much_longer() {
        assert_eq!(flushes(2000, u32::MAX), 100);
    }

    #[test]
    fn the_iteration_ends_as_soon_as_the_backlog_is_empty() {
        assert_eq!([flushes(10, 1), flushes(10, 7)], [1, 7]);
    }
}
