//! Reads the graph from a view of the engine, on any thread, while the store goes on writing.
//!
//! [`items`] serves cache misses, and [`scan`] serves backups and checks. [`crate::state::lists`] explains the rows of
//! a list.

mod items;
mod scan;

pub use self::items::{Reader, StoredItem};
pub use self::scan::ShardView;
