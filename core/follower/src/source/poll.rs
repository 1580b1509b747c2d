//! Moves a shard's stream to the replica that the [rule] has chosen.

use std::sync::Mutex;

use liana_model::Now;
use liana_protocol::peer::Connections;

use super::{Contacts, HeartbeatRequests, Scouts, Source, Stream, rule};
use crate::shared::PartitionView;

impl Source {
    /// Requests the heartbeats that are due, and moves the stream if the rule says so. Call this on each
    /// tick, and after any event that the rule depends on.
    pub fn poll(
        &mut self,
        view: &PartitionView,
        requests: &mut HeartbeatRequests,
        scouts: &Mutex<Scouts>,
        contacts: &mut Contacts,
        connections: &mut Connections,
        now: Now,
    ) {
        if self.route(now).is_some() {
            self.routed_at = now.steady;
        }
        if self.replicas.iter().any(|replica| replica.may_answer(now)) {
            self.answerable_at = now.steady;
        }
        self.request_heartbeats(requests, scouts, connections, now);
        self.request_contacts(contacts, connections, now);
        self.review_contacts(contacts, &view.topology, now);
        if self.reads_held().contains(&now.steady) {
            self.held_at = Some(now.steady);
        }
        match (rule::choose(self, now), self.stream) {
            (None, _) => {}
            (Some(choice), Stream::Open { from }) if choice.node == from => {}
            (Some(choice), Stream::Opening { choice: awaited, .. }) if choice == awaited => {}
            (Some(choice), _) => {
                let subscriptions = self.subscriptions_for(choice.node, view);
                self.subscribe(choice, subscriptions, connections)
            }
        }
    }
}
