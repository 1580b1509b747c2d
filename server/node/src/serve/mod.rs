//! Starts a process: one node of a cluster, or a standalone server.
//!
//! Every check that can refuse the start (the cluster file, the owner of the data folder, the ports and their exposure)
//! runs before anything is written, so a mistaken command changes nothing.

mod cluster_node;
mod process;
mod standalone;

pub use cluster_node::serve_node;
pub use standalone::{StandalonePorts, serve_standalone};
