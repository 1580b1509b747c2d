//! The store's engine, on RocksDB.

use std::ops::Range;
use std::path::Path;
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use bytes::Bytes;
use liana_store::disk::{Batch, DiskError, Engine, RawKey, Read, Result, Space, Visit};
use rocksdb::properties::{ESTIMATE_NUM_KEYS, LIVE_SST_FILES_SIZE};
use rocksdb::{
    Cache, ColumnFamily, ColumnFamilyDescriptor, CompactOptions, DB, DBPinnableSlice, ErrorKind, ReadOptions,
    Snapshot, WriteBatch,
};

use super::tuning::{self, Indexes};
use crate::stall::Watch;

/// Enough for the indexes and filters of a small store, however little memory the node was given.
const LEAST_CACHE: usize = 16 << 20;
const INSPECTION: Duration = Duration::from_secs(1);
/// The gets that reach the store are for what the caches above it lack, so few of their blocks are wanted
/// again, and keeping one costs nearly half as much as reading it. A block that is wanted often, as those of
/// the index are, gets in soon enough if only one get in this many keeps what it reads.
const KEEP_ONE_IN: u32 = 16;

pub struct Rocks {
    db: Arc<DB>,
    cache_bytes: usize,
    indexes: Mutex<Indexes>,
}

self_cell::self_cell!(
    struct Frozen {
        owner: Arc<DB>,
        #[covariant]
        dependent: Snapshot,
    }
);

impl Rocks {
    pub fn open(path: &Path, cache_bytes: usize, read_only: bool) -> Result<Rocks> {
        let (options, cache_bytes) = (tuning::database().map_err(classify)?, cache_bytes + LEAST_CACHE);
        let cache = Cache::new_hyper_clock_cache(cache_bytes, 0);
        let families = [Space::Graph, Space::Log]
            .map(|space| ColumnFamilyDescriptor::new(name(space), tuning::family(space, &cache)));
        let opened = match read_only {
            true => DB::open_cf_descriptors_read_only(&options, path, families, false),
            false => DB::open_cf_descriptors(&options, path, families),
        };
        Ok(Rocks { db: Arc::new(opened.map_err(classify)?), cache_bytes, indexes: Indexes::InPieces.into() })
    }

    /// To be called every few seconds, since the graph grows and shrinks. A failure is tried again then.
    pub fn fit_indexes(&self) {
        let graph = handle(&self.db, Space::Graph);
        let [keys, bytes] = [ESTIMATE_NUM_KEYS, LIVE_SST_FILES_SIZE]
            .map(|property| self.db.property_int_value_cf(graph, property).ok().flatten().unwrap_or(0));
        let fitting = Indexes::fitting(self.cache_bytes as u64, keys, bytes);
        let mut indexes = self.indexes.lock().expect("a panic ends the process");
        if *indexes != fitting && self.db.set_options_cf(graph, &[fitting.option()]).is_ok() {
            *indexes = fitting;
        }
    }

    /// Reads the graph for a moment, which checks it. Damage further on is found when it is first read.
    pub fn inspect(&self) -> Result<()> {
        let began = Instant::now();
        self.scan(Space::Graph, &[][..]..&[0xff][..], &mut |_, _| began.elapsed() < INSPECTION)
    }

    pub fn compact(&self, range: Range<RawKey>) {
        let mut options = CompactOptions::default();
        options.set_exclusive_manual_compaction(false);
        for space in [Space::Graph, Space::Log] {
            self.db.compact_range_cf_opt(
                handle(&self.db, space),
                Some(&range.start),
                Some(&range.end),
                &options,
            );
        }
    }

    /// Moves what is only in memory and the write-ahead log to files. A failure shows at the next write.
    pub fn flush(&self) {
        [Space::Graph, Space::Log]
            .into_iter()
            .for_each(|space| _ = self.db.flush_cf(handle(&self.db, space)));
    }

    /// Makes every earlier write durable. Writes go on meanwhile.
    pub fn sync(&self) -> Result<()> {
        let _watch = Watch::for_writes("a sync");
        self.db.flush_wal(true).map_err(classify)
    }
}

