//! One process's links. It keeps the rules of the real node's mesh: who dials, which connection wins
//! when there are two, and how long silence may last.

use std::collections::BTreeMap;

use liana_model::NodeId;
use liana_model::cluster::Topology;
use liana_protocol::peer::timing::{HANDSHAKE_TIMEOUT, PING_AFTER, REDIAL_AFTER, SILENCE_TIMEOUT};
use liana_protocol::peer::{self, ConnectionEvent, Connections, Message};

use super::environment::{ConnectionId, Environment, Packet, Payload};
use crate::time::{MS, Micros};

struct Endpoint {
    connection: ConnectionId,
    is_dialer: bool,
    is_established: bool,
    input: Vec<u8>,
    opened_at: Micros,
    heard_at: Micros,
    sent_at: Micros,
}

#[derive(Default)]
pub struct Transport {
    me: NodeId,
    /// By peer.
    endpoints: Vec<Option<Endpoint>>,
    next_dial: BTreeMap<NodeId, Micros>,
    /// What has arrived since the last turn.
    pub inbox: Vec<Packet>,
    pub events: Vec<(NodeId, ConnectionEvent)>,
}

impl Endpoint {
    fn new(connection: ConnectionId, is_dialer: bool, now: Micros) -> Endpoint {
        let input = Vec::new();
        Endpoint {
            connection,
            is_dialer,
            is_established: !is_dialer,
            input,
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

    pub fn connections(&self) -> impl Iterator<Item = (NodeId, ConnectionId)> + '_ {
        (0..).zip(&self.endpoints).filter_map(|(peer, endpoint)| Some((peer, endpoint.as_ref()?.connection)))
    }

    pub fn receive(&mut self, topology: &Topology, environment: &mut Environment) {
        self.endpoints.resize_with(environment.topology.nodes().len(), || None);
        let mut inbox = std::mem::take(&mut self.inbox);
        for packet in inbox.drain(..) {
            let known =
                usize::from(packet.from) < topology.nodes().len() && !topology.is_removed(packet.from);
            match packet.payload {
                Payload::Hello if !known => {
                    self.post(packet.connection, packet.from, Payload::Close, environment)
                }
                _ => self.take(packet, environment),
            }
        }
        self.inbox = inbox;
    }

    pub fn tick(&mut self, connections: &mut Connections, environment: &mut Environment) {
        for peer in 0..self.endpoints.len() as NodeId {
            let Some(endpoint) = &self.endpoints[usize::from(peer)] else { continue };
            let timeout = if endpoint.is_established {
                SILENCE_TIMEOUT
            } else {
                HANDSHAKE_TIMEOUT + 2 * environment.topology.distance(self.me, peer)
            };
            if environment.now() - endpoint.heard_at > timeout * MS {
                self.close(peer, environment);
            } else if endpoint.is_established && environment.now() - endpoint.sent_at >= PING_AFTER * MS {
                connections.send(peer, &Message::Ping);
            }
        }
    }

    pub fn send(&mut self, connections: &mut Connections, environment: &mut Environment) {
        for peer in connections.take_unsent() {
            let Some(endpoint) =
                self.endpoints[usize::from(peer)].as_mut().filter(|endpoint| endpoint.is_established)
            else {
                continue;
            };
            let (connection, mut bytes) = (endpoint.connection, connections.pending(peer).to_vec());
            endpoint.sent_at = environment.now();
            connections.consume(peer, bytes.len());
            // What was sent together need not arrive together.
            let split =
                environment.random.one_in(8).then(|| environment.random.in_range(..=bytes.len() as u64));
            let rest = split.map(|at| bytes.split_off(at as usize));
            for part in [bytes].into_iter().chain(rest) {
                self.post(connection, peer, Payload::Data(part), environment);
            }
        }
        for peer in connections.take_wanted() {
            let (place, now) = (usize::from(peer), environment.now());
            if self.endpoints.get(place).is_some_and(Option::is_none)
                && self.next_dial.get(&peer).is_none_or(|&at| now >= at)
            {
                self.next_dial.insert(peer, now + REDIAL_AFTER * MS);
                self.endpoints[place] = Some(Endpoint::new(environment.dial(self.me, peer), true, now));
            }
        }
    }

    /// What the kernel does for a process that has died.
    pub fn close_all(&mut self, environment: &mut Environment) {
        (0..self.endpoints.len() as NodeId).for_each(|peer| self.close(peer, environment));
    }

    fn take(&mut self, Packet { connection, from, payload, .. }: Packet, environment: &mut Environment) {
        let endpoint =
            self.endpoints[usize::from(from)].as_mut().filter(|endpoint| endpoint.connection == connection);
        match (payload, endpoint) {
            (Payload::Hello, _) => self.accept(connection, from, environment),
            (Payload::Welcome, Some(endpoint)) => {
                (endpoint.is_established, endpoint.heard_at) = (true, environment.now());
                self.announce_up(from, environment);
            }
            (Payload::Data(bytes), Some(endpoint)) => {
                endpoint.heard_at = environment.now();
                endpoint.input.extend_from_slice(&bytes);
                let mut rest = &endpoint.input[..];
                while let Some(message) = peer::decode(&mut rest).expect("a node sends only what decodes") {
                    environment.deliver_message(from, self.me, message, &mut self.events);
                }
                endpoint.input.drain(..endpoint.input.len() - rest.len());
            }
            (Payload::Close, Some(_)) => self.close(from, environment),
            (Payload::Close, None) => {}
            (_, None) => self.post(connection, from, Payload::Close, environment),
        }
    }

    fn accept(&mut self, connection: ConnectionId, peer: NodeId, environment: &mut Environment) {
        let wins = |own: &Endpoint| {
            own.is_dialer && self.me < peer && environment.now() - own.opened_at < SILENCE_TIMEOUT * MS
        };
        let is_later = |link: &Endpoint| link.is_established && link.connection > connection;
        if self.endpoints[usize::from(peer)]
            .as_ref()
            .is_some_and(|endpoint| wins(endpoint) || is_later(endpoint))
        {
            return self.post(connection, peer, Payload::Close, environment);
        }
        self.close(peer, environment);
        self.endpoints[usize::from(peer)] = Some(Endpoint::new(connection, false, environment.now()));
        self.post(connection, peer, Payload::Welcome, environment);
        self.announce_up(peer, environment);
    }

    fn announce_up(&mut self, peer: NodeId, environment: &Environment) {
        environment.trace(self.me, format_args!("link to {peer} up"));
        self.events.push((peer, ConnectionEvent::Up));
    }

    fn close(&mut self, peer: NodeId, environment: &mut Environment) {
        let Some(endpoint) = self.endpoints[usize::from(peer)].take() else { return };
        self.post(endpoint.connection, peer, Payload::Close, environment);
        if endpoint.is_established {
            environment.trace(self.me, format_args!("link to {peer} down"));
            self.events.push((peer, ConnectionEvent::Down));
        }
    }

    fn post(&self, connection: ConnectionId, to: NodeId, payload: Payload, environment: &mut Environment) {
        environment.send(Packet { connection, from: self.me, to, payload });
    }
}
