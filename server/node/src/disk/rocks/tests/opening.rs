//! How opening a store handles torn, damaged and missing logs.

use super::*;
use crate::disk::data_folder::NEXT_STORE;
use crate::disk::synced_position::FILES;

/// Returns a store that has version 1 of every row in tables, and version 2 synced in the write-ahead log.
fn disk_with_a_log() -> TestDisk {
    let mut disk = TestDisk::new();
    let rocks = disk.open();
    disk.write_all(&rocks, 1);
    rocks.flush();
    disk.write_all(&rocks, 2);
    disk
}

#[test]
fn garbage_or_zeros_after_the_synced_end_of_either_log_are_dropped_and_are_not_reported_as_damage() {
    let garbage = value(Space::Log, b"garbage", 0).repeat(500);
    for tail in [&[0; 3][..], &[0; 70_000], &garbage[..5], &garbage] {
        for file in [".log", "MANIFEST"] {
            let disk = disk_with_a_log();
            append(&disk.newest_file(file), tail);
            disk.assert_intact(&disk.open());
            assert!(disk.quarantined_files().is_empty());
        }
    }
}

/// Leaves two write-ahead logs that are both needed, each with the padding that an open one has.
fn disk_with_padded_logs() -> TestDisk {
    let mut disk = TestDisk::new();
    let rocks = disk.open();
    disk.write_all(&rocks, 1);
    let instance = rocks.view().instance.clone();
    instance.db.flush_cf(instance.family(Space::Log)).unwrap();
    disk.write_all(&rocks, 2);
    drop((rocks, instance));
    assert_eq!(disk.files(".log").len(), 2);
    for wal in disk.files(".log") {
        open_for_writing(&wal).set_len(file_length(&wal).next_multiple_of(32 << 10)).unwrap();
    }
    disk
}

#[test]
fn small_writes_pad_the_log_and_a_crash_then_loses_none_of_them() {
    let mut disk = TestDisk::new();
    let mut lengths = Vec::new();
    let rocks = disk.open();
    for row in 0..ROWS {
        let values = [((Space::Graph, key(0, row)), Some(value(Space::Graph, &key(0, row), 1)))];
        disk.write(&rocks, Batch { values: values.into_iter().collect(), cleared: Vec::new() });
        rocks.sync().unwrap();
        lengths.push(file_length(&disk.newest_file(".log")));
    }
    lengths.dedup();
    assert!(!cfg!(target_os = "linux") || lengths == [32 << 10, 64 << 10], "{lengths:?}");

    let wal = disk.newest_file(".log");
    let at_crash = fs::read(disk.newest_file(".log")).unwrap();
    drop(rocks);
    fs::write(wal, at_crash).unwrap();
    disk.assert_intact(&disk.try_open(true).unwrap());
    disk.assert_intact(&disk.open());
}

#[test]
fn the_padding_of_an_earlier_log_does_not_cut_off_the_later_one() {
    let disk = disk_with_padded_logs();
    disk.assert_intact(&disk.open());
    assert!(disk.quarantined_files().is_empty());
}

#[test]
fn synced_batches_that_have_turned_to_zeros_are_not_taken_for_padding() {
    for file in 0..2 {
        let mut disk = TestDisk::new();
        let rocks = disk.open();
        let mut ends = Vec::new();
        for version in [1, 2] {
            disk.write_all(&rocks, version);
            ends.push((disk.newest_file(".log"), file_length(&disk.newest_file(".log"))));
            let values = [((Space::Graph, key(0, 0)), None)].into_iter().collect();
            disk.write(&rocks, Batch { values, cleared: Vec::new() });
            rocks.sync().unwrap();
            if version == 1 {
                let instance = &rocks.view().instance;
                instance.db.flush_cf(instance.family(Space::Log)).unwrap();
            }
        }
        drop(rocks);
        let (wal, end) = &ends[file];
        open_for_writing(wal).set_len(*end).unwrap();
        open_for_writing(wal).set_len(end.next_multiple_of(32 << 10)).unwrap();
        assert!(reported_damage(&disk.open()).is_some());
    }
}

#[test]
fn unsynced_batches_after_a_gap_in_the_log_are_dropped() {
    let mut disk = disk_with_a_log();
    let rocks = disk.open();
    disk.write_all(&rocks, 3);
    let wal = disk.newest_file(".log");
    let synced = disk.expected.clone();
    let end = file_length(&wal);
    for shard in 0..SHARDS {
        disk.write_shard(&rocks, shard, 4);
    }
    drop(rocks);
    open_for_writing(&wal).write_all_at(&[0; 4096], end).unwrap();

    disk.expected = synced;
    disk.assert_intact(&disk.open());
}

