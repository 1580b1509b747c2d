//! Compares the getter's answers with RocksDB's own.

use std::fs;
use std::os::fd::AsRawFd;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::ptr::null_mut;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed};

use rand::prelude::*;
use rocksdb::{
    BlockBasedIndexType, BlockBasedOptions, DBCompressionType, IteratorMode, Options, ReadOptions,
    SstFileWriter,
};
use tempfile::TempDir;

use super::block::Extent;
use super::block_index::BlockIndexBuilder;
use super::*;
use crate::linux::table::Table;
use crate::linux::tests::PAGE_CACHE_SETTING;

const KEYS: u32 = 6_000;

type Row = (Box<[u8]>, Box<[u8]>);

struct Store {
    db: DB,
    getter: Getter,
    options: Options,
    folder: TempDir,
}

/// Keys sort as their numbers do. They have many lengths, and some are prefixes of others.
fn key(number: u32) -> Vec<u8> {
    let mut key = (number / 4 * 37).to_be_bytes().to_vec();
    key.resize(4 + [0, 1, 10, 28][number as usize % 4], (number / 4 % 3 * 127) as u8);
    key
}

fn value(random: &mut StdRng) -> Vec<u8> {
    let length =
        if random.random_ratio(1, 2_000) { 100_000 } else { *[1, 8, 60, 400].choose(random).unwrap() };
    let mut value = vec![random.random(); random.random_range(0..length)];
    if random.random() {
        random.fill_bytes(&mut value);
    }
    value
}

impl Store {
    /// Everything is tiny, so that a few thousand rows make many levels, tables and partitions.
    fn new(is_partitioned: bool) -> Store {
        let mut table = BlockBasedOptions::default();
        table.set_bloom_filter(4.0, false);
        table.set_block_size(256);
        table.set_metadata_block_size(256);
        table.set_block_restart_interval(3);
        table.set_index_block_restart_interval(4);
        table.disable_cache();
        if is_partitioned {
            table.set_index_type(BlockBasedIndexType::TwoLevelIndexSearch);
            table.set_partition_filters(true);
        }
        let mut options = Options::default();
        options.create_if_missing(true);
        options.set_env(&crate::environment().unwrap());
        options.set_block_based_table_factory(&table);
        options.set_compression_type(DBCompressionType::Lz4);
        options.set_write_buffer_size(128 << 10);
        options.set_max_write_buffer_number(4);
        options.set_target_file_size_base(48 << 10);
        options.set_max_bytes_for_level_base(96 << 10);
        options.set_max_bytes_for_level_multiplier(2.0);
        let folder = tempfile::tempdir().unwrap();
        let db = DB::open_cf_with_opts(&options, folder.path(), [("default", options.clone())]).unwrap();
        let getter = Getter::default();
        getter.set_enabled(true);
        Store { db, getter, options, folder }
    }

    /// A store whose one table has the even keys.
    fn with_one_table(is_partitioned: bool, keys: u32) -> (Store, PathBuf) {
        let store = Store::new(is_partitioned);
        (0..=keys).step_by(2).for_each(|number| store.db.put(key(number), [number as u8; 40]).unwrap());
        store.db.flush().unwrap();
        let [file] = &store.db.live_files().unwrap()[..] else { panic!("the rows fit in one memtable") };
        let table = store.folder.path().join(&file.name[1..]);
        (store, table)
    }

    fn get(&self, snapshot: Option<&Snapshot>, keys: &[Vec<u8>], max_bytes: usize) -> Vec<Lookup> {
        self.getter.get_many(&self.db, self.db.cf_handle("default").unwrap(), snapshot, keys, max_bytes)
    }

    /// Returns how many keys were undecided.
    fn compare(&self, snapshot: Option<&Snapshot>, numbers: impl Iterator<Item = u32>) -> usize {
        self.checked_lookups(snapshot, numbers).iter().filter(|lookup| **lookup == Lookup::Undecided).count()
    }

