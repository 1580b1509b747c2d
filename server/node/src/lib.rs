//! Runs the tiers' logic on real sockets, threads and disks. It decides nothing about the graph.
//!
//! ```text
//! leader node                                         follower node
//!   network thread: sockets, TLS, gossip, ticks         workers: clients, hits from all partitions,
//!   workers: Raft, cache and streams of their shards      and one partition's streams, misses and writes
//!   write threads: each worker's large batches          worker 0, the hub: also the links and gossip
//!   sync thread: one fsync for all workers
//!   reader threads: fills and prefetches
//!   upkeep thread: compactions and flushes
//!   supervisor: reports, orders and stopping
//! main thread: HTTP and signals                       main thread: HTTP and signals
//! ```
//!
//! A leader that has only one worker runs it on the network thread.

mod admin;
mod clock;
mod context;
mod descriptors;
mod disk;
mod follower;
mod http;
mod leader;
mod lifecycle;
mod memory;
mod metrics;
mod net;
mod pacing;
mod reporter;
mod serve;
mod slow_steps;

pub use context::{ClientLimits, Options};
pub use memory::{available as available_memory, client_memory};
pub use serve::{serve_node, serve_standalone};
