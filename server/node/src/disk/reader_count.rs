//! Chooses the number of *readers*, which are the threads that read the store.

use super::DataFolder;

/// A reader is blocked while its batch is at the disk, so fewer readers could not keep a fast disk busy. Idle readers
/// cost nothing.
const MIN_READERS_WITH_IO_URING: usize = 6;
/// Each reader then has one read in flight, and a disk needs about this many to reach its full rate.
const MIN_READERS_WITHOUT_IO_URING: usize = 32;

/// Returns the number of readers. Also logs if direct I/O or io_uring is not available, because misses then cost
/// more.
pub fn reader_count(workers: usize, folder: &DataFolder) -> usize {
    if let Err(error) = liana_table_io::check_direct_io(&folder.path().join("store/CURRENT")) {
        tracing::info!(
            "direct I/O is not available ({error}), so the store is always read through the page cache"
        );
    }
    match liana_table_io::check_io_uring() {
        Ok(()) => workers.max(MIN_READERS_WITH_IO_URING),
        Err(error) => {
            tracing::info!("io_uring is not available ({error}), so a pool of threads reads the store");
            workers.max(MIN_READERS_WITHOUT_IO_URING)
        }
    }
}
