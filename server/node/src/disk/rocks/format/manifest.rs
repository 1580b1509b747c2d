//! Reads and writes RocksDB's MANIFEST: a log of edits that together say which files make up the store.
//!
//! An edit is a series of fields, each a tag and its values. `db/version_edit.cc` in RocksDB defines them.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::path::Path;

use liana_store::engine::{DiskError, RawKey, Result, Space};

use super::files::{StoreFiles, manifest_name};
use super::records::{self, BLOCK_BYTES, Record, RecordReader};
use crate::disk::rocks::errors::io_failure;
use crate::disk::rocks::keys::just_after;

// The tags of an edit's fields.
const COMPARATOR: u64 = 1;
const LOG_NUMBER: u64 = 2;
const NEXT_FILE_NUMBER: u64 = 3;
const LAST_SEQUENCE: u64 = 4;
const DELETED_FILE: u64 = 6;
const PREVIOUS_LOG_NUMBER: u64 = 9;
const MIN_LOG_NUMBER_TO_KEEP: u64 = 10;
const NEW_FILE: u64 = 103;
const COLUMN_FAMILY: u64 = 200;
const COLUMN_FAMILY_ADD: u64 = 201;
const MAX_COLUMN_FAMILY: u64 = 203;
/// A tag that has this bit is followed by one string, which a reader may skip.
const SKIPPABLE: u64 = 1 << 13;
const END_OF_NEW_FILE: u64 = 1;
/// The bytes of the sequence number and the type that RocksDB appends to each key.
const KEY_TRAILER: usize = 8;
/// A sequence number that no store reaches.
pub const ANY_SEQUENCE: u64 = 1 << 55;

/// What the MANIFEST says about one table.
#[derive(Clone, Debug)]
pub struct TableMetadata {
    pub space: Space,
    level: u64,
    pub size: u64,
    /// A range that contains all of the table's keys, including those of its tombstones.
    pub keys: Range<RawKey>,
    /// The sequence numbers of the table's oldest and newest writes.
    pub sequences: (u64, u64),
}

/// The state that results from applying the intact edits at the start of a MANIFEST.
#[derive(Default)]
pub struct Manifest {
    /// The offset at which the last intact edit ends.
    pub length: u64,
    /// The store's tables, by file number.
    pub tables: BTreeMap<u64, TableMetadata>,
    /// The numbers of the folder's tables that no edit has added, not even one that a later edit has undone.
    pub never_listed: BTreeSet<u64>,
    /// The sequence number of the newest write that is in a table.
    pub last_sequence: u64,
    /// The sequence numbers that [ingested](crate::disk::rocks::ingest) tables have taken. No write-ahead log has them.
    pub ingested: BTreeSet<u64>,
    /// For each space (column family), the first write-ahead log whose writes are not yet in tables.
    log_numbers: [Option<u64>; Space::ALL.len()],
    min_log_number: u64,
    has_next_file_number: bool,
}

impl Manifest {
    /// Reads a MANIFEST. Returns `None` if its intact edits do not describe a whole store.
    pub fn read(store: &Path, number: u64, files: &StoreFiles) -> Result<Option<Manifest>> {
        let path = &store.join(manifest_name(number));
        let mut reader = RecordReader::open(path).map_err(io_failure)?;
        let mut manifest =
            Manifest { never_listed: files.tables.keys().copied().collect(), ..Manifest::default() };
        while let Some(Record::Data(edit)) = reader.read().map_err(io_failure)? {
            if manifest.apply(FieldReader(&edit)).is_none() {
                return Err(DiskError::Invalid(format!("{} has an unknown kind of edit", path.display())));
            }
            manifest.length = reader.position();
        }
        // When RocksDB opens, it raises the minimum log number before it lists the last space's new table. A
        // MANIFEST that is cut between those edits would wrongly claim that all spaces are flushed. Opening also
        // records each space's own log number, so we rely on those instead. We trust the minimum only if a later
        // flush has raised it, which shows in a log that is newer than the MANIFEST.
        if manifest.min_log_number <= number {
            manifest.min_log_number = 0;
        }
        let is_whole = manifest.has_next_file_number && manifest.log_numbers.iter().all(Option::is_some);
        Ok(is_whole.then_some(manifest))
    }

    /// Returns the numbers of the write-ahead logs that only some of the spaces have flushed. Every space has
    /// flushed all earlier logs, and none has flushed any later log.
    pub fn partly_flushed_logs(&self) -> Range<u64> {
        let [graph, log, feed] = self.log_numbers.map(|number| number.unwrap_or(0).max(self.min_log_number));
        graph.min(log).min(feed)..graph.max(log).max(feed)
    }

    /// Advances `sequence` past any ingested tables that directly follow it. The next batch in the write-ahead log
    /// must start just after the result.
    pub fn skip_ingested(&self, mut sequence: u64) -> u64 {
        while self.ingested.contains(&(sequence + 1)) {
            sequence += 1;
        }
        sequence
    }

