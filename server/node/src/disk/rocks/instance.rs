//! One open RocksDB database.
//!
//! A repair replaces the store's folder while snapshots still read from the old one. RocksDB opens, creates and
//! deletes files by path, even as it closes, so an instance reaches its folder through a file descriptor. That
//! path follows the folder when it is renamed, and never leads to the folder that took its place.

use std::fs::{self, File};
use std::io;
use std::ops::Range;
use std::os::fd::AsRawFd;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Mutex, OnceLock};

use liana_store::engine::{Batch, RawKey, Result, Space};
use rocksdb::properties::{
    ESTIMATE_NUM_KEYS, ESTIMATE_PENDING_COMPACTION_BYTES, LIVE_SST_FILES_SIZE, PropName, num_files_at_level,
};
use rocksdb::{
    ColumnFamily, ColumnFamilyDescriptor, CompactOptions, DB, DBRecoveryMode, ErrorKind, Options, WriteBatch,
    WriteOptions,
};

use super::errors::{classify, failed, tables_named};
use super::tombstones::Reported;
use super::tuning::{self, Indexes, Memory, NEW_TABLES_IN_A_BURST, USUAL_NEW_TABLES};
use super::unreadable::{self, Unreadable};
use crate::disk::scratch::Scratch;
use crate::metrics::DiskMetrics;

pub const SPACES: [Space; 2] = [Space::Graph, Space::Log];
const WRITE_STALLS: &str = "rocksdb.cf-write-stall-stats";

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Mode {
    Create,
    Write,
    ReadOnly,
}

/// What a write does when RocksDB is holding writes back, because its flushes or compactions are behind.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Stall {
    Wait,
    GiveUp,
}

/// The order of the fields matters: the database closes before its folder is released or deleted.
pub struct Instance {
    pub db: DB,
    /// The path works for as long as the file is open.
    folder: (File, PathBuf),
    /// Once another instance has replaced this one: its folder, under the name that it has been given.
    pub retired: OnceLock<Scratch>,
    pub mostly_tombstones: Reported,
    indexes: Mutex<Indexes>,
    reported_stalls: AtomicU64,
    /// How many tables the graph had at level 0 at the last look, and how many were allowed.
    new_tables: Mutex<(u64, u64)>,
}

impl Instance {
    pub fn open(path: &Path, memory: &Memory, mode: Mode) -> Result<Instance> {
        let folder = File::open(path).map_err(failed)?;
        let path = lasting_path(&folder).map_err(failed)?;
        let mut options = tuning::database().map_err(classify)?;
        options.create_if_missing(mode == Mode::Create);
        options.create_missing_column_families(mode == Mode::Create);
        let families =
            SPACES.map(|space| ColumnFamilyDescriptor::new(name(space), tuning::family(space, memory)));
        let opened = if mode == Mode::ReadOnly {
            options.set_wal_recovery_mode(DBRecoveryMode::PointInTime);
            DB::open_cf_descriptors_read_only(&options, &path, families, false)
        } else {
            DB::open_cf_descriptors(&options, &path, families)
        };
        let db = opened.map_err(classify)?;
        Ok(Instance {
            db,
            folder: (folder, path),
            retired: OnceLock::new(),
            mostly_tombstones: Reported::default(),
            indexes: Indexes::InPieces.into(),
            reported_stalls: AtomicU64::new(0),
            new_tables: (0, USUAL_NEW_TABLES).into(),
        })
    }

    pub fn path(&self) -> &Path {
        &self.folder.1
    }

    pub fn family(&self, space: Space) -> &ColumnFamily {
        self.db.cf_handle(name(space)).expect("it was opened")
    }

    /// The number and the size of each table.
    pub fn tables(&self) -> Result<Vec<(u64, u64)>> {
        let files = self.db.live_files().map_err(classify)?;
        Ok(files
            .iter()
            .filter_map(|file| Some((tables_named(&file.name).next()?, file.size as u64)))
            .collect())
    }

    /// Writes the batch, and with it a new list of unreadable ranges if there is one.
    pub fn write(&self, batch: &Batch, list: Option<&Unreadable>) -> Result<()> {
        self.write_unless(Stall::Wait, batch, list).map(drop)
    }

    /// Returns whether it wrote the batch.
    pub fn write_unless(&self, stall: Stall, batch: &Batch, list: Option<&Unreadable>) -> Result<bool> {
        let mut options = WriteOptions::default();
        options.set_no_slowdown(stall == Stall::GiveUp);
        match self.db.write_opt(self.encode(batch, list), &options) {
            Err(error) if stall == Stall::GiveUp && error.kind() == ErrorKind::Incomplete => Ok(false),
            result => result.map(|()| true).map_err(classify),
        }
    }

    fn encode(&self, batch: &Batch, list: Option<&Unreadable>) -> WriteBatch {
        // In order, each key finds its place in the memtable from where the last one went.
        let mut values: Vec<_> =
            batch.values.iter().map(|((space, key), value)| (*space, &key[..], value.as_deref())).collect();
        values.sort_unstable_by_key(|&(space, key, _)| (space, key));
        let list = list.map(Unreadable::encode);
        if let Some(list) = &list {
            let (space, key) = unreadable::ROW;
            values.push((space, key, (!list.is_empty()).then_some(&list[..])));
        }
        let bytes = values.iter().map(|(_, key, value)| 16 + key.len() + value.map_or(0, <[u8]>::len));
        let mut write = WriteBatch::with_capacity_bytes(bytes.sum());
        let families = SPACES.map(|space| self.family(space));
        // An empty range would take a sequence number that no table records, which would look like a lost write.
        for (space, range) in batch.cleared.iter().filter(|(_, range)| !range.is_empty()) {
            write.delete_range_cf(families[*space as usize], &range.start, &range.end);
        }
        for (space, key, value) in values {
            match value {
                Some(value) => write.put_cf(families[space as usize], key, value),
                None => write.delete_cf(families[space as usize], key),
            }
        }
        write
    }

