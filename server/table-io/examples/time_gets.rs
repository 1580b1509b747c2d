//! Times gets of a stopped leader's items, and scans of its long lists, through RocksDB and through the getter, and checks that both agree.
//!
//! `cargo run --release --workspace --example time_gets DATA/store [BATCH]`

use std::time::Duration;

use liana_table_io::{Getter, Scanned, batched, bypass_page_cache};
use rand::prelude::*;
use rocksdb::{BlockBasedOptions, BlockBasedTablePinningTier, Cache, DB, Options, ReadOptions};

const KEYS: usize = 100_000;
/// The byte of a key that names its table, and that byte's value for objects and lists, and for links.
const TABLE_BYTE: usize = 3;
const ITEMS: u8 = 9;
const LINKS: u8 = 10;
/// The keys of one list's links share this many bytes.
const LIST_BYTES: usize = 14;
const SCANS: usize = 1_000;
const PAGE: usize = 50;

fn thread_cpu() -> Duration {
    // Yielding makes the kernel bring the figure up to date.
    std::thread::yield_now();
    let text = std::fs::read_to_string("/proc/thread-self/schedstat").expect("this is Linux");
    Duration::from_nanos(text.split(' ').next().and_then(|it| it.parse().ok()).expect("a number"))
}

fn open(path: &str) -> Result<DB, rocksdb::Error> {
    let mut table = BlockBasedOptions::default();
    table.set_bloom_filter(10.0, false);
    table.set_block_cache(&Cache::new_hyper_clock_cache(48 << 20, 0));
    table.set_cache_index_and_filter_blocks(true);
    table.set_unpartitioned_pinning_tier(BlockBasedTablePinningTier::All);
    table.set_partition_pinning_tier(BlockBasedTablePinningTier::All);
    let mut options = Options::default();
    options.set_env(&liana_table_io::environment()?);
    options.set_block_based_table_factory(&table);
    options.set_memtable_whole_key_filtering(true);
    options.set_memtable_prefix_bloom_ratio(0.02);
    DB::open_cf_with_opts_for_read_only(&options, path, [("default", options.clone())], false)
}

fn main() -> Result<(), Box<dyn std::error::Error>> {
    let db = open(&std::env::args().nth(1).ok_or("name a store")?)?;
    let batch = std::env::args().nth(2).map_or(Ok(32), |it| it.parse())?;
    let family = db.cf_handle("default").expect("it was opened");
    let mut options = ReadOptions::default();
    options.fill_cache(false);
    let mut random = StdRng::seed_from_u64(1);
    let present = some_keys(&db, ITEMS, KEYS, &mut random);
    let absent: Vec<_> = present.iter().map(|key| [key, &[1][..]].concat()).collect();

    let getter = Getter::default();
    getter.set_enabled(true);
    let plain =
        |key: &Vec<u8>| db.get_pinned_cf_opt(family, key, &options).map(|it| it.map(|it| it.to_vec().into()));
    let through_rocksdb = |keys: &[Vec<u8>]| batched(keys.len(), |at| plain(&keys[at]));
    let through_getter = |keys: &[Vec<u8>]| {
        let lookups = getter.get_many(&db, family, None, keys, usize::MAX).into_iter().zip(keys);
        lookups.map(|(lookup, key)| lookup.decided().map_or_else(|| plain(key), Ok)).collect::<Vec<_>>()
    };
    let began = thread_cpu();
    present.chunks(1).take(2_000).for_each(|keys| drop(through_getter(keys)));
    println!("{} KiB of summaries took {:.0?} to load", getter.bytes() >> 10, thread_cpu() - began);
    assert!(present.chunks(batch).all(|keys| through_getter(keys) == through_rocksdb(keys)));

    let few = &present[..present.len() / 4];
    for (name, keys, is_direct) in
        [("absent", &absent[..], false), ("cached", &present, false), ("direct", few, true)]
    {
        bypass_page_cache(is_direct);
        let time = |get: &dyn Fn(&[Vec<u8>]) -> Vec<_>| {
            let began = thread_cpu();
            keys.chunks(batch).for_each(|keys| drop(get(keys)));
            (thread_cpu() - began).as_secs_f64() * 1e6 / keys.len() as f64
        };
        let times = [(); 3].map(|()| (time(&through_rocksdb), time(&through_getter)));
        println!("{name}: µs through (RocksDB, the getter): {times:.2?}");
    }
    time_scans(&db, &getter, &mut random);
    Ok(())
}

fn time_scans(db: &DB, getter: &Getter, random: &mut StdRng) {
    bypass_page_cache(false);
    let starts = some_keys(db, LINKS, SCANS, random);
    let (family, snapshot) = (db.cf_handle("default").expect("it was opened"), db.snapshot());
    let end = |start: &[u8]| [&start[..LIST_BYTES], &[0xff; 18]].concat();
    let through_rocksdb = |start: &[u8]| {
        let mut options = ReadOptions::default();
        options.fill_cache(false);
        options.set_iterate_range(start..&end(start)[..]);
        let rows = db.iterator_opt(rocksdb::IteratorMode::Start, options).take(PAGE);
        Vec::from_iter(rows.map(|row| row.expect("a sound store").1))
    };
    let through_getter = |start: &[u8]| {
        let mut values = Vec::new();
        let scanned = getter.scan(db, family, &snapshot, start..&end(start), 32, &mut |_, value| {
            values.push(value.into());
            values.len() < PAGE
        });
        if scanned == Scanned::Undecided { through_rocksdb(start) } else { values }
    };
    assert!(starts.iter().all(|start| through_getter(start) == through_rocksdb(start)));
    for (name, is_direct) in [("cached", false), ("direct", true)] {
        bypass_page_cache(is_direct);
        let time = |scan: &dyn Fn(&[u8]) -> Vec<_>| {
            let began = thread_cpu();
            starts.iter().for_each(|start| drop(scan(start)));
            (thread_cpu() - began).as_secs_f64() * 1e6 / starts.len() as f64
        };
        let times = [(); 3].map(|()| (time(&through_rocksdb), time(&through_getter)));
        println!("{name}, a page of links: µs through (RocksDB, the getter): {times:.1?}");
    }
}

fn some_keys(db: &DB, table: u8, count: usize, random: &mut StdRng) -> Vec<Vec<u8>> {
    let rows = db.iterator(rocksdb::IteratorMode::Start).map(|row| row.expect("a sound store").0.into_vec());
    let mut keys = rows.filter(|key| key[TABLE_BYTE] == table).choose_multiple(random, count);
    keys.shuffle(random);
    keys
}
