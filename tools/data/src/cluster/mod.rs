//! The cluster, as these commands use it.

mod loader;
mod shards;

pub use loader::{InFlight, Loader};
pub use shards::{Cluster, List, Page, Pin, Shard};
