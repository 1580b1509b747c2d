//! The snapshots of a write queue, which must include the batches that the engine does not have yet.

use std::ops::Range;
use std::sync::{Arc, OnceLock};

use bytes::Bytes;
use liana_store::engine::{Batch, DiskError, RawKey, Read, Result, Space, Visit};

/// A snapshot that the write thread will take once it has written all earlier batches. Reads wait until then.
#[derive(Default)]
pub struct DeferredSnapshot(OnceLock<Result<Arc<dyn Read>>>);

/// A snapshot that answers gets at once, by laying the waiting batches over a snapshot of the engine. Scans wait for
/// the complete snapshot, and so do gets of keys that a waiting table may contain.
pub struct OverlaySnapshot {
    /// The batches that were waiting when the snapshot was requested, oldest first.
    pub waiting: Vec<Arc<Batch>>,
    /// The key range of each table that was waiting.
    pub ingesting: Vec<Range<RawKey>>,
    /// A snapshot of the engine, which has every earlier batch and perhaps some of the waiting batches.
    pub base: Arc<dyn Read>,
    pub complete: Arc<DeferredSnapshot>,
}

impl DeferredSnapshot {
    /// Supplies the snapshot, or the error that has stopped the queue.
    pub fn resolve(&self, snapshot: Result<Arc<dyn Read>>) {
        assert!(self.0.set(snapshot).is_ok(), "a deferred snapshot is resolved only once");
    }

    /// Blocks until the write thread has resolved the snapshot.
    pub fn wait(&self) -> Result<&dyn Read> {
        let snapshot = match self.0.get() {
            Some(snapshot) => snapshot,
            None => liana_table_io::waiting(|| self.0.wait()),
        };
        snapshot.as_deref().map_err(DiskError::clone)
    }
}

impl Read for DeferredSnapshot {
    fn get(&self, space: Space, key: &[u8]) -> Result<Option<Bytes>> {
        self.wait()?.get(space, key)
    }

    fn get_many(&self, space: Space, keys: &[RawKey]) -> Result<Vec<Option<Bytes>>> {
        self.wait()?.get_many(space, keys)
    }

    fn get_many_within(&self, space: Space, keys: &[RawKey], max_bytes: usize) -> Result<Vec<Option<Bytes>>> {
        self.wait()?.get_many_within(space, keys, max_bytes)
    }

    fn scan(&self, space: Space, range: Range<&[u8]>, visit: Visit) -> Result<()> {
        self.wait()?.scan(space, range, visit)
    }

    fn scan_back(&self, space: Space, range: Range<&[u8]>, visit: Visit) -> Result<()> {
        self.wait()?.scan_back(space, range, visit)
    }

    fn scan_briefly(
        &self,
        space: Space,
        range: Range<&[u8]>,
        is_reversed: bool,
        visit: Visit,
    ) -> Result<bool> {
        self.wait()?.scan_briefly(space, range, is_reversed, visit)
    }
}

impl OverlaySnapshot {
    fn must_wait_for(&self, space: Space, key: &[u8]) -> bool {
        self.ingesting.iter().any(|table| table_covers(table, space, key))
    }
}

impl Read for OverlaySnapshot {
    fn get(&self, space: Space, key: &[u8]) -> Result<Option<Bytes>> {
        if self.must_wait_for(space, key) {
            return self.complete.get(space, key);
        }
        find_in_batches(self.waiting.iter(), space, key).map_or_else(|| self.base.get(space, key), Ok)
    }

    fn get_many(&self, space: Space, keys: &[RawKey]) -> Result<Vec<Option<Bytes>>> {
        self.get_many_within(space, keys, usize::MAX)
    }

    fn get_many_within(&self, space: Space, keys: &[RawKey], max_bytes: usize) -> Result<Vec<Option<Bytes>>> {
        if keys.iter().any(|key| self.must_wait_for(space, key)) {
            return self.complete.get_many_within(space, keys, max_bytes);
        }
        let found: Vec<_> = keys.iter().map(|key| find_in_batches(self.waiting.iter(), space, key)).collect();
        let others = keys.iter().zip(&found).filter(|(_, found)| found.is_none());
        let others: Vec<_> = others.map(|(key, _)| key.clone()).collect();
        let mut read = self.base.get_many_within(space, &others, max_bytes)?.into_iter();
        Ok(found.into_iter().map_while(|found| found.or_else(|| read.next())).collect())
    }

    fn scan(&self, space: Space, range: Range<&[u8]>, visit: Visit) -> Result<()> {
        self.complete.scan(space, range, visit)
    }

    fn scan_back(&self, space: Space, range: Range<&[u8]>, visit: Visit) -> Result<()> {
        self.complete.scan_back(space, range, visit)
    }

    fn scan_briefly(
        &self,
        space: Space,
        range: Range<&[u8]>,
        is_reversed: bool,
        visit: Visit,
    ) -> Result<bool> {
        self.complete.scan_briefly(space, range, is_reversed, visit)
    }
}

/// Returns whether a table with this key range could contain the key. The Raft logs are never ingested as tables.
pub fn table_covers(table: &Range<RawKey>, space: Space, key: &[u8]) -> bool {
    space != Space::Log && (&table.start[..]..&table.end[..]).contains(&key)
}

/// Looks a key up in the newest batch that touches it. Returns `Some(None)` if that batch deletes the key, and `None`
/// if no batch touches it.
pub fn find_in_batches<'a>(
    batches: impl DoubleEndedIterator<Item = &'a Arc<Batch>>,
    space: Space,
    key: &[u8],
) -> Option<Option<Bytes>> {
    let mut batches = batches.rev().peekable();
    // Usually no batch is waiting, and then the key need not be copied.
    batches.peek()?;
    let key = (space, key.into());
    batches.find_map(|batch| batch.find(&key))
}