#[test]
fn a_synced_batch_that_is_damaged_rolls_the_store_back_to_the_batch_before_it() {
    let mut disk = disk_with_a_log();
    let (wal, offset) = disk.find_row(".log", Space::Graph, &key(5, 7), 2);
    flip_bit(&wal, offset, 0);
    let original = fs::read(&wal).unwrap();
    for ((space, key), row) in disk.expected.iter_mut().filter(|((_, it), _)| *it >= key(5, 0)) {
        *row = value(*space, key, 1);
    }
    for _start in 0..2 {
        let rocks = disk.open();
        assert_eq!(reported_damage(&rocks), Some(StoreDamage::RolledBack));
        disk.assert_right_or_refused(&rocks);
    }
    assert!(disk.quarantined_files().contains(&original));
}

#[test]
fn a_deleted_log_is_noticed_even_if_one_record_of_the_synced_position_is_lost_too() {
    for record in FILES {
        let disk = disk_with_a_log();
        fs::remove_file(disk.newest_file(".log")).unwrap();
        fs::remove_file(disk.path(record)).unwrap();
        assert_eq!(reported_damage(&disk.open()), Some(StoreDamage::RolledBack));
    }
}

#[test]
fn losing_both_records_of_the_synced_position_is_reported_and_costs_no_row() {
    let disk = disk_with_a_log();
    for record in FILES {
        fs::remove_file(disk.path(record)).unwrap();
    }
    let rocks = disk.open();
    assert_eq!(reported_damage(&rocks), Some(StoreDamage::RolledBack));
    disk.assert_right_or_refused(&rocks);
}

#[test]
fn the_loss_of_a_log_that_only_one_space_still_needs_is_noticed() {
    for (missing, is_emptied) in [0, 1].into_iter().flat_map(|file| [(file, false), (file, true)]) {
        let mut disk = TestDisk::new();
        let rocks = disk.open();
        for shard in 0..3 {
            disk.write_shard(&rocks, shard, 1);
            let instance = &rocks.view().instance;
            instance.db.flush_cf(instance.family(Space::Log)).unwrap();
        }
        drop(rocks);
        let wal = &disk.files(".log")[missing];
        if is_emptied { open_for_writing(wal).set_len(0) } else { fs::remove_file(wal) }.unwrap();
        assert_eq!(reported_damage(&disk.open()), Some(StoreDamage::Salvaged));
    }
}

#[test]
fn losing_a_log_that_has_no_batches_yet_is_no_loss() {
    let mut disk = TestDisk::new();
    let rocks = disk.open();
    disk.write_all(&rocks, 1);
    rocks.view().instance.db.flush().unwrap();
    drop(rocks);
    fs::remove_file(disk.newest_file(".log")).unwrap();
    for _start in 0..2 {
        disk.assert_intact(&disk.open());
    }
}

#[test]
fn losing_or_garbling_an_auxiliary_file_loses_no_data() {
    for name in ["store/CURRENT", "store/IDENTITY", "store/LOCK", "OPTIONS", FILES[0], FILES[1]] {
        let disk = disk_with_a_log();
        let path = || if name == "OPTIONS" { disk.newest_file(name) } else { disk.path(name) };
        fs::remove_file(path()).unwrap();
        disk.assert_intact(&disk.open());
        fs::write(path(), b"MANIFEST-000999\n\xff\0").unwrap();
        disk.assert_intact(&disk.open());
    }
}

#[test]
fn a_store_without_a_usable_manifest_is_salvaged_whole_and_its_files_are_kept() {
    let faults: [fn(&Path); 3] = [
        |manifest| fs::remove_file(manifest).unwrap(),
        |manifest| flip_bit(manifest, 20, 3),
        |manifest| flip_bit(manifest, file_length(manifest) - 20, 3),
    ];
    for fault in faults {
        let disk = disk_with_a_log();
        fault(&disk.newest_file("MANIFEST"));
        let originals = [".sst", ".log"].map(|kind| fs::read(disk.newest_file(kind)).unwrap());
        for _start in 0..2 {
            let rocks = disk.open();
            assert_eq!(
                (reported_damage(&rocks), rocks.unreadable()),
                (Some(StoreDamage::Salvaged), Vec::new())
            );
            disk.assert_right_or_refused(&rocks);
        }
        assert!(originals.iter().all(|file| disk.quarantined_files().contains(file)));
    }
}

