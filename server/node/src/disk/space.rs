//! Watches the free space of a leader's disk, and keeps enough of it for deletes, backups and compactions.
//!
//! RocksDB frees space only by writing: first a tombstone, and then new tables without the deleted rows. So the disk counts
//! as *nearly full* well before it is full, and the shards then take only deletes.
//!
//! That does not help if another program fills the disk, or if a majority of the voters has room and goes on writing. For those
//! cases the node holds a *reserve*, a file of preallocated blocks like CockroachDB's ballast file, and deletes it when
//! the space has run out. A small store on a disk with much free space has no reserve yet, so that trials cost little.

use std::fs::{self, File};
use std::io;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use liana_store::FeedSpace;
use rustix::fs::FallocateFlags;

use crate::memory::StoreBudget;

pub(super) const RESERVE: &str = "reserve";

const MIB: u64 = 1 << 20;
/// The reserve has room for a flush of the write-ahead logs, and for one compaction. Both grow with the store, so the reserve
/// has one step more for each 4 GiB of it. The longest logs take eight steps, and need a store of 64 GiB.
const RESERVE_STEP: u64 = 256 * MIB;
const STORE_PER_RESERVE_STEP: u64 = 4 << 30;
const MAX_RESERVE_STEPS: u64 = 10;
/// The most room that the compactions of a large store need at one time.
const MAX_HEADROOM: u64 = 8 << 30;
/// A disk below this size gets smaller write buffers, and so smaller logs, tables and compactions.
const SMALL_DISK: u64 = 8 << 30;
const WRITE_BUFFERS_PER_SMALL_DISK: u64 = 512;
const MIN_WRITE_BUFFER: u64 = 256 << 10;
/// The reserve is not released at once, because whatever is filling the disk would take it too.
const RELEASE_AFTER: Duration = Duration::from_secs(2);
/// No disk fills faster than this.
const MAX_BYTES_PER_MS: u64 = 8 * MIB;
const MIN_CHECK_INTERVAL_MS: u64 = 10;

/// The size and the free space of a data folder's file system, in bytes.
#[derive(Clone, Copy)]
pub struct DiskUsage {
    size: u64,
    free: u64,
}

impl DiskUsage {
    pub fn of(folder: &Path) -> io::Result<DiskUsage> {
        let disk = rustix::fs::statvfs(folder)?;
        // Some network file systems report no size, and so can never be seen to fill up.
        if disk.f_blocks == 0 {
            return Ok(DiskUsage { size: u64::MAX / 2, free: u64::MAX / 2 });
        }
        Ok(DiskUsage { size: disk.f_blocks * disk.f_frsize, free: disk.f_bavail * disk.f_frsize })
    }

    pub fn free(self) -> u64 {
        self.free
    }

    /// Shrinks the write buffers for a small disk, so that flushes and compactions fit into its headroom.
    pub fn fit(self, budget: &mut StoreBudget) {
        if self.size < SMALL_DISK / budget.scale as u64 {
            budget.write_buffer = (self.size / WRITE_BUFFERS_PER_SMALL_DISK).max(MIN_WRITE_BUFFER) as usize;
            budget.is_disk_small = true;
        }
    }

    /// Whether a store could be opened for writing, which flushes its write-ahead logs. If those are long, each vain
    /// attempt would stop its reads for as long as a restart does.
    pub fn has_room_to_open(self, log_bytes: u64) -> bool {
        self.free >= if log_bytes > 2 * RESERVE_STEP { log_bytes } else { self.least_free() }
    }

    fn least_free(self) -> u64 {
        self.reserve(0) / 2
    }

    fn reserve(self, store_bytes: u64) -> u64 {
        let steps = (1 + store_bytes / STORE_PER_RESERVE_STEP).min(MAX_RESERVE_STEPS);
        (self.size / 8).min(steps * RESERVE_STEP)
    }

    /// The disk is nearly full when less than this is left, including the reserve.
    fn headroom(self, store_bytes: u64) -> u64 {
        (2 * RESERVE_STEP + store_bytes / 4).min(MAX_HEADROOM).min(self.size / 4)
    }
}

/// Decides whether the disk is nearly full, and creates and deletes the reserve.
pub struct SpaceMonitor {
    folder: PathBuf,
    is_nearly_full: bool,
    size: u64,
    free: u64,
    room: Option<u64>,
    had_room_at: Instant,
}

impl SpaceMonitor {
    pub fn new(folder: &Path) -> SpaceMonitor {
        SpaceMonitor {
            folder: folder.into(),
            is_nearly_full: false,
            size: 0,
            free: 0,
            room: None,
            had_room_at: Instant::now(),
        }
    }

