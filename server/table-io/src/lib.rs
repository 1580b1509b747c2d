//! Reads RocksDB's table files with direct I/O, in batches through io_uring.
//!
//! When the graph is far larger than memory, nearly every get reads one block from the disk. A thread that waits for
//! that block spends about 25 µs of CPU on sleeping, waking and the page cache. In a batch of direct reads, a block
//! costs about 5 µs. RocksDB batches reads only within one file, so this crate batches them from below:
//!
//! 1. [`batched`] runs each get once. When a get asks for a block that is not in memory, the file system notes the
//!    block and fails the read.
//! 2. One io_uring call reads all the noted blocks.
//! 3. The gets that failed run again, and the file system gives them their blocks. A get that needs a second block
//!    goes round once more.
//!
//! Any other read, such as a scan's or a compaction's, simply blocks. So does every read where io_uring is not
//! permitted, and the caller then needs more threads.
//!
//! The same file system pads the write-ahead log, so that a sync seldom has to save a new length (`file_system.cc`).

#[cfg(target_os = "linux")]
mod linux;
#[cfg(not(target_os = "linux"))]
mod portable;
mod waits;

#[cfg(target_os = "linux")]
pub use linux::{batched, batched_together, bypass_page_cache, check_direct_io, check_io_uring, environment};
#[cfg(not(target_os = "linux"))]
pub use portable::{
    batched, batched_together, bypass_page_cache, check_direct_io, check_io_uring, environment,
};
pub use waits::{WaitObserver, observe_waits, observing_waits, waiting};
