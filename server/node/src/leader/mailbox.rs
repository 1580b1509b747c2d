//! The queues through which the network thread and the disk threads reach a worker.
//!
//! Putting work in a mailbox does not run the worker. The sender must then [offer](super::worker_set::WorkerSet::offer) it.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, AtomicUsize, Ordering};

use crossbeam_channel::{Receiver, Sender, bounded, unbounded};
use liana_leader::{Input, ReadResults};

/// While more input than this waits for any worker, the network thread stops reading its sockets.
const MAX_INPUT_BYTES: usize = 4 << 20;
/// While this many read results wait for a worker, a disk-read thread that has another result blocks.
const MAX_READ_RESULTS: usize = 16;

/// The sending end of a worker's queues.
pub struct Mailbox {
    /// Batches of inputs, each with its size in bytes.
    inputs: Sender<(Vec<Input>, usize)>,
    reads: Sender<ReadResults>,
    shared: Arc<Shared>,
}

/// The worker's end of its queues. After it has been dropped, anything that is sent is discarded.
pub struct Inbox {
    inputs: Receiver<(Vec<Input>, usize)>,
    reads: Receiver<ReadResults>,
    shared: Arc<Shared>,
}

#[derive(Default)]
struct Shared {
    input_bytes: AtomicUsize,
    logged: AtomicU64,
    synced: AtomicU64,
    /// This is a flag and not a count, because a worker that has missed ticks must not run them all at once.
    tick_is_due: AtomicBool,
}

impl Mailbox {
    pub fn new() -> (Mailbox, Inbox) {
        let (inputs, received) = unbounded();
        let (reads, results) = bounded(MAX_READ_RESULTS);
        let shared = Arc::<Shared>::default();
        (
            Mailbox { inputs, reads, shared: shared.clone() },
            Inbox { inputs: received, reads: results, shared },
        )
    }

    pub fn is_full(&self) -> bool {
        self.shared.input_bytes.load(Ordering::Relaxed) > MAX_INPUT_BYTES
    }

    /// Queues inputs, and a tick if one is due. Returns the size of the inputs in bytes.
    pub fn put_inputs(&self, inputs: Vec<Input>, is_tick: bool) -> usize {
        let bytes = inputs.iter().map(Input::size).sum();
        self.shared.input_bytes.fetch_add(bytes, Ordering::Relaxed);
        _ = self.inputs.send((inputs, bytes));
        self.shared.tick_is_due.fetch_or(is_tick, Ordering::Release);
        bytes
    }

    pub fn put_read(&self, results: ReadResults) {
        _ = self.reads.send(results);
    }

    /// The worker is not woken for this. It matters only on a disk so slow that the next tick is soon enough.
    pub fn put_logged(&self, sync: u64) {
        self.shared.logged.fetch_max(sync, Ordering::Release);
    }

    pub fn put_synced(&self, sync: u64) {
        self.shared.synced.fetch_max(sync, Ordering::Release);
    }
}

impl Inbox {
    /// Takes only the inputs that are already queued, so that the iteration ends however fast more arrive.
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

    /// Returns the number of the worker's last sync that has made the write-ahead log durable.
    pub fn logged(&self) -> u64 {
        self.shared.logged.load(Ordering::Acquire)
    }

    /// Returns the number of the worker's last sync that has finished.
    pub fn synced(&self) -> u64 {
        self.shared.synced.load(Ordering::Acquire)
    }
}
