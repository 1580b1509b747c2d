//! The implementation for Linux. A read goes from RocksDB through `file_system.cc` and [`ffi`] to [`batch`], which
//! either reads the [`table`] at once or queues the read in this thread's [`ring`].

mod batch;
mod compression;
mod database_options;
#[cfg(test)]
mod failed_commits;
mod ffi;
mod filters;
mod gaps;
mod gets;
mod levels;
mod memtable;
mod open_tables;
mod queue_depth;
mod refusals;
mod ring;
mod segments;
mod table;
#[cfg(test)]
mod tests;

pub use batch::{batched, batched_together, batched_within};
pub use compression::without_futile_compression;
pub use database_options::set_database_options;
pub use ffi::{environment, options_for_full_disks};
pub use filters::with_exact_upper_filters;
pub use gaps::Gaps;
pub use gets::Getter;
pub use levels::{compact_level, compact_oldest_tables};
pub use memtable::options_for_memtables;
pub use ring::check_io_uring;
pub use segments::with_segments;
pub use table::{bypass_page_cache, check_direct_io};
