//! A node's links, on TCP.
//!
//! Either of two leaders may dial the other; a follower is never dialled. Silence means that a link is
//! dead, because TCP's own timers back off for far longer than healing may take.

mod connection;
mod opening;

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::sync::Arc;
use std::time::Duration;

use liana_model::cluster::Topology;
use liana_model::{Millis, NodeId, Now};
use liana_protocol::peer::timing::{HANDSHAKE_TIMEOUT, PING_AFTER, SILENCE_TIMEOUT};
use liana_protocol::peer::{ConnectionEvent, Connections, Hello, Message};
use liana_security::Identity;
use mio::event::Event;
use mio::net::TcpListener;
use mio::{Interest, Registry, Token};
use slab::Slab;

use self::connection::Connection;
use super::addresses::Resolver;
use super::socket::SCRATCH;
use crate::clock;
use crate::context::NodeContext;

/// In a large cluster, a follower closes a link to another region that has carried only pings for this
/// long. In a small one it keeps them, since a failover is quicker with no need to dial.
const IDLE: Millis = 5000;
/// A connection that has brought only a few messages is read again in the same iteration, up to this many times in all.
const MOST_READS: usize = 8;
const FEW_MESSAGES: usize = 64;
/// The mesh's tokens are this and above.
const LISTENER: usize = 1 << 30;

pub struct Mesh {
    topology: Arc<Topology>,
    me: NodeId,
    hello: Hello,
    identity: Option<Arc<Identity>>,
    registry: Registry,
    listener: Option<TcpListener>,
    resolver: Resolver,
    connections: Slab<Connection>,
    /// How many of them the file limit has room for.
    room: usize,
    /// Each peer's link, or this end's attempt at one.
    by_peer: BTreeMap<NodeId, usize>,
    dialled_at: BTreeMap<NodeId, Millis>,
    stirred: BTreeSet<usize>,
    /// Links whose bytes wait for the end of a gap.
    gathering: BTreeSet<usize>,
    /// When the first of those gaps ends.
    gathering_until: Millis,
    hold_until: Millis,
    scratch: Vec<u8>,
    last_refusal: String,
    /// For the logic, which must be given them all before the next [`Mesh::send`].
    pub events: Vec<(NodeId, ConnectionEvent)>,
}

impl Mesh {
    pub fn new(
        context: &NodeContext,
        registry: &Registry,
        listener: Option<std::net::TcpListener>,
    ) -> io::Result<Mesh> {
        let (topology, me) = (context.topology.clone(), context.me);
        let mut listener = listener.map(TcpListener::from_std);
        if let Some(listener) = &mut listener {
            registry.register(listener, Token(LISTENER), Interest::READABLE)?;
        }
        Ok(Mesh {
            hello: Hello::new(&topology, me),
            identity: context.options.identity.clone(),
            topology,
            me,
            registry: registry.try_clone()?,
            listener,
            resolver: Resolver::default(),
            connections: Slab::new(),
            room: context.connection_limits.peers,
            by_peer: BTreeMap::new(),
            dialled_at: BTreeMap::new(),
            stirred: BTreeSet::new(),
            gathering: BTreeSet::new(),
            gathering_until: 0,
            hold_until: 0,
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

    /// How long the next turn may wait for an event.
    pub fn patience(&self) -> Duration {
        match (self.is_busy(), self.gathering.is_empty()) {
            (true, _) => Duration::ZERO,
            (false, false) => Duration::from_millis(self.gathering_until.saturating_sub(clock::now().steady)),
            (false, true) => Duration::MAX,
        }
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

    /// Until then, [`Mesh::send`] sends only full packets.
    pub fn hold_until(&mut self, time: Millis) {
        self.hold_until = time;
    }

    /// Carries the logic's bytes, and dials the peers that it wants.
    pub fn send(&mut self, links: &mut Connections, now: Now) {
        let mut keys = std::mem::take(&mut self.stirred);
        keys.extend(links.take_unsent().iter().filter_map(|peer| self.by_peer.get(peer)));
        keys.append(&mut self.gathering);
        self.gathering_until = Millis::MAX;
        for key in keys {
            let Some(connection) = self.connections.get_mut(key) else { continue };
            let due = self.hold_until.max(now.steady + connection.spacing.wait(now.steady));
            if due > now.steady && connection.has_partial_packet(links) {
                self.gathering.insert(key);
                self.gathering_until = self.gathering_until.min(due);
            } else if let Err(reason) = connection.write(links, now) {
                self.close(key, &reason.to_string());
                continue;
            }
            if connection.socket.is_readable() {
                self.stirred.insert(key);
            }
        }
        links.take_wanted().into_iter().for_each(|peer| self.dial(peer, now));
    }

    pub fn tick(&mut self, links: &mut Connections, now: Now) {
        self.accept(now);
        let (mut dead, trips) = (Vec::new(), if self.identity.is_some() { 3 } else { 2 });
        for (key, connection) in &self.connections {
            let trip = connection.peer.map_or(SILENCE_TIMEOUT, |peer| self.topology.distance(self.me, peer));
            let patience = if connection.linked { SILENCE_TIMEOUT } else { HANDSHAKE_TIMEOUT + trips * trip };
            if now.since(connection.heard_at) > patience {
                dead.push(key);
            } else if let Some(peer) = connection.link()
                && now.since(connection.sent_at) >= PING_AFTER
            {
                links.send(peer, &Message::Ping);
            }
        }
        dead.into_iter().for_each(|key| self.close(key, "it fell silent"));
        if self.listener.is_none()
            && liana_follower::StreamPolicy::for_cluster(&self.topology).connects_lazily()
        {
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

    /// Large messages take little time for their size. If they too were read one buffer in each iteration of the event loop, a
    /// small message behind them would wait for many iterations, each with all of its other work.
    fn read(&mut self, key: usize, now: Now) -> io::Result<()> {
        let events_before = self.events.len();
        for _ in 0..MOST_READS {
            self.read_once(key, now)?;
            let is_readable = self.connections.get(key).is_some_and(|it| it.socket.is_readable());
            if !is_readable || self.events.len() - events_before > FEW_MESSAGES {
                break;
            }
        }
        Ok(())
    }

    fn read_once(&mut self, key: usize, now: Now) -> io::Result<()> {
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
        self.connections[key].take_messages(&mut self.events, now)
    }

    fn close(&mut self, key: usize, reason: &str) {
        let Connection { peer: Some(peer), linked, .. } = self.connections.remove(key) else { return };
        self.by_peer.remove(&peer);
        if linked {
            self.events.push((peer, ConnectionEvent::Down));
            tracing::info!(peer = self.topology.node(peer).name, reason, "link down");
        }
    }
}
