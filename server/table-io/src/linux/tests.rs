use std::path::Path;

use parking_lot::Mutex;
use rocksdb::{
    BlockBasedIndexType, BlockBasedOptions, Cache, DB, DEFAULT_COLUMN_FAMILY_NAME, Error, ErrorKind, Options,
};

use crate::{batched, batched_together, bypass_page_cache, environment};

const KEYS: usize = 3000;

/// [`bypass_page_cache`] affects the whole process, so a test holds this while it depends on that setting.
pub(super) static PAGE_CACHE_SETTING: Mutex<()> = Mutex::new(());

fn key(number: usize) -> [u8; 8] {
    number.to_be_bytes()
}

/// Every seventh row is deleted, every third is overwritten, and a few are too large for a batch.
fn expected(number: usize) -> Option<Vec<u8>> {
    let generation = if number.is_multiple_of(3) { 2 } else { 1 };
    (!number.is_multiple_of(7)).then(|| value(number, generation))
}

fn value(number: usize, generation: u8) -> Vec<u8> {
    let length = if number % 500 == 1 { 100_000 } else { 10 + number % 900 };
    (0..length).map(|at| (at * number) as u8 ^ generation).collect()
}

/// With no cache and no filter, a get reads an index block and a data block from up to three tables. And with so few
/// files open, it must often open a table first.
fn open(folder: &Path) -> DB {
    let mut table = BlockBasedOptions::default();
    table.disable_cache();
    open_with(folder, 20, table)
}

/// The cache holds only some of the blocks and of the pieces of the indexes and filters, so any of them may be deferred.
fn cached_partitions() -> BlockBasedOptions {
    let mut table = BlockBasedOptions::default();
    table.set_block_cache(&Cache::new_lru_cache(1 << 20));
    table.set_bloom_filter(10.0, false);
    table.set_index_type(BlockBasedIndexType::TwoLevelIndexSearch);
    table.set_partition_filters(true);
    table.set_metadata_block_size(128);
    table
}

fn open_with(folder: &Path, open_files: i32, table: BlockBasedOptions) -> DB {
    let mut options = Options::default();
    options.set_block_based_table_factory(&table);
    options.create_if_missing(true);
    options.set_compression_type(rocksdb::DBCompressionType::None);
    options.set_disable_auto_compactions(true);
    options.set_max_open_files(open_files);
    options.set_env(&environment().unwrap());
    DB::open_cf_with_opts(&options, folder, [(DEFAULT_COLUMN_FAMILY_NAME, options.clone())]).unwrap()
}

type Found = Vec<Result<Option<Vec<u8>>, Error>>;

fn get_each(db: &DB, numbers: &[usize]) -> Found {
    batched(numbers.len(), |at| db.get(key(numbers[at])))
}

fn get_together(db: &DB, numbers: &[usize]) -> Found {
    let keys: Vec<_> = numbers.iter().map(|&number| key(number)).collect();
    let get_all = || {
        let found = db.batched_multi_get_cf(db.cf_handle(DEFAULT_COLUMN_FAMILY_NAME).unwrap(), &keys, false);
        found.into_iter().map(|found| Ok(found?.map(|value| value.to_vec()))).collect()
    };
    batched_together(get_all, |at| db.get(keys[at]))
}

fn fill(db: &DB) {
    for part in 0..20 {
        let numbers = part * KEYS / 20..(part + 1) * KEYS / 20;
        numbers.clone().for_each(|number| db.put(key(number), value(number, 1)).unwrap());
        db.flush().unwrap();
        numbers.clone().filter(|n| n.is_multiple_of(3)).for_each(|n| db.put(key(n), value(n, 2)).unwrap());
        db.flush().unwrap();
        numbers.filter(|n| n.is_multiple_of(7)).for_each(|n| db.delete(key(n)).unwrap());
        db.flush().unwrap();
    }
}

#[test]
fn batches_of_any_size_read_what_was_written_with_and_without_the_page_cache() {
    let folder = tempfile::tempdir().unwrap();
    let db = open(folder.path());
    fill(&db);
    let _setting = PAGE_CACHE_SETTING.lock();
    for (size, bypass) in [(1, true), (32, true), (32, false), (KEYS, true)] {
        bypass_page_cache(bypass);
        let scattered: Vec<_> = (0..KEYS).map(|number| number * 1009 % KEYS).collect();
        for numbers in scattered.chunks(size) {
            for get in [get_together, get_each] {
                for (&number, found) in numbers.iter().zip(get(&db, numbers)) {
                    assert_eq!(found.unwrap(), expected(number), "row {number}, in batches of {size}");
                }
            }
        }
    }
}

/// With every table open, the first pass defers reads of the newer tables, and must not answer from an older one.
#[test]
fn a_first_pass_of_all_keys_together_never_skips_a_newer_table() {
    let folder = tempfile::tempdir().unwrap();
    let db = open_with(folder.path(), -1, cached_partitions());
    fill(&db);
    let _setting = PAGE_CACHE_SETTING.lock();
    bypass_page_cache(true);
    let scattered: Vec<_> = (0..KEYS).map(|number| number * 1009 % KEYS).collect();
    for numbers in scattered.chunks(64) {
        for (&number, found) in numbers.iter().zip(get_together(&db, numbers)) {
            assert_eq!(found.unwrap(), expected(number), "row {number}");
        }
    }
}

#[test]
fn a_damaged_block_fails_its_own_gets_and_no_others() {
    let folder = tempfile::tempdir().unwrap();
    let db = open(folder.path());
    (0..KEYS).for_each(|number| db.put(key(number), value(number, 1)).unwrap());
    db.flush().unwrap();
    let table = folder.path().join(db.live_files().unwrap()[0].name.trim_start_matches('/'));
    let mut bytes = std::fs::read(&table).unwrap();
    bytes[200_000] ^= 1;
    std::fs::write(&table, bytes).unwrap();

    let _setting = PAGE_CACHE_SETTING.lock();
    bypass_page_cache(true);
    for get in [get_each, get_together] {
        let mut failures = 0;
        for numbers in (0..KEYS).collect::<Vec<_>>().chunks(50) {
            for (&number, found) in numbers.iter().zip(get(&db, numbers)) {
                match found {
                    Ok(found) => assert_eq!(found, Some(value(number, 1))),
                    Err(error) => {
                        assert_eq!(error.kind(), ErrorKind::Corruption);
                        failures += 1;
                    }
                }
            }
        }
        assert!((1..50).contains(&failures), "{failures} gets failed");
    }
}
