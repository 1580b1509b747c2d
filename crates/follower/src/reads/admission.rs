//! Keeps the queue of misses short when the leaders cannot keep up.

use liana_graph::{Millis, Now};

use crate::overload::{LONG_QUEUE, Overload, SHORT_QUEUE};

/// A queue of fewer reads than this is never long.
const LONG: usize = 2048;
/// One of this many is full, however briefly.
const FULL: usize = 65_536;
/// Enough to find out whether the leaders have recovered.
const LEAST: usize = 64;

#[derive(Default)]
pub struct Admission {
    overload: Overload,
    /// As many reads as the leaders lately answered in the time that a short queue may take.
    short: usize,
    /// At the last tick: its time, and the reads waiting. And the reads let in since.
    ticked: (Millis, usize),
    admitted: usize,
}

impl Admission {
    /// For a read that must wait for a leader, behind `waiting` others.
    pub fn admits(&mut self, waiting: usize, now: Now) -> bool {
        let admitted = waiting < self.short.max(LEAST) || (waiting < FULL && !self.overload.sheds(now));
        self.admitted += usize::from(admitted);
        admitted
    }

    /// `round_trip` is to the farthest source, which needs that many more reads under way.
    pub fn tick(&mut self, waiting: usize, round_trip: Millis, now: Now) {
        if waiting >= LONG.max(self.short * (LONG_QUEUE / SHORT_QUEUE) as usize) {
            self.overload.note_long_queue(now);
        }
        let (then, waited) = std::mem::replace(&mut self.ticked, (now.steady, waiting));
        let answered = (waited + std::mem::take(&mut self.admitted)).saturating_sub(waiting);
        let short = answered * (SHORT_QUEUE + round_trip) as usize / now.since(then).max(1) as usize;
        self.short = (3 * self.short + short) / 4;
    }
}
