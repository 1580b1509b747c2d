//! One process's connections to its peers.
//!
//! The real transport does I/O, so the simulator cannot run it. This module follows the same rules instead:
//! who dials, which connection wins if two nodes dial each other, and how long a connection may be silent.

use std::collections::BTreeMap;
use std::sync::Arc;

use liana_model::NodeId;
use liana_model::cluster::{Role, Topology};
use liana_model::format::{Format, Formats};
use liana_protocol::peer::timing::{HANDSHAKE_TIMEOUT, PING_AFTER, REDIAL_AFTER, SILENCE_TIMEOUT};
use liana_protocol::peer::{self, ConnectionEvent, Connections, FailedDial, LostHistories, Message, Visitor};

use super::environment::{ConnectionId, Environment, Packet, Payload};
use crate::time::{MS, Micros};

/// One write in this many arrives as two packets.
const SPLIT_ONE_IN: u64 = 8;

/// This process's end of one connection.
struct Endpoint {
    connection: ConnectionId,
    /// Whether this process opened the connection.
    is_dialer: bool,
    /// Whether the handshake is complete.
    is_established: bool,
    /// The newest format that both ends may speak, once the handshake is complete.
    format: Format,
    /// The start of a message whose end has not arrived.
    input: Vec<u8>,
    opened_at: Micros,
    heard_at: Micros,
    sent_at: Micros,
}

/// The connection of a node that the config does not admit.
struct Visit {
    from: NodeId,
    visitor: Visitor,
    /// The epoch of the config that does not admit the node.
    epoch: u64,
    input: Vec<u8>,
}

#[derive(Default)]
pub struct Transport {
    me: NodeId,
    /// The formats that the process may speak.
    formats: Formats,
    /// By the peer's node id.
    endpoints: Vec<Option<Endpoint>>,
    visits: BTreeMap<ConnectionId, Visit>,
    /// A config that a visitor has sent, which the process must take and adopt.
    pub later_config: Option<Arc<Topology>>,
    /// The earliest time at which each peer may be dialled again.
    next_dial: BTreeMap<NodeId, Micros>,
    /// The packets that have arrived since the last iteration.
    pub inbox: Vec<Packet>,
    /// What the process has yet to be told, with the peer that each event concerns.
    pub events: Vec<(NodeId, ConnectionEvent)>,
    /// The peers whose last dial has brought no connection.
    pub failed_dials: BTreeMap<NodeId, FailedDial>,
}

impl Endpoint {
    fn new(connection: ConnectionId, is_dialer: bool, format: Format, now: Micros) -> Endpoint {
        Endpoint {
            connection,
            is_dialer,
            is_established: !is_dialer,
            format,
            input: Vec::new(),
            opened_at: now,
            heard_at: now,
            sent_at: now,
        }
    }
}

impl Transport {
    pub fn new(me: NodeId) -> Transport {
        Transport { me, ..Transport::default() }
    }

    /// Sets the formats that the process's program knows.
    pub fn knowing(self, formats: Formats) -> Transport {
        Transport { formats, ..self }
    }

