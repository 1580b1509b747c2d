//! The feed's tables, which are merged once and deleted whole. The store is a scale model, to keep it small.

use super::*;

/// Appends this round's rows to each shard's feed, flushes them, and waits for the compactions.
fn append_round(disk: &mut TestDisk, rocks: &RocksEngine, round: u32) {
    let keys = (0..SHARDS).flat_map(|shard| (0..ROWS).map(move |row| key(shard, round * ROWS + row)));
    let values = keys.map(|key| ((Space::Feed, key.clone()), Some(value(Space::Feed, &key, 1))));
    disk.write(rocks, Batch { values: values.collect(), cleared: Vec::new() });
    rocks.flush();
    rocks.view().instance.db.wait_for_compact(&Default::default()).unwrap();
}

/// RocksDB looks for tables to rewrite whenever a snapshot ends.
fn end_a_snapshot(rocks: &RocksEngine) {
    drop(rocks.snapshot());
    rocks.view().instance.db.wait_for_compact(&Default::default()).unwrap();
}

/// The tables below level 0, by name, with their sizes.
fn merged_tables(rocks: &RocksEngine) -> BTreeMap<String, usize> {
    let files = rocks.view().instance.db.live_files().unwrap();
    files.into_iter().filter(|file| file.level > 0).map(|file| (file.name, file.size)).collect()
}

#[test]
fn a_feeds_rows_are_merged_about_once_however_long_it_grows_and_a_trim_frees_their_space() {
    let mut disk = TestDisk::new();
    let rocks = disk.open_model(128, false);
    (0..64).for_each(|round| append_round(&mut disk, &rocks, round));
    end_a_snapshot(&rocks);

    let before = merged_tables(&rocks);
    let mut written = BTreeMap::new();
    for round in 64..192 {
        append_round(&mut disk, &rocks, round);
        written.extend(merged_tables(&rocks));
        end_a_snapshot(&rocks);
        written.extend(merged_tables(&rocks));
    }
    written.retain(|name, _| !before.contains_key(name));
    let size = |tables: &BTreeMap<String, usize>| tables.values().sum::<usize>();
    let (added, full) = (size(&merged_tables(&rocks)) - size(&before), size(&merged_tables(&rocks)));
    assert!(size(&written) < added / 4 * 5, "{} bytes were written for {added}", size(&written));

    let cleared = (0..SHARDS).map(|shard| (Space::Feed, key(shard, 0)..key(shard, 160 * ROWS))).collect();
    disk.write(&rocks, Batch { cleared, ..Batch::default() });
    (192..208).for_each(|round| append_round(&mut disk, &rocks, round));
    assert!(size(&merged_tables(&rocks)) < full / 3);
    disk.assert_intact(&rocks);
}

#[test]
fn thousands_of_quiet_feeds_share_tables_of_the_usual_size() {
    let disk = TestDisk::new();
    let rocks = disk.open_model(32, false);
    for row in 0..12 {
        let row_of = |shard| (0..10).flat_map(move |part| value(Space::Feed, &key(shard, row), part));
        let values = (0..4096).map(|shard| ((Space::Feed, key(shard, row)), Some(row_of(shard).collect())));
        rocks.write(Batch { values: values.collect(), cleared: Vec::new() }.into()).unwrap();
        rocks.flush();
        end_a_snapshot(&rocks);
    }
    let tables = merged_tables(&rocks);
    let mean = tables.values().sum::<usize>() / tables.len();
    assert!(mean > 128 << 10, "{} tables have {mean} bytes each", tables.len());
}
