//! Several items, read together from one snapshot of the engine.

use bytes::Bytes;
use liana_store::Reader;
use liana_store::engine::{CopyPrefix, Result};

use super::job::{Job, States};
use crate::damage::unless_damaged;

/// Once a batch has read this many bytes, the rest of its jobs are shed.
const MAX_BATCH_BYTES: usize = 16 << 20;

/// Either one [slow](Job::is_slow) job, which may read very many links, or several quick jobs.
pub struct ItemReads {
    pub(super) reader: Reader,
    /// Each job comes with the key prefix of the copy that it reads.
    pub(super) jobs: Vec<(CopyPrefix, Job)>,
}

/// The result of an [`ItemReads`].
pub struct ItemResults {
    jobs: Vec<(CopyPrefix, Job)>,
    states: Vec<Option<States>>,
}

impl ItemReads {
    pub(super) fn is_slow(&self) -> bool {
        self.jobs.first().is_some_and(|(_, job)| job.is_slow())
    }

    pub(super) fn run(self) -> Result<ItemResults> {
        let mut results = Vec::with_capacity(self.jobs.len());
        let mut bytes = 0;
        let keys = self.jobs.iter().map(|(prefix, job)| (*prefix, job.key));
        let items = unless_damaged(self.reader.items(keys))?;
        for ((_, job), item) in self.jobs.iter().zip(items.into_iter().flatten()) {
            let states = if bytes <= MAX_BATCH_BYTES { unless_damaged(job.run(item))? } else { None };
            bytes += states.iter().flatten().map(Bytes::len).sum::<usize>();
            results.push(states);
        }
        // If looking up the items met damage, no job has run, and all of them are shed.
        results.resize(self.jobs.len(), None);
        Ok(ItemResults { jobs: self.jobs, states: results })
    }
}

impl ItemResults {
    /// Returns each job with what it read, or with `None` if it was shed.
    pub(crate) fn into_jobs(self) -> impl Iterator<Item = (Job, Option<States>)> {
        self.jobs.into_iter().map(|(_, job)| job).zip(self.states)
    }
}
