//! RocksDB's `CompactFiles`, which the `rocksdb` crate does not wrap.
#![allow(unsafe_code)]

use std::ffi::CString;
use std::ptr::{null, null_mut};

use librocksdb_sys as ffi;
use rocksdb::{AsRawPtr, DB};

/// Merges these tables of the default column family into one table at level 0, on this thread. Returns false if RocksDB
/// declined, as it does while it is compacting them itself, or failed. Damage that it meets fails the next write.
pub fn merge_within_level_0<'a>(db: &DB, tables: impl Iterator<Item = &'a str>) -> bool {
    let names: Vec<_> = tables.map(|name| CString::new(name).expect("a table's name has no NUL")).collect();
    let pointers: Vec<_> = names.iter().map(|name| name.as_ptr()).collect();
    let mut error = null_mut();
    let (names, count) = (pointers.as_ptr(), pointers.len());
    // SAFETY: the database and the names outlive the call, the options and the three outputs may be null, and the error
    // is freed once.
    unsafe {
        let db = db.as_raw_ptr();
        ffi::rocksdb_compact_files(
            db,
            null(),
            names,
            count,
            0,
            -1,
            null_mut(),
            null_mut(),
            null_mut(),
            &mut error,
        );
        ffi::rocksdb_free(error.cast());
    }
    error.is_null()
}
