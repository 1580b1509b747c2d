//! Runs Liana's logic on real sockets, threads and disks.
//!
//! The crates under `core/` decide everything about the graph, and do no I/O: they take inputs and the time, and
//! return outputs. This crate is the event loop around them. It reads sockets, calls the logic, and carries out the
//! outputs. The simulator does the same job with a simulated network and disk.
//!
//! A process runs one *tier*, a leader or a follower ([`serve_node`]), or both ([`serve_standalone`]). Its main
//! thread serves HTTP and waits for signals, and each tier has threads of its own. A module uses only those below it:
//!
//! ```text
//! serve                     checks the flags, opens the ports, starts the tiers and stops them
//! http, reporter            /metrics, the probes, and the reports behind `liana status`
//! leader, follower          the threads of each tier; start with the essay in each mod.rs
//! net                       sockets, TLS, and the connections between nodes
//! context                   the options and the state that all threads share
//! admin, lifecycle          an operator's orders; new cluster configs and graceful shutdown
//! disk                      the data folder, RocksDB, and the repair of damage
//! metrics                   Prometheus metrics, and each tier's latest report
//! memory, descriptors       how the memory and the file limit are divided
//! clock, pacing, slow_steps time
//! log                       the queue before standard error
//! ```

mod admin;
mod clock;
mod context;
mod descriptors;
mod disk;
mod follower;
mod http;
mod leader;
mod lifecycle;
pub mod log;
mod memory;
mod metrics;
mod mutex;
mod net;
mod pacing;
mod reload;
mod reporter;
mod serve;
mod slow_steps;
mod tasks;
mod vitals;

pub use context::{ClientLimits, Options};
pub use liana_follower::SlowLogThresholds;
pub use liana_model::feed::FeedRetention;
pub use memory::set_allocator_purge;
pub use memory::{available as available_memory, client_memory};
pub use serve::{StandalonePorts, serve_node, serve_standalone};
