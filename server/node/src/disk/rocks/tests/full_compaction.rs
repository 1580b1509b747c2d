//! Full compactions, which take deleted rows off the disk.

use std::process::Command;
use std::time::Duration;

use super::*;
use crate::disk::erased_through;

const WEEK: Duration = Duration::from_secs(7 * 24 * 3600);

fn is_on_disk(disk: &TestDisk, value: &[u8]) -> bool {
    let mut files = fs::read_dir(disk.path(STORE))
        .unwrap()
        .map(|entry| fs::read(entry.unwrap().path()).unwrap_or_default());
    files.any(|bytes| bytes.windows(value.len()).any(|part| part == value))
}

#[test]
fn a_pass_in_many_slices_erases_deleted_rows_from_the_last_level_and_keeps_the_others() {
    let mut disk = TestDisk::new();
    let rocks = disk.open();
    for shard in 0..SHARDS {
        disk.ingest(&rocks, shard, 0..ROWS, 1);
    }
    disk.write_shard(&rocks, 6, 2);
    compact(&rocks);
    let value_of = |shard, row| value(Space::Graph, &key(shard, row), 1);
    let values = [1, 7].into_iter().map(|shard| ((Space::Graph, key(shard, 5)), None)).collect();
    disk.write(
        &rocks,
        Batch { values, cleared: vec![(Space::Graph, keys_of(4)), (Space::Feed, key(6, 0)..key(6, 9))] },
    );
    let deleted = [value_of(1, 5), value_of(4, 0), value_of(7, 5), value(Space::Feed, &key(6, 3), 2)];
    assert!(deleted.iter().all(|value| is_on_disk(&disk, value)));

    // This folder has no record of a pass, so one is due.
    let mut compaction = FullCompaction::new(&rocks, WEEK);
    compaction.slice_bytes = 1;
    let mut calls = 0;
    while !disk.path(erased_through::FILE).exists() {
        compaction.advance(&rocks);
        calls += 1;
        assert!(calls < 100, "the pass does not end");
    }
    assert!(calls > 3);
    assert!(!deleted.iter().any(|value| is_on_disk(&disk, value)));
    for ((space, key), value) in &disk.expected {
        assert_eq!(rocks.get(*space, key).unwrap().as_ref(), Some(value));
    }

    // After a restart, the next pass is not due.
    let tables = rocks.view().instance.tables().unwrap();
    let mut compaction = FullCompaction::new(&rocks, WEEK);
    (0..3).for_each(|_| compaction.advance(&rocks));
    assert_eq!(rocks.view().instance.tables().unwrap(), tables);
}

#[test]
fn a_copy_of_the_folder_neither_moves_the_time_of_the_last_pass_nor_puts_off_the_next() {
    let disk = TestDisk::new();
    let rocks = disk.open();
    erased_through::write(disk.folder.path(), std::time::UNIX_EPOCH + WEEK).unwrap();
    let record = fs::read(disk.path(erased_through::FILE)).unwrap();
    for (copy, seconds) in [(&record[..], WEEK.as_secs()), (&record[1..], 0), (&[], 0)] {
        fs::write(disk.path(erased_through::FILE), copy).unwrap();
        let mut compaction = FullCompaction::new(&rocks, WEEK);
        assert_eq!(rocks.metrics.erased_through.get(), seconds as i64);
        compaction.advance(&rocks);
        assert!(compaction.is_running());
    }
}

/// Runs a pass to its end, and returns whether it succeeded. RocksDB deletes a failed compaction's output only a second
/// later, so this also waits for that.
fn run_pass(compaction: &mut FullCompaction, rocks: &RocksEngine) -> bool {
    compaction.request();
    compaction.advance(rocks);
    while compaction.is_running() {
        compaction.advance(rocks);
    }
    rocks.view().instance.db.wait_for_compact(&Default::default()).unwrap();
    !compaction.has_failed()
}

/// A small file system that is unmounted when dropped.
struct Volume(PathBuf);

impl Drop for Volume {
    fn drop(&mut self) {
        _ = Command::new("umount").arg("--lazy").arg(&self.0).output();
    }
}

/// A disk of 64 MiB.
fn small_disk() -> (TestDisk, Volume) {
    let folder = TempDir::new().unwrap();
    let path = folder.path().to_owned();
    let mount = Command::new("mount").args(["-t", "tmpfs", "-o", "size=64m", "tmpfs"]).arg(&path).output();
    assert!(mount.is_ok_and(|mount| mount.status.success()), "cannot mount a tmpfs: this test needs root");
    SyncedPosition::NoStore.reset(&path).unwrap();
    (TestDisk { folder, expected: Rows::new() }, Volume(path))
}

/// Fills the disk with another file, but for this many bytes.
fn leave_free(disk: &TestDisk, bytes: u64) {
    let filler = disk.path("filler");
    assert!(fs::write(&filler, vec![1; 64 << 20]).is_err());
    open_for_writing(&filler).set_len(file_length(&filler) - bytes).unwrap();
}

fn store_bytes(rocks: &RocksEngine) -> u64 {
    rocks.view().instance.tables().unwrap().iter().map(|(_, size)| size).sum()
}

