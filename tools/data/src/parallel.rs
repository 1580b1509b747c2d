//! Works on several shards at once, each on a thread.

use std::collections::BTreeMap;
use std::sync::{Mutex, MutexGuard, OnceLock};

use anyhow::{Error, Result, ensure};

use crate::cluster::Shard;

/// The first error of any job.
#[derive(Default)]
pub struct Failure(OnceLock<Error>);

impl Failure {
    /// Lets a long job end early once another has failed.
    pub fn check(&self) -> Result<()> {
        ensure!(self.0.get().is_none(), "another shard has failed");
        Ok(())
    }
}

pub fn cores() -> usize {
    std::thread::available_parallelism().map_or(1, usize::from)
}

pub fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().expect("nothing panics while holding it")
}

/// Runs `job` for the first `shards` shards. The results are by shard. No job is running when it returns, even with an error.
pub fn map_shards<T: Send>(
    shards: Shard,
    threads: usize,
    job: impl Fn(Shard, &Failure) -> Result<T> + Sync,
) -> Result<Vec<T>> {
    let (waiting, results, failure) =
        (Mutex::new(0..shards), Mutex::new(BTreeMap::new()), Failure::default());
    let work = || {
        for shard in std::iter::from_fn(|| lock(&waiting).next().filter(|_| failure.check().is_ok())) {
            match job(shard, &failure) {
                Ok(result) => _ = lock(&results).insert(shard, result),
                Err(error) => _ = failure.0.set(error),
            }
        }
    };
    std::thread::scope(|scope| (0..threads.min(shards.into())).for_each(|_| _ = scope.spawn(work)));
    let results = std::mem::take(&mut *lock(&results));
    failure.0.into_inner().map_or_else(|| Ok(results.into_values().collect()), Err)
}
