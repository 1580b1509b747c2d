//! A node's links, on TCP.
//!
//! Either of two leaders may dial the other; a follower is never dialled. Silence means that a link is
//! dead, because TCP's own timers back off for far longer than healing may take.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::sync::Arc;

use liana_graph::cluster::Topology;
use liana_graph::{Millis, NodeId, Now};
use liana_keys::Identity;
use liana_wire::buffer::discard;
use liana_wire::peer::timing::{GREET_WITHIN, PING_AFTER, REDIAL_AFTER, SILENCE};
use liana_wire::peer::{self, Hello, LinkEvent, Links, Message};
use mio::event::Event;
use mio::net::{TcpListener, TcpStream};
use mio::{Interest, Registry, Token};
use slab::Slab;

use super::addresses::Resolver;
use super::socket::{SCRATCH, Socket};
use super::tls::Tls;
use crate::plan::Plan;

/// Connections that have not yet said who they are.
const MAX_STRANGERS: usize = 4096;
/// In a large cluster, a follower closes a link to another region that has carried only pings for this
/// long. In a small one it keeps them, since a failover is quicker with no need to dial.
const IDLE: Millis = 5000;
/// The mesh's tokens are this and above.
const LISTENER: usize = 1 << 30;

struct Connection {
    socket: Socket,
    /// Known from the start if this end dialled.
    peer: Option<NodeId>,
    dialled: bool,
    linked: bool,
    /// The part of this end's greeting that has not gone yet.
    greeting: Vec<u8>,
    input: Vec<u8>,
    opened_at: Millis,
    heard_at: Millis,
    /// When it last brought more than a ping.
    used_at: Millis,
    sent_at: Millis,
}

pub struct Mesh {
    topology: Arc<Topology>,
    me: NodeId,
    hello: Hello,
    identity: Option<Arc<Identity>>,
    registry: Registry,
    listener: Option<TcpListener>,
    resolver: Resolver,
    connections: Slab<Connection>,
    /// Each peer's link, or this end's attempt at one.
    by_peer: BTreeMap<NodeId, usize>,
    dialled_at: BTreeMap<NodeId, Millis>,
    stirred: BTreeSet<usize>,
    scratch: Vec<u8>,
    last_refusal: String,
    /// For the logic, which must be given them all before the next [`Mesh::send`].
    pub events: Vec<(NodeId, LinkEvent)>,
}

impl Mesh {
    pub fn new(
        plan: &Plan,
        registry: &Registry,
        listener: Option<std::net::TcpListener>,
    ) -> io::Result<Mesh> {
        let (topology, me) = (plan.topology.clone(), plan.me);
        let mut listener = listener.map(TcpListener::from_std);
        if let Some(listener) = &mut listener {
            registry.register(listener, Token(LISTENER), Interest::READABLE)?;
        }
        Ok(Mesh {
            hello: Hello::new(&topology, me),
            identity: plan.options.identity.clone(),
            topology,
            me,
            registry: registry.try_clone()?,
            listener,
            resolver: Resolver::default(),
            connections: Slab::new(),
            by_peer: BTreeMap::new(),
            dialled_at: BTreeMap::new(),
            stirred: BTreeSet::new(),
            scratch: vec![0; SCRATCH],
            last_refusal: String::new(),
            events: Vec::new(),
        })
    }

    /// To be called before [`Mesh::send`], if the logic may have adopted a new shape.
    pub fn follow(&mut self, topology: &Arc<Topology>) {
        if topology.epoch() != self.topology.epoch() {
            self.topology = topology.clone();
        }
    }

    pub fn links(&self) -> usize {
        self.connections.iter().filter(|(_, connection)| connection.linked).count()
    }

    /// Whether the next turn should not wait.
    pub fn is_busy(&self) -> bool {
        !self.events.is_empty() || !self.stirred.is_empty()
    }

    /// Returns false if the event is not the mesh's.
    pub fn note(&mut self, event: &Event, now: Now) -> bool {
        match event.token().0.checked_sub(LISTENER) {
            None => return false,
            Some(0) => self.accept(now),
            Some(number) => {
                if let Some(connection) = self.connections.get_mut(number - 1) {
                    connection.socket.note(event);
                    self.stirred.insert(number - 1);
                }
            }
        }
        true
    }

