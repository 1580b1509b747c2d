//! Tables that bypass the write-ahead log, through restarts, power cuts and damage.

use super::*;
use crate::disk::synced_position::FILES;

/// Returns a store with version 1 of shard 0 in its write-ahead log, and then version 1 of shard 1 in an ingested table.
fn with_ingested_table() -> (TestDisk, Arc<RocksEngine>) {
    let mut disk = TestDisk::new();
    let rocks = disk.open();
    disk.write_shard(&rocks, 0, 1);
    disk.ingest(&rocks, 1, 0..ROWS, 1);
    (disk, rocks)
}

#[test]
fn a_gap_that_a_table_leaves_in_the_write_ahead_log_is_no_loss() {
    for flushed in [None, Some(Space::Graph), Some(Space::Log)] {
        let (mut disk, rocks) = with_ingested_table();
        if let Some(space) = flushed {
            let instance = &rocks.view().instance;
            instance.db.flush_cf(instance.family(space)).unwrap();
        }
        disk.ingest(&rocks, 2, 0..ROWS, 1);
        disk.write_shard(&rocks, 3, 1);
        disk.ingest(&rocks, 0, 0..ROWS / 2, 2);
        drop(rocks);
        disk.assert_intact(&disk.try_open(true).unwrap());
        disk.assert_intact(&disk.open());
        disk.assert_intact(&disk.open());
    }
}

/// Rewrites some rows of shard 1 with so much data that they go through a table, and deletes others.
fn large_batch() -> Batch {
    let large = Bytes::from(vec![7; LARGE_BATCH_BYTES / 90]);
    let puts = (0..100).map(|row| ((Space::Graph, key(1, row)), Some(large.clone())));
    let deletes = (100..200).map(|row| ((Space::Graph, key(1, row)), None));
    let cleared = vec![(Space::Graph, key(1, 50)..key(1, 150))];
    Batch { values: puts.chain(deletes).collect(), cleared }
}

#[test]
fn a_large_batch_that_goes_through_a_table_has_the_effect_of_any_other() {
    let mut disk = TestDisk::with_two_versions();
    let rocks = disk.open();
    disk.write(&rocks, large_batch());
    disk.assert_intact(&rocks);
    drop(rocks);
    disk.assert_intact(&disk.open());
}

#[test]
fn a_salvage_keeps_the_rows_of_a_large_batch_and_not_those_that_it_replaced() {
    let mut disk = TestDisk::with_two_versions();
    let rocks = disk.open();
    compact(&rocks);
    disk.write(&rocks, large_batch());
    drop(rocks);
    disk.files("MANIFEST").into_iter().for_each(|manifest| fs::remove_file(manifest).unwrap());

    let rocks = disk.open();
    assert_eq!(reported_damage(&rocks), Some(StoreDamage::Salvaged));
    for key in (0..ROWS).map(|row| key(1, row)) {
        assert!(rocks.get(Space::Graph, &key).unwrap().as_ref() == disk.expected.get(&(Space::Graph, key)));
    }
}

#[test]
fn a_salvage_keeps_the_whole_of_a_large_batch_that_a_crash_has_interrupted() {
    for restarts_first in [false, true] {
        let mut disk = TestDisk::with_two_versions();
        let rocks = disk.open();
        disk.expect(&large_batch());
        rocks.ingest_batch(&large_batch(), None).unwrap();
        drop(rocks);
        if restarts_first {
            let rocks = disk.open();
            disk.assert_intact(&rocks);
            let later = [((Space::Graph, key(1, 7)), Some(Bytes::from("later")))].into_iter().collect();
            disk.write(&rocks, Batch { values: later, cleared: Vec::new() });
        }
        for _ in 0..2 {
            disk.files("MANIFEST").into_iter().for_each(|manifest| fs::remove_file(manifest).unwrap());
            let rocks = disk.open();
            for key in (0..ROWS).map(|row| key(1, row)) {
                assert!(
                    rocks.get(Space::Graph, &key).unwrap().as_ref()
                        == disk.expected.get(&(Space::Graph, key))
                );
            }
        }
    }
}

#[test]
fn a_start_on_a_full_disk_leaves_a_large_batch_for_the_next_start_to_finish() {
    let mut disk = TestDisk::with_two_versions();
    let rocks = disk.open();
    disk.expect(&large_batch());
    rocks.ingest_batch(&large_batch(), None).unwrap();
    *rocks.write_lock.write().unwrap() = Err(DiskError::Failed("No space left on device".into()));
    let started = rocks.finish_large_batches();
    drop(rocks);

    disk.files("MANIFEST").into_iter().for_each(|manifest| fs::remove_file(manifest).unwrap());
    let rocks = disk.open();
    for key in (0..ROWS).map(|row| key(1, row)) {
        assert!(rocks.get(Space::Graph, &key).unwrap().as_ref() == disk.expected.get(&(Space::Graph, key)));
    }
    assert!(started.is_err(), "a later write could have been undone by the salvage");
}

