//! How the network thread and the disk threads reach a worker. To leave work in its mailbox does not wake the
//! worker: the sender then does that, or [runs the turn itself](super::scheduler).

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, AtomicUsize, Ordering};

use crossbeam_channel::{Receiver, Sender, TrySendError, bounded, unbounded};
use crossbeam_utils::sync::Unparker;
use liana_leader::{Input, ReadResults};
use mio::Waker;

/// With this much input waiting for any worker, the network thread reads no more, and TCP holds the senders back.
const MAX_INPUT_BYTES: usize = 4 << 20;
/// This much input takes about as long to handle as a thread takes to wake.
pub const LITTLE_INPUT_BYTES: usize = 4 << 10;
/// With this many results waiting, the readers wait too.
const MAX_READ_RESULTS: usize = 16;

pub enum Wake {
    /// The worker runs on the network thread.
    Poll(Arc<Waker>),
    Thread(Unparker),
}

pub struct Mailbox {
    inputs: Sender<(Vec<Input>, usize)>,
    reads: Sender<ReadResults>,
    shared: Arc<Shared>,
    wake: Wake,
}

/// The worker's end. Once it is dropped, whatever is sent is lost.
pub struct Inbox {
    inputs: Receiver<(Vec<Input>, usize)>,
    reads: Receiver<ReadResults>,
    shared: Arc<Shared>,
}

#[derive(Default)]
struct Shared {
    input_bytes: AtomicUsize,
    synced: AtomicU64,
    /// A flag and not a count, because missed ticks must not be made up.
    tick_is_due: AtomicBool,
}

impl Mailbox {
    pub fn new(wake: Wake) -> (Mailbox, Inbox) {
        let ((inputs, received), (reads, results)) = (unbounded(), bounded(MAX_READ_RESULTS));
        let shared = Arc::<Shared>::default();
        (
            Mailbox { inputs, reads, shared: shared.clone(), wake },
            Inbox { inputs: received, reads: results, shared },
        )
    }

    pub fn is_full(&self) -> bool {
        self.shared.input_bytes.load(Ordering::Relaxed) > MAX_INPUT_BYTES
    }

    /// Whether the next turn will be short. A tick's is not, since it visits every replica.
    pub fn has_little_work(&self) -> bool {
        self.shared.input_bytes.load(Ordering::Relaxed) <= LITTLE_INPUT_BYTES
            && self.reads.len() <= 1
            && !self.shared.tick_is_due.load(Ordering::Relaxed)
    }

    /// Returns the size of the inputs.
    pub fn put_inputs(&self, inputs: Vec<Input>, ticking: bool) -> usize {
        let bytes = inputs.iter().map(Input::size).sum();
        self.shared.input_bytes.fetch_add(bytes, Ordering::Relaxed);
        _ = self.inputs.send((inputs, bytes));
        self.shared.tick_is_due.fetch_or(ticking, Ordering::Release);
        bytes
    }

    pub fn put_read(&self, results: ReadResults) {
        if let Err(TrySendError::Full(results)) = self.reads.try_send(results) {
            // The wait must be announced, because the caller may be the very thread that empties this mailbox.
            liana_table_io::waiting(|| _ = self.reads.send(results));
        }
    }

    pub fn put_synced(&self, sync: u64) {
        self.shared.synced.fetch_max(sync, Ordering::Release);
    }

    pub fn wake(&self) {
        match &self.wake {
            Wake::Poll(waker) => _ = waker.wake(),
            Wake::Thread(unparker) => unparker.unpark(),
        }
    }
}

impl Inbox {
    /// Only what has come already, so that a turn ends however fast more comes.
    pub fn take_inputs(&self) -> impl Iterator<Item = Vec<Input>> {
        self.inputs.try_iter().take(self.inputs.len()).map(|(inputs, bytes)| {
            self.shared.input_bytes.fetch_sub(bytes, Ordering::Relaxed);
            inputs
        })
    }

    pub fn take_reads(&self) -> impl Iterator<Item = ReadResults> {
        self.reads.try_iter()
    }

    pub fn take_tick(&self) -> bool {
        self.shared.tick_is_due.swap(false, Ordering::Acquire)
    }

    /// The last of the worker's syncs that has finished.
    pub fn synced(&self) -> u64 {
        self.shared.synced.load(Ordering::Acquire)
    }
}