    fn checked_lookups(
        &self,
        snapshot: Option<&Snapshot>,
        numbers: impl Iterator<Item = u32>,
    ) -> Vec<Lookup> {
        let keys: Vec<_> = numbers.map(key).collect();
        let mut options = ReadOptions::default();
        snapshot.inspect(|snapshot| options.set_snapshot(snapshot));
        let lookups = self.get(snapshot, &keys, usize::MAX);
        for (key, lookup) in keys.iter().zip(&lookups) {
            if let Some(answer) = lookup.clone().decided() {
                assert_eq!(answer.as_deref(), self.db.get_opt(key, &options).unwrap().as_deref(), "{key:?}");
            }
        }
        if snapshot.is_none() {
            let mut visited = Vec::new();
            self.getter.get_from_memory(
                &self.db,
                self.db.cf_handle("default").unwrap(),
                &keys,
                &mut |at, value| {
                    visited.push((at, value.map(Vec::from)));
                    true
                },
            );
            visited.iter().for_each(|(at, value)| assert_eq!(*value, self.db.get(&keys[*at]).unwrap()));
        }
        lookups
    }

    fn compare_some(&self, snapshot: Option<&Snapshot>, random: &mut StdRng) -> Vec<Lookup> {
        self.checked_lookups(snapshot, (0..random.random_range(1..40)).map(|_| uneven(random)))
    }

    /// Asks for at most `most` rows, and returns them with how the scan ended.
    fn scan(&self, snapshot: &Snapshot, numbers: Range<u32>, most: usize) -> (Vec<Row>, Scanned) {
        let (family, mut rows) = (self.db.cf_handle("default").unwrap(), Vec::new());
        let range = &key(numbers.start)[..]..&key(numbers.end)[..];
        let scanned = self.getter.scan(&self.db, family, snapshot, range, 1_000, &mut |key, value| {
            rows.push((key.into(), value.into()));
            rows.len() < most
        });
        (rows, scanned)
    }

    /// Returns how many rows the scan has visited.
    fn compare_scan(&self, snapshot: &Snapshot, random: &mut StdRng) -> usize {
        let start = uneven(random).saturating_sub(random.random_range(0..3));
        let numbers = start..start + *[1, 3, 20, 300].choose(random).unwrap();
        let most = *[1, 10, usize::MAX].choose(random).unwrap();
        let (rows, scanned) = self.scan(snapshot, numbers.clone(), most);
        let mut options = ReadOptions::default();
        options.set_iterate_range(key(numbers.start)..key(numbers.end));
        let right = Vec::from_iter(snapshot.iterator_opt(IteratorMode::Start, options).map(Result::unwrap));
        assert!(right.starts_with(&rows), "{numbers:?}");
        assert_eq!(scanned == Scanned::Stopped, rows.len() == most, "{numbers:?}");
        assert!(scanned != Scanned::Ended || rows.len() == right.len(), "{numbers:?}");
        rows.len()
    }

    fn change(&self, random: &mut StdRng) {
        let first = uneven(random);
        let end = first + *[2, 20, 400].choose(random).unwrap();
        match random.random_range(0..3_000) {
            0 => self.db.compact_range(Some(key(first)), Some(key(end))),
            1 => self.db.flush().unwrap(),
            2 | 3 => {
                let path = self.folder.path().join("ingested");
                let mut writer = SstFileWriter::create(&self.options);
                writer.open(&path).unwrap();
                (first..end).step_by(3).for_each(|number| writer.put(key(number), value(random)).unwrap());
                if random.random() {
                    writer.delete_range(key(first / 2), key(end - 1)).unwrap();
                }
                writer.finish().unwrap();
                self.db.ingest_external_file(vec![path]).unwrap();
            }
            4..16 => {
                self.db.delete_range_cf(self.db.cf_handle("default").unwrap(), key(first), key(end)).unwrap()
            }
            16..400 => self.db.delete(key(first)).unwrap(),
            _ => self.db.put(key(first), value(random)).unwrap(),
        }
    }
}

