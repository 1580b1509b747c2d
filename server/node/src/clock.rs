//! The machine's steady clock and wall clock. The logic in `core/` never reads a clock, and is given the time instead.

use std::sync::atomic::{
    AtomicU64,
    Ordering::{Acquire, Relaxed, Release},
};
use std::time::{Duration, SystemTime};

use liana_model::{ClockBounds, Millis, Now};
pub use liana_os::micros;
use liana_os::steady;

/// The longest sleep of an event loop that has deferred some work, such as sending a hot item's changes.
pub const DEFERRED_WORK_DELAY: Duration = Duration::from_millis(5);

/// The process's [`ClockBounds`]. Each bound holds by itself, so they need not change together. But a thread that no
/// longer sees a jump must see the bounds that allow for it, so `VALID_UP_TO_US` is written last and read first.
static EARLIEST_US: AtomicU64 = AtomicU64::new(ClockBounds::NONE.earliest_us);
static LATEST_US: AtomicU64 = AtomicU64::new(ClockBounds::NONE.latest_us);
static VALID_UP_TO_US: AtomicU64 = AtomicU64::new(ClockBounds::NONE.valid_up_to_us);

/// Both clocks. If the machine's wall clock is wrong, the other nodes' time takes its place.
pub fn now() -> Now {
    bounds().correct(uncorrected())
}

/// The time by which to judge certificates. A wrong clock that the peers have outvoted must not make them all look expired.
/// Nor may the late guess that follows a jump, since only a new connection can correct that.
pub fn for_certificates() -> Now {
    let (bounds, own) = (bounds(), uncorrected());
    if bounds.are_confirmed(own) { bounds.correct(own) } else { own }
}

/// By how many milliseconds the machine's wall clock is at least ahead of the other nodes'.
pub fn offset_ms() -> i64 {
    bounds().offset_ms(uncorrected())
}

/// Corrects all later readings by what the node has learned of its peers' clocks.
pub fn set_bounds(bounds: ClockBounds) {
    EARLIEST_US.store(bounds.earliest_us, Relaxed);
    LATEST_US.store(bounds.latest_us, Relaxed);
    VALID_UP_TO_US.store(bounds.valid_up_to_us, Release);
}

fn bounds() -> ClockBounds {
    ClockBounds {
        valid_up_to_us: VALID_UP_TO_US.load(Acquire),
        earliest_us: EARLIEST_US.load(Relaxed),
        latest_us: LATEST_US.load(Relaxed),
    }
}

/// Both clocks, as the machine has them.
pub fn uncorrected() -> Now {
    let steady = steady();
    let wall = SystemTime::now().duration_since(SystemTime::UNIX_EPOCH).unwrap_or_default();
    Now { steady, wall_us: wall.as_micros() as u64 }
}

/// Returns the time on the steady clock at which a sleep that begins now would end.
pub fn after(timeout: Duration) -> Millis {
    now().steady.saturating_add(timeout.as_millis().try_into().unwrap_or(Millis::MAX))
}

/// Fires once in each period. Ticks that were missed, as when the process was paused, are skipped.
pub struct Ticker {
    period: Millis,
    next: Millis,
}

impl Ticker {
    pub fn new(period: Millis) -> Ticker {
        Ticker { period, next: 0 }
    }

    /// Returns whether a tick is due, and if so schedules the next.
    pub fn fires(&mut self, now: Now) -> bool {
        let due = now.steady >= self.next;
        if due {
            self.next = (self.next + self.period).max(now.steady + self.period / 2);
        }
        due
    }

    /// Returns how long ago the next tick was due, which is zero if it is not due yet or is the first.
    pub fn overdue(&self, now: Now) -> Millis {
        if self.next == 0 { 0 } else { now.since(self.next) }
    }

    /// Returns how long an event loop may sleep before the next tick. A loop that is `busy` must not sleep.
    pub fn timeout(&self, busy: bool) -> Duration {
        Duration::from_millis(if busy { 0 } else { self.next.saturating_sub(now().steady) })
    }
}
