//! Runs a shard's timers, and applies the [rule].

use std::sync::Mutex;

use liana_model::Now;
use liana_model::cluster::Topology;
use liana_protocol::peer::Connections;

use crate::contacts::Contacts;
use crate::heartbeats::HeartbeatRequests;
use crate::rule;
use crate::scouts::Scouts;
use crate::source::Source;
use crate::stream::Choice;
use crate::timers::Timer;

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
            self.timers.set(Timer::Routed, now.steady);
        }
        if self.replicas.iter().any(|replica| replica.may_answer(now)) {
            self.timers.set(Timer::Answerable, now.steady);
        }
        self.request_heartbeats(requests, scouts, connections, now);
        self.request_contacts(contacts, connections, now);
        self.review_contacts(contacts, topology, now);
        if self.reads_held().contains(&now.steady) {
            self.timers.set(Timer::Held, now.steady);
        }
        self.assert_invariants();
        rule::choose(self, now).filter(|&choice| !self.stream.satisfies(choice))
    }
}
