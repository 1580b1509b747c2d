//! Runs the tiers' logic on real sockets, threads and disks. It decides nothing about the graph.
//!
//! ```text
//! leader node                                   follower node
//!   turn thread: links, Raft, streams             workers: clients, hits from every partition,
//!   sync thread: one fsync after another            and the misses and writes of one partition
//!   scribe thread: large batches into RocksDB
//!   reader threads: fills from the store
//!   upkeep thread: compactions and flushes
//! main thread: HTTP and signals                 main thread: HTTP and signals
//! ```

mod admin;
mod clock;
mod descriptors;
mod disk;
mod follower;
mod http;
mod leader;
mod life;
mod memory;
mod metrics;
mod net;
mod plan;
mod reporter;
mod serve;
mod spacing;
mod stall;

pub use memory::available as available_memory;
pub use plan::{Limits, Options};
pub use serve::{serve_alone, serve_node};
