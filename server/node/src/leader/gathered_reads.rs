//! Collects the reads of a round's workers, so that small batches can be [joined](JointRead).
//!
//! A batch costs a wake-up, and a system call and another wake-up each time that it waits for the disk, however few reads
//! it has. Without joining, a leader would therefore pay more for a miss the more workers it had.

use liana_leader::{JointRead, Lane, ReadBatch};
use liana_store::engine::Engine;
use parking_lot::{Mutex, RwLock};

use super::disk_queues::{DiskSenders, Reads};
use super::shared::LeaderNode;

pub struct GatheredReads {
    /// It is dropped when the node stops, so that the disk threads end.
    disk: RwLock<Option<DiskSenders>>,
    batches: Mutex<Vec<Gathered>>,
}

struct Gathered {
    worker: usize,
    /// How many writes the worker had made when the batch took its snapshot, if the engine had them all.
    writes: Option<u64>,
    batch: ReadBatch,
}

impl GatheredReads {
    pub fn new(disk: DiskSenders) -> GatheredReads {
        GatheredReads { disk: RwLock::new(Some(disk)), batches: Mutex::default() }
    }

    /// Must be called straight after the flush that has returned the batches.
    pub fn add(&self, node: &LeaderNode, worker: usize, batches: Vec<ReadBatch>) {
        if !batches.is_empty() {
            let writes = node.write_queues[worker].finished_writes();
            self.batches.lock().extend(batches.into_iter().map(|batch| Gathered { worker, writes, batch }));
        }
    }

    /// Hands all that has been gathered to the disk threads.
    pub fn submit(&self, node: &LeaderNode) {
        let mut batches = std::mem::take(&mut *self.batches.lock());
        let Some(disk) = &*self.disk.read() else { return };
        // Clients wait for the misses, so those go first.
        batches.sort_by_key(|it| !matches!(it.batch, ReadBatch::Items(_)));
        let may_join = disk.has_io_uring && batches.iter().any(|it| it.worker != batches[0].worker);
        let snapshot = may_join.then(|| node.rocks.snapshot());
        let mut groups: Vec<(Vec<usize>, JointRead)> = Vec::new();
        for Gathered { worker, writes, batch } in batches {
            // This is asked after the snapshot was taken, which thus has the same rows of this worker as the batch's own.
            let is_unchanged = || writes.is_some() && writes == node.write_queues[worker].finished_writes();
            let Some(snapshot) = snapshot.as_ref().filter(|_| batch.lane() == Lane::Quick && is_unchanged())
            else {
                disk.read(worker, batch);
                continue;
            };
            match groups.iter_mut().find(|(_, joint)| joint.has_room_for(&batch)) {
                Some((workers, joint)) => {
                    workers.push(worker);
                    joint.add(batch, snapshot);
                }
                None => groups.push((vec![worker], batch.into())),
            }
        }
        groups.into_iter().for_each(|(workers, joint)| disk.queue(Reads { workers, joint }));
    }

    pub fn stop(&self) {
        *self.disk.write() = None;
        self.batches.lock().clear();
    }
}
