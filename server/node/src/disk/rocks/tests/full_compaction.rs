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
struct Volume<'a>(&'a Path);

impl Drop for Volume<'_> {
    fn drop(&mut self) {
        _ = Command::new("umount").arg("--lazy").arg(self.0).output();
    }
}

#[test]
fn a_compaction_that_has_run_out_of_space_does_not_stop_the_one_that_would_make_room() {
    let folder = TempDir::new().unwrap();
    let path = folder.path().to_owned();
    let mount = Command::new("mount").args(["-t", "tmpfs", "-o", "size=64m", "tmpfs"]).arg(&path).output();
    assert!(mount.is_ok_and(|mount| mount.status.success()), "cannot mount a tmpfs: this test needs root");
    let mut disk = TestDisk { folder, expected: Rows::new() };
    let _volume = Volume(&path);
    SyncedPosition::NoStore.reset(&path).unwrap();
    let mut budget = crate::memory::LeaderBudget::new(0, 0).store;
    // Each write-ahead log takes this much of the disk at once.
    budget.write_buffer = 256 << 10;
    let rocks = RocksEngine::open(&path, budget, false, DiskMetrics::new(&Registry::new())).unwrap();
    disk.ingest(&rocks, 0, 0..50_000, 1);
    let mut compaction = FullCompaction::new(&rocks, WEEK);
    assert!(run_pass(&mut compaction, &rocks));

    let filler = disk.path("filler");
    assert!(fs::write(&filler, vec![1; 64 << 20]).is_err());
    open_for_writing(&filler).set_len(file_length(&filler) - (2 << 20)).unwrap();
    assert!(!run_pass(&mut compaction, &rocks), "there is no room for a copy of the tables");

    disk.write(&rocks, Batch { cleared: vec![(Space::Graph, key(0, ROWS)..key(1, 0))], ..Batch::default() });
    assert!(run_pass(&mut compaction, &rocks));
    assert!(rocks.view().instance.tables().unwrap().iter().map(|(_, size)| size).sum::<u64>() < 1 << 20);
    disk.assert_intact(&rocks);
}
