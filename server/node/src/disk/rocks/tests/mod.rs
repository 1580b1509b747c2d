//! Tests that damage real files under real RocksDB, and the fixtures that they share.
//!
//! A [`TestDisk`] applies each write both to the store and to an in-memory model. A test writes, damages a file, reopens
//! the store, and compares it with the model. Every row must then be right, or be refused and listed as unreadable.

mod cold_reads;
mod full_compaction;
mod growth;
mod ingestion;
mod log_tail;
mod measurements;
mod opening;
mod random;
mod segments;
mod tables;
mod tombstones;

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::os::unix::fs::FileExt;

use bytes::Bytes;
use liana_model::format::Format;
use liana_store::engine::{Batch, Engine, Read, Table, TableWriter, Visit};
use prometheus::Registry;
use tempfile::TempDir;

use super::engine::LARGE_BATCH_BYTES;
use super::format::records;
use super::ingest::RocksTableWriter;
use super::keys::all_store_keys;
use super::*;
use crate::disk::data_folder::{DAMAGED_PREFIX, STORE};
use crate::disk::synced_position::SyncedPosition;

const SHARDS: u16 = 8;
const ROWS: u32 = 400;

type Rows = BTreeMap<(Space, RawKey), Bytes>;

/// A data folder, and what its store should hold.
struct TestDisk {
    folder: TempDir,
    expected: Rows,
}

/// Returns a key in the range of a shard's replica.
fn key(shard: u16, row: u32) -> RawKey {
    [&shard.to_be_bytes()[..], &[0, 0], &row.to_be_bytes()].concat().into()
}

fn keys_of(shard: u16) -> Range<RawKey> {
    liana_store::engine::keys_of_replica(shard)
}

/// Returns the value of one version of a row. The value does not compress, so that a test can find it in a file.
fn value(space: Space, key: &[u8], version: u32) -> Bytes {
    let seed = u64::from(version) << 16 | (space as u64) << 8;
    (0..12).flat_map(|part| xxhash_rust::xxh3::xxh3_64_with_seed(key, seed + part).to_le_bytes()).collect()
}

/// Returns a table to ingest, which is a real file however few rows it has.
fn table(rocks: &RocksEngine, shard: u16, rows: Range<u32>, version: u32) -> Table {
    let mut writer = Box::new(RocksTableWriter::new(rocks.weak_self.clone(), 0));
    for key in rows.map(|row| key(shard, row)) {
        writer.put(key.clone(), value(Space::Graph, &key, version)).unwrap();
    }
    writer.finish().unwrap()
}

impl TestDisk {
    fn new() -> TestDisk {
        let folder = TempDir::new().unwrap();
        SyncedPosition::NoStore.reset(folder.path()).unwrap();
        TestDisk { folder, expected: Rows::new() }
    }

    /// Returns a store that has version 1 of every row in one table for each space, and version 2 in a second table.
    fn with_two_versions() -> TestDisk {
        let mut disk = TestDisk::new();
        let rocks = disk.open();
        for version in [1, 2] {
            disk.write_all(&rocks, version);
            rocks.flush();
        }
        disk
    }

    fn try_open(&self, read_only: bool) -> Result<Arc<RocksEngine>> {
        RocksEngine::open(
            self.folder.path(),
            crate::memory::LeaderBudget::new(0, 0).store,
            read_only,
            DiskMetrics::new(&Registry::new()),
        )
    }

    fn open(&self) -> Arc<RocksEngine> {
        self.try_open(false).unwrap()
    }

    /// Opens a scale model of a store that has 24 GiB of memory.
    fn open_model(&self, scale: usize, read_only: bool) -> Arc<RocksEngine> {
        let budget = crate::memory::LeaderBudget::of_model((24 << 30) / scale, 0, scale).store;
        RocksEngine::open(self.folder.path(), budget, read_only, DiskMetrics::new(&Registry::new())).unwrap()
    }

    fn path(&self, name: &str) -> PathBuf {
        self.folder.path().join(name)
    }

