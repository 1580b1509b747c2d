//! The measurements behind `journal/damaged-tables.md` and `journal/synced-position.md`. They assert nothing:
//! `cargo test --release --workspace --lib measurements -- --ignored --nocapture --test-threads 1`.

use std::time::{Duration, Instant};

use rocksdb::{DB, Options, WriteBatch};

use super::*;

fn timed(work: impl FnOnce()) -> Duration {
    let began = Instant::now();
    work();
    began.elapsed()
}

/// Writes 1,000 rows of about 100 bytes to random shards.
fn write_random_rows(rocks: &RocksEngine) {
    let keys = (0..1000).map(|_| key(rand::random_range(0..4096), rand::random()));
    let values = keys.map(|key| ((Space::Graph, key.clone()), Some(value(Space::Graph, &key, 1))));
    rocks.write(Batch { values: values.collect(), cleared: Vec::new() }.into()).unwrap();
}

#[test]
#[ignore = "a measurement"]
fn cost_of_recording_the_synced_position() {
    let disk = TestDisk::new();
    let rocks = disk.open();
    let eager = File::create(disk.path("eager")).unwrap();
    let plain = || rocks.view().instance.sync().unwrap();
    let ways: [(&str, &dyn Fn()); 4] = [
        ("no record", &plain),
        ("lazy record", &|| rocks.sync().unwrap()),
        ("the record alone", &|| rocks.synced_position.as_ref().unwrap().advance(0).unwrap()),
        ("synced record", &|| {
            plain();
            eager.write_all_at(&[1; 16], 0).and_then(|()| eager.sync_data()).unwrap();
        }),
    ];
    let mut times = ways.map(|_| Vec::new());
    for (row, way) in (0..12_000).zip((0..ways.len()).cycle()) {
        let values = [((Space::Log, key(0, row)), Some(vec![1; 1000].into()))].into_iter().collect();
        rocks.write(Batch { values, cleared: Vec::new() }.into()).unwrap();
        times[way].push(timed(ways[way].1));
    }
    for ((name, _), mut times) in ways.into_iter().zip(times) {
        times.sort();
        println!("{name}: median {:?}, p99 {:?}", times[times.len() / 2], times[times.len() * 99 / 100]);
    }
    for _ in 0..200 {
        write_random_rows(&rocks);
    }
    let bytes: u64 = disk.files(".log").iter().map(|wal| file_length(wal)).sum();
    let took = timed(|| drop(recovery::inspect::inspect(&disk.path(STORE), SyncedPosition::Through(0), &[])));
    println!("inspecting {} MiB of write-ahead log: {took:?}", bytes >> 20);
}

#[test]
#[ignore = "a measurement"]
fn cost_of_a_get_with_no_damage() {
    let disk = TestDisk::with_two_versions();
    let rocks = disk.open();
    let instance = &rocks.view().instance;
    let keys = (0..500_000).map(|n| key(n as u16 % SHARDS, n % ROWS));
    let bare = |key: RawKey| {
        let options = database::view::read_options(None);
        let found = instance.db.get_pinned_cf_opt(instance.family(Space::Graph), key, &options);
        drop(Bytes::copy_from_slice(&found.unwrap().unwrap()));
    };
    for _ in 0..4 {
        let bare = timed(|| keys.clone().for_each(bare));
        let engine = timed(|| keys.clone().for_each(|key| drop(rocks.get(Space::Graph, &key))));
        println!("a get: {:?} from RocksDB, {:?} through the engine", bare / 500_000, engine / 500_000);
    }
}

#[test]
#[ignore = "a measurement"]
fn cost_of_a_repair_and_of_a_copy() {
    let disk = TestDisk::new();
    let other = TestDisk::new();
    let rocks = disk.open();
    for _ in 0..10_000 {
        write_random_rows(&rocks);
    }
    rocks.view().instance.db.wait_for_compact(&Default::default()).unwrap();
    let bytes: u64 = disk.files(".sst").iter().map(|table| file_length(table)).sum();
    println!("{} MiB in {} tables", bytes >> 20, disk.files(".sst").len());
    let cpu = crate::metrics::cpu_seconds();
    let took = timed(|| scrub(&rocks));
    println!("a scrub with no throttle: {took:?}, {:.1} s of CPU", crate::metrics::cpu_seconds() - cpu);

    let copy = other.open();
    let mut batch = Batch::default();
    let mut copy_row = |key: &[u8], value: &[u8]| {
        batch.values.insert((Space::Graph, key.into()), Some(Bytes::copy_from_slice(value)));
        batch.values.len() < 1000 || copy.write(std::mem::take(&mut batch).into()).is_ok()
    };
    let took = timed(|| rocks.scan(Space::Graph, &[][..]..&[0xff][..], &mut copy_row).unwrap());
    println!("copying every row to a new store: {took:?}");

    let largest = disk.files(".sst").into_iter().max_by_key(|table| file_length(table)).unwrap();
    flip_bit(&largest, file_length(&largest) / 2, 0);
    let took = timed(|| rocks.repair(&rocks.view().instance, &largest.to_string_lossy()).unwrap());
    println!(
        "repairing a table of {} MiB: {took:?}, {:02x?}",
        file_length(&largest) >> 20,
        rocks.unreadable()
    );
}

#[test]
#[ignore = "a measurement"]
fn cost_of_a_column_family_for_each_shard() {
    for families in [1, 20, 4096] {
        let folder = TempDir::new().unwrap();
        let mut options = Options::default();
        options.create_if_missing(true);
        options.create_missing_column_families(true);
        options.set_db_write_buffer_size(96 << 20);
        options.set_max_total_wal_size(256 << 20);
        options.set_max_background_jobs(8);
        options.set_max_open_files(1000);
        let mut family = Options::default();
        family.set_arena_block_size(4 << 10);
        let names = (0..families).map(|n| n.to_string());
        let began = Instant::now();
        let db =
            DB::open_cf_with_opts(&options, &folder, names.clone().map(|it| (it, family.clone()))).unwrap();
        let handles: Vec<_> = names.map(|name| db.cf_handle(&name).unwrap()).collect();
        let opened = began.elapsed();
        let began = Instant::now();
        let mut rows = 0;
        while began.elapsed() < Duration::from_secs(15) {
            let mut batch = WriteBatch::default();
            for shard in (0..1000).map(|_| rand::random_range(0..4096)) {
                let key = key(shard, rand::random());
                batch.put_cf(handles[usize::from(shard) % families], &key, value(Space::Graph, &key, 1));
            }
            db.write(batch).unwrap();
            rows += 1000;
        }
        let tables = db.live_files().unwrap();
        let flushed: Vec<_> =
            tables.iter().filter(|table| table.level == 0).map(|table| table.size).collect();
        let rate = rows / 15;
        let mean = flushed.iter().sum::<usize>() / flushed.len().max(1) / 1024;
        let tables = tables.len();
        println!("{families}: created in {opened:?}, {rate} rows/s, {tables} tables, flushes of {mean} KiB");
    }
}
