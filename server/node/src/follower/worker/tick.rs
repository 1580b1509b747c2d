//! What a worker does on each tick. Its work must not grow with the clients, of which it may have tens of thousands.

use liana_follower::TICK;
use liana_model::cluster::Role;
use mio::{Registry, Token};

use super::Worker;
use crate::follower::timeouts::REVIEW_CLIENTS_WITHIN;

/// A tick reviews at least this many clients.
const MIN_REVIEWED: usize = 64;

impl Worker<'_> {
    /// Reports metrics, enforces the limit on memory, retries paused sessions, and reviews the clients whose turn it is.
    pub(super) fn tick(&mut self, registry: &Registry) {
        self.beats.tick(self.thread_state.now);
        self.count_followers();
        self.report();
        self.memory_budget.enforce(&mut self.clients);
        for slab_key in self.paused_clients.drain(..) {
            if let Some(client) = self.clients.get_mut(slab_key) {
                client.awaits_tick = false;
                client.mark_ready(slab_key, &mut self.ready_clients);
            }
        }
        let (places, is_leaving) = (self.clients.capacity(), self.context.lifecycle.is_leaving());
        let share = places.div_ceil((REVIEW_CLIENTS_WITHIN / TICK) as usize).max(MIN_REVIEWED);
        for _ in 0..if is_leaving { places } else { share.min(places) } {
            self.last_reviewed = (self.last_reviewed + 1) % places;
            self.review(self.last_reviewed, is_leaving, registry);
        }
    }

    fn review(&mut self, slab_key: usize, is_leaving: bool, registry: &Registry) {
        let Some(client) = self.clients.get_mut(slab_key) else { return };
        if client.has_timed_out(self.context.options.limits.idle, self.thread_state.now) {
            client.disconnect();
        }
        client.session.update_client_list(client.input.bytes());
        if is_leaving {
            client.session.end_input();
        }
        if client.is_on_beat {
            self.beats.place(client, Token(slab_key), registry);
        }
        if client.is_finished() {
            client.mark_ready(slab_key, &mut self.ready_clients);
        }
    }

    fn count_followers(&mut self) {
        let topology = &self.node.shared.schema().topology;
        if self.followers.1 != Some(topology.epoch()) {
            let followers = topology.present_in(topology.region_of(self.context.me), Role::Follower);
            let serving = followers.filter(|&follower| !topology.is_vacant(follower)).count();
            self.followers = (serving.max(1) as u64, Some(topology.epoch()));
        }
    }
}
