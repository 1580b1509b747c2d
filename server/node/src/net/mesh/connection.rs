//! One connection between nodes. It is a *link* once the other end's greeting has come and was welcome.

use std::io;

use liana_model::{Millis, NodeId, Now};
use liana_protocol::buffer::discard;
use liana_protocol::peer::{self, ConnectionEvent, Connections, Hello, Message};

use crate::net::socket::Socket;
use crate::pacing::Pacer;

/// So many bytes are worth sending at once.
const FULL: usize = 32 << 10;

pub struct Connection {
    pub socket: Socket,
    /// Known from the start if this end dialled.
    pub peer: Option<NodeId>,
    pub dialled: bool,
    pub linked: bool,
    /// The part of this end's greeting that has not gone yet.
    pub greeting: Vec<u8>,
    pub input: Vec<u8>,
    pub opened_at: Millis,
    pub heard_at: Millis,
    /// When it last brought more than a ping.
    pub used_at: Millis,
    pub sent_at: Millis,
    pub spacing: Pacer,
}

impl Connection {
    pub fn new(socket: Socket, peer: Option<NodeId>, greeting: String, now: Now) -> Connection {
        Connection {
            socket,
            peer,
            dialled: peer.is_some(),
            linked: false,
            greeting: greeting.into(),
            input: Vec::new(),
            opened_at: now.steady,
            heard_at: now.steady,
            used_at: now.steady,
            sent_at: now.steady,
            spacing: Pacer::default(),
        }
    }

    /// The peer whose link this is.
    pub fn link(&self) -> Option<NodeId> {
        self.peer.filter(|_| self.linked)
    }

    /// The other end's greeting, once it has all come. Of one that is too long, only enough to be refused.
    pub fn take_line(&mut self) -> Option<Vec<u8>> {
        let end = self.input.iter().take(Hello::MAX_LINE).position(|&byte| byte == b'\n');
        let end = end.or((self.input.len() >= Hello::MAX_LINE).then_some(0))?;
        Some(self.input.drain(..=end).collect())
    }

    pub fn take_messages(&mut self, events: &mut Vec<(NodeId, ConnectionEvent)>, now: Now) -> io::Result<()> {
        let Some(peer) = self.link() else { return Ok(()) };
        let mut rest = &self.input[..];
        while let Some(message) = peer::decode(&mut rest).map_err(io::Error::other)? {
            if !matches!(message, Message::Ping) {
                self.used_at = now.steady;
            }
            events.push((peer, ConnectionEvent::Message(message)));
        }
        let taken = self.input.len() - rest.len();
        discard(&mut self.input, taken);
        Ok(())
    }

    /// Whether it has bytes to send, but too few to be worth a packet of their own.
    pub fn has_partial_packet(&self, links: &Connections) -> bool {
        self.link().is_some_and(|peer| (1..FULL).contains(&links.pending(peer).len()))
    }

    pub fn write(&mut self, links: &mut Connections, now: Now) -> io::Result<()> {
        self.greeting.drain(..self.socket.write(&self.greeting)?);
        let Some(peer) = self.link().filter(|_| self.greeting.is_empty()) else { return Ok(()) };
        let sent = self.socket.write(links.pending(peer))?;
        if sent > 0 {
            self.sent_at = now.steady;
            self.spacing.note(now.steady);
            links.consume(peer, sent);
        }
        if links.is_overflowing(peer) { Err(io::Error::other("it does not keep up")) } else { Ok(()) }
    }
}
