//! All that lies outside a machine: time, chance, and a network that behaves as TCP does. A connection
//! keeps its order, so loss shows as a retransmission's delay, and a cut holds packets until it is fixed.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;
use std::sync::Arc;

use liana_leader::ReadBatch;
use liana_model::NodeId;
use liana_model::cluster::Topology;
use liana_protocol::peer::{ConnectionEvent, Message};

use super::event_queue::EventQueue;
use super::reported_watermarks::ReportedWatermarks;
use crate::random::Random;
use crate::time::{MS, Micros, SECOND};

const RETRANSMISSION: Micros = 200 * MS;
const LONGEST_BACKOFF: Micros = 3 * SECOND;

pub type ConnectionId = usize;

pub struct Packet {
    pub connection: ConnectionId,
    pub from: NodeId,
    pub to: NodeId,
    pub payload: Payload,
}

pub enum Payload {
    Hello,
    Welcome,
    Data(Vec<u8>),
    Close,
}

/// Those that name a `incarnation` are void once that run of the node's process has ended.
pub enum Event {
    Packet(Packet),
    Iteration(NodeId),
    Tick { node: NodeId, incarnation: u32 },
    Disk { node: NodeId, incarnation: u32, work: Box<DiskWork> },
}

pub enum DiskWork {
    /// `numbers` has each worker that asked for the sync, with its number for it.
    Sync {
        numbers: Vec<(usize, u64)>,
        batches: usize,
    },
    Read {
        worker: usize,
        batch: ReadBatch,
    },
}

/// How badly packets fare.
#[derive(Clone, Copy, Debug, Default)]
pub struct NetworkConditions {
    pub jitter: Micros,
    pub loss_percent: u64,
}

#[derive(Default)]
struct TcpConnection {
    /// When the last packet arrives, in each direction.
    last_arrival: [Micros; 2],
    broken: bool,
}

pub struct Environment {
    pub topology: Arc<Topology>,
    pub queue: EventQueue<Event>,
    pub random: Random,
    pub conditions: NetworkConditions,
    pub tracing: bool,
    pub duplicates_proposals: bool,
    /// If set, it collects each message that a node hears, after its sender and that node.
    pub captured: Option<Vec<(NodeId, NodeId, Message)>>,
    /// The nodes that hear of no shape for now, and the shapes that wait for each, after their senders.
    pub withheld_configs: BTreeMap<NodeId, Vec<(NodeId, ConnectionEvent)>>,
    pub reports: ReportedWatermarks,
    connections: Vec<TcpConnection>,
    blocked_paths: BTreeSet<(NodeId, NodeId)>,
    /// By sender and receiver: the packets that a cut holds, and when each was sent.
    held: BTreeMap<(NodeId, NodeId), Vec<(Micros, Packet)>>,
}

impl Environment {
    pub fn new(topology: Arc<Topology>, random: Random) -> Environment {
        let (conditions, connections, blocked_paths, held) = Default::default();
        let queue = EventQueue::new();
        Environment {
            topology,
            queue,
            random,
            conditions,
            tracing: false,
            duplicates_proposals: false,
            captured: None,
            withheld_configs: BTreeMap::new(),
            reports: ReportedWatermarks::default(),
            connections,
            blocked_paths,
            held,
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

    /// Hands a message that has come whole to its receiver's `events`.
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
        match (self.withheld_configs.get_mut(&to), &message) {
            (Some(shapes), Message::ClusterConfig(_)) => {
                return shapes.push((from, ConnectionEvent::Message(message)));
            }
            (Some(_), Message::Group { shard, .. }) if *shard == self.topology.catalog_shard() => return,
            _ => {}
        }
        self.reports.record_message(from, to, &message);
        let copy =
            (self.duplicates_proposals && matches!(message, Message::Propose(_))).then(|| message.clone());
        for message in copy.into_iter().chain([message]) {
            self.captured.iter_mut().for_each(|captured| captured.push((from, to, message.clone())));
            events.push((from, ConnectionEvent::Message(message)));
        }
    }

    pub fn dial(&mut self, from: NodeId, to: NodeId) -> ConnectionId {
        let (connection, handshake_ends) = (self.connections.len(), self.now() + 2 * self.latency(from, to));
        self.connections.push(TcpConnection { last_arrival: [handshake_ends; 2], broken: false });
        if !self.blocked_paths.contains(&(from, to)) {
            self.send(Packet { connection, from, to, payload: Payload::Hello });
        }
        connection
    }

    pub fn send(&mut self, packet: Packet) {
        let path = (packet.from, packet.to);
        match self.blocked_paths.contains(&path) {
            true => self.held.entry(path).or_default().push((self.queue.now(), packet)),
            false => self.transmit(packet, 0),
        }
    }

    pub fn block_packets(&mut self, from: NodeId, to: NodeId) {
        self.blocked_paths.insert((from, to));
    }

    /// The longer a packet was held, the longer its sender may have backed off.
    pub fn reconnect(&mut self, from: NodeId, to: NodeId) {
        self.blocked_paths.remove(&(from, to));
        for (sent_at, packet) in self.held.remove(&(from, to)).unwrap_or_default() {
            let backoff = self.random.skewed((self.now() - sent_at).min(LONGEST_BACKOFF));
            self.transmit(packet, backoff);
        }
    }

    /// Ends each cut, from a sender to a receiver, for which `is_wanted` is true.
    pub fn reconnect_where(&mut self, is_wanted: impl Fn(NodeId, NodeId) -> bool) {
        let blocked_paths: Vec<_> =
            self.blocked_paths.iter().copied().filter(|&(from, to)| is_wanted(from, to)).collect();
        blocked_paths.into_iter().for_each(|(from, to)| self.reconnect(from, to));
    }

    /// Drops all that is on the connection. Each end is told at its own time, or left to notice the silence.
    pub fn break_connection(&mut self, connection: ConnectionId, one: NodeId, other: NodeId) {
        self.connections[connection].broken = true;
        for (from, to) in [(one, other), (other, one)] {
            let packet = Packet { connection, from, to, payload: Payload::Close };
            self.queue.after(self.random.skewed(4 * SECOND), Event::Packet(packet));
        }
    }

    pub fn is_lost(&self, packet: &Packet) -> bool {
        self.connections[packet.connection].broken && !matches!(packet.payload, Payload::Close)
    }

    fn transmit(&mut self, packet: Packet, backoff: Micros) {
        let latency = self.latency(packet.from, packet.to);
        let mut delay = backoff + latency + self.random.in_range(..=latency / 16 + self.conditions.jitter);
        let mut timeout = RETRANSMISSION + 2 * latency;
        while self.conditions.loss_percent > 0 && self.random.in_range(..100) < self.conditions.loss_percent {
            (delay, timeout) = (delay + timeout, (2 * timeout).min(LONGEST_BACKOFF));
        }
        let last_arrival =
            &mut self.connections[packet.connection].last_arrival[usize::from(packet.from < packet.to)];
        *last_arrival = (self.queue.now() + delay).max(*last_arrival);
        self.queue.at(*last_arrival, Event::Packet(packet));
    }

    fn latency(&self, from: NodeId, to: NodeId) -> Micros {
        200 + self.topology.distance(from, to) * MS / 2
    }
}
