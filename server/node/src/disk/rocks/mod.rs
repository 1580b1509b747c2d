//! The store's [`Engine`](liana_store::engine::Engine), implemented on RocksDB.
//!
//! One database holds all of a leader's replicas. It has three column families, which the store calls *spaces*: the
//! graph, the Raft logs and the change feeds. They share one write-ahead log, so a batch is atomic across them, and one
//! sync covers every shard.
//!
//! Most of this module deals with damage, because RocksDB does not: it stops all writes when a compaction meets a bad
//! block, and it has no way to discard that block. Our rule is that **a read returns the right row or an error, and
//! any loss is reported to the store**, which then rebuilds the affected replicas from other nodes.
//!
//! | Damage | What the engine does | What the store is told |
//! |---|---|---|
//! | A log has a torn end that was never synced | drops that end | nothing |
//! | A read fails, and later [works](super::bad_sectors) | waits for it | nothing |
//! | A block of a table is bad | patches a copy of the table | the block's key range is unreadable |
//! | A table is missing or cannot be patched | removes the table | the table's key range is unreadable |
//! | Synced batches are missing | keeps the batches before them | [`StoreDamage::RolledBack`] |
//! | The MANIFEST is unusable | salvages all readable rows | [`StoreDamage::Salvaged`] |
//!
//! The first four rows cost only the affected shards. `journal/damaged-tables.md` describes the alternatives. Each
//! layer below uses only the layers under it:
//!
//! - [`RocksEngine`], with [`engine`], [`snapshot`], [`ingest`], [`large_batch`], [`online_repair`], [`scrub`] and
//!   [`full_compaction`]: the running engine.
//! - [`recovery`]: inspects a store's folder, and replaces it with a repaired or salvaged folder.
//! - [`database`]: one open RocksDB database, its options, and its list of unreadable ranges.
//! - [`mod@format`]: reads and patches RocksDB's files without opening the database.

mod database;
mod engine;
mod errors;
mod format;
mod full_compaction;
mod ingest;
mod keys;
mod large_batch;
mod online_repair;
mod probe_file;
mod recovery;
mod scrub;
mod snapshot;
#[cfg(test)]
mod tests;

use std::ops::Range;
use std::path::{Path, PathBuf};
use std::sync::{Arc, RwLock, RwLockWriteGuard, Weak};

use liana_store::engine::{DiskError, RawKey, Result, Space, StoreDamage};

use self::database::growth::{Buffers, MAX_GROWTH};
use self::database::instance::Instance;
use self::database::tuning::StoreMemory;
use self::database::unreadable::UnreadableRanges;
use self::database::view::StoreView;
use self::errors::io_failure;
use self::format::files::StoreFiles;
use self::format::wal;
use self::probe_file::ProbeFile;
use self::recovery::open;
use super::DiskUsage;
use super::data_folder::STORE;
use super::synced_position::SyncedPositionWriter;
use crate::memory::StoreBudget;
use crate::metrics::DiskMetrics;
use crate::slow_steps::SlowStepTimer;

pub use self::full_compaction::FullCompaction;
pub use self::scrub::Scrub;

/// A MANIFEST grows by this much with about a terabyte of writes.
const MAX_MANIFEST_GROWTH: u64 = 64 << 20;

/// The engine that all of a leader's workers share.
pub struct RocksEngine {
    /// The current database and its unreadable ranges. A repair replaces both at once.
    view: RwLock<Arc<StoreView>>,
    /// Ordinary writes hold this lock in shared mode. A repair, an ingestion, and a write that changes the unreadable
    /// ranges hold it exclusively. After a repair or an ingestion has failed, it contains the error that every later write returns.
    write_lock: RwLock<Result<()>>,
    /// `None` if the store is open for reading only.
    synced_position: Option<SyncedPositionWriter>,
    /// The reports of damage to the whole store that were pending when it was opened. Only opening makes such
    /// reports, so no others can be pending.
    reports_at_start: Vec<StoreDamage>,
    probe_file: ProbeFile,
    data: PathBuf,
    memory: StoreMemory,
    metrics: DiskMetrics,
    /// Lets snapshots and table writers reach the engine without keeping it open.
    weak_self: Weak<RocksEngine>,
}

