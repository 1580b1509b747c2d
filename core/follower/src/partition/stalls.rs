//! Notices when a partition has not been hearing what the leaders send.
//!
//! The sources take a long silence for a network partition, in which the cache must answer. But silence shows that only
//! if the follower has listened. Messages may instead be waiting in a socket or in a queue, because some thread gets no
//! CPU. So the dispatcher passes [marks](super::Input::ReadThrough) along the path that the messages take, and a
//! partition is in a *stall* while its newest mark is old.

use liana_model::{Millis, Now};

use crate::timeouts::{FALL_BACK_AFTER, SHORT_STALL, SILENT_AFTER, TICK};

pub struct StallDetector {
    /// The partition has applied everything that had reached the process by this time.
    pub read_through: Millis,
    /// When a stall was last reported.
    reported_at: Option<Millis>,
}

impl StallDetector {
    pub fn new(now: Now) -> StallDetector {
        StallDetector { read_through: now.steady, reported_at: None }
    }

    /// Whether the sources must be told of a stall. That is so once in each tick for as long as the stall lasts.
    #[inline]
    pub fn is_due(&mut self, now: Now) -> bool {
        let limit = match self.reported_at.map(|at| now.since(at)) {
            Some(..TICK) => return false,
            Some(..FALL_BACK_AFTER) => SHORT_STALL,
            _ => SILENT_AFTER,
        };
        let is_due = now.since(self.read_through) >= limit;
        if is_due {
            self.reported_at = Some(now.steady);
        }
        is_due
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn short_stalls_count_only_until_the_follower_has_listened_for_long_enough_after_a_long_one() {
        let mut now = Now::default();
        let mut detector = StallDetector::new(now);
        let mut is_stall = |gap| {
            now.steady += gap;
            let is_due = detector.is_due(now);
            detector.read_through = now.steady;
            is_due
        };
        assert!(!is_stall(1000));
        assert!(is_stall(SILENT_AFTER));
        assert!((0..10).all(|_| is_stall(1000)));
        assert!(!(0..FALL_BACK_AFTER / TICK).any(|_| is_stall(TICK)));
        assert!(!is_stall(1000));
    }
}
