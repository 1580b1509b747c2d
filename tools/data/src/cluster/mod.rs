//! Reads a cluster's shards, and writes rows to it in bulk.

mod conditions;
mod loader;
mod shards;

pub use conditions::ConditionArgs;
pub use loader::{InFlightArgs, Loader, Overwrite};
pub use shards::{Cluster, LateWrite, Page, ReadView, Scan, ScannedList, Shard};
