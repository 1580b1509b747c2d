//! Everything outside the machines: the clock, the random number generator, and the network.
//!
//! The network behaves as TCP does. A connection keeps its packets in order, so a lost packet shows only as
//! the delay of its retransmission. A network partition holds packets until it heals, and does not drop them.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;
use std::sync::Arc;

use liana_leader::ReadBatch;
use liana_model::NodeId;
use liana_model::cluster::Topology;
use liana_model::format::{Format, Formats};
use liana_protocol::peer::raft::GroupMessage;
use liana_protocol::peer::{ConnectionEvent, Message};

use super::event_queue::EventQueue;
use super::reported_watermarks::ReportedWatermarks;
use crate::random::Random;
use crate::time::{MS, Micros, SECOND};

/// TCP's first retransmission timeout, without the round trip. It doubles with each loss, up to
/// `LONGEST_BACKOFF`.
const RETRANSMISSION: Micros = 200 * MS;
const LONGEST_BACKOFF: Micros = 3 * SECOND;

/// The one-way delay between two nodes of one region.
const LOCAL_LATENCY: Micros = 200;
/// The ends of a broken connection are told of it within this time.
const RESET_WITHIN: Micros = 4 * SECOND;

/// Ids rise in the order in which the connections were dialled.
pub type ConnectionId = usize;

pub struct Packet {
    pub connection: ConnectionId,
    pub from: NodeId,
    pub to: NodeId,
    pub payload: Payload,
}

pub enum Payload {
    /// The dialer's half of the handshake, with the formats that it may speak.
    Hello(Formats),
    /// The acceptor's half of the handshake, with the format that both agree on.
    Welcome(Format),
    Data(Vec<u8>),
    Close,
}

/// An event with an `incarnation` is dropped if that run of the node's process has ended.
pub enum Event {
    Packet(Packet),
    Iteration(NodeId),
    Tick { node: NodeId, incarnation: u32 },
    Disk { node: NodeId, incarnation: u32, work: Box<DiskWork> },
}

/// A disk operation that takes virtual time.
pub enum DiskWork {
    /// Makes the oldest `batches` unsynced writes durable. `numbers` lists each worker that asked for the
    /// sync, with that worker's number for it.
    Sync {
        numbers: Vec<(usize, u64)>,
        batches: usize,
    },
    /// The second step of a sync, which may overlap the next sync.
    Confirm {
        numbers: Vec<(usize, u64)>,
    },
    Read {
        worker: usize,
        batch: ReadBatch,
    },
}

/// The delay and the loss that every packet suffers. The default has neither.
#[derive(Clone, Copy, Debug, Default)]
pub struct NetworkConditions {
    /// The most extra delay for one packet.
    pub jitter: Micros,
    /// The chance that a packet, or a retransmission of it, is lost.
    pub loss_percent: u64,
}

#[derive(Default)]
struct TcpConnection {
    /// When the last packet that has been sent will arrive, in each direction.
    last_arrival: [Micros; 2],
    broken: bool,
    /// The kernel of the dialled machine has completed TCP's handshake.
    accepted: bool,
}

/// How many of the messages of the log's relays have been delivered.
#[derive(Clone, Copy, Default)]
pub struct RelayCounts {
    /// The appends whose entries went by way of a relay.
    pub outlines: u64,
    /// The complaints that such entries had not come.
    pub failures: u64,
}

