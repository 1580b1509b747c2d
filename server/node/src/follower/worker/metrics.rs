//! What a worker measures, and adds to the node's metrics.

use liana_health::{LATE_AFTER, Latencies, Stage};
use liana_model::Millis;

use super::Worker;
use crate::follower::client_id;
use crate::follower::timeouts::MIN_STALL;

impl Worker<'_> {
    /// The wait in a socket cannot be measured. But a tick that is late shows how long the thread has not looked at its
    /// sockets, as when it had no CPU, and that is how long the commands of this iteration may have waited.
    pub(super) fn note_tick_delay(&mut self, overdue: Millis) {
        let mut delay = Latencies::default();
        delay.record(overdue * 1000, 1);
        self.context.metrics.requests.stalls.add(&delay);
        if overdue >= MIN_STALL {
            self.thread_state.stall = overdue;
        }
    }

    /// Every hit had arrived at the start of the iteration and has been sent by its end, so one latency serves for all.
    #[inline]
    pub(super) fn time_hits(&mut self, hits: u64, took_us: u64) {
        self.latencies.record(took_us, hits);
        self.thread_state.commands.end_iteration(took_us);
        if took_us > LATE_AFTER * 1000 {
            self.thread_state.activity.late_reads[Stage::Follower as usize] += hits;
        }
    }

    pub(super) fn report_failed_logins(&mut self) {
        for id in self.thread_state.failed_logins.drain(..) {
            let client = self.clients.get(client_id::slab_key_of(id)).filter(|client| client.id == id);
            let address = client.and_then(|client| client.socket.peer_address());
            self.context.metrics.security.note_failed_login("resp", address.map(|address| address.ip()));
        }
    }

    pub(super) fn report(&mut self) {
        let before = std::mem::replace(&mut self.reported_on_beat, self.beats.connections());
        self.context.metrics.batched_connections.add(self.reported_on_beat as i64 - before as i64);
        let requests = &self.context.metrics.requests;
        requests.reads.add(&std::mem::take(&mut self.latencies));
        requests.add(&std::mem::take(&mut self.thread_state.activity));
        self.context.metrics.commands.add(self.thread_state.commands.take());
        // If a health report holds the lock, the samples wait for the next tick.
        if let Ok(mut samples) = requests.read_samples.try_lock() {
            self.thread_state
                .sampler
                .drain()
                .for_each(|(key, reads)| samples.add(self.thread_state.now.steady, key, reads));
        }
    }
}
