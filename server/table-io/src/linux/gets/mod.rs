//! Gets rows from RocksDB's memtables and tables, at a fraction of the cost of RocksDB's own get.
//!
//! RocksDB still writes, compacts and lists the tables. For each one, a [`Getter`] keeps a compact [summary] in memory,
//! from which it knows the one block to read. Nothing is stored for this, so it cannot disagree with the tables.
//!
//! One rule covers everything unusual: **what the getter cannot decide, it leaves to RocksDB**. That includes a failed
//! read, a bad checksum, a patched block, a very large row, and a table whose summary is not loaded yet. So the getter
//! never reports an error, and damage is found and named by RocksDB alone.

mod block;
mod block_index;
mod candidates;
mod filter;
mod levels;
mod prefetch;
mod scan;
mod search;
mod sort_key;
mod summary;
mod super_version;
mod table_rows;
#[cfg(test)]
mod tests;
mod tombstones;

use std::ops::Range;
use std::sync::{Arc, Mutex, MutexGuard};

use bytes::Bytes;
use rocksdb::{ColumnFamily, DB, Snapshot};

use self::levels::{Levels, LiveTable};
use self::scan::Scan;
use self::search::{Answers, Disk, Search};
use self::summary::Summary;
use self::super_version::SuperVersion;
use super::table::bypasses_page_cache;
use crate::{Lookup, Scanned, VisitRow, VisitValue};

/// With more keys than this, what one step of a search has fetched would leave the processor's cache before the next step.
const KEYS_PER_SEARCH: usize = 256;

/// Gets the rows of one column family of one open database. It is disabled at first.
#[derive(Default)]
pub struct Getter {
    /// The newest version that a get has seen, or `None` while the getter is disabled.
    levels: Mutex<Option<Arc<Levels>>>,
}

impl Getter {
    /// A disabled getter holds no memory, and decides nothing.
    pub fn set_enabled(&self, is_enabled: bool) {
        let mut levels = self.lock();
        *levels = is_enabled.then(|| levels.take().unwrap_or_default());
    }

    /// Returns the memory that the loaded summaries take.
    pub fn bytes(&self) -> usize {
        let levels = self.lock().clone().unwrap_or_default();
        levels.tables().filter_map(LiveTable::summary).map(Summary::bytes).sum()
    }

    /// Looks up each key in a snapshot, or else in the present. Once the values take more than `max_bytes`, no more of
    /// them are fetched.
    pub fn get_many(
        &self,
        db: &DB,
        family: &ColumnFamily,
        snapshot: Option<&Snapshot>,
        keys: &[impl AsRef<[u8]>],
        max_bytes: usize,
    ) -> Vec<Lookup> {
        let (mut lookups, mut bytes) = (vec![Lookup::Undecided; keys.len()], 0);
        self.search(db, family, snapshot, keys, Disk::Read, &mut |at, value| {
            lookups[at] = value.map_or(Lookup::Absent, |value| Lookup::Found(Bytes::copy_from_slice(value)));
            bytes += value.map_or(0, <[u8]>::len);
            bytes <= max_bytes
        });
        lookups
    }

    /// Visits those keys that the memtables and the page cache decide in the present, in any order. It gives up on the
    /// tables at the first block that is not in memory.
    pub fn get_from_memory(
        &self,
        db: &DB,
        family: &ColumnFamily,
        keys: &[impl AsRef<[u8]>],
        visit: VisitValue,
    ) {
        if !bypasses_page_cache() {
            self.search(db, family, None, keys, Disk::Avoid, visit);
        }
    }

    /// Visits a snapshot's rows in order, for as long as it can decide them. It suits short scans, and gives up after more
    /// than `max_skipped` deleted or hidden rows in a row.
    pub fn scan(
        &self,
        db: &DB,
        family: &ColumnFamily,
        snapshot: &Snapshot,
        range: Range<&[u8]>,
        max_skipped: u64,
        visit: VisitRow,
    ) -> Scanned {
        let version = SuperVersion::acquire(family);
        let Some(levels) = self.levels_of(&version, db) else { return Scanned::Undecided };
        let scan = Scan::begin(&version, &levels, snapshot.sequence_number(), range);
        scan.and_then(|scan| scan.run(max_skipped, visit)).unwrap_or(Scanned::Undecided)
    }

    fn search(
        &self,
        db: &DB,
        family: &ColumnFamily,
        snapshot: Option<&Snapshot>,
        keys: &[impl AsRef<[u8]>],
        disk: Disk,
        visit: VisitValue,
    ) {
        let version = SuperVersion::acquire(family);
        let Some(levels) = self.levels_of(&version, db) else { return };
        // The present is read after the version. Otherwise a compaction in between could drop the rows of that moment.
        let snapshot = snapshot.map_or_else(|| db.latest_sequence_number(), Snapshot::sequence_number);
        let mut answers = Answers::new(visit);
        for (first, keys) in (0..).step_by(KEYS_PER_SEARCH).zip(keys.chunks(KEYS_PER_SEARCH)) {
            let mut search = Search::new(&levels, snapshot, disk, keys.len());
            keys.iter().for_each(|key| version.prefetch(key.as_ref()));
            for (at, key) in (first..).zip(keys.iter().map(AsRef::as_ref)) {
                if !answers.wants_more() {
                    return;
                }
                if !version.search_memtables(key, snapshot, &mut |value| answers.give(at, value)) {
                    search.add(at, key);
                }
            }
            search.run(&mut answers);
        }
    }

    fn levels_of(&self, version: &SuperVersion, db: &DB) -> Option<Arc<Levels>> {
        let mut newest = self.lock();
        let newest = newest.as_mut()?;
        if newest.version == Some(version.number) {
            return Some(newest.clone());
        }
        let levels = Arc::new(newest.changed_to(version, db.path()));
        if levels.version > newest.version {
            *newest = levels.clone();
        }
        Some(levels)
    }

    fn lock(&self) -> MutexGuard<'_, Option<Arc<Levels>>> {
        self.levels.lock().expect("no holder panics")
    }
}
