//! Decides from what a client has sent whether [the sweep](crate::worker) may serve it, and how soon it must look at its socket.

use liana_model::Millis;

use super::Connection;
use crate::port::release_if_empty;
use crate::upstream::Upstream;

/// A connection that has made this many reads, and has sent a follower nothing else, is taken to be only for reads.
const READS_OF_READER: u32 = 64;
/// A move into the sweep and back takes four system calls, so a connection that has left it stays out for this long.
const STAY_OUT_FOR: Millis = 1000;

/// When a swept client's input is taken.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Urgency {
    AtOnce,
    /// Its reads would wait for the tick anyway.
    BeforeTick,
}

#[derive(Default)]
pub struct Habits {
    reads: u32,
    has_sent_others: bool,
    unswept_until: Millis,
}

impl Habits {
    #[inline]
    pub fn note_read(&mut self) {
        self.reads = self.reads.saturating_add(1);
    }

    /// Notes a write, or any other command that does not wait for a tick.
    pub fn note_other(&mut self) {
        self.has_sent_others = true;
    }

    fn urgency(&self) -> Urgency {
        if self.reads >= READS_OF_READER && !self.has_sent_others {
            Urgency::BeforeTick
        } else {
            Urgency::AtOnce
        }
    }
}

impl Connection {
    /// Returns `None` if the connection needs its own task, as it does while its input or its output is held up.
    #[inline]
    pub fn urgency(&self, upstream: &Upstream) -> Option<Urgency> {
        let is_flowing = !self.port.has_input_ended
            && !self.intake.is_paused()
            && !self.intake.has_backlog()
            && self.port.unsent() == 0;
        let is_welcome = upstream.is_ticking && upstream.now >= self.habits.unswept_until;
        (is_flowing && is_welcome && !self.is_stranger()).then(|| self.habits.urgency())
    }

    pub fn keep_out_of_sweep(&mut self, now: Millis) {
        self.habits.unswept_until = now + STAY_OUT_FOR;
    }

    pub fn release_buffers(&mut self) {
        release_if_empty(&mut self.port.input);
        release_if_empty(&mut self.port.output);
        self.queue.release_if_empty();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_connection_that_has_read_much_and_has_never_written_waits_for_the_tick() {
        let mut habits = Habits::default();
        (1..READS_OF_READER).for_each(|_| habits.note_read());
        assert_eq!(habits.urgency(), Urgency::AtOnce);
        habits.note_read();
        assert_eq!(habits.urgency(), Urgency::BeforeTick);
        habits.note_other();
        (0..100_000).for_each(|_| habits.note_read());
        assert_eq!(habits.urgency(), Urgency::AtOnce);
    }
}
