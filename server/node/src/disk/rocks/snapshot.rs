//! A snapshot of the store. A snapshot keeps its own instance open, so it goes on working after a repair.

use std::ops::Range;
use std::sync::{Arc, Weak};

use bytes::Bytes;
use liana_store::engine::{DiskError, RawKey, Read, Result, Space, Visit};
use rocksdb::Snapshot;

use super::RocksEngine;
use super::database::view::{ReadAttempt, StoreView, Walk, read_options};

self_cell::self_cell!(
    struct SnapshotWithView {
        owner: Arc<StoreView>,
        #[covariant]
        dependent: Snapshot,
    }
);

pub struct RocksSnapshot {
    inner: SnapshotWithView,
    engine: Weak<RocksEngine>,
}

impl RocksSnapshot {
    pub fn new(view: Arc<StoreView>, engine: Weak<RocksEngine>) -> RocksSnapshot {
        RocksSnapshot { inner: SnapshotWithView::new(view, |view| view.instance.db.snapshot()), engine }
    }

    fn snapshot(&self) -> Option<&Snapshot<'_>> {
        Some(self.inner.borrow_dependent())
    }

    /// Even a page of the newest changes seeks in every table of the feed, one after another, and always to the same blocks.
    /// The rest of a page is not cached, or a backlog would evict the graph's blocks.
    fn cache_start_of_page(&self, range: Range<&[u8]>) -> Result<()> {
        let options = || {
            let mut options = read_options(self.snapshot());
            options.fill_cache(true);
            options
        };
        self.read(|view| view.scan(options, Space::Feed, range, &mut |_, _| false))
    }

    fn walk(&self, space: Space, range: Range<&[u8]>, walk: Walk, visit: Visit) -> Result<bool> {
        self.read(|view| view.walk(|| read_options(self.snapshot()), space, range, walk, visit))
    }

    /// Runs a read. A snapshot cannot move to a repaired instance, so a read that meets damage fails. Before it fails
    /// it has the engine repair the table, so that the caller finds the lost range among the unreadable ranges.
    fn read<T>(&self, read: impl FnOnce(&StoreView) -> ReadAttempt<T>) -> Result<T> {
        let view = self.inner.borrow_owner();
        let attempt = read(view);
        if let Err(DiskError::Damaged(message)) = &attempt
            && let Some(engine) = self.engine.upgrade()
        {
            liana_table_io::waiting(|| engine.repair(&view.instance, message))?;
        }
        attempt?
    }
}

impl Read for RocksSnapshot {
    fn get(&self, space: Space, key: &[u8]) -> Result<Option<Bytes>> {
        self.read(|view| view.get(self.snapshot(), space, key))
    }

    fn get_many(&self, space: Space, keys: &[RawKey]) -> Result<Vec<Option<Bytes>>> {
        self.get_many_within(space, keys, usize::MAX)
    }

    fn get_many_within(&self, space: Space, keys: &[RawKey], max_bytes: usize) -> Result<Vec<Option<Bytes>>> {
        self.read(|view| view.get_many(self.snapshot(), space, keys, max_bytes))
    }

    fn scan(&self, space: Space, range: Range<&[u8]>, visit: Visit) -> Result<()> {
        if space == Space::Feed {
            self.cache_start_of_page(range.clone())?;
        }
        self.read(|view| view.scan(|| read_options(self.snapshot()), space, range, visit))
    }

    fn scan_back(&self, space: Space, range: Range<&[u8]>, visit: Visit) -> Result<()> {
        self.walk(space, range, Walk { is_reversed: true, is_brief: false }, visit).map(drop)
    }

    fn scan_briefly(
        &self,
        space: Space,
        range: Range<&[u8]>,
        is_reversed: bool,
        visit: Visit,
    ) -> Result<bool> {
        let walk = Walk { is_reversed, is_brief: true };
        if is_reversed || space != Space::Graph {
            return self.walk(space, range, walk, visit);
        }
        match self.inner.borrow_owner().scan_with_getter(self.inner.borrow_dependent(), range.clone(), visit)
        {
            Some(start) => self.walk(space, &start[..]..range.end, walk, visit),
            None => Ok(true),
        }
    }
}
