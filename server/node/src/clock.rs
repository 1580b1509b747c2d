//! The machine's clocks.

use std::sync::LazyLock;
use std::time::{Duration, Instant, SystemTime};

use liana_model::{Millis, Now};

/// A loop that holds something back, such as a hot item's changes, sleeps no longer than this.
pub const DEFERRED_WORK_DELAY: Duration = Duration::from_millis(5);

pub fn now() -> Now {
    static START: LazyLock<Instant> = LazyLock::new(Instant::now);
    let wall = SystemTime::now().duration_since(SystemTime::UNIX_EPOCH).unwrap_or_default();
    Now { steady: START.elapsed().as_millis() as Millis, wall_us: wall.as_micros() as u64 }
}

/// When a sleep that begins now would end, by the steady clock.
pub fn after(timeout: Duration) -> Millis {
    now().steady.saturating_add(timeout.as_millis().try_into().unwrap_or(Millis::MAX))
}

/// Fires once a period. Ticks that were missed, as in a pause, are not made up.
pub struct Ticker {
    period: Millis,
    next: Millis,
}

impl Ticker {
    pub fn new(period: Millis) -> Ticker {
        Ticker { period, next: 0 }
    }

    pub fn fires(&mut self, now: Now) -> bool {
        let due = now.steady >= self.next;
        if due {
            self.next = (self.next + self.period).max(now.steady + self.period / 2);
        }
        due
    }

    /// How long a loop may sleep.
    pub fn timeout(&self, busy: bool) -> Duration {
        Duration::from_millis(if busy { 0 } else { self.next.saturating_sub(now().steady) })
    }
}
