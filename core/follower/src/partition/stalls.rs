//! Notices when a partition has not been hearing what the leaders send.
//!
//! The sources take a long silence for a network partition, in which the cache must answer. But silence shows that only
//! if the follower has listened. Messages may instead be waiting in a socket or in a queue, because some thread gets no
//! CPU. So the dispatcher passes [marks](super::Input::ReadThrough) along the path that the messages take, and a
//! partition is in a *stall* while its newest mark is old.
//!
//! A thread that runs for a moment in every second finishes no handshake, although no mark is ever that old. So the gaps
//! between marks are added up, unless the thread has had some time between them.

use std::ops::Range;

use liana_model::{Millis, Now};

use crate::timeouts::{FALL_BACK_AFTER, SHORT_STALL, SILENT_AFTER, TICK};

#[derive(Clone)]
pub struct StallDetector {
    /// The partition has applied everything that had reached the process by this time.
    read_through: Millis,
    /// The latest period in which the marks had gaps of [`SHORT_STALL`] or more, with less than that between them.
    gaps: Range<Millis>,
    /// When a stall was last reported.
    reported_at: Option<Millis>,
}

impl StallDetector {
    pub fn new(now: Now) -> StallDetector {
        StallDetector { read_through: now.steady, gaps: 0..0, reported_at: None }
    }

    pub fn note_mark(&mut self, time: Millis) {
        if time >= self.read_through + SHORT_STALL {
            let continues = !self.gaps.is_empty() && self.read_through < self.gaps.end + SHORT_STALL;
            self.gaps = if continues { self.gaps.start..time } else { self.read_through..time };
        }
        self.read_through = self.read_through.max(time);
    }

    /// Whether the sources must be told of a stall. That is so once in each tick for as long as the stall lasts.
    #[inline]
    pub fn is_due(&mut self, now: Now) -> bool {
        let limit = match self.reported_at.map(|at| now.since(at)) {
            Some(..TICK) => return false,
            Some(..FALL_BACK_AFTER) => SHORT_STALL,
            _ if self.has_had_long_gaps() => SHORT_STALL,
            _ => SILENT_AFTER,
        };
        let is_due = now.since(self.read_through) >= limit;
        if is_due {
            self.reported_at = Some(now.steady);
        }
        is_due
    }

    #[inline]
    fn has_had_long_gaps(&self) -> bool {
        self.gaps.end >= self.gaps.start + SILENT_AFTER && self.read_through < self.gaps.end + SHORT_STALL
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
            detector.note_mark(now.steady);
            is_due
        };
        assert!(!is_stall(1000));
        assert!(is_stall(SILENT_AFTER));
        assert!((0..10).all(|_| is_stall(1000)));
        assert!(!(0..FALL_BACK_AFTER / TICK).any(|_| is_stall(TICK)));
        assert!(!is_stall(1000));
    }

    #[test]
    fn a_steady_backlog_of_a_second_is_no_stall() {
        let mut now = Now::default();
        let mut detector = StallDetector::new(now);
        for _ in 0..200 {
            now.steady += TICK;
            assert!(!detector.is_due(now));
            detector.note_mark(now.steady.saturating_sub(1000));
        }
    }
}
