//! Chooses the number of *readers*, which are the threads that read the store.

use super::DataFolder;

/// A reader is blocked while its batch of 32 or more is at the disk. With this many, all of the 1,024 misses that a follower may have
/// in flight wait for a slow disk together. Without io_uring each reader has one read in flight, and a fast disk needs as
/// many to reach its full rate. Idle readers cost nothing.
const MIN_READERS: usize = 32;

/// Returns the number of readers. Also logs if direct I/O or io_uring is not available, because misses then cost
/// more.
pub fn reader_count(workers: usize, folder: &DataFolder) -> usize {
    if let Err(error) = liana_table_io::check_direct_io(&folder.path().join("store/CURRENT")) {
        tracing::info!(
            "direct I/O is not available ({error}), so the store is always read through the page cache"
        );
    }
    if let Err(error) = liana_table_io::check_io_uring() {
        tracing::info!("io_uring is not available ({error}), so a pool of threads reads the store");
    }
    workers.max(MIN_READERS)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_readers_can_have_a_followers_whole_window_of_small_misses_at_the_disk() {
        let small_misses = liana_follower::Settings::for_one_thread(0).window_bytes / (4 << 10);
        assert!(MIN_READERS * 32 >= small_misses);
    }
}
