//! Shares a node's connections among its workers, which are a leader's workers or a follower's cache partitions.
//!
//! Every worker is told of every connection that comes up or goes down, and has a [`Connections`] of its own. Both sides
//! count those events, so whatever a slow worker wrote for an earlier connection is [dropped](Connections::forward).
//! Only the multiplexer gossips. Each tier has a dispatcher, which decides which worker a message concerns.

use std::collections::BTreeSet;
use std::sync::Arc;

use liana_model::NodeId;
use liana_model::cluster::Topology;

use super::connections::{ConnectionEvent, Connections, Outgoing};
use super::gossip::Gossip;
use super::message::Message;

/// What a worker is told about its node's connections.
#[derive(Debug)]
pub enum ConnectionInput {
    /// The connection to a peer has come up, gone down, or delivered a message.
    Connection(NodeId, ConnectionEvent),
    /// Says whether the peer's connection now has so many unsent bytes that it should be given only what is essential.
    Congested(NodeId, bool),
    /// The node has adopted a later cluster config.
    ClusterConfig(Arc<Topology>),
}

/// A node's real connections, and a queue of inputs for each of its workers.
pub struct Multiplexer<Input> {
    topology: Arc<Topology>,
    connections: Connections,
    gossip: Gossip,
    /// The peers whose connections the workers have been told are congested.
    congested: BTreeSet<NodeId>,
    /// The inputs that each worker has yet to be given.
    inputs: Vec<Vec<Input>>,
}

impl<Input: From<ConnectionInput>> Multiplexer<Input> {
    /// Creates a multiplexer for workers that have opened with the cluster config `topology`.
    pub fn new(topology: Arc<Topology>, workers: usize) -> Self {
        let connections = Connections::new(topology.nodes().len());
        let inputs = (0..workers).map(|_| Vec::new()).collect();
        Multiplexer { topology, connections, gossip: Gossip::default(), congested: BTreeSet::new(), inputs }
    }

    /// The buffers from which the driver sends.
    pub fn connections(&mut self) -> &mut Connections {
        &mut self.connections
    }

    /// The node's latest cluster config. Every worker has it too, once the worker has handled its inputs.
    pub fn topology(&self) -> &Arc<Topology> {
        &self.topology
    }

    /// Whether any worker has inputs waiting.
    pub fn has_inputs(&self) -> bool {
        self.inputs.iter().any(|inputs| !inputs.is_empty())
    }

    /// The worker's waiting inputs, for the caller to add to or to drain.
    #[inline]
    pub fn inputs(&mut self, worker: usize) -> &mut Vec<Input> {
        &mut self.inputs[worker]
    }

    /// Takes the worker's waiting inputs, to be sent to its thread.
    pub fn take_inputs(&mut self, worker: usize) -> Vec<Input> {
        let inputs = &mut self.inputs[worker];
        // The next batch is likely to be of the same size.
        std::mem::replace(inputs, Vec::with_capacity(inputs.len()))
    }

    /// Queues a peer's message for one worker.
    #[inline]
    pub fn pass(&mut self, worker: usize, peer: NodeId, message: Message) {
        self.inputs[worker].push(ConnectionInput::Connection(peer, ConnectionEvent::Message(message)).into());
    }

    /// Queues the same input for every worker.
    pub fn tell_all(&mut self, input: impl Fn() -> ConnectionInput) {
        self.inputs.iter_mut().for_each(|inputs| inputs.push(input().into()));
    }

    /// Records that a connection has come up or gone down, and tells every worker.
    pub fn connection_changed(&mut self, peer: NodeId, up: bool) {
        self.connections.set_connected(peer, up);
        self.congested.remove(&peer);
        self.gossip.connection_changed(peer, &self.topology, &mut self.connections);
        self.tell_all(|| {
            ConnectionInput::Connection(peer, if up { ConnectionEvent::Up } else { ConnectionEvent::Down })
        });
    }

    /// Handles a message about cluster configs, and ignores any other.
    pub fn handle_gossip(&mut self, from: NodeId, message: &Message) {
        if let Some(next) = self.gossip.handle(from, message, &self.topology, &mut self.connections) {
            self.adopt(Arc::new(next));
        }
    }

    /// Switches to a later cluster config, and tells the peers and the workers.
    pub fn adopt(&mut self, topology: Arc<Topology>) {
        self.gossip.adopted(&topology, &mut self.connections);
        self.tell_all(|| ConnectionInput::ClusterConfig(topology.clone()));
        self.topology = topology;
    }

    /// Takes the bytes that a worker has written, and the peers to which it needs connections.
    pub fn forward(&mut self, outgoing: Vec<Outgoing>, wanted: BTreeSet<NodeId>) {
        for bytes in outgoing {
            let peer = bytes.peer;
            self.connections.forward(bytes);
            if self.connections.is_congested_locally(peer) && self.congested.insert(peer) {
                self.tell_all(|| ConnectionInput::Congested(peer, true));
            }
        }
        for peer in wanted {
            self.connections.want(peer);
        }
    }

    /// Tells the workers which connections are no longer congested. The driver must call it after sending.
    pub fn note_sent(&mut self) {
        for peer in std::mem::take(&mut self.congested) {
            if self.connections.is_congested_locally(peer) {
                self.congested.insert(peer);
            } else {
                self.tell_all(|| ConnectionInput::Congested(peer, false));
            }
        }
    }
}
