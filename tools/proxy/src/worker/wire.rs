//! A client's TCP or Unix socket, below any TLS. It either wakes its task, or is watched by [the sweep](super::sweep).

use std::io::{self, IoSlice};
use std::os::fd::{AsRawFd, OwnedFd};
use std::os::unix::net;
use std::pin::Pin;
use std::task::{Context, Poll, ready};

use mio::event::Event;
use mio::unix::SourceFd;
use mio::{Interest, Registry, Token};
use rustix::io::Errno;
use rustix::net::{RecvFlags, SendFlags};
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::net::UnixStream;

pub struct Wire {
    watch: Watch,
    /// The input seems to end after this many more bytes.
    pub allowance: usize,
}

enum Watch {
    /// A stream is read and written alike in every family, so this type serves for TCP too.
    Task(UnixStream),
    Sweep(SweptSocket),
    /// A move between those two has failed.
    Lost,
}

/// It calls no waker.
struct SweptSocket {
    socket: OwnedFd,
    is_readable: bool,
    has_hung_up: bool,
    /// A write has found no room.
    is_full: bool,
}

impl Wire {
    /// The socket must not block.
    pub fn new(socket: OwnedFd) -> io::Result<Wire> {
        Ok(Wire { watch: Watch::task(socket)?, allowance: usize::MAX })
    }

    /// The sweep's poll will report any input that has come already.
    pub fn join_sweep(&mut self, registry: &Registry, token: Token) -> io::Result<()> {
        let Watch::Task(stream) = std::mem::replace(&mut self.watch, Watch::Lost) else { return Err(lost()) };
        let socket = OwnedFd::from(stream.into_std()?);
        registry.register(&mut SourceFd(&socket.as_raw_fd()), token, Interest::READABLE)?;
        self.watch =
            Watch::Sweep(SweptSocket { socket, is_readable: false, has_hung_up: false, is_full: false });
        Ok(())
    }

    pub fn leave_sweep(&mut self, registry: &Registry) -> io::Result<()> {
        let Watch::Sweep(swept) = std::mem::replace(&mut self.watch, Watch::Lost) else { return Err(lost()) };
        registry.deregister(&mut SourceFd(&swept.socket.as_raw_fd()))?;
        self.watch = Watch::task(swept.socket)?;
        Ok(())
    }

    /// Takes an event from the sweep's poll.
    pub fn note_event(&mut self, event: &Event) {
        if let Watch::Sweep(swept) = &mut self.watch {
            swept.is_readable = true;
            swept.has_hung_up |= event.is_read_closed() || event.is_error();
        }
    }

    /// Whether it waits for room, which the sweep does not watch for.
    pub fn is_full(&self) -> bool {
        matches!(self.watch, Watch::Sweep(SweptSocket { is_full: true, .. }))
    }
}

impl Watch {
    fn task(socket: OwnedFd) -> io::Result<Watch> {
        UnixStream::from_std(net::UnixStream::from(socket)).map(Watch::Task)
    }
}

impl SweptSocket {
    fn read(&mut self, buffer: &mut [u8]) -> Poll<io::Result<usize>> {
        if !self.is_readable {
            return Poll::Pending;
        }
        let outcome =
            rustix::net::recv(&self.socket, &mut *buffer, RecvFlags::empty()).map(|(count, _)| count);
        // A short read has emptied the socket, unless its end is still to be read, for which no further event comes.
        self.is_readable = outcome.is_ok_and(|count| count == buffer.len() || self.has_hung_up);
        pending_if_it_would_block(outcome)
    }

    fn write(&mut self, call: impl FnOnce(&OwnedFd) -> Result<usize, Errno>) -> Poll<io::Result<usize>> {
        let outcome = pending_if_it_would_block(call(&self.socket));
        self.is_full |= outcome.is_pending();
        outcome
    }
}

impl AsyncRead for Wire {
    fn poll_read(self: Pin<&mut Self>, context: &mut Context, buffer: &mut ReadBuf) -> Poll<io::Result<()>> {
        let Wire { watch, allowance } = self.get_mut();
        let mut allowed = ReadBuf::new(buffer.initialize_unfilled_to(buffer.remaining().min(*allowance)));
        let count = match watch {
            _ if allowed.remaining() == 0 => 0,
            Watch::Task(stream) => {
                ready!(Pin::new(stream).poll_read(context, &mut allowed)).map(|()| allowed.filled().len())?
            }
            Watch::Sweep(swept) => ready!(swept.read(allowed.initialized_mut()))?,
            Watch::Lost => Err(lost())?,
        };
        *allowance -= count;
        buffer.advance(count);
        Poll::Ready(Ok(()))
    }
}

impl AsyncWrite for Wire {
    fn poll_write(self: Pin<&mut Self>, context: &mut Context, bytes: &[u8]) -> Poll<io::Result<usize>> {
        match &mut self.get_mut().watch {
            Watch::Task(stream) => Pin::new(stream).poll_write(context, bytes),
            Watch::Sweep(swept) => swept.write(|socket| rustix::net::send(socket, bytes, SendFlags::empty())),
            Watch::Lost => Poll::Ready(Err(lost())),
        }
    }

    /// TLS offers several records at once.
    fn poll_write_vectored(
        self: Pin<&mut Self>,
        context: &mut Context,
        slices: &[IoSlice],
    ) -> Poll<io::Result<usize>> {
        match &mut self.get_mut().watch {
            Watch::Task(stream) => Pin::new(stream).poll_write_vectored(context, slices),
            Watch::Sweep(swept) => swept.write(|socket| rustix::io::writev(socket, slices)),
            Watch::Lost => Poll::Ready(Err(lost())),
        }
    }

    fn is_write_vectored(&self) -> bool {
        true
    }

    fn poll_flush(self: Pin<&mut Self>, _: &mut Context) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(()))
    }

    /// Only a task closes a socket.
    fn poll_shutdown(self: Pin<&mut Self>, context: &mut Context) -> Poll<io::Result<()>> {
        let Watch::Task(stream) = &mut self.get_mut().watch else { return Poll::Ready(Err(lost())) };
        Pin::new(stream).poll_shutdown(context)
    }
}

fn pending_if_it_would_block(outcome: Result<usize, Errno>) -> Poll<io::Result<usize>> {
    if outcome == Err(Errno::AGAIN) { Poll::Pending } else { Poll::Ready(outcome.map_err(io::Error::from)) }
}

fn lost() -> io::Error {
    io::ErrorKind::NotConnected.into()
}