    /// How long the next check may wait. A bulk load must not be able to use up the headroom meanwhile.
    pub fn time_until_next_check(&self) -> Duration {
        Duration::from_millis((self.free / MAX_BYTES_PER_MS).max(MIN_CHECK_INTERVAL_MS))
    }

    /// How many more bytes the store may take before the disk is nearly full, as of the last check.
    pub fn room(&self) -> Option<u64> {
        self.room
    }

    /// The free bytes of the disk, as of the last check.
    pub fn free(&self) -> Option<u64> {
        self.room.map(|_| self.free)
    }

    /// How many of the free bytes can be taken without the release of the reserve, as of the last check.
    pub fn usable(&self) -> Option<u64> {
        self.free().map(|free| free.saturating_sub(DiskUsage { size: self.size, free }.least_free()))
    }

    /// The space of feeds that take this much now, as of the last check.
    pub fn for_feeds(&self, used: u64) -> Option<FeedSpace> {
        self.room.map(|room| FeedSpace { disk: self.size, room, used })
    }

    /// Returns whether the disk is nearly full.
    pub fn check(&mut self, store_bytes: u64) -> bool {
        let Ok(usage) = DiskUsage::of(&self.folder) else { return self.is_nearly_full };
        (self.size, self.free) = (usage.size, usage.free);
        let left = usage.free + self.adjust_reserve(usage, store_bytes);
        // Writes resume only above a higher mark, so that they do not stop and start with every compaction.
        let headroom = usage.headroom(store_bytes);
        self.room = Some(left.saturating_sub(headroom + headroom / 8));
        let is_nearly_full = left < if self.is_nearly_full { headroom + headroom / 8 } else { headroom };
        if std::mem::replace(&mut self.is_nearly_full, is_nearly_full) != is_nearly_full {
            self.announce(left, headroom + headroom / 8);
        }
        is_nearly_full
    }

    /// Creates or deletes the reserve if that is due, and returns the size that it had before.
    fn adjust_reserve(&mut self, usage: DiskUsage, store_bytes: u64) -> u64 {
        let path = self.folder.join(RESERVE);
        let held = fs::metadata(&path).map_or(0, |file| file.len());
        let size = usage.reserve(store_bytes);
        let is_wanted_within = |reserves| size > RESERVE_STEP || usage.free <= reserves * size;
        if usage.has_room_to_open(0) {
            self.had_room_at = Instant::now();
        }
        if held > 0 && (self.had_room_at.elapsed() > RELEASE_AFTER || !is_wanted_within(32)) {
            release_reserve(&self.folder);
        } else if held < size && usage.free >= 3 * size && is_wanted_within(16) {
            let allocate = |file| Ok(rustix::fs::fallocate(file, FallocateFlags::empty(), 0, size)?);
            if File::create(&path).and_then(allocate).is_err() {
                release_reserve(&self.folder);
            }
        }
        held
    }

    fn announce(&self, left: u64, needed: u64) {
        if self.is_nearly_full {
            tracing::warn!(
                "the disk of {} is nearly full, with {} MiB left. Shards that depend on it take only deletes until {} MiB are free",
                self.folder.display(),
                left / MIB,
                needed.div_ceil(MIB)
            );
        } else {
            tracing::info!("the disk has room again");
        }
    }
}

/// Gives the reserve's space back to the file system, if the node holds a reserve.
pub(super) fn release_reserve(folder: &Path) {
    _ = fs::remove_file(folder.join(RESERVE));
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_reserve_reopens_a_store_whose_buffers_have_grown() {
        // The least store that keeps each growth, and its logs when they are an eighth beyond their limit.
        for (store_gib, log_mib) in [(16, 576), (32, 1152), (64, 2304)] {
            let full = DiskUsage { size: 1 << 40, free: 0 };
            let released = DiskUsage { free: full.reserve(store_gib << 30), ..full };
            assert!(released.has_room_to_open(log_mib * MIB), "{store_gib} GiB");
            assert!(released.free < full.headroom(store_gib << 30) / 2);
        }
    }

    #[test]
    fn a_store_with_a_long_log_is_not_opened_for_writing_until_that_can_be_flushed() {
        let has_room = |free, log| DiskUsage { size: 1 << 40, free: free * MIB }.has_room_to_open(log * MIB);
        assert_eq!(
            [has_room(127, 0), has_room(128, 300), has_room(1999, 2000), has_room(2000, 2000)],
            [false, true, false, true]
        );
    }
}
