//! All that lies outside a machine: time, chance, and a network that behaves as TCP does. A connection
//! keeps its order, so loss shows as a retransmission's delay, and a cut holds packets until it is fixed.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;
use std::sync::Arc;

use liana_leader::ReadBatch;
use liana_model::NodeId;
use liana_model::cluster::Topology;
use liana_protocol::peer::{ConnectionEvent, Message};

use super::agenda::Agenda;
use super::reports::Reports;
use crate::dice::Dice;
use crate::time::{MS, Micros, SECOND};

const RETRANSMISSION: Micros = 200 * MS;
const LONGEST_BACKOFF: Micros = 3 * SECOND;

pub type Connection = usize;

pub struct Packet {
    pub connection: Connection,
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

/// Those that name a `life` are void once that run of the node's process has ended.
pub enum Event {
    Packet(Packet),
    Turn(NodeId),
    Tick { node: NodeId, life: u32 },
    Disk { node: NodeId, life: u32, work: Box<DiskWork> },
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
pub struct Weather {
    pub jitter: Micros,
    pub loss_percent: u64,
}

#[derive(Default)]
struct Pipes {
    /// When the last packet arrives, in each direction.
    clear_at: [Micros; 2],
    broken: bool,
}

pub struct Outside {
    pub topology: Arc<Topology>,
    pub agenda: Agenda<Event>,
    pub dice: Dice,
    pub weather: Weather,
    pub tracing: bool,
    pub duplicating: bool,
    /// If set, it collects each message that a node hears, after its sender and that node.
    pub wiretap: Option<Vec<(NodeId, NodeId, Message)>>,
    /// The nodes that hear of no shape for now, and the shapes that wait for each, after their senders.
    pub withheld: BTreeMap<NodeId, Vec<(NodeId, ConnectionEvent)>>,
    pub reports: Reports,
    connections: Vec<Pipes>,
    cuts: BTreeSet<(NodeId, NodeId)>,
    /// By sender and receiver: the packets that a cut holds, and when each was sent.
    held: BTreeMap<(NodeId, NodeId), Vec<(Micros, Packet)>>,
}

impl Outside {
    pub fn new(topology: Arc<Topology>, dice: Dice) -> Outside {
        let (weather, connections, cuts, held) = Default::default();
        let agenda = Agenda::new();
        Outside {
            topology,
            agenda,
            dice,
            weather,
            tracing: false,
            duplicating: false,
            wiretap: None,
            withheld: BTreeMap::new(),
            reports: Reports::default(),
            connections,
            cuts,
            held,
        }
    }

    pub fn now(&self) -> Micros {
        self.agenda.now()
    }

    pub fn trace(&self, node: NodeId, what: fmt::Arguments) {
        if self.tracing {
            println!("{:11.6} {node:2} {:14} {what}", self.now() as f64 / 1e6, self.topology.node(node).name);
        }
    }

    /// Hands a message that has come whole to its receiver's `events`.
    pub fn hear(
        &mut self,
        from: NodeId,
        to: NodeId,
        message: Message,
        events: &mut Vec<(NodeId, ConnectionEvent)>,
    ) {
        if self.tracing {
            self.trace(to, format_args!("from {from}: {:.400}", format!("{message:?}")));
        }
        match (self.withheld.get_mut(&to), &message) {
            (Some(shapes), Message::ClusterConfig(_)) => {
                return shapes.push((from, ConnectionEvent::Message(message)));
            }
            (Some(_), Message::Group { shard, .. }) if *shard == self.topology.catalog_shard() => return,
            _ => {}
        }
        self.reports.note(from, to, &message);
        let copy = (self.duplicating && matches!(message, Message::Propose(_))).then(|| message.clone());
        for message in copy.into_iter().chain([message]) {
            self.wiretap.iter_mut().for_each(|wiretap| wiretap.push((from, to, message.clone())));
            events.push((from, ConnectionEvent::Message(message)));
        }
    }

    pub fn dial(&mut self, from: NodeId, to: NodeId) -> Connection {
        let (connection, shaken_hands) = (self.connections.len(), self.now() + 2 * self.latency(from, to));
        self.connections.push(Pipes { clear_at: [shaken_hands; 2], broken: false });
        if !self.cuts.contains(&(from, to)) {
            self.send(Packet { connection, from, to, payload: Payload::Hello });
        }
        connection
    }

    pub fn send(&mut self, packet: Packet) {
        let path = (packet.from, packet.to);
        match self.cuts.contains(&path) {
            true => self.held.entry(path).or_default().push((self.agenda.now(), packet)),
            false => self.transmit(packet, 0),
        }
    }

    pub fn cut(&mut self, from: NodeId, to: NodeId) {
        self.cuts.insert((from, to));
    }

    /// The longer a packet was held, the longer its sender may have backed off.
    pub fn reconnect(&mut self, from: NodeId, to: NodeId) {
        self.cuts.remove(&(from, to));
        for (sent_at, packet) in self.held.remove(&(from, to)).unwrap_or_default() {
            let backoff = self.dice.skewed((self.now() - sent_at).min(LONGEST_BACKOFF));
            self.transmit(packet, backoff);
        }
    }

    /// Ends each cut, from a sender to a receiver, for which `is_wanted` is true.
    pub fn reconnect_where(&mut self, is_wanted: impl Fn(NodeId, NodeId) -> bool) {
        let cuts: Vec<_> = self.cuts.iter().copied().filter(|&(from, to)| is_wanted(from, to)).collect();
        cuts.into_iter().for_each(|(from, to)| self.reconnect(from, to));
    }

    /// Drops all that is on the connection. Each end is told at its own time, or left to notice the silence.
    pub fn sever(&mut self, connection: Connection, one: NodeId, other: NodeId) {
        self.connections[connection].broken = true;
        for (from, to) in [(one, other), (other, one)] {
            let packet = Packet { connection, from, to, payload: Payload::Close };
            self.agenda.after(self.dice.skewed(4 * SECOND), Event::Packet(packet));
        }
    }

    pub fn is_lost(&self, packet: &Packet) -> bool {
        self.connections[packet.connection].broken && !matches!(packet.payload, Payload::Close)
    }

    fn transmit(&mut self, packet: Packet, backoff: Micros) {
        let latency = self.latency(packet.from, packet.to);
        let mut delay = backoff + latency + self.dice.roll(..=latency / 16 + self.weather.jitter);
        let mut timeout = RETRANSMISSION + 2 * latency;
        while self.weather.loss_percent > 0 && self.dice.roll(..100) < self.weather.loss_percent {
            (delay, timeout) = (delay + timeout, (2 * timeout).min(LONGEST_BACKOFF));
        }
        let clear_at =
            &mut self.connections[packet.connection].clear_at[usize::from(packet.from < packet.to)];
        *clear_at = (self.agenda.now() + delay).max(*clear_at);
        self.agenda.at(*clear_at, Event::Packet(packet));
    }

    fn latency(&self, from: NodeId, to: NodeId) -> Micros {
        200 + self.topology.distance(from, to) * MS / 2
    }
}
