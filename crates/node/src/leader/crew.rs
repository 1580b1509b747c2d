//! The threads that wait for the disk, so that the turn thread need not.

use std::thread::Scope;
use std::time::Duration;

use crossbeam_channel::{Receiver, RecvTimeoutError, Sender, bounded, unbounded};
use liana_graph::ShardId;
use liana_leader::{ReadBatch, ReadResults};
use liana_store::disk::{Result, keys_of_replica};
use mio::Waker;

use crate::disk::{Rocks, Scribe};
use crate::stall::Watch;

/// Results that the turn thread has not yet taken. Beyond this, the crew waits.
const FINISHED: usize = 16;
const FIT_TO_MEMORY_EVERY: Duration = Duration::from_secs(2);

pub enum Upkeep {
    /// Frees the room of a replica that was deleted. Left alone, RocksDB might never look at those keys again.
    Sweep(ShardId),
    /// Spares the next start from replaying the write-ahead log, while the region's misses wait.
    Flush,
}

pub enum Finished {
    Sync(u64),
    Read(ReadResults),
}

/// Its threads end when it is dropped. The queues to them need no bound of their own: the leader
/// limits its unfinished reads, and its unsynced proposals.
pub struct Crew {
    syncs: Sender<u64>,
    quick_reads: Sender<ReadBatch>,
    slow_reads: Sender<ReadBatch>,
    upkeep: Sender<Upkeep>,
    pub last_sync: u64,
    pub finished: Receiver<Result<Finished>>,
}

impl Crew {
    pub fn start<'s>(
        scope: &'s Scope<'s, '_>,
        (rocks, scribe): (&'s Rocks, &'s Scribe),
        waker: &'s Waker,
        readers: usize,
    ) -> Crew {
        let (report, finished) = bounded(FINISHED);
        let report = move |result| report.send(result).is_ok() && waker.wake().is_ok();
        let ((syncs, wanted), (quick_reads, quick), (slow_reads, slow)) =
            (unbounded(), unbounded(), unbounded());
        for (name, batches) in std::iter::repeat_n(("read", quick), readers).chain([("slow-read", slow)]) {
            let report = report.clone();
            spawn(scope, name, move || batches.iter().all(|batch| report(read(batch))));
        }
        // One sync covers everything that was written while the last was running: the group commit.
        spawn(scope, "sync", move || {
            wanted.iter().all(|first| {
                let last = wanted.try_iter().last().unwrap_or(first);
                report(scribe.catch_up().and_then(|()| rocks.sync()).map(|()| Finished::Sync(last)))
            })
        });
        let (upkeep, due) = unbounded();
        spawn(scope, "upkeep", move || {
            loop {
                rocks.fit_to_memory();
                match due.recv_timeout(FIT_TO_MEMORY_EVERY) {
                    Ok(_) if scribe.catch_up().is_err() => break true,
                    Ok(Upkeep::Sweep(shard)) => rocks.compact(keys_of_replica(shard)),
                    Ok(Upkeep::Flush) => rocks.flush(),
                    Err(RecvTimeoutError::Timeout) => {}
                    Err(RecvTimeoutError::Disconnected) => break true,
                }
            }
        });
        Crew { upkeep, syncs, quick_reads, slow_reads, last_sync: 0, finished }
    }

    pub fn sync(&mut self, wanted: u64) {
        self.last_sync = wanted;
        _ = self.syncs.send(wanted);
    }

    pub fn see_to(&self, task: Upkeep) {
        _ = self.upkeep.send(task);
    }

    pub fn read(&self, batch: ReadBatch) {
        _ = if batch.is_slow() { &self.slow_reads } else { &self.quick_reads }.send(batch);
    }
}

fn read(batch: ReadBatch) -> Result<Finished> {
    let _watch = (!batch.is_slow()).then(|| Watch::for_reads("a read of the store"));
    batch.run().map(Finished::Read)
}

fn spawn<'s>(scope: &'s Scope<'s, '_>, name: &str, work: impl FnOnce() -> bool + Send + 's) {
    std::thread::Builder::new().name(name.into()).spawn_scoped(scope, work).expect("a thread can be started");
}
