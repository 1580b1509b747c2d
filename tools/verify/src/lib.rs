//! A history checker for real clusters, written from the contract alone.
//!
//! - `record` plays many clients over the client protocol, while `strike` breaks the cluster.
//! - [`history`] is what they sent and got, and when each fault was in force.
//! - `evidence` works out from a history what each item can have held at each version.
//! - [`promises`] gives a verdict on each promise. Like `evidence`, it does no I/O.

mod command;
mod evidence;
pub mod history;
pub mod promises;
mod record;
mod strike;

pub use command::{Args, run};
