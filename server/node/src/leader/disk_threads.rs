//! The threads that wait for the disk, so that the workers need not. All workers share them.

use std::collections::BTreeSet;
use std::thread::Scope;
use std::time::Duration;

use crossbeam_channel::{Receiver, RecvTimeoutError};
use liana_leader::ReadBatch;
use liana_store::engine::{Result, keys_of_replica};

use super::disk_queues::{DiskQueues, SyncRequest, Upkeep};
use super::node::Node;
use super::scheduler::Scheduler;
use crate::clock;
use crate::pacing::Pacer;
use crate::slow_steps::SlowStepTimer;

const FIT_TO_MEMORY_EVERY: Duration = Duration::from_secs(2);
/// One of them reads or writes over 100 MB of a snapshot in a second.
const MOST_SNAPSHOT_THREADS: usize = 4;

impl DiskQueues {
    pub fn start_threads<'s>(self, scope: &'s Scope<'s, '_>, scheduler: &'s Scheduler, readers: usize) {
        let node = scheduler.node;
        for _ in 0..readers {
            let batches = self.quick_reads.add_reader();
            node.spawn(scope, "read", move || {
                liana_table_io::observe_waits(batches.observer());
                Ok(run_reads(scheduler, batches)?)
            });
        }
        node.spawn(scope, "slow-read", move || Ok(run_reads(scheduler, self.slow_reads.into_iter())?));
        let snapshot_threads = node.write_queues.len().clamp(2, MOST_SNAPSHOT_THREADS);
        for work in std::iter::repeat_n(self.snapshots, snapshot_threads) {
            node.spawn(scope, "snapshot", move || Ok(run_reads(scheduler, work.into_iter())?));
        }
        node.spawn(scope, "sync", move || Ok(run_syncs(scheduler, self.syncs)?));
        node.spawn(scope, "upkeep", move || Ok(run_upkeep(node, self.upkeep)?));
    }
}

fn run_reads(scheduler: &Scheduler, mut batches: impl Iterator<Item = (usize, ReadBatch)>) -> Result<()> {
    batches.try_for_each(|(worker, batch)| run_read(scheduler, worker, batch))
}

/// Runs one batch, and has its worker take the results.
pub fn run_read(scheduler: &Scheduler, worker: usize, batch: ReadBatch) -> Result<()> {
    let watch = (!batch.is_slow()).then(|| SlowStepTimer::for_reads("a read of the store"));
    let (is_small, mailbox) = (batch.is_small(), &scheduler.node.mailboxes[worker]);
    let results = batch.run()?;
    drop(watch);
    mailbox.put_read(results);
    if is_small {
        return scheduler.run_and_send(worker);
    }
    mailbox.wake();
    Ok(())
}

/// One sync covers everything that any worker wrote while the last was running: the group commit.
fn run_syncs(scheduler: &Scheduler, requests: Receiver<SyncRequest>) -> Result<()> {
    let node = scheduler.node;
    let mut spacing = Pacer::for_syncs(&node.context.topology, node.context.me);
    for first in &requests {
        std::thread::sleep(Duration::from_millis(spacing.wait(clock::now().steady)));
        spacing.note(clock::now().steady);
        let covered: Vec<_> = std::iter::once(first).chain(requests.try_iter()).collect();
        for request in &covered {
            match *request {
                SyncRequest::Worker { worker, .. } => node.write_queues[worker].catch_up()?,
                SyncRequest::Everything { .. } => catch_up(node)?,
            }
        }
        node.rocks.sync()?;
        let mut workers = BTreeSet::new();
        for request in covered {
            match request {
                SyncRequest::Worker { worker, sync } => {
                    node.mailboxes[worker].put_synced(sync);
                    workers.insert(worker);
                }
                SyncRequest::Everything { done } => _ = done.send(()),
            }
        }
        // A turn on this thread must not delay a sync that is already wanted.
        let own = if requests.is_empty() { workers.pop_first() } else { None };
        workers.into_iter().for_each(|worker| node.mailboxes[worker].wake());
        if let Some(worker) = own {
            scheduler.run_and_send(worker)?;
        }
    }
    Ok(())
}

fn run_upkeep(node: &Node, tasks: Receiver<Upkeep>) -> Result<()> {
    loop {
        node.fit_to_memory();
        node.rocks.report();
        node.rocks.pace_compaction();
        node.rocks.purge_tombstones();
        let task = match tasks.recv_timeout(FIT_TO_MEMORY_EVERY) {
            Ok(task) => task,
            Err(RecvTimeoutError::Timeout) => continue,
            Err(RecvTimeoutError::Disconnected) => return Ok(()),
        };
        catch_up(node)?;
        match task {
            Upkeep::Sweep(shard) => node.rocks.compact(keys_of_replica(shard)),
            Upkeep::Flush => node.rocks.flush(),
        }
    }
}

fn catch_up(node: &Node) -> Result<()> {
    node.write_queues.iter().try_for_each(|queue| queue.catch_up())
}