#[test]
fn a_manifest_cut_short_among_the_edits_of_a_start_loses_no_table() {
    for bytes_cut in (1..240).step_by(13) {
        let mut disk = TestDisk::new();
        let rocks = disk.open();
        disk.write_shard(&rocks, 1, 1);
        // The graph has the last write, so its table alone seems to reach the start of the next log.
        let values = [((Space::Graph, key(1, 0)), None)].into_iter().collect();
        disk.write(&rocks, Batch { values, cleared: Vec::new() });
        drop(rocks);
        // This start moves the log into one table for each space, and lists them in one edit after the other.
        let rocks = disk.open();
        disk.write_shard(&rocks, 0, 2);
        rocks.sync().unwrap();
        drop(rocks);
        let manifest = disk.newest_file("MANIFEST");
        open_for_writing(&manifest).set_len(file_length(&manifest).saturating_sub(bytes_cut)).unwrap();
        disk.assert_right_or_refused(&disk.open());
    }
}

#[test]
fn what_a_crash_has_left_of_a_flush_does_not_add_to_the_cost_of_a_missing_table() {
    for percent_written in [0, 50, 100] {
        let mut disk = TestDisk::with_two_versions();
        let rocks = disk.open();
        disk.write_shard(&rocks, 3, 3);
        rocks.flush();
        disk.write_all(&rocks, 4);
        let logs = [disk.files(".log"), disk.files("MANIFEST")].concat();
        let before_flush = Vec::from_iter(logs.iter().map(|path| (path, fs::read(path).unwrap())));
        rocks.flush();
        drop(rocks);
        disk.files(".log").iter().for_each(|wal| fs::remove_file(wal).unwrap());
        before_flush.iter().for_each(|(path, bytes)| fs::write(path, bytes).unwrap());
        // Each flush has written one table for each space, beginning with the graph.
        let [.., missing, _, _, leftover, _, _] = &disk.files(".sst")[..] else { panic!("too few tables") };
        open_for_writing(leftover).set_len(file_length(leftover) * percent_written / 100).unwrap();
        let original = fs::read(leftover).unwrap();
        fs::remove_file(missing).unwrap();

        let rocks = disk.open();
        assert_eq!((reported_damage(&rocks), unreadable_shards(&rocks)), (None, vec![(Space::Graph, 3)]));
        disk.assert_right_or_refused(&rocks);
        assert!(disk.quarantined_files().contains(&original));
    }
}

#[test]
fn the_output_of_another_spaces_compaction_does_not_add_to_the_cost_of_a_missing_table() {
    for (lost, other) in
        [(Space::Graph, Space::Feed), (Space::Graph, Space::Log), (Space::Feed, Space::Graph)]
    {
        let disk = TestDisk::with_two_versions();
        let tables = disk.files(".sst");
        fs::copy(&tables[other as usize], disk.path("store/009999.sst")).unwrap();
        fs::remove_file(&tables[Space::ALL.len() + lost as usize]).unwrap();
        let rocks = disk.open();
        assert_eq!(reported_damage(&rocks), None);
        disk.assert_right_or_refused(&rocks);
    }
}

#[test]
fn the_output_of_its_own_interrupted_compaction_does_not_add_to_the_cost_of_a_missing_table() {
    let mut disk = TestDisk::with_two_versions();
    let rocks = disk.open();
    disk.write_shard(&rocks, 3, 3);
    rocks.flush();
    drop(rocks);
    let [.., missing, _, _] = &disk.files(".sst")[..] else { panic!("too few tables") };
    fs::rename(missing, disk.path("store/009999.sst")).unwrap();
    assert_eq!(reported_damage(&disk.open()), None, "the defect: one shard's table has cost every shard");
}

#[test]
#[ignore = "a known issue"]
fn the_output_of_an_interrupted_compaction_does_not_add_to_the_cost_of_a_raft_logs_table() {
    let mut disk = TestDisk::with_two_versions();
    let rocks = disk.open();
    disk.write_shard(&rocks, 3, 3);
    rocks.flush();
    drop(rocks);
    let [.., missing, _] = &disk.files(".sst")[..] else { panic!("too few tables") };
    fs::rename(missing, disk.path("store/009999.sst")).unwrap();
    assert_eq!(reported_damage(&disk.open()), None, "the defect: one shard's log has cost every shard");
}

