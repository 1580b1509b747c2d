//! How long a node has been waiting for its reads. Its workers use one disk, so a read that hangs concerns them all.

use std::sync::{Arc, Mutex};

use super::Store;
use crate::replica::election::slow_disk::Wait;

/// For each worker of a node, how many ticks it has waited for its prefetches.
#[derive(Clone, Default)]
pub struct NodeReadWaits(Arc<Mutex<Vec<u64>>>);

/// One worker's wait, and its place among the node's.
#[derive(Default)]
pub(super) struct ReadWait {
    own: Wait,
    node: NodeReadWaits,
    worker: usize,
}

impl Store {
    /// Each worker of a node must be given a clone of the same `waits`, and its own number.
    pub fn share_read_waits(&mut self, waits: NodeReadWaits, worker: usize) {
        self.read_wait = ReadWait { own: Wait::default(), node: waits, worker };
    }

    /// Must be called on each tick. Returns the longest wait of any worker.
    pub(super) fn count_read_wait(&mut self) -> u64 {
        let ReadWait { own, node, worker } = &mut self.read_wait;
        let reads = self.prefetches.unfinished_reads();
        let mut waits = node.0.lock().expect("nothing panics while it holds the lock");
        if waits.len() <= *worker {
            waits.resize(*worker + 1, 0);
        }
        waits[*worker] = own.tick(reads.start, reads.end);
        waits.iter().copied().max().unwrap_or(0)
    }
}
