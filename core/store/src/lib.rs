//! Replicated shards: one Raft group for each, and one engine and one group commit for all of a node's.
//!
//! The store runs in *turns*. Its owner feeds it messages, proposals, ticks and finished syncs, and
//! then calls [`Store::flush`], which makes one write to the engine and returns what happened.
//!
//! - `assignment`: a node with several workers has a store for each, and each store has some of the shards.
//! - [`disk`]: the engine, and where everything lies in it.
//! - `copies`: the live copy of each shard, and the damaged or superseded ones that are set aside.
//! - `machine`: applies committed entries, and has their rows read ahead on other threads.
//! - `replica`: Raft, and what must be added to it: recovering voters, ticks, handover, snapshots and regrouping.

pub mod disk;

mod assignment;
mod copies;
mod event;
mod machine;
mod reader;
mod replica;
mod scan;
mod settings;
mod store;

pub use assignment::{Assignment, ShardSet};
pub use event::{Event, Ticket};
pub use machine::prefetch::{PrefetchRead, PrefetchResults};
pub use machine::{Backlog, Cursor, Entry, Members, Verdict, Waiting};
pub use reader::{Item, Reader};
pub use replica::{ChunkRead, ChunkWrite, ChunksFound, ChunksWritten, Replica, TICK};
pub use scan::Pinned;
pub use settings::{Settings, Start};
pub use store::{DamageCount, OrderResult, Store};
