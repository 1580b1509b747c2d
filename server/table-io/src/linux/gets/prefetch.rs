//! Asks the processor for memory that will be needed soon, so that many waits for it overlap.
#![allow(unsafe_code)]

const CACHE_LINE: usize = 64;
/// The processor finds the rest of a larger value by itself, or it is searched and mostly not read.
const MAX_BYTES: usize = 8 * CACHE_LINE;

#[inline]
pub fn prefetch<T: ?Sized>(value: &T) {
    let start = std::ptr::from_ref(value).cast::<u8>();
    let skew = start.addr() % CACHE_LINE;
    let mut offset = 0;
    while offset < (skew + size_of_val(value)).min(MAX_BYTES) {
        prefetch_line(start.wrapping_add(offset));
        offset += CACHE_LINE;
    }
}

#[inline]
fn prefetch_line(address: *const u8) {
    #[cfg(target_arch = "x86_64")]
    // SAFETY: a prefetch has no effect that a program can see, whatever the address.
    unsafe {
        std::arch::x86_64::_mm_prefetch(address.cast(), std::arch::x86_64::_MM_HINT_T0);
    }
    #[cfg(target_arch = "aarch64")]
    // SAFETY: as above.
    unsafe {
        std::arch::asm!("prfm pldl1keep, [{}]", in(reg) address, options(nostack, readonly, preserves_flags));
    }
    _ = address;
}
