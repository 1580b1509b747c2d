//! What all of a node's workers together may send in snapshots. A rebuild often keeps only a few of them busy, and those get
//! all of it.

use std::collections::BTreeMap;
use std::sync::{Mutex, MutexGuard, PoisonError};

use liana_model::NodeId;

#[derive(Debug, Default)]
pub(crate) struct SnapshotAllowance(Mutex<Shared>);

#[derive(Debug, Default)]
struct Shared {
    /// A token bucket. A read that overdraws it delays the next read.
    bytes: isize,
    /// For each worker, the chunks that each peer has yet to acknowledge.
    in_flight: BTreeMap<usize, BTreeMap<NodeId, u64>>,
}

impl SnapshotAllowance {
    /// Each worker adds its part on each of its ticks. The bucket holds one tick's worth.
    pub fn renew(&self, per_tick: usize, workers: usize) {
        let mut shared = self.lock();
        shared.bytes = (shared.bytes + (per_tick / workers) as isize).min(per_tick as isize);
    }

    pub fn spend(&self, bytes: isize) {
        self.lock().bytes -= bytes;
    }

    pub fn bytes_left(&self) -> usize {
        self.lock().bytes.max(0) as usize
    }

    /// Records the worker's chunks in flight, and returns all workers' together.
    pub fn note_in_flight(&self, worker: usize, own: BTreeMap<NodeId, u64>) -> BTreeMap<NodeId, u64> {
        let mut shared = self.lock();
        shared.in_flight.insert(worker, own);
        let mut total = BTreeMap::new();
        for (&peer, chunks) in shared.in_flight.values().flatten() {
            *total.entry(peer).or_default() += chunks;
        }
        total
    }

    fn lock(&self) -> MutexGuard<'_, Shared> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }
}
