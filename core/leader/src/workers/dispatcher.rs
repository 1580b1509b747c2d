//! Passes each message of a leader's links to the worker that it concerns.

use std::collections::BTreeMap;
use std::sync::Arc;

use liana_model::cluster::{Role, Topology};
use liana_model::{Millis, NodeId, ShardId};
use liana_protocol::peer::raft::SharedHeartbeat;
use liana_protocol::peer::{ConnectionEvent, Message, Multiplexer};
use liana_store::WorkerAssignment;

use super::{Input, Output};
use crate::routing::source_of_inverse;

pub struct Dispatcher {
    pub mux: Multiplexer<Input>,
    me: NodeId,
    assignment: WorkerAssignment,
}

impl Dispatcher {
    /// `topology` is the shape with which the workers have opened.
    pub fn new(me: NodeId, topology: Arc<Topology>, assignment: WorkerAssignment) -> Dispatcher {
        Dispatcher { mux: Multiplexer::new(topology, assignment.workers()), me, assignment }
    }

    pub fn handle(&mut self, peer: NodeId, event: ConnectionEvent) {
        match event {
            ConnectionEvent::Up => self.link_changed(peer, true),
            ConnectionEvent::Down => self.link_changed(peer, false),
            ConnectionEvent::Message(Message::HeartbeatRequest { stamp, shards }) => {
                self.divide_heartbeat_request(peer, stamp, &shards)
            }
            ConnectionEvent::Message(Message::SharedHeartbeat(heartbeat)) => {
                self.divide_shared_heartbeat(peer, heartbeat)
            }
            ConnectionEvent::Message(message) => match self.worker_for(&message) {
                Some(worker) => self.mux.pass(worker, peer, message),
                None => self.mux.handle_gossip(peer, &message),
            },
        }
    }

    /// Each worker's outputs must come in the order in which it made them.
    pub fn collect(&mut self, output: Output) {
        // The shape comes first, since the rest may name a node that it adds.
        if let Some(shape) = output.shape.filter(|shape| shape.epoch() > self.mux.topology().epoch()) {
            self.mux.adopt(shape);
        }
        self.mux.forward(output.outgoing, output.wanted);
        for message in output.local {
            let worker = self.worker_for(&message).expect("a local message concerns a shard");
            self.mux.inputs(worker).push(Input::Local(message));
        }
    }

    /// Followers have no links to each other, so a leader tells each which of its region's followers it is linked to.
    fn link_changed(&mut self, peer: NodeId, up: bool) {
        self.mux.connection_changed(peer, up);
        let (topology, links) = (self.mux.topology().clone(), self.mux.connections());
        if topology.node(peer).role == Role::Follower {
            let followers = topology.present_in(topology.region_of(peer), Role::Follower);
            let linked: Vec<_> = followers.filter(|&follower| links.is_up(follower)).collect();
            links.broadcast(linked.iter().copied(), &Message::Followers(linked.clone()));
        }
    }

    fn divide_heartbeat_request(&mut self, follower: NodeId, stamp: Millis, shards: &[ShardId]) {
        let mut parts = BTreeMap::<usize, Vec<ShardId>>::new();
        for &shard in shards.iter().take(self.mux.topology().shards().len()) {
            parts.entry(self.assignment.worker_of(shard)).or_default().push(shard);
        }
        for (worker, shards) in parts {
            self.mux.pass(worker, follower, Message::HeartbeatRequest { stamp, shards });
        }
    }

    fn divide_shared_heartbeat(&mut self, peer: NodeId, SharedHeartbeat { step, shards }: SharedHeartbeat) {
        let mut parts = vec![Vec::new(); self.assignment.workers()];
        for entry in shards.into_iter().take(self.mux.topology().shards().len()) {
            parts[self.assignment.worker_of(entry.0)].push(entry);
        }
        for (worker, shards) in parts.into_iter().enumerate().filter(|(_, shards)| !shards.is_empty()) {
            self.mux.pass(worker, peer, Message::SharedHeartbeat(SharedHeartbeat { step, shards }));
        }
    }

