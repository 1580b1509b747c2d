//! Reads the graph from a view of the engine, on any thread, while the store goes on writing.
//!
//! [`items`] serves cache misses, [`scan`] serves backups and checks, and [`feed`] serves `XREAD`.
//! [`crate::state::lists`] explains the rows of a list.

mod feed;
mod items;
mod scan;

pub use self::feed::FeedView;
pub use self::items::{Reader, StoredItem};
pub use self::scan::ShardView;