#[test]
fn a_recovery_gets_the_rows_that_only_the_output_of_an_interrupted_compaction_has() {
    let mut disk = TestDisk::with_two_versions();
    let rocks = disk.open();
    disk.write_shard(&rocks, 3, 3);
    let change = |row, value| Batch {
        values: [((Space::Graph, key(3, row)), value)].into_iter().collect(),
        cleared: Vec::new(),
    };
    disk.write(&rocks, change(7, None));
    rocks.flush();
    disk.write(&rocks, change(8, Some("only in the log".into())));
    rocks.sync().unwrap();
    drop(rocks);
    let [.., missing, _, _] = &disk.files(".sst")[..] else { panic!("too few tables") };
    fs::rename(missing, disk.path("store/009999.sst")).unwrap();
    for _start in 0..2 {
        let rocks = disk.open();
        assert_eq!((reported_damage(&rocks), unreadable_shards(&rocks)), (None, vec![(Space::Graph, 3)]));
        disk.assert_right_or_refused(&rocks);
    }
    let rocks = disk.open();
    rocks.accept_loss(Space::Graph, keys_of(3)).unwrap();
    disk.assert_intact(&rocks);
}

#[test]
fn the_output_of_a_compaction_that_the_manifest_has_lost_is_salvaged() {
    for has_bad_block in [false, true] {
        let disk = TestDisk::with_two_versions();
        let rocks = disk.open();
        let manifest = disk.newest_file("MANIFEST");
        let length = file_length(&manifest);
        rocks.view().instance.compact(Space::Graph, &all_store_keys());
        drop(rocks);
        open_for_writing(&manifest).set_len(length).unwrap();
        if has_bad_block {
            flip_bit(&disk.newest_file(".sst"), 50, 0);
        }

        let rocks = disk.open();
        assert_eq!((reported_damage(&rocks), rocks.unreadable()), (Some(StoreDamage::Salvaged), Vec::new()));
        assert_eq!(rocks.get(Space::Graph, &key(3, 0)).unwrap(), Some(value(Space::Graph, &key(3, 0), 2)));
    }
}

#[test]
fn a_store_that_has_only_a_log_is_salvaged_too() {
    let mut disk = TestDisk::new();
    disk.write_all(&disk.open(), 1);
    fs::remove_file(disk.newest_file("MANIFEST")).unwrap();
    let rocks = disk.open();
    assert_eq!(reported_damage(&rocks), Some(StoreDamage::Salvaged));
    disk.assert_right_or_refused(&rocks);
}

#[test]
fn a_store_whose_only_tables_are_the_feeds_is_salvaged_too() {
    let mut disk = TestDisk::new();
    let rocks = disk.open();
    disk.write_all(&rocks, 1);
    let instance = rocks.view().instance.clone();
    instance.db.flush_cf(instance.family(Space::Feed)).unwrap();
    drop((instance, rocks));
    fs::remove_file(disk.newest_file("MANIFEST")).unwrap();
    for _start in 0..2 {
        let rocks = disk.open();
        assert_eq!((reported_damage(&rocks), rocks.unreadable()), (Some(StoreDamage::Salvaged), Vec::new()));
        disk.assert_right_or_refused(&rocks);
    }
}

#[test]
fn a_table_whose_only_block_is_bad_does_not_stop_a_salvage() {
    let disk = disk_with_a_log();
    let rocks = disk.open();
    let values = [((Space::Graph, key(SHARDS, 0)), Some(Bytes::new()))].into_iter().collect();
    rocks.write(Batch { values, cleared: Vec::new() }.into()).unwrap();
    rocks.flush();
    drop(rocks);
    flip_bit(&disk.newest_file(".sst"), 3, 0);
    fs::remove_file(disk.newest_file("MANIFEST")).unwrap();
    disk.assert_right_or_refused(&disk.open());
}

#[test]
fn a_store_that_has_vanished_does_not_look_new() {
    let disk = TestDisk::new();
    disk.assert_intact(&disk.open());
    fs::remove_dir_all(disk.path(STORE)).unwrap();
    assert_eq!(reported_damage(&disk.open()), Some(StoreDamage::Salvaged));
}

#[test]
fn a_crash_between_the_renames_of_a_repair_is_finished_by_the_next_start() {
    for is_old_store_there in [true, false] {
        let disk = disk_with_a_log();
        fs::rename(disk.path(STORE), disk.path(NEXT_STORE)).unwrap();
        fs::create_dir(disk.path(if is_old_store_there { STORE } else { "scratch-1" })).unwrap();
        disk.assert_intact(&disk.open());
        assert!(!disk.path("scratch-1").exists());
    }
}

