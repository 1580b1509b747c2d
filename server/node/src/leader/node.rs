//! The state that all of a leader's threads share, and the reasons for which they stop.

use std::io;
use std::sync::{Arc, OnceLock};
use std::thread::Scope;

use crossbeam_utils::sync::Parker;
use liana_leader::{Leader, Settings};
use liana_model::cluster::Topology;
use liana_store::WorkerAssignment;
use liana_store::engine::DiskError;
use mio::{Poll, Token, Waker};
use parking_lot::Mutex;

use super::mailbox::{Inbox, Mailbox, Wake};
use crate::context::NodeContext;
use crate::disk::{RocksEngine, WriteQueue};

pub enum Stop {
    Disk(DiskError),
    Network(io::Error),
}

impl From<DiskError> for Stop {
    fn from(error: DiskError) -> Stop {
        Stop::Disk(error)
    }
}

impl From<io::Error> for Stop {
    fn from(error: io::Error) -> Stop {
        Stop::Network(error)
    }
}

/// What a leader's threads share, for one opening of its store. The vectors have an element for each worker.
pub struct Node<'a> {
    pub context: &'a NodeContext,
    pub rocks: Arc<RocksEngine>,
    /// A worker's lock is held for each turn. Only the supervisor and the upkeep thread compete for it, and the lock is
    /// fair, so a busy worker cannot keep them out.
    pub leaders: Vec<Mutex<Leader>>,
    pub write_queues: Vec<Arc<WriteQueue>>,
    pub mailboxes: Vec<Mailbox>,
    network_waker: Arc<Waker>,
    /// For all workers' caches together, before the store borrows any.
    cache_bytes: usize,
    /// How the first thread to end did so.
    pub ending: OnceLock<Result<(), Stop>>,
}

/// A worker's inbox, with what its thread sleeps on if it is to have a thread of its own.
pub type Receiving = (Inbox, Option<Parker>);

impl<'a> Node<'a> {
    pub fn open(
        context: &'a NodeContext,
        rocks: Arc<RocksEngine>,
        assignment: &WorkerAssignment,
        settings: Settings,
        poll: &Poll,
    ) -> Result<(Self, Vec<Receiving>), Stop> {
        let network_waker = Arc::new(Waker::new(poll.registry(), Token(0))?);
        let (mut leaders, mut write_queues, mut mailboxes, mut inboxes) = (vec![], vec![], vec![], vec![]);
        for shards in assignment.sets() {
            let (queue, topology) = (Arc::new(WriteQueue::start(rocks.clone())), context.topology.clone());
            let leader =
                Leader::open(queue.clone(), topology, (context.me, shards), rand::random(), settings)?;
            queue.catch_up()?;
            leaders.push(Mutex::new(leader));
            write_queues.push(queue);
            let parker = (assignment.workers() > 1).then(Parker::new);
            let (mailbox, inbox) = Mailbox::new(match &parker {
                Some(parker) => Wake::Thread(parker.unparker().clone()),
                None => Wake::Poll(network_waker.clone()),
            });
            mailboxes.push(mailbox);
            inboxes.push((inbox, parker));
        }
        let (cache_bytes, ending) = (settings.cache_bytes, OnceLock::new());
        Ok((
            Node { context, rocks, leaders, write_queues, mailboxes, network_waker, cache_bytes, ending },
            inboxes,
        ))
    }

    pub fn is_running(&self) -> bool {
        self.ending.get().is_none() && !self.context.is_stopping()
    }

    pub fn wake_network(&self) {
        _ = self.network_waker.wake();
    }

    /// The latest shape that every worker has adopted.
    pub fn topology(&self) -> Arc<Topology> {
        let shapes = self.leaders.iter().map(|leader| leader.lock().topology().clone());
        shapes.min_by_key(|shape| shape.epoch()).expect("a leader has a worker")
    }

    /// Gives the store's indexes the memory that they need now, and the workers' caches the rest.
    pub fn fit_to_memory(&self) {
        let borrowed_before = self.rocks.borrowed_memory();
        self.rocks.fit_to_memory();
        let borrowed = self.rocks.borrowed_memory();
        if borrowed != borrowed_before {
            let limit = (self.cache_bytes - borrowed) / self.leaders.len();
            self.leaders.iter().for_each(|leader| leader.lock().set_cache_limit(limit));
        }
    }

    /// Holds every worker between two turns, and has each take a turn afterwards.
    pub fn with_all_workers<T>(&self, act: impl FnOnce(&mut [&mut Leader]) -> T) -> T {
        let mut guards: Vec<_> = self.leaders.iter().map(Mutex::lock).collect();
        self.mailboxes.iter().for_each(Mailbox::wake);
        act(&mut guards.iter_mut().map(|guard| &mut **guard).collect::<Vec<_>>())
    }

    pub fn spawn<'s>(
        &'s self,
        scope: &'s Scope<'s, '_>,
        name: &str,
        work: impl FnOnce() -> Result<(), Stop> + Send + 's,
    ) {
        let thread = std::thread::Builder::new().name(name.into());
        thread.spawn_scoped(scope, move || self.end(work())).expect("a thread can be started");
    }

    pub fn end(&self, result: Result<(), Stop>) {
        if self.ending.set(result).is_ok() {
            self.mailboxes.iter().for_each(Mailbox::wake);
            self.wake_network();
        }
    }
}
