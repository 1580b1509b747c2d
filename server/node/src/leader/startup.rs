//! Opens the store and starts a leader's threads. When any of the threads ends, all of them end.

use std::net::TcpListener;

use liana_leader::{Dispatcher, Fence, Settings};
use liana_model::seal::SealKey;
use liana_store::engine::DiskError;
use liana_store::{StartMode, WorkerAssignment};
use mio::Poll;

use super::backup_pages;
use super::disk_queues::DiskSenders;
use super::generation::GenerationWatch;
use super::mailbox::Inbox;
use super::network::Network;
use super::orders::OrderHandler;
use super::scheduler::Scheduler;
use super::shared::{Failure, LeaderNode};
use super::supervisor::Supervisor;
use super::worker::Worker;
use super::worker_set::WorkerSet;
use crate::clock;
use crate::context::NodeContext;
use crate::disk::{
    AllowanceFile, DataFolder, DiskUsage, EvidenceFile, ProofFile, RocksEngine, Scrub, TokenKeyFiles,
    reader_count,
};
use crate::memory::{self, LeaderBudget};
use crate::net::{Beat, Mesh};

/// Opens the store, and runs the leader until the store is closed. Returns `Ok` when the node is stopping, or when a
/// disk that had failed works again. The leader's incarnation gets a higher number than `above_incarnation`.
pub fn run(
    context: &NodeContext,
    folder: &DataFolder,
    listeners: &[TcpListener],
    start: StartMode,
    above_incarnation: u64,
    proof: Option<&mut ProofFile>,
) -> Result<(), Failure> {
    let available = memory::available().saturating_sub(context.options.memory - context.memory);
    let mut budget = LeaderBudget::of_model(context.memory, available, context.options.store_scale);
    DiskUsage::of(folder.path())?.fit(&mut budget.store);
    let read_only = start == StartMode::ReadOnly;
    let rocks = RocksEngine::open(folder.path(), budget.store, read_only, context.metrics.disk.clone())?;
    let _scrub = (!read_only).then(|| Scrub::start(rocks.clone(), context.options.scrub_rate));
    let settings = Settings {
        cache_bytes: budget.items,
        replay_bytes: budget.replay,
        runs_controller: true,
        largest_replay_bytes: Settings::LARGEST_REPLAY_BYTES,
        hot_threshold: Settings::HOT_THRESHOLD,
        purge_links_per_tick: Settings::PURGE_LINKS_PER_TICK,
        store: liana_store::Settings {
            seal_key: SealKey(rand::random()),
            start,
            log_age: context.options.log_age.as_millis() as u64,
            log_bytes: context.options.log_bytes.map_or_else(|| folder.default_raft_log_bytes(), Ok)?,
            snapshot_bytes_per_second: context.options.snapshot_rate,
            feed: context.options.feed,
            max_feed_bytes: max_feed_bytes(context),
            proposal_bytes: budget.proposals,
            unapplied_bytes: budget.unapplied(context.options.workers),
            prefetch_bytes: budget.prefetch,
            once_filter_bytes: budget.once_filters,
            ..Default::default()
        },
    };
    let assignment = WorkerAssignment::balanced(&context.topology, context.me, context.options.workers);
    let poll = Poll::new()?;
    let (node, inboxes) = LeaderNode::open(context, rocks, &assignment, settings, &poll)?;
    let evidence = EvidenceFile::open(folder.path()).map_err(|error| DiskError::Failed(error.to_string()))?;
    node.leaders.iter().try_for_each(|leader| leader.lock().restore_evidence(evidence.evidence()))?;
    let allowances = AllowanceFile::open(folder.path());
    node.leaders.iter().for_each(|leader| leader.lock().restore_feed_allowances(allowances.allowances()));
    let mesh = Mesh::new(context, poll.registry(), listeners)?;
    let key_files = TokenKeyFiles::load(folder.path(), &node.token_keys)
        .map_err(|error| DiskError::Failed(error.to_string()))?;
    let saved = node.leaders[0].lock().saved_incarnations()?;
    let mut fence = Fence::new(context.me, saved, rand::random(), above_incarnation, clock::now());
    match proof.as_ref().and_then(|file| file.read()) {
        Some(proof) if node.with_all_workers(|workers| fence.resume(&proof, workers)) => {
            tracing::info!("the disk has all that the last process had synced, so this leader votes at once")
        }
        Some(_) => tracing::info!(
            "the last process's proof does not cover this disk, so this leader catches up before it votes"
        ),
        None => {}
    }
    let mut dispatcher =
        Dispatcher::new(context.me, node.topology(), assignment, node.token_keys.clone(), fence);
    let mut generation = None;
    if !read_only {
        dispatcher.watch_for_lost_time(clock::uncorrected());
        let note = |error: &_| tracing::info!("cannot watch the machine's generation id: {error}");
        generation = GenerationWatch::open().inspect_err(note).ok();
    }
    let network = Network::new(&node, dispatcher, (mesh, Beat::new()?), proof, generation);
    run_threads(&node, folder, (key_files, evidence), inboxes, network, poll, read_only);
    node.outcome.into_inner().expect("the supervisor has ended")
}

fn run_threads<'a>(
    node: &'a LeaderNode,
    folder: &'a DataFolder,
    (key_files, evidence): (TokenKeyFiles, EvidenceFile),
    inboxes: Vec<Inbox>,
    network: Network<'a>,
    poll: Poll,
    read_only: bool,
) {
    let (disk, disk_queues) = DiskSenders::new();
    let workers = (0..).zip(inboxes).map(|(number, inbox)| Worker::new(node, number, inbox, disk.clone()));
    let scheduler = &Scheduler::new(node, WorkerSet::new(node, workers, disk.clone()), network);
    std::thread::scope(|scope| {
        disk_queues.start_threads(scope, scheduler, reader_count(node.leaders.len(), folder));
        for _ in node.leaders.iter().filter(|_| node.run_queue.has_runners()) {
            node.spawn(scope, "worker", move || Ok(scheduler.run_runner()?));
        }
        node.spawn(scope, "network", move || scheduler.run_network(poll));
        let orders = OrderHandler::new(node, folder, disk.clone());
        node.spawn(scope, "orders", move || Ok(orders.run()?));
        for _ in 0..backup_pages::THREADS {
            node.spawn(scope, "backup-read", move || Ok(backup_pages::serve(node)?));
        }
        node.end(Supervisor::new(node, folder, key_files, evidence, disk).run(read_only));
        scheduler.stop();
    });
}

/// A new replica has no vote until it has copied its shard's feed, so a feed may grow only to what is sent in a minute.
fn max_feed_bytes(NodeContext { options, .. }: &NodeContext) -> u64 {
    if options.feed_follows_disk { (options.snapshot_rate as u64).saturating_mul(60) } else { 0 }
}