/// A few keys are far busier than the rest, so that their versions span blocks.
fn uneven(random: &mut StdRng) -> u32 {
    if random.random_ratio(1, 4) { random.random_range(0..12) * 499 } else { random.random_range(0..KEYS) }
}

/// Ends the readers even if the writer panics.
struct SetOnDrop<'a>(&'a AtomicBool);

impl Drop for SetOnDrop<'_> {
    fn drop(&mut self) {
        self.0.store(true, Relaxed);
    }
}

/// Keeps a small file in the page cache until the process ends.
#[allow(unsafe_code)]
fn lock_in_memory(path: &Path) {
    let file = fs::File::open(path).unwrap();
    let length = file.metadata().unwrap().len() as usize;
    // SAFETY: The kernel chooses an unused address, and nothing reads the mapping.
    let status = unsafe {
        let pages = libc::mmap(null_mut(), length, libc::PROT_READ, libc::MAP_SHARED, file.as_raw_fd(), 0);
        libc::mlock(pages, length)
    };
    assert_eq!(status, 0, "{}", std::io::Error::last_os_error());
}

#[test]
fn a_get_from_memory_loads_no_summary_visits_each_key_once_and_stops_when_it_is_told_to() {
    let _setting = PAGE_CACHE_SETTING.lock();
    crate::bypass_page_cache(false);
    let (store, table) = Store::with_one_table(true, 400);
    lock_in_memory(&table);
    let keys: Vec<_> = (0..300).chain(0..20).map(key).collect();
    let visited = |most: usize| {
        let mut visited = Vec::new();
        store.getter.get_from_memory(
            &store.db,
            store.db.cf_handle("default").unwrap(),
            &keys,
            &mut |at, _| {
                visited.push(at);
                visited.len() < most
            },
        );
        visited.sort_unstable();
        visited
    };
    assert_eq!(visited(usize::MAX), []);
    store.get(None, &keys, usize::MAX);
    let all = visited(usize::MAX);
    if Table::open(&table).unwrap().read_cached(0, &mut [0]) {
        assert_eq!(all, Vec::from_iter(0..keys.len()));
    } else {
        // This file system cannot say what its cache holds. Only the filter decides keys then, and none that is there.
        assert!(all.iter().all(|at| at % 2 == 1), "{all:?}");
    }
    assert_eq!(visited(3).len(), 3);
}

/// Set `LIANA_GETTER_SEEDS` for a longer run.
#[test]
fn answers_match_rocksdbs_during_writes_flushes_compactions_and_ingestions() {
    for seed in 0..std::env::var("LIANA_GETTER_SEEDS").map_or(2, |seeds| seeds.parse().unwrap()) {
        let store = Store::new(seed % 2 == 0);
        let (is_done, is_new_round) = (AtomicBool::new(false), AtomicBool::new(false));
        // An old snapshot leaves far more undecided, because of the range tombstones that are newer.
        let (mut decided_in_old, mut scanned_rows) = (0, 0);
        let counts = <[AtomicUsize; 3]>::default();
        let count = |lookups: Vec<Lookup>| {
            for answer in lookups.into_iter().map(Lookup::decided) {
                counts[answer.map_or(2, |it| usize::from(it.is_none()))].fetch_add(1, Relaxed);
            }
        };
        std::thread::scope(|scope| {
            scope.spawn(|| {
                let mut random = StdRng::seed_from_u64(!seed);
                while !is_done.load(Relaxed) {
                    let lookups = store.compare_some(Some(&store.db.snapshot()), &mut random);
                    store.compare_scan(&store.db.snapshot(), &mut random);
                    // A state in which the writer waits for a slow disk must not outweigh the others.
                    if is_new_round.swap(false, Relaxed) {
                        count(lookups);
                    }
                }
            });
            let _done = SetOnDrop(&is_done);
            let mut random = StdRng::seed_from_u64(seed);
            let mut snapshots: Vec<_> = (0..6).map(|_| store.db.snapshot()).collect();
            for _ in 0..1_000 {
                (0..30).for_each(|_| store.change(&mut random));
                is_new_round.store(true, Relaxed);
                count(store.compare_some(None, &mut random));
                let old = store.compare_some(snapshots.choose(&mut random), &mut random);
                decided_in_old += old.into_iter().filter_map(Lookup::decided).count();
                // Another generator leaves the writes as they are.
                let mut other = StdRng::seed_from_u64(random.clone().next_u64());
                for snapshot in snapshots.iter().chain([&store.db.snapshot()]) {
                    scanned_rows += store.compare_scan(snapshot, &mut other);
                }
                if random.random_ratio(1, 30) {
                    *snapshots.choose_mut(&mut random).unwrap() = store.db.snapshot();
                }
            }
        });
        let [found, absent, undecided] = counts.map(AtomicUsize::into_inner);
        assert!(scanned_rows > 1_000, "seed {seed}: {scanned_rows}");
        assert!(decided_in_old > 4_000, "seed {seed}: {decided_in_old}");
        assert!(found.min(absent) > 2 * undecided, "seed {seed}: {found}, {absent}, {undecided}");
    }
}