    /// Returns the bytes of edits that delete `tables`, to be written after the intact edits.
    pub fn encode_deletions(&self, tables: &[u64]) -> Vec<u8> {
        // A record's encoding depends on where in a block it begins.
        let start = self.length as usize % BLOCK_BYTES;
        let mut file = vec![0; start];
        for number in tables {
            let TableMetadata { space, level, .. } = self.tables[number];
            records::append(
                &mut file,
                &encode_varints(&[COLUMN_FAMILY, space as u64, DELETED_FILE, level, *number]),
            );
        }
        file.split_off(start)
    }

    /// Returns the bytes of a MANIFEST for a database that consists of one table. Its reads see the writes up to
    /// `last_sequence`.
    pub fn encode_for_one_table(number: u64, size: u64, level: u64, last_sequence: u64) -> Vec<u8> {
        let mut edit =
            encode_varints(&[LOG_NUMBER, 0, NEXT_FILE_NUMBER, number + 1, LAST_SEQUENCE, last_sequence]);
        edit.extend(encode_varints(&[NEW_FILE, level, number, size]));
        for bound in [&[][..], &[0xff; 64]] {
            edit.extend(encode_varints(&[(bound.len() + KEY_TRAILER) as u64]));
            edit.extend(bound.iter().chain(&[0; KEY_TRAILER]));
        }
        edit.extend(encode_varints(&[0, ANY_SEQUENCE, END_OF_NEW_FILE]));
        let mut file = Vec::new();
        records::append(&mut file, &edit);
        file
    }

    /// Applies one edit. Returns `None` if the edit is malformed or has a field that we do not know.
    fn apply(&mut self, mut fields: FieldReader) -> Option<()> {
        // The field that names the column family comes after those that depend on it.
        let mut space = Space::Graph;
        let mut log_number = None;
        let mut added = Vec::new();
        let mut deletes_tables = false;
        while !fields.0.is_empty() {
            match fields.number()? {
                LOG_NUMBER => log_number = Some(fields.number()?),
                NEXT_FILE_NUMBER => {
                    fields.number()?;
                    self.has_next_file_number = true;
                }
                LAST_SEQUENCE => self.last_sequence = self.last_sequence.max(fields.number()?),
                MIN_LOG_NUMBER_TO_KEEP => self.min_log_number = self.min_log_number.max(fields.number()?),
                DELETED_FILE => {
                    let _level = fields.number()?;
                    self.tables.remove(&fields.number()?);
                    deletes_tables = true;
                }
                NEW_FILE => added.push(fields.new_file()?),
                COLUMN_FAMILY => space = *Space::ALL.get(fields.number()? as usize)?,
                PREVIOUS_LOG_NUMBER | MAX_COLUMN_FAMILY => _ = fields.number()?,
                COMPARATOR | COLUMN_FAMILY_ADD => _ = fields.string()?,
                tag if tag & SKIPPABLE != 0 => _ = fields.string()?,
                _ => return None,
            }
        }
        self.log_numbers[space as usize] = self.log_numbers[space as usize].max(log_number);
        // An ingestion adds one table with a single sequence number. A flush would also name a write-ahead log, and a
        // compaction would also delete tables.
        if let [(_, table)] = &added[..]
            && log_number.is_none()
            && !deletes_tables
            && table.sequences.0 == table.sequences.1
        {
            self.ingested.insert(table.sequences.0);
        }
        for (number, table) in added {
            self.never_listed.remove(&number);
            self.tables.insert(number, TableMetadata { space, ..table });
        }
        Some(())
    }
}

/// The part of an edit that has not been decoded yet.
struct FieldReader<'a>(&'a [u8]);

impl<'a> FieldReader<'a> {
    /// Reads a LEB128 varint.
    fn number(&mut self) -> Option<u64> {
        let bytes = self.0.split_off(..=self.0.iter().position(|byte| byte & 0x80 == 0)?)?;
        Some(bytes.iter().rfold(0, |number, byte| number << 7 | u64::from(byte & 0x7f)))
    }

    fn string(&mut self) -> Option<&'a [u8]> {
        let length = self.number()? as usize;
        self.0.split_off(..length)
    }

    fn key(&mut self) -> Option<&'a [u8]> {
        Some(self.string()?.split_last_chunk::<KEY_TRAILER>()?.0)
    }

    fn new_file(&mut self) -> Option<(u64, TableMetadata)> {
        let (level, number, size) = (self.number()?, self.number()?, self.number()?);
        let keys = self.key()?.into()..just_after(self.key()?);
        let sequences = (self.number()?, self.number()?);
        while self.number()? != END_OF_NEW_FILE {
            self.string()?;
        }
        Some((number, TableMetadata { space: Space::Graph, level, size, keys, sequences }))
    }
}

fn encode_varints(numbers: &[u64]) -> Vec<u8> {
    let mut bytes = Vec::new();
    for mut number in numbers.iter().copied() {
        while number >= 0x80 {
            bytes.push(number as u8 | 0x80);
            number >>= 7;
        }
        bytes.push(number as u8);
    }
    bytes
}
