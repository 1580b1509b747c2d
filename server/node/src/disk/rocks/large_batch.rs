//! Writes a very large batch of the graph atomically, and with little memory. An ordinary write would copy all of it twice,
//! for the write-ahead log and for the memtable.
//!
//! The batch is written to a table file, which is [ingested](super::ingest). Only the MANIFEST says how new such a table is,
//! so a [salvage](super::recovery) takes it for the oldest, and would bring back the rows that it replaced. The rows are
//! therefore written once more, in pieces. That changes nothing that can be read, and so need not be atomic.
//!
//! Until then, a folder beside the store has the table and a list of its keys, and nothing else is written to those keys.
//! After a crash, the next start finishes the work. If it has salvaged the store, it first ingests the table again.

use std::fs::{self, File};
use std::io;
use std::path::{Path, PathBuf};

use bytes::Bytes;
use liana_store::engine::{Batch, DiskError, RawKey, Read, Result, Space, Spill, StoreDamage};
use rocksdb::SstFileWriter;

use super::RocksEngine;
use super::database::tuning;
use super::errors::io_failure;
use super::ingest::{UNREADABLE_TABLE, write_failure};
use crate::disk::bad_sectors::is_read_error;
use crate::disk::scratch::{LARGE_BATCH_PREFIX, ScratchFolder};

const TABLE: &str = "table";
const KEYS: &str = "keys";
const PIECE_BYTES: usize = 2 << 20;

impl RocksEngine {
    /// A table is of one space, and makes no range readable again.
    pub(super) fn can_ingest(&self, batch: &Batch) -> bool {
        batch.is_only_in(Space::Graph) && self.view().unreadable.after_clearing(&batch.cleared).is_none()
    }

    pub(super) fn write_through_table(&self, batch: &Batch, spill: Option<&Spill>) -> Result<()> {
        let folder = self.ingest_batch(batch, spill)?;
        self.write_again(
            sorted_rows(batch).into_iter().map(|(key, value)| Ok((key.clone(), resolve(key, value, spill)?))),
        )?;
        self.remove_durably(&folder).map_err(io_failure)
    }

    /// Returns the folder that marks the batch as unfinished.
    pub(super) fn ingest_batch(&self, batch: &Batch, spill: Option<&Spill>) -> Result<PathBuf> {
        let scratch = ScratchFolder::create(&self.data).map_err(io_failure)?;
        let rows = sorted_rows(batch);
        let options = tuning::new_table(Space::Graph, &self.memory);
        let mut writer = SstFileWriter::create(&options);
        writer.open(scratch.path().join(TABLE)).map_err(write_failure)?;
        // As in a batch, the deleted ranges do not affect the table's own rows.
        for (_, range) in batch.cleared.iter().filter(|(_, range)| !range.is_empty()) {
            writer.delete_range(&range.start, &range.end).map_err(write_failure)?;
        }
        for (key, value) in &rows {
            match resolve(key, value, spill)? {
                Some(value) => writer.put(key, value),
                None => writer.delete(key),
            }
            .map_err(write_failure)?;
        }
        writer.finish().map_err(write_failure)?;
        // From here on a salvage keeps the batch, so it must find the earlier ones too.
        self.sync()?;
        let folder =
            self.keep(scratch, rows.iter().map(|(key, _)| &key[..]).collect()).map_err(io_failure)?;
        self.ingest_from(&folder).map(|()| folder)
    }

    /// Finishes the batches that a crash or a failure has interrupted. This must precede every other write. If the disk
    /// fails, the folder stays, and the store must not be written to.
    pub(super) fn finish_large_batches(&self) -> Result<()> {
        for entry in fs::read_dir(&self.data).map_err(io_failure)? {
            let entry = entry.map_err(io_failure)?;
            if entry.file_name().to_string_lossy().starts_with(LARGE_BATCH_PREFIX) {
                match self.finish_batch(&entry.path()) {
                    // The store is whole without these files, so damage to them must not keep it closed.
                    Err(DiskError::Damaged(why)) => {
                        tracing::warn!("a large batch could not be written again: {why}")
                    }
                    finished => finished?,
                }
                self.remove_durably(&entry.path()).map_err(io_failure)?;
            }
        }
        Ok(())
    }