#[test]
fn a_sound_table_leaves_only_its_last_key_undecided() {
    for is_partitioned in [false, true] {
        let (store, _) = Store::with_one_table(is_partitioned, 2_000);
        assert_eq!(store.compare(None, 0..2_010), 1);
        assert!(store.getter.bytes() > 0);
        store.getter.set_enabled(false);
        assert_eq!((store.compare(None, 0..10), store.getter.bytes()), (10, 0));
    }
}

#[test]
fn no_damaged_byte_changes_an_answer() {
    for is_partitioned in [false, true] {
        let (store, table) = Store::with_one_table(is_partitioned, 100);
        let keys: Vec<_> = (0..100).map(key).collect();
        let right = store.get(None, &keys, usize::MAX);
        let file = fs::File::options().write(true).open(&table).unwrap();
        let (bytes, mut noticed) = (fs::read(&table).unwrap(), 0);
        for (offset, &byte) in (0..).zip(&bytes) {
            file.write_all_at(&[byte ^ (1 << (offset % 8))], offset).unwrap();
            [false, true].into_iter().for_each(|is_enabled| store.getter.set_enabled(is_enabled));
            let found = store.get(None, &keys, usize::MAX);
            assert!(
                found.iter().zip(&right).all(|(found, right)| found == right || *found == Lookup::Undecided)
            );
            noticed += usize::from(found != right);
            file.write_all_at(&[byte], offset).unwrap();
        }
        // Only the footer's checksum and padding go unread.
        assert_eq!(noticed, bytes.len() - 28);
    }
}

#[test]
fn a_scan_merges_memtables_and_tables_at_any_snapshot() {
    let (store, _) = Store::with_one_table(true, 2_000);
    store.db.set_options(&[("disable_auto_compactions", "true")]).unwrap();
    let mut random = StdRng::seed_from_u64(1);
    let mut snapshots = vec![store.db.snapshot()];
    for round in 0..20 {
        for _ in 0..200 {
            match (key(uneven(&mut random)), random.random_ratio(1, 4)) {
                (key, true) => store.db.delete(key).unwrap(),
                (key, false) => store.db.put(key, [round; 30]).unwrap(),
            }
        }
        snapshots.push(store.db.snapshot());
        if round % 3 == 0 {
            store.db.flush().unwrap();
        }
    }
    for snapshot in &snapshots {
        (0..200).for_each(|_| _ = store.compare_scan(snapshot, &mut random));
        assert_eq!(store.scan(snapshot, 1..1_900, usize::MAX).1, Scanned::Ended);
    }
}

