//! What a node keeps on disk.

mod folder;
mod identity;
mod reader_pool;
mod readers;
mod rocks;
mod scratch;
mod synced;
mod write_queue;

pub use folder::DataFolder;
pub use reader_pool::{ReaderPool, Volunteers};
pub use readers::reader_threads;
pub use rocks::{Rocks, Scrub};
pub use write_queue::WriteQueue;
