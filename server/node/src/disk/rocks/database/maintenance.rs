//! The periodic adjustments of an open database to its size and its load, and the metrics that are read from it.

use std::sync::atomic::Ordering::Relaxed;

use liana_store::engine::Space;
use rocksdb::properties::{
    ESTIMATE_NUM_KEYS, ESTIMATE_PENDING_COMPACTION_BYTES, LIVE_SST_FILES_SIZE, PropName, num_files_at_level,
};

use super::instance::Instance;
use super::tuning::{self, GraphSize, LEVEL_0_TRIGGER, LEVEL_0_TRIGGER_IN_BURST, StoreMemory};
use crate::metrics::DiskMetrics;

const WRITE_STALLS: &str = "rocksdb.cf-write-stall-stats";

impl Instance {
    pub fn tables_at_level_0(&self) -> u64 {
        self.property(Space::Graph, &num_files_at_level(0))
    }

    /// Compacts in larger steps during a burst of writes, such as a bulk load. There is a burst if the number of tables at
    /// level 0 has changed since the last call, or within as many calls as the buffers have grown.
    pub fn pace_compaction(&self, memory: &StoreMemory) {
        let tables = self.tables_at_level_0();
        let mut level_0 = self.level_0.lock().expect("a panic ends the process");
        level_0.quiet_calls = if tables == level_0.tables { level_0.quiet_calls + 1 } else { 0 };
        let is_quiet = level_0.quiet_calls >= memory.buffers().growth;
        let trigger = if is_quiet { LEVEL_0_TRIGGER } else { LEVEL_0_TRIGGER_IN_BURST };
        level_0.tables = tables;
        let option = ("level0_file_num_compaction_trigger", &*trigger.to_string());
        if level_0.trigger != trigger && self.db.set_options_cf(self.family(Space::Graph), &[option]).is_ok()
        {
            level_0.trigger = trigger;
        }
    }

    /// Adapts three things to the size of the graph: the size of the block cache, whether the tables have summaries, and
    /// whether reads use the page cache.
    pub fn fit_to_memory(&self, memory: &StoreMemory) {
        let size = self.graph_size();
        // A page cache that holds only a small part of the store saves few reads, and makes all other reads cost more.
        liana_table_io::bypass_page_cache(size.file_bytes > memory.budget.page_cache as u64);
        let division = memory.divide(size);
        memory.resize(division);
        self.getter.set_enabled(division.has_summaries);
    }

    /// Adapts the write buffers, and all that [grows](super::growth) with them, to the graph's size and the free disk.
    pub fn fit_buffers(&self, memory: &StoreMemory, free_disk: u64) {
        let buffers = memory.choose_buffers(self.graph_size().file_bytes, free_disk);
        if std::mem::replace(&mut *self.buffers.lock().expect("a panic ends the process"), buffers) == buffers
        {
            return;
        }
        memory.set_buffers(buffers);
        // The options take effect even if a full disk keeps RocksDB from recording them.
        liana_table_io::set_database_options(
            self.family(Space::Graph),
            &tuning::database_sizes(memory, buffers),
        );
        for space in Space::ALL {
            let sizes =
                tuning::family_sizes(space, memory, buffers).map(|(name, bytes)| (name, bytes.to_string()));
            _ = self
                .db
                .set_options_cf(self.family(space), &sizes.each_ref().map(|(name, text)| (*name, &**text)));
        }
    }

    pub(super) fn graph_size(&self) -> GraphSize {
        GraphSize {
            keys: self.property(Space::Graph, ESTIMATE_NUM_KEYS),
            file_bytes: self.table_bytes(Space::Graph),
            loaded_summaries: self.getter.bytes(),
        }
    }

    pub fn report(&self, metrics: &DiskMetrics) {
        let texts = Space::ALL.map(|space| self.db.property_value_cf(self.family(space), WRITE_STALLS));
        let stalls: u64 = texts.into_iter().flatten().flatten().map(|text| count_stalls(&text)).sum();
        let already_reported = self.reported_stalls.swap(stalls, Relaxed);
        metrics.write_stalls.inc_by(stalls.saturating_sub(already_reported));
        let total =
            |property| Space::ALL.map(|space| self.property(space, property)).iter().sum::<u64>() as i64;
        metrics.table_bytes.set(total(LIVE_SST_FILES_SIZE));
        metrics.feed_bytes.set(self.table_bytes(Space::Feed) as i64);
        metrics.compaction_backlog.set(total(ESTIMATE_PENDING_COMPACTION_BYTES));
    }

    pub fn table_bytes(&self, space: Space) -> u64 {
        self.property(space, LIVE_SST_FILES_SIZE)
    }

    pub(super) fn property(&self, space: Space, name: &PropName) -> u64 {
        self.db.property_int_value_cf(self.family(space), name).ok().flatten().unwrap_or(0)
    }
}

/// Parses RocksDB's counts of write stalls by cause, which end like this: `total-delays: 1, total-stops: 2`.
fn count_stalls(text: &str) -> u64 {
    let totals = text.split(", ").filter(|field| field.starts_with("total-"));
    totals.filter_map(|field| field.split_once(": ")?.1.trim().parse::<u64>().ok()).sum()
}