#[test]
fn a_scan_leaves_range_tombstones_long_runs_of_deletions_and_a_tables_last_key_to_rocksdb() {
    let (store, _) = Store::with_one_table(true, 2_000);
    (1_000..1_800).for_each(|number| store.db.delete(key(number)).unwrap());
    store.db.delete_range_cf(store.db.cf_handle("default").unwrap(), key(500), key(600)).unwrap();
    store.db.put(key(5_000), []).unwrap();
    for _ in ["in the memtable", "in a table"] {
        let scan = |numbers| {
            let (rows, scanned) = store.scan(&store.db.snapshot(), numbers, usize::MAX);
            (rows.len(), scanned)
        };
        // Each scan loads one summary.
        scan(600..700);
        assert_eq!([400..500, 600..700].map(scan), [(50, Scanned::Ended); 2]);
        assert_eq!([400..501, 599..700].map(scan), [(0, Scanned::Undecided); 2]);
        assert_eq!([900..1_850, 1_900..2_100].map(scan), [(50, Scanned::Undecided); 2]);
        store.db.flush().unwrap();
    }
}

#[test]
fn no_damaged_byte_changes_a_scan() {
    let (store, table) = Store::with_one_table(true, 100);
    let scan = || store.scan(&store.db.snapshot(), 0..100, usize::MAX);
    let right = scan();
    assert_eq!((right.0.len(), right.1), (50, Scanned::Ended));
    let file = fs::File::options().write(true).open(&table).unwrap();
    for (offset, &byte) in (0..).zip(&fs::read(&table).unwrap()) {
        file.write_all_at(&[!byte], offset).unwrap();
        let found = scan();
        assert!(
            found == right || (found.1 == Scanned::Undecided && right.0.starts_with(&found.0)),
            "{offset}"
        );
        file.write_all_at(&[byte], offset).unwrap();
    }
}

#[test]
fn values_stop_at_the_limit() {
    let (store, _) = Store::with_one_table(true, 100);
    let keys: Vec<_> = (0..100).step_by(2).map(key).collect();
    let found = || store.get(None, &keys, 100).iter().filter(|it| matches!(it, Lookup::Found(_))).count();
    assert_eq!(found(), 3);
    keys.iter().for_each(|key| store.db.put(key, [0; 60]).unwrap());
    assert_eq!(found(), 2);
}

#[test]
fn the_getter_does_not_keep_a_deleted_table_open() {
    let (store, table) = Store::with_one_table(true, 100);
    assert_eq!(store.compare(None, 0..100), 0);
    let file = Arc::downgrade(&crate::linux::open_tables::find(&table).unwrap());
    store.db.delete(key(2)).unwrap();
    store.db.compact_range::<&[u8], &[u8]>(None, None);
    // Closing waits for the thread that deletes the table.
    store.db.cancel_all_background_work(true);
    assert!(file.upgrade().is_none());
}

#[test]
fn the_block_index_agrees_with_a_binary_search() {
    let mut random = StdRng::seed_from_u64(1);
    let mut word = || (0..random.random_range(0..9)).map(|_| random.random_range(0..3) * 127).collect();
    for count in [1, 2, 16, 17, 256, 257, 5_000] {
        let mut keys: Vec<Vec<u8>> = (0..count).map(|_| word()).collect();
        keys.sort();
        let block = |at: usize| Extent { offset: (at * at) as u64, length: 2 * at as u64 + 1 };
        let mut builder = BlockIndexBuilder::default();
        keys.iter().enumerate().for_each(|(at, key)| builder.push(key, block(at)).unwrap());
        let index = builder.finish().unwrap();
        for key in (0..2_000).map(|_| word()) {
            let mut cursor = index.root();
            while cursor.height > 0 {
                cursor = index.descend(cursor, &key);
            }
            let place = |key: &[u8]| keys.partition_point(|it| **it < *key).min(count - 1);
            assert_eq!(cursor.extent, block(place(&key)));
            let end = [&key[..key.len().saturating_sub(1)], &[255]].concat();
            assert!(index.blocks(&(&key[..]..&end[..])).eq((place(&key)..=place(&end)).map(block)));
        }
    }
}