impl RocksEngine {
    /// Opens the store in a data folder that has been claimed, and first repairs the store if it is damaged.
    pub fn open(
        data: &Path,
        budget: StoreBudget,
        read_only: bool,
        metrics: DiskMetrics,
    ) -> Result<Arc<RocksEngine>> {
        let memory = StoreMemory::new(budget);
        memory.set_buffers(first_buffers(data, &memory, read_only));
        let (view, synced_position) = if read_only {
            (open::open_read_only(data, &memory)?, None)
        } else {
            let (view, was_damaged) = open::open_for_writes(data, &memory)?;
            if was_damaged {
                metrics.repairs.inc();
            }
            // Opening has moved the write-ahead log to tables, so every write so far is durable.
            let synced_position =
                SyncedPositionWriter::start(data, view.instance.db.latest_sequence_number());
            (view, Some(synced_position.map_err(io_failure)?))
        };
        metrics.unreadable_ranges.set(view.unreadable.ranges().len() as i64);
        let engine = Arc::new_cyclic(|weak_self| RocksEngine {
            reports_at_start: view.pending_reports(),
            probe_file: ProbeFile::open(view.instance.path()),
            view: RwLock::new(view.into()),
            write_lock: RwLock::new(Ok(())),
            synced_position,
            data: data.into(),
            memory,
            metrics,
            weak_self: weak_self.clone(),
        });
        if !read_only {
            engine.finish_large_batches()?;
        }
        Ok(engine)
    }

    /// Adapts the block cache, the use of the page cache and the write buffers to the graph's size, and the buffers and
    /// compactions to the free disk. Call this every few seconds.
    pub fn fit_to_memory(&self) {
        let instance = &self.view().instance;
        instance.fit_to_memory(&self.memory);
        if self.synced_position.is_some() {
            let free_disk = free_disk(&self.data);
            instance.fit_buffers(&self.memory, free_disk);
            instance.suspend_compactions_that_cannot_fit(free_disk);
        }
    }

    /// Estimates the bytes that the tables have for each of these shards. This may read the tables' indexes.
    pub fn sizes_of_replicas(&self, shards: &[liana_model::ShardId]) -> Vec<u64> {
        use liana_store::engine::{Space, keys_of_replica};
        let keys: Vec<_> = shards.iter().map(|&shard| keys_of_replica(shard)).collect();
        let ranges: Vec<_> = keys.iter().map(|keys| rocksdb::Range::new(&keys.start, &keys.end)).collect();
        let instance = &self.view().instance;
        let [graph, feed] = [Space::Graph, Space::Feed]
            .map(|space| instance.db.get_approximate_sizes_cf(instance.family(space), &ranges));
        graph.into_iter().zip(feed).map(|(graph, feed)| graph + feed).collect()
    }

    /// The size of the tables that hold the change feeds.
    pub fn feed_bytes(&self) -> u64 {
        self.view().instance.table_bytes(Space::Feed)
    }

    /// Returns how many bytes the store's indexes, filters and write buffers have borrowed from the item cache.
    pub fn borrowed_memory(&self) -> usize {
        self.memory.borrowed()
    }

    /// Updates the metrics from RocksDB's properties. Call this every few seconds.
    pub fn report(&self) {
        self.view().instance.report(&self.metrics);
        self.metrics.refresh_space(&self.data);
    }

    /// Adapts compaction to the rate of writes. Call this every few seconds.
    pub fn pace_compaction(&self) {
        if !self.memory.budget.is_disk_small {
            self.view().instance.pace_compaction(&self.memory);
        }
    }

    /// Keeps the MANIFEST short, since every start reads all of it. Call this every few seconds.
    pub fn limit_manifest(&self) -> Result<()> {
        self.renew_manifest(MAX_MANIFEST_GROWTH)
    }