    fn finish_batch(&self, folder: &Path) -> Result<()> {
        if self.reports_at_start.contains(&StoreDamage::Salvaged) {
            fs::metadata(folder.join(TABLE)).map_err(read_failure)?;
            self.ingest_from(folder).map_err(|error| match error {
                DiskError::Failed(why) if why.starts_with(UNREADABLE_TABLE) => DiskError::Damaged(why),
                error => error,
            })?;
        }
        let bytes = fs::read(folder.join(KEYS)).map_err(read_failure)?;
        let keys: Vec<&[u8]> =
            postcard::from_bytes(&bytes).map_err(|error| DiskError::Damaged(error.to_string()))?;
        let rows = keys.into_iter().map(|key| Ok((RawKey::from_slice(key), self.get(Space::Graph, key)?)));
        // A row that is damaged is lost anyway, and the others still need their rewrite.
        self.write_again(rows.filter(|row| !matches!(row, Err(DiskError::Damaged(_)))))
    }

    fn keep(&self, scratch: ScratchFolder, keys: Vec<&[u8]>) -> io::Result<PathBuf> {
        fs::write(scratch.path().join(KEYS), postcard::to_stdvec(&keys).expect("keys always encode"))?;
        File::open(scratch.path().join(KEYS))?.sync_all()?;
        File::open(scratch.path())?.sync_all()?;
        let folder = self.data.join(format!("{LARGE_BATCH_PREFIX}{:016x}", rand::random::<u64>()));
        fs::rename(scratch.path(), &folder)?;
        File::open(&self.data)?.sync_all().map(|()| folder)
    }

    /// An ingestion takes its file away, so it is given a link.
    fn ingest_from(&self, folder: &Path) -> Result<()> {
        let scratch = ScratchFolder::create(&self.data).map_err(io_failure)?;
        let link = scratch.path().join(TABLE);
        fs::hard_link(folder.join(TABLE), &link).map_err(io_failure)?;
        self.ingest_file(Space::Graph, &link)
    }

    fn write_again(&self, rows: impl Iterator<Item = Result<(RawKey, Option<Bytes>)>>) -> Result<()> {
        let mut piece = Batch::default();
        let mut bytes = 0;
        for row in rows {
            let (key, value) = row?;
            bytes += value.as_ref().map_or(0, Bytes::len);
            piece.values.insert((Space::Graph, key), value);
            if bytes >= PIECE_BYTES {
                self.write_in_memory(&std::mem::take(&mut piece))?;
                crate::memory::return_freed();
                bytes = 0;
            }
        }
        self.write_in_memory(&piece)?;
        self.sync()
    }

    /// If the folder came back after later writes, a salvage would undo those.
    fn remove_durably(&self, folder: &Path) -> io::Result<()> {
        fs::remove_dir_all(folder)?;
        File::open(&self.data)?.sync_all()
    }
}

/// A file of the folder may have a bad sector, or be missing after a crash during the folder's removal.
fn read_failure(error: io::Error) -> DiskError {
    let is_lost = error.kind() == io::ErrorKind::NotFound || is_read_error(&error);
    if is_lost { DiskError::Damaged(error.to_string()) } else { io_failure(error) }
}

fn resolve(key: &RawKey, in_batch: &Option<Bytes>, spill: Option<&Spill>) -> Result<Option<Bytes>> {
    spill.map_or_else(|| Ok(in_batch.clone()), |spill| spill.resolve(key, in_batch))
}

fn sorted_rows(batch: &Batch) -> Vec<(&RawKey, &Option<Bytes>)> {
    let mut rows = Vec::from_iter(batch.values.iter().map(|((_, key), value)| (key, value)));
    rows.sort_unstable_by_key(|&(key, _)| key);
    rows
}
