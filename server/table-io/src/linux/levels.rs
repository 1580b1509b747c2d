//! Compactions of one level.
//!
//! RocksDB's `CompactRange` is a poor tool for a compaction in slices. Each call flushes the memtable and merges all of level 0
//! again, however little room the disk has. It rewrites only the first run of old tables at the last level. And the bindings
//! drop its error.
#![allow(unsafe_code)]

use std::ops::RangeInclusive;

use librocksdb_sys::rocksdb_column_family_handle_t as RawFamily;
use rocksdb::{AsColumnFamilyRef, ColumnFamily, DB};

unsafe extern "C" {
    fn liana_compact_level(
        family: *mut RawFamily,
        level: i32,
        first: *const u8,
        first_length: usize,
        last: *const u8,
        last_length: usize,
        last_old_table: u64,
    ) -> bool;
    fn liana_compact_oldest_tables(family: *mut RawFamily, max_bytes: u64) -> bool;
}

/// Merges the tables of a level that overlap these keys, or all of level 0, into the next level. At the last level, it
/// rewrites the first run of those whose numbers are at most `last_old_table`. Returns whether it could.
pub fn compact_level(
    _: &DB,
    family: &ColumnFamily,
    level: i32,
    keys: RangeInclusive<&[u8]>,
    last_old_table: u64,
) -> bool {
    let (first, last) = keys.into_inner();
    let family = family.inner();
    // SAFETY: the borrow keeps the family and its database open, and the keys are only read during the call.
    unsafe {
        liana_compact_level(
            family,
            level,
            first.as_ptr(),
            first.len(),
            last.as_ptr(),
            last.len(),
            last_old_table,
        )
    }
}

/// Merges the oldest tables of level 0 into level 1: as many as take `max_bytes`, and at least one. Returns whether it could.
/// It waits for the compactions that have those tables, so RocksDB's own should be suspended.
pub fn compact_oldest_tables(family: &ColumnFamily, max_bytes: u64) -> bool {
    // SAFETY: the borrow keeps the family and its database open.
    unsafe { liana_compact_oldest_tables(family.inner(), max_bytes) }
}
