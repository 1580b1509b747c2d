//! A non-blocking connection that remembers what it is ready for, and so makes no call in vain. Its users
//! see the same bytes with TLS as without.

use std::io::{self, ErrorKind, IoSlice, Write};
use std::net::Shutdown;

use mio::event::Event;
use mio::net::TcpStream;
use mio::{Interest, Registry, Token};
use rustix::net::{RecvFlags, SendFlags, recv, send};

use super::tls::Tls;

/// The size of a thread's buffer for reading, and so the most that one socket is read in one turn.
pub const SCRATCH: usize = 256 << 10;
/// With TLS, this much of it is for what was read, and the rest for what that turns out to say.
const SEALED: usize = 96 << 10;

pub struct Socket {
    wire: Wire,
    tls: Option<Box<Tls>>,
}

/// It calls the kernel itself, since the C library's wrappers add a hundredth to a small request.
struct Wire {
    stream: TcpStream,
    readable: bool,
    writable: bool,
    /// The other end has hung up, so a short read is no longer the last.
    hung_up: bool,
}

impl Socket {
    pub fn register(
        mut stream: TcpStream,
        tls: Option<Tls>,
        registry: &Registry,
        token: Token,
    ) -> io::Result<Socket> {
        // It fails on a socket pair, which has no delay to turn off.
        _ = stream.set_nodelay(true);
        registry.register(&mut stream, token, Interest::READABLE | Interest::WRITABLE)?;
        let wire = Wire { stream, readable: false, writable: false, hung_up: false };
        Ok(Socket { wire, tls: tls.map(Box::new) })
    }

    pub fn note(&mut self, event: &Event) {
        self.wire.hung_up |= event.is_read_closed() || event.is_error();
        self.wire.readable |= event.is_readable() || self.wire.hung_up;
        self.wire.writable |= event.is_writable() || event.is_error();
    }

    pub fn is_readable(&self) -> bool {
        self.wire.readable
    }

    /// Whether all that [`Socket::write`] took has gone.
    pub fn is_flushed(&self) -> bool {
        self.tls.as_ref().is_none_or(|tls| tls.clear.is_empty() && !tls.connection.wants_write())
    }

    /// Whether the other end may be taken for this node. Without TLS, anyone may.
    pub fn may_be(&self, node: &str) -> bool {
        self.tls.as_ref().is_none_or(|tls| tls.is_with(node))
    }

    /// Ends the connection, and drops what has not gone.
    pub fn shut(&mut self) {
        self.tls = None;
        _ = self.wire.stream.shutdown(Shutdown::Both);
    }

    /// Returns no bytes if there are none for now, [`ErrorKind::UnexpectedEof`] at the end, and
    /// [`ErrorKind::PermissionDenied`] if TLS fails. The bytes are always at the start of `scratch`.
    pub fn read<'a>(&mut self, scratch: &'a mut [u8]) -> io::Result<&'a [u8]> {
        self.read_at_most(scratch.len(), scratch)
    }

    /// The same, but it takes no more than `limit` bytes from the kernel.
    #[inline]
    pub fn read_at_most<'a>(&mut self, limit: usize, scratch: &'a mut [u8]) -> io::Result<&'a [u8]> {
        let Some(tls) = &mut self.tls else { return self.wire.read(&mut scratch[..limit]) };
        if tls.closed {
            return Err(ErrorKind::UnexpectedEof.into());
        }
        let (plain, sealed) = scratch.split_at_mut(scratch.len() - SEALED);
        let count = tls.open(self.wire.read(&mut sealed[..limit.min(SEALED)])?, plain)?;
        self.wire.readable |= tls.closed;
        Ok(&plain[..count])
    }

    /// Returns how many bytes it took. If not all, an event will say when it can take more. It must be
    /// called after every event, if only with no bytes, since TLS has bytes of its own to send.
    pub fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.write_vectored(&mut [IoSlice::new(bytes)])
    }

    /// The same, of bytes in pieces. It uses `pieces` up.
    pub fn write_vectored(&mut self, mut pieces: &mut [IoSlice]) -> io::Result<usize> {
        let Some(tls) = &mut self.tls else { return self.wire.write(pieces) };
        tls.clear.drain(..self.wire.write(&mut [IoSlice::new(&tls.clear)])?);
        let mut taken = 0;
        while self.wire.writable {
            let count = tls.connection.writer().write_vectored(pieces)?;
            IoSlice::advance_slices(&mut pieces, count);
            taken += count;
            if !tls.connection.wants_write() {
                break;
            }
            self.wire.attempt(|stream| tls.connection.write_tls(stream))?;
        }
        Ok(taken)
    }
}

impl Drop for Socket {
    /// Sends the alert that says why TLS failed, or else a goodbye, if it can without waiting.
    fn drop(&mut self) {
        if let Some(tls) = &mut self.tls {
            tls.connection.send_close_notify();
            _ = self.write(&[]);
        }
    }
}

impl Wire {
    fn read<'a>(&mut self, buffer: &'a mut [u8]) -> io::Result<&'a [u8]> {
        if !self.readable {
            return Ok(&[]);
        }
        let count = match recv(&self.stream, &mut *buffer, RecvFlags::empty())
            .map(|it| it.0)
            .map_err(io::Error::from)
        {
            Ok(0) => return Err(ErrorKind::UnexpectedEof.into()),
            Err(error) if error.kind() == ErrorKind::Interrupted => return Ok(&[]),
            Err(error) if error.kind() == ErrorKind::WouldBlock => 0,
            other => other?,
        };
        self.readable = count == buffer.len() || (self.hung_up && count > 0);
        Ok(&buffer[..count])
    }

    fn write(&mut self, mut pieces: &mut [IoSlice]) -> io::Result<usize> {
        let mut sent = 0;
        while self.writable && pieces.iter().any(|piece| !piece.is_empty()) {
            let count = self.attempt(|stream| match &*pieces {
                [piece] => Ok(send(stream, piece, SendFlags::empty())?),
                pieces => stream.write_vectored(pieces),
            })?;
            IoSlice::advance_slices(&mut pieces, count);
            sent += count;
        }
        Ok(sent)
    }

    fn attempt(&mut self, write: impl FnOnce(&mut TcpStream) -> io::Result<usize>) -> io::Result<usize> {
        match write(&mut self.stream) {
            Err(error) if error.kind() == ErrorKind::WouldBlock => self.writable = false,
            Err(error) if error.kind() == ErrorKind::Interrupted => {}
            other => return other,
        }
        Ok(0)
    }
}
