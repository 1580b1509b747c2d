//! What a node keeps on disk.

mod folder;
mod rocks;
mod scribe;

pub use folder::DataFolder;
pub use rocks::Rocks;
pub use scribe::Scribe;
