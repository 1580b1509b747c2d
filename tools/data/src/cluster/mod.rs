//! The cluster, as these commands use it.

mod connect;
mod loader;
mod shards;

pub use connect::Connect;
pub use loader::{InFlight, Loader};
pub use shards::{Cluster, List, Page, Pin, Shard};
