//! The follower tier: a cache that clients read, and that streams of changes from the leaders keep up to
//! date.
//!
//! As in TAO, a *follower* talks to clients and stores nothing durable, and a *leader* stores replicas of
//! shards. This crate does no I/O. Its caller passes in bytes, messages and the time, and sends whatever
//! comes out, so the server and the simulator run the same code.
//!
//! # The invariant
//!
//! For each shard, the follower takes one ordered *stream* from one replica, the shard's *source*. The stream
//! carries every change to the items that the follower has cached, *watermarks* that say how far those
//! changes go, and *fills* that answer cache misses. Because fills and changes share one order, **every
//! cached entry is exactly its item's state at the shard's watermark**. A fill cannot race with an
//! invalidation, so there are no leases, and a question about freshness is a comparison with one number.
//!
//! # The parts
//!
//! ```text
//!  clients                 any thread              the shard's owning thread
//!    |  commands        +-----------+  PartitionJob  +-----------+  Output  +------------+
//!    +----------------> |  Session  | -------------> | Partition | -------> | Dispatcher | <--> leaders
//!    <----------------- |           | <------------- |           | <------- |            |
//!       replies         +-----------+     Answer     +-----------+  Input   +------------+
//!                             | reads hits                 | applies changes and fills
//!                             v                            v
//!                       NodeView: every partition's cache and watermarks
//! ```
//!
//! - A [`Session`] serves one connection. It answers hits straight from the [`NodeView`], and turns every
//!   other command into a [`PartitionJob`].
//! - A [`Partition`] owns some of the shards. It runs their jobs, and is the only writer of their cache.
//! - The [`Dispatcher`] multiplexes all partitions onto one connection to each leader.
//!
//! # Where to read next
//!
//! Each module depends only on the modules below it in this table. [`liana_source`] chooses each shard's source.
//!
//! | Module | What it explains |
//! |---|---|
//! | `session` | One connection, and the path of a hit. |
//! | `partition` | How the cache is divided among threads, and what one iteration does. |
//! | `reads` | The path of a miss: freshness, shared fetches, hedges and pages. |
//! | `feed` | Reads of the change feed, which may span many shards and may block. |
//! | `writes` | The path of a write, and the order of a connection's writes. |
//! | `auditor` | The background comparison of the cache with the leaders. |
//! | `context` | The state that all parts of one partition use. |
//! | `shared` | The memory that all threads use, including the caches. |
//! | `overload` | When to shed load, and which commands to refuse. |
//! | `admission` | Fair queueing of the connections' misses for each leader. |
//! | `job` | The messages between sessions and partitions. |
//! | `outage` | What a client is told when a shard takes no writes. |
//! | `gate` | The only judge of whether a reader may see a state. |
//! | `fallback` | What keeps each reader from going back when a shard's watermark must fall. |
//! | `subscriptions` | Which shards have a stream, and when a subscription is dropped. |
//! | `monitoring` | Counters, status, the slow log and the list of clients. |
//! | `timeouts` | The timeouts, with the reason for the length of each. |

#![allow(clippy::vec_box, reason = "a read keeps its box as it moves from queue to queue")]

mod admission;
mod auditor;
mod charges;
mod context;
mod fair_queue;
mod fallback;
mod feed;
mod gate;
mod job;
#[cfg(test)]
mod largest_messages;
mod monitoring;
mod mutex;
mod outage;
mod overload;
mod partition;
mod random;
mod reads;
mod session;
mod shared;
mod subscriptions;
mod timeouts;
mod writes;

pub use job::{Answer, ClientId, HitCounts, PartitionJob};
pub use monitoring::{
    Activity, CommandCounters, CommandCounts, Diagnostics, HedgeCounts, ShedCounts, SlowLogThresholds, Status,
};
pub use partition::{Dispatcher, Input, Output, Partition, SAVED_CACHE_LIFETIME, UnusableCache, input_size};
pub use session::{Micros, PipelineLimits, Session, SessionConfig, SizeLimits, ThreadState, TimeSlice};
pub use shared::{NodeView, PartitionLayout, Settings, Shared};
pub use subscriptions::{StreamPolicy, UnsubscribePolicy};
pub use timeouts::TICK;
