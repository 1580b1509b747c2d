//! Tells a thread or a leader that has too much work from one that is only interrupted.
//!
//! A machine whose time is stolen makes commands wait, but catches up whenever it runs, and shedding would not make it any
//! quicker. One that is overloaded never catches up. So its time is divided into steps, of which each ends with some work. A
//! stop is then one step however long it lasts, and the other steps show whether the time that is left is enough.

/// Of the last eight steps, this many must have been without a queue.
const MIN_QUICK_STEPS: u32 = 2;

/// Whether a thread or a leader has lately had time to spare.
#[derive(Clone, Copy, Default)]
pub struct Room {
    /// One bit for each of the last steps, which is set if work was queued throughout.
    busy_steps: u8,
}

impl Room {
    pub fn note_step(&mut self, was_busy: bool) {
        self.busy_steps = self.busy_steps << 1 | u8::from(was_busy);
    }

    pub fn is_left(self) -> bool {
        self.busy_steps.count_zeros() >= MIN_QUICK_STEPS
    }
}
