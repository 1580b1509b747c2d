//! One worker's turns: everything that has come since the last turn goes in, and one flush ends it.

use std::time::{Duration, Instant};

use liana_leader::{Leader, Output};
use liana_model::Now;
use liana_store::TICK;
use liana_store::engine::Result;

use super::backlog::flush_within_share;
use super::disk_queues::{DiskThreads, Upkeep};
use super::mailbox::Inbox;
use super::node::Node;
use crate::clock::{self, DEFERRED_WORK_DELAY};
use crate::slow_steps::SlowStepTimer;

/// How soon a worker looks again at a write queue that has backed up.
const RECHECK_QUEUE: Duration = Duration::from_millis(1);

pub struct Worker<'a> {
    node: &'a Node<'a>,
    number: usize,
    inbox: Inbox,
    disk: DiskThreads,
    sync_requested: u64,
    synced: u64,
    /// How long the next turn may wait for something to come.
    pub timeout: Duration,
}

impl<'a> Worker<'a> {
    pub fn new(node: &'a Node, number: usize, inbox: Inbox, disk: DiskThreads) -> Self {
        Worker { node, number, inbox, disk, sync_requested: 0, synced: 0, timeout: Duration::ZERO }
    }

    /// Whether the last turn left work for the next.
    pub fn is_busy(&self) -> bool {
        self.timeout <= RECHECK_QUEUE
    }

    pub fn take_turn(&mut self, leader: &mut Leader) -> Result<Output> {
        let (now, began, _timer) = (clock::now(), Instant::now(), SlowStepTimer::for_reads("a turn"));
        let ticking = self.inbox.take_tick();
        for inputs in self.inbox.take_inputs() {
            inputs.iter().for_each(|input| leader.prefetch(input));
            inputs.into_iter().try_for_each(|input| leader.handle(input, now))?;
        }
        self.hear_disk(leader);
        if ticking {
            leader.tick(now);
        }
        let is_backed_up = self.flush(leader, began, now)?;
        leader.take_deleted().into_iter().for_each(|shard| self.disk.see_to(Upkeep::Sweep(shard)));
        self.timeout = match (leader.store().is_busy(), leader.has_deferred_work()) {
            (true, _) if is_backed_up => RECHECK_QUEUE,
            (true, _) => Duration::ZERO,
            (false, true) => DEFERRED_WORK_DELAY,
            (false, false) => Duration::from_millis(2 * TICK),
        };
        Ok(leader.take_output())
    }

    fn hear_disk(&mut self, leader: &mut Leader) {
        let synced = self.inbox.synced();
        if synced > self.synced {
            self.synced = synced;
            leader.synced(synced);
        }
        self.inbox.take_reads().for_each(|results| leader.read_done(results));
    }

    /// Returns whether the write queue has backed up.
    fn flush(&mut self, leader: &mut Leader, began: Instant, now: Now) -> Result<bool> {
        let mut is_backed_up = false;
        flush_within_share(began, Instant::now, || {
            is_backed_up = self.node.write_queues[self.number].is_backed_up();
            leader.set_engine_is_behind(is_backed_up);
            let reads = leader.flush(now)?;
            // The sync goes first, because it takes longer than the reads that its entries need.
            self.request_sync(leader);
            reads.into_iter().for_each(|batch| self.disk.read(self.number, batch));
            Ok(!is_backed_up && leader.store().has_apply_backlog())
        })?;
        Ok(is_backed_up)
    }

    fn request_sync(&mut self, leader: &Leader) {
        if leader.store().sync_wanted() > self.sync_requested {
            self.sync_requested = leader.store().sync_wanted();
            self.disk.sync(self.number, self.sync_requested);
        }
    }
}
