//! The queues between a follower's threads. They carry a whole iteration's items at a time, so locks are taken
//! seldom.

use std::io;
use std::net::SocketAddr;
use std::sync::atomic::{AtomicU8, Ordering};
use std::sync::{Arc, Mutex};

use liana_follower::{Answer, Output};
use liana_model::Millis;
use mio::net::TcpStream;
use mio::{Registry, Token, Waker};

/// The poll token of a mailbox's waker. It is above every client's token, and below the tokens of the peer connections.
pub const MAILBOX_TOKEN: Token = Token(1 << 29);
/// A buffer that a burst has grown is shrunk to this many items.
const KEPT_CAPACITY: usize = 4096;

// The states of a mailbox's thread.
const AWAKE: u8 = 0;
const ASLEEP: u8 = 1;
const NOTIFIED: u8 = 2;

/// A queue with many producers, which keeps the order of each. Producers and the consumer swap buffers with it, so a
/// steady flow allocates nothing.
#[repr(align(64))]
pub struct Queue<T>(Mutex<Vec<T>>);

impl<T> Default for Queue<T> {
    fn default() -> Self {
        Queue(Mutex::default())
    }
}

impl<T> Queue<T> {
    /// Moves all of `items` into the queue.
    pub fn push_all(&self, items: &mut Vec<T>) {
        let mut queued = self.0.lock().expect("a panic ends the process");
        if queued.is_empty() {
            std::mem::swap(&mut *queued, items);
        } else {
            queued.append(items);
        }
    }

    pub fn push(&self, item: T) {
        self.0.lock().expect("a panic ends the process").push(item);
    }

    /// Returns items that were taken to the front of the queue.
    pub fn put_back(&self, items: impl Iterator<Item = T>) {
        self.0.lock().expect("a panic ends the process").splice(..0, items);
    }

    /// Takes every queued item. The empty `buffer` becomes the queue's new storage.
    pub fn take_all<'a>(&self, buffer: &'a mut Vec<T>) -> std::vec::Drain<'a, T> {
        debug_assert!(buffer.is_empty(), "the items of the buffer would be queued again");
        buffer.shrink_to(KEPT_CAPACITY);
        std::mem::swap(&mut *self.0.lock().expect("a panic ends the process"), buffer);
        buffer.drain(..)
    }
}

/// An accepted connection on its way to the worker that will serve it.
pub struct NewClient {
    pub stream: TcpStream,
    pub origin: Origin,
    /// The client's own address.
    pub address: SocketAddr,
    /// The connection has waited in no backlog before this time.
    pub opened_after: Millis,
}

/// How a client has reached the follower.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Origin {
    ClientPort,
    ClusterPort,
    /// From this process's HTTP server, which has authenticated its own callers.
    InProcess,
}

/// The messages for the leaders that one run of a partition produced.
pub struct PartitionOutput {
    pub output: Output,
    /// The jobs of that run, which decide whether the output may be [delayed](super::coalescer).
    pub jobs: super::coalescer::JobCounts,
}

/// Everything that other threads send to one worker. The senders bound the queues: the network worker limits the
/// number of clients, each session its unanswered jobs, and each partition its requests in flight.
pub struct Mailbox {
    pub clients: Queue<NewClient>,
    pub answers: Queue<Answer>,
    /// Only the network worker receives outputs.
    pub outputs: Queue<PartitionOutput>,
    state: AtomicU8,
    waker: Waker,
}

impl Mailbox {
    pub fn new(registry: &Registry) -> io::Result<Arc<Mailbox>> {
        Ok(Arc::new(Mailbox {
            clients: Queue::default(),
            answers: Queue::default(),
            outputs: Queue::default(),
            state: AtomicU8::new(AWAKE),
            waker: Waker::new(registry, MAILBOX_TOKEN)?,
        }))
    }

    pub fn send_client(&self, client: NewClient) {
        self.clients.push(client);
        self.notify();
    }

    /// Makes the thread run another iteration. This costs a system call only if the thread is asleep.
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

    /// Marks the thread as awake. Call it before reading the queues, or a notification could be lost.
    pub fn wake_up(&self) {
        self.state.swap(AWAKE, Ordering::AcqRel);
    }
}
