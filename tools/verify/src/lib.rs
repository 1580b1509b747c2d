//! `liana verify`: a Jepsen-style history checker for real Liana clusters.
//!
//! The tool runs many clients against a cluster while it injects faults, records every operation, and then
//! checks the recorded history against each of Liana's promises.
//!
//! ```text
//!  record ---- operations ---+
//!  (clients)                 +--> history --> analysis --> checkers --> report
//!  nemesis --- faults -------+
//! ```
//!
//! - `record` is the workload. Every write carries a unique id in its data, so each read reveals exactly
//!   which writes it saw. After the faults heal, every item is read back at every follower.
//! - `nemesis` injects faults, as Jepsen's component of that name does, and records when each fault was
//!   active.
//! - [`history`] holds the operations and the faults. A history can be saved and checked again later.
//! - `analysis` works out what each item can have held at each version.
//! - [`checkers`] gives a verdict on each promise. Like `analysis`, it does no I/O, so its tests use
//!   handwritten histories.
//!
//! The crate is written from the contract (`docs/reference/promises.md` and `docs/reference/protocol.md`), and not from
//! the server's code. It has its own RESP codec and its own data model, so that a bug in the server cannot hide behind
//! the same bug in the checker. It shares only the code for TLS and authentication, and uses the Rust client only as a
//! subject of the test.

mod analysis;
pub mod checkers;
mod command;
pub mod history;
mod nemesis;
mod record;

pub use command::{Args, run};
