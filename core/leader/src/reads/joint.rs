//! Small batches of several workers, which one thread reads as one batch, so that they share their waits for the disk.

use std::sync::Arc;

use liana_model::Millis;
use liana_store::engine::{Read, Result};
use liana_store::{PrefetchRead, Reader};

use super::batch_size::{BatchSize, TARGET_BYTES};
use super::{ItemReads, ReadBatch, ReadResults};

/// One batch of any kind, or several quick ones of the same kind.
pub struct JointRead {
    batches: Vec<ReadBatch>,
    /// What they all read, once there are several.
    snapshot: Option<Arc<dyn Read>>,
}

impl From<ReadBatch> for JointRead {
    fn from(batch: ReadBatch) -> JointRead {
        JointRead { batches: vec![batch], snapshot: None }
    }
}

impl JointRead {
    /// The batches, in the order of their results.
    pub fn batches(&self) -> &[ReadBatch] {
        &self.batches
    }

    /// Whether the batch may be [added](JointRead::add).
    pub fn has_room_for(&self, batch: &ReadBatch) -> bool {
        let is_alike = match (&self.batches[0], batch) {
            (ReadBatch::Items(first), ReadBatch::Items(next)) => first.may_join(next),
            (ReadBatch::Prefetch(first), ReadBatch::Prefetch(next)) => first.may_join() && next.may_join(),
            _ => false,
        };
        let all = || self.batches.iter().chain([batch]);
        // Large items are worth a thread each, and would be shed if they shared one worker's room for results.
        let expected_bytes = |batch: &ReadBatch| match batch {
            ReadBatch::Items(reads) => reads.jobs.len() * reads.bytes_per_job,
            _ => 0,
        };
        is_alike
            && all().filter_map(ReadBatch::quick_lookups).sum::<usize>() <= BatchSize::MAX
            && all().map(expected_bytes).sum::<usize>() <= TARGET_BYTES
    }

    /// For each of the batches, `snapshot` must have the same rows of its worker's shards as the batch's own snapshot has.
    pub fn add(&mut self, batch: ReadBatch, snapshot: &Arc<dyn Read>) {
        debug_assert!(self.has_room_for(&batch));
        self.batches.push(batch);
        self.snapshot.get_or_insert_with(|| snapshot.clone());
    }

    /// Does what [`ReadBatch::run_timed`] would for each batch.
    pub fn run_timed(self, elapsed: &dyn Fn() -> Millis) -> Result<Vec<ReadResults>> {
        let Some(snapshot) = self.snapshot else {
            return self.batches.into_iter().map(|batch| batch.run_timed(elapsed)).collect();
        };
        let (mut items, mut prefetches) = (Vec::new(), Vec::new());
        for batch in self.batches {
            match batch {
                ReadBatch::Items(reads) => items.push(reads),
                ReadBatch::Prefetch(read) => prefetches.push(read),
                _ => unreachable!("no other kind of batch is joined"),
            }
        }
        Ok(if prefetches.is_empty() {
            let results = ItemReads::run_together(items, Reader::new(snapshot), elapsed)?;
            results.into_iter().map(ReadResults::Items).collect()
        } else {
            PrefetchRead::run_together(prefetches, snapshot)?.into_iter().map(ReadResults::Prefetch).collect()
        })
    }
}
