//! The log's rows: one header, and a row for each entry that holds its term and then its data.

use std::ops::Range;

use bytes::Bytes;
use liana_engine::row_versions::Fields;
use liana_engine::{CopyPrefix, DiskError, Read, Result, Space, WriteBatch, keys};
use liana_model::cluster::LogPosition;
use raft::eraftpb::Entry;
use serde::{Deserialize, Serialize};

use super::spans::SpanIndex;

#[derive(Default, Serialize, Deserialize)]
pub struct Header {
    pub term: u64,
    /// The library's id for the candidate that this replica voted for in `term`, or 0.
    pub vote: u64,
    /// Says where the log starts, and describes its older entries, so that a restart need not read them.
    pub summary: SpanIndex,
    /// The last term in which this replica was the primary. Only format 10 sets this, and it is saved after the other fields, if at all.
    #[serde(skip)]
    pub led_term: Option<u64>,
}

/// Writes an empty log that begins after the entry `base`.
pub fn create(prefix: CopyPrefix, base: LogPosition, batch: &mut WriteBatch) {
    let header =
        Header { term: base.term, vote: raft::INVALID_ID, summary: SpanIndex::after(base), led_term: None };
    write_header(prefix, &header, batch);
}

/// The latest term that a copy has seen, read without opening its log.
pub fn read_term(engine: &dyn Read, prefix: CopyPrefix) -> Result<u64> {
    Ok(read_header(engine, prefix)?.term)
}

/// The entries after the index `applied`, up to the first that is missing.
pub fn read_tail(engine: &dyn Read, prefix: CopyPrefix, applied: u64) -> Result<Vec<Entry>> {
    let mut tail = Vec::new();
    read_entries(engine, prefix, applied + 1..u64::MAX, |entry| {
        let is_next = entry.index == applied + 1 + tail.len() as u64;
        if is_next {
            tail.push(entry);
        }
        is_next
    })?;
    Ok(tail)
}

/// The last entry that the header's summary covers, if it is still there, and all that follow it.
pub fn read_recent(engine: &dyn Read, prefix: CopyPrefix) -> Result<Vec<Entry>> {
    let mut entries = Vec::new();
    read_entries(engine, prefix, read_header(engine, prefix)?.summary.last()..u64::MAX, |entry| {
        entries.push(entry);
        true
    })?;
    Ok(entries)
}

pub fn read_header(engine: &dyn Read, prefix: CopyPrefix) -> Result<Header> {
    let Some(bytes) = engine.get(Space::Log, &prefix.log_header())? else { return Ok(Header::default()) };
    let mut fields = Fields(&bytes);
    let header = fields.take()?;
    Ok(Header { led_term: fields.take_if_any()?, ..header })
}

pub fn write_header(prefix: CopyPrefix, header: &Header, batch: &mut WriteBatch) {
    match header.led_term {
        Some(term) => batch.save(Space::Log, prefix.log_header(), &(header, term)),
        None => batch.save(Space::Log, prefix.log_header(), header),
    }
}

pub fn write_entry(prefix: CopyPrefix, entry: &Entry, batch: &mut WriteBatch) {
    let value = [&entry.term.to_le_bytes()[..], &entry.data].concat();
    batch.put(Space::Log, prefix.log_entry(entry.index), value);
}

/// Visits the entries in order, until `visit` returns false.
pub fn read_entries(
    engine: &dyn Read,
    prefix: CopyPrefix,
    indexes: Range<u64>,
    mut visit: impl FnMut(Entry) -> bool,
) -> Result<()> {
    let range = &prefix.log_entry(indexes.start)[..]..&prefix.log_entry(indexes.end)[..];
    engine.scan(Space::Log, range, &mut |key, value| {
        let (term, data) = value.split_first_chunk().unwrap_or((&[0; 8], &[]));
        visit(Entry {
            index: keys::index_of_entry(key),
            term: u64::from_le_bytes(*term),
            data: Bytes::copy_from_slice(data),
            ..Entry::default()
        })
    })
}

pub fn gap_error(prefix: CopyPrefix) -> DiskError {
    DiskError::Invalid(format!("the log of shard {} has a gap", prefix.shard))
}
