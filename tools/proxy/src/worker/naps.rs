//! Keeps the wake-ups of a thread that [gathers](crate::upstream::gathering) apart, as a network card moderates its interrupts.
//!
//! Waking a thread costs it and the sender more than the command does, and a read that comes early only waits for the tick.

use std::cell::Cell;
use std::time::{Duration, Instant};

const BETWEEN_WAKE_UPS: Duration = Duration::from_micros(500);

thread_local! {
    static IS_ON: Cell<bool> = const { Cell::new(false) };
    static WOKE_AT: Cell<Option<Instant>> = const { Cell::new(None) };
}

pub fn set(is_on: bool) {
    IS_ON.set(is_on);
}

/// Call this whenever the thread has run out of work.
pub fn nap() {
    if IS_ON.get() {
        let awake_for = WOKE_AT.get().map_or(Duration::MAX, |at| at.elapsed());
        std::thread::sleep(BETWEEN_WAKE_UPS.saturating_sub(awake_for));
        WOKE_AT.set(Some(Instant::now()));
    }
}
