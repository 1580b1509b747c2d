//! A client's Unix socket, which is watched for room to write only while it has none.
//!
//! Tokio's own is always watched. Unlike TCP, a Unix socket announces room whenever its peer has read, so each reply would wake
//! the thread once more.

use std::io::{self, ErrorKind, Read, Write};
use std::net::Shutdown;
use std::os::unix::net::UnixStream;
use std::pin::Pin;
use std::task::{Context, Poll, ready};

use tokio::io::unix::AsyncFd;
use tokio::io::{AsyncRead, AsyncWrite, Interest, ReadBuf};

pub struct UnixClient {
    socket: AsyncFd<UnixStream>,
    /// Another descriptor of the same socket, since the interest of one cannot be changed.
    awaiting_room: Option<AsyncFd<UnixStream>>,
}

impl UnixClient {
    /// The socket must not block.
    pub fn new(socket: UnixStream) -> io::Result<UnixClient> {
        Ok(UnixClient { socket: watch(socket, Interest::READABLE)?, awaiting_room: None })
    }
}

#[allow(unsafe_code)]
fn watch(socket: UnixStream, interest: Interest) -> io::Result<AsyncFd<UnixStream>> {
    // SAFETY: The stream owns its descriptor, and nothing here replaces the stream.
    Ok(unsafe { AsyncFd::register_with_interest(socket, interest) }?)
}

impl AsyncRead for UnixClient {
    fn poll_read(self: Pin<&mut Self>, context: &mut Context, buffer: &mut ReadBuf) -> Poll<io::Result<()>> {
        loop {
            let mut readiness = ready!(self.socket.poll_read_ready(context))?;
            let room = buffer.initialize_unfilled();
            if let Ok(outcome) = readiness.try_io(|socket| socket.get_ref().read(room)) {
                let length = outcome?;
                // A short read has emptied the socket, so no further call need find that out.
                if (1..room.len()).contains(&length) {
                    readiness.clear_ready();
                }
                buffer.advance(length);
                return Poll::Ready(Ok(()));
            }
        }
    }
}

impl AsyncWrite for UnixClient {
    fn poll_write(mut self: Pin<&mut Self>, context: &mut Context, bytes: &[u8]) -> Poll<io::Result<usize>> {
        loop {
            match self.socket.get_ref().write(bytes) {
                Err(error) if error.kind() == ErrorKind::WouldBlock => {}
                outcome => {
                    self.awaiting_room = None;
                    return Poll::Ready(outcome);
                }
            }
            let watched = match self.awaiting_room.take() {
                Some(watched) => watched,
                None => watch(self.socket.get_ref().try_clone()?, Interest::WRITABLE)?,
            };
            ready!(self.awaiting_room.insert(watched).poll_write_ready(context))?.clear_ready();
        }
    }

    fn poll_flush(self: Pin<&mut Self>, _: &mut Context) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(()))
    }

    fn poll_shutdown(self: Pin<&mut Self>, _: &mut Context) -> Poll<io::Result<()>> {
        Poll::Ready(self.socket.get_ref().shutdown(Shutdown::Write))
    }
}
