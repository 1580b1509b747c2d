//! The key-value engine under all of a node's shards, and how the shards are laid out in it.

mod draft;
mod engine;
pub(crate) mod keys;
mod memory;
mod readable;
mod table;

pub(crate) use draft::{Draft, decode};
pub use engine::{Batch, DiskError, Engine, Read, Result, Space, StoreDamage, Visit};
pub use keys::{Area, RawKey, inventory as keys_of_inventory, replica as keys_of_replica};
pub use memory::MemoryEngine;
pub(crate) use readable::{ReadableRows, overlap};
pub use table::{Table, TableFile, TableWriter};
