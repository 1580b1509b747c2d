//! Shares a leader's time between its log and its misses.
//!
//! One flush applies only a little of the log, so that misses need not wait. But a flood of misses makes turns long and
//! few, and then the region would see ever older states. So once committed entries have been left over for a while,
//! each turn gives them time in proportion to all else that it did.

use std::time::{Duration, Instant};

/// Entries that are cleared sooner were only a burst.
const OVERDUE: Duration = Duration::from_millis(50);
/// Overdue entries get this many times as long as everything else, up to a limit.
const SHARE: u32 = 3;
const LONGEST: Duration = Duration::from_millis(100);

/// When the first and the last flush ended, of an unbroken run that left entries over.
#[derive(Default)]
pub struct Arrears(Option<(Instant, Instant)>);

impl Arrears {
    /// To be called after each flush, with the time if it left entries over.
    pub fn note(&mut self, left_over_at: Option<Instant>) {
        self.0 = left_over_at.map(|last| (self.0.map_or(last, |(first, _)| first), last));
    }

    /// Until when a turn should go on flushing.
    pub fn time_to_apply(&self, now: Instant) -> Instant {
        let overdue = self.0.filter(|&(first, _)| now - first >= OVERDUE);
        now + overdue.map_or(Duration::ZERO, |(_, last)| ((now - last) * SHARE).min(LONGEST))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_entries_that_stay_left_over_take_time_from_misses() {
        let (mut arrears, start) = (Arrears::default(), Instant::now());
        let at = |ms| start + Duration::from_millis(ms);
        arrears.note(Some(at(0)));
        assert_eq!(arrears.time_to_apply(at(40)), at(40), "a burst");

        arrears.note(Some(at(41)));
        assert_eq!(arrears.time_to_apply(at(51)), at(81), "misses took 10 ms");
        assert_eq!(arrears.time_to_apply(at(5000)), at(5100), "the process was paused");

        arrears.note(None);
        assert_eq!(arrears.time_to_apply(at(6000)), at(6000));
    }
}
