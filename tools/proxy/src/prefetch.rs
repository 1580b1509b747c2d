//! Asks for memory ahead of its use.
//!
//! A read waits for milliseconds, in which the kernel and other reads evict its state from the processor's caches. A packet from a
//! follower answers many reads, and their misses overlap only if they are asked for together.

use std::collections::VecDeque;
use std::ops::Range;

use prefetch_index::prefetch_index;

const CACHE_LINE: usize = 64;
/// The processor's own prefetcher takes over from there.
const MOST_BYTES: usize = 1024;

#[inline]
pub fn prefetch<T: ?Sized>(value: &T) {
    let start = std::ptr::from_ref(value).addr();
    prefetch_addresses(start..start + size_of_val(value));
}

#[inline]
pub fn prefetch_addresses(Range { start, end }: Range<usize>) {
    // A prefetch cannot fault, so its index may lie outside of its slice.
    let origin: &[u8] = &[];
    for address in (start / CACHE_LINE * CACHE_LINE..end.min(start + MOST_BYTES)).step_by(CACHE_LINE) {
        prefetch_index(origin, address.wrapping_sub(origin.as_ptr().addr()));
    }
}

/// Prefetches where a short queue will next be pushed and popped.
#[inline]
pub fn prefetch_ends<T>(queue: &VecDeque<T>) {
    let front = queue.as_slices().0.as_ptr().addr();
    prefetch_addresses(front..front + (queue.len() + 1) * size_of::<T>());
}
