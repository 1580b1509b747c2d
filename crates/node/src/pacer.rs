//! Keeps a busy loop's turns a little apart. A turn costs wake-ups and system calls however little is in
//! it, so fewer and fuller turns do the same work with much less CPU, for a delay that nobody notices.
//!
//! A rest pays only if work piles up meanwhile, and not if a lone client is waiting to send its next
//! request. So after a rest that gathered little, the loop runs freely for a while.
//!
//! On a machine of few cores, turns compete with the packets and the reads that they cause. There, the longer turns take,
//! the further apart they are, up to a limit. So a small, slow machine gives up a little latency before it runs out of time.

use std::ops::RangeInclusive;
use std::time::{Duration, Instant};

pub struct Pacer {
    periods: RangeInclusive<Duration>,
    /// How much work a turn must find for the rest before it to have paid.
    worthwhile: usize,
    cores: u32,
    turn_began: Instant,
    /// Falls with each turn that finds too little, and the loop rests while it is above zero.
    credit: u32,
    next_trial: Instant,
}

impl Pacer {
    const CREDIT: u32 = 4;
    const TRIAL_EVERY: Duration = Duration::from_millis(100);
    /// Turns should take one part in this many of the machine's time.
    const SHARE: u32 = 5;

    pub fn new(periods: RangeInclusive<Duration>, worthwhile: usize) -> Pacer {
        let cores = std::thread::available_parallelism().map_or(1, |cores| cores.get() as u32);
        Pacer {
            periods,
            worthwhile,
            cores,
            turn_began: Instant::now(),
            credit: 0,
            next_trial: Instant::now(),
        }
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
            std::thread::sleep(
                (self.turn_began + self.period_after(now - woke)).saturating_duration_since(now),
            );
        }
        self.turn_began = Instant::now();
    }

    fn period_after(&self, turn: Duration) -> Duration {
        (turn * Pacer::SHARE / self.cores).clamp(*self.periods.start(), *self.periods.end())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn dear_turns_are_further_apart_only_on_a_small_machine_and_only_up_to_the_limit() {
        let period = |cores, turn_us| {
            let periods = Duration::from_millis(2)..=Duration::from_millis(6);
            Pacer { cores, ..Pacer::new(periods, 1) }.period_after(Duration::from_micros(turn_us)).as_millis()
        };
        assert_eq!([period(1, 200), period(1, 800), period(1, 50_000)], [2, 4, 6]);
        assert_eq!([period(8, 200), period(8, 800), period(8, 2000)], [2, 2, 2]);
    }
}
