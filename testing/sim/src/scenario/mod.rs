//! What a seed stands for: a cluster's shape, its traffic, and the trials that it is put through.

mod commands;
mod damage;
mod disk_rollbacks;
mod failover;
mod faults;
mod operator;
mod partition_after_faults;
mod random_faults;
mod reconfiguration;
mod run;
mod setup;
mod state;
mod totals;
mod traffic;

pub use damage::simulate_damage;
pub use operator::{Operator, add_node};
pub use run::simulate;
pub use totals::Totals;
