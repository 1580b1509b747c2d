//! Sorted runs of records in temporary files, and their merge.
//!
//! A run holds each shard's records in turn, as [chunks](liana_model::load::chunk) behind their lengths. The files have no
//! names, so they go when the process ends, however it does.

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::collections::binary_heap::PeekMut;
use std::fs::File;
use std::io::{BufWriter, Write};
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::Path;

use anyhow::{Context, Result, ensure};
use liana_model::load::chunk::{ChunkWriter, Record, RecordKey};
use xxhash_rust::xxh3::xxh3_64;

use crate::cluster::Shard;

/// A merge holds one piece of each run in memory.
const PIECE_BYTES: usize = 32 << 10;
/// A piece's length and its checksum.
const HEADER_BYTES: usize = 16;

pub struct Run {
    file: File,
    /// Where each shard's records end.
    ends: Vec<u64>,
}

pub struct RunWriter {
    file: BufWriter<File>,
    piece: ChunkWriter,
    written: u64,
    ends: Vec<u64>,
}

impl RunWriter {
    pub fn create(dir: &Path) -> Result<RunWriter> {
        let file = BufWriter::with_capacity(1 << 20, tempfile::tempfile_in(dir)?);
        Ok(RunWriter { file, piece: ChunkWriter::default(), written: 0, ends: Vec::new() })
    }

    /// The records must come in the order of their shards, and then of their keys.
    #[inline]
    pub fn push(&mut self, shard: Shard, record: &Record) -> Result<()> {
        self.end_shards_before(shard)?;
        if self.piece.push(record) >= PIECE_BYTES { self.write_piece() } else { Ok(()) }
    }

    pub fn finish(mut self, shards: Shard) -> Result<Run> {
        self.end_shards_before(shards)?;
        Ok(Run { file: self.file.into_inner()?, ends: self.ends })
    }

    #[inline]
    fn end_shards_before(&mut self, shard: Shard) -> Result<()> {
        while self.ends.len() < shard.into() {
            self.write_piece()?;
            self.ends.push(self.written);
        }
        Ok(())
    }

    fn write_piece(&mut self) -> Result<()> {
        let Some(piece) = self.piece.take() else { return Ok(()) };
        self.file.write_all([piece.len() as u64, xxh3_64(&piece)].map(u64::to_le_bytes).as_flattened())?;
        self.file.write_all(&piece)?;
        self.written += (HEADER_BYTES + piece.len()) as u64;
        Ok(())
    }
}

impl Run {
    pub fn bytes(&self) -> u64 {
        self.ends.last().copied().unwrap_or(0)
    }

    pub fn bytes_of(&self, shard: Shard) -> Range<u64> {
        let shard = usize::from(shard);
        shard.checked_sub(1).map_or(0, |before| self.ends[before])..self.ends[shard]
    }
}

/// Reads one shard's records of one run.
struct RunReader<'r> {
    file: &'r File,
    unread: Range<u64>,
    piece: Vec<u8>,
    /// The present record, whose data ends where the next record begins.
    key: RecordKey,
    time: u64,
    data: Range<usize>,
}

impl RunReader<'_> {
    /// Moves to the next record, and returns its key.
    #[inline]
    fn advance(&mut self) -> Result<Option<RecordKey>> {
        let mut previous = Some(self.key);
        if self.data.end == self.piece.len() {
            if self.unread.is_empty() {
                return Ok(None);
            }
            self.read_piece().context("cannot read the sorted rows back")?;
            previous = None;
        }
        let mut rest = &self.piece[self.data.end..];
        let record = Record::decode(previous, &mut rest).expect("the piece has passed its checksum");
        let end = self.piece.len() - rest.len();
        (self.key, self.time, self.data) = (record.key(), record.time, end - record.data.len()..end);
        Ok(Some(self.key))
    }

    fn read_piece(&mut self) -> Result<()> {
        let mut header = [[0; 8]; 2];
        self.file.read_exact_at(header.as_flattened_mut(), self.unread.start)?;
        let [length, checksum] = header.map(u64::from_le_bytes);
        self.unread.start += HEADER_BYTES as u64;
        ensure!(length <= self.unread.end.saturating_sub(self.unread.start), "a length is damaged");
        self.piece.resize(length as usize, 0);
        self.file.read_exact_at(&mut self.piece, self.unread.start)?;
        ensure!(xxh3_64(&self.piece) == checksum, "they are damaged");
        self.unread.start += length;
        self.data = 0..0;
        Ok(())
    }

    fn record(&self) -> Record<'_> {
        let (id, kind, id2) = self.key;
        Record { id, kind, id2, time: self.time, data: &self.piece[self.data.clone()] }
    }
}

/// Visits the shard's records in order. Of those with the same key, it visits only that of the last run.
pub fn merge(runs: &[Run], shard: Shard, mut visit: impl FnMut(&Record) -> Result<()>) -> Result<()> {
    let (mut readers, mut next) = (Vec::new(), BinaryHeap::new());
    for run in runs.iter().rev() {
        let (file, unread) = (&run.file, run.bytes_of(shard));
        let mut reader = RunReader { file, unread, piece: Vec::new(), key: (0, 0, 0), time: 0, data: 0..0 };
        next.extend(reader.advance()?.map(|key| Reverse((key, readers.len()))));
        readers.push(reader);
    }
    let mut last = None;
    while let Some(mut first) = next.peek_mut() {
        let Reverse((key, index)) = *first;
        if last.replace(key) != Some(key) {
            visit(&readers[index].record())?;
        }
        match readers[index].advance()? {
            Some(key) => *first = Reverse((key, index)),
            None => _ = PeekMut::pop(first),
        }
    }
    Ok(())
}
