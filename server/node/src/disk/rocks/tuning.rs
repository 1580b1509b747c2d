//! RocksDB's options. `journal/store-reads.md` has the measurements behind those for gets.

use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use liana_store::engine::Space;
use rocksdb::{
    BlockBasedIndexType, BlockBasedOptions, BlockBasedTablePinningTier, Cache, DBCompactionStyle,
    DBCompressionType, DBRecoveryMode, LogLevel, Options,
};

use crate::memory::StoreBudget;

/// An entry that is truncated while it is still in the log's write buffer never reaches a table.
const LARGEST_LOG_BUFFER: usize = 32 << 20;

/// How many new tables of the graph wait at level 0 for a compaction. Each compaction of them rewrites the whole next
/// level, however few they are, but a get checks the filter of each. So they pile up only while they keep coming.
pub const USUAL_NEW_TABLES: u64 = 8;
pub const NEW_TABLES_IN_A_BURST: u64 = 24;

/// What every instance of one store shares.
pub struct Memory {
    pub budget: StoreBudget,
    cache: Cache,
    /// How much of `budget.borrowable` the block cache has now.
    borrowed: AtomicUsize,
}

impl Memory {
    pub fn new(budget: StoreBudget) -> Memory {
        // The capacity that the cache is made with limits how many entries it can ever hold.
        let mut cache = Cache::new_hyper_clock_cache(budget.blocks + budget.borrowable, 0);
        cache.set_capacity(budget.blocks);
        Memory { budget, cache, borrowed: AtomicUsize::new(0) }
    }

    pub fn borrowed(&self) -> usize {
        self.borrowed.load(Relaxed)
    }

    /// Sizes the block cache so that the indexes and filters of such a graph leave a quarter of it free, if the budget
    /// allows that. Returns how new tables should keep them.
    pub fn make_room_for_indexes(&self, keys: u64, file_bytes: u64) -> Indexes {
        // A filter has ten bits for each key, and an index up to about 14 bytes for each block.
        let indexes = (keys / 4 * 5 + file_bytes / 150) as usize;
        let lacking = (indexes / 3 * 4).saturating_sub(self.budget.blocks);
        let borrowed = lacking.min(self.budget.borrowable);
        self.borrowed.store(borrowed, Relaxed);
        self.cache.clone().set_capacity(self.budget.blocks + borrowed);
        if borrowed == lacking { Indexes::Whole } else { Indexes::InPieces }
    }
}

/// How a new file of the graph keeps its index and its filter. Both live in the block cache, so that they
/// count against the node's memory.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Indexes {
    /// They stay there for as long as the file lasts, and a get goes straight to them.
    Whole,
    /// In pieces small enough to evict, each of which a get must first look up.
    InPieces,
}

impl Indexes {
    /// To change a store that is open.
    pub fn option(self) -> (&'static str, &'static str) {
        let value = match self {
            Indexes::Whole => "{index_type=kBinarySearch;partition_filters=false}",
            Indexes::InPieces => "{index_type=kTwoLevelIndexSearch;partition_filters=true}",
        };
        ("block_based_table_factory", value)
    }
}

pub fn database() -> Result<Options, rocksdb::Error> {
    // The first option makes each write-ahead log name its predecessor. The second is off because a patched
    // table has fewer rows than its properties say.
    let mut options = Options::default()
        .get_options_from_string("track_and_verify_wals=true;compaction_verify_record_count=false")?;
    // The inspection has removed any torn end, so whatever RocksDB still objects to must not be skipped.
    options.set_wal_recovery_mode(DBRecoveryMode::AbsoluteConsistency);
    options.set_max_total_wal_size(256 << 20);
    // Otherwise a whole new table would reach the disk at once, in front of the misses' reads and the log's syncs.
    options.set_bytes_per_sync(1 << 20);
    // A quarter of these are for flushes. With only one, the log's would wait behind the graph's, and stop all writes.
    options.set_max_background_jobs(8);
    // Compaction can wait for an idle core, and a miss cannot.
    let mut env = liana_table_io::environment()?;
    env.lower_thread_pool_cpu_priority();
    options.set_env(&env);
    options.set_log_level(LogLevel::Warn);
    options.set_keep_log_file_num(3);
    options.set_max_open_files(crate::descriptors::max_open_tables());
    Ok(options)
}

