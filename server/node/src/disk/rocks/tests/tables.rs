//! Damaged tables, and the contract of `Engine::unreadable`.

use std::time::{Duration, Instant};

use super::*;
use crate::disk::synced_position::FILES;

const SHARD: u16 = 3;

/// Flips a bit in the newer version of one row, in the middle of a shard. Returns the table.
fn damage_a_block(disk: &TestDisk, space: Space) -> PathBuf {
    let (table, offset) = disk.find_row(".sst", space, &key(SHARD, 200), 2);
    flip_bit(&table, offset, 5);
    table
}

/// Asserts that writes, syncs and compactions still work, that a restart changes nothing, and that clearing the damaged
/// shards ends the refusals.
#[track_caller]
fn assert_recovers(disk: &mut TestDisk, rocks: Arc<RocksEngine>) {
    let unreadable = rocks.unreadable();
    disk.assert_right_or_refused(&rocks);
    disk.write_shard(&rocks, 0, 3);
    compact(&rocks);
    disk.write_shard(&rocks, 1, 3);
    rocks.sync().unwrap();
    assert!(disk.files(".sst").len() <= Space::ALL.len(), "each space is compacted to one table");
    drop(rocks);

    let rocks = disk.open();
    assert_eq!(rocks.unreadable(), unreadable);
    disk.assert_right_or_refused(&rocks);
    let cleared =
        unreadable_shards(&rocks).into_iter().map(|(space, shard)| (space, key(shard, 0)..key(shard + 1, 0)));
    disk.write(&rocks, Batch { cleared: cleared.collect(), ..Batch::default() });
    disk.assert_intact(&rocks);
    drop(rocks);
    disk.assert_intact(&disk.open());
}

#[test]
fn a_bad_block_costs_only_its_own_rows_whoever_finds_it() {
    let finders: [fn(&RocksEngine, Space); 5] = [
        |rocks, space| assert!(rocks.get(space, &key(SHARD, 200)).is_err()),
        |rocks, space| assert!(scan(rocks, space, SHARD).1.is_err()),
        |rocks, space| assert!(rocks.snapshot().get_many(space, &[key(0, 0), key(SHARD, 200)]).is_err()),
        |rocks, _| scrub(rocks),
        |rocks, _| {
            compact(rocks);
            rocks.write(Arc::default()).unwrap();
        },
    ];
    for (space, find) in Space::ALL.into_iter().flat_map(|space| finders.map(|find| (space, find))) {
        let mut disk = TestDisk::with_two_versions();
        let original = fs::read(damage_a_block(&disk, space)).unwrap();
        let rocks = disk.open();
        find(&rocks, space);
        assert_eq!(unreadable_shards(&rocks), [(space, SHARD)]);
        let refused = (0..ROWS).filter(|&row| rocks.get(space, &key(SHARD, row)).is_err()).count();
        assert!(refused < 50, "{refused} rows are more than a block holds");
        assert_eq!(disk.quarantined_files(), [original]);
        assert_recovers(&mut disk, rocks);
    }
}

#[test]
fn a_scan_continues_past_a_bad_first_block_of_a_table_outside_its_range() {
    let mut disk = TestDisk::with_two_versions();
    let rocks = disk.open();
    disk.write_shard(&rocks, SHARD, 3);
    rocks.flush();
    drop(rocks);
    flip_bit(&disk.find_row(".sst", Space::Graph, &key(SHARD, 0), 3).0, 50, 0);

    let rocks = disk.open();
    let (rows, outcome) = scan(&*rocks, Space::Graph, 0);
    assert!(rows.len() == ROWS as usize && outcome.is_ok());
    assert_eq!(unreadable_shards(&rocks), [(Space::Graph, SHARD)]);
}

