//! Decides how large the write buffers are, as a multiple of their smallest size.
//!
//! Each level that a row passes through rewrites it several times, and the number of levels follows the store's size over
//! the buffers'. So the buffers of a large store *grow*, and with them the write-ahead logs, level 0 and the compactions.
//! That takes memory, free disk and a longer restart, so they grow only as far as the store's size calls for, and they
//! shrink again long before the disk is nearly full. `journal/sizing-the-store.md` has the measurements.

/// A restart replays up to twice a buffer of log.
pub const MAX_GROWTH: usize = 8;
/// The graph must have this many of the grown buffers' worth of tables.
const TABLES_PER_BUFFER: u64 = 128;
/// The disk must have room for this many, which is four times what the largest compaction writes.
const FREE_DISK_PER_BUFFER: u64 = 256;
/// Each step of growth takes the memory of this many of the graph's smallest buffers: three for the graph, and two for the
/// other spaces.
pub const MEMORY_PER_STEP: usize = 5;

/// What the buffers' size depends on, in bytes.
#[derive(Clone, Copy)]
pub struct Room {
    pub tables: u64,
    pub free_disk: u64,
    /// What the item cache could still lend, after the tables' summaries.
    pub spare_memory: usize,
}

/// Returns a power of two. The `present` growth stays until the tables or the free disk are down to half of what it calls
/// for, since compactions make both swing, and each change moves the levels.
pub fn choose(present: usize, smallest_buffer: usize, room: Room) -> usize {
    let fits = |&growth: &usize| {
        let buffer = (growth * smallest_buffer) as u64 / if growth <= present { 2 } else { 1 };
        room.tables >= TABLES_PER_BUFFER * buffer
            && room.free_disk >= FREE_DISK_PER_BUFFER * buffer
            && room.spare_memory >= (growth - 1) * MEMORY_PER_STEP * smallest_buffer
    };
    (1..=MAX_GROWTH.ilog2()).rev().map(|doublings| 1 << doublings).find(fits).unwrap_or(1)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn growth(present: usize, tables_gib: u64, free_gib: u64, memory_gib: usize) -> usize {
        let room =
            Room { tables: tables_gib << 30, free_disk: free_gib << 30, spare_memory: memory_gib << 30 };
        choose(present, 128 << 20, room)
    }

    #[test]
    fn the_scarcest_of_data_disk_and_memory_decides() {
        assert_eq!([31, 32, 64, 128, 9000].map(|tables| growth(1, tables, 9000, 99)), [1, 2, 4, 8, 8]);
        assert_eq!([63, 64, 128, 256].map(|free| growth(1, 9000, free, 99)), [1, 2, 4, 8]);
        assert_eq!([0, 1, 2, 5].map(|memory| growth(8, 9000, 9000, memory)), [1, 2, 4, 8]);
    }

    #[test]
    fn a_compaction_does_not_undo_a_growth_but_a_filling_disk_does_at_four_times_the_largest_headroom() {
        assert_eq!(growth(8, 128, 256 - 64, 99), 8);
        assert_eq!([127, 63, 32, 31].map(|free| growth(8, 9000, free, 99)), [4, 2, 2, 1]);
    }
}
