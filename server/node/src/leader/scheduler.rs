//! Joins the [workers](super::worker_set) to the [network](super::network), so that any thread can run a round and
//! then send its output.
//!
//! The thread that has run a round also sends the output, unless the network thread is awake. A single write then
//! wakes only the network thread and the sync threads. A single cache miss wakes only the network thread and one of the
//! threads that read the disk.
//!
//! Outputs are sent under the network's lock, in the order in which they were queued. Only the network thread ever waits
//! for that lock. Any other thread that finds the lock taken wakes the network thread instead.

use std::io::ErrorKind;
use std::time::Duration;

use liana_store::engine;
use mio::{Events, Poll};
use parking_lot::Mutex;

use super::network::Network;
use super::run_queue::SHARE;
use super::shared::{Failure, LeaderNode};
use super::worker_set::{GUEST_ROOM, WorkerSet};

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

    /// The event loop of a [runner](super::run_queue).
    pub fn run_runner(&self) -> engine::Result<()> {
        for () in self.node.run_queue.rounds() {
            self.workers.run_round(SHARE)?;
            self.send_outputs();
        }
        Ok(())
    }

    /// Has the workers run for which a disk thread has left this much work, on this thread if that is worth while.
    pub fn offer(&self, work: impl IntoIterator<Item = (usize, usize)>) -> engine::Result<()> {
        self.workers.offer(work, GUEST_ROOM)?;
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
