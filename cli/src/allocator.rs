//! jemalloc also serves RocksDB's allocations, and returns freed memory even from threads that have become idle. Its
//! options are in `.cargo/config.toml`.

use std::ptr::null_mut;

#[global_allocator]
static ALLOCATOR: tikv_jemallocator::Jemalloc = tikv_jemallocator::Jemalloc;

/// Returns the freed memory of all arenas to the system now.
#[allow(unsafe_code)]
pub fn purge() {
    // The index 4096 stands for all arenas.
    let name = c"arena.4096.purge";
    // SAFETY: The name ends with a zero, and this command neither reads nor writes a value.
    unsafe { tikv_jemalloc_sys::mallctl(name.as_ptr(), null_mut(), null_mut(), null_mut(), 0) };
}
