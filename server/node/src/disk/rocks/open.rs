//! Opens the store at a start: inspects it, repairs it if need be, and only then lets RocksDB change it.

use std::path::Path;

use liana_store::engine::{DiskError, Result};

use super::errors::failed;
use super::files::{Files, manifest_name, wal_name};
use super::inspect::{Contents, Inspection, inspect};
use super::instance::{Instance, Mode};
use super::records::Reader;
use super::repair::Repair;
use super::salvage::salvage;
use super::staging::{Staging, finish_interrupted_swap};
use super::tuning::Memory;
use super::view::View;
use crate::disk::folder::STORE;
use crate::disk::scratch::Scratch;
use crate::disk::synced::Synced;

/// Also returns whether the store was damaged.
pub fn open_for_writes(data: &Path, memory: &Memory) -> Result<(View, bool)> {
    finish_interrupted_swap(data).and_then(|()| Scratch::delete_all(data)).map_err(failed)?;
    let (store, synced) = (data.join(STORE), Synced::read(data).map_err(failed)?);
    let (mut inspection, mut complaint) = (inspect(&store, synced)?, None);
    if matches!(&inspection, Inspection::Usable(contents) if contents.is_intact) {
        match View::open(&store, memory, Mode::Write) {
            Err(DiskError::Damaged(message)) => complaint = Some(message),
            opened => return Ok((opened?, false)),
        }
        // RocksDB may have replayed the write-ahead log before it met the damage.
        inspection = inspect(&store, synced)?;
    }
    let finding = match inspection {
        Inspection::New => return Ok((create(data, memory)?, false)),
        Inspection::Unusable(finding) => finding,
        Inspection::Usable(contents) => {
            match (Repair { data, memory, contents: &contents, known: None }).run(complaint.as_deref()) {
                Ok(done) => return Ok((View::new(done.instance, done.unreadable), done.was_damaged)),
                Err(DiskError::Damaged(message)) => format!("the store is damaged: {message}"),
                Err(error) => return Err(error),
            }
        }
    };
    salvage(data, memory, &finding)?;
    Ok((View::open(&store, memory, Mode::Write)?, true))
}

/// A store that needs a repair fails with [`DiskError::Damaged`], because the damage cannot be written down.
pub fn open_read_only(data: &Path, memory: &Memory) -> Result<View> {
    let store = data.join(STORE);
    let needs_repair = || DiskError::Damaged("the store cannot be opened until the disk takes writes".into());
    let Inspection::Usable(contents) = inspect(&store, Synced::read(data).map_err(failed)?)? else {
        return Err(needs_repair());
    };
    let Contents { loss, bad_tables, wal, last_sequence, manifest_number, .. } = *contents;
    if loss.is_some() || !bad_tables.is_empty() || wal.files.is_empty() {
        return Err(needs_repair());
    }
    let wals = Files::list(&store).map_err(failed)?.wals.into_keys().map(wal_name);
    for name in wals.chain([manifest_name(manifest_number)]) {
        if !Reader::open(&store.join(name)).and_then(Reader::finds_no_garbage).map_err(failed)? {
            return Err(needs_repair());
        }
    }
    let view = View::open(&store, memory, Mode::ReadOnly)?;
    // RocksDB was given every log, and might have replayed batches from beyond a break in the chain.
    if view.instance.db.latest_sequence_number() == last_sequence { Ok(view) } else { Err(needs_repair()) }
}

/// The store appears whole or not at all, so a crash cannot leave one that looks damaged.
fn create(data: &Path, memory: &Memory) -> Result<View> {
    let folder = Staging::create(data).map_err(failed)?;
    drop(Instance::open(folder.path(), memory, Mode::Create)?);
    folder.commit().map_err(failed)?;
    View::open(&data.join(STORE), memory, Mode::Write)
}
