//! Runs the iterations of a leader's workers, on whichever thread has work for them.
//!
//! Each worker has an *owner*, the thread that runs it under load. But waking a sleeping thread takes longer than a
//! short iteration does. So a thread that has a small amount of work for an idle worker runs that iteration itself.
//!
//! An iteration takes its work from the mailbox, and queues its output, under the worker's lock. The order of inputs and
//! outputs is therefore the same whichever thread runs it. Only the owner ever waits for that lock. Any other thread that
//! finds the lock taken wakes the owner instead.

use std::time::Duration;

use crossbeam_channel::{Receiver, Sender, unbounded};
use liana_leader::{Leader, Output};
use liana_model::Millis;
use liana_store::engine::Result;
use parking_lot::Mutex;

use super::shared::LeaderNode;
use super::worker::Worker;
use crate::clock;

/// All of a leader's workers, and the queue of their outputs.
pub struct WorkerSet<'a> {
    node: &'a LeaderNode<'a>,
    /// A slot is emptied when its worker fails or the node stops, so that no thread runs that worker again.
    slots: Vec<Mutex<Option<Slot<'a>>>>,
    /// The queue needs no bound, because the network thread empties it in every iteration and never blocks for long.
    output_sender: Sender<Output>,
    outputs: Receiver<Output>,
}

struct Slot<'a> {
    worker: Worker<'a>,
    /// The latest time at which the owner wakes from its current sleep.
    owner_wakes_at: Millis,
}

impl<'a> WorkerSet<'a> {
    pub fn new(node: &'a LeaderNode, workers: impl Iterator<Item = Worker<'a>>) -> Self {
        let slots: Vec<_> =
            workers.map(|worker| Mutex::new(Some(Slot { worker, owner_wakes_at: 0 }))).collect();
        assert_eq!(slots.len(), node.mailboxes.len(), "each worker has one mailbox");
        let (output_sender, outputs) = unbounded();
        WorkerSet { node, slots, output_sender, outputs }
    }

    pub fn has_outputs(&self) -> bool {
        !self.outputs.is_empty()
    }

    /// Takes only the outputs that are already queued, so that the caller finishes however fast more arrive.
    pub fn take_outputs(&self) -> impl Iterator<Item = Output> {
        self.outputs.try_iter().take(self.outputs.len())
    }

    /// Runs one iteration on the worker's owner, and returns how long the owner may sleep.
    pub fn run_as_owner(&self, worker: usize) -> Result<Duration> {
        let slot = &mut *self.slots[worker].lock();
        self.run(slot, &mut self.node.leaders[worker].lock())?;
        // The worker has failed. The thread that met the failure is about to stop the node, which wakes every owner.
        let Some(slot) = slot else { return Ok(Duration::MAX) };
        slot.owner_wakes_at = clock::after(slot.worker.timeout);
        Ok(slot.worker.timeout)
    }

    /// Runs an iteration on this thread if the worker is idle and its mailbox holds little work, and otherwise wakes the
    /// owner. The caller must see that the output is sent.
    pub fn run_or_wake(&self, worker: usize) -> Result<()> {
        let mailbox = &self.node.mailboxes[worker];
        if mailbox.has_only_small_work()
            && let Some(mut slot) = self.slots[worker].try_lock()
            && slot.as_ref().is_some_and(|slot| !slot.worker.is_busy())
            && let Some(mut leader) = self.node.leaders[worker].try_lock()
        {
            self.run(&mut slot, &mut leader)?;
            // The owner may sleep on, unless the worker now needs an iteration before that sleep ends.
            if slot.as_ref().is_some_and(|slot| clock::after(slot.worker.timeout) >= slot.owner_wakes_at) {
                return Ok(());
            }
        }
        mailbox.wake();
        Ok(())
    }

    /// Drops the workers. That closes their mailboxes and their queues to the disk threads, which then end.
    pub fn stop(&self) {
        for slot in &self.slots {
            *slot.lock() = None;
        }
    }

    fn run(&self, slot: &mut Option<Slot>, leader: &mut Leader) -> Result<()> {
        let Some(Slot { worker, .. }) = slot else { return Ok(()) };
        let output = worker.run_iteration(leader).inspect_err(|_| *slot = None)?;
        if !output.is_empty() {
            _ = self.output_sender.send(output);
        }
        Ok(())
    }
}
