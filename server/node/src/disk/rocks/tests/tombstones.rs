//! Scans across ranges of deleted rows.

use super::*;

#[test]
fn a_scan_crosses_gaps_of_deleted_rows_and_has_them_compacted_away() {
    let mut disk = TestDisk::new();
    let rocks = disk.open();
    let mut set = |rows: Vec<u32>, value: Option<Bytes>| {
        let values = rows.into_iter().map(|row| ((Space::Graph, key(0, row)), value.clone())).collect();
        disk.write(&rocks, Batch { values, cleared: Vec::new() });
    };
    let survives = |row: &u32| row % 1000 < 2;
    set((0..100_000).collect(), Some("link".into()));
    rocks.flush();
    set((0..100_000).filter(|row| !survives(row)).collect(), None);
    let scan = || {
        let range = keys_of(0);
        let mut found = Vec::new();
        let mut note = |key: &[u8], _: &[u8]| {
            found.push(RawKey::from_slice(key));
            true
        };
        rocks.scan(Space::Graph, &range.start[..]..&range.end[..], &mut note).unwrap();
        assert!(found.into_iter().eq((0..100_000).filter(survives).map(|row| key(0, row))));
    };

    scan();
    rocks.purge_tombstones();
    let stored: u64 = rocks.view().instance.tables().unwrap().iter().map(|(_, size)| size).sum();
    assert!(stored < 20_000, "200 rows take {stored} bytes");
    scan();
}

#[test]
fn range_deletions_do_not_collect_in_a_memtable_that_never_fills() {
    let disk = TestDisk::new();
    let rocks = disk.open();
    for row in 0..=database::tuning::MAX_RANGE_DELETIONS + 1 {
        let cleared = vec![(Space::Graph, key(0, row)..key(0, row + 1))];
        rocks.write(Batch { cleared, ..Batch::default() }.into()).unwrap();
    }
    let in_memtable = rocks.view().instance.db.property_int_value("rocksdb.num-entries-active-mem-table");
    assert!(in_memtable.unwrap().unwrap() < 10);
}

#[test]
fn a_brief_scan_gives_up_at_a_long_run_of_deleted_rows_and_only_there() {
    let mut disk = TestDisk::new();
    let rocks = disk.open();
    for (rows, value) in [(0..9000, Some("link".into())), (100..600, None), (3000..6000, None)] {
        let values = rows.map(|row| ((Space::Graph, key(0, row)), value.clone())).collect();
        disk.write(&rocks, Batch { values, cleared: Vec::new() });
    }
    let count = |rows: Range<u32>, is_reversed| {
        let (start, end, mut count) = (key(0, rows.start), key(0, rows.end), 0);
        let mut visit = |_: &[u8], _: &[u8]| {
            count += 1;
            true
        };
        let has_ended =
            rocks.snapshot().scan_briefly(Space::Graph, &start[..]..&end[..], is_reversed, &mut visit);
        has_ended.unwrap().then_some(count)
    };
    for is_reversed in [false, true] {
        let counts = [0..3000, 2000..7000, 0..6000, 3000..9000].map(|rows| count(rows, is_reversed));
        assert_eq!(counts, [Some(2500), None, None, None], "reversed: {is_reversed}");
    }
}

#[test]
fn a_slow_scan_from_the_end_asks_for_a_compaction_only_if_it_has_met_deleted_rows() {
    let mut disk = TestDisk::new();
    let rocks = disk.open();
    let is_reported_after = |disk: &mut TestDisk, rows: Range<u32>, value: Option<Bytes>| {
        let values = rows.map(|row| ((Space::Graph, key(0, row)), value.clone())).collect();
        disk.write(&rocks, Batch { values, cleared: Vec::new() });
        let (range, mut found) = (keys_of(0), Vec::new());
        let mut visit = |key: &[u8], _: &[u8]| {
            let timer = database::tombstones::ScanTimer::start();
            while found.len() % 100 == 99 && !timer.is_slow_for(1000) {}
            found.push(RawKey::from_slice(key));
            true
        };
        rocks.snapshot().scan_back(Space::Graph, &range.start[..]..&range.end[..], &mut visit).unwrap();
        assert!(found.iter().eq(disk.expected.keys().rev().map(|(_, key)| key)));
        rocks.view().instance.slow_range.take().is_some()
    };
    assert!(!is_reported_after(&mut disk, 0..1000, Some("link".into())));
    assert!(is_reported_after(&mut disk, 500..900, None));
}
