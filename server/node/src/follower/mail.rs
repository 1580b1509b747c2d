//! What threads send each other, a turn's worth at a time.

use std::io;
use std::sync::atomic::{AtomicU8, Ordering};
use std::sync::{Arc, Mutex};

use liana_follower::{Answer, Output};
use mio::net::TcpStream;
use mio::{Registry, Token, Waker};

/// Above every client's token, and below the mesh's.
pub const MAIL: Token = Token(1 << 29);
/// A buffer that a burst has grown beyond this many items is not kept.
const KEPT_CAPACITY: usize = 4096;

const AWAKE: u8 = 0;
const ASLEEP: u8 = 1;
const NOTIFIED: u8 = 2;

/// Keeps the order of each sender. The two ends swap buffers, so a steady flow allocates nothing.
#[repr(align(64))]
pub struct Queue<T>(Mutex<Vec<T>>);

impl<T> Default for Queue<T> {
    fn default() -> Self {
        Queue(Mutex::default())
    }
}

impl<T> Queue<T> {
    /// Leaves `items` empty.
    pub fn push_all(&self, items: &mut Vec<T>) {
        let mut queued = self.0.lock().expect("a panic ends the process");
        match queued.is_empty() {
            true => std::mem::swap(&mut *queued, items),
            false => queued.append(items),
        }
    }

    pub fn push(&self, item: T) {
        self.0.lock().expect("a panic ends the process").push(item);
    }

    /// Takes all that has come, by way of an empty buffer.
    pub fn take_all<'a>(&self, buffer: &'a mut Vec<T>) -> std::vec::Drain<'a, T> {
        buffer.shrink_to(KEPT_CAPACITY);
        std::mem::swap(&mut *self.0.lock().expect("a panic ends the process"), buffer);
        buffer.drain(..)
    }
}

pub struct NewClient {
    pub stream: TcpStream,
    pub origin: Origin,
}

/// How a client has reached the follower.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Origin {
    ClientPort,
    ClusterPort,
    /// From within the process, which has checked its own callers.
    Inside,
}

pub struct TurnOutput {
    pub output: Output,
    /// They decide whether the output may be [held](super::coalescer).
    pub jobs: super::coalescer::JobCounts,
}

/// Its queues are bounded by the senders: the hub limits its clients, each session its unanswered jobs, and each partition
/// its requests in flight.
pub struct Mailbox {
    pub clients: Queue<NewClient>,
    pub answers: Queue<Answer>,
    /// Only the hub is sent these.
    pub outputs: Queue<TurnOutput>,
    state: AtomicU8,
    waker: Waker,
}

impl Mailbox {
    pub fn new(registry: &Registry) -> io::Result<Arc<Mailbox>> {
        let (clients, answers, outputs) = Default::default();
        let waker = Waker::new(registry, MAIL)?;
        Ok(Arc::new(Mailbox { clients, answers, outputs, state: AtomicU8::new(AWAKE), waker }))
    }

    pub fn send_client(&self, client: NewClient) {
        self.clients.push(client);
        self.notify();
    }

    /// Makes the thread take another turn. It costs a system call only if the thread is asleep.
    pub fn notify(&self) {
        if self.state.swap(NOTIFIED, Ordering::AcqRel) == ASLEEP {
            _ = self.waker.wake();
        }
    }

    pub fn is_asleep(&self) -> bool {
        self.state.load(Ordering::Relaxed) == ASLEEP
    }

    /// Returns false if the thread has been notified since it last woke, and so must not sleep.
    pub fn fall_asleep(&self) -> bool {
        self.state.compare_exchange(AWAKE, ASLEEP, Ordering::AcqRel, Ordering::Acquire).is_ok()
    }

    /// To be called before the queues are looked at.
    pub fn wake_up(&self) {
        self.state.swap(AWAKE, Ordering::AcqRel);
    }
}
