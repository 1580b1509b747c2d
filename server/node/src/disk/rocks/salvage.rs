//! Makes a store out of whatever tables and write-ahead logs there are, without a MANIFEST.
//!
//! Nothing says which files belonged to the store, so some may be missing and others obsolete. Every row is
//! therefore suspect, and the store is told so.

use std::fs;
use std::ops::Range;
use std::path::Path;

use liana_store::engine::{DiskError, Result, StoreDamage};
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
use crate::disk::scratch::Scratch;

/// Replaces the store, and leaves the new one closed.
pub fn salvage(data: &Path, memory: &Memory, finding: &str) -> Result<()> {
    let store = data.join(STORE);
    let (files, folder) = (Files::list(&store).map_err(failed)?, Staging::create(data).map_err(failed)?);
    stage_tables(data, &files, &folder)?;
    if !Files::list(folder.path()).map_err(failed)?.tables.is_empty() {
        list_tables_in_a_manifest(data, &folder)?;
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

fn list_tables_in_a_manifest(data: &Path, folder: &Staging) -> Result<()> {
    // RocksDB moves the tables that it cannot use to this folder.
    let rejected = folder.path().join("lost");
    run_repair_tool(folder)?;
    let ingested = Files::list(&rejected).map_err(failed)?.tables;
    for (&number, &size) in &ingested {
        rewrite_ingested_table(data, TableFile { folder: &rejected, number, size }, folder)?;
        fs::remove_file(rejected.join(table_name(number))).map_err(failed)?;
    }
    if !ingested.is_empty() {
        run_repair_tool(folder)?;
    }
    // We have checked every table, so any other met a passing error, such as a lack of file descriptors, and must not be
    // given up.
    if !Files::list(&rejected).map_err(failed)?.tables.is_empty() {
        return Err(DiskError::Failed("RocksDB could not list every readable table".into()));
    }
    if_present(fs::remove_dir_all(rejected)).map_err(failed)?;
    // RocksDB refuses a store that has no write-ahead log.
    folder.write(&wal_name(1), &[]).map_err(failed)
}

fn run_repair_tool(folder: &Staging) -> Result<()> {
    while let Err(error) = DB::repair(&tuning::database().map_err(classify)?, folder.path()) {
        // RocksDB cannot list a table that has no first key, because all of its blocks have been patched.
        let empty = empty_table_named(error.as_ref()).ok_or_else(|| classify(error.clone()))?;
        fs::remove_file(folder.path().join(table_name(empty))).map_err(failed)?;
    }
    Ok(())
}

/// The repair tool rejects an [ingested](super::ingest) table, which names no column family. So an empty database ingests
/// it and compacts it into an ordinary table. Its sequence number went with the MANIFEST, and its rows now count as older
/// than all others. That is right, because a snapshot's rows are the first in their area. Any other kind of table fails here.
fn rewrite_ingested_table(data: &Path, table: TableFile, folder: &Staging) -> Result<()> {
    let mut has_rows = false;
    TableReader::new(data)?.check(table, &mut |_| {
        has_rows = true;
        false
    })?;
    if !has_rows {
        return Ok(());
    }
    let (scratch, name) = (Scratch::create(data).map_err(failed)?, table_name(table.number));
    let mut options = tuning::database().map_err(classify)?;
    options.create_if_missing(true);
    options.set_target_file_size_base(1 << 40);
    let db = DB::open(&options, scratch.path()).map_err(classify)?;
    let unlisted = |error| DiskError::Failed(format!("RocksDB could not list {name}: {error}"));
    db.ingest_external_file(vec![table.folder.join(&name)]).map_err(unlisted)?;
    let mut compaction = CompactOptions::default();
    compaction.set_bottommost_level_compaction(BottommostLevelCompaction::Force);
    db.compact_range_opt(None::<&[u8]>, None::<&[u8]>, &compaction);
    let [rewritten] = &db.live_files().map_err(classify)?[..] else {
        return Err(DiskError::Failed(format!("{name} was not rewritten as one table")));
    };
    let path = scratch.path().join(rewritten.name.trim_start_matches('/'));
    fs::hard_link(path, folder.path().join(&name)).map_err(failed)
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
