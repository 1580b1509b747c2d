//! Keeps the queue of misses short when the leaders cannot keep up.

use liana_graph::{Millis, Now};

use crate::overload::{Overload, SHORT_QUEUE};

/// A queue of this many reads is long; and one of this many is full, however briefly.
const LONG: usize = 16_384;
const FULL: usize = 65_536;
/// Enough to find out whether the leaders have recovered.
const LEAST: usize = 64;

#[derive(Default)]
pub struct Admission {
    overload: Overload,
    long_since: Option<Millis>,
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
        self.long_since = (waiting >= LONG).then(|| self.long_since.unwrap_or(now.steady));
        self.overload.observe(self.long_since.map_or(0, |since| now.since(since)), now);
        let (then, waited) = std::mem::replace(&mut self.ticked, (now.steady, waiting));
        let answered = (waited + std::mem::take(&mut self.admitted)).saturating_sub(waiting);
        let short = answered * (SHORT_QUEUE + round_trip) as usize / now.since(then).max(1) as usize;
        self.short = (self.short + short) / 2;
    }
}
