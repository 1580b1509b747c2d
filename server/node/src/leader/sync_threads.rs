//! The two threads that make a leader's writes durable. One syncs the log, and the other the
//! synced position. A request is answered after both.
//!
//! On a quick disk, the position's sync overlaps the log's next one. A request then waits for up to three syncs, of which
//! the first was in progress when it came. On a slow disk, the position is saved during the same sync, which leaves two:
//!
//! ```text
//!            quick                  slow
//! log        | 1 | 2 | 3 |          |  1  |  2  |  3  |
//! position       | 1 | 2 | 3 |      |  1  |  2  |  3  |
//! ```

use std::collections::BTreeSet;
use std::time::Duration;

use crossbeam_channel::{Receiver, Sender, bounded};
use liana_model::Millis;
use liana_store::engine::Result;

use super::disk_queues::SyncRequest;
use super::scheduler::Scheduler;
use super::shared::LeaderNode;
use crate::clock;
use crate::pacing::Pacer;

/// To save the position early writes each batch once more. With quicker syncs than this, a write to two shards has time for six.
const SLOW_SYNC: Millis = 500;

/// Requests whose writes are durable in the log, and the position to save before they are answered.
pub struct Unconfirmed {
    requests: Vec<SyncRequest>,
    through: u64,
}

/// Does group commit: one sync covers all requests that arrived during the previous sync.
pub fn run_syncs(
    node: &LeaderNode,
    requests: Receiver<SyncRequest>,
    in_log: Sender<Unconfirmed>,
) -> Result<()> {
    let mut epoch = node.context.topology.epoch();
    let mut pacer = Pacer::for_syncs(&node.context.topology, node.context.me);
    let watch = node.context.metrics.disk.watchdog.add_thread();
    let mut is_slow = false;
    // The first slow sync's requests are confirmed together with the second sync, which would otherwise wait for them.
    let mut held = Vec::new();
    loop {
        let first = if held.is_empty() { requests.recv().ok() } else { None };
        if first.is_none() && held.is_empty() {
            return Ok(());
        }
        // A reconfiguration can make commits cross regions, or stop them from doing so.
        let config = node.context.lifecycle.config();
        if std::mem::replace(&mut epoch, config.epoch()) != epoch {
            pacer = Pacer::for_syncs(&config, node.context.me);
        }
        std::thread::sleep(Duration::from_millis(pacer.wait(clock::now().steady)));
        let began = clock::now().steady;
        pacer.note(began);
        let covered: Vec<_> = first.into_iter().chain(requests.try_iter()).collect();
        let through = watch.run(|| deliver_batches(node, &covered))?;
        let early_save = is_slow.then(|| {
            let (done, is_done) = bounded(1);
            held.push(SyncRequest::Everything { done });
            _ = in_log.send(Unconfirmed { requests: std::mem::take(&mut held), through });
            is_done
        });
        watch.run(|| node.rocks.sync())?;
        let took = clock::now().since(began);
        pacer.note_sync_time(took);
        for request in &covered {
            if let SyncRequest::Worker { worker, sync } = *request {
                node.mailboxes[worker].put_logged(sync);
            }
        }
        is_slow = took >= SLOW_SYNC;
        if is_slow && early_save.is_none() {
            held = covered;
        } else {
            _ = in_log.send(Unconfirmed { requests: covered, through });
        }
        // This keeps the threads in step. The other one would slowly fall behind, since it also makes the copy.
        if let Some(is_done) = early_save {
            _ = is_done.recv_timeout(Duration::from_millis(took));
        }
    }
}

/// Makes the synced position durable, and then answers the requests. One save usually covers all that are waiting.
pub fn confirm_syncs(scheduler: &Scheduler, unconfirmed: Receiver<Unconfirmed>) -> Result<()> {
    let node = scheduler.node;
    let watch = node.context.metrics.disk.watchdog.add_thread();
    for Unconfirmed { requests, through } in &unconfirmed {
        watch.run(|| node.rocks.save_synced_position(through))?;
        let mut workers = BTreeSet::new();
        for request in requests {
            match request {
                SyncRequest::Worker { worker, sync } => {
                    node.mailboxes[worker].put_synced(sync);
                    workers.insert(worker);
                }
                SyncRequest::Everything { done } => _ = done.send(()),
            }
        }
        let work = workers.into_iter().map(|worker| (worker, 0));
        // A round on this thread would delay a sync that is waiting.
        if unconfirmed.is_empty() {
            scheduler.offer(work)?;
        } else {
            node.run_queue.offer(work, 0);
        }
    }
    Ok(())
}

/// A sync covers only the batches that RocksDB has, so the write queues must deliver theirs first. Returns the sequence number
/// that these requests need.
fn deliver_batches(node: &LeaderNode, requests: &[SyncRequest]) -> Result<u64> {
    for request in requests {
        match *request {
            SyncRequest::Worker { worker, .. } => node.write_queues[worker].catch_up()?,
            SyncRequest::Everything { .. } => catch_up(node)?,
        }
    }
    Ok(node.rocks.last_sequence())
}

pub fn catch_up(node: &LeaderNode) -> Result<()> {
    node.write_queues.iter().try_for_each(|queue| queue.catch_up())
}
