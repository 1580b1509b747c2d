//! Decides how large the write buffers are, as a multiple or a fraction of their usual size.
//!
//! Each level that a row passes through rewrites it several times, and the number of levels follows the store's size over
//! the buffers'. So the buffers of a large store *grow*, and with them the write-ahead logs, level 0 and the compactions.
//! That takes memory, free disk and a longer restart, so they grow only as far as the store's size calls for.
//! `journal/sizing-the-store.md` has the measurements.
//!
//! The largest compaction writes dozens of buffers before it frees anything. So the buffers shrink with the free disk, also
//! below their usual size, and that compaction fits however little is left.

/// A restart replays up to twice a buffer of log.
pub const MAX_GROWTH: usize = 8;
/// The graph must have this many of the grown buffers' worth of tables.
const TABLES_PER_BUFFER: u64 = 128;
/// The disk must have room for this many, which is four times what the largest compaction writes.
const FREE_DISK_PER_BUFFER: u64 = 256;
/// Each step of growth takes the memory of this many of the graph's usual buffers: three for the graph, and two for the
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

/// The size of the write buffers, and of all that follows them. Both numbers are powers of two, and one of them is 1.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Buffers {
    pub growth: usize,
    pub shrinkage: usize,
}

impl Buffers {
    pub const USUAL: Buffers = Buffers { growth: 1, shrinkage: 1 };

    /// What becomes of a usual size.
    pub fn resize(self, bytes: usize) -> usize {
        bytes * self.growth / self.shrinkage
    }
}

/// The `present` size stays until the tables or the free disk are down to half of what it calls for, since compactions make
/// both swing, and each change moves the levels. For the same reason, the buffers grow only with memory to spare.
pub fn choose(present: Buffers, usual_buffer: usize, least_buffer: usize, room: Room) -> Buffers {
    let fits = |buffers: &Buffers| {
        let is_larger = buffers.resize(usual_buffer) > present.resize(usual_buffer);
        let buffer = buffers.resize(usual_buffer) as u64 / if is_larger { 1 } else { 2 };
        let memory = (buffers.growth - 1) * MEMORY_PER_STEP * usual_buffer;
        (buffers.growth == 1 || room.tables >= TABLES_PER_BUFFER * buffer)
            && room.free_disk >= FREE_DISK_PER_BUFFER * buffer
            && room.spare_memory >= if is_larger { memory + memory / 4 } else { memory }
    };
    let grown = (1..=MAX_GROWTH.ilog2()).rev().map(|it| Buffers { growth: 1 << it, shrinkage: 1 });
    let most_halvings = (usual_buffer / least_buffer).max(1).ilog2();
    let shrunk = |halvings: u32| Buffers { growth: 1, shrinkage: 1 << halvings };
    grown.chain((0..most_halvings).map(shrunk)).find(fits).unwrap_or(shrunk(most_halvings))
}

#[cfg(test)]
mod tests {
    use super::*;

    fn growth(present: usize, tables_gib: u64, free_gib: u64, memory_gib: usize) -> usize {
        let room =
            Room { tables: tables_gib << 30, free_disk: free_gib << 30, spare_memory: memory_gib << 30 };
        choose(Buffers { growth: present, shrinkage: 1 }, 128 << 20, 2 << 20, room).growth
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

    #[test]
    fn the_buffers_do_not_follow_each_swing_of_the_tables_summaries() {
        let after = |present, spare_mib: usize| {
            let room = Room { tables: 1 << 40, free_disk: 1 << 40, spare_memory: spare_mib << 20 };
            choose(present, 128 << 20, 2 << 20, room)
        };
        let swings = [700, 630, 700, 630, 700, 810, 700];
        let mut buffers = Buffers { growth: 2, shrinkage: 1 };
        let growths = swings.map(|spare_mib| {
            buffers = after(buffers, spare_mib);
            buffers.growth
        });
        assert_eq!(growths, [2, 1, 1, 1, 1, 2, 2]);
    }

    #[test]
    fn the_largest_compaction_fits_into_the_free_disk_down_to_the_reserve() {
        let mut buffers = Buffers { growth: MAX_GROWTH, shrinkage: 1 };
        for free_disk in (1..=2000).rev().map(|it| it * (256 << 20)) {
            buffers = choose(
                buffers,
                128 << 20,
                2 << 20,
                Room { tables: 1 << 40, free_disk, spare_memory: 1 << 40 },
            );
            // Writes stop at 64 tables at level 0, and the base level has 24 buffers.
            assert!(buffers.resize(128 << 20) as u64 * (64 + 24) < free_disk);
        }
    }
}