    /// Returns `None` for a message that concerns no one worker.
    fn worker_for(&self, message: &Message) -> Option<usize> {
        let shard = match *message {
            Message::Outcome { origin, request, .. } if origin == self.me => source_of_inverse(request),
            Message::Fetch { key, .. } | Message::Query { key, .. } => self.mux.topology().shard_of(key.id),
            Message::Hedge(ref hedge) => self.mux.topology().shard_of(hedge.key.id),
            Message::Propose(ref proposal) => proposal.shard,
            Message::Scan { ref scan, .. } => scan.shard,
            Message::Subscribe { shard, .. }
            | Message::AwaitWatermark { shard, .. }
            | Message::Unsubscribe { shard }
            | Message::Outcome { shard, .. }
            | Message::Group { shard, .. }
            | Message::DropSubscription { shard, .. }
            | Message::LastReported { shard, .. }
            | Message::FurthestSeen { shard, .. } => shard,
            Message::Ping
            | Message::HeartbeatRequest { .. }
            | Message::SharedHeartbeat(_)
            | Message::Epoch(_)
            | Message::ClusterConfig(_)
            | Message::Followers(_)
            | Message::Heartbeat { .. }
            | Message::ForwardingFailed { .. }
            | Message::Stream { .. }
            | Message::HedgeAnswer(_)
            | Message::Scanned { .. } => return None,
        };
        Some(self.assignment.worker_of(shard))
    }
}

#[cfg(test)]
mod tests {
    use liana_model::cluster::{ClusterSpec, Survive};
    use liana_protocol::peer::Connections;

    use super::*;

    const FOLLOWER: NodeId = 1;

    /// A dispatcher with a link to a follower, and the links of a worker that has heard of that link.
    fn linked() -> (Dispatcher, Connections) {
        let topology = Arc::new(Topology::new(ClusterSpec::uniform(1, 1, 1, Survive::Nothing)).unwrap());
        let (mut dispatcher, mut links) =
            (Dispatcher::new(0, topology, WorkerAssignment::from_table(&[0, 1])), Connections::new(2));
        dispatcher.handle(FOLLOWER, ConnectionEvent::Up);
        links.set_connected(FOLLOWER, true);
        (dispatcher, links)
    }

    fn output(links: &mut Connections, message: &Message) -> Output {
        links.send(FOLLOWER, message);
        Output { outgoing: links.take_outgoing(), ..Output::default() }
    }

    #[test]
    fn what_a_slow_worker_wrote_for_an_old_link_never_goes_on_the_new_one() {
        let (mut dispatcher, mut links) = linked();
        dispatcher.handle(FOLLOWER, ConnectionEvent::Down);
        dispatcher.handle(FOLLOWER, ConnectionEvent::Up);
        // The dispatcher's own first message on the new link is sent.
        let announcement = dispatcher.mux.connections().pending(FOLLOWER).len();
        dispatcher.mux.connections().consume(FOLLOWER, announcement);
        dispatcher.collect(output(&mut links, &Message::Ping));
        assert!(dispatcher.mux.connections().pending(FOLLOWER).is_empty());

        links.set_connected(FOLLOWER, false);
        links.set_connected(FOLLOWER, true);
        dispatcher.collect(output(&mut links, &Message::Ping));
        assert!(!dispatcher.mux.connections().pending(FOLLOWER).is_empty());
    }

    #[test]
    fn every_worker_hears_when_one_has_congested_a_link_and_when_the_link_has_drained() {
        let (mut dispatcher, mut links) = linked();
        dispatcher.collect(output(&mut links, &Message::ClusterConfig(vec![0; 17 << 20].into())));
        dispatcher.mux.note_sent();
        assert!(matches!(dispatcher.mux.take_inputs(1)[..], [_, Input::Congested(FOLLOWER, true)]));

        dispatcher.mux.connections().consume(FOLLOWER, 2 << 20);
        dispatcher.mux.note_sent();
        assert!(matches!(dispatcher.mux.take_inputs(1)[..], [Input::Congested(FOLLOWER, false)]));
    }
}
