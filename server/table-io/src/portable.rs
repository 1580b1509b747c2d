//! The same interface for systems other than Linux, where RocksDB does its own reads.

use std::io::{self, ErrorKind};
use std::ops::{Range, RangeInclusive};
use std::path::Path;

use rocksdb::{BottommostLevelCompaction, ColumnFamily, CompactOptions, DB, Env, Error, Options, Snapshot};

use crate::{Budget, Lookup, Scanned, VisitRow, VisitValue};

/// Leaves every get to RocksDB.
#[derive(Default)]
pub struct Getter {}

impl Getter {
    /// Does nothing.
    pub fn set_enabled(&self, _: bool) {}

    /// Returns 0, because no table has a summary.
    pub fn bytes(&self) -> usize {
        0
    }

    /// Visits no key.
    pub fn get_from_memory(&self, _: &DB, _: &ColumnFamily, _: &[impl AsRef<[u8]>], _: VisitValue) {}

    /// Visits no row.
    pub fn scan(
        &self,
        _: &DB,
        _: &ColumnFamily,
        _: &Snapshot,
        _: Range<&[u8]>,
        _: u64,
        _: VisitRow,
    ) -> Scanned {
        Scanned::Undecided
    }

    /// Decides no key.
    pub fn get_many(
        &self,
        _: &DB,
        _: &ColumnFamily,
        _: Option<&Snapshot>,
        keys: &[impl AsRef<[u8]>],
        _: usize,
    ) -> Vec<Lookup> {
        vec![Lookup::Undecided; keys.len()]
    }
}

/// Returns RocksDB's default environment.
pub fn environment() -> Result<Env, Error> {
    Env::new()
}

/// Returns the default options. A compaction that has run out of space may then block others until the next restart,
/// and a flush may block a stalled write.
pub fn options_for_full_disks() -> Result<Options, Error> {
    Ok(Options::default())
}

/// Returns the default options, under which a memtable is a skip list.
pub fn options_for_memtables() -> Result<Options, Error> {
    Ok(Options::default())
}

/// Keeps no gaps, so more ingested tables go to level 0.
#[derive(Default)]
pub struct Gaps {}

impl Gaps {
    /// Returns the options unchanged.
    pub fn add_to(&self, options: Options) -> Result<Options, Error> {
        Ok(options)
    }

    /// Does nothing.
    pub fn keep_after(&self, _key: &[u8]) {}
}

/// Changes nothing, and says so.
pub fn set_database_options(_family: &ColumnFamily, _options: &str) -> bool {
    false
}

/// Compacts these keys through all levels, which rewrites them more often, and reports no error.
pub fn compact_level(db: &DB, family: &ColumnFamily, _: i32, keys: RangeInclusive<&[u8]>, _: u64) -> bool {
    let mut options = CompactOptions::default();
    options.set_bottommost_level_compaction(BottommostLevelCompaction::Force);
    db.compact_range_cf_opt(family, Some(keys.start()), Some(keys.end()), &options);
    true
}

/// Changes nothing, and says so.
pub fn compact_oldest_tables(_family: &ColumnFamily, _max_bytes: u64) -> bool {
    false
}

/// Changes nothing, so the rows are rewritten at each level.
pub fn with_segments(options: Options, _min_bytes: u64) -> Result<Options, Error> {
    Ok(options)
}

/// Changes nothing, so every block is compressed.
pub fn without_futile_compression(options: Options) -> Result<Options, Error> {
    Ok(options)
}

/// Changes nothing, so all levels have the same kind of filter.
pub fn with_exact_upper_filters(options: Options) -> Result<Options, Error> {
    Ok(options)
}

/// Returns `get(0)` to `get(count - 1)`, running the gets one after another.
pub fn batched<T>(count: usize, get: impl FnMut(usize) -> T) -> Vec<T> {
    // There is no telling whether these gets will wait for the disk.
    crate::waiting(|| (0..count).map(get).collect())
}

/// Like [`batched`], but ends with the result that passes the budget.
pub fn batched_within<T>(count: usize, budget: Budget<T>, get: impl FnMut(usize) -> T) -> Vec<T> {
    crate::waiting(|| budget.get_in_turn(count, get))
}

/// Returns the results of `get_all`.
pub fn batched_together<T, E>(
    get_all: impl FnOnce() -> Vec<Result<T, E>>,
    _: impl FnMut(usize) -> Result<T, E>,
) -> Vec<Result<T, E>> {
    crate::waiting(get_all)
}

/// Does nothing, because reads always use the page cache here.
pub fn bypass_page_cache(_: bool) {}

/// Always fails, because only Linux has io_uring.
pub fn check_io_uring() -> io::Result<()> {
    Err(ErrorKind::Unsupported.into())
}

/// Always fails, because direct I/O is implemented only for Linux.
pub fn check_direct_io(_: &Path) -> io::Result<()> {
    Err(ErrorKind::Unsupported.into())
}
