//! Asks the processor for memory that will be needed soon, so that many waits for it overlap.
#![allow(unsafe_code)]

use prefetch_index::prefetch_index;

const CACHE_LINE: usize = 64;
/// A larger value is searched, and so is mostly not read.
const MAX_BYTES: usize = 8 * CACHE_LINE;

#[inline]
pub fn prefetch<T: ?Sized>(value: &T) {
    // SAFETY: the slice is empty, and a reference is never null.
    let start = unsafe { std::slice::from_raw_parts(std::ptr::from_ref(value).cast::<u8>(), 0) };
    let span = start.as_ptr().addr() % CACHE_LINE + size_of_val(value);
    for line in 0..span.min(MAX_BYTES).div_ceil(CACHE_LINE) {
        prefetch_index(start, line * CACHE_LINE);
    }
}
