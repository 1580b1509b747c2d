//! A worker's readings of the clock, and what it does when they show that it has been frozen.
//!
//! A command's time must not be earlier than its arrival, or `MAXAGE` would accept older data than it allows. So the
//! clock is read after the sockets.
//!
//! Nor may it be much later. A write that has waited in a socket through a long freeze may have been made through
//! another follower since, and its `ONCE` key may have expired. Nothing tells how long a command has waited there, so
//! a connection from before the freeze is closed at its next write. To a client, that means `UNKNOWN`. A read may be
//! of any age, and is answered.

use std::sync::atomic::Ordering::Relaxed;

use liana_model::Millis;
use liana_protocol::input_age::LONG_FREEZE;

use super::Worker;
use crate::clock;

impl Worker<'_> {
    /// Reads the clock at the start of an iteration.
    pub fn start_timing(&mut self) {
        self.read_clock();
        self.began = self.thread_state.now;
    }

    /// This must be called between reading a socket and running its commands.
    pub(super) fn read_clock(&mut self) {
        let before = std::mem::replace(&mut self.thread_state.now, clock::now());
        let gap = self.thread_state.now.since(before.steady);
        if gap > LONG_FREEZE {
            self.distrust_clients_after_freeze(gap);
        }
    }

    #[cold]
    fn distrust_clients_after_freeze(&mut self, gap: Millis) {
        let seconds = gap / 1000;
        tracing::warn!(
            seconds,
            "a thread has not run for a long time, so its clients must reconnect to write"
        );
        self.node.trusts_from.fetch_max(self.thread_state.now.steady, Relaxed);
        for (_, client) in &mut self.clients {
            client.session.distrust_input();
        }
    }

    /// Whether a connection was accepted before the last long freeze, or may have spent it in a listener's backlog.
    pub(super) fn may_have_waited_through_freeze(&self, opened_after: Millis) -> bool {
        opened_after < self.node.trusts_from.load(Relaxed)
    }
}
