//! Builds a store from whatever tables and write-ahead logs remain, when there is no usable MANIFEST.
//!
//! 1. Read every table. Link the good tables into a [staging folder](super::staging), and patch the others.
//! 2. Run RocksDB's repair tool, which writes a MANIFEST that lists all of those tables at level 0.
//! 3. Compact everything, so that the newest version of each row wins.
//! 4. Replay the intact start of every write-ahead log.
//! 5. Record [`StoreDamage::Salvaged`], keep all original files, and swap the folders.
//!
//! Nothing says which files belonged to the store, so some may be missing and others obsolete, and any row may be
//! stale. The store therefore does not serve a salvaged copy. It is kept in case no replica has a better copy, and
//! then an operator can choose it with `liana recover`.

use std::fs;
use std::ops::Range;
use std::path::Path;

use bytes::Bytes;
use liana_store::engine::{Batch, DiskError, Result, Space, StoreDamage};
use rocksdb::{BottommostLevelCompaction, ColumnFamilyDescriptor, CompactOptions, DB, WriteBatch};

use super::repair::{log_damage, stage_patched_table};
use super::staging::{StagingFolder, keep_originals};
use crate::disk::data_folder::STORE;
use crate::disk::rocks::database::damage_rows;
use crate::disk::rocks::database::instance::{Instance, OpenMode, family_name};
use crate::disk::rocks::database::tuning::{self, StoreMemory};
use crate::disk::rocks::errors::{classify, empty_table_named, io_failure};
use crate::disk::rocks::format::files::{StoreFiles, if_present, table_name, wal_name};
use crate::disk::rocks::format::manifest::TableMetadata;
use crate::disk::rocks::format::records::{Record, RecordReader};
use crate::disk::rocks::format::table::{TableFile, TableReader};
use crate::disk::rocks::keys::UNUSED_KEY;
use crate::disk::scratch::ScratchFolder;

const PIECE_BYTES: usize = 2 << 20;

/// Replaces the store with a salvaged store, which it leaves closed. `reason` describes the damage for the log.
pub fn salvage(data: &Path, memory: &StoreMemory, reason: &str) -> Result<()> {
    let files = StoreFiles::list(&data.join(STORE)).map_err(io_failure)?;
    let folder = StagingFolder::create(data).map_err(io_failure)?;
    let instance = merge_files(data, memory, &files, &folder)?;
    damage_rows::save(&instance, &mut damage_rows::load(&instance)?, &[StoreDamage::Salvaged])?;
    drop(instance);

    let kept = keep_originals(data, &files.names()).map_err(io_failure)?;
    folder.commit().map_err(io_failure)?;
    log_damage(&format!("{reason}. Whatever could be read has been salvaged"), kept.as_deref());
    Ok(())
}

/// Replaces the rows that a repaired store has in the ranges of these tables with those that a salvage would give it.
pub fn salvage_ranges(
    data: &Path,
    memory: &StoreMemory,
    tables: &[&TableMetadata],
    repaired: &Instance,
) -> Result<()> {
    let files = StoreFiles::list(&data.join(STORE)).map_err(io_failure)?;
    let folder = StagingFolder::create(data).map_err(io_failure)?;
    let salvaged = merge_files(data, memory, &files, &folder)?;
    for &&TableMetadata { space, ref keys, .. } in tables {
        let mut piece = Batch { cleared: vec![(space, keys.clone())], ..Batch::default() };
        let mut bytes = 0;
        let mut rows = salvaged.db.raw_iterator_cf(salvaged.family(space));
        rows.seek(&keys.start);
        while let Some((key, value)) = rows.item().filter(|(key, _)| *key < &keys.end[..]) {
            piece.values.insert((space, key.into()), Some(Bytes::copy_from_slice(value)));
            bytes += key.len() + value.len();
            if bytes >= PIECE_BYTES {
                repaired.write(&std::mem::take(&mut piece), None)?;
                bytes = 0;
            }
            rows.next();
        }
        rows.status().map_err(classify)?;
        repaired.write(&piece, None)?;
    }
    Ok(())
}

/// Steps 1 to 4.
fn merge_files(
    data: &Path,
    memory: &StoreMemory,
    files: &StoreFiles,
    folder: &StagingFolder,
) -> Result<Instance> {
    stage_tables(data, files, folder)?;
    if let Some(last_table) = StoreFiles::list(folder.path()).map_err(io_failure)?.tables.keys().max() {
        stage_log_table(data, memory, folder, last_table + 1)?;
        list_tables_in_a_manifest(data, folder)?;
    }
    let instance = Instance::open(folder.path(), memory, OpenMode::Create)?;
    merge_tables(&instance);
    for &number in files.wals.keys() {
        replay(&data.join(STORE).join(wal_name(number)), &instance)?;
    }
    Ok(instance)
}

fn stage_tables(data: &Path, files: &StoreFiles, folder: &StagingFolder) -> Result<()> {
    let reader = TableReader::new(data)?;
    let store = data.join(STORE);
    for (&number, &size) in &files.tables {
        if !reader.is_damaged(TableFile { folder: &store, number, size })? {
            folder.link(&table_name(number)).map_err(io_failure)?;
            continue;
        }
        // The lost ranges are not needed, because no row of a salvaged store is trusted.
        let copy = TableFile { folder: folder.path(), number, size };
        let no_keys = Range::default();
        match stage_patched_table(data, folder, copy, &no_keys) {
            Err(DiskError::Damaged(reason)) => tracing::warn!("{} is left out: {reason}", table_name(number)),
            other => drop(other?),
        }
    }
    Ok(())
}

