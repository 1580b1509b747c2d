//! Writes a snapshot's rows straight to table files, and has RocksDB ingest them.
//!
//! An ingested table bypasses the write-ahead log, on which the [inspection](super::inspect) at a start relies. Three
//! rules keep that inspection exact:
//!
//! 1. **Every earlier write is synced first**, while other writers wait. RocksDB syncs its MANIFEST at once, so otherwise a
//!    power cut could keep the table and lose batches that came before it.
//! 2. **The table always takes a sequence number**, which leaves a gap in the log. The inspection accepts a gap only if
//!    the MANIFEST has an ingestion with that number. So a MANIFEST that has lost the table shows as a broken log.
//! 3. **A synced batch follows the table.** The position recorded as synced is then beyond anything that the MANIFEST
//!    names, so a log that has lost its end is still noticed.

use std::ops::Range;
use std::path::PathBuf;
use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};

use bytes::Bytes;
use liana_store::engine::{Batch, DiskError, RawKey, Result, Space, Table, TableFile, TableWriter};
use rocksdb::{ErrorKind, IngestExternalFileOptions, Options, SstFileWriter};

use super::Rocks;
use super::errors::{classify, failed};
use super::instance::Instance;
use super::online::{MAX_REPAIRS, too_much_damage};
use super::tuning::NEW_TABLES_IN_A_BURST;
use super::unreadable::just_after;
use crate::disk::scratch::Scratch;
use crate::slow_steps::SlowStepTimer;

/// An ingestion holds up the node's writes for three syncs, which fewer rows than this are not worth.
pub const SMALLEST_FILE: usize = 1 << 20;
/// The batch that follows a table deletes this key, which nothing ever sets.
const UNUSED_KEY: (Space, &[u8]) = (Space::Log, &[0xff; 34]);
/// The source takes a receiver for dead after ten seconds of silence.
const LONGEST_WAIT_FOR_COMPACTION: Duration = Duration::from_secs(5);

self_cell::self_cell!(
    struct OpenFile {
        owner: Options,
        #[not_covariant]
        dependent: SstFileWriter,
    }
);

pub struct RocksTableWriter {
    engine: Weak<Rocks>,
    /// The rows so far, until there are enough for a file.
    rows: Vec<(RawKey, Bytes)>,
    bytes: usize,
    smallest_file: usize,
    file: Option<(OpenFile, StagedTable)>,
}

/// The file is deleted when this is dropped, unless it has been ingested.
struct StagedTable {
    engine: Weak<Rocks>,
    folder: Scratch,
    first_key: RawKey,
    last_key: RawKey,
}

impl RocksTableWriter {
    pub fn new(engine: Weak<Rocks>, smallest_file: usize) -> RocksTableWriter {
        RocksTableWriter { engine, rows: Vec::new(), bytes: 0, smallest_file, file: None }
    }

    fn create_file(&mut self) -> Result<()> {
        let rocks = upgrade(&self.engine)?;
        let (folder, first_key) = (Scratch::create(&rocks.data).map_err(failed)?, self.rows[0].0.clone());
        let table = StagedTable { engine: self.engine.clone(), folder, first_key, last_key: RawKey::new() };
        let options = rocks.view().instance.options_for_new_table(&rocks.memory)?;
        let file = OpenFile::new(options, |options| SstFileWriter::create(options));
        file.with_dependent(|_, writer| writer.open(table.path())).map_err(refused)?;
        self.file = Some((file, table));
        std::mem::take(&mut self.rows).into_iter().try_for_each(|(key, value)| self.put(key, value))
    }
}

impl TableWriter for RocksTableWriter {
    fn put(&mut self, key: RawKey, value: Bytes) -> Result<()> {
        if let Some((file, table)) = &mut self.file {
            table.last_key = key;
            return file.with_dependent_mut(|_, writer| writer.put(&table.last_key, value)).map_err(refused);
        }
        self.bytes += key.len() + value.len();
        self.rows.push((key, value));
        if self.bytes >= self.smallest_file { self.create_file() } else { Ok(()) }
    }

    fn finish(self: Box<Self>) -> Result<Table> {
        let Some((mut file, table)) = self.file else {
            let values = self.rows.into_iter().map(|(key, value)| ((Space::Graph, key), Some(value)));
            return Ok(Table::Rows(Arc::new(Batch { values: values.collect(), cleared: Vec::new() })));
        };
        file.with_dependent_mut(|_, writer| writer.finish()).map_err(refused)?;
        upgrade(&self.engine)?.wait_for_compaction();
        Ok(Table::File(Arc::new(table)))
    }
}

impl StagedTable {
    fn path(&self) -> PathBuf {
        self.folder.path().join("table")
    }
}

impl TableFile for StagedTable {
    fn keys(&self) -> Range<RawKey> {
        self.first_key.clone()..just_after(&self.last_key)
    }

    fn ingest(&self) -> Result<()> {
        upgrade(&self.engine)?.ingest_file(self)
    }
}

impl Rocks {
    /// A table goes to level 0 if the tables of every other level straddle its keys. The transfer must slow down before
    /// so many are there that RocksDB slows the clients' writes.
    fn wait_for_compaction(&self) {
        let until = Instant::now() + LONGEST_WAIT_FOR_COMPACTION;
        while self.view().instance.tables_at_level_0() > NEW_TABLES_IN_A_BURST && Instant::now() < until {
            std::thread::sleep(Duration::from_millis(50));
        }
    }

    fn ingest_file(&self, table: &StagedTable) -> Result<()> {
        let _timer = SlowStepTimer::for_writes("an ingestion of a table");
        let mut may_flush = false;
        for _ in 0..MAX_REPAIRS {
            let mut writer = self.lock_writer()?;
            let view = self.view();
            match ingest_in_order(&view.instance, table, may_flush) {
                Ok(true) => {
                    drop(writer);
                    return self.sync();
                }
                Ok(false) => {
                    // RocksDB would stop all writes for this flush. A failure shows at the next attempt.
                    drop(writer);
                    _ = view.instance.db.flush_cf(view.instance.family(Space::Graph));
                    may_flush = true;
                }
                Err(DiskError::Damaged(complaint))
                    if complaint.contains(&*table.path().to_string_lossy()) =>
                {
                    return Err(DiskError::Failed(format!("a new table cannot be read back: {complaint}")));
                }
                Err(DiskError::Damaged(complaint)) => {
                    *writer = self.replace_instance(&view, &complaint);
                    writer.clone()?;
                }
                Err(error) => return Err(error),
            }
        }
        Err(too_much_damage())
    }
}

/// The caller holds the writer's lock. Returns false if the write buffer has keys in the table's range, and so must be
/// flushed first.
fn ingest_in_order(instance: &Instance, table: &StagedTable, may_flush: bool) -> Result<bool> {
    instance.sync()?;
    // RocksDB gives a table a sequence number whenever a snapshot is open.
    let _snapshot = instance.db.snapshot();
    let mut options = IngestExternalFileOptions::default();
    options.set_move_files(true);
    options.set_allow_blocking_flush(may_flush);
    match instance.db.ingest_external_file_cf_opts(
        instance.family(Space::Graph),
        &options,
        vec![table.path()],
    ) {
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

fn upgrade(engine: &Weak<Rocks>) -> Result<Arc<Rocks>> {
    engine.upgrade().ok_or_else(|| DiskError::Failed("the store has been closed".into()))
}

/// A file that is not yet part of the store cannot be damage to it.
fn refused(error: rocksdb::Error) -> DiskError {
    DiskError::Failed(error.into_string())
}
