//! The ordered key-value engine under all of a node's shards, and how the shards are laid out in it.
//!
//! The store needs little of an [`Engine`]: atomic [`Batch`]es, range scans, unchanging views, and an honest report of
//! what it cannot read. The server implements that with RocksDB, and the simulator uses [`MemoryEngine`]. Syncing is
//! left to the store's caller, so that no call here has to wait for it.

#![expect(missing_docs, reason = "only the store uses this crate, and many names say all")]

mod batch;
mod error;
pub mod keys;
mod memory;
mod readable;
pub mod row_versions;
mod spill;
mod table;
mod traits;
mod write_batch;

pub use batch::{Batch, Space};
pub use error::{DiskError, Result};
pub use keys::overlap;
pub use keys::{CopyPrefix, RawKey, inventory as keys_of_inventory, replica as keys_of_replica};
pub use memory::MemoryEngine;
pub use readable::ReadableRows;
pub use spill::{Spill, SpillFile};
pub use table::{Table, TableFile, TableWriter};
pub use traits::read_each;
pub use traits::{Engine, Read, StoreDamage, Visit, VisitValue};
pub use write_batch::{WriteBatch, decode};