    fn write(&mut self, rocks: &RocksEngine, batch: Batch) {
        self.expect(&batch);
        rocks.write(batch.into()).unwrap();
    }

    fn expect(&mut self, batch: &Batch) {
        for (space, range) in &batch.cleared {
            self.expected.retain(|(range_space, key), _| range_space != space || !range.contains(key));
        }
        for (key, value) in &batch.values {
            match value {
                Some(value) => self.expected.insert(key.clone(), value.clone()),
                None => self.expected.remove(key),
            };
        }
    }

    fn ingest(&mut self, rocks: &RocksEngine, shard: u16, rows: Range<u32>, version: u32) {
        for key in rows.clone().map(|row| key(shard, row)) {
            self.expected.insert((Space::Graph, key.clone()), value(Space::Graph, &key, version));
        }
        rocks.ingest(table(rocks, shard, rows, version)).unwrap();
    }

    fn write_shard(&mut self, rocks: &RocksEngine, shard: u16, version: u32) {
        let keys =
            Space::ALL.into_iter().flat_map(|space| (0..ROWS).map(move |row| (space, key(shard, row))));
        let values = keys.map(|(space, key)| ((space, key.clone()), Some(value(space, &key, version))));
        self.write(rocks, Batch { values: values.collect(), cleared: Vec::new() });
    }

    fn write_all(&mut self, rocks: &RocksEngine, version: u32) {
        for shard in 0..SHARDS {
            self.write_shard(rocks, shard, version);
        }
        rocks.sync().unwrap();
    }

    /// Returns the store's files whose names contain `part`, oldest first.
    fn files(&self, part: &str) -> Vec<PathBuf> {
        let paths = fs::read_dir(self.path(STORE)).unwrap().map(|entry| entry.unwrap().path());
        let mut paths: Vec<_> =
            paths.filter(|path| path.file_name().unwrap().to_string_lossy().contains(part)).collect();
        paths.sort();
        paths
    }

    fn newest_file(&self, part: &str) -> PathBuf {
        self.files(part).pop().unwrap()
    }

    /// Returns the file that holds this version of a row, among those whose names contain `part`, and the row's
    /// offset.
    fn find_row(&self, part: &str, space: Space, key: &[u8], version: u32) -> (PathBuf, u64) {
        let wanted = &value(space, key, version)[40..56];
        let found_in = |path: PathBuf| {
            let offset = fs::read(&path).unwrap().windows(wanted.len()).position(|bytes| bytes == wanted)?;
            Some((path, offset as u64))
        };
        self.files(part).into_iter().find_map(found_in).unwrap()
    }

    /// Returns the contents of every file in the `damaged-*` folders.
    fn quarantined_files(&self) -> Vec<Vec<u8>> {
        let entries = fs::read_dir(self.folder.path()).unwrap().map(Result::unwrap);
        let folders = entries.filter(|entry| entry.file_name().to_string_lossy().starts_with(DAMAGED_PREFIX));
        let files = folders.flat_map(|folder| fs::read_dir(folder.path()).unwrap());
        files.map(|file| fs::read(file.unwrap().path()).unwrap()).collect()
    }

    /// Checks the contract of `Engine::unreadable` on every row, by gets and by scans.
    #[track_caller]
    fn assert_right_or_refused(&self, rocks: &RocksEngine) {
        let is_listed = |space, key: &RawKey| {
            rocks.unreadable().iter().any(|(range_space, range)| *range_space == space && range.contains(key))
        };
        for (space, shard) in Space::ALL.into_iter().flat_map(|space| (0..SHARDS).map(move |it| (space, it)))
        {
            for key in (0..ROWS).map(|row| key(shard, row)) {
                match rocks.get(space, &key) {
                    Err(DiskError::Damaged(_)) => assert!(is_listed(space, &key)),
                    found => assert_eq!(found.unwrap().as_ref(), self.expected.get(&(space, key))),
                }
            }
            let Range { start, end } = keys_of(shard);
            let (scanned, outcome) = scan(rocks, space, shard);
            let expected = self.expected.range((space, start)..(space, end));
            let expected = expected.map(|((_, key), value)| (key.clone(), value.clone()));
            assert!(
                expected
                    .take_while(|row| outcome.is_ok() || Some(&row.0) <= scanned.last().map(|it| &it.0))
                    .eq(scanned.clone())
            );
            let is_refused = matches!(outcome, Err(DiskError::Damaged(_)));
            assert_eq!(is_refused, unreadable_shards(rocks).contains(&(space, shard)), "{outcome:?}");
        }
    }

