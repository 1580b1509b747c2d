//! What a node keeps on disk.

mod folder;
mod rocks;
mod scribe;
mod tuning;

pub use folder::DataFolder;
pub use rocks::Rocks;
pub use scribe::Scribe;
