//! Reads the graph from a view of the engine, on any thread, while the store goes on writing.
//!
//! [`items`] serves cache misses, [`scan`] serves backups and checks, [`type_scan`] serves clients' scans, [`feed`] serves `XREAD`, and [`purges`] finds
//! the links that a purge must delete. [`crate::lists`] explains the rows of a list.

mod expiry;
mod feed;
mod items;
mod known_rows;
mod purges;
mod scan;
mod type_scan;

pub use self::feed::FeedView;
pub use self::items::{Patience, Reader, StoredItem, states_from_memory};
pub use self::known_rows::LinkLookup;
pub use self::scan::ShardView;
