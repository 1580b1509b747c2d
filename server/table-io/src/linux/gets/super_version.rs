//! The boundary with `super_version.cc`, which lends RocksDB's memtables and its list of tables.
#![allow(unsafe_code)]

use std::ffi::c_void;
use std::marker::PhantomData;
use std::ops::Range;

use librocksdb_sys::rocksdb_column_family_handle_t as RawFamily;
use rocksdb::{AsColumnFamilyRef, ColumnFamily};

use super::sort_key::SortKey;

type Found<'a> = &'a mut dyn FnMut(Option<&[u8]>);

#[repr(C)]
#[derive(Clone, Copy)]
struct RawBytes {
    data: *const u8,
    length: usize,
}

#[repr(C)]
struct RawTable {
    level: u64,
    number: u64,
    smallest_sequence: u64,
    smallest: RawBytes,
    largest: RawBytes,
}

#[repr(u8)]
#[expect(dead_code, reason = "only C++ makes these")]
enum Memtables {
    DoNotHaveKey,
    HaveValue,
    HaveDeletion,
    Failed,
}

unsafe extern "C" {
    fn liana_version_acquire(family: *mut RawFamily, number: &mut u64) -> *mut c_void;
    fn liana_version_release(family: *mut RawFamily, version: *mut c_void);
    fn liana_version_tables(
        version: *mut c_void,
        context: *mut c_void,
        visit: unsafe extern "C" fn(*mut c_void, &RawTable),
    );
    fn liana_version_prefetch(version: *mut c_void, key: RawBytes);
    fn liana_version_search_memtables(
        version: *mut c_void,
        key: RawBytes,
        sequence: u64,
        context: *mut c_void,
        take: unsafe extern "C" fn(*mut c_void, RawBytes),
    ) -> Memtables;
    fn liana_version_memtables(version: *mut c_void) -> usize;
    fn liana_rows_open(
        version: *mut c_void,
        memtable: usize,
        start: RawBytes,
        end: RawBytes,
        sequence: u64,
    ) -> *mut c_void;
    fn liana_rows_take(rows: *mut c_void, key: &mut RawBytes, value: &mut RawBytes) -> bool;
    fn liana_rows_close(rows: *mut c_void);
    fn liana_filter_hash(key: RawBytes) -> u64;
}

impl RawBytes {
    fn new(bytes: &[u8]) -> RawBytes {
        RawBytes { data: bytes.as_ptr(), length: bytes.len() }
    }

    /// The bytes must still be lent.
    unsafe fn as_slice(&self) -> &[u8] {
        // SAFETY: the caller vouches for the lifetime, and RocksDB's slices are never null.
        unsafe { std::slice::from_raw_parts(self.data, self.length) }
    }
}

/// What the MANIFEST says of a table.
pub struct Listing {
    pub level: u64,
    pub number: u64,
    pub smallest_sequence: u64,
    pub smallest: SortKey,
    pub largest: SortKey,
}

/// A column family's memtables and tables at one moment. None of them is freed or deleted while this exists.
pub struct SuperVersion<'a> {
    family: &'a ColumnFamily,
    raw: *mut c_void,
    /// This grows whenever the list of tables changes.
    pub number: u64,
}

