//! The boundary with `database_options.cc`.
#![allow(unsafe_code)]

use librocksdb_sys::rocksdb_column_family_handle_t as RawFamily;
use rocksdb::{AsColumnFamilyRef, ColumnFamily};

unsafe extern "C" {
    fn liana_set_database_options(family: *mut RawFamily, text: *const u8, length: usize) -> bool;
}

/// Changes options of the open database that has this family, as in `name=1;other=2`. Returns whether it could.
pub fn set_database_options(family: &ColumnFamily, options: &str) -> bool {
    // SAFETY: the borrow keeps the family and its database open, and the text is only read during the call.
    unsafe { liana_set_database_options(family.inner(), options.as_ptr(), options.len()) }
}
