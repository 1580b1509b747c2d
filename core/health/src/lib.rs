//! How a cluster is doing, free of I/O. Each node makes a [`Report`] of itself, and a [`Status`] puts them
//! together. The console and `liana status` show the same one.
//!
//! Placement is taken from what the leaders say that they hold, never from a file.

pub mod admin;

mod figures;
mod hot;
mod latencies;
mod problems;
mod report;
mod shards;
mod status;
mod traffic;

pub use figures::Figures;
pub use hot::{HotItem, ReadSamples};
pub use latencies::Latencies;
pub use problems::{explain_loss, name_shards};
pub use report::{Condition, DamageReport, FollowerReport, Member, ReplicaReport, Report};
pub use shards::{ShardState, ShardStatus};
pub use status::{NodeStatus, RegionStatus, Status};
pub use traffic::{Totals, Traffic};

#[cfg(test)]
mod tests;
