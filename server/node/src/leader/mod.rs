//! The threads of a leader node.
//!
//! The shards are divided among *workers*. A worker is a [`liana_leader::Leader`], which holds the Raft replicas, the
//! item cache and the streams of its shards, and which does no I/O. Everything that can block runs on other threads,
//! so that a slow disk delays neither heartbeats nor the cache misses that memory can answer.
//!
//! ```text
//!                     followers and other leaders
//!                                 ▲ │
//!                     ┌───────────┴─▼───────────┐
//!                     │ network thread          │  sockets, TLS, gossip and ticks
//!                     └───────────▲─┬───────────┘
//!                         outputs │ │ inputs, to each worker's mailbox
//! ┌────────────┐      ┌───────────┴─▼───────────┐
//! │ supervisor │─────►│ workers, on runners     │◄───────────────┬────────────────┐
//! └────────────┘ locks└───┬───────────┬───────┬─┘       "synced" │   read results │
//!  reports and            │ batches   │ syncs │ reads            │                │
//!  shutdown               │           │       └──────────────────│──────┐         │
//!                ┌────────▼──────┐  ┌─▼──────────────────────────┴─┐  ┌─▼─────────┴──┐
//!                │ write threads,│  │ sync thread: one fsync for   │  │ reader       │
//!                │ one per worker│  │ all workers (group commit)   │  │ threads      │
//!                └────────┬──────┘  └─┬────────────────────────────┘  └─┬────────────┘
//!                         ▼           ▼                                 ▼
//!                       one RocksDB database  ◄── the maintenance thread and the scrub
//! ```
//!
//! | Thread | How many | Module |
//! |---|---|---|
//! | `network` | one | [`network`] |
//! | `worker` | the *runners*, as many as there are workers, of which few are awake; none if there is only one worker, which the network thread runs | [`run_queue`] |
//! | `write` | one for each worker | [`crate::disk::WriteQueue`] |
//! | `sync`, `confirm` | one each | [`sync_threads`] |
//! | `read`, `slow-read`, `feed-read`, `page-read`, `snapshot` | a pool for cache misses and prefetches; one for long reads, and one for reads among deleted links; a few for the feed; one for purges and scans; a few for snapshots | [`disk_threads`] |
//! | `maintenance`, `scrub` | one each | [`disk_threads`], [`crate::disk::Scrub`] |
//! | `orders` | one, for an operator's orders | [`orders`] |
//! | `backup-read` | two | [`backup_pages`] |
//! | supervisor | the thread that calls [`run`] | [`supervisor`] |
//!
//! **A cache miss.** The network thread puts the request in the mailbox of the shard's worker. If the worker's cache
//! lacks the item, the worker looks in the memtables and the page cache, and copies the row to its output, which the
//! network sends. Any other read goes to the *readers*, the threads that read the disk. Its result returns through the
//! mailbox, and the worker's next iteration sends the fill.
//!
//! **A write.** The primary's worker appends the entry to its Raft log through its write queue, asks for a sync, and
//! outputs the entry for the other replicas. The sync thread reports back through the mailbox. Once a majority has
//! synced the entry, a later iteration applies it, and outputs the reply and the changes.
//!
//! The diagram shows a leader under load. Under a light load, the thread that has the work runs the workers itself, and
//! sends their output, which saves most wake-ups ([`run_queue`], [`scheduler`]). Their small reads are joined ([`gathered_reads`]).
//!
//! # When the disk fails
//!
//! If the disk refuses a write, the workers' memory is ahead of the store and cannot be trusted. So [`run`] ends all
//! threads and reopens the store, exactly as after a crash. The leader is read-only until the disk accepts writes
//! again, and then reopens once more. Damaged data does not cause this, because the engine and the store handle
//! damage while they run.

mod backlog;
mod backup_pages;
mod disk_queues;
mod disk_threads;
mod gathered_reads;
mod generation;
mod mailbox;
mod network;
mod orders;
mod run_queue;
mod scheduler;
mod shared;
mod startup;
mod supervisor;
mod sync_threads;
mod unapplied_writes;
mod version_lead;
mod worker;
mod worker_set;

use std::net::TcpListener;
use std::time::Duration;

use anyhow::{Result, bail};
use liana_leader::Fenced;
use liana_model::cluster::Role;
use liana_store::StartMode;
use liana_store::engine::DiskError;

use self::shared::Failure;
use crate::context::NodeContext;
use crate::disk::{DataFolder, ProofFile, spare_copies};

