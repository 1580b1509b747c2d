//! Makes a store out of whatever tables and write-ahead logs there are, without a MANIFEST.
//!
//! Nothing says which files belonged to the store, so some may be missing and others obsolete. Every row is
//! therefore suspect, and the store is told so.

use std::fs;
use std::ops::Range;
use std::path::Path;

use liana_store::disk::{DiskError, Result, StoreDamage};
use rocksdb::{BottommostLevelCompaction, CompactOptions, DB, WriteBatch};

use super::damage_rows;
use super::errors::{classify, empty_table_named, failed};
use super::files::{Files, if_present, table_name, wal_name};
use super::instance::{Instance, Mode, SPACES};
use super::records::{Reader, Record};
use super::repair::{log_damage, stage_patched};
use super::staging::{Staging, keep_originals};
use super::table::{TableFile, TableReader};
use super::tuning::{self, Memory};
use crate::disk::folder::STORE;

/// Replaces the store, and leaves the new one closed.
pub fn salvage(data: &Path, memory: &Memory, finding: &str) -> Result<()> {
    let store = data.join(STORE);
    let (files, folder) = (Files::list(&store).map_err(failed)?, Staging::create(data).map_err(failed)?);
    stage_tables(data, &files, &folder)?;
    if !Files::list(folder.path()).map_err(failed)?.tables.is_empty() {
        list_tables_in_a_manifest(&folder)?;
    }
    let instance = Instance::open(folder.path(), memory, Mode::Create)?;
    merge_tables(&instance);
    for &number in files.wals.keys() {
        replay(&store.join(wal_name(number)), &instance)?;
    }
    damage_rows::save(&instance, &mut damage_rows::load(&instance)?, &[StoreDamage::Salvaged])?;
    drop(instance);

    let kept = keep_originals(data, &files.names()).map_err(failed)?;
    folder.commit().map_err(failed)?;
    log_damage(&format!("{finding}. Whatever could be read has been salvaged"), kept.as_deref());
    Ok(())
}

fn stage_tables(data: &Path, files: &Files, folder: &Staging) -> Result<()> {
    let (reader, store) = (TableReader::new(data)?, data.join(STORE));
    for (&number, &size) in &files.tables {
        if !reader.is_damaged(TableFile { folder: &store, number, size })? {
            folder.link(&table_name(number)).map_err(failed)?;
            continue;
        }
        // The lost ranges do not matter, since every row is suspect.
        let (copy, no_keys) = (TableFile { folder: folder.path(), number, size }, Range::default());
        match stage_patched(data, folder, copy, &no_keys) {
            Err(DiskError::Damaged(reason)) => tracing::warn!("{} is left out: {reason}", table_name(number)),
            other => drop(other?),
        }
    }
    Ok(())
}

fn list_tables_in_a_manifest(folder: &Staging) -> Result<()> {
    while let Err(error) = DB::repair(&tuning::database().map_err(classify)?, folder.path()) {
        // RocksDB cannot list a table that has no first key, because all of its blocks have been patched.
        let empty = empty_table_named(error.as_ref()).ok_or_else(|| classify(error.clone()))?;
        fs::remove_file(folder.path().join(table_name(empty))).map_err(failed)?;
    }
    // RocksDB moves the tables that it cannot use to this folder. We have checked them all, so any table
    // there met a passing error, such as a lack of file descriptors, and must not be given up.
    let rejected = folder.path().join("lost");
    if !Files::list(&rejected).map_err(failed)?.tables.is_empty() {
        return Err(DiskError::Failed("RocksDB could not list every readable table".into()));
    }
    if_present(fs::remove_dir_all(rejected)).map_err(failed)?;
    // RocksDB refuses a store that has no write-ahead log.
    folder.write(&wal_name(1), &[]).map_err(failed)
}

/// All tables are now at level 0, in a guessed order, and a get takes the first version of a row that it finds.
/// A compaction keeps the newest.
fn merge_tables(instance: &Instance) {
    let mut options = CompactOptions::default();
    options.set_bottommost_level_compaction(BottommostLevelCompaction::ForceOptimized);
    for space in SPACES {
        instance.db.compact_range_cf_opt(instance.family(space), None::<&[u8]>, None::<&[u8]>, &options);
    }
}

/// Writing a batch again that a table already has does no harm, as the batches after it are written again too.
fn replay(wal: &Path, instance: &Instance) -> Result<()> {
    let mut reader = Reader::open(wal).map_err(failed)?;
    while let Some(record) = reader.read().map_err(failed)? {
        if let Record::Data(batch) = record {
            instance.db.write(WriteBatch::from_data(&batch)).map_err(classify)?;
        }
    }
    Ok(())
}
