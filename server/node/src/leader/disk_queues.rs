//! The queues by which workers give work to the [disk threads](super::disk_threads).

use std::sync::Arc;

use crossbeam_channel::{Receiver, Sender, bounded, unbounded};
use liana_leader::ReadBatch;
use liana_model::ShardId;

use crate::disk::ReaderPool;

pub enum Upkeep {
    /// Frees the room of a replica that was deleted. Left alone, RocksDB might never look at those keys again.
    Sweep(ShardId),
    /// Spares the next start from replaying the write-ahead log, while the region's misses wait.
    Flush,
}

pub enum SyncRequest {
    Worker { worker: usize, sync: u64 },
    Everything { done: Sender<()> },
}

/// The threads end when its last clone is dropped. The queues to them need no bound of their own: each worker limits
/// its unfinished reads, and its unsynced proposals.
#[derive(Clone)]
pub struct DiskThreads {
    syncs: Sender<SyncRequest>,
    quick_reads: Arc<ReaderPool<(usize, ReadBatch)>>,
    slow_reads: Sender<(usize, ReadBatch)>,
    snapshots: Sender<(usize, ReadBatch)>,
    upkeep: Sender<Upkeep>,
}

/// The other ends of those queues, before the threads have started.
pub struct DiskQueues {
    pub syncs: Receiver<SyncRequest>,
    pub quick_reads: Arc<ReaderPool<(usize, ReadBatch)>>,
    pub slow_reads: Receiver<(usize, ReadBatch)>,
    pub snapshots: Receiver<(usize, ReadBatch)>,
    pub upkeep: Receiver<Upkeep>,
}

impl DiskThreads {
    pub fn new() -> (DiskThreads, DiskQueues) {
        let (syncs, slow, snapshots, upkeep) = (unbounded(), unbounded(), unbounded(), unbounded());
        let quick = Arc::new(ReaderPool::new());
        (
            DiskThreads {
                syncs: syncs.0,
                quick_reads: quick.clone(),
                slow_reads: slow.0,
                snapshots: snapshots.0,
                upkeep: upkeep.0,
            },
            DiskQueues {
                syncs: syncs.1,
                quick_reads: quick,
                slow_reads: slow.1,
                snapshots: snapshots.1,
                upkeep: upkeep.1,
            },
        )
    }

    pub fn sync(&self, worker: usize, sync: u64) {
        _ = self.syncs.send(SyncRequest::Worker { worker, sync });
    }

    /// Waits until all that the workers have written is durable. Returns false if the disk failed.
    pub fn sync_everything(&self) -> bool {
        let (done, finished) = bounded(1);
        _ = self.syncs.send(SyncRequest::Everything { done });
        finished.recv().is_ok()
    }

    pub fn see_to(&self, task: Upkeep) {
        _ = self.upkeep.send(task);
    }

    pub fn read(&self, worker: usize, batch: ReadBatch) {
        if batch.is_for_snapshot() {
            _ = self.snapshots.send((worker, batch));
        } else if batch.is_slow() {
            _ = self.slow_reads.send((worker, batch));
        } else {
            self.quick_reads.push((worker, batch));
        }
    }
}
