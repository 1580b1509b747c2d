//! Checks one table file by itself, and patches a copy of a damaged one.
//!
//! RocksDB's C interface cannot open a single table, so a [`TableReader`] writes a MANIFEST that lists only
//! that table, and opens the result as a read-only database. Nothing shadows the table there, and nothing is
//! cached, so a scan reads every block from the file.
//!
//! To patch a bad block is to overwrite it with one that has no entries, or with a filter that matches every key,
//! and with the checksum for that. Everything else keeps its offset and its
//! sequence numbers, so the table fits its place in the tree as before, and can be compacted again. The rows of
//! the block are gone: they lay between the last key that the scan saw before it and the first after it.

use std::fs::{self, File};
use std::io;
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::Path;

use liana_store::engine::{DiskError, RawKey, Result};
use rocksdb::{BlockBasedOptions, Cache, DB, DBPath, DBRawIterator, Options, ReadOptions};
use xxhash_rust::xxh3::xxh3_64;

use super::errors::{BadBlock, classify, failed, is_bad_sector};
use super::files::{self, CURRENT, manifest_name, table_name};
use super::manifest::Manifest;
use super::unreadable::just_after;
use crate::disk::scratch::Scratch;

const READ_AHEAD: usize = 256 << 10;
const SECTOR: usize = 4096;

/// RocksDB reads every partition of the index and of the filter when it opens a table at level 0. At other
/// levels it reads a partition when it needs it.
#[derive(Clone, Copy)]
enum Partitions {
    AtOnce = 0,
    OnDemand = 1,
}

#[derive(Clone, Copy)]
pub struct TableFile<'a> {
    pub folder: &'a Path,
    pub number: u64,
    pub size: u64,
}

pub struct TableReader {
    scratch: Scratch,
}

impl TableReader {
    pub fn new(data: &Path) -> Result<TableReader> {
        Ok(TableReader { scratch: Scratch::create(data).map_err(failed)? })
    }

    /// Reads the whole table, past the page cache where that is permitted. `pace` is told the size of each
    /// row, and returns whether to go on.
    pub fn check(&self, table: TableFile, pace: &mut dyn FnMut(usize) -> bool) -> Result<()> {
        let db = match self.open(table, Partitions::AtOnce, true) {
            Err(DiskError::Failed(_)) => self.open(table, Partitions::AtOnce, false),
            other => other,
        }?;
        let mut rows = rows_from(&db, &[]);
        while rows.item().is_some_and(|(key, value)| pace(key.len() + value.len())) {
            rows.next();
        }
        rows.status().map_err(classify)
    }

    pub fn is_damaged(&self, table: TableFile) -> Result<bool> {
        match self.check(table, &mut |_| true) {
            Err(DiskError::Damaged(_)) => Ok(true),
            other => other.map(|()| false),
        }
    }

    /// Overwrites the bad blocks of a table, whose rows all lie in `keys`, and returns the ranges that have lost
    /// rows. Fails with [`DiskError::Damaged`] if the table is beyond patching.
    pub fn patch(&self, table: TableFile, keys: &Range<RawKey>) -> Result<Vec<Range<RawKey>>> {
        let lost = self.patch_rows(table, keys)?;
        while let Err(error) = self.open(table, Partitions::AtOnce, false) {
            blank_block(table, error, &["Filter"])?;
        }
        Ok(lost)
    }

    fn patch_rows(&self, table: TableFile, keys: &Range<RawKey>) -> Result<Vec<Range<RawKey>>> {
        let db = self.open(table, Partitions::OnDemand, false)?;
        let (mut lost, mut unseen, mut is_in_gap) = (Vec::new(), keys.start.clone(), false);
        loop {
            let mut rows = rows_from(&db, &unseen);
            while let Some(key) = rows.key() {
                let passed = std::mem::replace(&mut unseen, just_after(key));
                // The range includes this key, because the bad block may have ended with a newer version of it.
                if std::mem::take(&mut is_in_gap) {
                    lost.push(passed..unseen.clone());
                }
                rows.next();
            }
            let Err(error) = rows.status() else { break };
            blank_block(table, classify(error), &["Data", "Index"])?;
            is_in_gap = true;
        }
        if is_in_gap {
            lost.push(unseen..keys.end.clone());
        }
        Ok(lost)
    }

    fn open(&self, table: TableFile, partitions: Partitions, is_direct: bool) -> Result<DB> {
        let folder = self.scratch.path();
        let listing = Manifest::of_one_table(table.number, table.size, partitions as u64);
        fs::write(folder.join(manifest_name(0)), listing).map_err(failed)?;
        fs::write(folder.join(CURRENT), files::current(0)).map_err(failed)?;

        let (mut options, mut format) = (Options::default(), BlockBasedOptions::default());
        format.set_block_cache(&Cache::new_lru_cache(1 << 20));
        format.set_bloom_filter(10.0, false);
        options.set_block_based_table_factory(&format);
        options.set_db_paths(&[DBPath::new(table.folder, u64::MAX).map_err(classify)?]);
        options.set_use_direct_reads(is_direct);
        options.set_max_file_opening_threads(1);
        DB::open_for_read_only(&options, folder, false).map_err(classify)
    }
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

/// Patches the block that the error names, or returns the error if that is no block of one of these kinds.
fn blank_block(table: TableFile, error: DiskError, kinds: &[&str]) -> Result<()> {
    let DiskError::Damaged(message) = &error else { return Err(error) };
    let block = BadBlock::named_in(message).filter(|block| kinds.contains(&block.kind));
    let Some(block) = block.filter(|block| block.offset + block.size < table.size) else { return Err(error) };

    let path = table.folder.join(table_name(table.number));
    let file = File::options().read(true).write(true).open(path).map_err(failed)?;
    // The trailer is one byte for the compression, where zero means none, and then the checksum.
    let Some(mut bytes) = empty_block(block.kind, block.size as usize) else { return Err(error) };
    let mut stored = [0; 4];
    file.read_exact_at(&mut stored, block.offset + block.size + 1).map_err(failed)?;
    let checksum = xxh3_64(&bytes) as u32;
    bytes.push(0);
    let context = u32::from_le_bytes(stored).wrapping_sub(block.checksum);
    bytes.extend(checksum.wrapping_add(context).to_le_bytes());

    let mut before = vec![0; bytes.len()];
    file.read_exact_at(&mut before, block.offset).map_err(failed)?;
    if before == bytes {
        return Err(error);
    }
    file.write_all_at(&bytes, block.offset).map_err(failed)
}

/// Zeros are a valid index with no entries, and a filter that matches every key. As a data block they would have no
/// restart point, and a get in such a block reads a pointer that RocksDB has not initialized. So a data block gets one
/// restart point, at the least key, and a footer which says that its keys end where they begin.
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

/// Copies the first `size` bytes of a file. What lies in a bad sector, or beyond the end, becomes zeros.
pub fn copy_readable(from: &Path, to: &Path, size: u64) -> io::Result<()> {
    let (source, copy) = (File::open(from)?, File::create_new(to)?);
    let mut sector = [0; SECTOR];
    for offset in (0..size.min(source.metadata()?.len())).step_by(SECTOR) {
        match source.read_at(&mut sector, offset) {
            Ok(length) => copy.write_all_at(&sector[..length], offset)?,
            Err(error) if is_bad_sector(&error) => {}
            Err(error) => return Err(error),
        }
    }
    copy.set_len(size)
}