pub struct Environment {
    pub topology: Arc<Topology>,
    pub queue: EventQueue<Event>,
    pub random: Random,
    pub conditions: NetworkConditions,
    pub tracing: bool,
    pub duplicates_proposals: bool,
    pub waives_outsiders: bool,
    /// The paused nodes that answer over HTTP that they are opening their stores.
    pub opening: std::collections::BTreeSet<NodeId>,
    pub has_nearby_proxies: bool,
    /// The reference model follows the logs, so no plain block may take locks.
    pub is_modelled: bool,
    /// If this is set, it collects each delivered message, as `(sender, receiver, message)`.
    pub captured: Option<Vec<(NodeId, NodeId, Message)>>,
    pub saved_shards: SavedShards,
    /// The nodes from which cluster configs are being withheld, each with the waiting configs and their
    /// senders.
    pub withheld_configs: BTreeMap<NodeId, Vec<(NodeId, ConnectionEvent)>>,
    pub reports: ReportedWatermarks,
    pub relay_counts: RelayCounts,
    /// By sender and receiver: the extra delay of the next packet.
    pub next_delays: BTreeMap<(NodeId, NodeId), Micros>,
    connections: Vec<TcpConnection>,
    /// The senders and receivers between which a network partition holds packets.
    blocked_paths: BTreeSet<(NodeId, NodeId)>,
    /// By sender and receiver: the packets that a network partition holds, and when each was sent.
    held: BTreeMap<(NodeId, NodeId), Vec<(Micros, Packet)>>,
}

/// What has become of the shards in the followers' saved caches.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct SavedShards {
    /// Their first streams have proved them.
    pub kept: u64,
    /// Their first streams could not.
    pub dropped: u64,
}

impl Environment {
    pub fn new(topology: Arc<Topology>, random: Random) -> Environment {
        Environment {
            topology,
            queue: EventQueue::new(),
            random,
            conditions: NetworkConditions::default(),
            tracing: false,
            duplicates_proposals: false,
            waives_outsiders: false,
            opening: Default::default(),
            has_nearby_proxies: false,
            is_modelled: true,
            captured: None,
            saved_shards: SavedShards::default(),
            withheld_configs: BTreeMap::new(),
            reports: ReportedWatermarks::default(),
            relay_counts: RelayCounts::default(),
            next_delays: BTreeMap::new(),
            connections: Vec::new(),
            blocked_paths: BTreeSet::new(),
            held: BTreeMap::new(),
        }
    }

    pub fn now(&self) -> Micros {
        self.queue.now()
    }

    pub fn trace(&self, node: NodeId, what: fmt::Arguments) {
        if self.tracing {
            println!("{:11.6} {node:2} {:14} {what}", self.now() as f64 / 1e6, self.topology.node(node).name);
        }
    }

    /// Adds a message that has arrived whole to its receiver's `events`, unless the message is being
    /// withheld.
    pub fn deliver_message(
        &mut self,
        from: NodeId,
        to: NodeId,
        message: Message,
        events: &mut Vec<(NodeId, ConnectionEvent)>,
    ) {
        if self.tracing {
            self.trace(to, format_args!("from {from}: {:.400}", format!("{message:?}")));
        }
        if let Some(withheld) = self.withheld_configs.get_mut(&to) {
            match &message {
                Message::ClusterConfig(_) | Message::ConfigDelta(_) => {
                    withheld.push((from, ConnectionEvent::Message(message)));
                    return;
                }
                // The catalog's log holds the configs too.
                Message::Group { shard, .. } if *shard == self.topology.catalog_shard() => return,
                _ => {}
            }
        }
        self.reports.record_message(from, to, &message);
        match message {
            Message::Group { message: GroupMessage::Outline(_), .. } => self.relay_counts.outlines += 1,
            Message::Group { message: GroupMessage::RelayFailed { .. }, .. } => {
                self.relay_counts.failures += 1
            }
            _ => {}
        }
        let mut deliver = |message: Message| {
            if let Some(captured) = &mut self.captured {
                captured.push((from, to, message.clone()));
            }
            events.push((from, ConnectionEvent::Message(message)));
        };
        if self.duplicates_proposals && matches!(message, Message::Propose(_) | Message::ProposeIfHomed(..)) {
            deliver(message.clone());
        }
        deliver(message);
    }

