//! Other systems use RocksDB's own reads.

use std::io::{self, ErrorKind};
use std::path::Path;

use rocksdb::{Env, Error};

pub fn environment() -> Result<Env, Error> {
    Env::new()
}

pub fn batched<T>(count: usize, get: impl FnMut(usize) -> T) -> Vec<T> {
    // There is no telling whether these gets will wait for the disk.
    crate::waiting(|| (0..count).map(get).collect())
}

pub fn batched_together<T, E>(
    get_all: impl FnOnce() -> Vec<Result<T, E>>,
    _: impl FnMut(usize) -> Result<T, E>,
) -> Vec<Result<T, E>> {
    crate::waiting(get_all)
}

pub fn bypass_page_cache(_: bool) {}

pub fn check_io_uring() -> io::Result<()> {
    Err(ErrorKind::Unsupported.into())
}

pub fn check_direct_io(_: &Path) -> io::Result<()> {
    Err(ErrorKind::Unsupported.into())
}
