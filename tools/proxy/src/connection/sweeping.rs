//! Decides whether [the sweep](crate::worker) may serve a connection.

use liana_model::Millis;

use super::Connection;
use crate::port::release_if_empty;
use crate::upstream::Upstream;

/// A move into the sweep and back takes four system calls, so a connection that has left it stays out for this long.
const STAY_OUT_FOR: Millis = 1000;

impl Connection {
    /// A connection needs its own task while its input or its output is held up.
    #[inline]
    pub fn may_be_swept(&self, upstream: &Upstream) -> bool {
        let is_flowing = !self.port.has_input_ended
            && !self.intake.is_paused()
            && !self.intake.has_backlog()
            && self.port.is_flushed();
        is_flowing && upstream.is_ticking && upstream.now >= self.unswept_until && !self.is_stranger()
    }

    pub fn keep_out_of_sweep(&mut self, now: Millis) {
        self.unswept_until = now + STAY_OUT_FOR;
    }

    pub fn release_buffers(&mut self) {
        release_if_empty(&mut self.port.input);
        release_if_empty(&mut self.port.output);
        self.queue.release_if_empty();
    }
}
