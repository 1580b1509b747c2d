//! A snapshot of the store. It keeps its instance open, so a repair does not disturb it.

use std::ops::Range;
use std::sync::{Arc, Weak};

use bytes::Bytes;
use liana_store::engine::{DiskError, RawKey, Read, Result, Space, Visit};
use rocksdb::{ReadOptions, Snapshot};

use super::Rocks;
use super::view::{Attempt, View, seldom_keeping};

self_cell::self_cell!(
    struct Pinned {
        owner: Arc<View>,
        #[covariant]
        dependent: Snapshot,
    }
);

pub struct RocksSnapshot {
    pinned: Pinned,
    engine: Weak<Rocks>,
}

impl RocksSnapshot {
    pub fn new(view: Arc<View>, engine: Weak<Rocks>) -> RocksSnapshot {
        RocksSnapshot { pinned: Pinned::new(view, |view| view.instance.db.snapshot()), engine }
    }

    fn options(&self) -> ReadOptions {
        let mut options = ReadOptions::default();
        options.set_snapshot(self.pinned.borrow_dependent());
        options
    }

    /// The snapshot cannot move to the repaired instance, so a read that meets damage fails. But it first has
    /// the engine repair the table, so that the caller finds the range listed.
    fn read<T>(&self, read: impl FnOnce(&View) -> Attempt<T>) -> Result<T> {
        let view = self.pinned.borrow_owner();
        let attempt = read(view);
        if let Err(DiskError::Damaged(complaint)) = &attempt
            && let Some(engine) = self.engine.upgrade()
        {
            liana_table_io::waiting(|| engine.repair(&view.instance, complaint))?;
        }
        attempt?
    }
}

impl Read for RocksSnapshot {
    fn get(&self, space: Space, key: &[u8]) -> Result<Option<Bytes>> {
        self.read(|view| view.get(self.options(), space, key))
    }

    fn get_many(&self, space: Space, keys: &[RawKey]) -> Result<Vec<Option<Bytes>>> {
        self.read(|view| view.get_many(self.options(), space, keys))
    }

    fn scan(&self, space: Space, range: Range<&[u8]>, visit: Visit) -> Result<()> {
        self.read(|view| view.scan(|| seldom_keeping(self.options()), space, range, visit))
    }
}
