//! Finds how much of the write-ahead log can be replayed without skipping a batch.
//!
//! The log is a chain of files, which is held together in two ways:
//!
//! - Each batch starts at the sequence number after the previous batch, or after the tables that were
//!   [ingested](crate::disk::rocks::ingest) since that batch.
//! - Each file gives the number and the length of the previous file, unless it is the first since RocksDB opened.
//!
//! The chain ends at the first break, and whatever follows the break is not replayed. A file that was open at a crash
//! may end in zeros, which are padding. Padding is not a break, because the next file says how long this file should
//! be.

use std::collections::BTreeMap;
use std::io;
use std::path::Path;

use super::files::{StoreFiles, wal_name};
use super::manifest::Manifest;
use super::records::{BLOCK_BYTES, Record, RecordReader};
use crate::disk::log_tail::LogTail;

/// How far from the end of the log the last synced batch is sought, first and at most. The end may be over 256 KiB of padding.
const TAIL_BYTES: [u64; 2] = [512 << 10, 4 << 20];

/// The unbroken start of the write-ahead log.
#[derive(Default)]
pub struct WalChain {
    /// The number of each file in the chain, and how many of its bytes belong to the chain.
    pub files: Vec<(u64, u64)>,
    /// The sequence number of the last write in the chain.
    pub last_sequence: Option<u64>,
    /// Whether RocksDB can replay the files as they are: the chain includes every byte of every file that is still
    /// needed. The only exception is padding in the last file that ends on a block boundary, which RocksDB skips. It
    /// would take any other padding for damage.
    pub is_whole: bool,
    /// The batches at the chain's end that the files lack, and a [`LogTail`] has.
    pub restored: Vec<Vec<u8>>,
    last_batch: Vec<u8>,
}

impl WalChain {
    /// Reads the files that the MANIFEST still needs, up to the first break. `wals` gives each file's length.
    pub fn follow(store: &Path, wals: &BTreeMap<u64, u64>, manifest: &Manifest) -> io::Result<WalChain> {
        let mut chain = WalChain::default();
        let mut needs_trimming = false;
        for (&number, &file_length) in wals.range(manifest.partly_flushed_logs().start..) {
            let mut reader = RecordReader::open(&store.join(wal_name(number)))?;
            let mut length = 0;
            while reader.read()?.is_some_and(|record| chain.extend(record, manifest)) {
                length = reader.position();
            }
            chain.files.push((number, length));
            if length < file_length {
                if !reader.is_padded_from(length)? {
                    return Ok(chain);
                }
                let is_last_file = wals.keys().next_back() == Some(&number);
                if !is_last_file || !file_length.is_multiple_of(BLOCK_BYTES as u64) {
                    needs_trimming = true;
                }
            }
        }
        Ok(WalChain { is_whole: !needs_trimming && chain.missing_end(manifest).is_none(), ..chain })
    }

    /// Adds the batches that follow the chain's last one in this copy. Sequence numbers could not show that the copy belongs
    /// here, because a rollback uses them again.
    pub fn restore(&mut self, tail: &LogTail, manifest: &Manifest) {
        // Only damage ends a log before a table, whose writes must not be made twice.
        if !self.reaches_tables(manifest) {
            return;
        }
        let Some(last) = tail.batches.iter().position(|batch| *batch == self.last_batch) else { return };
        for batch in &tail.batches[last + 1..] {
            if !self.extend(Record::Data(batch.clone()), manifest) {
                return;
            }
            self.restored.push(batch.clone());
            self.is_whole = false;
        }
    }

    /// Returns the number of the newest log that the MANIFEST knows of, if the chain does not reach that log. RocksDB
    /// needs at least an empty file there: it refuses a store that has no log, and it records how far it has replayed
    /// by the last file that it finds.
    pub fn missing_end(&self, manifest: &Manifest) -> Option<u64> {
        let newest = manifest.partly_flushed_logs().end;
        self.files.last().is_none_or(|(number, _)| *number < newest).then_some(newest)
    }

    /// Returns whether replaying the chain leaves all spaces (column families) at the same batch. The spaces are
    /// flushed separately, so one of them may have tables that are newer than the end of a broken chain.
    pub fn brings_spaces_to_same_batch(&self, manifest: &Manifest) -> bool {
        let needed = manifest.partly_flushed_logs();
        let starts_in_time = self.files.first().is_some_and(|(number, _)| needed.contains(number));
        let ends_in_time = self.reaches_tables(manifest);
        needed.is_empty() || manifest.last_sequence == 0 || (starts_in_time && ends_in_time)
    }

    /// Returns whether no write is missing between the end of the chain and the newest table.
    pub fn reaches_tables(&self, manifest: &Manifest) -> bool {
        manifest.skip_ingested(self.last_sequence.unwrap_or(0)) >= manifest.last_sequence
    }

    /// Adds a record to the chain. Returns false, and changes nothing, if the record does not continue the chain.
    fn extend(&mut self, record: Record, manifest: &Manifest) -> bool {
        match record {
            Record::Predecessor { number, length } => match self.files.last() {
                Some(previous) => *previous == (number, length),
                None => number < manifest.partly_flushed_logs().start,
            },
            Record::Data(batch) => {
                let Some((first, count)) = parse_batch_header(&batch) else { return false };
                let follows = match self.last_sequence {
                    // An empty batch names the next number without taking it, so a table may have taken that later.
                    Some(last) if count == 0 => {
                        (last + 1..=manifest.skip_ingested(last) + 1).contains(&first)
                    }
                    Some(last) => first == manifest.skip_ingested(last) + 1,
                    None => first <= manifest.last_sequence + 1,
                };
                if follows {
                    self.last_sequence = Some((first + count).saturating_sub(1));
                    self.last_batch = batch;
                }
                follows
            }
        }
    }
}

/// Copies an open log, from the batch that ends with the write `synced` to the one that ends with `through`. Returns `None`
/// unless all of those lie near the end of the newest file, with no ingested table between them.
pub fn copy_tail(store: &Path, synced: u64, through: u64) -> io::Result<Option<LogTail>> {
    let Some((number, length)) = StoreFiles::list(store)?.wals.pop_last() else { return Ok(None) };
    for bytes in TAIL_BYTES {
        let mut reader =
            RecordReader::open_near(&store.join(wal_name(number)), length.saturating_sub(bytes))?;
        let (mut batches, mut next) = (Vec::new(), synced + 1);
        while let Some(record) = reader.read()? {
            let Record::Data(batch) = record else { continue };
            let Some((first, count)) = parse_batch_header(&batch) else { break };
            if batches.is_empty() && (count == 0 || first + count != next) {
                continue;
            }
            if !batches.is_empty() && first != next {
                return Ok(None);
            }
            batches.push(batch);
            next = first + count;
            if next > through {
                return Ok(Some(LogTail { through: next - 1, batches }));
            }
        }
    }
    Ok(None)
}

/// Returns the sequence number of a batch's first write, and the number of its writes.
fn parse_batch_header(batch: &[u8]) -> Option<(u64, u64)> {
    let (sequence, rest) = batch.split_first_chunk()?;
    Some((u64::from_le_bytes(*sequence), u32::from_le_bytes(*rest.first_chunk()?).into()))
}