/// A log of commands could not do this, since a list's new head is computed from the old one.
#[test]
fn a_row_that_was_rewritten_since_the_last_flush_survives_a_crash_and_the_loss_of_its_block() {
    let mut disk = TestDisk::with_two_versions();
    let rocks = disk.open();
    disk.write_shard(&rocks, SHARD, 3);
    rocks.sync().unwrap();
    drop(rocks);
    disk.find_row(".log", Space::Graph, &key(SHARD, 200), 3);
    damage_a_block(&disk, Space::Graph);

    let rocks = disk.open();
    scrub(&rocks);
    assert_eq!(unreadable_shards(&rocks), [(Space::Graph, SHARD)]);
    rocks.accept_loss(Space::Graph, keys_of(SHARD)).unwrap();
    disk.assert_intact(&rocks);
}

#[test]
fn a_table_that_is_missing_truncated_or_has_a_bad_footer_costs_its_range_of_keys() {
    let faults: [fn(&Path); 3] = [
        |table| fs::remove_file(table).unwrap(),
        |table| open_for_writing(table).set_len(file_length(table) / 2).unwrap(),
        |table| flip_bit(table, file_length(table) - 3, 0),
    ];
    for (space, fault) in Space::ALL.into_iter().flat_map(|space| faults.map(|fault| (space, fault))) {
        for is_running in [false, true] {
            let mut disk = TestDisk::with_two_versions();
            let rocks = disk.open();
            disk.write_shard(&rocks, SHARD, 3);
            rocks.flush();
            let running = is_running.then_some(rocks);
            fault(&disk.find_row(".sst", space, &key(SHARD, 0), 3).0);
            let rocks = running.unwrap_or_else(|| disk.open());
            scrub(&rocks);
            assert_eq!(unreadable_shards(&rocks), [(space, SHARD)]);
            assert_recovers(&mut disk, rocks);
        }
    }
}

/// The end of a table holds its filter, its index, its range tombstones, its properties and its footer.
#[test]
fn no_flip_in_the_end_of_a_table_gives_a_wrong_answer_and_a_bad_filter_costs_no_row() {
    let mut repairs_without_loss = 0;
    for is_index_whole in [false, true] {
        for from_end in (1..12).map(|step| step * 5).chain((1..20).map(|step| step * step * 20)) {
            let mut disk = TestDisk::new();
            let rocks = disk.open();
            if is_index_whole {
                keep_indexes_whole(&rocks);
            }
            disk.write_all(&rocks, 1);
            rocks.flush();
            disk.write_all(&rocks, 2);
            disk.write(&rocks, Batch { cleared: vec![(Space::Graph, keys_of(1))], ..Batch::default() });
            rocks.flush();
            drop(rocks);
            let table = disk.find_row(".sst", Space::Graph, &key(0, 0), 2).0;
            flip_bit(&table, file_length(&table) - from_end, 1);

            let rocks = disk.open();
            disk.assert_right_or_refused(&rocks);
            scrub(&rocks);
            if rocks.metrics.repairs.get() > 0 && rocks.unreadable().is_empty() {
                repairs_without_loss += 1;
            }
            compact(&rocks);
            disk.write_shard(&rocks, 0, 3);
            disk.assert_right_or_refused(&rocks);
        }
    }
    assert!(repairs_without_loss > 0);
}

#[test]
fn a_cached_index_does_not_lead_to_a_bad_block_that_a_patch_has_cut_off() {
    let mut disk = TestDisk::with_two_versions();
    let rocks = disk.open();
    scan(&*rocks, Space::Feed, 0).1.unwrap();
    let table = damage_a_block(&disk, Space::Feed);
    // The table's index follows its last row.
    flip_bit(&table, disk.find_row(".sst", Space::Feed, &key(SHARDS - 1, ROWS - 1), 2).1 + 400, 0);
    scrub(&rocks);
    assert!(unreadable_shards(&rocks).len() > 1, "the index was damaged");

    compact(&rocks);
    disk.write_shard(&rocks, 0, 3);
    assert_eq!(rocks.metrics.repairs.get(), 1);
}

