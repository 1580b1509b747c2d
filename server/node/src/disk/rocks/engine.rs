//! Serves the store's reads and writes, and starts a repair when one of them meets damage.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use bytes::Bytes;
use liana_model::format::Format;
use liana_store::engine::{
    Batch, DiskError, Engine, RawKey, Read, Result, Space, Spill, SpillFile, TableWriter, Visit, VisitValue,
};
use rocksdb::ReadOptions;

use super::RocksEngine;
use super::database::instance::OnStall;
use super::errors::io_failure;
use super::ingest::{MIN_FILE_BYTES, RocksTableWriter};
use super::keys::just_after;
use super::online_repair::{MAX_REPAIRS, too_much_damage};
use super::snapshot::RocksSnapshot;
use crate::disk::identity::Identity;
use crate::disk::spill_file::ScratchValues;
use crate::slow_steps::SlowStepTimer;

/// A memtable takes a whole batch, even one that is far above its limit. So a batch of this size goes through a table file.
/// If it cannot, it is flushed before its write returns, or else several such memtables would pile up.
pub(super) const LARGE_BATCH_BYTES: usize = 32 << 20;

/// A disk needs about this many reads in flight to reach its full rate.
const MAX_CONCURRENT_READS: usize = 64;

impl Read for RocksEngine {
    fn get(&self, space: Space, key: &[u8]) -> Result<Option<Bytes>> {
        self.read(|view| view.get(None, space, key))
    }

    fn scan(&self, space: Space, range: Range<&[u8]>, visit: Visit) -> Result<()> {
        // If a repair interrupts the scan, the scan resumes after the last row that it visited.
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

impl Engine for RocksEngine {
    fn write(&self, batch: Arc<Batch>) -> Result<()> {
        if batch.value_bytes() <= LARGE_BATCH_BYTES {
            return self.write_in_memory(&batch);
        }
        if self.can_ingest(&batch) {
            return self.write_through_table(&batch, None);
        }
        self.write_in_memory(&batch).inspect(|()| self.flush())
    }

    fn spill_file(&self) -> Result<Box<dyn SpillFile>> {
        Ok(Box::new(ScratchValues::create(&self.data)?))
    }

    fn write_spilled(&self, batch: Batch, spill: &Spill) -> Result<()> {
        if self.can_ingest(&batch) {
            return self.write_through_table(&batch, Some(spill));
        }
        self.write(Arc::new(spill.restore(batch)?))
    }

    fn try_write(&self, batch: &Arc<Batch>) -> Result<bool> {
        match self.write_lock.try_read() {
            Ok(write_lock) => self.try_write_concurrently(&write_lock, batch, OnStall::GiveUp),
            Err(_) => Ok(false),
        }
    }

    fn get_from_memory(&self, keys: &[RawKey], visit: VisitValue) {
        self.view().get_from_memory(keys, visit);
    }

    fn raise_format(&self, format: Format) -> Result<()> {
        Identity::raise_format(&self.data, format).map_err(io_failure)
    }

    fn table_writer(&self) -> Box<dyn TableWriter> {
        Box::new(RocksTableWriter::new(self.weak_self.clone(), MIN_FILE_BYTES))
    }

    fn snapshot(&self) -> Arc<dyn Read> {
        Arc::new(RocksSnapshot::new(self.view(), self.weak_self.clone()))
    }

    fn unreadable(&self) -> Vec<(Space, Range<RawKey>)> {
        self.view().unreadable.ranges().to_vec()
    }

    fn read_concurrently(&self, count: usize, read: &(dyn Fn(usize) + Sync)) {
        let next = AtomicUsize::new(0);
        let jobs = || std::iter::repeat_with(|| next.fetch_add(1, Relaxed)).take_while(|&job| job < count);
        std::thread::scope(|scope| {
            // Under a limit on tasks, the threads that could be started do all of the work.
            let start = |_| std::thread::Builder::new().spawn_scoped(scope, || jobs().for_each(read)).ok();
            let helpers = Vec::from_iter((1..count.min(MAX_CONCURRENT_READS)).map_while(start));
            jobs().for_each(read);
            helpers.into_iter().for_each(|helper| helper.join().expect("a panic ends the process"));
        });
    }

    fn probe_read(&self) {
        liana_table_io::waiting(|| self.probe_file.read());
    }

    fn accept_loss(&self, space: Space, range: Range<RawKey>) -> Result<()> {
        self.write_exclusively(&Batch::default(), &[(space, range)])
    }
}

impl RocksEngine {
    /// Writes a batch in the ordinary way, to the write-ahead log and the memtables.
    pub(super) fn write_in_memory(&self, batch: &Batch) -> Result<()> {
        let write_lock = self.write_lock.read().expect("a panic ends the process");
        if self.try_write_concurrently(&write_lock, batch, OnStall::Wait)? {
            return Ok(());
        }
        drop(write_lock);
        self.write_exclusively(batch, &batch.cleared)
    }

    /// Writes a batch under the exclusive write lock, and with it makes some ranges `readable`.
    pub(super) fn write_exclusively(&self, batch: &Batch, readable: &[(Space, Range<RawKey>)]) -> Result<()> {
        let mut write_lock = self.lock_out_writes()?;
        for _ in 0..MAX_REPAIRS {
            let view = self.view();
            let remaining = view.unreadable.after_clearing(readable);
            match view.instance.write(batch, remaining.as_ref()) {
                // A compaction has met damage. RocksDB has refused the batch before logging it.
                Err(DiskError::Damaged(message)) => {
                    *write_lock = self.replace_instance(&view, Some(&message));
                    write_lock.clone()?;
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

    /// Writes a batch under the shared write lock. Returns false, having written nothing, if the write needs the
    /// exclusive lock because it involves damage, or if it gave up at a stall.
    fn try_write_concurrently(
        &self,
        write_lock: &Result<()>,
        batch: &Batch,
        on_stall: OnStall,
    ) -> Result<bool> {
        let _timer = SlowStepTimer::for_reads("a write to the store");
        write_lock.clone()?;
        let view = self.view();
        if view.unreadable.after_clearing(&batch.cleared).is_some() {
            return Ok(false);
        }
        match self.metrics.durations.time("write", || view.instance.write_unless(on_stall, batch, None)) {
            Err(DiskError::Damaged(_)) => Ok(false),
            result => result,
        }
    }
}
