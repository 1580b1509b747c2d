//! One process's links. It keeps the rules of the real node's mesh: who dials, which connection wins
//! when there are two, and how long silence may last.

use std::collections::BTreeMap;

use liana_model::NodeId;
use liana_model::cluster::Topology;
use liana_protocol::peer::timing::{HANDSHAKE_TIMEOUT, PING_AFTER, REDIAL_AFTER, SILENCE_TIMEOUT};
use liana_protocol::peer::{self, ConnectionEvent, Connections, Message};

use super::outside::{Connection, Outside, Packet, Payload};
use crate::time::{MS, Micros};

struct End {
    connection: Connection,
    dialled: bool,
    linked: bool,
    input: Vec<u8>,
    opened_at: Micros,
    heard_at: Micros,
    sent_at: Micros,
}

#[derive(Default)]
pub struct Mesh {
    me: NodeId,
    /// By peer.
    ends: Vec<Option<End>>,
    next_dial: BTreeMap<NodeId, Micros>,
    /// What has arrived since the last turn.
    pub inbox: Vec<Packet>,
    pub events: Vec<(NodeId, ConnectionEvent)>,
}

impl End {
    fn new(connection: Connection, dialled: bool, now: Micros) -> End {
        let input = Vec::new();
        End { connection, dialled, linked: !dialled, input, opened_at: now, heard_at: now, sent_at: now }
    }
}

impl Mesh {
    pub fn new(me: NodeId) -> Mesh {
        Mesh { me, ..Mesh::default() }
    }

    pub fn connections(&self) -> impl Iterator<Item = (NodeId, Connection)> + '_ {
        (0..).zip(&self.ends).filter_map(|(peer, end)| Some((peer, end.as_ref()?.connection)))
    }

    pub fn receive(&mut self, topology: &Topology, outside: &mut Outside) {
        self.ends.resize_with(outside.topology.nodes().len(), || None);
        let mut inbox = std::mem::take(&mut self.inbox);
        for packet in inbox.drain(..) {
            let known =
                usize::from(packet.from) < topology.nodes().len() && !topology.is_removed(packet.from);
            match packet.payload {
                Payload::Hello if !known => {
                    self.post(packet.connection, packet.from, Payload::Close, outside)
                }
                _ => self.take(packet, outside),
            }
        }
        self.inbox = inbox;
    }

    pub fn tick(&mut self, links: &mut Connections, outside: &mut Outside) {
        for peer in 0..self.ends.len() as NodeId {
            let Some(end) = &self.ends[usize::from(peer)] else { continue };
            let patience = if end.linked {
                SILENCE_TIMEOUT
            } else {
                HANDSHAKE_TIMEOUT + 2 * outside.topology.distance(self.me, peer)
            };
            if outside.now() - end.heard_at > patience * MS {
                self.close(peer, outside);
            } else if end.linked && outside.now() - end.sent_at >= PING_AFTER * MS {
                links.send(peer, &Message::Ping);
            }
        }
    }

    pub fn send(&mut self, links: &mut Connections, outside: &mut Outside) {
        for peer in links.take_unsent() {
            let Some(end) = self.ends[usize::from(peer)].as_mut().filter(|end| end.linked) else { continue };
            let (connection, mut bytes) = (end.connection, links.pending(peer).to_vec());
            end.sent_at = outside.now();
            links.consume(peer, bytes.len());
            // What was sent together need not arrive together.
            let split = outside.dice.one_in(8).then(|| outside.dice.roll(..=bytes.len() as u64));
            let rest = split.map(|at| bytes.split_off(at as usize));
            for part in [bytes].into_iter().chain(rest) {
                self.post(connection, peer, Payload::Data(part), outside);
            }
        }
        for peer in links.take_wanted() {
            let (place, now) = (usize::from(peer), outside.now());
            if self.ends.get(place).is_some_and(Option::is_none)
                && self.next_dial.get(&peer).is_none_or(|&at| now >= at)
            {
                self.next_dial.insert(peer, now + REDIAL_AFTER * MS);
                self.ends[place] = Some(End::new(outside.dial(self.me, peer), true, now));
            }
        }
    }

    /// What the kernel does for a process that has died.
    pub fn close_all(&mut self, outside: &mut Outside) {
        (0..self.ends.len() as NodeId).for_each(|peer| self.close(peer, outside));
    }

    fn take(&mut self, Packet { connection, from, payload, .. }: Packet, outside: &mut Outside) {
        let end = self.ends[usize::from(from)].as_mut().filter(|end| end.connection == connection);
        match (payload, end) {
            (Payload::Hello, _) => self.greet(connection, from, outside),
            (Payload::Welcome, Some(end)) => {
                (end.linked, end.heard_at) = (true, outside.now());
                self.link_up(from, outside);
            }
            (Payload::Data(bytes), Some(end)) => {
                end.heard_at = outside.now();
                end.input.extend_from_slice(&bytes);
                let mut rest = &end.input[..];
                while let Some(message) = peer::decode(&mut rest).expect("a node sends only what decodes") {
                    outside.hear(from, self.me, message, &mut self.events);
                }
                end.input.drain(..end.input.len() - rest.len());
            }
            (Payload::Close, Some(_)) => self.close(from, outside),
            (Payload::Close, None) => {}
            (_, None) => self.post(connection, from, Payload::Close, outside),
        }
    }

    fn greet(&mut self, connection: Connection, peer: NodeId, outside: &mut Outside) {
        let wins =
            |own: &End| own.dialled && self.me < peer && outside.now() - own.opened_at < SILENCE_TIMEOUT * MS;
        let is_later = |link: &End| link.linked && link.connection > connection;
        if self.ends[usize::from(peer)].as_ref().is_some_and(|end| wins(end) || is_later(end)) {
            return self.post(connection, peer, Payload::Close, outside);
        }
        self.close(peer, outside);
        self.ends[usize::from(peer)] = Some(End::new(connection, false, outside.now()));
        self.post(connection, peer, Payload::Welcome, outside);
        self.link_up(peer, outside);
    }

    fn link_up(&mut self, peer: NodeId, outside: &Outside) {
        outside.trace(self.me, format_args!("link to {peer} up"));
        self.events.push((peer, ConnectionEvent::Up));
    }

    fn close(&mut self, peer: NodeId, outside: &mut Outside) {
        let Some(end) = self.ends[usize::from(peer)].take() else { return };
        self.post(end.connection, peer, Payload::Close, outside);
        if end.linked {
            outside.trace(self.me, format_args!("link to {peer} down"));
            self.events.push((peer, ConnectionEvent::Down));
        }
    }

    fn post(&self, connection: Connection, to: NodeId, payload: Payload, outside: &mut Outside) {
        outside.send(Packet { connection, from: self.me, to, payload });
    }
}
