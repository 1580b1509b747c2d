//! Writes the rows of a Raft snapshot directly to table files, and has RocksDB ingest those files.
//!
//! An ingested table bypasses the write-ahead log, on which the [inspection](super::recovery::inspect) relies to
//! detect lost writes. Three rules keep the inspection exact:
//!
//! 1. **Every earlier write is synced first**, while other writers wait. RocksDB syncs its MANIFEST at once, so
//!    otherwise a power cut could keep the table and lose batches that came before it.
//! 2. **The table always takes a sequence number**, which leaves a gap in the log. The inspection accepts a gap only
//!    if the MANIFEST has an ingestion with that number. A MANIFEST that has lost the table therefore shows as a
//!    broken log.
//! 3. **A synced batch follows the table.** The synced position is then beyond anything that the MANIFEST names, so a
//!    log that has lost its end is still noticed.

use std::ops::Range;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};

use bytes::Bytes;
use liana_store::engine::{Batch, DiskError, RawKey, Result, Space, Table, TableFile, TableWriter};
use rocksdb::{ErrorKind, IngestExternalFileOptions, Options, SstFileWriter};

use super::RocksEngine;
use super::database::instance::Instance;
use super::database::tuning::{self, LEVEL_0_TRIGGER_IN_BURST};
use super::errors::{classify, io_failure};
use super::keys::{UNUSED_KEY, just_after};
use super::online_repair::{MAX_REPAIRS, too_much_damage};
use crate::disk::scratch::ScratchFolder;
use crate::slow_steps::SlowStepTimer;

/// How the failure of an ingestion begins, if its own table is damaged.
pub(super) const UNREADABLE_TABLE: &str = "a new table cannot be read back";

/// Fewer bytes than this are written as an ordinary batch, because an ingestion blocks the node's writes for three
/// syncs.
pub const MIN_FILE_BYTES: usize = 1 << 20;
/// This must stay well below the ten seconds of silence after which a snapshot's sender gives up on the receiver.
const MAX_WAIT_FOR_COMPACTION: Duration = Duration::from_secs(5);

self_cell::self_cell!(
    struct OpenFile {
        owner: Options,
        #[not_covariant]
        dependent: SstFileWriter,
    }
);

/// Buffers rows in memory, and switches to writing a table file once it has enough of them.
pub struct RocksTableWriter {
    engine: Weak<RocksEngine>,
    /// The buffered rows. This is empty once `file` exists.
    rows: Vec<(RawKey, Bytes)>,
    bytes: usize,
    min_file_bytes: usize,
    file: Option<(OpenFile, StagedTable)>,
}

/// A table file that waits to be ingested. Dropping this value deletes the file, unless RocksDB has taken it.
struct StagedTable {
    engine: Weak<RocksEngine>,
    folder: ScratchFolder,
    first_key: RawKey,
    last_key: RawKey,
}

impl RocksTableWriter {
    pub fn new(engine: Weak<RocksEngine>, min_file_bytes: usize) -> RocksTableWriter {
        RocksTableWriter { engine, rows: Vec::new(), bytes: 0, min_file_bytes, file: None }
    }

    fn create_file(&mut self) -> Result<()> {
        let rocks = upgrade(&self.engine)?;
        let folder = ScratchFolder::create(&rocks.data).map_err(io_failure)?;
        let first_key = self.rows[0].0.clone();
        let table = StagedTable { engine: self.engine.clone(), folder, first_key, last_key: RawKey::new() };
        let options = tuning::new_table(table.space(), &rocks.memory);
        let file = OpenFile::new(options, |options| SstFileWriter::create(options));
        file.with_dependent(|_, writer| writer.open(table.path())).map_err(write_failure)?;
        self.file = Some((file, table));
        std::mem::take(&mut self.rows).into_iter().try_for_each(|(key, value)| self.put(key, value))
    }
}

impl TableWriter for RocksTableWriter {
    fn put(&mut self, key: RawKey, value: Bytes) -> Result<()> {
        if let Some((file, table)) = &mut self.file {
            table.last_key = key;
            return file
                .with_dependent_mut(|_, writer| writer.put(&table.last_key, value))
                .map_err(write_failure);
        }
        self.bytes += key.len() + value.len();
        self.rows.push((key, value));
        if self.bytes >= self.min_file_bytes { self.create_file() } else { Ok(()) }
    }

