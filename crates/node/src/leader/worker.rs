//! One worker's turns: everything that has come since the last turn goes in, and one flush ends it.

use std::time::{Duration, Instant};

use crossbeam_channel::Sender;
use crossbeam_utils::sync::Parker;
use liana_graph::Now;
use liana_leader::{Input, Leader, Output};
use liana_store::TICK;
use liana_store::disk::Result;

use super::assembly::{Node, Stop};
use super::backlog::flush_within_share;
use super::disk_threads::{DiskThreads, Upkeep};
use super::mailbox::Inbox;
use crate::clock::{self, LOOK_AGAIN};
use crate::stall::Watch;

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

    /// Runs on a thread of its own, until the node stops. The network thread never waits for anything, so `outputs`
    /// holds no more than the workers make during one of its turns.
    pub fn run(mut self, parker: Parker, outputs: Sender<Output>) -> std::result::Result<(), Stop> {
        while self.node.is_running() {
            parker.park_timeout(self.timeout);
            let output = self.take_turn(Vec::new(), self.inbox.take_tick(), clock::now())?;
            if !output.is_empty() {
                _ = outputs.send(output);
                self.node.network_waker.wake()?;
            }
        }
        Ok(())
    }

    /// `inputs` are for a worker that runs on the network thread. Any other finds them in its inbox.
    pub fn take_turn(&mut self, inputs: Vec<Input>, ticking: bool, now: Now) -> Result<Output> {
        let leader = &mut *self.node.leaders[self.number].lock();
        let (began, _watch) = (Instant::now(), Watch::for_reads("a turn"));
        for inputs in self.inbox.take_inputs().chain([inputs]) {
            inputs.iter().for_each(|input| leader.anticipate(input));
            inputs.into_iter().try_for_each(|input| leader.handle(input, now))?;
        }
        self.hear_disk(leader);
        if ticking {
            leader.tick(now);
        }
        let is_backed_up = self.flush(leader, began, now)?;
        self.request_disk_work(leader);
        self.timeout = match (leader.store().is_busy(), leader.is_pausing()) {
            (true, _) if is_backed_up => RECHECK_QUEUE,
            (true, _) => Duration::ZERO,
            (false, true) => LOOK_AGAIN,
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
            leader.flush(now)?.into_iter().for_each(|batch| self.disk.read(self.number, batch));
            Ok(!is_backed_up && leader.store().has_backlog())
        })?;
        Ok(is_backed_up)
    }

    fn request_disk_work(&mut self, leader: &mut Leader) {
        if leader.store().sync_wanted() > self.sync_requested {
            self.sync_requested = leader.store().sync_wanted();
            self.disk.sync(self.number, self.sync_requested);
        }
        leader.take_deleted().into_iter().for_each(|shard| self.disk.see_to(Upkeep::Sweep(shard)));
    }
}