    pub fn connections(&self) -> impl Iterator<Item = (NodeId, ConnectionId)> + '_ {
        (0..).zip(&self.endpoints).filter_map(|(peer, endpoint)| Some((peer, endpoint.as_ref()?.connection)))
    }

    /// Turns the packets in the inbox into events. A node that `topology` does not admit is only a visitor, and
    /// is told of the shards that `lost` lists.
    pub fn receive(
        &mut self,
        topology: &Topology,
        lost: &dyn Fn() -> Vec<LostHistories>,
        environment: &mut Environment,
    ) {
        self.endpoints.resize_with(environment.topology.nodes().len(), || None);
        self.adopt_format(topology.format(), environment);
        self.close_visits(|visit| visit.epoch != topology.epoch(), environment);
        let mut inbox = std::mem::take(&mut self.inbox);
        for packet in inbox.drain(..) {
            let known =
                usize::from(packet.from) < topology.nodes().len() && !topology.is_removed(packet.from);
            match packet.payload {
                Payload::Hello(theirs) if !known => {
                    self.greet_visitor(&packet, theirs, topology, environment)
                }
                _ if self.visits.contains_key(&packet.connection) => {
                    self.hear_visitor(packet, topology, lost, environment)
                }
                _ => self.handle_packet(packet, environment),
            }
        }
        self.inbox = inbox;
    }

    fn greet_visitor(
        &mut self,
        &Packet { connection, from, .. }: &Packet,
        theirs: Formats,
        topology: &Topology,
        environment: &mut Environment,
    ) {
        let Some(format) = self.formats.agree(theirs) else {
            return self.post(connection, from, Payload::Close, environment);
        };
        let node = environment.topology.node(from);
        let mut visitor = Visitor::new(topology, node.name.clone()).expect("the config does not admit it");
        visitor.may_be_leader = node.role == Role::Leader;
        self.post(connection, from, Payload::Welcome(format), environment);
        if let Some(message) = visitor.first_message(topology) {
            let mut bytes = Vec::new();
            peer::encode(&message, &mut bytes);
            self.post(connection, from, Payload::Data(bytes), environment);
        }
        self.visits.insert(connection, Visit { from, visitor, epoch: topology.epoch(), input: Vec::new() });
    }

    fn hear_visitor(
        &mut self,
        packet: Packet,
        topology: &Topology,
        lost: &dyn Fn() -> Vec<LostHistories>,
        environment: &mut Environment,
    ) {
        let Payload::Data(bytes) = packet.payload else {
            self.visits.remove(&packet.connection);
            return;
        };
        let Visit { visitor, input, .. } = self.visits.get_mut(&packet.connection).expect("it is a visit");
        input.extend_from_slice(&bytes);
        let mut rest = &input[..];
        let mut notices = Vec::new();
        while let Some(message) = peer::decode(&mut rest).expect("a node sends only what decodes") {
            if let Some(config) = visitor.later_config(&message, topology) {
                self.later_config = Some(Arc::new(config));
            } else if let Some(notice) = Visitor::notice_of_loss(&message, &lost())
                .or_else(|| visitor.reply_to_announcement(&message, topology))
            {
                peer::encode(&notice, &mut notices);
            }
        }
        input.drain(..input.len() - rest.len());
        if !notices.is_empty() {
            self.post(packet.connection, packet.from, Payload::Data(notices), environment);
        }
    }

    fn close_visits(&mut self, is_over: impl Fn(&Visit) -> bool, environment: &mut Environment) {
        for (&connection, visit) in self.visits.iter().filter(|(_, visit)| is_over(visit)) {
            self.post(connection, visit.from, Payload::Close, environment);
        }
        self.visits.retain(|_, visit| !is_over(visit));
    }

    /// Closes the connections to the peers that do not know the cluster's format.
    fn adopt_format(&mut self, in_use: Format, environment: &mut Environment) {
        self.formats = self.formats.since(in_use);
        for peer in 0..self.endpoints.len() as NodeId {
            let endpoint = self.endpoints[usize::from(peer)].as_ref();
            if endpoint.is_some_and(|endpoint| endpoint.is_established && endpoint.format < in_use) {
                self.close(peer, environment);
            }
        }
    }

    /// Closes the connections that have been silent for too long, and pings the idle ones.
    pub fn tick(&mut self, connections: &mut Connections, environment: &mut Environment) {
        for peer in 0..self.endpoints.len() as NodeId {
            let Some(endpoint) = &self.endpoints[usize::from(peer)] else { continue };
            let timeout = if endpoint.is_established {
                SILENCE_TIMEOUT
            } else {
                HANDSHAKE_TIMEOUT + 2 * environment.topology.distance(self.me, peer)
            };
            if environment.now() - endpoint.heard_at > timeout * MS {
                let is_accepted =
                    environment.has_nearby_proxies || environment.was_accepted(endpoint.connection);
                let dial = (!endpoint.is_established).then_some(if is_accepted {
                    FailedDial::Accepted
                } else {
                    FailedDial::Unanswered
                });
                self.close(peer, environment);
                self.failed_dials.extend(dial.map(|dial| (peer, dial)));
            } else if endpoint.is_established && environment.now() - endpoint.sent_at >= PING_AFTER * MS {
                connections.send(peer, &Message::Ping);
            }
        }
    }

    /// Sends the bytes that the process has queued, and dials the peers that it wants. `in_use` is the format of its config.
    pub fn send(&mut self, in_use: Format, connections: &mut Connections, environment: &mut Environment) {
        self.adopt_format(in_use, environment);
        for peer in connections.take_unsent() {
            self.send_to(peer, connections, environment);
        }
        for peer in connections.take_unwanted() {
            self.close(peer, environment);
        }
        for peer in connections.take_wanted() {
            self.dial(peer, environment);
        }
    }

    fn send_to(&mut self, peer: NodeId, connections: &mut Connections, environment: &mut Environment) {
        let Some(endpoint) = &mut self.endpoints[usize::from(peer)] else { return };
        if !endpoint.is_established {
            return;
        }
        if !connections.fits_format(peer, endpoint.format) {
            // Until the upgrade is finalised, an earlier release must not lose its connection either.
            assert!(
                endpoint.format < environment.topology.format(),
                "{peer} cannot decode what {} has written",
                self.me
            );
            return self.close(peer, environment);
        }
        endpoint.sent_at = environment.now();
        let connection = endpoint.connection;
        let mut bytes = connections.pending(peer).to_vec();
        connections.consume(peer, bytes.len());
        // TCP may split the bytes anywhere, even inside a message.
        if environment.random.one_in(SPLIT_ONE_IN) {
            let rest = bytes.split_off(environment.random.in_range(..=bytes.len() as u64) as usize);
            self.post(connection, peer, Payload::Data(bytes), environment);
            bytes = rest;
        }
        self.post(connection, peer, Payload::Data(bytes), environment);
    }

    fn dial(&mut self, peer: NodeId, environment: &mut Environment) {
        let now = environment.now();
        let is_unconnected = self.endpoints.get(usize::from(peer)).is_some_and(Option::is_none);
        if is_unconnected && self.next_dial.get(&peer).is_none_or(|&at| now >= at) {
            self.next_dial.insert(peer, now + REDIAL_AFTER * MS);
            self.endpoints[usize::from(peer)] =
                Some(Endpoint::new(environment.dial(self.me, peer, self.formats), true, Format::FIRST, now));
        }
    }

    /// Closes every connection, as the kernel does for a process that has died.
    pub fn close_all(&mut self, environment: &mut Environment) {
        (0..self.endpoints.len() as NodeId).for_each(|peer| self.close(peer, environment));
        self.close_visits(|_| true, environment);
    }

    fn handle_packet(
        &mut self,
        Packet { connection, from, payload, .. }: Packet,
        environment: &mut Environment,
    ) {
        let endpoint =
            self.endpoints[usize::from(from)].as_mut().filter(|endpoint| endpoint.connection == connection);
        match (payload, endpoint) {
            (Payload::Hello(theirs), _) => match self.formats.agree(theirs) {
                Some(format) => self.accept(connection, from, format, environment),
                None => self.post(connection, from, Payload::Close, environment),
            },
            (Payload::Welcome(format), Some(_)) if !self.formats.contains(format) => {
                self.close(from, environment)
            }
            (Payload::Welcome(format), Some(endpoint)) => {
                endpoint.format = format;
                endpoint.is_established = true;
                endpoint.heard_at = environment.now();
                self.announce_up(from, format, environment);
            }
            (Payload::Data(bytes), Some(endpoint)) => {
                endpoint.heard_at = environment.now();
                endpoint.input.extend_from_slice(&bytes);
                let mut rest = &endpoint.input[..];
                while let Some(message) = peer::decode(&mut rest).expect("a node sends only what decodes") {
                    // The simulator's earlier release is this program, so it decodes what the real one cannot.
                    assert!(
                        message.first_format() <= endpoint.format,
                        "{} cannot decode {message:?}",
                        self.me
                    );
                    environment.deliver_message(from, self.me, message, &mut self.events);
                }
                endpoint.input.drain(..endpoint.input.len() - rest.len());
            }
            (Payload::Close, Some(_)) => self.close(from, environment),
            (Payload::Close, None) => {}
            (_, None) => self.post(connection, from, Payload::Close, environment),
        }
    }

    /// Accepts an incoming connection, unless the existing one must stay. If two nodes dial each other at
    /// once, the connection that the lower node id dialled wins.
    fn accept(
        &mut self,
        connection: ConnectionId,
        peer: NodeId,
        format: Format,
        environment: &mut Environment,
    ) {
        let wins = |own: &Endpoint| {
            own.is_dialer && self.me < peer && environment.now() - own.opened_at < SILENCE_TIMEOUT * MS
        };
        let is_later = |own: &Endpoint| own.is_established && own.connection > connection;
        if self.endpoints[usize::from(peer)]
            .as_ref()
            .is_some_and(|endpoint| wins(endpoint) || is_later(endpoint))
        {
            self.post(connection, peer, Payload::Close, environment);
            return;
        }
        self.close(peer, environment);
        self.endpoints[usize::from(peer)] = Some(Endpoint::new(connection, false, format, environment.now()));
        self.post(connection, peer, Payload::Welcome(format), environment);
        self.announce_up(peer, format, environment);
    }

    fn announce_up(&mut self, peer: NodeId, format: Format, environment: &Environment) {
        environment.trace(self.me, format_args!("connection to {peer} up"));
        self.failed_dials.remove(&peer);
        self.events.push((peer, ConnectionEvent::Up(format)));
    }

    fn close(&mut self, peer: NodeId, environment: &mut Environment) {
        let Some(endpoint) = self.endpoints[usize::from(peer)].take() else { return };
        self.post(endpoint.connection, peer, Payload::Close, environment);
        if endpoint.is_established {
            environment.trace(self.me, format_args!("connection to {peer} down"));
            self.events.push((peer, ConnectionEvent::Down));
        } else {
            self.failed_dials.insert(peer, FailedDial::Refused);
        }
    }

    fn post(&self, connection: ConnectionId, to: NodeId, payload: Payload, environment: &mut Environment) {
        environment.send(Packet { connection, from: self.me, to, payload });
    }
}
