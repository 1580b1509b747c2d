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

use super::buffers::ReusedBuffer;
use super::table::Table;
use super::{batch, open_tables};

unsafe extern "C" {
    safe fn liana_table_env() -> *mut librocksdb_sys::rocksdb_env_t;
    safe fn liana_register_compaction_errors();
    safe fn liana_register_compaction_threads();
}

/// Returns RocksDB's default environment, except that it reads tables through this crate and pads its write-ahead
/// logs. Use it for one database only, because it stops deleting files once a commit to the MANIFEST has failed.
pub fn environment() -> Result<Env, Error> {
    // SAFETY: the handle is newly allocated, and nothing else keeps it.
    Ok(unsafe { Env::from_raw(liana_table_env()) })
}

/// Returns the options that go with an [`environment`], so that compactions read without a copy. Under them, a compaction
/// that runs out of space fails alone, and may be tried again at once. Any other error lasts until the database is opened again.
pub fn options_for_compactions() -> Result<Options, Error> {
    static REGISTERED: Once = Once::new();
    REGISTERED.call_once(|| {
        liana_register_compaction_errors();
        liana_register_compaction_threads();
    });
    Options::default().get_options_from_string("listeners=LianaCompactionErrors:LianaCompactionThreads")
}

#[unsafe(no_mangle)]
extern "C" fn liana_bypasses_page_cache() -> bool {
    super::table::bypasses_page_cache()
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

/// Reads into a buffer that the caller must free, and points `bytes` at what was read.
#[unsafe(no_mangle)]
extern "C" fn liana_table_read_buffer(
    table: &Table,
    offset: u64,
    length: usize,
    buffer: &mut *mut ReusedBuffer,
    bytes: &mut *const u8,
) -> i64 {
    match table.read_sectors(offset, length) {
        Ok((mut memory, read)) => {
            *bytes = memory.bytes()[read.clone()].as_ptr();
            *buffer = Box::into_raw(memory.into());
            read.len() as i64
        }
        Err(error) => negative_errno(&error).into(),
    }
}

#[unsafe(no_mangle)]
extern "C" fn liana_buffer_new(length: usize, bytes: &mut *mut u8) -> Box<ReusedBuffer> {
    let mut memory = ReusedBuffer::new(length);
    *bytes = memory.bytes().as_mut_ptr();
    memory.into()
}

#[unsafe(no_mangle)]
extern "C" fn liana_buffer_free(buffer: Box<ReusedBuffer>) {
    drop(buffer);
}

#[unsafe(no_mangle)]
unsafe extern "C" fn liana_table_close(table: *const Table) {
    // SAFETY: `table` came from `liana_table_open`, and the caller does not use it again.
    open_tables::remove(&unsafe { Arc::from_raw(table) });
}
