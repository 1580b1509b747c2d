//! What the store needs of an engine.

use std::ops::Range;
use std::sync::{Arc, Mutex};

use bytes::Bytes;
use liana_model::format::Format;

use super::batch::{Batch, Space};
use super::error::Result;
use super::keys::RawKey;
use super::spill::{Spill, SpillFile};
use super::table::{Table, TableWriter};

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

/// A scan's callback. It is given a key and its value, and returns whether the scan should go on.
pub type Visit<'a> = &'a mut dyn FnMut(&[u8], &[u8]) -> bool;

/// A callback that is given a key's index, and its value if it has one. It returns whether more keys are wanted.
pub type VisitValue<'a> = &'a mut dyn FnMut(usize, Option<&[u8]>) -> bool;

/// The reads that an engine and its views have in common. They may block on the disk.
pub trait Read: Send + Sync {
    /// Returns `None` only if the key is absent. A row that cannot be read is an error.
    fn get(&self, space: Space, key: &[u8]) -> Result<Option<Bytes>>;

    /// Returns one value for each key. An engine may do this for less than the gets would cost one at a time.
    fn get_many(&self, space: Space, keys: &[RawKey]) -> Result<Vec<Option<Bytes>>> {
        keys.iter().map(|key| self.get(space, key)).collect()
    }

    /// Like [`Read::get_many`], but stops once the values take more than `max_bytes`. It then returns those of only the
    /// first keys, and always of one.
    fn get_many_within(&self, space: Space, keys: &[RawKey], max_bytes: usize) -> Result<Vec<Option<Bytes>>> {
        let (mut values, mut bytes) = (Vec::with_capacity(keys.len()), 0);
        while values.len() < keys.len() && bytes <= max_bytes {
            let value = self.get(space, &keys[values.len()])?;
            bytes += value.as_ref().map_or(0, Bytes::len);
            values.push(value);
        }
        Ok(values)
    }

    /// Visits keys in ascending order.
    fn scan(&self, space: Space, range: Range<&[u8]>, visit: Visit) -> Result<()>;

    /// Visits keys in descending order. It may fail if any part of the range is unreadable. This default reads the whole
    /// range, so the snapshots of an engine on a disk have their own.
    fn scan_back(&self, space: Space, range: Range<&[u8]>, visit: Visit) -> Result<()> {
        let mut rows = Vec::new();
        self.scan(space, range, &mut |key, value| {
            rows.push((RawKey::from_slice(key), value.to_vec()));
            true
        })?;
        rows.iter().rev().all(|(key, value)| visit(key, value));
        Ok(())
    }

    /// Like [`Read::scan`] or [`Read::scan_back`], but gives up, and returns false, where it would have to pass many deleted rows.
    fn scan_briefly(
        &self,
        space: Space,
        range: Range<&[u8]>,
        is_reversed: bool,
        visit: Visit,
    ) -> Result<bool> {
        if is_reversed { self.scan_back(space, range, visit) } else { self.scan(space, range, visit) }
            .map(|()| true)
    }
}

/// An ordered key-value store. It has no method to sync, on purpose: the store asks its caller for a sync, and carries
/// on while that is done.
pub trait Engine: Read {
    /// Makes the batch visible at once. A crash may lose the batches since the last sync, but only
    /// whole ones, and if it loses one, it loses all the later ones too.
    fn write(&self, batch: Arc<Batch>) -> Result<()>;

    /// Writes the batch only if that needs no waiting, and returns whether it did.
    fn try_write(&self, batch: &Arc<Batch>) -> Result<bool> {
        self.write(batch.clone()).map(|()| true)
    }

    /// Makes room for the values of a batch that is too large for memory.
    fn spill_file(&self) -> Result<Box<dyn SpillFile>> {
        Ok(Box::new(Vec::new()))
    }

    /// Like [`Engine::write`], for a batch of the graph alone, of whose values `spill` has some. It may block.
    fn write_spilled(&self, batch: Batch, spill: &Spill) -> Result<()> {
        self.write(Arc::new(spill.restore(batch)?))
    }

    /// Looks up keys of the graph without waiting for the disk. It visits each key at most once, in any order, and may leave
    /// out any of them. A key that it cannot read is among those, so it reports no errors.
    fn get_from_memory(&self, _keys: &[RawKey], _visit: VisitValue) {}

    /// Blocks until the batches so far no longer take memory of their own. That does not make the batches durable.
    fn catch_up(&self) -> Result<()> {
        Ok(())
    }

    /// Starts a [`Table`]. The writer may be used on any thread.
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

    /// Durably records that the disk may hold data of this format, unless it already records a newer one. The record
    /// must be readable without opening the engine. This call waits for the disk, but is needed only once for an upgrade.
    fn raise_format(&self, format: Format) -> Result<()>;

    /// Runs `read(0)` to `read(count - 1)`, and returns when all are done. An engine may run many at once, so that they wait
    /// for the disk together.
    fn read_concurrently(&self, count: usize, read: &(dyn Fn(usize) + Sync)) {
        (0..count).for_each(read);
    }

    /// Reads something from the disk itself, past every cache, and returns when that has succeeded or failed.
    fn probe_read(&self) {}

    /// A view that later writes do not change.
    fn snapshot(&self) -> Arc<dyn Read>;

    /// The ranges of keys that are known to be unreadable. The store asks on every tick, so this must be cheap.
    ///
    /// A read of a damaged row fails with [`Damaged`](super::DiskError::Damaged), and by then its range is listed here.
    /// The row never reads as absent or as an older value, even after a restart. Rows outside these ranges can be read,
    /// and writes go on working. A batch that clears a range makes that range readable again.
    fn unreadable(&self) -> Vec<(Space, Range<RawKey>)> {
        Vec::new()
    }

    /// Makes a range readable again, with whatever rows the engine still has there. Any of them may be stale, and others
    /// may be missing. This is ordered among the batches, and is as durable as they are.
    ///
    /// An engine that keeps only one version of each row has nothing left in an unreadable range.
    fn accept_loss(&self, space: Space, range: Range<RawKey>) -> Result<()> {
        self.write(Arc::new(Batch { cleared: vec![(space, range)], ..Batch::default() }))
    }
}

/// Returns what `read` gives for each item and its index, through [`Engine::read_concurrently`].
pub fn read_each<I: Sync, T: Send>(
    engine: &dyn Engine,
    items: &[I],
    read: impl Fn(usize, &I) -> T + Sync,
) -> Vec<T> {
    let results: Vec<_> = items.iter().map(|_| Mutex::new(None)).collect();
    engine.read_concurrently(items.len(), &|at| {
        *results[at].lock().expect("no holder panics") = Some(read(at, &items[at]))
    });
    results
        .into_iter()
        .map(|result| result.into_inner().ok().flatten().expect("every read has run"))
        .collect()
}
