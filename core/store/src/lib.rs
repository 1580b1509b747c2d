//! Replicated shards: one Raft group for each, and one engine and one group commit for all of a node's.
//!
//! The store runs in *turns*. Its owner feeds it messages, proposals, ticks and finished syncs, and
//! then calls [`Store::flush`], which makes one write to the engine and returns what happened.
//!
//! - `assignment`: a node with several workers has a store for each, and each store has some of the shards.
//! - [`engine`]: the engine, and where everything lies in it.
//! - `copies`: the live copy of each shard, and the damaged or superseded ones that are set aside.
//! - `state`: applies committed entries, and has their rows read ahead on other threads.
//! - `replica`: Raft, and what must be added to it: recovering voters, ticks, handover, snapshots and regrouping.

pub mod engine;

mod assignment;
mod copies;
mod event;
mod reader;
mod replica;
mod scan;
mod settings;
mod state;
mod store;

pub use assignment::{ShardSet, WorkerAssignment};
pub use event::{Event, ReplyAddress};
pub use reader::{Reader, StoredItem};
pub use replica::{ChunkRead, ChunkReadResult, ChunkWrite, ChunkWriteResult, Replica, TICK};
pub use scan::PinnedShard;
pub use settings::{Settings, StartMode};
pub use state::prefetch::{PrefetchRead, PrefetchResults};
pub use state::{CommandResult, EntryPayload, Members, OutboxBacklog, OutboxCursor, PendingInverse};
pub use store::{DamageCount, OperatorResult, Store};
