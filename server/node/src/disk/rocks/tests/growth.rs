//! Write buffers that grow with the store, and shrink as its disk fills. The store is a scale model, to keep it small.

use super::*;

const SCALE: usize = 1024;
const BUFFER: usize = (128 << 20) / SCALE;
const ROOMY: u64 = 1 << 40;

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
    let rocks = disk.open_model(SCALE, false);
    rocks.view().instance.fit_buffers(&rocks.memory, ROOMY);
    assert_eq!((growth_in_options(&disk), rocks.borrowed_memory()), ([1, 1], 0));

    add_36_mib(&rocks);
    rocks.view().instance.fit_buffers(&rocks.memory, ROOMY);
    assert_eq!((growth_in_options(&disk), rocks.borrowed_memory()), ([2, 2], 5 * BUFFER));
    (1..30).for_each(|version| disk.write_all(&rocks, version));
    drop(rocks);

    let rocks = disk.open_model(SCALE, false);
    assert_eq!(growth_in_options(&disk), [2, 2]);
    disk.assert_intact(&rocks);
    rocks.view().instance.fit_buffers(&rocks.memory, 255 * BUFFER as u64);
    assert_eq!((growth_in_options(&disk), rocks.borrowed_memory()), ([1, 1], 0));
    disk.write_all(&rocks, 30);
    drop(rocks);
    disk.assert_intact(&disk.open_model(SCALE, true));
}

#[cfg(target_os = "linux")]
#[test]
fn compactions_have_the_priority_of_their_process() {
    let disk = TestDisk::with_two_versions();
    compact(&disk.open());
    let niceness = |stat: &str| stat.rsplit_once(") ").unwrap().1.split(' ').nth(16).unwrap().to_owned();
    let threads = fs::read_dir("/proc/self/task").unwrap();
    let stats = threads.filter_map(|thread| fs::read_to_string(thread.ok()?.path().join("stat")).ok());
    let of_compactions =
        Vec::from_iter(stats.filter(|it| it.contains("rocksdb:low")).map(|it| niceness(&it)));
    let own = niceness(&fs::read_to_string("/proc/self/stat").unwrap());
    assert!(!of_compactions.is_empty() && of_compactions.iter().all(|it| *it == own), "{of_compactions:?}");
}

#[test]
fn a_repair_keeps_the_growth() {
    let mut disk = TestDisk::new();
    let rocks = disk.open_model(SCALE, false);
    add_36_mib(&rocks);
    rocks.view().instance.fit_buffers(&rocks.memory, ROOMY);
    disk.ingest(&rocks, 0, 0..ROWS, 1);
    let (table, offset) = disk.find_row(".sst", Space::Graph, &key(0, 200), 1);
    flip_bit(&table, offset, 0);

    disk.assert_right_or_refused(&rocks);
    assert_eq!(unreadable_shards(&rocks), [(Space::Graph, 0)]);
    assert_eq!(growth_in_options(&disk), [2, 2]);
}
