//! Making clusters, and breaking them.
//!
//! - [`init`] writes the cluster file for real machines.
//! - [`dev`] runs a whole cluster on this machine. Its nodes are ordinary `liana serve` processes, and all
//!   that they say to each other passes through a relay, which adds the delay between regions.
//! - [`fault`] asks a running `dev` to signal its processes, or to have the relay hold their traffic. So a
//!   node needs no fault hooks.

mod control;
pub mod dev;
pub mod fault;
pub mod init;
mod relay;
mod shape;
mod stalls;
