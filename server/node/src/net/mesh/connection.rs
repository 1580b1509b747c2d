//! One TCP connection between two nodes. It is *established* once the other end's *greeting*, the first message, which
//! names the node and its cluster, has been accepted.

use std::io;

use liana_model::cluster::{Role, Topology};
use liana_model::format::Format;
use liana_model::{Millis, NodeId, Now};
use liana_protocol::buffer::discard;
use liana_protocol::peer::{self, CertificateProof, ConnectionEvent, Connections, Hello, Message, Visitor};
use rustls::pki_types::CertificateDer;

use crate::net::Arrival;
use crate::net::socket::Socket;
use crate::pacing::Pacer;

/// This many pending bytes make a full packet, which is never delayed.
const FULL_PACKET_BYTES: usize = 32 << 10;
/// Why the connection to a node of an earlier release is closed.
pub const OUTDATED: &str = "it does not know the cluster's format";

pub struct Connection {
    pub socket: Socket,
    /// The other node. It is known from the start if this end dialled, and otherwise from the greeting.
    pub peer: Option<NodeId>,
    pub dialled: bool,
    pub is_established: bool,
    /// Present if the greeting came from a node that the config does not admit.
    pub visitor: Option<Visitor>,
    /// The newest format that both ends may speak, once the connection is established.
    pub format: Format,
    /// The part of this end's greeting that has not been sent yet, and any messages for a visitor.
    pub greeting: Vec<u8>,
    pub input: Vec<u8>,
    pub opened_at: Millis,
    pub heard_at: Millis,
    /// Present while the socket has unread bytes. All that had arrived by this time has been read.
    pub read_through: Option<Millis>,
    pub sent_at: Millis,
    pub pacer: Pacer,
    /// How many packets have arrived since it was last [placed](super::beat).
    pub packets_received: u64,
    pub is_on_beat: bool,
    /// What the follower has last said in a [`Message::HasSlack`].
    pub has_slack: bool,
    /// Present from when the connection is accepted until it is established.
    pub arrival: Option<Arrival>,
    /// The trusted certificate that has replaced the peer's certificate from the handshake.
    pub certificate: Option<CertificateDer<'static>>,
    /// A certificate whose key the peer holds, but which this node does not trust yet.
    pub newer_certificate: Option<CertificateDer<'static>>,
    /// A proof that has arrived, and has not been checked yet.
    pub proof: Option<Box<CertificateProof>>,
    /// This node has reloaded its keys since the peer last saw its certificate.
    pub owes_proof: bool,
}

impl Connection {
    pub fn new(socket: Socket, peer: Option<NodeId>, greeting: String, now: Now) -> Connection {
        Connection {
            socket,
            peer,
            dialled: peer.is_some(),
            is_established: false,
            visitor: None,
            format: Format::FIRST,
            greeting: greeting.into(),
            input: Vec::new(),
            opened_at: now.steady,
            heard_at: now.steady,
            read_through: None,
            sent_at: now.steady,
            pacer: Pacer::default(),
            packets_received: 0,
            is_on_beat: false,
            has_slack: false,
            arrival: None,
            certificate: None,
            newer_certificate: None,
            proof: None,
            owes_proof: false,
        }
    }

    /// The other node, if the connection is established.
    pub fn established_peer(&self) -> Option<NodeId> {
        if self.is_established { self.peer } else { None }
    }

    /// Takes the other end's greeting, once all of it has arrived. If the greeting is too long, this returns its
    /// first byte, which the caller will refuse.
    pub fn take_greeting(&mut self) -> Option<Vec<u8>> {
        let end = match self.input.iter().take(Hello::MAX_LINE).position(|&byte| byte == b'\n') {
            Some(newline) => newline,
            None if self.input.len() >= Hello::MAX_LINE => 0,
            None => return None,
        };
        Some(self.input.drain(..=end).collect())
    }

    /// Decodes every complete message of the input into `events`.
    pub fn take_messages(
        &mut self,
        topology: &Topology,
        events: &mut Vec<(NodeId, ConnectionEvent)>,
    ) -> io::Result<()> {
        let Some(peer) = self.established_peer() else { return Ok(()) };
        let mut rest = &self.input[..];
        let decode = match topology.node(peer).role {
            Role::Leader => peer::decode,
            Role::Follower => peer::decode_from_follower,
        };
        while let Some(message) = decode(&mut rest).map_err(io::Error::other)? {
            // A busy socket may never be empty, but a heartbeat comes after all that had arrived when it was asked for.
            if let Message::Heartbeat { stamp, .. } = message {
                self.read_through = self.read_through.map(|time| time.max(stamp));
            }
            match message {
                Message::Certificate(proof) => self.proof = Some(proof),
                Message::HasSlack(has_slack) => self.has_slack = has_slack,
                message => events.push((peer, ConnectionEvent::Message(message))),
            }
        }
        let taken = self.input.len() - rest.len();
        discard(&mut self.input, taken);
        Ok(())
    }

    /// Whether it has bytes to send, but too few to be worth a packet of their own.
    pub fn has_partial_packet(&self, outgoing: &Connections) -> bool {
        self.established_peer()
            .is_some_and(|peer| (1..FULL_PACKET_BYTES).contains(&outgoing.pending(peer).len()))
    }

    /// Sends the rest of the greeting, and then the peer's pending bytes.
    pub fn write(&mut self, outgoing: &mut Connections, now: Now) -> io::Result<()> {
        self.greeting.drain(..self.socket.write(&self.greeting)?);
        if !self.greeting.is_empty() {
            return Ok(());
        }
        let Some(peer) = self.established_peer() else { return Ok(()) };
        if !outgoing.fits_format(peer, self.format) {
            return Err(io::Error::other(OUTDATED));
        }
        let sent = self.socket.write(outgoing.pending(peer))?;
        if sent > 0 {
            self.sent_at = now.steady;
            self.pacer.note(now.steady);
            outgoing.consume(peer, sent);
        }
        Ok(())
    }
}
