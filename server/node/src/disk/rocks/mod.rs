//! The store's engine, on RocksDB.
//!
//! RocksDB stops all writes when a compaction meets a bad block, and has no way to discard one. So whoever
//! meets damage (a read, a write after a failed compaction, or the scrub) repairs the store (`online`): it
//! stops the running instance, builds a new folder from hard links and a patched copy of the table (`repair`),
//! opens that, and lists the lost rows as unreadable. Writes wait meanwhile. Other reads go on in the old
//! instance, which stays open for as long as a snapshot uses it. A start does the same repair if its inspection
//! of the files calls for one (`open`). `journal/damaged-tables.md` has the alternatives.

mod damage_rows;
mod errors;
mod files;
mod ingest;
mod inspect;
mod instance;
mod manifest;
mod online;
mod open;
mod records;
mod repair;
mod salvage;
mod scrub;
mod snapshot;
mod staging;
mod table;
#[cfg(test)]
mod tests;
mod tombstones;
mod tuning;
mod unreadable;
mod view;
mod wal;

use std::ops::Range;
use std::path::{Path, PathBuf};
use std::sync::{Arc, RwLock, RwLockWriteGuard, Weak};

use bytes::Bytes;
use liana_store::engine::{
    Batch, DiskError, Engine, RawKey, Read, Result, Space, StoreDamage, TableWriter, Visit,
};
use rocksdb::ReadOptions;

use self::errors::failed;
use self::ingest::{RocksTableWriter, SMALLEST_FILE};
use self::instance::{Instance, SPACES, Stall};
use self::online::{MAX_REPAIRS, too_much_damage};
use self::snapshot::RocksSnapshot;
use self::tuning::Memory;
use self::unreadable::{Unreadable, just_after};
use self::view::View;
use super::synced::SyncedRecord;
use crate::memory::StoreBudget;
use crate::metrics::DiskMetrics;
use crate::slow_steps::SlowStepTimer;

pub use self::scrub::Scrub;

pub struct Rocks {
    view: RwLock<Arc<View>>,
    /// Ordinary writes share it. A repair holds it alone, as does a write that changes what is unreadable. After a
    /// repair has failed, it holds the error that every write returns.
    writer: RwLock<Result<()>>,
    /// `None` if the store is read-only.
    synced: Option<SyncedRecord>,
    /// Only a start reports damage to the store as a whole, so no other report can be pending.
    reports_at_start: Vec<StoreDamage>,
    data: PathBuf,
    memory: Memory,
    metrics: DiskMetrics,
    this: Weak<Rocks>,
}

impl Rocks {
    /// Opens the store in a data folder that has been claimed.
    pub fn open(
        data: &Path,
        budget: StoreBudget,
        read_only: bool,
        metrics: DiskMetrics,
    ) -> Result<Arc<Rocks>> {
        let memory = Memory::new(budget);
        let (view, synced) = if read_only {
            (open::open_read_only(data, &memory)?, None)
        } else {
            let (view, was_damaged) = open::open_for_writes(data, &memory)?;
            metrics.repairs.inc_by(was_damaged.into());
            // Opening has moved the write-ahead log to tables, so every write so far is durable.
            let synced = SyncedRecord::start(data, view.instance.db.latest_sequence_number());
            (view, Some(synced.map_err(failed)?))
        };
        metrics.unreadable_ranges.set(view.unreadable.ranges().len() as i64);
        Ok(Arc::new_cyclic(|this| Rocks {
            reports_at_start: view.pending_reports(),
            view: RwLock::new(view.into()),
            writer: RwLock::new(Ok(())),
            synced,
            data: data.into(),
            memory,
            metrics,
            this: this.clone(),
        }))
    }

    /// To be called every few seconds, since the graph grows and shrinks. A failure is tried again then.
    pub fn fit_to_memory(&self) {
        self.view().instance.fit_to_memory(&self.memory);
    }

    /// How much memory the store's indexes and filters have taken from the cache of items.
    pub fn borrowed_memory(&self) -> usize {
        self.memory.borrowed()
    }

    /// To be called every few seconds.
    pub fn report(&self) {
        self.view().instance.report(&self.metrics);
    }

    /// To be called every few seconds.
    pub fn pace_compaction(&self) {
        self.view().instance.pace_compaction();
    }

    /// Compacts a range whose tombstones have slowed a scan, if there is one. To be called every few seconds.
    pub fn purge_tombstones(&self) {
        let instance = &self.view().instance;
        if let Some(range) = instance.mostly_tombstones.take() {
            instance.compact(Space::Graph, &range);
        }
    }

