//! The key-value engine under all of a node's shards, and how the shards are laid out in it.

mod batch;
mod draft;
mod error;
pub(crate) mod keys;
mod memory;
mod readable;
mod table;
mod traits;

pub use batch::{Batch, Space};
pub(crate) use draft::{Draft, decode};
pub use error::{DiskError, Result};
pub(crate) use keys::overlap;
pub use keys::{CopyPrefix, RawKey, inventory as keys_of_inventory, replica as keys_of_replica};
pub use memory::MemoryEngine;
pub(crate) use readable::ReadableRows;
pub use table::{Table, TableFile, TableWriter};
pub use traits::{Engine, Read, StoreDamage, Visit};
