//! Repairs a store while it runs, by replacing the instance beneath the engine.

use std::sync::Arc;

use liana_store::engine::{DiskError, RawKey, Result};

use super::Rocks;
use super::damage_rows;
use super::errors::{failed, tables_named};
use super::inspect::{Inspection, inspect};
use super::instance::{Instance, SPACES};
use super::repair::{KnownDamage, Repair};
use super::table::{TableFile, TableReader};
use super::view::{Attempt, View};
use crate::disk::folder::STORE;
use crate::disk::synced::Synced;
use crate::slow_steps::SlowStepTimer;

/// One operation may meet one damaged table after another. A disk with more than this many has failed.
pub const MAX_REPAIRS: usize = 64;

impl Rocks {
    /// Runs a read, and runs it again after repairing any damage that it meets.
    pub(super) fn read<T>(&self, mut read: impl FnMut(&View) -> Attempt<T>) -> Result<T> {
        for _ in 0..MAX_REPAIRS {
            let view = self.view();
            match read(&view) {
                Err(DiskError::Damaged(complaint)) => self.repair(&view.instance, &complaint)?,
                attempt => return attempt?,
            }
        }
        Err(too_much_damage())
    }

    /// Repairs the damage that RocksDB has met in this instance, unless that has been done already.
    pub(super) fn repair(&self, instance: &Arc<Instance>, complaint: &str) -> Result<()> {
        let mut writer = self.lock_writer()?;
        let view = self.view();
        if !Arc::ptr_eq(instance, &view.instance) && !self.is_still_damaged(&view.instance, complaint)? {
            return Ok(());
        }
        *writer = self.replace_instance(&view, complaint);
        writer.clone()
    }

    /// An old instance shares its tables with the current one, except those that have been patched or compacted.
    fn is_still_damaged(&self, current: &Instance, complaint: &str) -> Result<bool> {
        let named = tables_named(complaint).next();
        let Some((number, size)) = current.tables()?.into_iter().find(|table| Some(table.0) == named) else {
            return Ok(false);
        };
        TableReader::new(&self.data)?.is_damaged(TableFile { folder: current.path(), number, size })
    }

    /// The caller holds the writer's lock.
    pub(super) fn replace_instance(&self, view: &View, complaint: &str) -> Result<()> {
        let Some(synced) = &self.synced else { return self.refuse_table(view, complaint) };
        let (old, _timer) = (&view.instance, SlowStepTimer::for_writes("a repair of the store"));
        // The flush leaves no write-ahead log to replay. It fails if a compaction has already met the damage.
        _ = old.flush();
        old.db.cancel_all_background_work(true);
        // The store's memory has every write so far, so the new instance must have them too.
        let written = Synced::Through(old.db.latest_sequence_number());
        let cannot =
            |reason| DiskError::Failed(format!("the store cannot be repaired while it runs: {reason}"));
        let contents = match inspect(&self.data.join(STORE), written)? {
            Inspection::Usable(contents) => contents,
            Inspection::Unusable(finding) => return Err(cannot(finding)),
            Inspection::New => unreachable!("the store has been synced"),
        };
        if let Some((_, evidence)) = contents.loss {
            return Err(cannot(evidence));
        }
        let reports = view.reports_still_pending(&self.reports_at_start);
        let known = Some(KnownDamage { unreadable: &view.unreadable, reports: &reports });
        let repair = Repair { data: &self.data, memory: &self.memory, contents: &contents, known };
        let repaired = match repair.run(Some(complaint)) {
            Err(DiskError::Damaged(reason)) => return Err(cannot(reason)),
            other => other?,
        };
        _ = old.retired.set(repaired.old_folder);
        synced.advance(repaired.instance.db.latest_sequence_number()).map_err(failed)?;
        self.metrics.repairs.inc();
        self.publish(repaired.instance.into(), repaired.unreadable);
        Ok(())
    }

    /// A read-only store cannot patch a table, so it refuses the table's whole range until it is opened again.
    fn refuse_table(&self, view: &View, complaint: &str) -> Result<()> {
        let mut unreadable = view.unreadable.clone();
        let table = match inspect(&self.data.join(STORE), Synced::Through(0))? {
            Inspection::Usable(contents) => {
                tables_named(complaint).find_map(|number| contents.manifest.tables.get(&number).cloned())
            }
            _ => None,
        };
        if let Some(table) = table {
            unreadable.add(table.space, table.keys);
        }
        if unreadable == view.unreadable {
            // A scan can meet a table without reading any key in its range.
            SPACES.into_iter().for_each(|space| unreadable.add(space, RawKey::new()..[0xff; 32].into()));
        }
        damage_rows::uncover(&mut unreadable, &self.reports_at_start);
        tracing::error!(
            "the store is damaged, and cannot be repaired until the disk takes writes: {complaint}"
        );
        self.publish(view.instance.clone(), unreadable);
        Ok(())
    }
}

pub(super) fn too_much_damage() -> DiskError {
    DiskError::Failed(format!("the store is still damaged after {MAX_REPAIRS} repairs"))
}
