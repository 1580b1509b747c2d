//! Asks the processor for memory that will be needed soon, so that many waits for it overlap.
#![allow(unsafe_code)]

use std::ptr::NonNull;

use prefetch_index::prefetch_index;

const CACHE_LINE: usize = 64;
/// A larger value is searched, and so is mostly not read.
const MAX_BYTES: usize = 8 * CACHE_LINE;

#[inline]
pub fn prefetch<T: ?Sized>(value: &T) {
    prefetch_bytes(std::ptr::from_ref(value).cast(), size_of_val(value));
}

/// Prefetches the value of an `Arc`, which may have been freed, and the two counts that precede it.
#[inline]
pub fn prefetch_shared<T>(value: *const T) {
    let counts = size_of::<[usize; 2]>();
    prefetch_bytes(value.cast::<u8>().wrapping_sub(counts), counts + size_of::<T>());
}

#[inline]
fn prefetch_bytes(start: *const u8, length: usize) {
    let Some(start) = NonNull::new(start.cast_mut()) else { return };
    // SAFETY: an empty slice of bytes may have any address but null.
    let start = unsafe { std::slice::from_raw_parts(start.as_ptr(), 0) };
    let span = start.as_ptr().addr() % CACHE_LINE + length;
    for line in 0..span.min(MAX_BYTES).div_ceil(CACHE_LINE) {
        prefetch_index(start, line * CACHE_LINE);
    }
}