#[test]
fn damage_to_the_files_of_an_interrupted_large_batch_is_like_any_other() {
    for (name, offset) in [("keys", 0), ("keys", 30), ("table", 100)] {
        let mut disk = TestDisk::with_two_versions();
        let rocks = disk.open();
        disk.expect(&large_batch());
        let folder = rocks.ingest_batch(&large_batch(), None).unwrap();
        drop(rocks);
        flip_bit(&folder.join(name), offset, 7);
        let rocks = disk.open();
        scrub(&rocks);
        disk.assert_right_or_refused(&rocks);
        assert!(!folder.exists());
    }
}

#[test]
fn no_damage_to_the_files_of_a_large_batch_keeps_a_salvaged_store_closed() {
    let damages: [fn(&Path); 5] = [
        |file| fs::remove_file(file).unwrap(),
        |file| fs::write(file, "").unwrap(),
        |file| flip_bit(file, 0, 7),
        |file| flip_bit(file, fs::metadata(file).unwrap().len() / 2, 7),
        |file| flip_bit(file, fs::metadata(file).unwrap().len() - 2, 7),
    ];
    for (name, damage) in ["keys", "table"].into_iter().flat_map(|name| damages.map(|damage| (name, damage)))
    {
        let disk = TestDisk::with_two_versions();
        let folder = disk.open().ingest_batch(&large_batch(), None).unwrap();
        damage(&folder.join(name));
        disk.files("MANIFEST").into_iter().for_each(|manifest| fs::remove_file(manifest).unwrap());
        drop(disk.open());
        assert!(!folder.exists());
    }
}

#[test]
fn a_power_cut_straight_after_an_ingestion_loses_nothing() {
    let mut disk = TestDisk::new();
    let rocks = disk.open();
    disk.write_shard(&rocks, 0, 1);
    let wal = disk.newest_file(".log");
    let records = FILES.map(|name| fs::read(disk.path(name)).unwrap());
    let wal_before = fs::read(&wal).unwrap();
    disk.ingest(&rocks, 1, 0..ROWS, 1);
    drop(rocks);

    // The table has reached the MANIFEST, and the batch after it has not reached the disk.
    fs::write(&wal, wal_before).unwrap();
    for (name, record) in FILES.iter().zip(records) {
        fs::write(disk.path(name), record).unwrap();
    }
    disk.assert_intact(&disk.open());
}

#[test]
fn a_manifest_that_has_lost_the_ingestion_is_noticed_and_the_table_is_salvaged() {
    let (mut disk, rocks) = with_ingested_table();
    disk.write(&rocks, Batch { cleared: vec![(Space::Graph, key(1, 5)..key(1, 9))], ..Batch::default() });
    drop(rocks);
    let manifest = disk.newest_file("MANIFEST");
    open_for_writing(&manifest).set_len(file_length(&manifest) - 1).unwrap();

    let rocks = disk.open();
    assert_eq!(reported_damage(&rocks), Some(StoreDamage::Salvaged));
    disk.assert_right_or_refused(&rocks);
}

#[test]
fn a_write_ahead_log_that_has_lost_the_batches_before_a_table_is_noticed() {
    let (disk, rocks) = with_ingested_table();
    drop(rocks);
    open_for_writing(&disk.newest_file(".log")).set_len(100).unwrap();
    assert_eq!(reported_damage(&disk.open()), Some(StoreDamage::Salvaged));
}

#[test]
fn a_bad_block_in_an_ingested_table_costs_only_its_rows() {
    let (disk, rocks) = with_ingested_table();
    drop(rocks);
    let (table, offset) = disk.find_row(".sst", Space::Graph, &key(1, ROWS / 2), 1);
    flip_bit(&table, offset, 0);

    let rocks = disk.open();
    scrub(&rocks);
    assert_eq!((reported_damage(&rocks), unreadable_shards(&rocks)), (None, vec![(Space::Graph, 1)]));
    assert!(rocks.get(Space::Graph, &key(1, 0)).unwrap().is_some());
    compact(&rocks);
    disk.assert_right_or_refused(&rocks);
}

#[test]
fn a_table_that_waits_in_a_write_queue_is_already_visible() {
    let disk = TestDisk::new();
    let rocks = disk.open();
    let queue = crate::disk::WriteQueue::start(rocks.clone());
    let row = key(1, 7);
    let stall = rocks.lock_out_writes().unwrap();
    queue.ingest(table(&rocks, 1, 0..ROWS, 1)).unwrap();
    let snapshot = queue.snapshot();
    assert_eq!(snapshot.get(Space::Graph, &key(2, 0)).unwrap(), None, "other rows need not wait");

    drop(stall);
    for view in [&*snapshot, &queue as &dyn Read] {
        assert_eq!(view.get(Space::Graph, &row).unwrap(), Some(value(Space::Graph, &row, 1)));
    }
}

#[test]
fn a_table_that_is_dropped_leaves_no_file() {
    let disk = TestDisk::new();
    let rocks = disk.open();
    let entries = || fs::read_dir(disk.folder.path()).unwrap().count();
    let before = entries();
    let table = table(&rocks, 1, 0..ROWS, 1);
    assert_eq!(entries(), before + 1);
    drop(table);
    assert_eq!(entries(), before);
}

