//! Keeps a busy loop's turns a little apart. A turn costs wake-ups and system calls however little is in
//! it, so fewer and fuller turns do the same work with much less CPU, for a delay that nobody notices.
//!
//! A rest pays only if work piles up meanwhile, and not if a lone client is waiting to send its next
//! request. So after a rest that gathered little, the loop runs freely for a while.
//!
//! The longer turns take, the further apart they are, up to a limit. So a machine that is slow, or whose packets are
//! dear, gives up a little latency before it runs out of time, and one with time to spare gives up nothing.

use std::ops::RangeInclusive;
use std::time::{Duration, Instant};

pub struct Pacer {
    periods: RangeInclusive<Duration>,
    /// How much work a turn must find for the rest before it to have paid.
    worthwhile: usize,
    turn_began: Instant,
    /// Falls with each turn that finds too little, and the loop rests while it is above zero.
    credit: u32,
    next_trial: Instant,
}

impl Pacer {
    const CREDIT: u32 = 4;
    const TRIAL_EVERY: Duration = Duration::from_millis(100);
    /// A period is this many times as long as its turn.
    const STRETCH: u32 = 5;

    pub fn new(periods: RangeInclusive<Duration>, worthwhile: usize) -> Pacer {
        Pacer { periods, worthwhile, turn_began: Instant::now(), credit: 0, next_trial: Instant::now() }
    }

    pub fn is_resting(&self) -> bool {
        self.credit > 0
    }

    /// To be called between turns, with the amount of work that the last one found, and when it found it.
    pub fn rest(&mut self, work: usize, woke: Instant) {
        let now = Instant::now();
        if work >= self.worthwhile {
            self.credit = Pacer::CREDIT;
        } else if self.credit > 0 {
            self.credit -= 1;
            self.next_trial = now + Pacer::TRIAL_EVERY;
        } else if work > 0 && now >= self.next_trial {
            self.credit = 1;
        }
        if self.is_resting() {
            let period = ((now - woke) * Pacer::STRETCH).clamp(*self.periods.start(), *self.periods.end());
            std::thread::sleep((self.turn_began + period).saturating_duration_since(now));
        }
        self.turn_began = Instant::now();
    }
}