/// It starts with [`Indexes::InPieces`], which suits any size.
pub fn family(space: Space, memory: &Memory) -> Options {
    let (mut options, mut table) = (with_hints(space), BlockBasedOptions::default());
    table.set_block_cache(&memory.cache);
    table.set_cache_index_and_filter_blocks(true);
    table.set_index_type(BlockBasedIndexType::TwoLevelIndexSearch);
    table.set_pin_l0_filter_and_index_blocks_in_cache(space == Space::Graph);
    match space {
        Space::Graph => {
            // Nearly half of all lists are empty, so many fills look for a key that is not there.
            table.set_bloom_filter(10.0, false);
            table.set_partition_filters(true);
            table.set_unpartitioned_pinning_tier(BlockBasedTablePinningTier::All);
            // A get copies and checks a whole block, and searches the index for it.
            table.set_block_size(2 << 10);
            table.set_metadata_block_size(8 << 10);
            table.set_index_block_restart_interval(4);
            options.set_memtable_whole_key_filtering(true);
            options.set_memtable_prefix_bloom_ratio(0.02);
            // A shard's replicas take the same writes. With equal buffers they would all flush at the same moment.
            let largest = memory.budget.write_buffer;
            options.set_write_buffer_size(rand::random_range(largest / 8 * 7..=largest));
            options.set_max_write_buffer_number(3);
            options.set_compression_type(DBCompressionType::Lz4);
            options.set_level_zero_file_num_compaction_trigger(USUAL_NEW_TABLES as i32);
            options.set_level_zero_slowdown_writes_trigger(48);
            options.set_level_zero_stop_writes_trigger(64);
            // Level 0 is also compacted when it reaches this size.
            options.set_max_bytes_for_level_base(NEW_TABLES_IN_A_BURST * largest as u64);
            // A file that is three quarters tombstones comes from a purge. Ordinary traffic stays far below that.
            options.add_compact_on_deletion_collector_factory(0, 0, 0.75);
        }
        Space::Log => {
            options.set_write_buffer_size(memory.budget.write_buffer.min(LARGEST_LOG_BUFFER));
            options.set_max_write_buffer_number(3);
            options.set_compression_type(DBCompressionType::None);
            // It is seldom read, so many files cost little, while a stalled write would hold up fills too.
            options.set_compaction_style(DBCompactionStyle::Universal);
            options.set_level_zero_file_num_compaction_trigger(32);
            options.set_level_zero_slowdown_writes_trigger(256);
            options.set_level_zero_stop_writes_trigger(512);
        }
    }
    options.set_block_based_table_factory(&table);
    options
}

/// The memtable remembers where each table of each shard was last written. Half of all keys go just there: the next
/// entry of a log, the next inverse write, or a shard's progress once more.
fn with_hints(space: Space) -> Options {
    let hints =
        format!("memtable_insert_with_hint_prefix_extractor=rocksdb.CappedPrefix.{}", space.table_prefix());
    Options::default().get_options_from_string(hints).expect("RocksDB knows the option")
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::memory::LeaderBudget;

    #[test]
    fn growing_indexes_borrow_from_the_cache_of_items_before_they_are_split() {
        let budget = LeaderBudget::new(1 << 30, usize::MAX);
        let memory = Memory::new(budget.store);
        let fit = |gib: u64| (memory.make_room_for_indexes(gib * 3_000_000, gib << 30), memory.borrowed());

        assert_eq!(fit(5), (Indexes::Whole, 0));
        assert!(matches!(fit(30), (Indexes::Whole, borrowed) if borrowed > 0));
        assert_eq!(fit(100), (Indexes::InPieces, budget.store.borrowable));
        assert!(budget.store.borrowable < budget.items);
        assert_eq!(fit(5), (Indexes::Whole, 0));
    }
}
