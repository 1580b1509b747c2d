//! One worker's turns: everything that has come since the last turn goes in, and one flush ends it.

use std::time::{Duration, Instant};

use crossbeam_channel::Sender;
use crossbeam_utils::sync::Parker;
use liana_graph::Now;
use liana_leader::{Input, Leader, Output};
use liana_store::TICK;
use liana_store::disk::Result;

use super::arrears::Arrears;
use super::assembly::{Node, Stop};
use super::disk_threads::{DiskThreads, Upkeep};
use super::mailbox::Inbox;
use crate::clock::{self, LOOK_AGAIN};
use crate::stall::Watch;

pub struct Worker<'a> {
    node: &'a Node<'a>,
    number: usize,
    inbox: Inbox,
    disk: DiskThreads,
    sync_requested: u64,
    synced: u64,
    arrears: Arrears,
    /// How long the next turn may wait for something to come.
    pub timeout: Duration,
}

impl<'a> Worker<'a> {
    pub fn new(node: &'a Node, number: usize, inbox: Inbox, disk: DiskThreads) -> Self {
        let (arrears, timeout) = (Arrears::default(), Duration::ZERO);
        Worker { node, number, inbox, disk, sync_requested: 0, synced: 0, arrears, timeout }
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
        let _watch = Watch::for_reads("a turn");
        for inputs in self.inbox.take_inputs().chain([inputs]) {
            inputs.iter().for_each(|input| leader.anticipate(input));
            inputs.into_iter().try_for_each(|input| leader.handle(input, now))?;
        }
        self.hear_disk(leader);
        if ticking {
            leader.tick(now);
        }
        self.flush(leader, now)?;
        self.timeout = match (leader.store().is_busy(), leader.is_pausing()) {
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

    fn flush(&mut self, leader: &mut Leader, now: Now) -> Result<()> {
        let until = self.arrears.time_to_apply(Instant::now());
        loop {
            leader.flush(now)?.into_iter().for_each(|batch| self.disk.read(self.number, batch));
            let ended = leader.store().has_arrears().then(Instant::now);
            self.arrears.note(ended);
            if ended.is_none_or(|ended| ended >= until) {
                break;
            }
        }
        if leader.store().sync_wanted() > self.sync_requested {
            self.sync_requested = leader.store().sync_wanted();
            self.disk.sync(self.number, self.sync_requested);
        }
        leader.take_deleted().into_iter().for_each(|shard| self.disk.see_to(Upkeep::Sweep(shard)));
        Ok(())
    }
}
