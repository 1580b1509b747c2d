//! Reads a cluster's shards, and writes rows to it in bulk.

mod loader;
mod shards;

pub use loader::{InFlightArgs, Loader, Overwrite};
pub use shards::{Cluster, Page, ReadView, Scan, ScannedList, Shard};
