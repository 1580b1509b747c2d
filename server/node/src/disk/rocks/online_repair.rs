//! Repairs a store while the node runs, by replacing the RocksDB instance beneath the engine.
//!
//! The thread that meets the damage does the repair. That may be a read, the scrub, or a write that RocksDB refuses
//! because a compaction has failed. The thread:
//!
//! 1. takes the write lock, so that all writes wait;
//! 2. flushes the old instance and stops its compactions, so that its files no longer change;
//! 3. runs the same [inspection](super::recovery::inspect) and [repair](super::recovery::repair) as a start does;
//! 4. publishes the new instance, and repeats its own operation.
//!
//! Other reads continue in the old instance meanwhile. That instance closes when its last snapshot is dropped.

use std::sync::Arc;

use liana_store::engine::{DiskError, Result, Space};

use super::RocksEngine;
use super::database::damage_rows;
use super::database::instance::Instance;
use super::database::view::{ReadAttempt, StoreView};
use super::errors::{io_failure, tables_named};
use super::format::table::{TableFile, TableReader};
use super::keys::all_store_keys;
use super::recovery::inspect::{Inspection, inspect};
use super::recovery::repair::{KnownDamage, Repair};
use crate::disk::data_folder::STORE;
use crate::disk::synced_position::SyncedPosition;
use crate::slow_steps::SlowStepTimer;

/// One operation may meet several damaged tables in a row. After this many repairs, the disk counts as failed.
pub const MAX_REPAIRS: usize = 64;

impl RocksEngine {
    /// Runs a read, and runs it again after repairing any damage that it meets.
    pub(super) fn read<T>(&self, mut read: impl FnMut(&StoreView) -> ReadAttempt<T>) -> Result<T> {
        for _ in 0..MAX_REPAIRS {
            let view = self.view();
            match read(&view) {
                Err(DiskError::Damaged(message)) => self.repair(&view.instance, &message)?,
                attempt => return attempt?,
            }
        }
        Err(too_much_damage())
    }

    /// Repairs the damage that RocksDB has reported in `instance`, unless another thread has already repaired it.
    pub(super) fn repair(&self, instance: &Arc<Instance>, message: &str) -> Result<()> {
        let mut write_lock = self.lock_out_writes()?;
        let view = self.view();
        if !Arc::ptr_eq(instance, &view.instance) && !self.is_still_damaged(&view.instance, message)? {
            return Ok(());
        }
        *write_lock = self.replace_instance(&view, Some(message));
        write_lock.clone()
    }

    /// Returns whether a table that was reported in an old instance is damaged in the current instance too. The two
    /// instances share all tables that have not been patched or compacted since.
    fn is_still_damaged(&self, current: &Instance, message: &str) -> Result<bool> {
        let named = tables_named(message).next();
        let Some((number, size)) = current.tables()?.into_iter().find(|table| Some(table.0) == named) else {
            return Ok(false);
        };
        TableReader::new(&self.data)?.is_damaged(TableFile { folder: current.path(), number, size })
    }

    /// Replaces the instance if its MANIFEST has grown by more than `growth` bytes, because opening a store begins a new one.
    ///
    /// RocksDB must not do that by itself. The inspection reads from a MANIFEST's edits which tables were ingested, and which
    /// logs are needed. It can do without the earlier edits only if the logs were empty when the MANIFEST began.
    pub(super) fn renew_manifest(&self, growth: u64) -> Result<()> {
        let instance = self.view().instance.clone();
        // A folder that cannot be listed now is looked at again in a moment.
        if self.synced_position.is_none() || instance.manifest_growth().unwrap_or(0) <= growth {
            return Ok(());
        }
        // This leaves little to flush while the writes wait.
        _ = instance.flush();
        let mut write_lock = self.lock_out_writes()?;
        *write_lock = self.replace_instance(&self.view(), None);
        write_lock.clone()
    }

    /// Repairs the store and publishes the new instance. `message` is RocksDB's error, if there was one. The caller must hold
    /// the write lock exclusively.
    pub(super) fn replace_instance(&self, view: &StoreView, message: Option<&str>) -> Result<()> {
        let Some(synced_position) = &self.synced_position else {
            return self.mark_table_unreadable(view, message.unwrap_or_default());
        };
        let _timer = SlowStepTimer::for_writes("a repair of the store");
        let old = &view.instance;
        // The flush leaves no write-ahead log to replay. It fails if a compaction has already met the damage.
        _ = old.flush();
        old.db.cancel_all_background_work(true);
        // The workers believe that every write so far is in the store, so the repair must not lose any, synced or
        // not.
        let written = SyncedPosition::Through(old.db.latest_sequence_number());
        let cannot_repair =
            |reason| DiskError::Failed(format!("the store cannot be repaired while it runs: {reason}"));
        let contents = match inspect(&self.data.join(STORE), written, &[])? {
            Inspection::Usable(contents) => contents,
            Inspection::Unusable(finding) => return Err(cannot_repair(finding)),
            Inspection::New => unreachable!("the store has been synced"),
        };
        if let Some(loss) = contents.loss {
            return Err(cannot_repair(loss.evidence));
        }
        let reports = view.reports_still_pending(&self.reports_at_start);
        let known = Some(KnownDamage { unreadable: &view.unreadable, reports: &reports });
        let repair = Repair { data: &self.data, memory: &self.memory, contents: &contents, known };
        let repaired = match repair.run(message) {
            Err(DiskError::Damaged(reason)) => return Err(cannot_repair(reason)),
            other => other?,
        };
        _ = old.retired.set(repaired.old_folder);
        synced_position.advance(repaired.instance.db.latest_sequence_number()).map_err(io_failure)?;
        self.metrics.repairs.inc_by((message.is_some() || repaired.was_damaged).into());
        self.publish(repaired.instance.into(), repaired.unreadable);
        Ok(())
    }

    /// Handles damage in a read-only store, which cannot patch a table. The table's whole key range is unreadable
    /// until the store is opened again.
    fn mark_table_unreadable(&self, view: &StoreView, message: &str) -> Result<()> {
        let mut unreadable = view.unreadable.clone();
        let table = match inspect(&self.data.join(STORE), SyncedPosition::Through(0), &[])? {
            Inspection::Usable(contents) => {
                tables_named(message).find_map(|number| contents.manifest.tables.get(&number).cloned())
            }
            _ => None,
        };
        if let Some(table) = table {
            unreadable.add(table.space, table.keys);
        }
        if unreadable == view.unreadable {
            // The table is unknown, or a scan has met it from outside its key range. The read would meet the same
            // damage on every retry, unless all keys are marked unreadable.
            Space::ALL.into_iter().for_each(|space| unreadable.add(space, all_store_keys()));
        }
        damage_rows::make_reports_readable(&mut unreadable, &self.reports_at_start);
        tracing::error!(
            "the store is damaged, and cannot be repaired until the disk takes writes: {message}"
        );
        self.publish(view.instance.clone(), unreadable);
        Ok(())
    }
}

pub(super) fn too_much_damage() -> DiskError {
    DiskError::Failed(format!("the store is still damaged after {MAX_REPAIRS} repairs"))
}
