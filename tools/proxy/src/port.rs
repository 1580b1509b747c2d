//! The buffers of one socket, and the means to wake the task that serves it.

use std::cell::{Cell, RefCell};
use std::io;
use std::pin::Pin;
use std::rc::Rc;
use std::task::{Context, Poll, Waker};

use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};

use crate::connection::ConnectionId;

/// An empty buffer keeps this much memory, so that thousands of idle connections take little.
const KEPT_BYTES: usize = 4 << 10;
/// The allocator keeps no larger ones at hand.
const RELEASED_BYTES: usize = 32 << 10;

#[derive(Default)]
pub struct Port {
    pub input: Vec<u8>,
    pub has_input_ended: bool,
    pub output: Vec<u8>,
    /// How much of `output` the socket has taken.
    sent: usize,
    /// TLS has a buffer of its own, which still has some of that.
    is_flushing: bool,
    /// The memory of a client's TLS.
    pub tls_bytes: usize,
    /// Set while nothing is being done for the socket.
    pub sleeper: Option<Sleeper>,
}

/// Who serves a socket.
pub enum Sleeper {
    Task(Waker),
    Swept(Rc<Woken>, ConnectionId),
}

/// The swept connections whose ports have been woken, and the one task that serves them all.
#[derive(Default)]
pub struct Woken {
    ids: RefCell<Vec<ConnectionId>>,
    task: Cell<Option<Waker>>,
}

impl Woken {
    pub fn push(&self, id: ConnectionId) {
        self.ids.borrow_mut().push(id);
        self.task.take().into_iter().for_each(Waker::wake);
    }

    /// Moves those that have been woken to `ids`. The next one wakes `task`.
    pub fn take(&self, ids: &mut Vec<ConnectionId>, task: &Waker) {
        ids.append(&mut self.ids.borrow_mut());
        self.task.set(Some(task.clone()));
    }
}

impl Port {
    pub fn wake(&mut self) {
        match self.sleeper.take() {
            Some(Sleeper::Task(waker)) => waker.wake(),
            Some(Sleeper::Swept(woken, id)) => woken.push(id),
            None => {}
        }
    }

    pub fn unsent(&self) -> usize {
        self.output.len() - self.sent
    }

    /// Whether the kernel has all of the output.
    pub fn is_flushed(&self) -> bool {
        self.unsent() == 0 && !self.is_flushing
    }

    pub fn bytes(&self) -> usize {
        self.input.capacity() + self.output.capacity() + self.tls_bytes
    }

    /// Frees what a burst has left behind.
    pub fn shrink(&mut self) {
        for buffer in [&mut self.input, &mut self.output] {
            buffer.shrink_to(KEPT_BYTES.max(2 * buffer.len()));
        }
    }

    /// Reads once, by way of `scratch`. Returns whether there is more input, or its end.
    pub fn receive(
        &mut self,
        socket: &mut (impl AsyncRead + Unpin),
        context: &mut Context,
        scratch: &mut [u8],
    ) -> io::Result<bool> {
        let mut buffer = ReadBuf::new(scratch);
        if Pin::new(socket).poll_read(context, &mut buffer)?.is_pending() {
            return Ok(false);
        }
        self.take_input(buffer.filled());
        Ok(true)
    }

    /// Takes what one read has yielded. Nothing means the end.
    pub fn take_input(&mut self, bytes: &[u8]) {
        self.has_input_ended = bytes.is_empty();
        self.input.extend_from_slice(bytes);
    }

    /// Writes as much as the socket takes. Returns whether it took anything.
    pub fn send(
        &mut self,
        socket: &mut (impl AsyncWrite + Unpin),
        context: &mut Context,
    ) -> io::Result<bool> {
        let before = self.sent;
        while self.unsent() > 0 {
            match Pin::new(&mut *socket).poll_write(context, &self.output[self.sent..])? {
                Poll::Ready(0) => return Err(io::ErrorKind::WriteZero.into()),
                Poll::Ready(count) => self.sent += count,
                Poll::Pending => break,
            }
        }
        self.is_flushing = Pin::new(socket).poll_flush(context)?.is_pending();
        let has_sent = self.sent > before;
        if self.sent >= self.unsent() {
            self.output.drain(..std::mem::take(&mut self.sent));
        }
        Ok(has_sent)
    }
}

/// Frees a buffer that is small and empty. The allocator's next one is that which was used last, by any socket, and so is still in
/// the processor's cache.
#[inline]
pub fn release_if_empty(buffer: &mut Vec<u8>) {
    if buffer.is_empty() && buffer.capacity() <= RELEASED_BYTES {
        *buffer = Vec::new();
    }
}
