//! Runs many gets so that their reads of the disk go out together. The crate's documentation has the method.

use std::cell::{Cell, RefCell};
use std::io;
use std::sync::Arc;

use rustix::io::Errno;

use super::ring::Ring;
use super::table::Table;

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
    let mut attempt = |number| {
        MODE.set(Mode::Defer);
        let result = get(number);
        MODE.set(Mode::Block);
        (!HAS_DEFERRED.take()).then_some(result)
    };
    let mut results: Vec<_> = (0..count).map(&mut attempt).collect();
    // Each round adds a read to the ring, and reads block once the ring is full, so this ends.
    while results.iter().any(Option::is_none) {
        with_ring(Ring::run);
        for (number, result) in results.iter_mut().enumerate().filter(|(_, result)| result.is_none()) {
            *result = attempt(number);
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
        return table.read(offset, buffer);
    }
    match with_ring(|ring| ring.take(table, offset, buffer)) {
        Some(true) => Ok(buffer.len()),
        None if table.read_cached(offset, buffer) => Ok(buffer.len()),
        None if with_ring(|ring| ring.queue(table, offset, buffer.len())) => {
            HAS_DEFERRED.set(true);
            Err(Errno::INPROGRESS.into())
        }
        // A read that failed in the batch is made again by itself, which gives its error.
        _ => table.read(offset, buffer),
    }
}

fn with_ring<T>(work: impl FnOnce(&mut Ring) -> T) -> T {
    RING.with_borrow_mut(|ring| work(ring.as_mut().expect("only a thread with a ring defers reads")))
}
