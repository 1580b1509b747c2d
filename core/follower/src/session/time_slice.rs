//! Limits how long one session may keep its thread.
//!
//! The size of a command says little about its cost. Twenty bytes can ask for a hit of 100 ns, for a search
//! of a thousand links, or for a megabyte that must be copied into memory which the kernel has yet to map. So
//! the time itself is measured. The thread starts a slice, and the session looks at the clock after each
//! batch of reads and after each other command. Once the slice is over, the session yields, and its remaining
//! input waits for the next slice.

/// A time in microseconds.
pub type Micros = u64;

/// The length of a slice. A connection's share of input for one iteration takes a quarter of this if its
/// commands are plain hits.
const LENGTH: Micros = 1000;

/// The time that the running session has left. Until [`TimeSlice::start`] is called, no clock is read and no
/// session yields for lack of time.
#[derive(Default)]
pub struct TimeSlice {
    running: Option<Running>,
    is_over: bool,
}

struct Running {
    clock: fn() -> Micros,
    started_at: Micros,
}

impl TimeSlice {
    /// Starts a slice for the session that is about to be given input. `clock` must never go back.
    #[inline]
    pub fn start(&mut self, clock: fn() -> Micros) {
        self.running = Some(Running { clock, started_at: clock() });
    }

    /// Ends the slice, and returns how long it took. That is zero if none was started.
    #[inline]
    pub fn stop(&mut self) -> Micros {
        let elapsed = self.elapsed();
        *self = TimeSlice::default();
        elapsed
    }

    /// Whether the slice had run out when the session last looked at the clock.
    #[inline]
    pub fn is_over(&self) -> bool {
        self.is_over
    }

    #[inline]
    pub(super) fn look_at_clock(&mut self) {
        self.is_over = self.elapsed() >= LENGTH;
    }

    #[inline]
    fn elapsed(&self) -> Micros {
        self.running.as_ref().map_or(0, |running| (running.clock)() - running.started_at)
    }
}
