//! The state that all of a leader's threads share, and the failures that end them.

use std::io;
use std::sync::{Arc, Barrier, OnceLock};
use std::thread::Scope;

use liana_leader::{Fenced, Leader, Settings};
use liana_model::cluster::Topology;
use liana_model::token_keys::TokenKeys;
use liana_store::engine::DiskError;
use liana_store::{LargeEntryQueue, LockBudget, NodeReadWaits, WorkerAssignment};
use mio::{Poll, Token, Waker};
use parking_lot::Mutex;

use super::mailbox::{Inbox, Mailbox};
use super::run_queue::{RunQueue, SHARE};
use crate::context::NodeContext;
use crate::disk::{RocksEngine, WriteQueue};

/// An error that ends all of a leader's threads.
pub enum Failure {
    Disk(DiskError),
    Network(io::Error),
    Fenced(Fenced),
}

impl From<DiskError> for Failure {
    fn from(error: DiskError) -> Failure {
        Failure::Disk(error)
    }
}

impl From<io::Error> for Failure {
    fn from(error: io::Error) -> Failure {
        Failure::Network(error)
    }
}

/// What a leader's threads share from when its store is opened until it is closed. Each vector has one element for each
/// worker.
pub struct LeaderNode<'a> {
    pub context: &'a NodeContext,
    pub rocks: Arc<RocksEngine>,
    /// The logic of each worker, which is locked during each iteration. The supervisor and the maintenance thread
    /// lock it between iterations. The lock is fair, so a busy worker cannot starve them.
    pub leaders: Vec<Mutex<Leader>>,
    pub assignment: WorkerAssignment,
    pub write_queues: Vec<Arc<WriteQueue>>,
    pub mailboxes: Vec<Mailbox>,
    pub run_queue: RunQueue,
    /// The network thread learns these from peers, and the supervisor saves them.
    pub token_keys: Arc<TokenKeys>,
    network_waker: Arc<Waker>,
    /// The memory for all workers' item caches together, before the store borrows any of it.
    cache_bytes: usize,
    /// The result of the first thread to end. Setting it tells all other threads to end.
    pub outcome: OnceLock<Result<(), Failure>>,
}

impl<'a> LeaderNode<'a> {
    /// Opens each worker's replicas, and creates its write queue and its mailbox.
    pub fn open(
        context: &'a NodeContext,
        rocks: Arc<RocksEngine>,
        assignment: &WorkerAssignment,
        settings: Settings,
        poll: &Poll,
    ) -> Result<(Self, Vec<Inbox>), Failure> {
        let network_waker = Arc::new(Waker::new(poll.registry(), Token(0))?);
        let mut leaders = Vec::new();
        let mut write_queues = Vec::new();
        let mut mailboxes = Vec::new();
        let mut inboxes = Vec::new();
        let large_entries = LargeEntryQueue::default();
        let lock_budget = LockBudget::default();
        let read_waits = NodeReadWaits::default();
        for opened in open_workers(context, &rocks, assignment, settings) {
            let (mut leader, queue) = opened?;
            leader.share_large_entry_queue(large_entries.clone(), leaders.len());
            leader.share_lock_budget(lock_budget.clone());
            leader.share_read_waits(read_waits.clone(), leaders.len());
            leaders.push(Mutex::new(leader));
            write_queues.push(queue);
            let (mailbox, inbox) = Mailbox::new();
            mailboxes.push(mailbox);
            inboxes.push(inbox);
        }
        let waker = network_waker.clone();
        let node = LeaderNode {
            context,
            rocks,
            leaders,
            assignment: assignment.clone(),
            write_queues,
            mailboxes,
            run_queue: RunQueue::new(assignment.workers(), move || _ = waker.wake()),
            token_keys: Arc::default(),
            network_waker,
            cache_bytes: settings.cache_bytes,
            outcome: OnceLock::new(),
        };
        Ok((node, inboxes))
    }

    pub fn is_running(&self) -> bool {
        self.outcome.get().is_none() && !self.context.is_stopping()
    }

    pub fn wake_network(&self) {
        _ = self.network_waker.wake();
    }

    /// Returns the newest cluster config that every worker has adopted.
    pub fn topology(&self) -> Arc<Topology> {
        let configs = self.leaders.iter().map(|leader| leader.lock().topology().clone());
        configs.min_by_key(|config| config.epoch()).expect("a leader has a worker")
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

    /// Runs `act` while every worker is paused between two iterations. Each worker runs an iteration afterwards, to
    /// write and send whatever `act` has changed.
    pub fn with_all_workers<T>(&self, act: impl FnOnce(&mut [&mut Leader]) -> T) -> T {
        let mut guards: Vec<_> = self.leaders.iter().map(Mutex::lock).collect();
        self.run_queue.offer((0..guards.len()).map(|worker| (worker, SHARE)), 0);
        act(&mut guards.iter_mut().map(|guard| &mut **guard).collect::<Vec<_>>())
    }

    /// Starts a thread whose end, for any reason, ends all of the leader's threads.
    pub fn spawn<'s>(
        &'s self,
        scope: &'s Scope<'s, '_>,
        name: &str,
        work: impl FnOnce() -> Result<(), Failure> + Send + 's,
    ) {
        let thread = std::thread::Builder::new().name(name.into());
        thread.spawn_scoped(scope, move || self.end(work())).expect("a thread can be started");
    }

    /// Tells all threads to end. Only the first call's result is kept.
    pub fn end(&self, result: Result<(), Failure>) {
        if self.outcome.set(result).is_ok() {
            self.run_queue.close();
            self.wake_network();
        }
    }
}

/// Opens the workers concurrently. Only the last waits for the others, because it deletes the engine's reports of damage.
fn open_workers(
    context: &NodeContext,
    rocks: &Arc<RocksEngine>,
    assignment: &WorkerAssignment,
    settings: Settings,
) -> Vec<Result<(Leader, Arc<WriteQueue>), Failure>> {
    let (topology, me) = (&context.topology, context.me);
    let open = |(shards, queue): (_, Arc<WriteQueue>)| {
        let leader = Leader::open(queue.clone(), topology.clone(), (me, shards), rand::random(), settings)?;
        queue.catch_up()?;
        Ok((leader, queue))
    };
    let mut sets =
        Vec::from_iter(assignment.sets().map(|shards| (shards, Arc::new(WriteQueue::start(rocks.clone())))));
    let last = sets.pop();
    // An opening may take every task that the process has left, so none begins until all have their threads.
    let all_started = Barrier::new(sets.len());
    let open_together = |set| {
        all_started.wait();
        open(set)
    };
    let mut workers: Vec<_> = std::thread::scope(|scope| {
        let threads: Vec<_> = sets.into_iter().map(|set| scope.spawn(|| open_together(set))).collect();
        threads.into_iter().map(|thread| thread.join().expect("a panic ends the process")).collect()
    });
    if workers.iter().all(Result::is_ok) {
        workers.extend(last.map(open));
    }
    workers
}
