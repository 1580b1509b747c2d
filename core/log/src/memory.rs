//! The memory that all of a worker's logs share for their unapplied entries.

use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;

use raft::eraftpb::Entry;

/// Only one thread uses it at a time. Each of its two accounts has the same limit.
#[derive(Clone)]
pub struct LogMemory {
    pub(crate) limit: usize,
    /// The entries that are [held](super::unapplied) until they are applied.
    pub(crate) held: Arc<AtomicUsize>,
    /// The other entries, which are in memory only until they are on the disk.
    pub(crate) unsaved: Arc<AtomicUsize>,
}

impl LogMemory {
    pub fn new(limit: usize) -> LogMemory {
        LogMemory { limit, held: Arc::default(), unsaved: Arc::default() }
    }

    /// Whether a log may read its next committed entries.
    pub fn has_room_to_load(&self) -> bool {
        self.held.load(Relaxed) <= self.limit
    }

    pub fn used(&self) -> usize {
        self.held.load(Relaxed) + self.unsaved.load(Relaxed)
    }
}

/// One log's part of an account, which is given back when it is dropped.
pub(crate) struct Charge {
    account: Arc<AtomicUsize>,
    pub bytes: usize,
}

impl Charge {
    pub fn new(account: &Arc<AtomicUsize>) -> Charge {
        Charge { account: account.clone(), bytes: 0 }
    }

    /// What all logs have charged.
    pub fn total(&self) -> usize {
        self.account.load(Relaxed)
    }

    pub fn add(&mut self, bytes: usize) {
        self.bytes += bytes;
        self.account.fetch_add(bytes, Relaxed);
    }

    pub fn remove(&mut self, bytes: usize) {
        self.bytes -= bytes;
        self.account.fetch_sub(bytes, Relaxed);
    }
}

impl Drop for Charge {
    fn drop(&mut self) {
        self.remove(self.bytes);
    }
}

/// What an entry with this much data takes, with the spare room in its queue.
pub(crate) fn cost(data_bytes: usize) -> usize {
    data_bytes + 2 * size_of::<Entry>()
}