#[test]
fn a_table_of_a_feed_is_ingested_into_the_feeds_space_and_is_salvaged_there() {
    let disk = TestDisk::new();
    let rocks = disk.open();
    let keys = (0..=u8::MAX).map(|table| RawKey::from_slice(&[0, 1, 0, table, 7]));
    let key = keys.into_iter().find(|key| Space::of_state_key(key) == Space::Feed).unwrap();
    let mut writer = Box::new(RocksTableWriter::new(rocks.weak_self.clone(), 0));
    writer.put(key.clone(), "entries".into()).unwrap();
    rocks.ingest(writer.finish().unwrap()).unwrap();
    let rows = |rocks: &RocksEngine| Space::STATE.map(|space| rocks.get(space, &key).unwrap());
    assert_eq!(rows(&rocks), [None, Some("entries".into())]);

    drop(rocks);
    fs::remove_file(disk.newest_file("MANIFEST")).unwrap();
    assert_eq!(rows(&disk.open()), [None, Some("entries".into())]);
}

#[test]
fn only_the_engine_begins_a_new_manifest_and_no_ingestion_then_looks_like_damage() {
    let (mut disk, rocks) = with_ingested_table();
    let options = fs::read_to_string(disk.newest_file("OPTIONS")).unwrap();
    assert!(options.contains(&format!("max_manifest_file_size={}", usize::MAX / 2)));
    let first = disk.files("MANIFEST");
    rocks.limit_manifest().unwrap();
    assert_eq!(disk.files("MANIFEST"), first);

    let snapshot = rocks.snapshot();
    disk.write_shard(&rocks, 2, 1);
    rocks.renew_manifest(0).unwrap();
    assert_ne!(disk.files("MANIFEST"), first);
    assert_eq!((rocks.metrics.repairs.get(), scan(&*snapshot, Space::Graph, 1).0.len()), (0, ROWS as usize));
    disk.write_shard(&rocks, 3, 1);
    disk.ingest(&rocks, 4, 0..ROWS, 1);
    drop((snapshot, rocks));
    disk.assert_intact(&disk.open());
}

/// Commit 1d5d46e6 wrote such batches. Each names the sequence number that the next table then takes.
#[test]
fn empty_batches_around_ingested_tables_do_not_break_the_write_ahead_log() {
    for flushed in [None, Some(Space::Graph), Some(Space::Log)] {
        let (mut disk, rocks) = with_ingested_table();
        let instance = rocks.view().instance.clone();
        for shard in 2..5 {
            instance.db.write(rocksdb::WriteBatch::default()).unwrap();
            flushed.into_iter().for_each(|space| instance.db.flush_cf(instance.family(space)).unwrap());
            disk.ingest(&rocks, shard, 0..ROWS, 1);
            instance.db.write(rocksdb::WriteBatch::default()).unwrap();
            disk.write_shard(&rocks, 7, shard.into());
        }
        rocks.sync().unwrap();
        drop((instance, rocks));
        disk.assert_intact(&disk.try_open(true).unwrap());
        disk.assert_intact(&disk.open());
        disk.assert_intact(&disk.open());
    }
}

/// The previous release would take it for a break, after a rollback.
#[test]
fn no_batch_is_logged_empty() {
    let (_disk, rocks) = with_ingested_table();
    let before = rocks.last_sequence();
    rocks.write(Batch::default().into()).unwrap();
    assert_eq!(rocks.last_sequence(), before + 1);
}

/// Leaves the store's MANIFEST room for the short edit with which an ingestion begins, and not for the one that adds its table.
#[cfg(target_os = "linux")]
#[allow(unsafe_code)]
fn break_manifest(disk: &TestDisk) {
    use std::os::fd::AsRawFd;

    use rustix::fs::{MemfdFlags, SealFlags, fcntl_add_seals, memfd_create};
    let manifest = disk.newest_file("MANIFEST").canonicalize().unwrap();
    let mut descriptors = fs::read_dir("/proc/self/fd").unwrap().flatten();
    let open = descriptors.find(|it| fs::read_link(it.path()).is_ok_and(|file| file == manifest)).unwrap();
    let full = File::from(memfd_create("full", MemfdFlags::ALLOW_SEALING).unwrap());
    full.set_len(48).unwrap();
    fcntl_add_seals(&full, SealFlags::GROW).unwrap();
    // SAFETY: the descriptor stays open, and RocksDB stays its only owner.
    assert!(
        unsafe { libc::dup2(full.as_raw_fd(), open.file_name().to_str().unwrap().parse().unwrap()) } >= 0
    );
}

#[cfg(target_os = "linux")]
#[test]
fn a_sync_after_an_ingestion_that_the_manifest_has_refused_claims_no_write_that_is_missing() {
    let (disk, rocks) = with_ingested_table();
    break_manifest(&disk);
    assert!(rocks.ingest(table(&rocks, 2, 0..ROWS, 1)).is_err());
    // Another thread may sync before the leader has closed the store.
    _ = rocks.sync();
    _ = rocks.save_synced_position(rocks.last_sequence());
    drop(rocks);
    disk.assert_intact(&disk.open());
}
