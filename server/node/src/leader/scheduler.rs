//! Decides which thread runs a worker's turn.
//!
//! Each worker has a thread of its own, its *owner*, and under load only the owner runs it. But to wake a sleeping
//! thread takes longer than a small turn does. If every step woke the next thread, a lone write would wake the network
//! thread, the owner, the sync thread, the owner again and the network thread again. So a thread that has a little work
//! for an idle worker runs that turn itself, and whoever has run a turn also sends its output, unless the network
//! thread is awake. A lone write wakes only the network thread and the sync thread on its way, and a lone miss only the
//! network thread, which [reads the store itself](super::polling).
//!
//! Work is taken from the mailbox and its output is queued under the worker's lock, and outputs are sent under the
//! network's lock. Their order is therefore the same whichever thread does the work. Only an owner ever waits for a
//! worker, and only the network thread waits for the network. Any other thread that finds a lock taken wakes its owner.

use std::time::Duration;

use crossbeam_channel::{Receiver, Sender, unbounded};
use crossbeam_utils::sync::Parker;
use liana_leader::{Leader, Output};
use liana_store::engine::Result;
use parking_lot::{Mutex, MutexGuard};

use super::network::Network;
use super::node::Node;
use super::worker::Worker;

pub struct Scheduler<'a> {
    pub node: &'a Node<'a>,
    /// A slot is emptied when its worker fails or the node stops, so that no thread runs that worker again.
    workers: Vec<Mutex<Option<Slot<'a>>>>,
    network: Mutex<Network<'a>>,
    /// The network thread never waits for long, so these are no more than the workers make during one of its turns.
    outputs: (Sender<Output>, Receiver<Output>),
}

struct Slot<'a> {
    worker: Worker<'a>,
    /// The longest that the owner may be asleep for.
    owner_timeout: Duration,
}

impl<'a> Scheduler<'a> {
    pub fn new(node: &'a Node, workers: impl Iterator<Item = Worker<'a>>, network: Network<'a>) -> Self {
        let slot = |worker| Mutex::new(Some(Slot { worker, owner_timeout: Duration::ZERO }));
        Scheduler {
            node,
            workers: workers.map(slot).collect(),
            network: network.into(),
            outputs: unbounded(),
        }
    }

    pub fn lock_network(&self) -> MutexGuard<'_, Network<'a>> {
        self.network.lock()
    }

    /// Only those that have come already, so that a turn ends however fast more come.
    pub fn take_outputs(&self) -> impl Iterator<Item = Output> {
        self.outputs.1.try_iter().take(self.outputs.1.len())
    }

    /// The loop of a worker's own thread.
    pub fn run_owner(&self, worker: usize, parker: &Parker) -> Result<()> {
        while self.node.is_running() {
            let timeout = self.run_as_owner(worker)?;
            self.send_outputs();
            parker.park_timeout(timeout);
        }
        Ok(())
    }

    /// Takes one turn, and returns how long the owner may sleep.
    pub fn run_as_owner(&self, worker: usize) -> Result<Duration> {
        let slot = &mut *self.workers[worker].lock();
        self.run(slot, &mut self.node.leaders[worker].lock())?;
        // The thread that met a failure is about to stop the node, and that wakes every owner.
        let Some(slot) = slot else { return Ok(Duration::MAX) };
        slot.owner_timeout = slot.worker.timeout;
        Ok(slot.owner_timeout)
    }

    /// To be called after a little work has been left in the worker's mailbox. Runs its turn if the worker is idle, and
    /// otherwise wakes its owner. The caller must ensure that the output is sent.
    pub fn run_or_wake(&self, worker: usize) -> Result<()> {
        let mailbox = &self.node.mailboxes[worker];
        if mailbox.has_little_work()
            && let Some(mut slot) = self.workers[worker].try_lock()
            && slot.as_ref().is_some_and(|slot| !slot.worker.is_busy())
            && let Some(mut leader) = self.node.leaders[worker].try_lock()
        {
            self.run(&mut slot, &mut leader)?;
            if slot.as_ref().is_some_and(|slot| slot.worker.timeout >= slot.owner_timeout) {
                return Ok(());
            }
        }
        mailbox.wake();
        Ok(())
    }

    /// The same for a disk thread, which then sends the output.
    pub fn run_and_send(&self, worker: usize) -> Result<()> {
        self.run_or_wake(worker)?;
        self.send_outputs();
        Ok(())
    }

    /// Drops the workers. That closes their mailboxes and their queues to the disk threads, which then end.
    pub fn stop(&self) {
        self.workers.iter().for_each(|slot| *slot.lock() = None);
    }

    fn send_outputs(&self) {
        if !self.outputs.1.is_empty() {
            let is_done = self.network.try_lock().is_some_and(|mut network| network.send_for_sleeper(self));
            if !is_done {
                self.node.wake_network();
            }
        }
    }

    fn run(&self, slot: &mut Option<Slot>, leader: &mut Leader) -> Result<()> {
        let Some(Slot { worker, .. }) = slot else { return Ok(()) };
        let output = worker.take_turn(leader).inspect_err(|_| *slot = None)?;
        if !output.is_empty() {
            _ = self.outputs.0.send(output);
        }
        Ok(())
    }
}
