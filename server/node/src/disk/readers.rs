//! How many threads read the store.

use super::DataFolder;

/// A reader does nothing while its batch is at the disk, so three readers were the limit before the disk was. Idle
/// readers cost nothing.
const FEWEST_WITH_BATCHES: usize = 6;
/// A disk needs about this many reads in flight to reach its full rate.
const FEWEST_WITHOUT_BATCHES: usize = 32;

/// Also logs what the system does not permit, since that makes misses more expensive.
pub fn reader_threads(threads: usize, folder: &DataFolder) -> usize {
    if let Err(error) = liana_table_io::check_direct_io(&folder.path().join("store/CURRENT")) {
        tracing::info!(
            "direct I/O is not available ({error}), so the store is always read through the page cache"
        );
    }
    match liana_table_io::check_io_uring() {
        Ok(()) => threads.max(FEWEST_WITH_BATCHES),
        Err(error) => {
            tracing::info!("io_uring is not available ({error}), so a pool of threads reads the store");
            threads.max(FEWEST_WITHOUT_BATCHES)
        }
    }
}
