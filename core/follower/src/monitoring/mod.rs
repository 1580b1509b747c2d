//! What a follower reports to its operator: counters for the metrics, and the status of its shards.

mod activity;
mod status;

pub use activity::{Activity, HedgeCounts};
pub use status::Status;
