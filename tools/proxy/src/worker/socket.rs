//! A client's socket: TCP with or without TLS, or a Unix socket.

use std::io::{self, Write};
use std::pin::Pin;
use std::task::{Context, Poll};

use tokio::io::{AsyncBufRead, AsyncRead, AsyncReadExt, AsyncWrite, Join, Take, join};
use tokio::net::tcp::{OwnedReadHalf, OwnedWriteHalf};
use tokio::net::{TcpStream, UnixStream};
use tokio_rustls::server::TlsStream;
use tokio_rustls::{Accept, TlsAcceptor};

use crate::port::Port;

const RECORD_BYTES: usize = 16 << 10;
/// A client's input ends once this much of it has yielded no plaintext. That leaves room for a handshake and a whole record.
const MAX_UNDECRYPTED: u64 = 2 * RECORD_BYTES as u64;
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

/// A socket without TLS.
pub trait Plain: AsyncRead + AsyncWrite + Unpin {}
impl Plain for TcpStream {}
impl Plain for UnixStream {}

/// What TLS runs on.
type Metered = Join<Take<OwnedReadHalf>, OwnedWriteHalf>;

pub trait ClientSocket: AsyncRead + AsyncWrite + Unpin {
    /// Like [`Port::receive`].
    fn receive(&mut self, port: &mut Port, context: &mut Context, scratch: &mut [u8]) -> io::Result<bool>;

    /// The memory that it takes.
    fn bytes(&self) -> usize;

    /// Frees that memory.
    fn into_raw_input(self) -> impl AsyncRead + Unpin;
}

pub fn accept(tls: &TlsAcceptor, socket: TcpStream) -> Accept<Metered> {
    let (reader, writer) = socket.into_split();
    tls.accept_with(join(reader.take(MAX_UNDECRYPTED), writer), |it| it.set_buffer_limit(Some(RECORD_BYTES)))
}

/// The memory that TLS takes for this socket.
pub fn tls_bytes(socket: &Metered) -> usize {
    TLS_STATE_BYTES + (MAX_UNDECRYPTED - socket.reader().limit()) as usize
}

impl<S: Plain> ClientSocket for S {
    fn receive(&mut self, port: &mut Port, context: &mut Context, scratch: &mut [u8]) -> io::Result<bool> {
        port.receive(self, context, scratch)
    }

    fn bytes(&self) -> usize {
        0
    }

    fn into_raw_input(self) -> impl AsyncRead + Unpin {
        self
    }
}

impl ClientSocket for Box<TlsStream<Metered>> {
    /// This stops at the first plaintext. `poll_read` would go on, past the limit.
    fn receive(&mut self, port: &mut Port, context: &mut Context, _: &mut [u8]) -> io::Result<bool> {
        let Poll::Ready(plaintext) = Pin::new(&mut *self).poll_fill_buf(context)? else { return Ok(false) };
        port.take_input(plaintext);
        let length = plaintext.len();
        Pin::new(&mut *self).consume(length);
        self.get_mut().0.reader_mut().set_limit(MAX_UNDECRYPTED);
        Ok(true)
    }

    fn bytes(&self) -> usize {
        tls_bytes(self.get_ref().0)
    }

    fn into_raw_input(self) -> impl AsyncRead + Unpin {
        let (reader, _) = self.into_inner().0.into_inner();
        reader.into_inner()
    }
}
