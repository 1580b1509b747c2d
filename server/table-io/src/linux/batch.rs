//! Runs many gets so that their disk reads are submitted together. The crate's documentation explains the method.

use std::cell::{Cell, RefCell};
use std::collections::VecDeque;
use std::io;
use std::sync::Arc;

use rustix::io::Errno;

use super::ring::Ring;
use super::table::{PAGE, Table};
use crate::{Budget, waiting};

/// What this thread's reads do when their bytes are not in memory.
#[derive(Clone, Copy, PartialEq, Eq)]
enum OnCacheMiss {
    Block,
    Defer,
}

thread_local! {
    static ON_CACHE_MISS: Cell<OnCacheMiss> = const { Cell::new(OnCacheMiss::Block) };
    /// Whether the current get has had a read deferred. If so, its result is discarded even if it looks successful,
    /// because RocksDB may have ignored the failed read.
    static HAS_DEFERRED: Cell<bool> = const { Cell::new(false) };
    static RING: RefCell<Option<Ring>> = RefCell::new(Ring::new().ok());
}

/// Returns `get(0)` to `get(count - 1)`. Each may be called several times, so it must have no side effects.
pub fn batched<T>(count: usize, get: impl FnMut(usize) -> T) -> Vec<T> {
    batched_within(count, Budget::unlimited(), get)
}

/// Like [`batched`], but ends with the result that passes the budget, just as gets in turn would.
pub fn batched_within<T>(count: usize, budget: Budget<T>, get: impl FnMut(usize) -> T) -> Vec<T> {
    if count < 2 || RING.with_borrow(Option::is_none) {
        return budget.get_in_turn(count, get);
    }
    retry_until_done((0..count).map(|_| None).collect(), budget, get)
}

/// Like [`batched`], but the first pass is one call of `get_all`. That call must return an error for each get that
/// met a failed read, as RocksDB's `MultiGet` does. `get` then repeats those gets.
pub fn batched_together<T, E>(
    get_all: impl FnOnce() -> Vec<Result<T, E>>,
    get: impl FnMut(usize) -> Result<T, E>,
) -> Vec<Result<T, E>> {
    if RING.with_borrow(Option::is_none) {
        return get_all();
    }
    let (first, _) = deferring(get_all);
    let first = Vec::from_iter(first.into_iter().map(|result| result.ok().map(Ok)));
    if first.iter().any(Option::is_none) {
        waiting(|| with_ring(Ring::run));
    }
    retry_until_done(first, Budget::unlimited(), get)
}

/// Runs `work` with its disk reads deferred. Also returns whether any read was deferred.
fn deferring<T>(work: impl FnOnce() -> T) -> (T, bool) {
    ON_CACHE_MISS.set(OnCacheMiss::Defer);
    let result = work();
    ON_CACHE_MISS.set(OnCacheMiss::Block);
    (result, HAS_DEFERRED.take())
}

/// Runs one get, and returns `None` if it must be repeated because a read was deferred.
fn try_get<T>(get: impl FnOnce() -> T) -> Option<T> {
    let (result, has_deferred) = deferring(get);
    if has_deferred { None } else { Some(result) }
}

/// Runs the gets that have no result yet, until all within the budget have one. Each round counts the results again from
/// the first, so that a later one never takes the room of a get that was deferred.
fn retry_until_done<T>(
    mut results: Vec<Option<T>>,
    budget: Budget<T>,
    mut get: impl FnMut(usize) -> T,
) -> Vec<T> {
    // This loop ends, because each round adds a read to the ring, and reads block once the ring is full.
    loop {
        let (mut number, mut bytes) = (0, 0);
        while number < results.len() && bytes <= budget.max_bytes {
            if results[number].is_none() {
                results[number] = try_get(|| get(number));
            }
            bytes += results[number].as_ref().map_or(0, budget.size);
            number += 1;
        }
        results.truncate(number);
        if results.iter().all(Option::is_some) {
            break;
        }
        waiting(|| with_ring(Ring::run));
    }
    with_ring(Ring::clear);
    results.into_iter().flatten().collect()
}

/// Makes the rest of the current get's reads block, because that get is opening a table. RocksDB keeps an open table
/// even if some of the reads that opened it have failed, so none of them may be deferred.
pub fn stop_deferring() {
    ON_CACHE_MISS.set(OnCacheMiss::Block);
}

