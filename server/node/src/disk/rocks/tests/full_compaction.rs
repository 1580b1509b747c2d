//! Full compactions, which take deleted rows off the disk.

use std::time::Duration;

use super::*;
use crate::disk::data_folder::COMPACTED;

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

    // This folder has no identity file, so its age is unknown, and a pass is due.
    let mut compaction = FullCompaction::new(&rocks, WEEK);
    compaction.slice_bytes = 1;
    let mut calls = 0;
    while !disk.path(COMPACTED).exists() {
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