    /// Compacts the last range whose tombstones have slowed a scan, if there is one. Call this every few seconds.
    pub fn purge_tombstones(&self) {
        let instance = &self.view().instance;
        if let Some(range) = instance.slow_range.take() {
            instance.compact(Space::Graph, &range);
        }
    }

    /// Compacts a range of keys in every space, which frees the disk space of its deleted rows.
    pub fn compact(&self, range: Range<RawKey>) {
        let instance = &self.view().instance;
        Space::ALL.into_iter().for_each(|space| instance.compact(space, &range));
    }

    /// Flushes the memtables to tables. If that fails, the next write reports the error.
    pub fn flush(&self) {
        _ = self.view().instance.flush();
    }

    /// Makes every earlier write durable, and advances the synced position. Other threads may write meanwhile.
    pub fn sync(&self) -> Result<()> {
        let _timer = SlowStepTimer::for_writes("a sync");
        let synced_position = self
            .synced_position
            .as_ref()
            .ok_or_else(|| DiskError::Failed("the store is read-only".into()))?;
        let instance = &self.view().instance;
        let sequence = instance.last_sequence();
        self.metrics.durations.time("sync", || {
            instance.sync()?;
            synced_position.advance(sequence).map_err(io_failure)
        })
    }

    /// The sequence number of the latest write. The next [`Self::sync`] covers it.
    pub fn last_sequence(&self) -> u64 {
        self.view().instance.last_sequence()
    }

    /// Makes the synced position durable too, so that no power cut can hide damage to the synced writes up to `through`.
    /// If their sync has not ended yet, this tries to do the work in advance, so that the call after the sync returns at once.
    pub fn save_synced_position(&self, through: u64) -> Result<()> {
        let Some(position) = &self.synced_position else { return Ok(()) };
        // The copy only saves time, and its file may just have been flushed and deleted.
        let copy_tail = |synced| wal::copy_tail(self.view().instance.path(), synced, through).ok().flatten();
        position.save(through, copy_tail).map_err(io_failure)
    }

    /// If this is false, all that earlier repairs have given up is listed as unreadable.
    pub fn may_be_repairing(&self) -> bool {
        self.write_lock.try_read().is_err()
    }

    fn view(&self) -> Arc<StoreView> {
        self.view.read().expect("a panic ends the process").clone()
    }

    /// Makes later reads and writes use this instance and these unreadable ranges.
    fn publish(&self, instance: Arc<Instance>, unreadable: UnreadableRanges) {
        self.metrics.unreadable_ranges.set(unreadable.ranges().len() as i64);
        let view = Arc::new(StoreView { instance, unreadable });
        // Closing an old instance takes time, so that must not happen under the lock.
        let old = std::mem::replace(&mut *self.view.write().expect("a panic ends the process"), view);
        drop(old);
    }

    /// Takes the write lock exclusively. Fails if an earlier repair has failed.
    fn lock_out_writes(&self) -> Result<RwLockWriteGuard<'_, Result<()>>> {
        let write_lock = self.write_lock.write().expect("a panic ends the process");
        write_lock.clone()?;
        Ok(write_lock)
    }
}

/// A store must open with its growth, or RocksDB would begin to move its levels at once. A store that is read-only
/// keeps its whole write-ahead log in memory instead.
fn first_buffers(data: &Path, memory: &StoreMemory, read_only: bool) -> Buffers {
    if read_only {
        let growth = (log_bytes(data) as usize / memory.step_bytes()).clamp(1, MAX_GROWTH);
        return Buffers { growth, shrinkage: 1 };
    }
    memory.choose_buffers(files_of(data).tables.values().sum(), free_disk(data))
}

/// The size of the write-ahead logs in a data folder.
pub fn log_bytes(data: &Path) -> u64 {
    files_of(data).wals.values().sum()
}

/// The inspection reports a folder that cannot be listed.
fn files_of(data: &Path) -> StoreFiles {
    StoreFiles::list(&data.join(STORE)).unwrap_or_default()
}

fn free_disk(data: &Path) -> u64 {
    DiskUsage::of(data).map_or(0, DiskUsage::free)
}