impl SuperVersion<'_> {
    pub fn acquire(family: &ColumnFamily) -> SuperVersion<'_> {
        let mut number = 0;
        // SAFETY: the borrow keeps the family and its database open.
        let raw = unsafe { liana_version_acquire(family.inner(), &mut number) };
        SuperVersion { family, raw, number }
    }

    /// Returns the tables by level. Level 0 has its newest table first, and the other levels are in key order.
    pub fn tables(&self) -> Vec<Listing> {
        unsafe extern "C" fn push(tables: *mut c_void, table: &RawTable) {
            let RawTable { level, number, smallest_sequence, .. } = *table;
            // SAFETY: the keys are lent for this call, and `tables` is the vector below.
            unsafe {
                let [smallest, largest] =
                    [table.smallest, table.largest].map(|key| SortKey::new(key.as_slice()));
                (*tables.cast::<Vec<Listing>>()).push(Listing {
                    level,
                    number,
                    smallest_sequence,
                    smallest,
                    largest,
                });
            }
        }
        let mut tables: Vec<Listing> = Vec::new();
        // SAFETY: the version is held until `self` is dropped.
        unsafe { liana_version_tables(self.raw, (&raw mut tables).cast(), push) };
        tables
    }

    /// Starts to load the key's line of the newest memtable's Bloom filter.
    pub fn prefetch(&self, key: &[u8]) {
        // SAFETY: the version is held until `self` is dropped.
        unsafe { liana_version_prefetch(self.raw, RawBytes::new(key)) };
    }

    /// Gives the key's value or absence to `found`, unless the search fails. Returns false if the answer lies in the tables.
    pub fn search_memtables(&self, key: &[u8], sequence: u64, mut found: Found) -> bool {
        unsafe extern "C" fn lend(found: *mut c_void, value: RawBytes) {
            // SAFETY: the value is lent for this call, and `found` is the argument above.
            unsafe { (*found.cast::<Found>())(Some(value.as_slice())) };
        }
        let (key, context) = (RawBytes::new(key), (&raw mut found).cast());
        // SAFETY: the version is held until `self` is dropped.
        match unsafe { liana_version_search_memtables(self.raw, key, sequence, context, lend) } {
            Memtables::DoNotHaveKey => return false,
            Memtables::HaveDeletion => found(None),
            Memtables::HaveValue | Memtables::Failed => {}
        }
        true
    }

    /// Returns each memtable's rows from the range's start on, the newest memtable first. Returns `None` if one of them has a
    /// range tombstone that overlaps the range.
    pub fn memtable_rows(&self, range: &Range<&[u8]>, sequence: u64) -> Option<Vec<MemtableRows<'_>>> {
        let open = |memtable| {
            let (start, end) = (RawBytes::new(range.start), RawBytes::new(range.end));
            // SAFETY: the version has that memtable, and the result borrows `self`, which holds the version.
            let raw = unsafe { liana_rows_open(self.raw, memtable, start, end, sequence) };
            let mut rows = (!raw.is_null()).then(|| MemtableRows { raw, row: None, version: PhantomData })?;
            rows.advance();
            Some(rows)
        };
        // SAFETY: the version is held until `self` is dropped.
        (0..unsafe { liana_version_memtables(self.raw) }).map(open).collect()
    }
}

/// An iterator over a memtable, which has deletions and every version of a key.
pub struct MemtableRows<'a> {
    raw: *mut c_void,
    row: Option<(RawBytes, RawBytes)>,
    version: PhantomData<&'a ()>,
}

impl MemtableRows<'_> {
    /// Returns the internal key and the value of the present row, or `None` at the end.
    pub fn row(&self) -> Option<(&[u8], &[u8])> {
        // SAFETY: a memtable's rows never move, and the version keeps the memtable.
        self.row.as_ref().map(|(key, value)| unsafe { (key.as_slice(), value.as_slice()) })
    }

    pub fn advance(&mut self) {
        let (mut key, mut value) = (RawBytes::new(&[]), RawBytes::new(&[]));
        // SAFETY: the iterator is open until `self` is dropped.
        self.row = unsafe { liana_rows_take(self.raw, &mut key, &mut value) }.then_some((key, value));
    }
}

impl Drop for MemtableRows<'_> {
    fn drop(&mut self) {
        // SAFETY: the iterator is open, and its version is still held.
        unsafe { liana_rows_close(self.raw) };
    }
}

impl Drop for SuperVersion<'_> {
    fn drop(&mut self) {
        // SAFETY: the version was acquired from this family.
        unsafe { liana_version_release(self.family.inner(), self.raw) };
    }
}

/// The hash that RocksDB's Bloom filters use. It is a draft of XXH3, which no other library has.
pub fn filter_hash(key: &[u8]) -> u64 {
    // SAFETY: the key is only read, and only during the call.
    unsafe { liana_filter_hash(RawBytes::new(key)) }
}