    pub fn compact(&self, range: Range<RawKey>) {
        let instance = &self.view().instance;
        SPACES.into_iter().for_each(|space| instance.compact(space, &range));
    }

    /// Moves what is only in memory and the write-ahead log to files. A failure shows at the next write.
    pub fn flush(&self) {
        _ = self.view().instance.flush();
    }

    /// Makes every earlier write durable. Writes go on meanwhile.
    pub fn sync(&self) -> Result<()> {
        let _timer = SlowStepTimer::for_writes("a sync");
        let synced =
            self.synced.as_ref().ok_or_else(|| DiskError::Failed("the store is read-only".into()))?;
        let instance = &self.view().instance;
        let sequence = instance.db.latest_sequence_number();
        instance.sync()?;
        synced.advance(sequence).map_err(failed)
    }

    fn view(&self) -> Arc<View> {
        self.view.read().expect("a panic ends the process").clone()
    }

    fn publish(&self, instance: Arc<Instance>, unreadable: Unreadable) {
        self.metrics.unreadable_ranges.set(unreadable.ranges().len() as i64);
        let view = Arc::new(View { instance, unreadable });
        // Closing an old instance takes time, so that must not happen under the lock.
        let old = std::mem::replace(&mut *self.view.write().expect("a panic ends the process"), view);
        drop(old);
    }

    fn lock_writer(&self) -> Result<RwLockWriteGuard<'_, Result<()>>> {
        let writer = self.writer.write().expect("a panic ends the process");
        writer.clone().map(|()| writer)
    }

    /// Writes side by side with other threads. Returns false, having written nothing, if damage is involved, or
    /// if it was to give up at a stall.
    fn write_shared(&self, writer: &Result<()>, batch: &Batch, stall: Stall) -> Result<bool> {
        let _timer = SlowStepTimer::for_reads("a write to the store");
        writer.clone()?;
        let view = self.view();
        if view.unreadable.after_clearing(&batch.cleared).is_some() {
            return Ok(false);
        }
        match view.instance.write_unless(stall, batch, None) {
            Err(DiskError::Damaged(_)) => Ok(false),
            result => result,
        }
    }
}

impl Read for Rocks {
    fn get(&self, space: Space, key: &[u8]) -> Result<Option<Bytes>> {
        self.read(|view| view.get(ReadOptions::default(), space, key))
    }

    fn scan(&self, space: Space, range: Range<&[u8]>, visit: Visit) -> Result<()> {
        // After a repair, the scan goes on from the last row that it visited.
        let mut visited: Option<RawKey> = None;
        self.read(|view| {
            let start = visited.as_deref().map_or_else(|| range.start.into(), just_after);
            view.scan(ReadOptions::default, space, &start[..]..range.end, &mut |key, value| {
                visited = Some(RawKey::from_slice(key));
                visit(key, value)
            })
        })
    }
}

impl Engine for Rocks {
    fn write(&self, batch: Arc<Batch>) -> Result<()> {
        if self.write_shared(&self.writer.read().expect("a panic ends the process"), &batch, Stall::Wait)? {
            return Ok(());
        }
        let mut writer = self.lock_writer()?;
        for _ in 0..MAX_REPAIRS {
            let view = self.view();
            let remaining = view.unreadable.after_clearing(&batch.cleared);
            match view.instance.write(&batch, remaining.as_ref()) {
                // A compaction has met damage. RocksDB has refused the batch before logging it.
                Err(DiskError::Damaged(complaint)) => {
                    *writer = self.replace_instance(&view, &complaint);
                    writer.clone()?;
                }
                Err(error) => return Err(error),
                Ok(()) => {
                    if let Some(remaining) = remaining {
                        self.publish(view.instance.clone(), remaining);
                    }
                    return Ok(());
                }
            }
        }
        Err(too_much_damage())
    }

    fn try_write(&self, batch: &Arc<Batch>) -> Result<bool> {
        self.writer.try_read().map_or(Ok(false), |writer| self.write_shared(&writer, batch, Stall::GiveUp))
    }

    fn table_writer(&self) -> Box<dyn TableWriter> {
        Box::new(RocksTableWriter::new(self.this.clone(), SMALLEST_FILE))
    }

    fn snapshot(&self) -> Arc<dyn Read> {
        Arc::new(RocksSnapshot::new(self.view(), self.this.clone()))
    }

    fn unreadable(&self) -> Vec<(Space, Range<RawKey>)> {
        self.view().unreadable.ranges().to_vec()
    }
}
