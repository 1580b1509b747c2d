//! Passes each message that a leader node receives to the worker that it concerns.

use std::collections::BTreeMap;
use std::sync::Arc;

use liana_model::cluster::{Role, Topology};
use liana_model::token_keys::TokenKeys;
use liana_model::{Millis, NodeId, ShardId};
use liana_protocol::peer::raft::SharedHeartbeat;
use liana_protocol::peer::{ConnectionEvent, Message, Multiplexer};
use liana_store::WorkerAssignment;

use super::queues::{Input, Output};
use crate::forwarding::OutboxRequest;

/// The part of a leader node that stands between its connections and its workers.
pub struct Dispatcher {
    /// The node's real connections, and the inputs that wait for each worker.
    pub mux: Multiplexer<Input>,
    me: NodeId,
    assignment: WorkerAssignment,
}

impl Dispatcher {
    /// Creates the dispatcher of the node `me`. `topology` is the cluster config with which the workers have opened.
    /// The caller fills `token_keys` from its disk, and saves those that the dispatcher adds.
    pub fn new(
        me: NodeId,
        topology: Arc<Topology>,
        assignment: WorkerAssignment,
        token_keys: Arc<TokenKeys>,
    ) -> Dispatcher {
        Dispatcher { mux: Multiplexer::new(me, topology, assignment.workers(), token_keys), me, assignment }
    }

    /// Turns an event on the connection to `peer` into inputs for the workers that it concerns.
    pub fn handle(&mut self, peer: NodeId, event: ConnectionEvent) {
        match event {
            ConnectionEvent::Up => self.connection_changed(peer, true),
            ConnectionEvent::Down => self.connection_changed(peer, false),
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

    /// Takes one iteration's output from a worker. Each worker's outputs must come in the order in which it made them.
    pub fn collect(&mut self, output: Output) {
        // The config is adopted first, because the rest of the output may name a node that the config adds.
        if let Some(config) = output.config
            && config.epoch() > self.mux.topology().epoch()
        {
            self.mux.adopt(config);
        }
        self.mux.forward(output.outgoing, output.wanted);
        for message in output.local {
            let worker = self.worker_for(&message).expect("a local message concerns a shard");
            self.mux.inputs(worker).push(Input::Local(message));
        }
    }

    /// Followers have no connections to each other. So whenever a follower connects or disconnects, the leader tells
    /// the followers of that region which of them it is connected to.
    fn connection_changed(&mut self, peer: NodeId, up: bool) {
        self.mux.connection_changed(peer, up);
        let topology = self.mux.topology().clone();
        let connections = self.mux.connections();
        if topology.node(peer).role == Role::Follower {
            let followers = topology.present_in(topology.region_of(peer), Role::Follower);
            let connected: Vec<_> = followers.filter(|&follower| connections.is_up(follower)).collect();
            connections.broadcast(connected.iter().copied(), &Message::Followers(connected.clone()));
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
        for (shard, term_or_index) in shards.into_iter().take(self.mux.topology().shards().len()) {
            parts[self.assignment.worker_of(shard)].push((shard, term_or_index));
        }
        for (worker, shards) in parts.into_iter().enumerate().filter(|(_, shards)| !shards.is_empty()) {
            self.mux.pass(worker, peer, Message::SharedHeartbeat(SharedHeartbeat { step, shards }));
        }
    }

    /// Returns `None` for a message that does not belong to a single shard, or that only followers receive.
    fn worker_for(&self, message: &Message) -> Option<usize> {
        let shard = match *message {
            Message::Outcome { origin, request, .. } if origin == self.me => {
                OutboxRequest::decode(request).source
            }
            Message::Fetch { key, .. } | Message::Query { key, .. } => self.mux.topology().shard_of(key.id),
            Message::Hedge(ref hedge) => self.mux.topology().shard_of(hedge.key.id),
            Message::Propose(ref proposal) => proposal.shard,
            Message::Scan { ref scan, .. } => scan.shard,
            Message::Subscribe { shard, .. }
            | Message::AwaitWatermark { shard, .. }
            | Message::Unsubscribe { shard }
            | Message::ReadFeed { shard, .. }
            | Message::Outcome { shard, .. }
            | Message::Group { shard, .. }
            | Message::DropSubscription { shard, .. }
            | Message::LastReported { shard, .. }
            | Message::FurthestSeen { shard, .. } => shard,
            Message::Ping
            | Message::HeartbeatRequest { .. }
            | Message::SharedHeartbeat(_)
            | Message::Epoch(_)
            | Message::TokenKeys(_)
            | Message::ClockRequest { .. }
            | Message::ClockReading { .. }
            | Message::ClusterConfig(_)
            | Message::Followers(_)
            | Message::Heartbeat { .. }
            | Message::ForwardingFailed { .. }
            | Message::Stream { .. }
            | Message::HedgeAnswer(_)
            | Message::FeedPage { .. }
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

    /// Returns a dispatcher that is connected to a follower, and the connections of a worker that knows so.
    fn connected() -> (Dispatcher, Connections) {
        let topology = Arc::new(Topology::new(ClusterSpec::uniform(1, 1, 1, Survive::Nothing)).unwrap());
        let mut dispatcher =
            Dispatcher::new(0, topology, WorkerAssignment::from_table(&[0, 1]), Arc::default());
        let mut connections = Connections::new(2);
        dispatcher.handle(FOLLOWER, ConnectionEvent::Up);
        connections.set_connected(FOLLOWER, true);
        (dispatcher, connections)
    }

    fn output(connections: &mut Connections, message: &Message) -> Output {
        connections.send(FOLLOWER, message);
        Output { outgoing: connections.take_outgoing(), ..Output::default() }
    }

    #[test]
    fn what_a_slow_worker_wrote_for_an_old_connection_never_goes_on_the_new_one() {
        let (mut dispatcher, mut connections) = connected();
        dispatcher.handle(FOLLOWER, ConnectionEvent::Down);
        dispatcher.handle(FOLLOWER, ConnectionEvent::Up);
        // The dispatcher's own first message on the new connection is sent.
        let announcement = dispatcher.mux.connections().pending(FOLLOWER).len();
        dispatcher.mux.connections().consume(FOLLOWER, announcement);
        dispatcher.collect(output(&mut connections, &Message::Ping));
        assert!(dispatcher.mux.connections().pending(FOLLOWER).is_empty());

        connections.set_connected(FOLLOWER, false);
        connections.set_connected(FOLLOWER, true);
        dispatcher.collect(output(&mut connections, &Message::Ping));
        assert!(!dispatcher.mux.connections().pending(FOLLOWER).is_empty());
    }

    #[test]
    fn every_worker_hears_when_one_has_congested_a_connection_and_when_the_connection_has_drained() {
        let (mut dispatcher, mut connections) = connected();
        dispatcher.collect(output(&mut connections, &Message::ClusterConfig(vec![0; 17 << 20].into())));
        dispatcher.mux.note_sent();
        assert!(matches!(dispatcher.mux.take_inputs(1)[..], [_, Input::Congested(FOLLOWER, true)]));

        dispatcher.mux.connections().consume(FOLLOWER, 2 << 20);
        dispatcher.mux.note_sent();
        assert!(matches!(dispatcher.mux.take_inputs(1)[..], [Input::Congested(FOLLOWER, false)]));
    }
}
