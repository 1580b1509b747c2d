//! Creates clusters, and injects faults into them.
//!
//! - [`init`] writes the cluster file and the keys for real machines.
//! - [`dev`] runs a whole cluster on this machine.
//! - [`fault`] asks a running `liana dev` to inject a fault.
//!
//! ```text
//! liana fault ──► liana dev ── signals ──► one `liana serve` process for each node
//!                     │                         ▲                │
//!                     └── network faults ──► relay ◄─────────────┘
//! ```
//!
//! The nodes of `liana dev` are ordinary processes, and have no fault hooks. Every fault comes from outside. Signals
//! kill, pause and stall a node, and a preloaded library slows its disk. All traffic between nodes passes through a TCP
//! relay, which adds the delay between regions and holds traffic during a network partition.

mod cluster_file;
mod control;
pub mod dev;
pub mod fault;
pub mod init;
mod relay;
mod stalls;
