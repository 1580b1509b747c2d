//! Reads and writes RocksDB's MANIFEST: a log of edits that together say which files make up the store.
//!
//! An edit is a series of fields, each a tag and its values. `db/version_edit.cc` in RocksDB defines them.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::path::Path;

use liana_store::engine::{DiskError, RawKey, Result, Space};

use super::errors::failed;
use super::files::manifest_name;
use super::records::{self, Reader, Record};
use super::unreadable::just_after;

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
/// A tag with this bit has one value, a string, and may be skipped.
const SKIPPABLE: u64 = 1 << 13;
const END_OF_NEW_FILE: u64 = 1;
/// RocksDB appends a sequence number and a type to each key.
const KEY_TRAILER: usize = 8;

#[derive(Clone, Debug)]
pub struct Table {
    pub space: Space,
    level: u64,
    pub size: u64,
    /// Covers its tombstones too.
    pub keys: Range<RawKey>,
    /// The sequence numbers of the table's oldest and newest writes.
    sequences: (u64, u64),
}

/// What the intact edits at the start of a MANIFEST add up to.
#[derive(Default)]
pub struct Manifest {
    edits: Vec<Vec<u8>>,
    /// Where the last intact edit ends.
    pub length: u64,
    /// By file number.
    pub tables: BTreeMap<u64, Table>,
    /// The tables that it lists now, or once did.
    pub ever_listed: BTreeSet<u64>,
    /// The sequence number of the newest write that is in a table.
    pub last_sequence: u64,
    /// The sequence numbers that [ingested](super::ingest) tables have taken. No write-ahead log has them.
    pub ingested: BTreeSet<u64>,
    /// For each space, the first write-ahead log whose writes are not yet in tables.
    log_numbers: [Option<u64>; 2],
    min_log_number: u64,
    has_next_file_number: bool,
}

impl Manifest {
    /// `None` if the intact edits do not describe a whole store.
    pub fn read(store: &Path, number: u64) -> Result<Option<Manifest>> {
        let path = &store.join(manifest_name(number));
        let (mut reader, mut manifest) = (Reader::open(path).map_err(failed)?, Manifest::default());
        while let Some(Record::Data(edit)) = reader.read().map_err(failed)? {
            if manifest.apply(Fields(&edit)).is_none() {
                return Err(DiskError::Invalid(format!("{} has an unknown kind of edit", path.display())));
            }
            manifest.edits.push(edit);
            manifest.length = reader.position();
        }
        // A start raises the minimum before it lists the second space's table, so a MANIFEST that is cut there would
        // claim that both spaces are flushed. A start also gives each space its own number, and those are used
        // instead. Only a later flush, whose log is newer than the MANIFEST, may speak for an idle space too.
        if manifest.min_log_number <= number {
            manifest.min_log_number = 0;
        }
        let is_whole = manifest.has_next_file_number && manifest.log_numbers.iter().all(Option::is_some);
        Ok(is_whole.then_some(manifest))
    }

    /// The write-ahead logs before this range are in tables for both spaces, and those in it for one space only.
    pub fn partly_flushed_logs(&self) -> Range<u64> {
        let [graph, log] = self.log_numbers.map(|number| number.unwrap_or(0).max(self.min_log_number));
        graph.min(log)..graph.max(log)
    }

    /// The last sequence number before the batch that follows this one. Only ingested tables can lie between them.
    pub fn skip_ingested(&self, mut sequence: u64) -> u64 {
        while self.ingested.contains(&(sequence + 1)) {
            sequence += 1;
        }
        sequence
    }

    /// The contents of a MANIFEST that has this one's intact edits, and then removes some tables.
    pub fn without(&self, tables: &[u64]) -> Vec<u8> {
        let mut file = Vec::new();
        self.edits.iter().for_each(|edit| records::append(&mut file, edit));
        for number in tables {
            let Table { space, level, .. } = self.tables[number];
            records::append(&mut file, &encode(&[COLUMN_FAMILY, space as u64, DELETED_FILE, level, *number]));
        }
        file
    }

    /// The contents of a MANIFEST for a database that consists of one table.
    pub fn of_one_table(number: u64, size: u64, level: u64) -> Vec<u8> {
        const ANY_SEQUENCE: u64 = 1 << 55;
        let mut edit = encode(&[LOG_NUMBER, 0, NEXT_FILE_NUMBER, number + 1, LAST_SEQUENCE, ANY_SEQUENCE]);
        edit.extend(encode(&[NEW_FILE, level, number, size]));
        for bound in [&[][..], &[0xff; 64]] {
            edit.extend(encode(&[(bound.len() + KEY_TRAILER) as u64]));
            edit.extend(bound.iter().chain(&[0; KEY_TRAILER]));
        }
        edit.extend(encode(&[0, ANY_SEQUENCE, END_OF_NEW_FILE]));
        let mut file = Vec::new();
        records::append(&mut file, &edit);
        file
    }

    fn apply(&mut self, mut fields: Fields) -> Option<()> {
        // The field that names the column family comes after those that depend on it.
        let (mut space, mut log_number, mut added) = (Space::Graph, None, Vec::new());
        let mut deletes = false;
        while !fields.0.is_empty() {
            match fields.number()? {
                LOG_NUMBER => log_number = Some(fields.number()?),
                NEXT_FILE_NUMBER => self.has_next_file_number = fields.number().map(|_| true)?,
                LAST_SEQUENCE => self.last_sequence = self.last_sequence.max(fields.number()?),
                MIN_LOG_NUMBER_TO_KEEP => self.min_log_number = self.min_log_number.max(fields.number()?),
                DELETED_FILE => {
                    self.tables.remove(&fields.number().and_then(|_level| fields.number())?);
                    deletes = true;
                }
                NEW_FILE => added.push(fields.new_file()?),
                COLUMN_FAMILY => space = *[Space::Graph, Space::Log].get(fields.number()? as usize)?,
                PREVIOUS_LOG_NUMBER | MAX_COLUMN_FAMILY => _ = fields.number()?,
                COMPARATOR | COLUMN_FAMILY_ADD => _ = fields.string()?,
                tag if tag & SKIPPABLE != 0 => _ = fields.string()?,
                _ => return None,
            }
        }
        self.log_numbers[space as usize] = self.log_numbers[space as usize].max(log_number);
        // A flush names a write-ahead log, and a compaction deletes tables.
        if let ([(_, table)], None, false) = (&added[..], log_number, deletes)
            && table.sequences.0 == table.sequences.1
        {
            self.ingested.insert(table.sequences.0);
        }
        for (number, table) in added {
            self.ever_listed.insert(number);
            self.tables.insert(number, Table { space, ..table });
        }
        Some(())
    }
}

/// The part of an edit that is not yet decoded.
struct Fields<'a>(&'a [u8]);

impl<'a> Fields<'a> {
    /// A LEB128 varint.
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

    fn new_file(&mut self) -> Option<(u64, Table)> {
        let (level, number, size) = (self.number()?, self.number()?, self.number()?);
        let keys = self.key()?.into()..just_after(self.key()?);
        let sequences = (self.number()?, self.number()?);
        while self.number()? != END_OF_NEW_FILE {
            self.string()?;
        }
        Some((number, Table { space: Space::Graph, level, size, keys, sequences }))
    }
}

fn encode(numbers: &[u64]) -> Vec<u8> {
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
