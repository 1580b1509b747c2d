//! What a node keeps on disk.

mod folder;
mod readers;
mod rocks;
mod scratch;
mod scribe;
mod synced;

pub use folder::DataFolder;
pub use readers::reader_threads;
pub use rocks::{Rocks, Scrub};
pub use scribe::Scribe;
