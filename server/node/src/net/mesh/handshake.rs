//! Establishes connections. The node that dials sends a greeting, and the other node checks it and replies with its
//! own.

use std::io;

use liana_model::{NodeId, Now};
use liana_protocol::peer::timing::{REDIAL_AFTER, SILENCE_TIMEOUT};
use liana_protocol::peer::{ConnectionEvent, FailedDial};
use liana_security::KeyWatch;
use mio::Token;
use mio::net::TcpStream;

use super::connection::Connection;
use super::{LISTENER_TOKEN, Mesh};
use crate::net::socket::Socket;
use crate::net::tls::Tls;
use crate::pacing::Pacer;

/// The bounds on the number of connections that have not yet sent a greeting. A few are allowed even if established
/// connections have used up the limit on file descriptors.
const MIN_UNIDENTIFIED: usize = 4;
const MAX_UNIDENTIFIED: usize = 4096;
/// An iteration accepts only so many connections, and only this fraction of the bound above. So a flood neither holds up
/// the established connections, nor evicts a new connection before that has had some iterations to greet.
const MAX_ACCEPTS: usize = 32;
const ITERATIONS_TO_FILL: usize = 16;

impl Mesh {
    /// Accepts some of the waiting connections. An accept that fails is retried on the next tick.
    pub(super) fn accept(&mut self, now: Now) {
        let room =
            self.max_connections.saturating_sub(self.by_peer.len()).clamp(MIN_UNIDENTIFIED, MAX_UNIDENTIFIED);
        for _ in 0..room.div_ceil(ITERATIONS_TO_FILL).min(MAX_ACCEPTS) {
            let Some((stream, address)) = self.listeners.iter().find_map(|listener| listener.accept().ok())
            else {
                self.is_accepting = false;
                return;
            };
            if self.unauthenticated.count() >= room
                && let Some(key) = self.unauthenticated.evict()
            {
                self.close(key, "too many connections have not greeted");
                self.metrics.security.evicted.inc();
            }
            if let Some(key) = self.add(stream, None, now) {
                self.connections[key].arrival = Some(self.unauthenticated.add(address.ip(), key));
            }
        }
        self.is_accepting = true;
    }

    /// Dials the peer, unless it has a connection or was dialled a moment ago.
    pub(super) fn dial(&mut self, peer: NodeId, now: Now) {
        self.missing.note_wanted(peer, now);
        if self.by_peer.contains_key(&peer)
            || self.dialled_at.get(&peer).is_some_and(|&at| now.since(at) < REDIAL_AFTER)
        {
            return;
        }
        self.dialled_at.insert(peer, now.steady);
        let address =
            self.topology.node(peer).peer.as_ref().and_then(|address| self.resolver.resolve(address));
        self.dialled_addresses.extend(address.map(|address| (peer, address)));
        match address.map(TcpStream::connect) {
            Some(Ok(stream)) => _ = self.add(stream, Some(peer), now),
            _ => _ = self.failed_dials.insert(peer, FailedDial::Refused),
        }
    }

    /// Returns the new connection's key.
    fn add(&mut self, stream: TcpStream, peer: Option<NodeId>, now: Now) -> Option<usize> {
        let entry = self.connections.vacant_entry();
        let greeting = peer.map_or(String::new(), |peer| self.hello.line(&self.topology, peer));
        let tls = self.keys.as_ref().map(KeyWatch::identity).map(|identity| match peer {
            Some(peer) => Tls::dial(identity, &self.topology.node(peer).name, &greeting),
            None => Tls::accept_peer(identity),
        });
        let token = Token(LISTENER_TOKEN + 1 + entry.key());
        let socket = Socket::register(stream, tls.transpose().ok()?, &self.registry, token).ok()?;
        let key = entry.key();
        if let Some(peer) = peer {
            self.by_peer.insert(peer, key);
        }
        entry.insert(Connection::new(socket, peer, greeting, now));
        Some(key)
    }