#[test]
fn a_read_only_start_accepts_a_record_cut_short_but_not_garbage_or_a_loss_and_changes_nothing() {
    let disk = disk_with_a_log();
    let wal = disk.newest_file(".log");
    let end = file_length(&wal);
    append(&wal, &[1; 100]);
    disk.assert_intact(&disk.try_open(true).unwrap());

    open_for_writing(&wal).write_all_at(&[7; 100], end).unwrap();
    assert!(matches!(disk.try_open(true), Err(DiskError::Damaged(_))));

    open_for_writing(&wal).set_len(1000).unwrap();
    let before = disk.files("");
    assert!(matches!(disk.try_open(true), Err(DiskError::Damaged(_))));
    assert_eq!(disk.files(""), before);
}

#[test]
fn a_manifest_from_a_later_release_stops_the_start_and_changes_nothing() {
    let disk = disk_with_a_log();
    let path = disk.newest_file("MANIFEST");
    let before = disk.files("");
    let mut manifest = fs::read(&path).unwrap();
    records::append(&mut manifest, &[99, 1]);
    fs::write(&path, manifest).unwrap();
    assert!(matches!(disk.try_open(false), Err(DiskError::Invalid(_))));
    assert_eq!(disk.files(""), before);
}

/// Lets no read of a replica's first row finish until another replica's is under way too.
struct PairedReads {
    rocks: Arc<RocksEngine>,
    arrived: (std::sync::Mutex<usize>, std::sync::Condvar),
}

impl Read for PairedReads {
    fn get(&self, space: Space, key: &[u8]) -> Result<Option<Bytes>> {
        if space == Space::Graph {
            let (arrived, changed) = &self.arrived;
            let mut arrived = arrived.lock().unwrap();
            *arrived += 1;
            changed.notify_all();
            let wait =
                changed.wait_timeout_while(arrived, std::time::Duration::from_secs(60), |count| *count < 2);
            assert!(!wait.unwrap().1.timed_out(), "the replicas are opened one after another");
        }
        self.rocks.get(space, key)
    }

    fn scan(&self, space: Space, range: Range<&[u8]>, visit: Visit) -> Result<()> {
        self.rocks.scan(space, range, visit)
    }
}

impl Engine for PairedReads {
    fn write(&self, batch: Arc<Batch>) -> Result<()> {
        self.rocks.write(batch)
    }

    fn raise_format(&self, _: Format) -> Result<()> {
        Ok(())
    }

    fn snapshot(&self) -> Arc<dyn Read> {
        self.rocks.snapshot()
    }

    fn read_concurrently(&self, count: usize, read: &(dyn Fn(usize) + Sync)) {
        crate::disk::WriteQueue::start(self.rocks.clone()).read_concurrently(count, read);
    }
}

#[test]
fn saved_replicas_are_opened_concurrently() {
    use liana_model::cluster::{ClusterSpec, Survive, Topology};
    use liana_store::{Settings, ShardSet, Store};

    let disk = TestDisk::new();
    let rocks = disk.open();
    let topology = Arc::new(Topology::new(ClusterSpec::uniform(1, 1, 1, Survive::Nothing)).unwrap());
    let open = |earlier_reads: usize| {
        let engine =
            PairedReads { rocks: rocks.clone(), arrived: (earlier_reads.into(), Default::default()) };
        Store::open(Arc::new(engine), topology.clone(), (0, ShardSet::all()), 1, Settings::default()).unwrap()
    };
    open(2).bootstrap(liana_model::history::HistoryId(9)).unwrap();
    assert_eq!(open(0).replicas().count(), 2);
}

/// RocksDB's own recovery would deadlock with a stalled write, which no test can arrange reliably.
#[test]
#[cfg(target_os = "linux")]
fn after_a_flush_has_run_out_of_space_writes_fail_until_the_store_is_opened_again() {
    let mut disk = TestDisk::new();
    let rocks = disk.open();
    disk.write_all(&rocks, 1);
    let tables = Vec::from_iter((1..200).map(|number| disk.path(STORE).join(format!("{number:06}.sst"))));
    tables.iter().for_each(|table| std::os::unix::fs::symlink("/dev/full", table).unwrap());
    rocks.flush();
    tables.iter().for_each(|table| _ = fs::remove_file(table));

    // RocksDB would try to recover every five seconds.
    std::thread::sleep(std::time::Duration::from_secs(7));
    let values = [((Space::Graph, key(0, 0)), None)].into_iter().collect();
    let written = rocks.write(Batch { values, cleared: Vec::new() }.into());
    assert!(matches!(written, Err(DiskError::Failed(_))), "{written:?}");
    drop(rocks);
    disk.assert_intact(&disk.open());
}
