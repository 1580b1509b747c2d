//! The store's engine, on RocksDB.

use std::ops::Range;
use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use liana_store::disk::{Batch, DiskError, Engine, RawKey, Read, Result, Space, Visit, table_prefix};
use rocksdb::{
    BlockBasedIndexType, BlockBasedOptions, Cache, ColumnFamily, ColumnFamilyDescriptor, CompactOptions, DB,
    DBCompactionStyle, DBCompressionType, DBRecoveryMode, Env, ErrorKind, LogLevel, Options, ReadOptions,
    Snapshot, WriteBatch,
};

/// Enough for the indexes and filters of a small store, however little memory the node was given.
const LEAST_CACHE: usize = 16 << 20;
const INSPECTION: Duration = Duration::from_secs(1);
const SLOW_WRITE: Duration = Duration::from_millis(40);
const GRAPH_BUFFER: usize = 32 << 20;
const LOG_BUFFER: usize = 4 << 20;
/// The gets that reach the store are for what the caches above it lack, so few of their blocks are wanted
/// again, and keeping one costs nearly half as much as reading it. A block that is wanted often, as those of
/// the index are, gets in soon enough if only one get in this many keeps what it reads.
const KEEP_ONE_IN: u32 = 16;

pub struct Rocks(Arc<DB>);

self_cell::self_cell!(
    struct Frozen {
        owner: Arc<DB>,
        #[covariant]
        dependent: Snapshot,
    }
);

impl Rocks {
    pub fn open(path: &Path, cache_bytes: usize, read_only: bool) -> Result<Rocks> {
        let mut options = Options::default();
        options.create_if_missing(true);
        options.create_missing_column_families(true);
        // The default silently drops everything after damage in the middle of the write-ahead log.
        options.set_wal_recovery_mode(DBRecoveryMode::TolerateCorruptedTailRecords);
        options.set_max_total_wal_size(256 << 20);
        options.set_max_background_jobs(4);
        // Compaction can wait for an idle core, and a miss cannot.
        let mut env = Env::new().map_err(classify)?;
        env.lower_thread_pool_cpu_priority();
        options.set_env(&env);
        // Only the turn thread writes.
        options.set_allow_concurrent_memtable_write(false);
        options.set_log_level(LogLevel::Warn);
        options.set_keep_log_file_num(3);
        let cache = Cache::new_lru_cache(cache_bytes + LEAST_CACHE);
        let families = [Space::Graph, Space::Log]
            .map(|space| ColumnFamilyDescriptor::new(name(space), family(space, &cache)));
        let opened = match read_only {
            true => DB::open_cf_descriptors_read_only(&options, path, families, false),
            false => DB::open_cf_descriptors(&options, path, families),
        };
        opened.map(|db| Rocks(Arc::new(db))).map_err(classify)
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
            self.0.compact_range_cf_opt(
                handle(&self.0, space),
                Some(&range.start),
                Some(&range.end),
                &options,
            );
        }
    }

    /// Moves what is only in memory and the write-ahead log to files. A failure shows at the next write.
    pub fn flush(&self) {
        [Space::Graph, Space::Log].into_iter().for_each(|space| _ = self.0.flush_cf(handle(&self.0, space)));
    }

    /// Makes every earlier write durable. Writes go on meanwhile.
    pub fn sync(&self) -> Result<()> {
        self.0.flush_wal(true).map_err(classify)
    }
}

fn name(space: Space) -> &'static str {
    match space {
        Space::Graph => "default",
        Space::Log => "log",
    }
}

fn family(space: Space, cache: &Cache) -> Options {
    let (mut options, mut table) = (with_hints(space), BlockBasedOptions::default());
    table.set_block_cache(cache);
    // Indexes and filters grow with the data, so they live in the cache too, in pieces small enough to evict.
    table.set_cache_index_and_filter_blocks(true);
    table.set_index_type(BlockBasedIndexType::TwoLevelIndexSearch);
    table.set_pin_l0_filter_and_index_blocks_in_cache(space == Space::Graph);
    match space {
        Space::Graph => {
            // Nearly half of all lists are empty, so many fills look for a key that is not there.
            table.set_bloom_filter(10.0, false);
            table.set_partition_filters(true);
            // A get copies and checks a whole block, and searches the index for it.
            table.set_block_size(2 << 10);
            table.set_metadata_block_size(8 << 10);
            table.set_index_block_restart_interval(4);
            options.set_memtable_whole_key_filtering(true);
            options.set_memtable_prefix_bloom_ratio(0.02);
            options.set_write_buffer_size(GRAPH_BUFFER);
            options.set_compression_type(DBCompressionType::Lz4);
        }
        Space::Log => {
            options.set_write_buffer_size(LOG_BUFFER);
            options.set_compression_type(DBCompressionType::None);
            // It is seldom read, so many files cost little, while a stalled write would hold up fills too.
            options.set_compaction_style(DBCompactionStyle::Universal);
            options.set_level_zero_file_num_compaction_trigger(32);
            options.set_level_zero_slowdown_writes_trigger(256);
            options.set_level_zero_stop_writes_trigger(512);
        }
    }
    options.set_max_write_buffer_number(3);
    options.set_block_based_table_factory(&table);
    options
}

/// The memtable remembers where each table of each shard was last written. Half of all keys go just there: the next
/// entry of a log, the next duty, or a shard's progress once more.
fn with_hints(space: Space) -> Options {
    let hints =
        format!("memtable_insert_with_hint_prefix_extractor=rocksdb.CappedPrefix.{}", table_prefix(space));
    Options::default().get_options_from_string(hints).expect("RocksDB knows the option")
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

fn get(db: &DB, mut options: ReadOptions, space: Space, key: &[u8]) -> Result<Option<Bytes>> {
    options.fill_cache(rand::random_ratio(1, KEEP_ONE_IN));
    let value = db.get_pinned_cf_opt(handle(db, space), key, &options).map_err(classify)?;
    Ok(value.map(|value| Bytes::copy_from_slice(&value)))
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
        get(&self.0, ReadOptions::default(), space, key)
    }

    fn scan(&self, space: Space, range: Range<&[u8]>, visit: Visit) -> Result<()> {
        scan(&self.0, ReadOptions::default(), space, range, visit)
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
        let families = [Space::Graph, Space::Log].map(|space| handle(&self.0, space));
        for (space, range) in &batch.cleared {
            write.delete_range_cf(families[*space as usize], &range.start, &range.end);
        }
        for (space, key, value) in values {
            match value {
                Some(value) => write.put_cf(families[space as usize], key, value),
                None => write.delete_cf(families[space as usize], key),
            }
        }
        let began = Instant::now();
        self.0.write(write).map_err(classify)?;
        if began.elapsed() > SLOW_WRITE {
            tracing::warn!(
                ms = began.elapsed().as_millis(),
                "a write to the store was slow, and held up misses"
            );
        }
        Ok(())
    }

    fn snapshot(&self) -> Arc<dyn Read> {
        Arc::new(Frozen::new(self.0.clone(), |db| db.snapshot()))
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

    fn scan(&self, space: Space, range: Range<&[u8]>, visit: Visit) -> Result<()> {
        scan(self.borrow_owner(), self.options(), space, range, visit)
    }
}
