//! A deterministic simulator, in the manner of FoundationDB's and TigerBeetle's. It runs a whole cluster of
//! the production logic on one thread, in virtual time, injects faults, and checks every promise of
//! `docs/reference/promises.md` at every step.
//!
//! The crates in `core/` do no I/O and read no clock, so the simulator can supply the network, the disks and
//! the time. Every random choice comes from one seed. A run that fails can therefore be replayed exactly,
//! with `liana-sim --trace --seeds SEED`.
//!
//! ```text
//!   scenario (a seed)  or  story (a test)
//!       | commands                 | faults
//!       v                          v
//!   +---------+     RESP      +-------------------------------+
//!   | clients | <-----------> | world: followers and leaders, |
//!   +---------+               | with disks, clocks, a network |
//!       | check each reply    +-------------------------------+
//!       v                          | each entry that a replica applies
//!   +------------------------------v--+
//!   | history: a reference model with |
//!   | every state of every item       |
//!   +---------------------------------+
//! ```
//!
//! - The [`world`] runs the nodes. It takes the next event from a queue, moves the clock to that event, and
//!   lets one node run one iteration of its event loop.
//! - After a leader's iteration, the [`history`] module looks at the leader's replicas. The first replica to
//!   apply a log entry defines the *true history* at that index, and every other replica must agree. A simple
//!   reference model executes the entry, and keeps every state that each item has had.
//! - After a follower's iteration, the [`clients`] parse the follower's replies. A read must show exactly one
//!   of the model's states, and that state must be as recent as the promises demand.
//!
//! A [`Cluster`] joins those three parts. The stories in `tests/stories` drive a cluster through fixed
//! sequences of events. [`simulate`] and [`simulate_damage`] draw a cluster, its traffic and its faults from
//! a seed instead. Any broken promise ends the run with a [`Violation`].
//!
//! A checker that cannot fail proves nothing, so `make planted-defects` turns on each bug of
//! `planted-defects.txt` in turn, and demands that a story or a seed catches it.
//!
//! **The order of random draws is part of a seed's meaning.** Adding or moving one draw gives every seed a
//! different run, and the seeds that once found bugs then no longer cover them. Give a new feature a random number
//! generator of its own.

pub mod clients;
pub mod history;
pub mod world;

mod cli;
mod cluster;
mod planted_defect;
mod random;
mod recovery;
mod scenario;
mod set_aside;
mod shrinking;
mod time;
mod violation;

pub use cli::{Args, run};
pub use cluster::{Cluster, HealthProblem};
pub use random::Random;
pub use scenario::{
    Loader, Operator, Round, Stage, Totals, add_node, simulate, simulate_damage, simulate_fleet,
    simulate_isolation,
};
pub use time::{EPOCH, MS, Micros, SECOND, YEAR};
pub use violation::{Checked, Promise, Violation};
