//! Reads RocksDB's table files with direct I/O, in batches through io_uring.
//!
//! Most gets and short scans are answered by a [`Getter`], which finds and reads their blocks by itself. The rest of this page is about
//! those that it leaves to RocksDB, which are all of them if the tables' summaries do not fit in memory.
//!
//! When the graph is far larger than memory, nearly every get reads one block from the disk. A thread that waits for
//! that block spends about 25 µs of CPU on sleeping, waking and the page cache. In a batch of direct reads, a block
//! costs about 5 µs. RocksDB batches reads only within one file, so this crate gives RocksDB a file system of its own
//! ([`environment`]), and batches the reads there:
//!
//! 1. [`batched`] runs each get once. When a get asks for a block that is not in memory, the file system *defers* the
//!    read: it queues the block, and fails the read.
//! 2. One io_uring call reads all the queued blocks.
//! 3. The gets that failed run again, and this time the file system has their blocks. If a get needs a further block,
//!    the three steps repeat.
//!
//! Any other read, such as a scan's or a compaction's, simply blocks. So does every read where io_uring is not
//! permitted, and the caller then needs more threads.
//!
//! Because every read passes through it, the file system has three more jobs. It tells a thread pool when one of its
//! threads is about to wait for the disk ([`WaitObserver`]). It pads the write-ahead log with zeros, so that a
//! sync seldom has to save a new file length. And it keeps compactions from filling the disk (`file_system.cc`).
//!
//! This crate has all of Liana's C++, so it also has the listener that lets a full disk be compacted
//! ([`options_for_full_disks`]), and the guard that keeps every file after a failed commit (`commit_guard.h`). It
//! also gives RocksDB a faster index for its memtables ([`options_for_memtables`]) and better Bloom filters for its
//! upper levels ([`with_exact_upper_filters`]), leaves room for ingested tables ([`Gaps`]), keeps queues in
//! tables that are merged only once ([`with_segments`]), compacts single levels ([`compact_level`]),
//! and skips compression that fails ([`without_futile_compression`]).

#[cfg(target_os = "linux")]
mod linux;
#[cfg(not(target_os = "linux"))]
mod portable;
mod waits;

#[cfg(target_os = "linux")]
pub use linux::{
    Gaps, Getter, batched, batched_together, batched_within, bypass_page_cache, check_direct_io,
    check_io_uring, compact_level, compact_oldest_tables, environment, options_for_full_disks,
    options_for_memtables, set_database_options, with_exact_upper_filters, with_segments,
    without_futile_compression,
};
#[cfg(not(target_os = "linux"))]
pub use portable::{
    Gaps, Getter, batched, batched_together, batched_within, bypass_page_cache, check_direct_io,
    check_io_uring, compact_level, compact_oldest_tables, environment, options_for_full_disks,
    options_for_memtables, set_database_options, with_exact_upper_filters, with_segments,
    without_futile_compression,
};
pub use waits::{WaitObserver, observe_waits, waiting};

/// Is given a key's place in its batch, and its value if it has one. It returns whether more keys are wanted.
pub type VisitValue<'a> = &'a mut dyn FnMut(usize, Option<&[u8]>) -> bool;

/// Is given a row's key and value. It returns whether more rows are wanted.
pub type VisitRow<'a> = &'a mut dyn FnMut(&[u8], &[u8]) -> bool;

/// How far a [`Getter`]'s scan has come.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Scanned {
    /// It has visited the whole range.
    Ended,
    /// The visitor wanted no more rows.
    Stopped,
    /// The caller must ask RocksDB for the rows after those that were visited.
    Undecided,
}

/// What a [`Getter`] has learnt about a key.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub enum Lookup {
    /// The key has this value.
    Found(bytes::Bytes),
    /// The key has no value.
    Absent,
    /// The caller must ask RocksDB.
    #[default]
    Undecided,
}

impl Lookup {
    /// Returns the result of the get, if it is known.
    pub fn decided(self) -> Option<Option<bytes::Bytes>> {
        match self {
            Lookup::Found(value) => Some(Some(value)),
            Lookup::Absent => Some(None),
            Lookup::Undecided => None,
        }
    }
}

/// How much a batch of gets may return.
pub struct Budget<T> {
    /// The batch ends once its results take more than this.
    pub max_bytes: usize,
    /// The size of one result.
    pub size: fn(&T) -> usize,
}

impl<T> Budget<T> {
    #[cfg(target_os = "linux")]
    fn unlimited() -> Budget<T> {
        Budget { max_bytes: usize::MAX, size: |_| 0 }
    }

    fn get_in_turn(self, count: usize, mut get: impl FnMut(usize) -> T) -> Vec<T> {
        let (mut results, mut bytes) = (Vec::with_capacity(count), 0);
        while results.len() < count && bytes <= self.max_bytes {
            let result = get(results.len());
            bytes += (self.size)(&result);
            results.push(result);
        }
        results
    }
}
