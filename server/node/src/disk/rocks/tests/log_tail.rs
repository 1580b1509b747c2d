//! Power cuts and damage while the synced position is saved ahead of the log.

use super::*;
use crate::disk::synced_position::FILES;

/// Writes some shards, and saves the position while the log is not synced.
fn write_ahead(disk: &mut TestDisk, rocks: &RocksEngine, shards: Range<u16>, version: u32) {
    shards.for_each(|shard| disk.write_shard(rocks, shard, version));
    rocks.save_synced_position(rocks.last_sequence()).unwrap();
}

fn saved_position(disk: &TestDisk) -> SyncedPosition {
    SyncedPosition::read_with_tails(disk.folder.path()).unwrap().0
}

/// Returns a store whose last two batches are unsynced and copied, the length of its log without those, and its rows without them.
fn disk_with_a_tail() -> (TestDisk, u64, Rows) {
    let mut disk = TestDisk::new();
    let rocks = disk.open();
    disk.write_all(&rocks, 1);
    let (end, synced) = (file_length(&disk.newest_file(".log")), disk.expected.clone());
    write_ahead(&mut disk, &rocks, 0..2, 2);
    assert_eq!(saved_position(&disk), SyncedPosition::Through(rocks.last_sequence()));
    (disk, end, synced)
}

#[test]
fn a_log_that_ends_anywhere_in_the_copied_batches_is_restored() {
    for kept in [0, 1, 5000, 150_000, 250_000] {
        let (disk, end, _) = disk_with_a_tail();
        open_for_writing(&disk.newest_file(".log")).set_len(end + kept).unwrap();
        assert!(matches!(disk.try_open(true), Err(DiskError::Damaged(_))));
        let positions = FILES.map(|name| (disk.path(name), fs::read(disk.path(name)).unwrap()));
        disk.assert_intact(&disk.open());
        // A crash may come before the start has dropped the copy.
        positions.iter().for_each(|(path, bytes)| fs::write(path, bytes).unwrap());
        disk.assert_intact(&disk.open());
        assert!(disk.quarantined_files().is_empty());
    }
}

#[test]
fn a_torn_copy_beside_a_torn_log_is_no_loss() {
    let (mut disk, end, synced) = disk_with_a_tail();
    open_for_writing(&disk.newest_file(".log")).set_len(end).unwrap();
    flip_bit(&disk.path(FILES[0]), 200_000, 0);
    disk.expected = synced;
    disk.assert_intact(&disk.open());
}

#[test]
fn a_copy_does_not_hide_damage_before_its_batches_and_is_dropped_by_the_rollback() {
    let (disk, end, _) = disk_with_a_tail();
    open_for_writing(&disk.newest_file(".log")).set_len(end - 1).unwrap();
    let rocks = disk.open();
    assert_eq!(reported_damage(&rocks), Some(StoreDamage::RolledBack));
    assert_eq!(rocks.get(Space::Graph, &key(0, 0)).unwrap(), Some(value(Space::Graph, &key(0, 0), 1)));
    assert_eq!(saved_position(&disk), SyncedPosition::Through(rocks.last_sequence()));
}

#[test]
fn a_copy_is_restored_after_one_space_has_been_flushed_and_none_is_made_across_two_files() {
    let mut disk = TestDisk::new();
    let rocks = disk.open();
    disk.write_all(&rocks, 1);
    let synced = saved_position(&disk);
    let instance = rocks.view().instance.clone();
    instance.db.flush_cf(instance.family(Space::Log)).unwrap();
    write_ahead(&mut disk, &rocks, 0..1, 2);
    assert_eq!(saved_position(&disk), synced);

    rocks.sync().unwrap();
    let end = file_length(&disk.newest_file(".log"));
    write_ahead(&mut disk, &rocks, 0..6, 3);
    drop((rocks, instance));
    open_for_writing(&disk.newest_file(".log")).set_len(end).unwrap();
    for _start in 0..2 {
        disk.assert_intact(&disk.open());
    }
}

#[test]
fn later_saves_erase_the_copies() {
    let mut disk = TestDisk::new();
    let rocks = disk.open();
    disk.write_all(&rocks, 1);
    write_ahead(&mut disk, &rocks, 0..1, 2);
    let has_copy = |disk: &TestDisk| {
        FILES.iter().any(|name| fs::read(disk.path(name)).unwrap().iter().skip(8192).any(|&it| it != 0))
    };
    assert!(has_copy(&disk));
    for version in [3, 4] {
        disk.write_all(&rocks, version);
        rocks.save_synced_position(rocks.last_sequence()).unwrap();
    }
    assert!(!has_copy(&disk));
}

/// No saved folder has a copy, since only a slow disk makes one. See "Changing a format" in `CONTRIBUTING.md`.
#[test]
fn the_bytes_and_the_place_of_a_copy_are_frozen() {
    const FROZEN: &[u8] = b"\xd5\xcb\x84\x9a\x83\x03\xd0\x4e\xac\x02\x02\x02ab\x01c";
    let batches = vec![b"ab".to_vec(), b"c".to_vec()];
    let folder = tempfile::tempdir().unwrap();
    fs::write(folder.path().join("synced-2"), [&[0; 8192], FROZEN].concat()).unwrap();
    let (position, tails) = SyncedPosition::read_with_tails(folder.path()).unwrap();
    assert_eq!(position, SyncedPosition::Through(300));
    assert_eq!(tails[0].batches, batches);
    assert_eq!(tails[0].encode(), FROZEN);
}