#[test]
fn a_snapshot_outlives_a_repair_and_its_closing_leaves_the_store_alone() {
    let mut disk = TestDisk::with_two_versions();
    damage_a_block(&disk, Space::Graph);
    let rocks = disk.open();
    disk.write_shard(&rocks, 0, 3);
    let snapshot = rocks.snapshot();
    let before = scan(&*rocks, Space::Graph, 0).0;
    scrub(&rocks);
    disk.write_all(&rocks, 4);
    compact(&rocks);

    assert_eq!(scan(&*snapshot, Space::Graph, 0).0, before);
    assert_eq!(snapshot.get(Space::Log, &key(7, 7)).unwrap(), Some(value(Space::Log, &key(7, 7), 2)));
    assert!(matches!(snapshot.get(Space::Graph, &key(SHARD, 200)), Err(DiskError::Damaged(_))));
    assert_eq!(rocks.metrics.repairs.get(), 1);
    drop(snapshot);
    assert_recovers(&mut disk, rocks);
}

#[test]
fn writes_and_syncs_that_run_during_repairs_are_all_kept() {
    let mut disk = TestDisk::with_two_versions();
    for space in Space::ALL {
        damage_a_block(&disk, space);
    }
    let rocks = disk.open();
    std::thread::scope(|scope| {
        let scrubbing = scope.spawn(|| scrub(&rocks));
        for version in (3..).take_while(|_| !scrubbing.is_finished()) {
            disk.write_shard(&rocks, 0, version);
            rocks.sync().unwrap();
        }
    });
    assert_eq!(unreadable_shards(&rocks), Space::ALL.map(|space| (space, SHARD)));
    assert_recovers(&mut disk, rocks);
}

#[test]
fn the_scrub_finds_a_block_that_no_read_would_touch() {
    let mut disk = TestDisk::with_two_versions();
    let rocks = disk.open();
    let snapshot = rocks.snapshot();
    disk.write(&rocks, Batch { cleared: vec![(Space::Graph, keys_of(SHARD))], ..Batch::default() });
    compact(&rocks);
    drop(snapshot);
    damage_a_block(&disk, Space::Graph);
    scrub(&rocks);
    assert_eq!(unreadable_shards(&rocks), [(Space::Graph, SHARD)]);
}

#[test]
fn the_scrub_keeps_to_its_rate_and_says_when_it_has_read_everything() {
    let disk = TestDisk::with_two_versions();
    let rocks = disk.open();
    let began = Instant::now();
    let bytes: u64 = disk.files(".sst").iter().map(|table| file_length(table)).sum();
    let _scrub = Scrub::start(rocks.clone(), bytes);
    while rocks.metrics.scrub_completed.get() == 0 {
        assert!(began.elapsed() < Duration::from_secs(60));
        std::thread::sleep(Duration::from_millis(10));
    }
    assert!(began.elapsed() > Duration::from_millis(750));
    assert_eq!((rocks.metrics.scrubbed_bytes.get(), rocks.metrics.repairs.get()), (bytes, 0));
}

#[test]
fn losing_the_list_of_unreadable_ranges_makes_every_row_suspect() {
    let disk = TestDisk::with_two_versions();
    damage_a_block(&disk, Space::Graph);
    let rocks = disk.open();
    scrub(&rocks);
    rocks.flush();
    drop(rocks);
    flip_bit(&disk.newest_file(".sst"), 40, 0);
    assert_eq!(reported_damage(&disk.open()), Some(StoreDamage::Salvaged));
}

