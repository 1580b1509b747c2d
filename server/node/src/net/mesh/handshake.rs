//! Establishes connections. The node that dials sends a greeting, and the other node checks it and replies with its
//! own.

use std::io;

use liana_model::{NodeId, Now};
use liana_protocol::peer::ConnectionEvent;
use liana_protocol::peer::timing::{REDIAL_AFTER, SILENCE_TIMEOUT};
use mio::Token;
use mio::net::{TcpListener, TcpStream};

use super::connection::Connection;
use super::{LISTENER_TOKEN, Mesh};
use crate::net::socket::Socket;
use crate::net::tls::Tls;
use crate::pacing::Pacer;

/// The bounds on the number of connections that have not yet sent a greeting. A few are allowed even if established
/// connections have used up the limit on file descriptors.
const MIN_UNIDENTIFIED: usize = 4;
const MAX_UNIDENTIFIED: usize = 4096;

impl Mesh {
    /// Accepts all waiting connections. An accept that fails is retried on the next tick.
    pub(super) fn accept(&mut self, now: Now) {
        while let Some(Ok((stream, _))) = self.listener.as_ref().map(TcpListener::accept) {
            let identified = self.by_peer.len();
            let max_connections =
                self.max_connections.saturating_sub(identified).clamp(MIN_UNIDENTIFIED, MAX_UNIDENTIFIED);
            if self.connections.len() >= identified + max_connections {
                self.close_oldest_unidentified();
            }
            self.add(stream, None, now);
        }
    }

    /// Makes space for a new connection. A real peer sends its greeting at once, so idle connections cannot keep it
    /// out.
    fn close_oldest_unidentified(&mut self) {
        let unidentified = self.connections.iter().filter(|(_, connection)| connection.peer.is_none());
        if let Some((key, _)) = unidentified.min_by_key(|(_, connection)| connection.opened_at) {
            self.close(key, "too many connections have not greeted");
        }
    }

    /// Dials the peer, unless it has a connection or was dialled a moment ago.
    pub(super) fn dial(&mut self, peer: NodeId, now: Now) {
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
        let entry = self.connections.vacant_entry();
        let greeting = peer.map_or(String::new(), |peer| self.hello.line(&self.topology, peer));
        let tls = self.identity.as_ref().map(|identity| match peer {
            Some(peer) => Tls::dial(identity, &self.topology.node(peer).name, &greeting),
            None => Tls::accept_peer(identity),
        });
        let token = Token(LISTENER_TOKEN + 1 + entry.key());
        let Ok(socket) = tls.transpose().and_then(|tls| Socket::register(stream, tls, &self.registry, token))
        else {
            return;
        };
        if let Some(peer) = peer {
            self.by_peer.insert(peer, entry.key());
        }
        entry.insert(Connection::new(socket, peer, greeting, now));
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
        let (peer, format) = self.hello.check(&self.topology, &line).map_err(|reason| self.refuse(reason))?;
        let name = &self.topology.node(peer).name;
        if expected.is_some_and(|expected| expected != peer) {
            return Err(self.refuse(format!("{name} answered at another node's address")));
        }
        if !self.connections[key].socket.is_authenticated_as(name) {
            return Err(self.refuse(format!("it says that it is {name}, and has another node's certificate")));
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
        connection.peer = Some(peer);
        connection.is_established = true;
        connection.format = format;
        connection.heard_at = now.steady;
        connection.pacer = Pacer::between(&self.topology, self.me, peer);
        self.by_peer.insert(peer, key);
        self.events.push((peer, ConnectionEvent::Up));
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
        if reason != self.last_refusal {
            tracing::warn!("refused a peer: {reason}");
        }
        self.last_refusal.clone_from(&reason);
        io::Error::other(reason)
    }
}
