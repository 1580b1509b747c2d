//! Divides a worker's time between its inputs and a backlog of log entries.
//!
//! One flush applies only a little of the log, so that misses need not wait. A flood of misses would then starve the
//! log, so a worker goes on flushing for a time in proportion to what the turn's inputs took.

use std::time::{Duration, Instant};

use liana_store::engine::Result;

/// A backlog gets this many times as long as the rest of the turn took, up to a limit.
const SHARE: u32 = 3;
const LONGEST: Duration = Duration::from_millis(100);

/// Flushes at least once, and then for as long as the backlog lasts and its share of the turn allows. `flush` returns
/// whether another flush could apply more.
pub fn flush_within_share(
    turn_began: Instant,
    clock: impl Fn() -> Instant,
    mut flush: impl FnMut() -> Result<bool>,
) -> Result<()> {
    let now = clock();
    let until = now + ((now - turn_began) * SHARE).min(LONGEST);
    while flush()? && clock() < until {}
    Ok(())
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;

    use super::*;

    /// How many flushes of a millisecond each follow inputs that took `inputs_ms`, if the backlog needs `needed`.
    fn flushes(inputs_ms: u64, needed: u32) -> u32 {
        let began = Instant::now();
        let (now, mut done) = (Cell::new(began + Duration::from_millis(inputs_ms)), 0);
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
    fn a_turn_that_has_stalled_does_not_make_misses_wait_much_longer() {
        assert_eq!(flushes(2000, u32::MAX), 100);
    }

    #[test]
    fn the_turn_ends_as_soon_as_the_backlog_does() {
        assert_eq!([flushes(10, 1), flushes(10, 7)], [1, 7]);
    }
}