/// How often a disk is tested while its store can be opened neither for writing nor for reading.
const DISK_RETRY_INTERVAL: Duration = Duration::from_secs(1);

/// Runs the leader until the node stops, and reopens its store whenever the disk fails or recovers.
pub fn run(context: &NodeContext, folder: &DataFolder, listeners: &[TcpListener]) -> Result<()> {
    let mut start = if context.options.trust_disk { StartMode::Trusted } else { StartMode::Recovering };
    if start == StartMode::Trusted {
        tracing::warn!("this disk is trusted to be up to date; leave out --trust-disk at the next start");
    }
    let lifecycle = context.lifecycle.clone();
    spare_copies::ask_peers_of(context.me, context.keys.clone(), move || lifecycle.config());
    let mut above_incarnation = 0;
    let mut proof = locate_proof(context, folder);
    while !context.is_stopping() {
        context.metrics.disk_failed.set((start == StartMode::ReadOnly).into());
        let kept_proof = proof.as_mut().filter(|_| start != StartMode::ReadOnly);
        let outcome = startup::run(context, folder, listeners, start, above_incarnation, kept_proof);
        if let (Err(Failure::Disk(_) | Failure::Fenced(_)), Some(proof)) = (&outcome, &mut proof) {
            proof.delete()?;
        }
        context.metrics.tier(Role::Leader).ready.set(0);
        context.metrics.reports.note_store_closed();
        start = match outcome {
            Ok(()) => StartMode::Recovering,
            Err(Failure::Disk(error @ DiskError::Invalid(_))) => {
                bail!(
                    "{error}. Nothing was changed; run the release that wrote {}",
                    context.options.data.display()
                )
            }
            Err(Failure::Fenced(Fenced::Replaced)) => return Err(folder.mark_replaced()),
            Err(Failure::Fenced(Fenced::Outnumbered(number))) => {
                tracing::warn!("another process of this name had a later clock, so the leader starts again");
                above_incarnation = number;
                StartMode::Recovering
            }
            Err(Failure::Fenced(Fenced::Reverted)) => {
                tracing::warn!("this machine has been resumed from a snapshot, so the leader starts again");
                StartMode::Reverted
            }
            Err(Failure::Fenced(Fenced::MayHaveReverted)) => {
                tracing::warn!(
                    "this machine may have been resumed from a snapshot, since it has made a long stop, has fallen behind \
                     its peers' clocks or has a new generation id; the leader starts again, and catches up before it votes"
                );
                StartMode::Recovering
            }
            Err(Failure::Network(error)) => return Err(error.into()),
            Err(Failure::Disk(error @ DiskError::Failed(_))) if start == StartMode::ReadOnly => {
                if spare_copies::unreported().is_none() {
                    return Err(error.into());
                }
                // The read may yet work, or the other voters may become intact.
                tracing::error!("{error}");
                std::thread::sleep(DISK_RETRY_INTERVAL);
                StartMode::Recovering
            }
            Err(Failure::Disk(error @ DiskError::Failed(_))) => {
                tracing::error!(
                    "{error}. This node takes no writes until {} has room and works",
                    context.options.data.display()
                );
                StartMode::ReadOnly
            }
            // The store is new or needs a repair. Either way it cannot be read until the disk has accepted some
            // writes.
            Err(Failure::Disk(DiskError::Damaged(_))) if start == StartMode::ReadOnly => {
                std::thread::sleep(DISK_RETRY_INTERVAL);
                if folder.accepts_writes() { StartMode::Recovering } else { StartMode::ReadOnly }
            }
            Err(Failure::Disk(error @ DiskError::Damaged(_))) => {
                bail!("{error}. Nothing was deleted from {}", context.options.data.display())
            }
        };
    }
    Ok(())
}

/// A server that is its whole cluster waits for nobody when it restarts, so it needs no proof.
fn locate_proof(context: &NodeContext, folder: &DataFolder) -> Option<ProofFile> {
    let is_alone = context.is_standalone && context.topology.present_nodes().count() == 2;
    let tmpfs = context.options.proof.as_ref().filter(|_| !is_alone)?;
    let warn = |error: &std::io::Error| {
        tracing::warn!(
            "cannot keep a proof in {}, so a restart will have to catch up before it votes; see --proof: {error}",
            tmpfs.display()
        )
    };
    ProofFile::locate(tmpfs, folder.path()).inspect_err(warn).ok()
}
