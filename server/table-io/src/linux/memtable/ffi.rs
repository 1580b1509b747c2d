//! The boundary with `memtable.cc`. RocksDB keeps an inserted entry for as long as its index, and any other for the call.
#![allow(unsafe_code)]

use std::ops::Bound;
use std::sync::Once;

use rocksdb::{Error, Options};

use super::{Entry, Index};

unsafe extern "C" {
    safe fn liana_register_memtable();
}

/// Returns options for a column family whose memtables are indexed by B-trees. It must keep the default order of keys.
pub fn options_for_memtables() -> Result<Options, Error> {
    static REGISTERED: Once = Once::new();
    REGISTERED.call_once(|| liana_register_memtable());
    Options::default().get_options_from_string("memtable=LianaBTrees")
}

#[unsafe(no_mangle)]
extern "C" fn liana_index_new() -> Box<Index> {
    Box::new(Index::new())
}

#[unsafe(no_mangle)]
extern "C" fn liana_index_free(index: Box<Index>) {
    drop(index);
}

#[unsafe(no_mangle)]
unsafe extern "C" fn liana_index_insert(index: &Index, entry: *const u8) {
    // SAFETY: the entry outlives the index.
    index.insert(unsafe { Entry::new(entry) });
}

#[unsafe(no_mangle)]
extern "C" fn liana_index_bytes(index: &Index) -> usize {
    index.bytes()
}

#[unsafe(no_mangle)]
unsafe extern "C" fn liana_index_next(index: &Index, entry: *const u8, inclusive: bool) -> *const u8 {
    // SAFETY: the entry outlives the call.
    index.first_from(unsafe { bound(entry, inclusive) }).map_or(std::ptr::null(), |found| found.start)
}

#[unsafe(no_mangle)]
unsafe extern "C" fn liana_index_following(
    index: &Index,
    entry: *const u8,
    found: *mut *const u8,
    most: usize,
) -> usize {
    let mut count = 0;
    // SAFETY: the entry outlives the call.
    index.visit_following(unsafe { Entry::new(entry) }, most, |next| {
        // SAFETY: `found` has room for `most` entries, which is at least one.
        unsafe { found.add(count).write(next.start) };
        count += 1;
    });
    count
}

#[unsafe(no_mangle)]
unsafe extern "C" fn liana_index_previous(index: &Index, entry: *const u8, inclusive: bool) -> *const u8 {
    // SAFETY: the entry outlives the call.
    index.last_until(unsafe { bound(entry, inclusive) }).map_or(std::ptr::null(), |found| found.start)
}

unsafe fn bound(entry: *const u8, inclusive: bool) -> Bound<Entry> {
    if entry.is_null() {
        return Bound::Unbounded;
    }
    // SAFETY: the caller passes an entry that outlives the bound.
    let entry = unsafe { Entry::new(entry) };
    if inclusive { Bound::Included(entry) } else { Bound::Excluded(entry) }
}
