//! The seeds of `liana-sim --shrink`, in which some [limits](liana_model::limit) are tiny, and time slices end at random.

use std::cell::Cell;

use liana_model::mix64;

use crate::scenario::Totals;
use crate::time::Micros;
use crate::violation::Checked;

/// A session's slice lasts a millisecond, so it ends after about two looks at the clock.
const LONGEST_STEP: Micros = 1200;

thread_local! {
    /// The time by which sessions' slices are measured, while a seed with shrunk limits runs on this thread.
    static SLICE_CLOCK: Cell<Option<Micros>> = const { Cell::new(None) };
}

/// Whether this build can shrink limits.
pub const IS_AVAILABLE: bool = cfg!(feature = "planted-defects");

/// Runs one seed with shrunk limits, and adds to its totals how often each was passed.
pub fn with_shrunk_limits(seed: u64, run: impl FnOnce() -> Checked<Totals>) -> Checked<Totals> {
    #[cfg(feature = "planted-defects")]
    liana_model::limit::shrinking::begin(seed);
    SLICE_CLOCK.set(Some(mix64(seed) >> 16));
    let outcome = run();
    SLICE_CLOCK.set(None);
    #[cfg(feature = "planted-defects")]
    let outcome = {
        let limits = liana_model::limit::shrinking::end();
        outcome.map(|totals| Totals { limits, ..totals })
    };
    outcome
}

pub fn is_on() -> bool {
    SLICE_CLOCK.get().is_some()
}

/// Moves on by a random step whenever it is read.
pub fn slice_clock() -> Micros {
    SLICE_CLOCK.set(SLICE_CLOCK.get().map(|time| time + 1 + mix64(time) % LONGEST_STEP));
    SLICE_CLOCK.get().unwrap_or(0)
}
