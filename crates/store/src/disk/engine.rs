//! What the store needs of an engine.

use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use liana_graph::Map;

use super::keys::{Area, RawKey};
use super::table::{Table, TableWriter};

#[derive(Clone, Debug, thiserror::Error)]
pub enum DiskError {
    /// The disk refused an operation. The store must be dropped, because its memory is ahead of its disk.
    #[error("the disk failed: {0}")]
    Failed(String),
    /// A read met rows that fail their checksum or are missing. Only the shard that owns them is affected.
    #[error("the data on disk is damaged: {0}")]
    Damaged(String),
    /// Data that passed its checksum makes no sense to this program. Every replica would meet the same error,
    /// so the node must stop and change nothing.
    #[error("the data on disk cannot be understood: {0}")]
    Invalid(String),
}

/// Damage that an engine finds while it opens, and cannot narrow down to a range of keys.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum StoreDamage {
    /// Batches that were synced are missing. What remains is exactly the state after an earlier batch.
    RolledBack = 1,
    /// The rows were salvaged, so any of them may be stale or missing.
    Salvaged = 2,
}

impl StoreDamage {
    /// The row by which an engine reports the damage. The engine must make this row durable before it discards
    /// its own evidence. The store deletes the row in the batch that marks the last of the replicas.
    pub fn row(self) -> (Space, RawKey) {
        (Space::Log, super::keys::store_damage(self as u8))
    }
}

pub type Result<T> = std::result::Result<T, DiskError>;

/// The log is written once and soon deleted, and the graph is read for ever, so they are kept apart.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Space {
    Graph,
    Log,
}

impl Space {
    /// How many bytes of a key say which shard and which table it belongs to.
    pub fn table_prefix(self) -> usize {
        match self {
            Space::Graph => Area::PREFIX + 1,
            Space::Log => Area::PREFIX,
        }
    }
}

/// Sees a key and its value, and returns whether to go on.
pub type Visit<'a> = &'a mut dyn FnMut(&[u8], &[u8]) -> bool;

pub trait Read: Send + Sync {
    fn get(&self, space: Space, key: &[u8]) -> Result<Option<Bytes>>;

    /// An engine may do this for less than the gets would cost one at a time.
    fn get_many(&self, space: Space, keys: &[RawKey]) -> Result<Vec<Option<Bytes>>> {
        keys.iter().map(|key| self.get(space, key)).collect()
    }

    /// Visits keys in ascending order.
    fn scan(&self, space: Space, range: Range<&[u8]>, visit: Visit) -> Result<()>;
}

/// Syncing is missing here on purpose: the store asks for it, and carries on while it is done.
pub trait Engine: Read {
    /// Makes the batch visible at once. A crash may lose the batches since the last sync, but only
    /// whole ones, and never an earlier one without the later ones.
    fn write(&self, batch: Arc<Batch>) -> Result<()>;

    /// Writes the batch only if that needs no waiting, and returns whether it did.
    fn try_write(&self, batch: &Arc<Batch>) -> Result<bool> {
        self.write(batch.clone()).map(|()| true)
    }

    /// The writer may be used on any thread.
    fn table_writer(&self) -> Box<dyn TableWriter> {
        Box::new(Batch::default())
    }

    /// Has the same effect as a batch that sets the table's rows.
    fn ingest(&self, table: Table) -> Result<()> {
        match table {
            Table::Rows(batch) => self.write(batch),
            Table::File(file) => file.ingest(),
        }
    }

    /// A view that later writes do not change.
    fn snapshot(&self) -> Arc<dyn Read>;

    /// The ranges of keys that are known to be unreadable. The store asks on every tick, so this must be cheap.
    ///
    /// A read of a damaged row fails with [`DiskError::Damaged`], and by then its range is listed here. The row
    /// never reads as absent or as an older value, even after a restart. Rows outside these ranges can be read,
    /// and writes go on working. A batch that clears a range makes that range readable again.
    fn unreadable(&self) -> Vec<(Space, Range<RawKey>)> {
        Vec::new()
    }
}

#[derive(Clone, Debug, Default)]
pub struct Batch {
    /// Deleted first.
    pub cleared: Vec<(Space, Range<RawKey>)>,
    /// `None` deletes the key.
    pub values: Map<(Space, RawKey), Option<Bytes>>,
}

impl Batch {
    pub fn is_empty(&self) -> bool {
        self.cleared.is_empty() && self.values.is_empty()
    }

    /// What the batch makes of the key, if it touches it.
    pub fn find(&self, key: &(Space, RawKey)) -> Option<Option<Bytes>> {
        let is_cleared =
            || self.cleared.iter().any(|(space, range)| *space == key.0 && range.contains(&key.1));
        self.values.get(key).cloned().or_else(|| is_cleared().then_some(None))
    }
}