    fn finish(self: Box<Self>) -> Result<Table> {
        let Some((mut file, table)) = self.file else {
            let values =
                self.rows.into_iter().map(|(key, value)| ((Space::of_state_key(&key), key), Some(value)));
            return Ok(Table::Rows(Arc::new(Batch { values: values.collect(), cleared: Vec::new() })));
        };
        file.with_dependent_mut(|_, writer| writer.finish()).map_err(write_failure)?;
        let rocks = upgrade(&self.engine)?;
        rocks.memory.gaps.keep_after(&table.last_key);
        rocks.wait_for_compaction();
        Ok(Table::File(Arc::new(table)))
    }
}

impl StagedTable {
    fn space(&self) -> Space {
        Space::of_state_key(&self.first_key)
    }

    fn path(&self) -> PathBuf {
        self.folder.path().join("table")
    }
}

impl TableFile for StagedTable {
    fn keys(&self) -> Range<RawKey> {
        self.first_key.clone()..just_after(&self.last_key)
    }

    fn ingest(&self) -> Result<()> {
        upgrade(&self.engine)?.ingest_file(self.space(), &self.path())
    }
}

impl RocksEngine {
    /// Slows the transfer of a snapshot while level 0 is crowded. An ingested table goes to level 0 if it overlaps
    /// every other level, and with too many tables there RocksDB would slow the clients' writes.
    fn wait_for_compaction(&self) {
        let until = Instant::now() + MAX_WAIT_FOR_COMPACTION;
        while self.view().instance.tables_at_level_0() > LEVEL_0_TRIGGER_IN_BURST && Instant::now() < until {
            std::thread::sleep(Duration::from_millis(50));
        }
    }

    /// Moves a table file into the store, durably.
    pub(super) fn ingest_file(&self, space: Space, table: &Path) -> Result<()> {
        let _timer = SlowStepTimer::for_writes("an ingestion of a table");
        let mut may_flush = false;
        for _ in 0..MAX_REPAIRS {
            let mut write_lock = self.lock_out_writes()?;
            let view = self.view();
            match ingest_in_order(&view.instance, space, table, may_flush) {
                Ok(true) => {
                    drop(write_lock);
                    return self.sync();
                }
                Ok(false) => {
                    // Flush outside the lock, because RocksDB would stop all writes if the ingestion did the flush.
                    // If the flush fails, the next attempt reports the error.
                    drop(write_lock);
                    _ = view.instance.db.flush_cf(view.instance.family(space));
                    may_flush = true;
                }
                Err(error) if view.instance.has_gap() => {
                    *write_lock = Err(DiskError::Failed(error.to_string()));
                    return write_lock.clone();
                }
                Err(DiskError::Damaged(message)) if message.contains(&*table.to_string_lossy()) => {
                    return Err(DiskError::Failed(format!("{UNREADABLE_TABLE}: {message}")));
                }
                Err(DiskError::Damaged(message)) => {
                    *write_lock = self.replace_instance(&view, Some(&message));
                    write_lock.clone()?;
                }
                Err(error) => return Err(error),
            }
        }
        Err(too_much_damage())
    }
}

/// Ingests the table by the three rules above. The caller must hold the write lock exclusively, and sync afterwards.
/// Returns false if the memtable has keys in the table's range, and so must be flushed first.
fn ingest_in_order(instance: &Instance, space: Space, table: &Path, may_flush: bool) -> Result<bool> {
    instance.sync()?;
    // RocksDB gives a table a sequence number whenever a snapshot is open.
    let _snapshot = instance.db.snapshot();
    let mut options = IngestExternalFileOptions::default();
    options.set_move_files(true);
    options.set_allow_blocking_flush(may_flush);
    let ingest = || instance.db.ingest_external_file_cf_opts(instance.family(space), &options, vec![table]);
    match instance.while_ingesting(ingest) {
        Err(error) if error.kind() == ErrorKind::InvalidArgument && !may_flush => return Ok(false),
        result => result.map_err(classify)?,
    }
    let values = [((UNUSED_KEY.0, UNUSED_KEY.1.into()), None)].into_iter().collect();
    match instance.write(&Batch { values, cleared: Vec::new() }, None) {
        // A compaction has just met damage. The table is in, and the repair at the next write flushes everything.
        Ok(()) | Err(DiskError::Damaged(_)) => Ok(true),
        Err(error) => Err(error),
    }
}

fn upgrade(engine: &Weak<RocksEngine>) -> Result<Arc<RocksEngine>> {
    engine.upgrade().ok_or_else(|| DiskError::Failed("the store has been closed".into()))
}

/// Converts an error in writing a new file. The file is not yet part of the store, so the error is never damage.
pub(super) fn write_failure(error: rocksdb::Error) -> DiskError {
    DiskError::Failed(error.into_string())
}