    /// Reads what has come into [`Mesh::events`].
    pub fn receive(&mut self, now: Now) {
        for key in self.stirred.clone() {
            if self.connections.contains(key)
                && let Err(reason) = self.read(key, now)
            {
                self.close(key, &reason.to_string());
            }
        }
    }

    /// Carries the logic's bytes, and dials the peers that it wants.
    pub fn send(&mut self, links: &mut Links, now: Now) {
        let mut keys = std::mem::take(&mut self.stirred);
        keys.extend(links.take_unsent().iter().filter_map(|peer| self.by_peer.get(peer)));
        for key in keys {
            match self.connections.get_mut(key).map(|connection| connection.write(links, now)) {
                Some(Err(reason)) => self.close(key, &reason.to_string()),
                Some(Ok(())) if self.connections[key].socket.is_readable() => _ = self.stirred.insert(key),
                _ => {}
            }
        }
        links.take_wanted().into_iter().for_each(|peer| self.dial(peer, now));
    }

    pub fn tick(&mut self, links: &mut Links, now: Now) {
        self.accept(now);
        let (mut dead, trips) = (Vec::new(), if self.identity.is_some() { 3 } else { 2 });
        for (key, connection) in &self.connections {
            let trip = connection.peer.map_or(SILENCE, |peer| self.topology.distance(self.me, peer));
            if now.since(connection.heard_at)
                > if connection.linked { SILENCE } else { GREET_WITHIN + trips * trip }
            {
                dead.push(key);
            } else if let Some(peer) =
                connection.peer.filter(|_| connection.linked && now.since(connection.sent_at) >= PING_AFTER)
            {
                links.send(peer, &Message::Ping);
            }
        }
        dead.into_iter().for_each(|key| self.close(key, "it fell silent"));
        if self.listener.is_none() && liana_follower::Interest::fitting(&self.topology).is_on_demand() {
            self.close_idle(now);
        }
    }

    fn close_idle(&mut self, now: Now) {
        let is_far = |peer| self.topology.distance(self.me, peer) > 0;
        let idle = self
            .by_peer
            .iter()
            .find(|&(&peer, &key)| is_far(peer) && now.since(self.connections[key].used_at) > IDLE);
        if let Some((_, &key)) = idle {
            self.close(key, "it was idle");
        }
    }

    fn accept(&mut self, now: Now) {
        while let Some(Ok((stream, _))) = self.listener.as_ref().map(TcpListener::accept) {
            if self.connections.len() < self.by_peer.len() + MAX_STRANGERS {
                self.add(stream, None, now);
            }
        }
    }

    fn dial(&mut self, peer: NodeId, now: Now) {
        if self.by_peer.contains_key(&peer)
            || self.dialled_at.get(&peer).is_some_and(|&at| now.since(at) < REDIAL_AFTER)
        {
            return;
        }
        self.dialled_at.insert(peer, now.steady);
        let address =
            self.topology.node(peer).peer.as_ref().and_then(|address| self.resolver.resolve(address));
        if let Some(Ok(stream)) = address.map(TcpStream::connect) {
            self.add(stream, Some(peer), now);
        }
    }

    fn add(&mut self, stream: TcpStream, peer: Option<NodeId>, now: Now) {
        let place = self.connections.vacant_entry();
        let greeting = peer.map_or(String::new(), |peer| self.hello.line(&self.topology, peer));
        let tls = self.identity.as_ref().map(|identity| match peer {
            Some(peer) => Tls::dial(identity, &self.topology.node(peer).name, &greeting),
            None => Tls::accept_peer(identity),
        });
        let token = Token(LISTENER + 1 + place.key());
        let Ok(socket) = tls.transpose().and_then(|tls| Socket::register(stream, tls, &self.registry, token))
        else {
            return;
        };
        self.by_peer.extend(peer.map(|peer| (peer, place.key())));
        let (dialled, at) = (peer.is_some(), now.steady);
        place.insert(Connection {
            socket,
            peer,
            dialled,
            linked: false,
            greeting: greeting.into(),
            input: Vec::new(),
            opened_at: at,
            heard_at: at,
            used_at: at,
            sent_at: at,
        });
    }