    /// Checks that every row is right, and that the engine reports no damage.
    #[track_caller]
    fn assert_intact(&self, rocks: &RocksEngine) {
        self.assert_right_or_refused(rocks);
        assert_eq!((reported_damage(rocks), rocks.unreadable()), (None, Vec::new()));
    }
}

type Result<T, E = DiskError> = std::result::Result<T, E>;

/// Scans a shard. Returns the rows up to the first error, and that error.
fn scan(view: &dyn Read, space: Space, shard: u16) -> (Vec<(RawKey, Bytes)>, Result<()>) {
    let keys = keys_of(shard);
    let mut rows = Vec::new();
    let outcome = view.scan(space, &keys.start[..]..&keys.end[..], &mut |key, value| {
        rows.push((key.into(), Bytes::copy_from_slice(value)));
        true
    });
    (rows, outcome)
}

/// Returns the spaces and shards that have unreadable rows.
fn unreadable_shards(rocks: &RocksEngine) -> Vec<(Space, u16)> {
    let touches = |(space, shard): &(Space, u16)| {
        let keys = keys_of(*shard);
        rocks
            .unreadable()
            .iter()
            .any(|(range_space, it)| range_space == space && it.start < keys.end && keys.start < it.end)
    };
    Space::ALL
        .into_iter()
        .flat_map(|space| (0..SHARDS).map(move |shard| (space, shard)))
        .filter(touches)
        .collect()
}

/// Returns the worst damage to the whole store that the engine has reported.
fn reported_damage(rocks: &RocksEngine) -> Option<StoreDamage> {
    [StoreDamage::Salvaged, StoreDamage::RolledBack].into_iter().find(|damage| {
        let (space, key) = damage.row();
        matches!(rocks.get(space, &key), Ok(Some(_)))
    })
}

/// Runs one whole scrub, with no throttle.
fn scrub(rocks: &RocksEngine) {
    let (_running, stopped) = crossbeam_channel::bounded(0);
    scrub::pass(rocks, &mut scrub::Throttle::new(u64::MAX, stopped)).unwrap();
}

fn compact(rocks: &RocksEngine) {
    rocks.compact(all_store_keys());
}

fn open_for_writing(path: &Path) -> File {
    File::options().read(true).write(true).open(path).unwrap()
}

fn file_length(path: &Path) -> u64 {
    fs::metadata(path).unwrap().len()
}

fn flip_bit(path: &Path, offset: u64, bit: u8) {
    flip_bit_in(&open_for_writing(path), offset, bit);
}

fn flip_bit_in(file: &File, offset: u64, bit: u8) {
    let mut byte = [0];
    file.read_exact_at(&mut byte, offset).unwrap();
    file.write_all_at(&[byte[0] ^ 1 << bit], offset).unwrap();
}

fn append(path: &Path, bytes: &[u8]) {
    open_for_writing(path).write_all_at(bytes, file_length(path)).unwrap();
}

/// Makes the graph's later tables like those of earlier releases, whose indexes and filters were not partitioned.
fn keep_indexes_whole(rocks: &RocksEngine) {
    rocks.fit_to_memory();
    let instance = &rocks.view().instance;
    let layout = ("block_based_table_factory", "{index_type=kBinarySearch;partition_filters=false}");
    instance.db.set_options_cf(instance.family(Space::Graph), &[layout]).unwrap();
}