#[test]
fn a_compaction_that_has_run_out_of_space_does_not_stop_the_one_that_would_make_room() {
    let (mut disk, _volume) = small_disk();
    let mut budget = crate::memory::LeaderBudget::new(0, 0).store;
    // Each write-ahead log takes this much of the disk at once.
    budget.write_buffer = 256 << 10;
    let rocks =
        RocksEngine::open(disk.folder.path(), budget, false, DiskMetrics::new(&Registry::new())).unwrap();
    disk.ingest(&rocks, 0, 0..50_000, 1);
    let mut compaction = FullCompaction::new(&rocks, WEEK);
    assert!(run_pass(&mut compaction, &rocks));

    leave_free(&disk, 4 << 20);
    assert!(!run_pass(&mut compaction, &rocks), "there is no room for a copy of the tables");

    disk.write(&rocks, Batch { cleared: vec![(Space::Graph, key(0, ROWS)..key(1, 0))], ..Batch::default() });
    assert!(run_pass(&mut compaction, &rocks));
    assert!(store_bytes(&rocks) < 1 << 20);
    disk.assert_intact(&rocks);
}

#[test]
fn a_compaction_leaves_the_last_of_the_disk_to_the_log() {
    let (mut disk, _volume) = small_disk();
    let rocks = disk.open_model(128, false);
    disk.ingest(&rocks, 0, 0..5000, 1);
    let mut compaction = FullCompaction::new(&rocks, WEEK);
    assert!(run_pass(&mut compaction, &rocks));

    leave_free(&disk, 3 * store_bytes(&rocks));
    assert!(!run_pass(&mut compaction, &rocks), "the copy of the table would have fitted, but only just");
    disk.write_shard(&rocks, 1, 1);
    disk.assert_intact(&rocks);
}

#[test]
fn deletes_free_space_although_the_disk_has_no_room_to_merge_level_0() {
    const TABLES: u32 = 20;
    let (mut disk, _volume) = small_disk();
    let rocks = disk.open_model(128, false);
    let instance = &rocks.view().instance;
    // The disk is filled at a stroke, so the buffers have not shrunk.
    instance.fit_buffers(&rocks.memory, u64::MAX);
    let trigger = [("level0_file_num_compaction_trigger", "47")];
    instance.db.set_options_cf(instance.family(Space::Graph), &trigger).unwrap();
    // Each table spans all keys, as with any real traffic.
    let keys = |table| (0..6000).map(move |row| key(0, row * 2 * TABLES + table));
    let rows =
        |table| keys(table).map(|key| ((Space::Graph, key.clone()), Some(value(Space::Graph, &key, 1))));
    for table in 0..2 * TABLES {
        disk.write(&rocks, Batch { values: rows(table).collect(), cleared: Vec::new() });
        rocks.flush();
        if table + 1 == TABLES {
            rocks.compact(all_store_keys());
        }
    }
    let before = store_bytes(&rocks);
    assert!(instance.tables_at_level_0() >= TABLES.into());
    // This is the reserve of such a disk. Level 0 takes half as much again.
    leave_free(&disk, 8 << 20);

    let deleted = disk.expected.keys().step_by(3).map(|key| (key.clone(), None)).collect();
    disk.write(&rocks, Batch { values: deleted, cleared: Vec::new() });
    let mut compaction = FullCompaction::new(&rocks, WEEK);
    for calls in 0.. {
        assert!(calls < 10_000 && !compaction.has_failed(), "the pass has failed, or does not end");
        rocks.fit_to_memory();
        compaction.advance(&rocks);
        if disk.path(erased_through::FILE).exists() {
            break;
        }
    }
    assert!(store_bytes(&rocks) < before / 5 * 4);
    rocks.fit_to_memory();
    assert!(!instance.is_cramped(Space::Graph));
    disk.assert_intact(&rocks);
}

/// The busy shard's rows are merged into the last level, between the old tables of the others.
#[test]
fn a_pass_beside_a_trickle_of_writes_ends_and_rewrites_each_row_about_once() {
    let mut disk = TestDisk::new();
    let rocks = disk.open_model(128, false);
    for (space, shard) in
        [Space::Graph, Space::Feed].into_iter().flat_map(|it| (0..SHARDS).map(move |n| (it, n)))
    {
        let rows = (0..15_000)
            .map(|row| key(shard, row))
            .map(|it| ((space, it.clone()), Some(value(space, &it, 1))));
        disk.write(&rocks, Batch { values: rows.collect(), cleared: Vec::new() });
    }
    rocks.flush();
    rocks.compact(all_store_keys());
    let tables = || BTreeMap::from_iter(rocks.view().instance.tables().unwrap());
    let (old, mut written) = (tables(), BTreeMap::new());

    let mut compaction = FullCompaction::new(&rocks, WEEK);
    compaction.slice_bytes = 8 << 20;
    for version in 2.. {
        assert!(version < 100 && !compaction.has_failed(), "the pass has failed, or does not end");
        disk.write_shard(&rocks, 2, version);
        compaction.advance(&rocks);
        written.extend(tables());
        if disk.path(erased_through::FILE).exists() {
            break;
        }
    }
    assert!(tables().keys().all(|number| !old.contains_key(number)));
    written.retain(|number, _| !old.contains_key(number));
    let [old, written] = [old, written].map(|tables| tables.values().sum::<u64>());
    assert!(written < old / 10 * 11, "{written} bytes were written for {old}");
    disk.assert_intact(&rocks);
}
