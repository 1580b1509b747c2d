//! Several items, read together from one snapshot of the engine.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use bytes::Bytes;
use liana_model::Millis;
use liana_store::engine::{CopyPrefix, Result};
use liana_store::{LinkLookup, Patience, Reader};

use super::batch_size::BatchSize;
use super::job::{Job, States};
use crate::damage::unless_damaged;
use crate::timeouts::SLOW_QUERY_EXPIRY;

/// While a worker has yet to take results of this size, its further jobs are shed. The reader threads go on while the
/// worker is busy, and a job of a few bytes may read megabytes.
const MAX_RESULT_BYTES: usize = 16 << 20;

const CACHE_LINE: usize = 64;
/// The processor finds the rest of a longer state by itself.
const PREFETCHED_LINES: usize = 16;

/// The size of what a worker's jobs have read, and the worker has not taken yet.
pub(super) type ResultBytes = Arc<AtomicUsize>;

/// Either one [slow](Job::is_slow) job, which may read very many links, or several quick jobs.
pub struct ItemReads {
    pub(super) reader: Reader,
    /// Each job comes with the key prefix of the copy that it reads.
    pub(super) jobs: Vec<(CopyPrefix, Job)>,
    pub(super) result_bytes: ResultBytes,
    /// The jobs whose items come after this many bytes are shed.
    pub(super) max_bytes: usize,
    /// What the worker's recent jobs have read on average.
    pub(super) bytes_per_job: usize,
    pub(super) started_at: Millis,
}

/// The result of an [`ItemReads`].
pub struct ItemResults {
    pub(super) jobs: Vec<(CopyPrefix, Job)>,
    pub(super) states: Vec<Option<States>>,
    /// The places of the quick jobs that gave up among deleted links.
    pub(super) given_up: Vec<usize>,
    /// The size of all the states.
    pub(super) bytes: usize,
    pub(super) started_at: Millis,
}

impl ItemReads {
    pub(super) fn is_slow(&self) -> bool {
        self.jobs.first().is_some_and(|(_, job)| job.is_slow())
    }

    pub(super) fn is_long_walk(&self) -> bool {
        self.jobs.first().is_some_and(|(_, job)| job.is_long_walk())
    }

    /// Moves the last jobs to a batch of the smallest size, if this batch is larger than that.
    pub(super) fn split_off(&mut self) -> Option<ItemReads> {
        let kept = self.jobs.len().checked_sub(BatchSize::MIN).filter(|&kept| kept > 0)?;
        let (reader, result_bytes) = (self.reader.clone(), self.result_bytes.clone());
        Some(ItemReads { reader, jobs: self.jobs.split_off(kept), result_bytes, ..*self })
    }

    fn link_lookups(&self) -> Vec<LinkLookup> {
        let mut lookups = Vec::new();
        for (item, &(prefix, ref job)) in self.jobs.iter().enumerate() {
            if let Some(ids) = job.few_lookups() {
                lookups.extend(ids.map(|id2| LinkLookup { item, prefix, list: job.key, id2 }));
            }
        }
        lookups
    }

    /// Whether the two may [run together](ItemReads::run_together). A batch that is short of memory keeps its own limits.
    pub(super) fn may_join(&self, other: &ItemReads) -> bool {
        let is_free = |it: &ItemReads| {
            !it.is_slow()
                && it.max_bytes == usize::MAX
                && it.result_bytes.load(Relaxed) <= MAX_RESULT_BYTES / 2
        };
        is_free(self) && is_free(other) && self.jobs[0].1.length() == other.jobs[0].1.length()
    }

    /// Runs the batches as one, and returns the results of each. While it runs, they count against the first one's worker.
    pub(super) fn run_together(
        mut batches: Vec<ItemReads>,
        reader: Reader,
        elapsed: &dyn Fn() -> Millis,
    ) -> Result<Vec<ItemResults>> {
        let lengths: Vec<_> = batches.iter().map(|batch| batch.jobs.len()).collect();
        let jobs = batches.iter_mut().flat_map(|batch| std::mem::take(&mut batch.jobs)).collect();
        let result_bytes = batches[0].result_bytes.clone();
        let all = ItemReads { reader, jobs, result_bytes, ..batches[0] }.run(elapsed)?;
        let (mut jobs, mut states, mut first) = (all.jobs.into_iter(), all.states.into_iter(), 0);
        let take_part = |(batch, length): (&ItemReads, usize)| {
            let states: Vec<_> = states.by_ref().take(length).collect();
            let given_up =
                all.given_up.iter().filter_map(|at| at.checked_sub(first).filter(|&at| at < length));
            let (given_up, bytes) = (given_up.collect(), states.iter().map(size_of_states).sum());
            batch.result_bytes.fetch_add(bytes, Relaxed);
            first += length;
            ItemResults {
                jobs: jobs.by_ref().take(length).collect(),
                states,
                given_up,
                bytes,
                started_at: batch.started_at,
            }
        };
        let results = batches.iter().zip(lengths).map(take_part).collect();
        batches[0].result_bytes.fetch_sub(all.bytes, Relaxed);
        Ok(results)
    }

    /// A slow job is shed once its follower must have given up on it.
    pub(super) fn run(self, elapsed: &dyn Fn() -> Millis) -> Result<ItemResults> {
        let is_late = || elapsed() >= SLOW_QUERY_EXPIRY;
        let (mut results, mut given_up) = (Vec::with_capacity(self.jobs.len()), Vec::new());
        let has_room = || self.result_bytes.load(Relaxed) <= MAX_RESULT_BYTES;
        let keys = self.jobs.iter().map(|(prefix, job)| (*prefix, job.key));
        let read = || self.reader.items_within(keys, &self.link_lookups(), self.max_bytes);
        let items = if has_room() { unless_damaged(read())? } else { None };
        for ((_, job), item) in self.jobs.iter().zip(items.into_iter().flatten()) {
            let patience = if job.is_slow() { Patience::Until(&is_late) } else { Patience::Brief };
            let outcome =
                if has_room() { unless_damaged(item.within(patience, |item| job.run(item)))? } else { None };
            if matches!((&outcome, patience), (Some(None), Patience::Brief)) {
                given_up.push(results.len());
            }
            let states = outcome.flatten();
            self.result_bytes.fetch_add(size_of_states(&states), Relaxed);
            results.push(states);
        }
        // If the items were not looked up, or that met damage, no job has run, and all of them are shed. So
        // are the jobs for whose items there was no room.
        results.resize(self.jobs.len(), None);
        Ok(ItemResults {
            jobs: self.jobs,
            bytes: results.iter().map(size_of_states).sum(),
            states: results,
            given_up,
            started_at: self.started_at,
        })
    }
}

impl ItemResults {
    /// Another core has written the states. Touching them all first lets their cache lines arrive together.
    pub(crate) fn prefetch(&self) {
        let states = self.states.iter().flatten().flatten();
        let lines = states.flat_map(|state| state.iter().step_by(CACHE_LINE).take(PREFETCHED_LINES));
        std::hint::black_box(lines.fold(0, |all, byte| all | byte));
    }
}

fn size_of_states(states: &Option<States>) -> usize {
    states.iter().flatten().map(Bytes::len).sum()
}
