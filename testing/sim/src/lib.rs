//! The simulator: a whole cluster of the production logic, on one thread, in virtual time, from a seed.
//!
//! - [`world`]: machines, disks, clocks and the network, and the faults that strike them.
//! - [`history`]: the one true history, which a naive model works out from the committed logs.
//! - [`clients`]: connections that speak RESP, and hold every reply against that history.
//! - [`Cluster`] joins those three, and can be driven by hand, as the stories in `tests/` do.
//! - `scenario` drives it at random: a shape, a workload, and faults, each followed by a recovery.

pub mod clients;
pub mod history;
pub mod world;

mod cli;
mod cluster;
mod planted_defect;
mod random;
mod recovery;
mod scenario;
mod time;
mod violation;

pub use cli::{Args, run};
pub use cluster::{Cluster, HealthProblem};
pub use scenario::{Operator, Totals, add_node, simulate, simulate_damage};
pub use time::{MS, Micros, SECOND};
pub use violation::{Checked, Promise, Violation};
