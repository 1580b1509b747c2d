//! Runs a shard's timers, and applies the [rule].

use std::sync::Mutex;

use liana_model::Now;
use liana_model::cluster::Topology;
use liana_protocol::peer::Connections;

use super::{Choice, Contacts, HeartbeatRequests, Scouts, Source, Stream, rule};

impl Source {
    /// Requests the heartbeats that are due, and returns the replica to [subscribe](Source::subscribe) to, if the rule
    /// moves the stream. Call this on each tick, and after any event that the rule depends on.
    #[must_use]
    pub fn poll(
        &mut self,
        topology: &Topology,
        requests: &mut HeartbeatRequests,
        scouts: &Mutex<Scouts>,
        contacts: &mut Contacts,
        connections: &mut Connections,
        now: Now,
    ) -> Option<Choice> {
        if self.route(now).is_some() {
            self.routed_at = now.steady;
        }
        if self.replicas.iter().any(|replica| replica.may_answer(now)) {
            self.answerable_at = now.steady;
        }
        self.request_heartbeats(requests, scouts, connections, now);
        self.request_contacts(contacts, connections, now);
        self.review_contacts(contacts, topology, now);
        if self.reads_held().contains(&now.steady) {
            self.held_at = Some(now.steady);
        }
        rule::choose(self, now).filter(|&choice| match self.stream {
            Stream::Absent => true,
            Stream::Opening { choice: awaited, .. } => choice != awaited,
            Stream::Open { from } => choice.node != from,
        })
    }
}
