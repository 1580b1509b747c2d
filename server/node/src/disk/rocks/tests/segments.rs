//! The feed's tables, which are written once and deleted whole. The store is a scale model, to keep it small.

use super::*;
use crate::memory::LeaderBudget;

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
    let budget = LeaderBudget::of_model(192 << 20, 0, 128).store;
    let rocks =
        RocksEngine::open(disk.folder.path(), budget, false, DiskMetrics::new(&Registry::new())).unwrap();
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
#[ignore]
fn trial_of_many_shards() {
    let var = |name| std::env::var(name).unwrap().parse::<u32>().unwrap();
    let (shards, mib) = (var("SHARDS"), var("MIB"));
    let disk = TestDisk::new();
    let budget = LeaderBudget::of_model(768 << 20, 0, 32).store;
    let rocks =
        RocksEngine::open(disk.folder.path(), budget, false, DiskMetrics::new(&Registry::new())).unwrap();
    let mut row = 0;
    for round in 1..=mib {
        let values = (0..1024).map(|_| {
            row += 1;
            let key = key(rand::random_range(0..shards) as u16, row);
            ((Space::Feed, key), Some(Bytes::from(rand::random::<[u8; 950]>().to_vec())))
        });
        rocks.write(Batch { values: values.collect(), cleared: Vec::new() }.into()).unwrap();
        end_a_snapshot(&rocks);
        if round % (mib / 3) == 0 {
            let io = fs::read_to_string("/proc/self/io").unwrap();
            let written: f64 = io.lines().nth(1).unwrap()[7..].parse().unwrap();
            let tables = merged_tables(&rocks).len();
            println!(
                "{round} MiB: written {:.1} times, in {tables} tables",
                written / f64::from(round) / 1e6
            );
        }
    }
}
