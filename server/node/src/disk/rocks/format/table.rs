//! Checks one table file by itself, and patches a copy of a damaged table.
//!
//! # Reading one table
//!
//! RocksDB's C interface cannot open a single table. So a [`TableReader`] writes a MANIFEST that lists only that
//! table, and opens the result as a read-only database. No newer table hides any row there, and nothing is cached, so
//! a scan reads every block from the file and verifies its checksum.
//!
//! # Patching
//!
//! 1. Scan the table until RocksDB reports a checksum mismatch. Its message gives the block's offset and size.
//! 2. Overwrite that block with an empty block of the same size, and give it a valid checksum.
//! 3. Resume the scan after the last key that it returned, and repeat until the scan reaches the end.
//! 4. Overwrite each bad Bloom filter with a filter that matches every key, which loses no row.
//!
//! ```text
//! before   | a b c | d ▒ f | g h i |
//! after    | a b c |       | g h i |      lost range: every key after c, up to and including g
//! ```
//!
//! Everything else keeps its offset and its sequence numbers, so the table keeps its place in the LSM tree and can be
//! compacted again. Copying the good rows to a new table would give them newer sequence numbers, and old versions of
//! rows would then hide newer versions.

use std::fs::{self, File};
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::Path;

use liana_store::engine::{DiskError, RawKey, Result, Space};
use rocksdb::{BlockBasedOptions, Cache, DB, DBPath, DBRawIterator, Options, ReadOptions};
use xxhash_rust::xxh3::xxh3_64;

use super::files::{self, CURRENT, manifest_name, table_name};
use super::manifest::{ANY_SEQUENCE, Manifest, TableMetadata};
use crate::disk::rocks::errors::{BadBlock, classify, io_failure};
use crate::disk::rocks::keys::just_after;
use crate::disk::scratch::ScratchFolder;

const READ_AHEAD: usize = 256 << 10;

/// When RocksDB reads the partitions of a table's index and filter. Each value is the level at which the table is
/// listed: RocksDB reads all partitions when it opens a table at level 0, and at other levels only as needed.
#[derive(Clone, Copy)]
enum PartitionLoading {
    AtOnce = 0,
    OnDemand = 1,
}

/// Where a table is, and the size that it should have.
#[derive(Clone, Copy)]
pub struct TableFile<'a> {
    pub folder: &'a Path,
    pub number: u64,
    pub size: u64,
}

/// Opens tables one at a time, each as a database of its own in a scratch folder.
pub struct TableReader {
    scratch: ScratchFolder,
}

impl TableReader {
    pub fn new(data: &Path) -> Result<TableReader> {
        Ok(TableReader { scratch: ScratchFolder::create(data).map_err(io_failure)? })
    }

    /// Reads the whole table, with direct I/O if the file system permits it. `on_row` is given the size of each row,
    /// and returns whether to continue.
    pub fn check(&self, table: TableFile, on_row: &mut dyn FnMut(usize) -> bool) -> Result<()> {
        let db = match self.open(table, PartitionLoading::AtOnce, true) {
            Err(DiskError::Failed(_)) => self.open(table, PartitionLoading::AtOnce, false),
            other => other,
        }?;
        let mut rows = rows_from(&db, &[]);
        while rows.item().is_some_and(|(key, value)| on_row(key.len() + value.len())) {
            rows.next();
        }
        rows.status().map_err(classify)
    }

    /// Returns `None` if the table has no rows.
    pub fn first_key(&self, table: TableFile) -> Result<Option<RawKey>> {
        let db = self.open(table, PartitionLoading::OnDemand, false)?;
        let rows = rows_from(&db, &[]);
        rows.status().map_err(classify)?;
        Ok(rows.key().map(RawKey::from_slice))
    }

    /// Returns whether a compaction may have moved a row of `source` to `table`, where it could still be read. Such a row
    /// keeps its space and its key, and gets no newer sequence number.
    pub fn may_hold_rows_of(&self, table: TableFile, source: &TableMetadata) -> Result<bool> {
        let db = match self.open_as_of(table, PartitionLoading::OnDemand, false, source.sequences.1) {
            Err(DiskError::Damaged(_)) => return Ok(false),
            other => other?,
        };
        if space_of(table).map_err(io_failure)?.is_some_and(|space| space != source.space) {
            return Ok(false);
        }
        let rows = rows_from(&db, &source.keys.start);
        Ok(rows.status().is_err() || rows.key().is_some_and(|key| key < &source.keys.end[..]))
    }

    pub fn is_damaged(&self, table: TableFile) -> Result<bool> {
        match self.check(table, &mut |_| true) {
            Err(DiskError::Damaged(_)) => Ok(true),
            other => other.map(|()| false),
        }
    }

    /// Overwrites the bad blocks of a table whose rows all lie in `keys`, and returns the ranges that have lost rows.
    /// Fails with [`DiskError::Damaged`] if the table cannot be patched, as when its footer is bad.
    pub fn patch(&self, table: TableFile, keys: &Range<RawKey>) -> Result<Vec<Range<RawKey>>> {
        let lost = self.patch_rows(table, keys)?;
        while let Err(error) = self.open(table, PartitionLoading::AtOnce, false) {
            overwrite_bad_block(table, error, &["Filter"])?;
        }
        Ok(lost)
    }

