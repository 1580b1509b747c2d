//! Opens the store when a leader starts. RocksDB changes and deletes files as it opens, so it is given the folder
//! only after the inspection, and after a repair if one is needed.

use std::path::Path;

use liana_store::engine::{DiskError, Result};

use super::inspect::{Inspection, StoreContents, inspect};
use super::repair::Repair;
use super::salvage::salvage;
use super::staging::{StagingFolder, finish_interrupted_swap};
use crate::disk::data_folder::STORE;
use crate::disk::rocks::database::instance::{Instance, OpenMode};
use crate::disk::rocks::database::tuning::StoreMemory;
use crate::disk::rocks::database::view::StoreView;
use crate::disk::rocks::errors::io_failure;
use crate::disk::rocks::format::files::{StoreFiles, manifest_name, wal_name};
use crate::disk::rocks::format::records::RecordReader;
use crate::disk::scratch::ScratchFolder;
use crate::disk::synced_position::SyncedPosition;

/// Opens the store, after creating, repairing or salvaging it if necessary. Also returns whether it was damaged.
pub fn open_for_writes(data: &Path, memory: &StoreMemory) -> Result<(StoreView, bool)> {
    finish_interrupted_swap(data).map_err(io_failure)?;
    ScratchFolder::delete_all(data).map_err(io_failure)?;
    let store = data.join(STORE);
    let (synced, tails) = SyncedPosition::read_with_tails(data).map_err(io_failure)?;
    let mut inspection = inspect(&store, synced, &tails)?;
    let mut rocksdb_error = None;
    if matches!(&inspection, Inspection::Usable(contents) if contents.is_intact) {
        match StoreView::open(&store, memory, OpenMode::Write) {
            Err(DiskError::Damaged(message)) => rocksdb_error = Some(message),
            opened => return Ok((opened?, false)),
        }
        // RocksDB may have replayed the write-ahead log before it met the damage.
        inspection = inspect(&store, synced, &tails)?;
    }
    let reason = match inspection {
        Inspection::New => return Ok((create(data, memory)?, false)),
        Inspection::Unusable(reason) => reason,
        Inspection::Usable(contents) => {
            let repair = Repair { data, memory, contents: &contents, known: None };
            match repair.run(rocksdb_error.as_deref()) {
                Ok(repaired) => {
                    return Ok((
                        StoreView::new(repaired.instance, repaired.unreadable),
                        repaired.was_damaged,
                    ));
                }
                Err(DiskError::Damaged(message)) => format!("the store is damaged: {message}"),
                Err(error) => return Err(error),
            }
        }
    };
    salvage(data, memory, &reason)?;
    Ok((StoreView::open(&store, memory, OpenMode::Write)?, true))
}

/// Opens the store on a disk that refuses writes. A store that needs a repair fails with [`DiskError::Damaged`],
/// because the damage could not be recorded.
pub fn open_read_only(data: &Path, memory: &StoreMemory) -> Result<StoreView> {
    let store = data.join(STORE);
    let needs_repair = || DiskError::Damaged("the store cannot be opened until the disk takes writes".into());
    let (synced, tails) = SyncedPosition::read_with_tails(data).map_err(io_failure)?;
    let Inspection::Usable(contents) = inspect(&store, synced, &tails)? else {
        return Err(needs_repair());
    };
    let StoreContents { loss, bad_tables, wal, last_sequence, manifest_number, .. } = *contents;
    if loss.is_some() || !bad_tables.is_empty() || wal.files.is_empty() {
        return Err(needs_repair());
    }
    let wals = StoreFiles::list(&store).map_err(io_failure)?.wals.into_keys().map(wal_name);
    for name in wals.chain([manifest_name(manifest_number)]) {
        if !RecordReader::open(&store.join(name))
            .and_then(RecordReader::finds_no_garbage)
            .map_err(io_failure)?
        {
            return Err(needs_repair());
        }
    }
    let view = StoreView::open(&store, memory, OpenMode::ReadOnly)?;
    // RocksDB was given every log, and might have replayed batches from beyond a break in the chain.
    if view.instance.db.latest_sequence_number() == last_sequence { Ok(view) } else { Err(needs_repair()) }
}

/// Creates an empty store in a staging folder, so that a crash cannot leave half a store, which would look damaged.
fn create(data: &Path, memory: &StoreMemory) -> Result<StoreView> {
    let folder = StagingFolder::create(data).map_err(io_failure)?;
    drop(Instance::open(folder.path(), memory, OpenMode::Create)?);
    folder.commit().map_err(io_failure)?;
    StoreView::open(&data.join(STORE), memory, OpenMode::Write)
}
