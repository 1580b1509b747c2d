//! Decides when the network thread runs the workers' iterations itself, although their inputs are not small.
//!
//! That saves a wake-up for each worker, and the inputs and outputs stay in one processor's cache. But the workers then run
//! one after another, and no socket is read meanwhile. So the thread lends them only a part of its time.

use std::ops::Range;
use std::time::{Duration, Instant};

/// This is a few hundred misses, which take about a millisecond.
pub const SPARE_TIME_INPUT_BYTES: usize = 64 << 10;
/// The workers get one part in this many of the thread's time, and may save it up for one window.
const TIME_PARTS: u32 = 3;
const WINDOW: Duration = Duration::from_millis(6);

/// A token bucket, in its virtual scheduling form.
#[derive(Default)]
pub struct SpareTime {
    full_at: Option<Instant>,
}

impl SpareTime {
    pub fn is_left(&self, now: Instant) -> bool {
        self.full_at.is_none_or(|at| at < now + WINDOW)
    }

    /// Small inputs are run in any case, so the debt is bounded, or it would outlast a long run of them.
    pub fn spend(&mut self, Range { start, end }: Range<Instant>) {
        let full_at = self.full_at.map_or(start, |at| at.max(start)) + (end - start) * TIME_PARTS;
        self.full_at = Some(full_at.min(end + 10 * WINDOW));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// How many of a thousand iterations, one in each millisecond, are run.
    fn run(micros_each: u64) -> usize {
        let (mut spare, start) = (SpareTime::default(), Instant::now());
        let times = (0..1000).map(|at| start + Duration::from_millis(at));
        let mut spend =
            |now| spare.is_left(now).then(|| spare.spend(now..now + Duration::from_micros(micros_each)));
        times.filter_map(&mut spend).count()
    }

    #[test]
    fn the_workers_get_a_third_of_the_time() {
        assert_eq!(run(300), 1000);
        assert!((330..340).contains(&run(1000)));
    }
}
