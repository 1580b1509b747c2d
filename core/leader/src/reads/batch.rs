//! Several items, read together from one snapshot of the engine.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use bytes::Bytes;
use liana_store::Reader;
use liana_store::engine::{CopyPrefix, Result};

use super::job::{Job, States};
use crate::damage::unless_damaged;

/// While a worker has yet to take results of this size, its further jobs are shed. The reader threads go on while the
/// worker is busy, and a job of a few bytes may read megabytes.
const MAX_RESULT_BYTES: usize = 16 << 20;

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
}

/// The result of an [`ItemReads`].
pub struct ItemResults {
    jobs: Vec<(CopyPrefix, Job)>,
    states: Vec<Option<States>>,
    result_bytes: ResultBytes,
}

impl ItemReads {
    pub(super) fn is_slow(&self) -> bool {
        self.jobs.first().is_some_and(|(_, job)| job.is_slow())
    }

    pub(super) fn run(self) -> Result<ItemResults> {
        let mut results = Vec::with_capacity(self.jobs.len());
        let has_room = || self.result_bytes.load(Relaxed) <= MAX_RESULT_BYTES;
        let keys = self.jobs.iter().map(|(prefix, job)| (*prefix, job.key));
        let items =
            if has_room() { unless_damaged(self.reader.items_within(keys, self.max_bytes))? } else { None };
        for ((_, job), item) in self.jobs.iter().zip(items.into_iter().flatten()) {
            let states = if has_room() { unless_damaged(job.run(item))? } else { None };
            self.result_bytes.fetch_add(size_of_states(&states), Relaxed);
            results.push(states);
        }
        // If the items were not looked up, or that met damage, no job has run, and all of them are shed. So
        // are the jobs for whose items there was no room.
        results.resize(self.jobs.len(), None);
        Ok(ItemResults { jobs: self.jobs, states: results, result_bytes: self.result_bytes })
    }
}

impl ItemResults {
    /// Returns each job with what it read, or with `None` if it was shed.
    pub(crate) fn into_jobs(self) -> impl Iterator<Item = (Job, Option<States>)> {
        self.result_bytes.fetch_sub(self.states.iter().map(size_of_states).sum(), Relaxed);
        self.jobs.into_iter().map(|(_, job)| job).zip(self.states)
    }
}

fn size_of_states(states: &Option<States>) -> usize {
    states.iter().flatten().map(Bytes::len).sum()
}
