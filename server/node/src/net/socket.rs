//! A non-blocking connection that remembers its readiness, and so avoids system calls that would only return
//! `WouldBlock`. Its users see the same bytes with TLS as without.

use std::io::{self, ErrorKind, IoSlice, Write};
use std::net::{Shutdown, SocketAddr};
use std::os::fd::{AsFd, BorrowedFd};

use liana_security::is_leader;
use mio::event::Event;
use mio::net::TcpStream;
use mio::{Interest, Registry, Token};
use rustix::net::{RecvFlags, SendFlags, recv, send};

use super::tls::Tls;

/// The size of a thread's read buffer, and therefore the most that one read returns.
pub const READ_BUFFER_BYTES: usize = 256 << 10;
/// With TLS, this much of the read buffer holds ciphertext, and the rest holds the decrypted bytes.
const CIPHERTEXT_BYTES: usize = 96 << 10;

/// A TCP stream with edge-triggered readiness and optional TLS.
pub struct Socket {
    raw: RawSocket,
    tls: Option<Box<Tls>>,
}

/// The stream below TLS. It makes system calls directly, because the C library's wrappers add 1% to the cost of a
/// small request.
struct RawSocket {
    stream: TcpStream,
    readable: bool,
    writable: bool,
    /// Whether the other end has closed. If so, reading must continue after a short read, in order to see the end of
    /// the stream.
    hung_up: bool,
}

impl AsFd for Socket {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.raw.stream.as_fd()
    }
}

impl Socket {
    /// Adds the stream to an event loop. Its events must then be passed to [`Socket::handle_event`].
    pub fn register(
        mut stream: TcpStream,
        tls: Option<Tls>,
        registry: &Registry,
        token: Token,
    ) -> io::Result<Socket> {
        // The call fails on a socket pair, which has no Nagle delay to turn off.
        _ = stream.set_nodelay(true);
        registry.register(&mut stream, token, Interest::READABLE | Interest::WRITABLE)?;
        let raw = RawSocket { stream, readable: false, writable: false, hung_up: false };
        Ok(Socket { raw, tls: tls.map(Box::new) })
    }

    /// Moves the stream to another event loop, which will report whatever is ready. After a failure it may be in neither.
    pub fn move_between(&mut self, from: &Registry, to: &Registry, token: Token) -> io::Result<()> {
        from.deregister(&mut self.raw.stream)?;
        to.register(&mut self.raw.stream, token, Interest::READABLE | Interest::WRITABLE)
    }

    pub fn handle_event(&mut self, event: &Event) {
        self.raw.hung_up |= event.is_read_closed() || event.is_error();
        self.raw.readable |= event.is_readable() || self.raw.hung_up;
        self.raw.writable |= event.is_writable() || event.is_error();
    }

    pub fn is_readable(&self) -> bool {
        self.raw.readable
    }

    /// How many bytes wait in the kernel to be read.
    #[inline]
    pub fn unread_bytes(&self) -> u64 {
        // The call fails only on a broken socket, which the next read reports.
        if self.raw.readable { rustix::io::ioctl_fionread(&self.raw.stream).unwrap_or(0) } else { 0 }
    }

    /// Whether every byte that [`Socket::write`] accepted has reached the kernel.
    pub fn is_flushed(&self) -> bool {
        self.tls.as_ref().is_none_or(|tls| tls.unencrypted_output.is_empty() && !tls.connection.wants_write())
    }

    /// Whether the other end's certificate belongs to the named node. Without TLS, this is always true.
    pub fn is_authenticated_as(&self, node: &str) -> bool {
        self.tls.as_ref().is_none_or(|tls| tls.has_certificate_of(node))
    }

    /// Whether the other end's certificate is a leader's. Without TLS, this is always true.
    pub fn may_be_leader(&self) -> bool {
        self.tls().is_none_or(|tls| tls.peer_certificates().and_then(<[_]>::first).is_some_and(is_leader))
    }

    /// The address of the other end, unless it has gone or is in this process.
    pub fn peer_address(&self) -> Option<SocketAddr> {
        self.raw.stream.peer_addr().ok()
    }

    /// The TLS session, if there is one.
    pub fn tls(&self) -> Option<&rustls::Connection> {
        self.tls.as_ref().map(|tls| &tls.connection)
    }

