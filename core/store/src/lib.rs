//! Replicated shards: the durable half of a leader node.
//!
//! The graph is divided into shards, and each shard is a Raft group. A [`Store`] holds one worker's [`Replica`]s. They
//! all share one key-value [`Engine`](engine::Engine), one write for each event-loop iteration, and one sync, so a
//! thousand shards cost about as many syncs as one shard does.
//!
//! # How a store is driven
//!
//! The store does no I/O of its own beyond calling its engine. It has no sockets, threads or clock, so the simulator
//! runs exactly the code that a server runs. Its caller, `liana-leader`, repeats this loop:
//!
//! ```text
//!   messages, proposals, ticks       +-------+   messages to peers, in `Connections`
//!   finished syncs and reads  -----> | Store | ----->  `Event`s: changes to stream, results to reply with
//!                                    +-------+   requests for a sync, and reads to run on other threads
//!                                        |
//!                                     `Engine`
//! ```
//!
//! 1. It passes in whatever has arrived: [`Store::receive`], [`Store::propose`], [`Store::tick`], [`Store::synced`].
//! 2. It calls [`Store::flush`], which writes one batch to the engine and returns the [`Event`]s.
//! 3. It starts a sync if [`Store::sync_wanted`] has risen, and hands the store's reads to other threads. It does not
//!    wait for either, and passes their results in on a later iteration.
//!
//! # The life of a write
//!
//! The shard's primary puts the command into a log entry. When a majority of the voters has synced the entry, every
//! replica applies it to its state machine, which gives the write its version, updates the rows, and emits a change for
//! the caches. The state machine depends on nothing but the log, so all replicas agree. If the write also touches a
//! list on another shard, the same entry saves an inverse write in the shard's outbox, and the client's reply waits
//! until that has been committed on the other shard.
//!
//! # Where things are
//!
//! This crate joins five others: [`liana_engine`], [`liana_log`], [`liana_consensus`], [`liana_lineage`] and [`liana_state`].
//! Each of its own modules uses only those above it in this list.
//!
//! | Module | What it does |
//! |---|---|
//! | `settings` | Every limit that can be configured. |
//! | `assignment` | Divides a node's shards among its workers. |
//! | `copies` | Quarantines a damaged copy, and starts a new history from a surviving one. |
//! | `replica` | Joins one shard's consensus to its state machine: writes, snapshots, and the detection of a loss. |
//! | `store` | Runs many replicas together, and shares the node's disk, memory and network among them. |

mod assignment;
mod copies;
mod event;
mod lock_budget;
mod prefetch_shares;
mod replica;
mod settings;
mod snapshot_allowance;
mod store;

pub use liana_consensus::recovery::resume::SyncedState;
pub use liana_consensus::timeouts::TICK;
pub use liana_engine as engine;
pub use liana_model::cluster::Members;
pub use liana_state::large_entries::LargeEntryQueue;
pub use liana_state::prefetch::{PrefetchRead, PrefetchResults};
pub use liana_state::read::{FeedView, LinkLookup, Patience, Reader, ShardView, StoredItem};
pub use liana_state::{
    CommandResult, EntryPayload, OutboxBacklog, OutboxCursor, PendingBlock, PendingInverse, Purges,
};
pub use lock_budget::LockBudget;

pub use assignment::{ShardSet, WorkerAssignment};
pub use copies::{CursorHolder, Inventory};
pub use event::{Applied, AppliedDelivery, Asker, CommandKind, Event, ReplyAddress};
pub use replica::Replica;
pub use replica::recovery::cursors::CursorVerdict;
pub use replica::snapshot::chunk_read::{ChunkRead, ChunkReadResult};
pub use replica::snapshot::chunk_write::{ChunkWrite, ChunkWriteResult};
pub use replica::writes::feed_allowance::{FeedAllowances, FeedSpace};
pub use replica::writes::load_steps::{StepBuild, StepBuildResult};
pub use settings::{Settings, StartMode};
pub use store::operator::OperatorResult;
pub use store::recover::PendingRecovery;
pub use store::unsaved_evidence::UnsavedEvidence;
pub use store::{DamageCount, NodeReadWaits, ReadProbe, Store};