    fn patch_rows(&self, table: TableFile, keys: &Range<RawKey>) -> Result<Vec<Range<RawKey>>> {
        let db = self.open(table, PartitionLoading::OnDemand, false)?;
        let mut lost = Vec::new();
        let mut next_key = keys.start.clone();
        let mut follows_bad_block = false;
        loop {
            let mut rows = rows_from(&db, &next_key);
            while let Some(key) = rows.key() {
                let gap_start = std::mem::replace(&mut next_key, just_after(key));
                // The range includes this key, because the bad block may have ended with a newer version of it.
                if follows_bad_block {
                    follows_bad_block = false;
                    lost.push(gap_start..next_key.clone());
                }
                rows.next();
            }
            let Err(error) = rows.status() else { break };
            overwrite_bad_block(table, classify(error), &["Data", "Index"])?;
            follows_bad_block = true;
        }
        if follows_bad_block {
            lost.push(next_key..keys.end.clone());
        }
        Ok(lost)
    }

    fn open(&self, table: TableFile, partitions: PartitionLoading, is_direct: bool) -> Result<DB> {
        self.open_as_of(table, partitions, is_direct, ANY_SEQUENCE)
    }

    fn open_as_of(
        &self,
        table: TableFile,
        partitions: PartitionLoading,
        is_direct: bool,
        sequence: u64,
    ) -> Result<DB> {
        let folder = self.scratch.path();
        let manifest = Manifest::encode_for_one_table(table.number, table.size, partitions as u64, sequence);
        fs::write(folder.join(manifest_name(0)), manifest).map_err(io_failure)?;
        fs::write(folder.join(CURRENT), files::current(0)).map_err(io_failure)?;

        let mut options = Options::default();
        let mut format = BlockBasedOptions::default();
        format.set_block_cache(&Cache::new_lru_cache(1 << 20));
        format.set_bloom_filter(10.0, false);
        options.set_block_based_table_factory(&format);
        options.set_db_paths(&[DBPath::new(table.folder, u64::MAX).map_err(classify)?]);
        options.set_use_direct_reads(is_direct);
        options.set_max_file_opening_threads(1);
        DB::open_for_read_only(&options, folder, false).map_err(classify)
    }
}

/// Reads a table's column family from its properties, which follow all rows and end near the footer. An ingested table
/// names none.
fn space_of(table: TableFile) -> std::io::Result<Option<Space>> {
    let mut end = vec![0; table.size.min(16 << 10) as usize];
    let offset = table.size - end.len() as u64;
    File::open(table.folder.join(table_name(table.number)))?.read_exact_at(&mut end, offset)?;
    // The property `rocksdb.column.family.id` shares `rocksdb.` with the one before it, and has a value of one byte.
    let property = b"\x08\x10\x01column.family.id";
    let found = end.windows(property.len() + 1).rev().find_map(|bytes| bytes.strip_prefix(property));
    Ok(found.and_then(|id| Space::ALL.get(usize::from(id[0])).copied()))
}

fn rows_from<'a>(db: &'a DB, start: &[u8]) -> DBRawIterator<'a> {
    let mut options = ReadOptions::default();
    options.fill_cache(false);
    options.set_readahead_size(READ_AHEAD);
    // Otherwise the scan would seek past the blocks that the table's own range tombstones cover.
    #[expect(deprecated)]
    options.set_ignore_range_deletions(true);
    let mut rows = db.raw_iterator_opt(options);
    rows.seek(start);
    rows
}

/// Overwrites the block that `error` names with an empty block. Returns `error` if it names no block of one of these
/// kinds, or if overwriting would change nothing.
fn overwrite_bad_block(table: TableFile, error: DiskError, kinds: &[&str]) -> Result<()> {
    let DiskError::Damaged(message) = &error else { return Err(error) };
    let Some(block) = BadBlock::named_in(message) else { return Err(error) };
    if !kinds.contains(&block.kind) || block.offset + block.size >= table.size {
        return Err(error);
    }

    let path = table.folder.join(table_name(table.number));
    let file = File::options().read(true).write(true).open(path).map_err(io_failure)?;
    // The trailer is one byte for the compression, where zero means none, and then the checksum.
    let Some(mut bytes) = empty_block(block.kind, block.size as usize) else { return Err(error) };
    let mut stored = [0; 4];
    file.read_exact_at(&mut stored, block.offset + block.size + 1).map_err(io_failure)?;
    let checksum = xxh3_64(&bytes) as u32;
    bytes.push(0);
    // RocksDB adds to each checksum a value that depends on the file and the offset. Its message gives the stored
    // checksum without that value, so the difference is the value.
    let context = u32::from_le_bytes(stored).wrapping_sub(block.checksum);
    bytes.extend(checksum.wrapping_add(context).to_le_bytes());

    let mut before = vec![0; bytes.len()];
    file.read_exact_at(&mut before, block.offset).map_err(io_failure)?;
    if before == bytes {
        return Err(error);
    }
    file.write_all_at(&bytes, block.offset).map_err(io_failure)
}

/// Returns the contents of an empty block of this kind and size.
///
/// Zeros are a valid index with no entries, and a valid filter that matches every key. As a data block they would
/// have no restart point, and a get in such a block reads a pointer that RocksDB has not initialized. So a data block
/// gets one restart point, at the least key, and a footer which says that its keys end where they begin.
fn empty_block(kind: &str, size: usize) -> Option<Vec<u8>> {
    const KEYS_APART_FROM_VALUES: u32 = 1 << 28;
    const LEAST_KEY: [u8; 4] = [0, 8, 0, 0];
    let mut bytes = vec![0; size];
    if kind == "Data" {
        let (header, rest) = bytes.split_first_chunk_mut()?;
        // The restart point's offset, the end of the keys, and the number of restart points.
        let footer = rest.last_chunk_mut::<12>()?;
        *header = LEAST_KEY;
        footer[8..].copy_from_slice(&(1 | KEYS_APART_FROM_VALUES).to_le_bytes());
    }
    Some(bytes)
}
