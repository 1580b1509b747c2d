//! Reads a cluster's shards, and writes rows to it in bulk.

mod conditions;
mod keep_open;
mod key_registry;
mod loader;
mod shards;

pub use conditions::ConditionArgs;
pub use key_registry::{Collisions, KeyRegistry};
pub use loader::{Effect, InFlightArgs, Loader, Overwrite};
pub use shards::{Cluster, LateWrite, Page, ReadView, Scan, ScannedList, Shard};
