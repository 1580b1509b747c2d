//! Bounds the memory of HTTP connections that have not logged in.
//!
//! TLS and HTTP each buffer up to 64 KiB in each direction before a password is seen, and a real request's head may need
//! that much. But a connection holds little more than it has sent, so it is enough that only a few may send much.

use std::io::{self, IoSlice};
use std::pin::Pin;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Mutex};
use std::task::{Context, Poll, ready};
use std::time::Duration;

use liana_http::Caller;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::net::TcpStream;
use tokio::sync::Notify;
use tokio::time::{Instant, Sleep, sleep};

use super::tls::MAX_HANDSHAKE_BYTES;
use super::{Arrival, Unauthenticated};
use crate::clock;
use crate::mutex::lock;

/// How many strangers may have sent more than [`MAX_HANDSHAKE_BYTES`].
const MAX_LARGE: usize = 64;

type Queue = Mutex<Unauthenticated<(Arc<Caller>, Arc<Notify>)>>;

/// The HTTP port's connections that have not logged in.
pub struct Strangers {
    all: Queue,
    large: Queue,
}

/// A connection, which counts among the [`Strangers`] until its caller is known, and fails if the caller reads too slowly.
pub struct WatchedStream {
    stream: TcpStream,
    strangers: Arc<Strangers>,
    caller: Arc<Caller>,
    /// Notified when the connection must close.
    pub evicted: Arc<Notify>,
    received: usize,
    among_all: Option<Arrival>,
    among_large: Option<Arrival>,
    /// When the caller will have fallen too far behind in reading. It is set while a response waits for the socket.
    write_deadline: Option<Pin<Box<Sleep>>>,
    stall_timeout: Duration,
}

impl Strangers {
    pub fn new() -> Arc<Strangers> {
        let queue = || Mutex::new(Unauthenticated::new());
        Arc::new(Strangers { all: queue(), large: queue() })
    }

    pub fn watch(
        self: &Arc<Self>,
        stream: TcpStream,
        caller: Arc<Caller>,
        stall_timeout: Duration,
    ) -> WatchedStream {
        caller.drained_at.store(clock::now().steady, Relaxed);
        let evicted = Arc::new(Notify::new());
        let among_all = Some(lock(&self.all).add(caller.address.ip(), (caller.clone(), evicted.clone())));
        let strangers = self.clone();
        WatchedStream {
            stream,
            strangers,
            caller,
            evicted,
            received: 0,
            among_all,
            among_large: None,
            write_deadline: None,
            stall_timeout,
        }
    }

    /// Tells one stranger to close. Returns false if there is none.
    pub fn evict(&self) -> bool {
        evict_from(&self.all)
    }
}

fn evict_from(queue: &Queue) -> bool {
    let mut queue = lock(queue);
    let found = std::iter::from_fn(|| queue.evict()).find(|(caller, _)| !caller.is_known());
    found.inspect(|(_, evicted)| evicted.notify_one()).is_some()
}

impl WatchedStream {
    fn note_received(&mut self, bytes: usize) {
        self.received += bytes;
        if self.received > MAX_HANDSHAKE_BYTES && self.among_all.is_some() && self.among_large.is_none() {
            let large = &self.strangers.large;
            if lock(large).count() >= MAX_LARGE {
                evict_from(large);
            }
            let entry = (self.caller.clone(), self.evicted.clone());
            self.among_large = Some(lock(large).add(self.caller.address.ip(), entry));
        }
    }

    fn leave_strangers(&mut self) {
        self.among_all.take().and_then(|arrival| lock(&self.strangers.all).remove(arrival));
        self.among_large.take().and_then(|arrival| lock(&self.strangers.large).remove(arrival));
    }

    /// Fails a write for which the caller has kept the response waiting too long.
    fn enforce_least_rate(&mut self, written: Poll<usize>, task: &mut Context) -> Poll<io::Result<usize>> {
        let Poll::Ready(bytes) = written else {
            let deadline = self.write_deadline.get_or_insert_with(|| Box::pin(sleep(self.stall_timeout)));
            return deadline.as_mut().poll(task).map(|()| Err(io::ErrorKind::TimedOut.into()));
        };
        if let Some(deadline) = &mut self.write_deadline {
            let later = deadline.deadline() + liana_http::time_allowed_for(bytes);
            deadline.as_mut().reset(later.min(Instant::now() + self.stall_timeout));
        }
        Poll::Ready(Ok(bytes))
    }

    /// The socket, for one operation.
    fn socket(&mut self) -> Pin<&mut TcpStream> {
        if self.caller.is_known() {
            self.leave_strangers();
        }
        Pin::new(&mut self.stream)
    }
}

impl Drop for WatchedStream {
    fn drop(&mut self) {
        self.leave_strangers();
    }
}

impl AsyncRead for WatchedStream {
    fn poll_read(mut self: Pin<&mut Self>, task: &mut Context, buffer: &mut ReadBuf) -> Poll<io::Result<()>> {
        let before = buffer.filled().len();
        let read = self.socket().poll_read(task, buffer);
        if read.is_pending() {
            self.caller.drained_at.store(clock::now().steady, Relaxed);
        }
        ready!(read)?;
        self.note_received(buffer.filled().len() - before);
        Poll::Ready(Ok(()))
    }
}

impl AsyncWrite for WatchedStream {
    fn poll_write(self: Pin<&mut Self>, task: &mut Context, bytes: &[u8]) -> Poll<io::Result<usize>> {
        self.poll_write_vectored(task, &[IoSlice::new(bytes)])
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        task: &mut Context,
        slices: &[IoSlice],
    ) -> Poll<io::Result<usize>> {
        let written = self.socket().poll_write_vectored(task, slices)?;
        self.enforce_least_rate(written, task)
    }

    fn is_write_vectored(&self) -> bool {
        true
    }

    fn poll_flush(mut self: Pin<&mut Self>, task: &mut Context) -> Poll<io::Result<()>> {
        // TLS and HTTP flush the socket only once they have nothing left to write.
        self.write_deadline = None;
        self.socket().poll_flush(task)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, task: &mut Context) -> Poll<io::Result<()>> {
        self.socket().poll_shutdown(task)
    }
}
