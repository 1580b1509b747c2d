//! A client's socket: TCP with or without TLS, or a Unix socket.

use std::io::{self, Write};
use std::pin::Pin;
use std::task::{Context, Poll};

use tokio::io::{AsyncBufRead, AsyncWriteExt};
use tokio_rustls::server::TlsStream;
use tokio_rustls::{Accept, TlsAcceptor};

use super::wire::Wire;
use crate::port::Port;

const RECORD_BYTES: usize = 16 << 10;
/// A client's input ends once this much of it has yielded no plaintext. That leaves room for a handshake and a whole record.
const MAX_UNDECRYPTED: usize = 2 * RECORD_BYTES;
/// The keys and the least buffers of one connection.
const TLS_STATE_BYTES: usize = 12 << 10;

/// A socket that no thread serves yet.
pub enum Socket {
    Tcp(std::net::TcpStream),
    Unix(std::os::unix::net::UnixStream),
}

impl Socket {
    pub fn refuse(self, error: &[u8]) {
        _ = match self {
            Socket::Tcp(mut socket) => socket.write(error),
            Socket::Unix(mut socket) => socket.write(error),
        };
    }
}

pub enum ClientSocket {
    Plain(Wire),
    Tls(Box<TlsStream<Wire>>),
}

pub fn accept(tls: &TlsAcceptor, mut wire: Wire) -> Accept<Wire> {
    wire.allowance = MAX_UNDECRYPTED;
    tls.accept_with(wire, |it| it.set_buffer_limit(Some(RECORD_BYTES)))
}

/// The memory that TLS takes for this socket.
pub fn tls_bytes(wire: &Wire) -> usize {
    TLS_STATE_BYTES + MAX_UNDECRYPTED - wire.allowance
}

impl ClientSocket {
    pub fn wire(&mut self) -> &mut Wire {
        match self {
            ClientSocket::Plain(wire) => wire,
            ClientSocket::Tls(stream) => stream.get_mut().0,
        }
    }

    /// Like [`Port::receive`].
    pub fn receive(
        &mut self,
        port: &mut Port,
        context: &mut Context,
        scratch: &mut [u8],
    ) -> io::Result<bool> {
        let stream = match self {
            ClientSocket::Plain(wire) => return port.receive(wire, context, scratch),
            ClientSocket::Tls(stream) => stream,
        };
        // This stops at the first plaintext. `poll_read` would go on, past the limit.
        let Poll::Ready(plaintext) = Pin::new(&mut *stream).poll_fill_buf(context)? else { return Ok(false) };
        port.take_input(plaintext);
        let length = plaintext.len();
        Pin::new(&mut *stream).consume(length);
        self.wire().allowance = MAX_UNDECRYPTED;
        Ok(true)
    }

    /// Like [`Port::send`].
    pub fn send(&mut self, port: &mut Port, context: &mut Context) -> io::Result<bool> {
        match self {
            ClientSocket::Plain(wire) => port.send(wire, context),
            ClientSocket::Tls(stream) => port.send(stream, context),
        }
    }

    /// The memory that it takes.
    pub fn bytes(&self) -> usize {
        match self {
            ClientSocket::Plain(_) => 0,
            ClientSocket::Tls(stream) => tls_bytes(stream.get_ref().0),
        }
    }

    /// Ends the output, frees the memory, and discards the input until it ends too.
    pub async fn close(self) -> io::Result<()> {
        let mut wire = match self {
            ClientSocket::Plain(mut wire) => wire.shutdown().await.map(|()| wire)?,
            ClientSocket::Tls(mut stream) => stream.shutdown().await.map(|()| stream.into_inner().0)?,
        };
        wire.allowance = usize::MAX;
        tokio::io::copy(&mut wire, &mut tokio::io::sink()).await.map(drop)
    }
}