/// Reads from a table on RocksDB's behalf. Fails with `EINPROGRESS` if the read has been deferred.
pub fn read(table: &Arc<Table>, offset: u64, buffer: &mut [u8]) -> io::Result<usize> {
    if ON_CACHE_MISS.get() == OnCacheMiss::Block {
        return table.read_waiting(offset, buffer);
    }
    match with_ring(|ring| ring.copy_finished(table, offset, buffer)) {
        Some(true) => Ok(buffer.len()),
        None if table.read_cached(offset, buffer) => Ok(buffer.len()),
        None if with_ring(|ring| ring.queue(table, offset, buffer.len())) => {
            HAS_DEFERRED.set(true);
            Err(Errno::INPROGRESS.into())
        }
        // The ring is full, or the batched read has failed. A blocking read then returns the bytes or the real error.
        _ => waiting(|| table.read(offset, buffer)),
    }
}

/// Blocks to be read from a table.
pub struct BlockRead {
    pub table: Arc<Table>,
    pub offset: u64,
    pub length: usize,
}

impl BlockRead {
    fn cached<'a>(&self, buffer: &'a mut Vec<u8>) -> Option<&'a [u8]> {
        let buffer = self.fit(buffer);
        self.table.read_cached(self.offset, buffer).then_some(buffer)
    }

    fn waiting<'a>(&self, buffer: &'a mut Vec<u8>) -> Option<&'a [u8]> {
        let buffer = self.fit(buffer);
        waiting(|| self.table.read(self.offset, buffer))
            .is_ok_and(|read| read == self.length)
            .then_some(buffer)
    }

    fn fit<'a>(&self, buffer: &'a mut Vec<u8>) -> &'a mut [u8] {
        buffer.resize(self.length.max(buffer.len()), 0);
        &mut buffer[..self.length]
    }
}

/// Visits the bytes of each read with its tag, until some are not in the page cache or `visit` returns false. Returns
/// whether it has visited all.
pub fn read_cached<T>(
    mut reads: impl Iterator<Item = (BlockRead, T)>,
    mut visit: impl FnMut(T, &[u8]) -> bool,
) -> bool {
    let mut buffer = Vec::with_capacity(2 * PAGE);
    reads.all(|(read, tag)| read.cached(&mut buffer).is_some_and(|bytes| visit(tag, bytes)))
}

/// Visits the bytes of each read with its tag, in any order, until `visit` returns false. Those that are not in the page
/// cache are submitted together. A read that fails is not visited.
pub fn read_each<T>(reads: impl Iterator<Item = (BlockRead, T)>, mut visit: impl FnMut(T, &[u8]) -> bool) {
    let (mut buffer, mut uncached) = (Vec::with_capacity(2 * PAGE), VecDeque::new());
    for (read, tag) in reads {
        let Some(bytes) = read.cached(&mut buffer) else {
            uncached.push_back((read, tag));
            continue;
        };
        if !visit(tag, bytes) {
            return;
        }
    }
    let mut wants_more = true;
    while wants_more && !uncached.is_empty() {
        let mut visit = |tag, bytes: &[u8]| wants_more = wants_more && visit(tag, bytes);
        if uncached.len() > 1
            && RING.with_borrow_mut(|ring| {
                ring.as_mut().is_some_and(|ring| read_some(ring, &mut uncached, &mut visit))
            })
        {
            continue;
        }
        let (read, tag) = uncached.pop_front().expect("it is not empty");
        if let Some(bytes) = read.waiting(&mut buffer) {
            visit(tag, bytes);
        }
    }
}

/// Takes as many of the first reads as the ring has room for, and returns whether there were any.
fn read_some<T>(
    ring: &mut Ring,
    reads: &mut VecDeque<(BlockRead, T)>,
    mut visit: impl FnMut(T, &[u8]),
) -> bool {
    let count =
        reads.iter().take_while(|(read, _)| ring.queue(&read.table, read.offset, read.length)).count();
    waiting(|| ring.run());
    for (number, (read, tag)) in reads.drain(..count).enumerate() {
        if let Some(bytes) = ring.finished_bytes(number, read.offset, read.length) {
            visit(tag, bytes);
        }
    }
    ring.clear();
    count > 0
}

fn with_ring<T>(work: impl FnOnce(&mut Ring) -> T) -> T {
    RING.with_borrow_mut(|ring| work(ring.as_mut().expect("only a thread with a ring defers reads")))
}
