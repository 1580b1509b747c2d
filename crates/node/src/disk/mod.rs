//! What a node keeps on disk.

mod folder;
mod rocks;

pub use folder::DataFolder;
pub use rocks::Rocks;
