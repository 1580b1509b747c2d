//! TLS for a [`Socket`](super::socket::Socket). This module only transforms bytes, and the socket makes the system
//! calls.

use std::io::{self, ErrorKind, Read};
use std::sync::Arc;

use liana_protocol::peer::Hello;
use liana_security::Identity;
use rustls::{ClientConnection, Connection, ServerConfig, ServerConnection};

/// The first byte of every handshake.
const HANDSHAKE: u8 = 0x16;
/// The most that the other end may send before its handshake is complete. A real handshake takes about 3 KiB.
pub const MAX_HANDSHAKE_BYTES: usize = 8 << 10;
/// The most that rustls buffers in each direction.
const MAX_BUFFER_BYTES: usize = 64 << 10;

/// The TLS state of one connection.
pub struct Tls {
    pub connection: Connection,
    /// Bytes to send unencrypted, before anything else.
    pub unencrypted_output: Vec<u8>,
    preamble: Preamble,
    /// Whether the other end has sent `close_notify`.
    pub closed: bool,
    /// The bytes that have been given to `connection`, from both ends.
    pub traffic: usize,
}

/// What the other end is expected to send before the handshake.
enum Preamble {
    /// A peer's greeting, unencrypted so that a proxy can route by it. The peer repeats the greeting inside TLS, and
    /// only that copy is trusted.
    PeerGreeting(Vec<u8>),
    /// Nothing. A client that does not use TLS gets an error in RESP, which it can display.
    Client,
    /// The handshake has begun, or comes next.
    Done,
}

impl Tls {
    /// Starts the client side of a connection to the named peer.
    pub fn dial(identity: &Identity, peer: &str, greeting: &str) -> io::Result<Tls> {
        let connection =
            ClientConnection::new(identity.for_outgoing.clone(), liana_security::tls_name_of(peer));
        let connection = connection.map_err(io::Error::other)?.into();
        let unencrypted_output = Hello::announce_tls(greeting);
        Ok(Tls {
            connection,
            unencrypted_output: unencrypted_output.into(),
            preamble: Preamble::Done,
            closed: false,
            traffic: 0,
        })
    }

    pub fn accept_peer(identity: &Identity) -> io::Result<Tls> {
        Tls::accept(&identity.for_peers, Preamble::PeerGreeting(Vec::new()))
    }

    pub fn accept_client(identity: &Identity) -> io::Result<Tls> {
        Tls::accept(&identity.for_clients, Preamble::Client)
    }

    fn accept(config: &Arc<ServerConfig>, preamble: Preamble) -> io::Result<Tls> {
        let connection = ServerConnection::new(config.clone()).map_err(io::Error::other)?.into();
        Ok(Tls { connection, unencrypted_output: Vec::new(), preamble, closed: false, traffic: 0 })
    }

    /// Whether the other end has presented the named node's certificate.
    pub fn has_certificate_of(&self, node: &str) -> bool {
        let certificate = self.connection.peer_certificates().and_then(<[_]>::first);
        certificate.is_some_and(|certificate| liana_security::is_certificate_of(certificate, node))
    }

    /// An upper bound on the bytes in the buffers, whose sizes rustls does not reveal. A buffer is at most twice as large
    /// as what has passed through it.
    pub fn max_buffered_bytes(&self) -> usize {
        2 * self.traffic.min(2 * MAX_BUFFER_BYTES)
    }

    /// Decrypts `ciphertext` into `plaintext`, and returns the number of bytes written. `plaintext` must have space for all of
    /// `ciphertext` and for one more TLS record.
    pub fn decrypt(&mut self, mut ciphertext: &[u8], plaintext: &mut [u8]) -> io::Result<usize> {
        self.skip_preamble(&mut ciphertext)?;
        let mut filled = 0;
        while !ciphertext.is_empty() && !self.closed {
            let received = self.connection.read_tls(&mut ciphertext)?;
            self.traffic += received;
            let state = self.connection.process_new_packets().map_err(refusal)?;
            if self.connection.is_handshaking() && self.traffic > MAX_HANDSHAKE_BYTES {
                return Err(refusal("its TLS handshake is too long"));
            }
            let end = filled + state.plaintext_bytes_to_read();
            self.connection
                .reader()
                .read_exact(plaintext.get_mut(filled..end).ok_or(ErrorKind::OutOfMemory)?)?;
            filled = end;
            self.closed = state.peer_has_closed();
        }
        Ok(filled)
    }

    fn skip_preamble(&mut self, bytes: &mut &[u8]) -> io::Result<()> {
        while let Some(&byte) = bytes.first() {
            match &mut self.preamble {
                Preamble::Done => break,
                Preamble::Client if byte == HANDSHAKE => self.preamble = Preamble::Done,
                Preamble::Client => {
                    self.unencrypted_output =
                        b"-ERR this port takes only TLS; connect with the cluster's ca.pem\r\n".into();
                    return Err(refusal("it does not use TLS"));
                }
                Preamble::PeerGreeting(line) => {
                    line.push(byte);
                    *bytes = &bytes[1..];
                    if Hello::announces_tls(line) {
                        self.preamble = Preamble::Done;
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
