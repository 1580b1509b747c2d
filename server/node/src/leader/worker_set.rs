//! Runs the rounds of a leader's workers, on whichever thread the [run queue](super::run_queue) chooses.
//!
//! An iteration takes its work from the mailbox, and queues its output, under the worker's lock. The order of inputs and
//! outputs is therefore the same whichever thread runs it.

use crossbeam_channel::{Receiver, Sender, unbounded};
use liana_leader::Output;
use liana_model::Millis;
use liana_store::engine::Result;
use parking_lot::Mutex;

use super::disk_queues::DiskSenders;
use super::gathered_reads::GatheredReads;
use super::run_queue::{Pause, SHARE};
use super::shared::LeaderNode;
use super::worker::Worker;

/// A guest has a job of its own, so it takes no worker whose iteration may be long.
pub const GUEST_ROOM: usize = SHARE - 1;

/// All of a leader's workers, and the queue of their outputs.
pub struct WorkerSet<'a> {
    node: &'a LeaderNode<'a>,
    /// A slot is emptied when its worker fails or the node stops, so that no thread runs that worker again.
    slots: Vec<Mutex<Option<Worker<'a>>>>,
    reads: GatheredReads,
    /// The queue needs no bound, because the network thread empties it in every iteration and never blocks for long.
    output_sender: Sender<Output>,
    outputs: Receiver<Output>,
}

impl<'a> WorkerSet<'a> {
    pub fn new(node: &'a LeaderNode, workers: impl Iterator<Item = Worker<'a>>, disk: DiskSenders) -> Self {
        let slots: Vec<_> = workers.map(|worker| Mutex::new(Some(worker))).collect();
        assert_eq!(slots.len(), node.mailboxes.len(), "each worker has one mailbox");
        let (output_sender, outputs) = unbounded();
        WorkerSet { node, slots, reads: GatheredReads::new(disk), output_sender, outputs }
    }

    pub fn has_outputs(&self) -> bool {
        !self.outputs.is_empty()
    }

    /// Takes only the outputs that are already queued, so that the caller finishes however fast more arrive.
    pub fn take_outputs(&self) -> impl Iterator<Item = Output> {
        self.outputs.try_iter().take(self.outputs.len())
    }

    /// Tells the run queue of each worker's new work, and runs a round as a guest if the queue asks for that. The caller must
    /// see that the output is sent.
    pub fn offer(&self, work: impl IntoIterator<Item = (usize, usize)>, room: usize) -> Result<()> {
        if self.node.run_queue.offer(work, room) {
            self.run_round(room)?;
            self.node.run_queue.leave();
        }
        Ok(())
    }

    /// Runs workers in turn until their work has filled `room`. Only a thread with room for a whole share waits for a worker
    /// that has been paused.
    pub fn run_round(&self, mut room: usize) -> Result<()> {
        let may_wait = room >= SHARE;
        while let Some(number) = self.node.run_queue.take(&mut room) {
            self.node.run_queue.finish(number, self.run(number, may_wait)?);
        }
        self.reads.submit(self.node);
        Ok(())
    }

    /// Drops the workers. That closes their mailboxes and their queues to the disk threads, which then end.
    pub fn stop(&self) {
        for slot in &self.slots {
            *slot.lock() = None;
        }
        self.reads.stop();
    }

    fn run(&self, number: usize, may_wait: bool) -> Result<Pause> {
        let slot = &mut *self.slots[number].lock();
        let Some(worker) = slot else {
            return Ok(Pause { until: Some(Millis::MAX), is_busy: false });
        };
        let leader = &self.node.leaders[number];
        let Some(mut leader) = (if may_wait { Some(leader.lock()) } else { leader.try_lock() }) else {
            return Ok(Pause { until: None, is_busy: true });
        };
        let (output, pause) = worker.run_iteration(&mut leader, &self.reads).inspect_err(|_| *slot = None)?;
        if !output.is_empty() {
            _ = self.output_sender.send(output);
        }
        Ok(pause)
    }
}
