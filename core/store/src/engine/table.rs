//! Many sorted rows of the graph, prepared away from the store's thread and then given to the engine at once.
//!
//! Rows that go through batches are logged, buffered, flushed and compacted, and they hold up the node's other writes. An
//! engine can instead write them straight to a file of its own format, and later *ingest* that file. Preparing a table
//! changes nothing in the engine, so a table that is no longer wanted is simply dropped.

use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;

use super::batch::{Batch, Space};
use super::error::Result;
use super::keys::RawKey;

pub enum Table {
    /// Too few rows to be worth a file, or those of an engine that has no files.
    Rows(Arc<Batch>),
    File(Arc<dyn TableFile>),
}

pub trait TableFile: Send + Sync {
    /// Covers all of its rows.
    fn keys(&self) -> Range<RawKey>;

    /// Adds the rows to the engine whose writer made the file. Only an engine calls this, to keep its writes in order.
    fn ingest(&self) -> Result<()>;
}

pub trait TableWriter: Send {
    /// Keys must come in ascending order.
    fn put(&mut self, key: RawKey, value: Bytes) -> Result<()>;

    fn finish(self: Box<Self>) -> Result<Table>;
}

impl TableWriter for Batch {
    fn put(&mut self, key: RawKey, value: Bytes) -> Result<()> {
        self.values.insert((Space::Graph, key), Some(value));
        Ok(())
    }

    fn finish(self: Box<Self>) -> Result<Table> {
        Ok(Table::Rows(Arc::from(self)))
    }
}