/// A worker that opens after the repair must still learn of the rollback. The bad block holds keys on both sides of the
/// report's key, as it would in a real store, which has its config and its list of unreadable ranges there.
#[test]
fn a_repair_of_a_running_store_neither_hides_a_report_nor_brings_a_deleted_one_back() {
    for (is_deleted, read_only) in [(false, false), (false, true), (true, false)] {
        let mut disk = TestDisk::with_two_versions();
        let neighbours = [RawKey::from_slice(&[0xff, 0xff, 0]), RawKey::from_slice(&[0xff, 0xff, 9])];
        let row = |key: &RawKey| ((Space::Log, key.clone()), Some(value(Space::Log, key, 1)));
        let rocks = disk.open();
        disk.write(&rocks, Batch { values: neighbours.iter().map(row).collect(), ..Batch::default() });
        rocks.flush();
        drop(rocks);
        for record in FILES {
            fs::remove_file(disk.path(record)).unwrap();
        }
        drop(disk.open());

        let rocks = disk.try_open(read_only).unwrap();
        if is_deleted {
            let values = [(StoreDamage::RolledBack.row(), None)].into_iter().collect();
            rocks.write(Batch { values, ..Batch::default() }.into()).unwrap();
        }
        let (table, offset) = disk.find_row(".sst", Space::Log, &neighbours[0], 1);
        flip_bit(&table, offset, 0);
        scrub(&rocks);
        assert!(rocks.get(Space::Log, &neighbours[0]).is_err());

        let expected = (!is_deleted).then_some(StoreDamage::RolledBack);
        assert_eq!(reported_damage(&rocks), expected);
        drop(rocks);
        assert!(read_only || reported_damage(&disk.open()) == expected);
    }
}

#[test]
fn a_read_only_store_refuses_the_range_of_a_damaged_table() {
    let disk = TestDisk::with_two_versions();
    damage_a_block(&disk, Space::Graph);
    let rocks = disk.try_open(true).unwrap();
    disk.assert_right_or_refused(&rocks);
    assert!(
        unreadable_shards(&rocks).iter().all(|(space, _)| *space == Space::Graph)
            && disk.quarantined_files().is_empty()
    );
}

#[test]
fn a_limited_batch_of_gets_returns_the_first_values_and_no_false_absence() {
    let disk = TestDisk::with_two_versions();
    let rocks = disk.open();
    let view = rocks.snapshot();
    let keys = Vec::from_iter((0..32).map(|row| key(SHARD, row)));
    let all = view.get_many(Space::Graph, &keys).unwrap();
    assert!(all.iter().all(Option::is_some));
    assert_eq!(view.get_many_within(Space::Graph, &keys, 1 << 20).unwrap(), all);
    let first = view.get_many_within(Space::Graph, &keys, 0).unwrap();
    assert!((1..32).contains(&first.len()) && all.starts_with(&first));
}

#[test]
fn only_the_first_page_of_a_feeds_newest_changes_reads_its_tables() {
    let mut disk = TestDisk::with_two_versions();
    let rocks = disk.open();
    let values = (0..SHARDS).map(|shard| ((Space::Feed, key(shard, ROWS)), Some(Bytes::new()))).collect();
    disk.write(&rocks, Batch { values, cleared: Vec::new() });
    let count_newest = || -> Result<u16> {
        let mut rows = 0;
        for shard in 0..SHARDS {
            rocks.snapshot().scan(
                Space::Feed,
                &key(shard, ROWS)[..]..&keys_of(shard).end[..],
                &mut |_, _| {
                    rows += 1;
                    true
                },
            )?;
        }
        Ok(rows)
    };
    assert_eq!(count_newest().unwrap(), SHARDS);
    for table in disk.files(".sst") {
        open_for_writing(&table).write_all_at(&vec![0; file_length(&table) as usize], 0).unwrap();
    }
    assert_eq!(count_newest().unwrap(), SHARDS);
}

#[test]
fn rows_that_shrink_are_compressed_again_after_a_run_of_rows_that_do_not() {
    let mut disk = TestDisk::new();
    let rocks = disk.open();
    let row = |row| {
        let key = key(0, row);
        let data = if row < 2000 { value(Space::Graph, &key, 1) } else { vec![7; 1000].into() };
        ((Space::Graph, key), Some(data))
    };
    disk.write(&rocks, Batch { values: (0..12_000).map(row).collect(), cleared: Vec::new() });
    rocks.flush();
    assert!(rocks.view().instance.table_bytes(Space::Graph) < 2 << 20);
    disk.assert_intact(&rocks);
}
