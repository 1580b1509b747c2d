//! Finds how much of the write-ahead log can be replayed without skipping a batch.
//!
//! The log is a chain of files. Each batch has the sequence number that follows the batch before it, or the tables that
//! were [ingested](super::ingest) after that batch. Each file names its predecessor, unless it was the first after a
//! start. The chain ends at the first break. A file that was open at a crash may end in padding, which is no break: the
//! next file says how long this one should be.

use std::collections::BTreeMap;
use std::io;
use std::path::Path;

use super::files::wal_name;
use super::manifest::Manifest;
use super::records::{BLOCK, Reader, Record};

#[derive(Default)]
pub struct WalChain {
    /// The number of each file in the chain, and how many of its bytes belong to the chain.
    pub files: Vec<(u64, u64)>,
    /// The sequence number of the last write in the chain.
    pub last_sequence: Option<u64>,
    /// Whether the chain takes in every byte of every file that is still needed, but for the last file's padding.
    /// RocksDB skips that if it ends with a block, but would take any other padding for damage.
    pub is_whole: bool,
}

impl WalChain {
    pub fn follow(store: &Path, wals: &BTreeMap<u64, u64>, manifest: &Manifest) -> io::Result<WalChain> {
        let (mut chain, mut needs_trimming) = (WalChain::default(), false);
        for (&number, &file_length) in wals.range(manifest.partly_flushed_logs().start..) {
            let (mut reader, mut length) = (Reader::open(&store.join(wal_name(number)))?, 0);
            while reader.read()?.is_some_and(|record| chain.extend(&record, manifest)) {
                length = reader.position();
            }
            chain.files.push((number, length));
            if length < file_length {
                if !reader.is_padded_from(length)? {
                    return Ok(chain);
                }
                needs_trimming |=
                    wals.keys().next_back() != Some(&number) || !file_length.is_multiple_of(BLOCK as u64);
            }
        }
        Ok(WalChain { is_whole: !needs_trimming && chain.missing_end(manifest).is_none(), ..chain })
    }

    /// The newest file that the MANIFEST knows of, if the chain does not reach it. RocksDB needs at least an empty
    /// file there: it refuses a store with no log, and numbers what it has replayed by the last file it finds.
    pub fn missing_end(&self, manifest: &Manifest) -> Option<u64> {
        let newest = manifest.partly_flushed_logs().end;
        self.files.last().is_none_or(|(number, _)| *number < newest).then_some(newest)
    }

    /// Whether replaying the chain brings both spaces to the same batch. They are flushed separately, so one of
    /// them may have tables that are newer than the end of a broken chain.
    pub fn aligns_spaces(&self, manifest: &Manifest) -> bool {
        let needed = manifest.partly_flushed_logs();
        let starts_in_time = self.files.first().is_some_and(|(number, _)| needed.contains(number));
        let ends_in_time = self.reaches_tables(manifest);
        needed.is_empty() || manifest.last_sequence == 0 || (starts_in_time && ends_in_time)
    }

    /// Whether no write is missing between the end of the chain and the newest table.
    pub fn reaches_tables(&self, manifest: &Manifest) -> bool {
        manifest.skip_ingested(self.last_sequence.unwrap_or(0)) >= manifest.last_sequence
    }

    /// Returns whether the record continues the chain.
    fn extend(&mut self, record: &Record, manifest: &Manifest) -> bool {
        match record {
            Record::Predecessor { number, length } => match self.files.last() {
                Some(previous) => *previous == (*number, *length),
                None => *number < manifest.partly_flushed_logs().start,
            },
            Record::Data(batch) => {
                let Some((first, count)) = header(batch) else { return false };
                let follows = match self.last_sequence {
                    Some(last) => first == manifest.skip_ingested(last) + 1,
                    None => first <= manifest.last_sequence + 1,
                };
                if follows {
                    self.last_sequence = Some((first + count).saturating_sub(1));
                }
                follows
            }
        }
    }
}

/// The sequence number of a batch's first write, and how many writes it has.
fn header(batch: &[u8]) -> Option<(u64, u64)> {
    let (sequence, rest) = batch.split_first_chunk()?;
    Some((u64::from_le_bytes(*sequence), u32::from_le_bytes(*rest.first_chunk()?).into()))
}
