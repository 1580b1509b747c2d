//! From a dial to a link.

use std::io;

use liana_model::{NodeId, Now};
use liana_protocol::peer::ConnectionEvent;
use liana_protocol::peer::timing::{REDIAL_AFTER, SILENCE_TIMEOUT};
use mio::Token;
use mio::net::{TcpListener, TcpStream};

use super::connection::Connection;
use super::{LISTENER, Mesh};
use crate::net::socket::Socket;
use crate::net::tls::Tls;
use crate::pacing::Pacer;

/// Connections that have not yet said who they are. A few are let in even if the links take all the room.
const FEWEST_STRANGERS: usize = 4;
const MOST_STRANGERS: usize = 4096;

impl Mesh {
    /// An accept that fails is tried again on the next tick.
    pub(super) fn accept(&mut self, now: Now) {
        while let Some(Ok((stream, _))) = self.listener.as_ref().map(TcpListener::accept) {
            let links = self.by_peer.len();
            let room = self.room.saturating_sub(links).clamp(FEWEST_STRANGERS, MOST_STRANGERS);
            if self.connections.len() >= links + room {
                self.close_oldest_stranger();
            }
            self.add(stream, None, now);
        }
    }

    /// A real peer greets at once, so idle connections cannot keep it out.
    fn close_oldest_stranger(&mut self) {
        let strangers = self.connections.iter().filter(|(_, connection)| connection.peer.is_none());
        if let Some((key, _)) = strangers.min_by_key(|(_, connection)| connection.opened_at) {
            self.close(key, "too many connections have not greeted");
        }
    }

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
        place.insert(Connection::new(socket, peer, greeting, now));
    }

    /// Makes the connection the peer's link, if its greeting has come and is welcome.
    pub(super) fn greet(&mut self, key: usize, now: Now) -> io::Result<()> {
        let connection = &mut self.connections[key];
        let Some(line) = connection.take_line() else { return Ok(()) };
        let expected = connection.peer;
        let peer = self.hello.check(&self.topology, &line).map_err(|reason| self.refuse(reason))?;
        let name = &self.topology.node(peer).name;
        if expected.is_some_and(|expected| expected != peer) {
            return Err(self.refuse(format!("{name} answered at another node's address")));
        }
        if !self.connections[key].socket.may_be(name) {
            return Err(self.refuse(format!("it says that it is {name}, and has another node's certificate")));
        }
        if let Some(&other) = self.by_peer.get(&peer).filter(|&&other| other != key) {
            self.may_displace(key, other, peer, now).map_err(io::Error::other)?;
            self.close(other, "it dialled again");
        }
        let connection = &mut self.connections[key];
        if !connection.dialled {
            connection.greeting = self.hello.line(&self.topology, peer).into_bytes();
        }
        (connection.peer, connection.linked, connection.heard_at) = (Some(peer), true, now.steady);
        connection.spacing = Pacer::between(&self.topology, self.me, peer);
        self.by_peer.insert(peer, key);
        self.events.push((peer, ConnectionEvent::Up));
        tracing::info!(peer = self.topology.node(peer).name, "link up");
        Ok(())
    }

    /// Whether a connection that has just greeted may take the place of the `other` one with that peer.
    fn may_displace(&self, key: usize, other: usize, peer: NodeId, now: Now) -> Result<(), &'static str> {
        let Connection { dialled, linked, opened_at, .. } = self.connections[other];
        // When both dial at once, both ends must keep the same connection: the lower node's.
        if dialled && self.me < peer && now.since(opened_at) < SILENCE_TIMEOUT {
            return Err("both ends dialled");
        }
        // TCP goes on trying to deliver a greeting long after its sender has given up, and has dialled again.
        if linked && opened_at > self.connections[key].opened_at {
            return Err("a later dial has made the link");
        }
        Ok(())
    }

    /// A misconfigured peer dials ten times a second, and is logged once.
    pub(super) fn refuse(&mut self, reason: String) -> io::Error {
        if reason != self.last_refusal {
            tracing::warn!("refused a peer: {reason}");
        }
        self.last_refusal.clone_from(&reason);
        io::Error::other(reason)
    }
}
