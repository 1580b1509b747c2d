//! Reads a cluster's shards, and writes rows to it in bulk.

mod loader;
mod shards;

pub use loader::{InFlightArgs, Loader};
pub use shards::{Cluster, Page, ReadView, ScannedList, Shard};
