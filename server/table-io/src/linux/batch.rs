//! Runs many gets so that their reads of the disk go out together. The crate's documentation has the method.

use std::cell::{Cell, RefCell};
use std::io;
use std::sync::Arc;

use rustix::io::Errno;

use super::ring::Ring;
use super::table::Table;
use crate::waiting;

/// What this thread's reads do when their bytes are not in memory.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Mode {
    Block,
    Defer,
}

thread_local! {
    static MODE: Cell<Mode> = const { Cell::new(Mode::Block) };
    /// The present get has had a read deferred. RocksDB may have ignored that error, so the result is not used.
    static HAS_DEFERRED: Cell<bool> = const { Cell::new(false) };
    static RING: RefCell<Option<Ring>> = RefCell::new(Ring::new().ok());
}

/// Returns `get(0)` to `get(count - 1)`. Each may be called several times, so it must have no side effects.
pub fn batched<T>(count: usize, mut get: impl FnMut(usize) -> T) -> Vec<T> {
    if count < 2 || RING.with_borrow(Option::is_none) {
        return (0..count).map(get).collect();
    }
    let first = (0..count).map(|number| attempt(|| get(number))).collect();
    finish(first, get)
}

/// Like [`batched`], with one call of `get_all` as the first pass. That call must give an error for each get that met a
/// failed read, as RocksDB's `MultiGet` does, and `get` then repeats those.
pub fn batched_together<T, E>(
    get_all: impl FnOnce() -> Vec<Result<T, E>>,
    get: impl FnMut(usize) -> Result<T, E>,
) -> Vec<Result<T, E>> {
    if RING.with_borrow(Option::is_none) {
        return get_all();
    }
    let (first, _) = deferring(get_all);
    finish(first.into_iter().map(|result| result.ok().map(Ok)).collect(), get)
}

/// Also returns whether any read was deferred.
fn deferring<T>(work: impl FnOnce() -> T) -> (T, bool) {
    MODE.set(Mode::Defer);
    let result = work();
    MODE.set(Mode::Block);
    (result, HAS_DEFERRED.take())
}

fn attempt<T>(get: impl FnOnce() -> T) -> Option<T> {
    let (result, has_deferred) = deferring(get);
    (!has_deferred).then_some(result)
}

/// Repeats the gets that have no result yet, until all have one.
fn finish<T>(mut results: Vec<Option<T>>, mut get: impl FnMut(usize) -> T) -> Vec<T> {
    // Each round adds a read to the ring, and reads block once the ring is full, so this ends.
    while results.iter().any(Option::is_none) {
        waiting(|| with_ring(Ring::run));
        for (number, result) in results.iter_mut().enumerate().filter(|(_, result)| result.is_none()) {
            *result = attempt(|| get(number));
        }
    }
    with_ring(Ring::clear);
    results.into_iter().flatten().collect()
}

/// The present get is opening a table. RocksDB keeps the open table even if some of its reads fail, so none may.
pub fn stop_deferring() {
    MODE.set(Mode::Block);
}

/// Fails with `EINPROGRESS` if the read is deferred.
pub fn read(table: &Arc<Table>, offset: u64, buffer: &mut [u8]) -> io::Result<usize> {
    if MODE.get() == Mode::Block {
        let is_cached = table.read_cached(offset, buffer);
        return if is_cached { Ok(buffer.len()) } else { waiting(|| table.read(offset, buffer)) };
    }
    match with_ring(|ring| ring.take(table, offset, buffer)) {
        Some(true) => Ok(buffer.len()),
        None if table.read_cached(offset, buffer) => Ok(buffer.len()),
        None if with_ring(|ring| ring.queue(table, offset, buffer.len())) => {
            HAS_DEFERRED.set(true);
            Err(Errno::INPROGRESS.into())
        }
        // A read that failed in the batch is made again by itself, which gives its error.
        _ => waiting(|| table.read(offset, buffer)),
    }
}

fn with_ring<T>(work: impl FnOnce(&mut Ring) -> T) -> T {
    RING.with_borrow_mut(|ring| work(ring.as_mut().expect("only a thread with a ring defers reads")))
}
