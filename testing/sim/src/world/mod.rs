//! The simulated machines and the network between them. This module runs the production logic as the real
//! server does, and leaves the checking of promises to the rest of the crate.
//!
//! The [`World`] is a discrete-event simulation. One queue holds every future event: a packet's arrival, a
//! timer tick, or the end of a disk operation. [`World::step`] takes the earliest event, moves the clock to
//! it, and hands it to its machine. The machine's process then runs one iteration of its event loop, which
//! may send packets and start disk operations, and so schedules further events. Computation itself takes no
//! virtual time.
//!
//! - `machine` holds a node's clocks and disk, and starts and kills its process.
//! - `leader` and `follower` are those processes. Each imitates the real server's threads, and lets them run
//!   out of step.
//! - `transport` keeps a process's connections, and `environment` carries their packets as TCP would.
//! - `faults` and `damage` are the faults that can be injected, and `admin` is what an operator can do.
//! - `reported_watermarks` records what replicas tell followers, which the check of promise 7 needs.

mod admin;
mod clock_errors;
mod damage;
mod environment;
mod event_queue;
mod faults;
mod follower;
mod leader;
mod machine;
mod releases;
mod reported_watermarks;
mod setup;
mod spare_machines;
mod state;
mod transport;
mod unproven_replicas;

pub use clock_errors::ClockExcuse;
pub use damage::BadBlock;
pub use environment::{NetworkConditions, SavedShards};
pub use setup::{Latencies, Proofs, Setup};
pub use spare_machines::HungMachine;
pub use state::World;
