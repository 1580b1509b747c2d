//! The health of a cluster, as `liana status` and the console show it. This crate does no I/O.
//!
//! Each node makes a [`Report`] about itself. Whoever wants to know collects the reports over HTTP, and
//! [`Status::new`] combines them into figures for each node and region, a state for each shard, and a short list of
//! problems in words. No node keeps this picture, so there is nothing to go stale or to fail over.
//!
//! A shard's state is worked out from what the leaders say that they hold, and never from a cluster file.
//!
//! [`admin`] holds what `liana bootstrap` and `liana recover` exchange with a node.

pub mod admin;

mod controller;
mod figures;
mod growth;
mod hot;
mod key_warnings;
mod keys;
mod lag;
mod latencies;
mod problems;
mod report;
mod restarts;
mod shards;
mod status;
mod traffic;
mod upgrade;
mod voters;
mod waits;

pub use controller::{AwayLeader, Busiest, ControllerReport, Decision, Outlook};
pub use figures::Figures;
pub use hot::{HotItem, ReadSamples};
pub use keys::KeysReport;
pub use lag::LagMeter;
pub use latencies::Latencies;
pub use problems::{explain_loss, line as problem_line, name_shards};
pub use report::{
    Condition, ConfigRecordReport, DamageReport, ElectionReport, FollowerReport, Member, PurgeReport,
    ReplicaReport, Report,
};
pub use restarts::reasons_not_to_stop;
pub use shards::{ShardState, ShardStatus};
pub use status::{NodeStatus, RegionStatus, Status};
pub use traffic::{Totals, Traffic};
pub use upgrade::{Release, UpgradeStatus};
pub use voters::lost_without;
pub use waits::{ByReadStage, LATE_AFTER, Stage, Waits};

#[cfg(test)]
mod tests;
