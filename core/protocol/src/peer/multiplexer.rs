//! Shares a node's links among its workers: a leader's workers, or a follower's partitions.
//!
//! Every worker is told of every link that comes up or goes down, and keeps a [`Links`] of its own. What a slow worker
//! wrote for a link that has since been replaced is [dropped](Links::forward). Only the multiplexer gossips. Each tier's
//! dispatcher decides which worker a message concerns.

use std::collections::BTreeSet;
use std::sync::Arc;

use liana_model::NodeId;
use liana_model::cluster::Topology;

use super::{ConnectionEvent, Connections, Message, Outgoing, gossip};

/// What a worker is told about its node's links.
#[derive(Debug)]
pub enum ConnectionInput {
    Connection(NodeId, ConnectionEvent),
    /// Whether the peer's link now holds so many unsent bytes that it should be given only what is essential.
    Congested(NodeId, bool),
    ClusterConfig(Arc<Topology>),
}

pub struct Multiplexer<Input> {
    topology: Arc<Topology>,
    links: Connections,
    /// The peers whose links the workers have been told are congested.
    congested: BTreeSet<NodeId>,
    /// What each worker has yet to be given.
    inputs: Vec<Vec<Input>>,
}

impl<Input: From<ConnectionInput>> Multiplexer<Input> {
    /// `topology` is the shape with which the workers have opened.
    pub fn new(topology: Arc<Topology>, workers: usize) -> Self {
        let (links, inputs) =
            (Connections::new(topology.nodes().len()), (0..workers).map(|_| Vec::new()).collect());
        Multiplexer { topology, links, congested: BTreeSet::new(), inputs }
    }

    pub fn connections(&mut self) -> &mut Connections {
        &mut self.links
    }

    /// No worker has an earlier shape, once it has handled its inputs.
    pub fn topology(&self) -> &Arc<Topology> {
        &self.topology
    }

    pub fn has_inputs(&self) -> bool {
        self.inputs.iter().any(|inputs| !inputs.is_empty())
    }

    /// What the worker has yet to be given, for the caller to add to or to take.
    #[inline]
    pub fn inputs(&mut self, worker: usize) -> &mut Vec<Input> {
        &mut self.inputs[worker]
    }

    pub fn take_inputs(&mut self, worker: usize) -> Vec<Input> {
        let inputs = &mut self.inputs[worker];
        // The next batch is likely to be of the same size.
        std::mem::replace(inputs, Vec::with_capacity(inputs.len()))
    }

    #[inline]
    pub fn pass(&mut self, worker: usize, peer: NodeId, message: Message) {
        self.inputs[worker].push(ConnectionInput::Connection(peer, ConnectionEvent::Message(message)).into());
    }

    pub fn tell_all(&mut self, input: impl Fn() -> ConnectionInput) {
        self.inputs.iter_mut().for_each(|inputs| inputs.push(input().into()));
    }

    pub fn connection_changed(&mut self, peer: NodeId, up: bool) {
        self.links.set_connected(peer, up);
        self.congested.remove(&peer);
        gossip::greet(peer, &self.topology, &mut self.links);
        self.tell_all(|| {
            ConnectionInput::Connection(peer, if up { ConnectionEvent::Up } else { ConnectionEvent::Down })
        });
    }

    /// Ignores a message that is not about shapes.
    pub fn handle_gossip(&mut self, from: NodeId, message: &Message) {
        if let Some(next) = gossip::hear(from, message, &self.topology, &mut self.links) {
            self.adopt(Arc::new(next));
        }
    }

    pub fn adopt(&mut self, topology: Arc<Topology>) {
        gossip::spread(&topology, &mut self.links);
        self.tell_all(|| ConnectionInput::ClusterConfig(topology.clone()));
        self.topology = topology;
    }

    /// Takes the bytes that a worker has written, and the peers to which it wants links.
    pub fn forward(&mut self, outgoing: Vec<Outgoing>, wanted: BTreeSet<NodeId>) {
        for bytes in outgoing {
            let peer = bytes.peer;
            self.links.forward(bytes);
            if self.links.is_congested_locally(peer) && self.congested.insert(peer) {
                self.tell_all(|| ConnectionInput::Congested(peer, true));
            }
        }
        for peer in wanted {
            self.links.want(peer);
        }
    }

    /// To be called after the links have been written to.
    pub fn note_sent(&mut self) {
        for peer in std::mem::take(&mut self.congested) {
            if self.links.is_congested_locally(peer) {
                self.congested.insert(peer);
            } else {
                self.tell_all(|| ConnectionInput::Congested(peer, false));
            }
        }
    }
}
