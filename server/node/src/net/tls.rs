//! TLS for a [`Socket`](super::socket::Socket). It turns bytes into bytes, and leaves the calls to that.

use std::io::{self, ErrorKind, Read};
use std::sync::Arc;

use liana_protocol::peer::Hello;
use liana_security::Identity;
use rustls::{ClientConnection, Connection, ServerConfig, ServerConnection};

/// The first byte of every handshake.
const HANDSHAKE: u8 = 0x16;

pub struct Tls {
    pub connection: Connection,
    /// What goes out in the clear, before anything else.
    pub clear: Vec<u8>,
    opening: Opening,
    /// The other end has said that it will send no more.
    pub closed: bool,
}

/// What comes before the handshake.
enum Opening {
    /// A peer's greeting, in the clear so that a proxy can route by it. It is said again inside, and only
    /// that one is believed.
    Line(Vec<u8>),
    /// Nothing should, but a client that forgot TLS is told so in its own protocol.
    Client,
    Over,
}

impl Tls {
    pub fn dial(identity: &Identity, peer: &str, greeting: &str) -> io::Result<Tls> {
        let connection =
            ClientConnection::new(identity.for_outgoing.clone(), liana_security::tls_name_of(peer));
        let (connection, clear) =
            (connection.map_err(io::Error::other)?.into(), Hello::announce_tls(greeting));
        Ok(Tls { connection, clear: clear.into(), opening: Opening::Over, closed: false })
    }

    pub fn accept_peer(identity: &Identity) -> io::Result<Tls> {
        Tls::accept(&identity.for_peers, Opening::Line(Vec::new()))
    }

    pub fn accept_client(identity: &Identity) -> io::Result<Tls> {
        Tls::accept(&identity.for_clients, Opening::Client)
    }

    fn accept(config: &Arc<ServerConfig>, opening: Opening) -> io::Result<Tls> {
        let connection = ServerConnection::new(config.clone()).map_err(io::Error::other)?.into();
        Ok(Tls { connection, clear: Vec::new(), opening, closed: false })
    }

    pub fn is_with(&self, node: &str) -> bool {
        let certificate = self.connection.peer_certificates().and_then(<[_]>::first);
        certificate.is_some_and(|certificate| liana_security::is_certificate_of(certificate, node))
    }

    /// Returns how much of `plain` it filled. That must have room for all of `sealed`, and a record more.
    pub fn open(&mut self, mut sealed: &[u8], plain: &mut [u8]) -> io::Result<usize> {
        self.skip_opening(&mut sealed)?;
        let mut filled = 0;
        while !sealed.is_empty() && !self.closed {
            self.connection.read_tls(&mut sealed)?;
            let state = self.connection.process_new_packets().map_err(refusal)?;
            let end = filled + state.plaintext_bytes_to_read();
            self.connection.reader().read_exact(plain.get_mut(filled..end).ok_or(ErrorKind::OutOfMemory)?)?;
            (filled, self.closed) = (end, state.peer_has_closed());
        }
        Ok(filled)
    }

    fn skip_opening(&mut self, bytes: &mut &[u8]) -> io::Result<()> {
        while let Some(&byte) = bytes.first() {
            match &mut self.opening {
                Opening::Over => break,
                Opening::Client if byte == HANDSHAKE => self.opening = Opening::Over,
                Opening::Client => {
                    self.clear =
                        b"-ERR this port takes only TLS; connect with the cluster's ca.pem\r\n".into();
                    return Err(refusal("it does not use TLS"));
                }
                Opening::Line(line) => {
                    line.push(byte);
                    *bytes = &bytes[1..];
                    if Hello::announces_tls(line) {
                        self.opening = Opening::Over;
                    } else if byte == b'\n' || line.len() > Hello::MAX_LINE {
                        return Err(refusal("it does not use TLS; start every node with --keys"));
                    }
                }
            }
        }
        Ok(())
    }
}

fn refusal(reason: impl ToString) -> io::Error {
    io::Error::new(ErrorKind::PermissionDenied, reason.to_string())
}