    /// Opens a connection. No packet arrives on it until TCP's handshake has taken a round trip.
    pub fn dial(&mut self, from: NodeId, to: NodeId, formats: Formats) -> ConnectionId {
        let connection = self.connections.len();
        let handshake_ends = self.now() + 2 * self.latency(from, to);
        self.connections.push(TcpConnection { last_arrival: [handshake_ends; 2], ..Default::default() });
        if !self.blocked_paths.contains(&(from, to)) {
            self.send(Packet { connection, from, to, payload: Payload::Hello(formats) });
        }
        connection
    }

    pub fn send(&mut self, packet: Packet) {
        let path = (packet.from, packet.to);
        if self.blocked_paths.contains(&path) {
            self.held.entry(path).or_default().push((self.queue.now(), packet));
        } else {
            let delay = self.next_delays.remove(&path).unwrap_or(0);
            self.transmit(packet, delay);
        }
    }

    pub fn block_packets(&mut self, from: NodeId, to: NodeId) {
        self.blocked_paths.insert((from, to));
    }

    /// Unblocks a path. The longer a packet was held, the longer its sender may have backed off.
    pub fn reconnect(&mut self, from: NodeId, to: NodeId) {
        self.blocked_paths.remove(&(from, to));
        for (sent_at, packet) in self.held.remove(&(from, to)).unwrap_or_default() {
            let backoff = self.random.skewed((self.now() - sent_at).min(LONGEST_BACKOFF));
            self.transmit(packet, backoff);
        }
    }

    /// Unblocks each path, from a sender to a receiver, for which `is_wanted` is true.
    pub fn reconnect_where(&mut self, is_wanted: impl Fn(NodeId, NodeId) -> bool) {
        let blocked_paths: Vec<_> =
            self.blocked_paths.iter().copied().filter(|&(from, to)| is_wanted(from, to)).collect();
        blocked_paths.into_iter().for_each(|(from, to)| self.reconnect(from, to));
    }

    /// Drops every packet on the connection. Each end is told at a random time, and may notice the silence
    /// first.
    pub fn break_connection(&mut self, connection: ConnectionId, one: NodeId, other: NodeId) {
        self.connections[connection].broken = true;
        for (from, to) in [(one, other), (other, one)] {
            let packet = Packet { connection, from, to, payload: Payload::Close };
            self.queue.after(self.random.skewed(RESET_WITHIN), Event::Packet(packet));
        }
    }

    /// Notes that the packet has reached a machine whose process exists, even if that is paused.
    pub fn note_accepted(&mut self, packet: &Packet) {
        if matches!(packet.payload, Payload::Hello(_))
            && !self.blocked_paths.contains(&(packet.to, packet.from))
        {
            self.connections[packet.connection].accepted = true;
        }
    }

    pub fn was_accepted(&self, connection: ConnectionId) -> bool {
        self.connections[connection].accepted
    }

    pub fn is_lost(&self, packet: &Packet) -> bool {
        self.connections[packet.connection].broken && !matches!(packet.payload, Payload::Close)
    }

    fn transmit(&mut self, packet: Packet, backoff: Micros) {
        let latency = self.latency(packet.from, packet.to);
        let mut delay = backoff + latency + self.random.in_range(..=latency / 16 + self.conditions.jitter);
        let mut timeout = RETRANSMISSION + 2 * latency;
        while self.conditions.loss_percent > 0 && self.random.in_range(..100) < self.conditions.loss_percent {
            delay += timeout;
            timeout = (2 * timeout).min(LONGEST_BACKOFF);
        }
        let direction = if packet.from < packet.to { 1 } else { 0 };
        let last_arrival = &mut self.connections[packet.connection].last_arrival[direction];
        *last_arrival = (self.queue.now() + delay).max(*last_arrival);
        self.queue.at(*last_arrival, Event::Packet(packet));
    }

    fn latency(&self, from: NodeId, to: NodeId) -> Micros {
        LOCAL_LATENCY + self.topology.distance(from, to) * MS / 2
    }
}
