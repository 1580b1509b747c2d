//! Write buffers that grow with the store, and shrink as its disk fills. The store is a scale model, to keep it small.

use super::*;
use crate::memory::LeaderBudget;

const BUFFER: usize = 128 << 10;
const ROOMY: u64 = 1 << 40;

fn open_model(disk: &TestDisk, read_only: bool) -> Arc<RocksEngine> {
    let budget = LeaderBudget::of_model(24 << 20, 0, 1024).store;
    assert_eq!(budget.write_buffer, BUFFER);
    RocksEngine::open(disk.folder.path(), budget, read_only, DiskMetrics::new(&Registry::new())).unwrap()
}

/// Adds tables that call for a growth of two, outside the shards that the tests check.
fn add_36_mib(rocks: &RocksEngine) {
    rocks.ingest(table(rocks, SHARDS, 0..350_000, 1)).unwrap();
}

/// What RocksDB says of the graph's buffers, to the nearest growth, and of its limit on the write-ahead logs.
fn growth_in_options(disk: &TestDisk) -> [usize; 2] {
    let text = fs::read_to_string(disk.newest_file("OPTIONS")).unwrap();
    let option = |name| text.lines().find_map(|line| line.trim().strip_prefix(name)?.parse::<usize>().ok());
    [
        option("write_buffer_size=").unwrap().div_ceil(BUFFER),
        option("max_total_wal_size=").unwrap() / (2 * BUFFER),
    ]
}

#[test]
fn buffers_grow_at_the_item_caches_expense_stay_so_through_a_restart_and_shrink_when_the_disk_fills() {
    let mut disk = TestDisk::new();
    let rocks = open_model(&disk, false);
    rocks.view().instance.fit_buffers(&rocks.memory, ROOMY);
    assert_eq!((growth_in_options(&disk), rocks.borrowed_memory()), ([1, 1], 0));

    add_36_mib(&rocks);
    rocks.view().instance.fit_buffers(&rocks.memory, ROOMY);
    assert_eq!((growth_in_options(&disk), rocks.borrowed_memory()), ([2, 2], 5 * BUFFER));
    (1..30).for_each(|version| disk.write_all(&rocks, version));
    drop(rocks);

    let rocks = open_model(&disk, false);
    assert_eq!(growth_in_options(&disk), [2, 2]);
    disk.assert_intact(&rocks);
    rocks.view().instance.fit_buffers(&rocks.memory, 255 * BUFFER as u64);
    assert_eq!((growth_in_options(&disk), rocks.borrowed_memory()), ([1, 1], 0));
    disk.write_all(&rocks, 30);
    drop(rocks);
    disk.assert_intact(&open_model(&disk, true));
}

#[test]
fn a_repair_keeps_the_growth() {
    let mut disk = TestDisk::new();
    let rocks = open_model(&disk, false);
    add_36_mib(&rocks);
    rocks.view().instance.fit_buffers(&rocks.memory, ROOMY);
    disk.ingest(&rocks, 0, 0..ROWS, 1);
    let (table, offset) = disk.find_row(".sst", Space::Graph, &key(0, 200), 1);
    flip_bit(&table, offset, 0);

    disk.assert_right_or_refused(&rocks);
    assert_eq!(unreadable_shards(&rocks), [(Space::Graph, 0)]);
    assert_eq!(growth_in_options(&disk), [2, 2]);
}
