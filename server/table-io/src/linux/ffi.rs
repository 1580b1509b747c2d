//! The boundary with `file_system.cc`, which calls these functions to open, read and close tables.
#![allow(unsafe_code)]

use std::ffi::{CStr, OsStr, c_char};
use std::io;
use std::mem::ManuallyDrop;
use std::os::unix::ffi::OsStrExt;
use std::path::Path;
use std::sync::{Arc, Once};

use rocksdb::{Env, Error, Options};
use rustix::io::Errno;

use super::table::Table;
use super::{batch, open_tables};

unsafe extern "C" {
    safe fn liana_table_env() -> *mut librocksdb_sys::rocksdb_env_t;
    safe fn liana_register_compaction_errors();
}

/// Returns RocksDB's default environment, except that it reads tables through this crate and pads its write-ahead
/// logs. Use it for one database only, because it stops deleting files once a commit to the MANIFEST has failed.
pub fn environment() -> Result<Env, Error> {
    // SAFETY: the handle is newly allocated, and nothing else keeps it.
    Ok(unsafe { Env::from_raw(liana_table_env()) })
}

/// Returns options under which a compaction that runs out of space fails alone, and may be tried again at once. Any other
/// error lasts until the database is opened again.
pub fn options_for_full_disks() -> Result<Options, Error> {
    static REGISTERED: Once = Once::new();
    REGISTERED.call_once(|| liana_register_compaction_errors());
    Options::default().get_options_from_string("listeners=LianaCompactionErrors")
}

fn negative_errno(error: &io::Error) -> i32 {
    -error.raw_os_error().unwrap_or(Errno::IO.raw_os_error())
}

#[unsafe(no_mangle)]
unsafe extern "C" fn liana_table_open(path: *const c_char, table: &mut *const Table, size: &mut u64) -> i32 {
    batch::stop_deferring();
    // SAFETY: the caller passes a C string that outlives this call.
    let path = Path::new(OsStr::from_bytes(unsafe { CStr::from_ptr(path) }.to_bytes()));
    match Table::open(path) {
        Ok(opened) => {
            *size = opened.size;
            let opened = Arc::new(opened);
            open_tables::insert(&opened);
            *table = Arc::into_raw(opened);
            0
        }
        Err(error) => negative_errno(&error),
    }
}

#[unsafe(no_mangle)]
unsafe extern "C" fn liana_table_read(
    table: *const Table,
    offset: u64,
    buffer: *mut u8,
    length: usize,
) -> i64 {
    if length == 0 {
        return 0;
    }
    // SAFETY: `table` came from `liana_table_open`, and the caller keeps its reference until it closes the table.
    let table = ManuallyDrop::new(unsafe { Arc::from_raw(table) });
    // SAFETY: RocksDB lends `length` bytes at `buffer` for this call, and they are only ever written here.
    let buffer = unsafe { std::slice::from_raw_parts_mut(buffer, length) };
    match batch::read(&table, offset, buffer) {
        Ok(read) => read as i64,
        Err(error) => negative_errno(&error).into(),
    }
}

#[unsafe(no_mangle)]
unsafe extern "C" fn liana_table_close(table: *const Table) {
    // SAFETY: `table` came from `liana_table_open`, and the caller does not use it again.
    open_tables::remove(&unsafe { Arc::from_raw(table) });
}