    /// Establishes the connection, if the peer's greeting has arrived and is valid.
    pub(super) fn check_greeting(&mut self, key: usize, now: Now) -> io::Result<()> {
        let connection = &mut self.connections[key];
        let Some(line) = connection.take_greeting() else { return Ok(()) };
        let expected = connection.peer;
        if expected.is_none()
            && let Some(refusal) = self.hello.refusal(&self.topology, &line)
        {
            connection.socket.write(refusal.as_bytes())?;
        }
        let (peer, format) = match self.hello.check(&self.topology, &line) {
            Ok(admitted) => admitted,
            Err(reason) => {
                let refusal = self.refuse(reason);
                // Any node's word will do, because an older leader's certificate names no role.
                if let Some((cluster, sender)) = self.hello.claimed_by(&self.topology, &line)
                    && self.connections[key].socket.is_authenticated_as(&sender)
                {
                    self.lifecycle.note_claim(cluster);
                }
                return if self.greet_visitor(key, &line) { Ok(()) } else { Err(refusal) };
            }
        };
        let name = &self.topology.node(peer).name;
        if expected.is_some_and(|expected| expected != peer) {
            return Err(self.refuse(format!("{name} answered at another node's address")));
        }
        if !self.connections[key].socket.is_authenticated_as(name) {
            return Err(self.refuse(format!("it says that it is {name}, and has another node's certificate")));
        }
        // The handshake used the keys that this node had when the connection was opened.
        if let Some(keys) = &self.keys
            && let Err(reason) = self.connections[key].check_trust(keys.identity())
        {
            return Err(self.refuse(format!("{name}: {reason}")));
        }
        if let Some(&other) = self.by_peer.get(&peer)
            && other != key
        {
            self.check_replacement(key, other, peer, now).map_err(io::Error::other)?;
            self.close(other, "it dialled again");
        }
        let connection = &mut self.connections[key];
        if !connection.dialled {
            connection.greeting = self.hello.line(&self.topology, peer).into_bytes();
        }
        if let Some(arrival) = connection.arrival.take() {
            self.unauthenticated.remove(arrival);
        }
        connection.peer = Some(peer);
        connection.is_established = true;
        self.owes_proofs |= connection.owes_proof;
        connection.format = format;
        connection.heard_at = now.steady;
        connection.pacer = Pacer::between(&self.topology, self.me, peer);
        self.by_peer.insert(peer, key);
        self.missing.note_connected(peer);
        self.failed_dials.remove(&peer);
        self.probes.remove(&peer);
        self.events.push((peer, ConnectionEvent::Up(format)));
        tracing::info!(peer = self.topology.node(peer).name, "link up");
        Ok(())
    }

    /// Checks whether the connection `key`, whose greeting has just arrived, may replace the `other` connection to
    /// the same peer.
    fn check_replacement(
        &self,
        key: usize,
        other: usize,
        peer: NodeId,
        now: Now,
    ) -> Result<(), &'static str> {
        let Connection { dialled, is_established, opened_at, .. } = self.connections[other];
        // When both nodes dial at once, both must keep the same connection. They keep the one that the node with the
        // lower id dialled.
        if dialled && self.me < peer && now.since(opened_at) < SILENCE_TIMEOUT {
            return Err("both ends dialled");
        }
        // TCP keeps trying to deliver a greeting long after its sender has given up and dialled again.
        if is_established && opened_at > self.connections[key].opened_at {
            return Err("a later dial has established the connection");
        }
        Ok(())
    }

    /// Logs why a peer is refused, unless the last refusal had the same reason: a misconfigured peer dials ten times
    /// a second.
    pub(super) fn refuse(&mut self, reason: String) -> io::Error {
        self.metrics.security.peers_refused.inc();
        if reason != self.last_refusal {
            tracing::warn!("refused a peer: {reason}");
        }
        self.last_refusal.clone_from(&reason);
        io::Error::other(reason)
    }
}