    /// An upper bound on the memory that TLS holds for this connection's bytes.
    pub fn max_buffered_bytes(&self) -> usize {
        self.tls.as_deref().map_or(0, Tls::max_buffered_bytes)
    }

    /// Closes the connection, and drops any bytes that TLS still buffers.
    pub fn shut_down(&mut self) {
        self.tls = None;
        _ = self.raw.stream.shutdown(Shutdown::Both);
    }

    /// Returns the bytes that have arrived, which may be none. They are always at the start of `read_buffer`. Fails with
    /// [`ErrorKind::UnexpectedEof`] at the end of the stream, and with [`ErrorKind::PermissionDenied`] if TLS fails.
    pub fn read<'a>(&mut self, read_buffer: &'a mut [u8]) -> io::Result<&'a [u8]> {
        self.read_at_most(read_buffer.len(), read_buffer)
    }

    /// Like [`Socket::read`], but takes no more than `limit` bytes from the kernel.
    #[inline]
    pub fn read_at_most<'a>(&mut self, limit: usize, read_buffer: &'a mut [u8]) -> io::Result<&'a [u8]> {
        let Some(tls) = &mut self.tls else { return self.raw.read(&mut read_buffer[..limit]) };
        if tls.closed {
            return Err(ErrorKind::UnexpectedEof.into());
        }
        let (plaintext, ciphertext) = read_buffer.split_at_mut(read_buffer.len() - CIPHERTEXT_BYTES);
        let count = tls.decrypt(self.raw.read(&mut ciphertext[..limit.min(CIPHERTEXT_BYTES)])?, plaintext)?;
        self.raw.readable |= tls.closed;
        Ok(&plaintext[..count])
    }

    /// Returns how many bytes were accepted. If some were not, an event will announce that the socket is writable.
    /// Call it after every event, even with no bytes, because TLS has bytes of its own to send.
    pub fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.write_vectored(&mut [IoSlice::new(bytes)])
    }

    /// Like [`Socket::write`], for several buffers. It leaves `slices` in an unspecified state.
    pub fn write_vectored(&mut self, mut slices: &mut [IoSlice]) -> io::Result<usize> {
        let Some(tls) = &mut self.tls else { return self.raw.write(slices) };
        tls.unencrypted_output.drain(..self.raw.write(&mut [IoSlice::new(&tls.unencrypted_output)])?);
        let mut taken = 0;
        while self.raw.writable {
            let count = tls.connection.writer().write_vectored(slices)?;
            IoSlice::advance_slices(&mut slices, count);
            taken += count;
            tls.traffic += count;
            if !tls.connection.wants_write() {
                break;
            }
            self.raw.try_write(|stream| tls.connection.write_tls(stream))?;
        }
        Ok(taken)
    }
}

impl Drop for Socket {
    /// Sends the alert that says why TLS failed, or else `close_notify`, if that is possible without waiting.
    fn drop(&mut self) {
        if let Some(tls) = &mut self.tls {
            tls.connection.send_close_notify();
            _ = self.write(&[]);
        }
    }
}

impl RawSocket {
    fn read<'a>(&mut self, buffer: &'a mut [u8]) -> io::Result<&'a [u8]> {
        if !self.readable {
            return Ok(&[]);
        }
        let count = match recv(&self.stream, &mut *buffer, RecvFlags::empty())
            .map(|(count, _)| count)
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

    fn write(&mut self, mut slices: &mut [IoSlice]) -> io::Result<usize> {
        let mut sent = 0;
        while self.writable && slices.iter().any(|slice| !slice.is_empty()) {
            let count = self.try_write(|stream| match &*slices {
                [slice] => Ok(send(stream, slice, SendFlags::empty())?),
                slices => stream.write_vectored(slices),
            })?;
            IoSlice::advance_slices(&mut slices, count);
            sent += count;
        }
        Ok(sent)
    }

    /// Runs one write, and turns `WouldBlock` and `Interrupted` into a write of no bytes.
    fn try_write(&mut self, write: impl FnOnce(&mut TcpStream) -> io::Result<usize>) -> io::Result<usize> {
        match write(&mut self.stream) {
            Err(error) if error.kind() == ErrorKind::WouldBlock => self.writable = false,
            Err(error) if error.kind() == ErrorKind::Interrupted => {}
            other => return other,
        }
        Ok(0)
    }
}