fn name(space: Space) -> &'static str {
    match space {
        Space::Graph => "default",
        Space::Log => "log",
    }
}

fn classify(error: rocksdb::Error) -> DiskError {
    let (kind, text) = (error.kind(), error.into_string());
    match kind {
        ErrorKind::Corruption | ErrorKind::NotFound => DiskError::Damaged(text),
        _ if text.contains("No such file") => DiskError::Damaged(text),
        _ => DiskError::Failed(text),
    }
}

fn handle(db: &DB, space: Space) -> &ColumnFamily {
    db.cf_handle(name(space)).expect("it was opened")
}

fn get(db: &DB, options: ReadOptions, space: Space, key: &[u8]) -> Result<Option<Bytes>> {
    copied(db.get_pinned_cf_opt(handle(db, space), key, &seldom_keeping(options)))
}

fn seldom_keeping(mut options: ReadOptions) -> ReadOptions {
    options.fill_cache(rand::random_ratio(1, KEEP_ONE_IN));
    options
}

fn copied(found: std::result::Result<Option<DBPinnableSlice>, rocksdb::Error>) -> Result<Option<Bytes>> {
    Ok(found.map_err(classify)?.map(|value| Bytes::copy_from_slice(&value)))
}

fn scan(db: &DB, mut options: ReadOptions, space: Space, range: Range<&[u8]>, visit: Visit) -> Result<()> {
    options.set_iterate_upper_bound(range.end);
    let mut rows = db.raw_iterator_cf_opt(handle(db, space), options);
    rows.seek(range.start);
    while rows.item().is_some_and(|(key, value)| visit(key, value)) {
        rows.next();
    }
    rows.status().map_err(classify)
}

impl Read for Rocks {
    fn get(&self, space: Space, key: &[u8]) -> Result<Option<Bytes>> {
        get(&self.db, ReadOptions::default(), space, key)
    }

    fn scan(&self, space: Space, range: Range<&[u8]>, visit: Visit) -> Result<()> {
        scan(&self.db, ReadOptions::default(), space, range, visit)
    }
}

impl Engine for Rocks {
    fn write(&self, batch: Arc<Batch>) -> Result<()> {
        // In order, each key finds its place in the memtable from where the last one went.
        let mut values: Vec<_> =
            batch.values.iter().map(|((space, key), value)| (*space, &key[..], value)).collect();
        values.sort_unstable_by_key(|&(space, key, _)| (space, key));
        let bytes =
            values.iter().map(|(_, key, value)| 16 + key.len() + value.as_ref().map_or(0, Bytes::len));
        let mut write = WriteBatch::with_capacity_bytes(bytes.sum());
        let families = [Space::Graph, Space::Log].map(|space| handle(&self.db, space));
        for (space, range) in &batch.cleared {
            write.delete_range_cf(families[*space as usize], &range.start, &range.end);
        }
        for (space, key, value) in values {
            match value {
                Some(value) => write.put_cf(families[space as usize], key, value),
                None => write.delete_cf(families[space as usize], key),
            }
        }
        let _watch = Watch::for_reads("a write to the store");
        self.db.write(write).map_err(classify)
    }

    fn snapshot(&self) -> Arc<dyn Read> {
        Arc::new(Frozen::new(self.db.clone(), |db| db.snapshot()))
    }
}

impl Frozen {
    fn options(&self) -> ReadOptions {
        let mut options = ReadOptions::default();
        options.set_snapshot(self.borrow_dependent());
        options
    }
}

impl Read for Frozen {
    fn get(&self, space: Space, key: &[u8]) -> Result<Option<Bytes>> {
        get(self.borrow_owner(), self.options(), space, key)
    }

    fn get_many(&self, space: Space, keys: &[RawKey]) -> Result<Vec<Option<Bytes>>> {
        let (db, options) = (self.borrow_owner(), seldom_keeping(self.options()));
        db.batched_multi_get_cf_opt(handle(db, space), keys, false, &options)
            .into_iter()
            .map(copied)
            .collect()
    }

    fn scan(&self, space: Space, range: Range<&[u8]>, visit: Visit) -> Result<()> {
        scan(self.borrow_owner(), seldom_keeping(self.options()), space, range, visit)
    }
}