    fn read(&mut self, key: usize, now: Now) -> io::Result<()> {
        let connection = &mut self.connections[key];
        let bytes = match connection.socket.read(&mut self.scratch) {
            Err(error) if error.kind() == io::ErrorKind::PermissionDenied => {
                return Err(self.refuse(error.to_string()));
            }
            other => other?,
        };
        connection.input.extend_from_slice(bytes);
        if connection.linked && !bytes.is_empty() {
            connection.heard_at = now.steady;
        } else if !connection.linked {
            self.greet(key, now)?;
        }
        let Connection { input, used_at, linked: true, peer: Some(peer), .. } = &mut self.connections[key]
        else {
            return Ok(());
        };
        let mut rest = &input[..];
        while let Some(message) = peer::decode(&mut rest).map_err(io::Error::other)? {
            if !matches!(message, Message::Ping) {
                *used_at = now.steady;
            }
            self.events.push((*peer, LinkEvent::Message(message)));
        }
        let taken = input.len() - rest.len();
        discard(input, taken);
        Ok(())
    }

    /// Makes the connection the peer's link, if its greeting has come and is welcome.
    fn greet(&mut self, key: usize, now: Now) -> io::Result<()> {
        let connection = &mut self.connections[key];
        let end = connection.input.iter().take(Hello::MAX_LINE).position(|&byte| byte == b'\n');
        let Some(end) = end.or((connection.input.len() >= Hello::MAX_LINE).then_some(0)) else {
            return Ok(());
        };
        let (line, expected): (Vec<u8>, _) = (connection.input.drain(..=end).collect(), connection.peer);
        let peer = self.hello.check(&self.topology, &line).map_err(|reason| self.refuse(reason))?;
        let name = &self.topology.node(peer).name;
        if expected.is_some_and(|expected| expected != peer) {
            return Err(self.refuse(format!("{name} answered at another node's address")));
        }
        if !self.connections[key].socket.may_be(name) {
            return Err(self.refuse(format!("it says that it is {name}, and has another node's certificate")));
        }
        if let Some(&other) = self.by_peer.get(&peer).filter(|&&other| other != key) {
            // When both dial at once, both ends must keep the same connection: the lower node's.
            let Connection { dialled, opened_at, .. } = self.connections[other];
            if dialled && self.me < peer && now.since(opened_at) < SILENCE {
                return Err(io::Error::other("both ends dialled"));
            }
            self.close(other, "it dialled again");
        }
        let connection = &mut self.connections[key];
        if !connection.dialled {
            connection.greeting = self.hello.line(&self.topology, peer).into_bytes();
        }
        (connection.peer, connection.linked, connection.heard_at) = (Some(peer), true, now.steady);
        self.by_peer.insert(peer, key);
        self.events.push((peer, LinkEvent::Up));
        tracing::info!(peer = self.topology.node(peer).name, "link up");
        Ok(())
    }

    /// A misconfigured peer dials ten times a second, and is logged once.
    fn refuse(&mut self, reason: String) -> io::Error {
        if reason != self.last_refusal {
            tracing::warn!("refused a peer: {reason}");
        }
        self.last_refusal.clone_from(&reason);
        io::Error::other(reason)
    }

    fn close(&mut self, key: usize, reason: &str) {
        let Connection { peer: Some(peer), linked, .. } = self.connections.remove(key) else { return };
        self.by_peer.remove(&peer);
        if linked {
            self.events.push((peer, LinkEvent::Down));
            tracing::info!(peer = self.topology.node(peer).name, reason, "link down");
        }
    }
}

impl Connection {
    fn write(&mut self, links: &mut Links, now: Now) -> io::Result<()> {
        self.greeting.drain(..self.socket.write(&self.greeting)?);
        let Some(peer) = self.peer.filter(|_| self.linked && self.greeting.is_empty()) else { return Ok(()) };
        let sent = self.socket.write(links.pending(peer))?;
        if sent > 0 {
            self.sent_at = now.steady;
            links.consume(peer, sent);
        }
        if links.is_overflowing(peer) { Err(io::Error::other("it does not keep up")) } else { Ok(()) }
    }
}
