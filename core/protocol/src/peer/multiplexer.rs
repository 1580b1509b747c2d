//! Shares a node's connections among its workers, which are a leader's workers or a follower's cache partitions.
//!
//! Every worker is told of every connection that comes up or goes down, and has a [`Connections`] of its own. Both sides
//! count those events, so whatever a slow worker wrote for an earlier connection is [dropped](Connections::forward).
//! The multiplexer itself handles what concerns the whole node: cluster configs, the keys that sign tokens, and clocks.
//! Each tier has a dispatcher, which decides which worker any other message concerns.

use std::collections::BTreeSet;
use std::sync::Arc;

use liana_model::cluster::{Role, Succession, Topology};
use liana_model::format::Format;
use liana_model::token_keys::TokenKeys;
use liana_model::{ClockBounds, Millis, NodeId, Now};

use super::clock_exchange::ClockExchange;
use super::connections::{ConnectionEvent, Connections, Outgoing};
use super::gossip::Gossip;
use super::message::Message;
use super::regions_heard::RegionsHeard;

/// What a worker is told about its node's connections.
#[derive(Debug)]
#[expect(clippy::large_enum_variant, reason = "nearly every input is a message")]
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
    is_stranded: bool,
    /// The peers whose connections the workers have been told are congested.
    congested: BTreeSet<NodeId>,
    /// The inputs that each worker has yet to be given.
    inputs: Vec<Vec<Input>>,
    me: NodeId,
    token_keys: Arc<TokenKeys>,
    /// How many of the keys the connected peers have been sent.
    keys_announced: usize,
    clocks: ClockExchange,
    regions_heard: RegionsHeard,
}

impl<Input: From<ConnectionInput>> Multiplexer<Input> {
    /// Creates the multiplexer of the node `me`, whose workers have opened with the cluster config `topology`. It adds
    /// the keys that it learns to `token_keys`.
    pub fn new(me: NodeId, topology: Arc<Topology>, workers: usize, token_keys: Arc<TokenKeys>) -> Self {
        let connections = Connections::new(topology.nodes().len());
        let inputs = (0..workers).map(|_| Vec::new()).collect();
        Multiplexer {
            topology,
            connections,
            gossip: Gossip::default(),
            is_stranded: false,
            congested: BTreeSet::new(),
            inputs,
            me,
            token_keys,
            keys_announced: 0,
            clocks: ClockExchange::new(me),
            regions_heard: RegionsHeard::default(),
        }
    }

    /// The bounds by which the driver must [correct](ClockBounds::correct) every time that it gives to the logic.
    pub fn clock_bounds(&self) -> ClockBounds {
        self.clocks.bounds()
    }

    /// Announces new keys, and compares clocks. The driver must call it in every iteration, after it has handled the
    /// connections' events. `read_clocks` must return a new, uncorrected reading, since the iteration may have been
    /// paused after `steady` was read. Returns whether the clock bounds may have changed.
    #[inline]
    pub fn exchange(&mut self, steady: Millis, read_clocks: impl FnOnce() -> Now) -> bool {
        self.announce_new_keys();
        self.regions_heard.note_iteration(steady);
        let is_due = self.clocks.is_due(steady);
        if is_due {
            self.clocks.run(read_clocks(), &self.topology, &mut self.connections);
        }
        is_due
    }

    #[inline]
    fn announce_new_keys(&mut self) {
        let keys = self.token_keys.iter().count();
        if keys > self.keys_announced {
            self.keys_announced = keys;
            (0..self.topology.nodes().len() as NodeId).for_each(|peer| self.send_keys(peer));
        }
    }

    /// The keys go out before anything else, so a node that has been sent any data has the keys too.
    fn send_keys(&mut self, peer: NodeId) {
        if self.is_leader(self.me) && self.connections.is_up(peer) && !self.token_keys.is_empty() {
            self.connections.send(peer, &Message::TokenKeys(self.token_keys.iter().copied().collect()));
        }
    }

    fn is_leader(&self, node: NodeId) -> bool {
        self.topology.node(node).role == Role::Leader
    }

    /// The buffers from which the driver sends.
    pub fn connections(&mut self) -> &mut Connections {
        &mut self.connections
    }

    /// The node's latest cluster config. Every worker has it too, once the worker has handled its inputs.
    pub fn topology(&self) -> &Arc<Topology> {
        &self.topology
    }

    /// How many workers the node has.
    pub fn workers(&self) -> usize {
        self.inputs.len()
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

    /// Records that a connection has come up with a format, or has gone down, and tells every worker.
    pub fn connection_changed(&mut self, peer: NodeId, format: Option<Format>) {
        let up = format.is_some();
        self.connections.set_connected(peer, up);
        if let Some(format) = format {
            self.connections.note_format(peer, format);
        }
        self.congested.remove(&peer);
        self.send_keys(peer);
        self.clocks.connection_changed(peer, up);
        self.gossip.connection_changed(peer, &self.topology, &mut self.connections);
        self.tell_all(|| {
            ConnectionInput::Connection(peer, format.map_or(ConnectionEvent::Down, ConnectionEvent::Up))
        });
    }

    /// A leader must call this for each message, so that it can [report](Multiplexer::report_contacts) whom it hears.
    #[inline]
    pub fn note_heard(&mut self, peer: NodeId) {
        self.regions_heard.note(peer, &self.topology);
    }

    /// Answers a [`Message::ContactRequest`].
    pub fn report_contacts(&mut self, follower: NodeId, stamp: Millis) {
        self.connections.send(
            follower,
            &Message::Contacts {
                stamp,
                listened_for: self.regions_heard.listened_for(),
                silences: self.regions_heard.silences(),
            },
        );
    }

    /// Handles a message about cluster configs, keys or clocks, and ignores any other.
    pub fn handle_gossip(&mut self, from: NodeId, message: &Message) {
        self.clocks.receive(from, message);
        if let Message::TokenKeys(keys) = message
            && self.is_leader(from)
        {
            keys.iter().for_each(|&key| self.token_keys.insert(key));
            self.announce_new_keys();
        }
        if let Some(offered) = self.gossip.handle(from, message, &self.topology, &mut self.connections) {
            self.offer(Arc::new(offered));
            self.gossip.ask(&self.topology, &mut self.connections);
        }
    }

    /// Whether a peer has announced a later cluster config, and has yet to send it.
    pub fn awaits_config(&self) -> bool {
        self.gossip.awaits_config()
    }

    /// Whether the node has been offered a config that leaves it [stranded](Succession::Stranded).
    pub fn is_stranded(&self) -> bool {
        self.is_stranded
    }

    /// Takes a cluster config that another node has sent, if it succeeds the node's own.
    pub fn offer(&mut self, offered: Arc<Topology>) {
        match self.topology.succession(&offered, self.me) {
            Succession::Keep => {}
            Succession::Adopt => self.adopt(offered),
            Succession::CarryOver(carried) => self.adopt(carried.into()),
            Succession::Stranded => self.is_stranded = true,
        }
    }

    /// Switches to a cluster config, and tells the peers and the workers, unless the node's own is as late.
    pub fn adopt(&mut self, topology: Arc<Topology>) {
        if !topology.version().follows(self.topology.version()) {
            return;
        }
        if self.is_leader(self.me) {
            self.gossip.remember(&self.topology);
        }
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
