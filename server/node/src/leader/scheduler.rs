//! Joins the [workers](super::worker_set) to the [network](super::network), so that any thread can run an iteration and
//! then send its output.
//!
//! A worker's *owner* is the thread that normally runs it. If every step woke the next thread, a single write would
//! wake the network thread, the worker's owner, the sync thread, the owner again and the network thread again. Instead,
//! the thread that has run an iteration also sends the output, unless the network thread is awake. A single write then
//! wakes only the network thread and the sync thread. A single cache miss wakes only the network thread and one of the
//! threads that read the disk.
//!
//! Outputs are sent under the network's lock, in the order in which they were queued. Only the network thread ever waits
//! for that lock. Any other thread that finds the lock taken wakes the network thread instead.

use std::io::ErrorKind;
use std::time::Duration;

use crossbeam_utils::sync::Parker;
use liana_store::engine;
use mio::{Events, Poll};
use parking_lot::Mutex;

use super::network::Network;
use super::shared::{Failure, LeaderNode};
use super::worker_set::WorkerSet;

pub struct Scheduler<'a> {
    pub node: &'a LeaderNode<'a>,
    workers: WorkerSet<'a>,
    network: Mutex<Network<'a>>,
}

impl<'a> Scheduler<'a> {
    pub fn new(node: &'a LeaderNode, workers: WorkerSet<'a>, network: Network<'a>) -> Self {
        Scheduler { node, workers, network: Mutex::new(network) }
    }

    /// The event loop of the network thread, which holds the network's lock except while it sleeps.
    pub fn run_network(&self, mut poll: Poll) -> Result<(), Failure> {
        let mut events = Events::with_capacity(1024);
        let mut timeout = Duration::ZERO;
        while self.node.is_running() {
            match poll.poll(&mut events, Some(timeout)) {
                Err(error) if error.kind() == ErrorKind::Interrupted => events.clear(),
                other => other?,
            }
            timeout = self.network.lock().run_iteration(&events, &self.workers)?;
        }
        // A worker is ready to stop once it has made its last replies, which may not have left yet.
        self.network.lock().send_while_asleep(&self.workers);
        Ok(())
    }

    /// The event loop of a worker's own thread.
    pub fn run_owner(&self, worker: usize, parker: &Parker) -> engine::Result<()> {
        while self.node.is_running() {
            let timeout = self.workers.run_as_owner(worker)?;
            self.send_outputs();
            parker.park_timeout(timeout);
        }
        Ok(())
    }

    /// Runs or wakes a worker for which a disk thread has left a result, and sends any output.
    pub fn run_and_send(&self, worker: usize) -> engine::Result<()> {
        self.workers.run_or_wake(worker)?;
        self.send_outputs();
        Ok(())
    }

    /// Drops the workers, which makes the disk threads end.
    pub fn stop(&self) {
        self.workers.stop();
    }

    fn send_outputs(&self) {
        if !self.workers.has_outputs() {
            return;
        }
        let may_sleep_on =
            self.network.try_lock().is_some_and(|mut network| network.send_while_asleep(&self.workers));
        if !may_sleep_on {
            self.node.wake_network();
        }
    }
}
