//! Many sorted rows of a state machine, prepared away from the store's thread and then given to the engine at once.
//!
//! Rows that go through batches are logged, buffered, flushed and compacted, and they hold up the node's other writes.
//! An engine can instead write them straight to a file of its own format, and later *ingest* that file. Preparing a
//! table changes nothing in the engine, so a table that is no longer wanted is simply dropped.

use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;

use super::batch::{Batch, Space};
use super::error::Result;
use super::keys::RawKey;

/// Sorted rows that are ready for [`Engine::ingest`](super::Engine::ingest).
pub enum Table {
    /// The rows as a batch, if they are too few to be worth a file, or if the engine has no files.
    Rows(Arc<Batch>),
    /// The rows in a file of the engine's own format.
    File(Arc<dyn TableFile>),
}

/// A finished table file that is not yet part of the engine.
pub trait TableFile: Send + Sync {
    /// A range that covers all of the file's rows.
    fn keys(&self) -> Range<RawKey>;

    /// Adds the rows to the engine whose writer made the file. Only an engine calls this, to keep its writes in order.
    fn ingest(&self) -> Result<()>;
}

/// Builds one [`Table`] of rows, which must all belong to [one space](Space::of_state_key).
pub trait TableWriter: Send {
    /// Adds a row. The keys must come in ascending order.
    fn put(&mut self, key: RawKey, value: Bytes) -> Result<()>;

    /// Completes the table, without adding it to the engine.
    fn finish(self: Box<Self>) -> Result<Table>;
}

impl TableWriter for Batch {
    fn put(&mut self, key: RawKey, value: Bytes) -> Result<()> {
        self.values.insert((Space::of_state_key(&key), key), Some(value));
        Ok(())
    }

    fn finish(self: Box<Self>) -> Result<Table> {
        Ok(Table::Rows(Arc::from(self)))
    }
}