    pub fn sync(&self) -> Result<()> {
        self.db.flush_wal(true).map_err(classify)
    }

    pub fn flush(&self) -> Result<()> {
        SPACES.into_iter().try_for_each(|space| self.db.flush_cf(self.family(space))).map_err(classify)
    }

    pub fn compact(&self, space: Space, range: &Range<RawKey>) {
        let mut options = CompactOptions::default();
        options.set_exclusive_manual_compaction(false);
        self.db.compact_range_cf_opt(self.family(space), Some(&range.start), Some(&range.end), &options);
    }

    pub fn tables_at_level_0(&self) -> u64 {
        self.db
            .property_int_value_cf(self.family(Space::Graph), num_files_at_level(0))
            .ok()
            .flatten()
            .unwrap_or(0)
    }

    /// For a table of the graph that is written outside the database, and should be like those within it.
    pub fn options_for_new_table(&self, memory: &Memory) -> Result<Options> {
        let (name, value) = self.indexes.lock().expect("a panic ends the process").option();
        let mut options = tuning::family(Space::Graph, memory);
        // Otherwise the whole file reaches the disk in one sync, and the log's syncs wait behind it.
        options.set_bytes_per_sync(1 << 20);
        options.get_options_from_string(format!("{name}={value}")).map_err(classify)
    }

    /// Compacts in larger steps while the graph's tables change from each look to the next, as they do in a bulk load.
    pub fn pace_compaction(&self) {
        let graph = self.family(Space::Graph);
        let tables = self.tables_at_level_0();
        let (before, allowed) = &mut *self.new_tables.lock().expect("a panic ends the process");
        let wanted = if std::mem::replace(before, tables) == tables {
            USUAL_NEW_TABLES
        } else {
            NEW_TABLES_IN_A_BURST
        };
        let option = ("level0_file_num_compaction_trigger", &*wanted.to_string());
        if *allowed != wanted && self.db.set_options_cf(graph, &[option]).is_ok() {
            *allowed = wanted;
        }
    }

    pub fn report(&self, metrics: &DiskMetrics) {
        let stalls = SPACES.map(|space| self.db.property_value_cf(self.family(space), WRITE_STALLS));
        let stalls: u64 = stalls.into_iter().flatten().flatten().map(|text| count_stalls(&text)).sum();
        metrics.write_stalls.inc_by(stalls.saturating_sub(self.reported_stalls.swap(stalls, Relaxed)));
        let total = |property| SPACES.map(|space| self.property(space, property)).iter().sum::<u64>() as i64;
        metrics.table_bytes.set(total(LIVE_SST_FILES_SIZE));
        metrics.compaction_backlog.set(total(ESTIMATE_PENDING_COMPACTION_BYTES));
    }

    fn property(&self, space: Space, name: &PropName) -> u64 {
        self.db.property_int_value_cf(self.family(space), name).ok().flatten().unwrap_or(0)
    }

    /// Adapts to the size of the graph: the size of the block cache, how new tables keep their indexes, and whether
    /// reads use the page cache.
    pub fn fit_to_memory(&self, memory: &Memory) {
        let graph = self.family(Space::Graph);
        let [keys, bytes] =
            [ESTIMATE_NUM_KEYS, LIVE_SST_FILES_SIZE].map(|name| self.property(Space::Graph, name));
        // A page cache that holds little of the store saves few reads, and makes each of the others more expensive.
        liana_table_io::bypass_page_cache(bytes > memory.budget.page_cache as u64);
        let fitting = memory.make_room_for_indexes(keys, bytes);
        let mut indexes = self.indexes.lock().expect("a panic ends the process");
        if *indexes != fitting && self.db.set_options_cf(graph, &[fitting.option()]).is_ok() {
            *indexes = fitting;
        }
    }
}

/// The text is a list of counts by cause, which ends with `total-delays: 1, total-stops: 2`.
fn count_stalls(text: &str) -> u64 {
    let totals = text.split(", ").filter(|field| field.starts_with("total-"));
    totals.filter_map(|field| field.split_once(": ")?.1.trim().parse::<u64>().ok()).sum()
}

fn lasting_path(folder: &File) -> io::Result<PathBuf> {
    let metadata = folder.metadata()?;
    let path = match cfg!(target_os = "macos") {
        true => format!("/.vol/{}/{}", metadata.dev(), metadata.ino()),
        false => format!("/proc/self/fd/{}", folder.as_raw_fd()),
    };
    let explain = |error| io::Error::other(format!("the store is opened through {path}: {error}"));
    fs::metadata(&path).map_err(explain).map(|_| path.into())
}

fn name(space: Space) -> &'static str {
    match space {
        Space::Graph => "default",
        Space::Log => "log",
    }
}