/// Adds a table of the Raft logs' space that changes no row. The repair tool creates only the column families that have
/// tables, and the others get the next free numbers. Without this table, the logs could be numbered after the feeds.
fn stage_log_table(data: &Path, memory: &StoreMemory, folder: &StagingFolder, number: u64) -> Result<()> {
    let scratch = ScratchFolder::create(data).map_err(io_failure)?;
    let instance = Instance::open(scratch.path(), memory, OpenMode::Create)?;
    let values = [((UNUSED_KEY.0, UNUSED_KEY.1.into()), None)].into_iter().collect();
    instance.write(&Batch { values, cleared: Vec::new() }, None)?;
    instance.flush()?;
    let [(written, _)] = instance.tables()?[..] else {
        return Err(DiskError::Failed("one row was not flushed as one table".into()));
    };
    fs::hard_link(scratch.path().join(table_name(written)), folder.path().join(table_name(number)))
        .map_err(io_failure)
}

fn list_tables_in_a_manifest(data: &Path, folder: &StagingFolder) -> Result<()> {
    // RocksDB moves the tables that it cannot use to this folder.
    let rejected = folder.path().join("lost");
    run_repair_tool(folder)?;
    let ingested = StoreFiles::list(&rejected).map_err(io_failure)?.tables;
    for (&number, &size) in &ingested {
        rewrite_ingested_table(data, TableFile { folder: &rejected, number, size }, folder)?;
        fs::remove_file(rejected.join(table_name(number))).map_err(io_failure)?;
    }
    if !ingested.is_empty() {
        run_repair_tool(folder)?;
    }
    // Every table has passed our own check. A table that is still rejected therefore met a temporary error, such as a
    // lack of file descriptors, and must not be given up.
    if !StoreFiles::list(&rejected).map_err(io_failure)?.tables.is_empty() {
        return Err(DiskError::Failed("RocksDB could not list every readable table".into()));
    }
    if_present(fs::remove_dir_all(rejected)).map_err(io_failure)?;
    // RocksDB refuses a store that has no write-ahead log.
    folder.write(&wal_name(1), &[]).map_err(io_failure)
}

fn run_repair_tool(folder: &StagingFolder) -> Result<()> {
    while let Err(error) = DB::repair(&tuning::database().map_err(classify)?, folder.path()) {
        // RocksDB cannot list a table that has no first key, because all of its blocks have been patched.
        let empty = empty_table_named(error.as_ref()).ok_or_else(|| classify(error.clone()))?;
        fs::remove_file(folder.path().join(table_name(empty))).map_err(io_failure)?;
    }
    Ok(())
}

/// Converts an [ingested](crate::disk::rocks::ingest) table into an ordinary table, and fails for any other table.
///
/// The repair tool rejects an ingested table, because such a table names no column family. So an empty database
/// ingests the table, and compacts it. The table's sequence number was lost with the MANIFEST, so its rows now count
/// as older than all others. That is correct, because a snapshot's rows are the first that are written under their
/// copy's key prefix, and those of a [large batch](crate::disk::rocks::large_batch) are written once more.
fn rewrite_ingested_table(data: &Path, table: TableFile, folder: &StagingFolder) -> Result<()> {
    let Some(first_key) = TableReader::new(data)?.first_key(table)? else { return Ok(()) };
    let scratch = ScratchFolder::create(data).map_err(io_failure)?;
    let name = table_name(table.number);
    let mut options = tuning::database().map_err(classify)?;
    options.create_if_missing(true);
    options.set_target_file_size_base(1 << 40);
    options.create_missing_column_families(true);
    let families = Space::ALL.map(|space| ColumnFamilyDescriptor::new(family_name(space), options.clone()));
    let db = DB::open_cf_descriptors(&options, scratch.path(), families).map_err(classify)?;
    let family = db.cf_handle(family_name(Space::of_state_key(&first_key))).expect("it was opened");
    let unlisted = |error| DiskError::Failed(format!("RocksDB could not list {name}: {error}"));
    db.ingest_external_file_cf(family, vec![table.folder.join(&name)]).map_err(unlisted)?;
    let mut compaction = CompactOptions::default();
    compaction.set_bottommost_level_compaction(BottommostLevelCompaction::Force);
    db.compact_range_cf_opt(family, None::<&[u8]>, None::<&[u8]>, &compaction);
    let [rewritten] = &db.live_files().map_err(classify)?[..] else {
        return Err(DiskError::Failed(format!("{name} was not rewritten as one table")));
    };
    let path = scratch.path().join(rewritten.name.trim_start_matches('/'));
    fs::hard_link(path, folder.path().join(&name)).map_err(io_failure)
}

/// Compacts all tables. The repair tool has put them at level 0 in a guessed order, and a get returns the first
/// version of a row that it finds, whereas a compaction keeps the version with the highest sequence number.
fn merge_tables(instance: &Instance) {
    let mut options = CompactOptions::default();
    options.set_bottommost_level_compaction(BottommostLevelCompaction::ForceOptimized);
    for space in Space::ALL {
        instance.db.compact_range_cf_opt(instance.family(space), None::<&[u8]>, None::<&[u8]>, &options);
    }
}

/// Writes a log's intact batches again. Repeating a batch that a table already has is harmless, because all later
/// batches are repeated too.
fn replay(wal: &Path, instance: &Instance) -> Result<()> {
    let mut reader = RecordReader::open(wal).map_err(io_failure)?;
    while let Some(record) = reader.read().map_err(io_failure)? {
        if let Record::Data(batch) = record {
            instance.db.write(WriteBatch::from_data(&batch)).map_err(classify)?;
        }
    }
    Ok(())
}
