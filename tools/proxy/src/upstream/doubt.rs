//! Finds the links that have died while they were idle, as when a firewall forgets them or the proxy is frozen.

use std::time::Duration;

use liana_client::Stopwatch;
use liana_client::timeouts::{DOUBT_AFTER, ticks_in_doubt};

/// A link is *in doubt* from the first command after it has been idle, until the follower says anything.
pub struct Doubt {
    /// When a client's command last found no other on the link.
    taken_up: Stopwatch,
    round_trip: Duration,
    ticks_left: Option<u32>,
}

impl Doubt {
    pub fn new() -> Doubt {
        Doubt { taken_up: Stopwatch::start(), round_trip: Duration::MAX, ticks_left: None }
    }

    pub fn note_round_trip(&mut self, time: Duration) {
        self.round_trip = self.round_trip.min(time);
    }

    pub fn has_been_idle(&self) -> bool {
        self.taken_up.elapsed() >= DOUBT_AFTER
    }

    /// For a command on a link that has no other. Returns whether the link is now in doubt.
    pub fn take_up(&mut self) -> bool {
        let now = Stopwatch::start();
        let was_idle = std::mem::replace(&mut self.taken_up, now).until(now) >= DOUBT_AFTER;
        if was_idle {
            self.ticks_left = Some(ticks_in_doubt(self.round_trip));
        }
        was_idle
    }

    pub fn is_raised(&self) -> bool {
        self.ticks_left.is_some()
    }

    pub fn clear(&mut self) {
        self.ticks_left = None;
    }

    /// Counts one tick of silence. Returns whether the link must be given up.
    pub fn tick(&mut self) -> bool {
        self.ticks_left = self.ticks_left.map(|ticks| ticks.saturating_sub(1));
        self.ticks_left == Some(0)
    }
}
