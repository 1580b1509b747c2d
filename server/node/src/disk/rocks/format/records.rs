//! The file format that RocksDB's write-ahead log and its MANIFEST share.
//!
//! A file is a series of 32 KiB blocks. A record is split into fragments so that no fragment crosses the end of a
//! block:
//!
//! ```text
//! | CRC-32C: 4 bytes | payload length: 2 bytes | type: 1 byte | payload |
//! ```
//!
//! RocksDB's own reader cannot say where the intact part of a file ends, silently skips a block of zeros, and loops
//! forever on some garbage. So we read the format ourselves, and give RocksDB only what we have found intact.

use std::fs::File;
use std::io::{self, Read, Seek, SeekFrom};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use crate::disk::bad_sectors;

pub const BLOCK_BYTES: usize = 32 << 10;
const HEADER_BYTES: usize = 7;

// The types of fragment: a whole record, or the first, a middle or the last part of a record.
const FULL: u8 = 1;
const FIRST: u8 = 2;
const MIDDLE: u8 = 3;
const LAST: u8 = 4;
const PREDECESSOR: u8 = 130;

pub enum Record {
    /// A write batch in a write-ahead log, or an edit in a MANIFEST.
    Data(Vec<u8>),
    /// The first record of a write-ahead log, which gives the number and the length of the previous log.
    Predecessor { number: u64, length: u64 },
}

/// Reads records up to the end of the file, or up to the first byte that is not part of an intact record.
pub struct RecordReader {
    path: PathBuf,
    file: File,
    block: Vec<u8>,
    block_start: u64,
    offset_in_block: usize,
    /// Whether a failed read is [retried](bad_sectors), and may end the intact part. Otherwise it is an error.
    expects_bad_sectors: bool,
}

impl RecordReader {
    pub fn open(path: &Path) -> io::Result<RecordReader> {
        RecordReader::open_block(path, 0, true)
    }

    /// Reads a file that is in use, from the first record that begins in the block of `offset` or after it.
    pub fn open_near(path: &Path, offset: u64) -> io::Result<RecordReader> {
        let mut reader = RecordReader::open_block(path, offset - offset % BLOCK_BYTES as u64, false)?;
        while let Some((MIDDLE, _)) = parse_fragment(&reader.block) {
            reader.read_block()?;
        }
        if let Some((LAST, payload)) = parse_fragment(&reader.block) {
            reader.offset_in_block = HEADER_BYTES + payload.len();
        }
        Ok(reader)
    }

    fn open_block(path: &Path, block_start: u64, expects_bad_sectors: bool) -> io::Result<RecordReader> {
        let mut reader = RecordReader {
            path: path.into(),
            file: File::open(path)?,
            block: Vec::new(),
            block_start,
            offset_in_block: 0,
            expects_bad_sectors,
        };
        reader.read_block()?;
        Ok(reader)
    }

    /// Returns the offset in the file. After [`Self::read`] has returned a record, this is where that record ends.
    pub fn position(&self) -> u64 {
        self.block_start + self.offset_in_block as u64
    }

    /// Returns the next record, or `None` at the end of the file's intact part.
    pub fn read(&mut self) -> io::Result<Option<Record>> {
        let mut record = Vec::new();
        let mut is_in_record = false;
        loop {
            if self.offset_in_block + HEADER_BYTES > BLOCK_BYTES {
                self.read_block()?;
            }
            let Some((kind, payload)) = parse_fragment(&self.block[self.offset_in_block..]) else {
                return Ok(None);
            };
            self.offset_in_block += HEADER_BYTES + payload.len();
            record.extend_from_slice(payload);
            match (kind, is_in_record) {
                (FULL, false) | (LAST, true) => return Ok(Some(Record::Data(record))),
                (FIRST, false) | (MIDDLE, true) => is_in_record = true,
                (PREDECESSOR, false) => return Ok(parse_predecessor(&record)),
                _ => return Ok(None),
            }
        }
    }

    /// Returns whether the file has only zeros from `position` on. An open write-ahead log is padded with zeros to
    /// make its syncs faster.
    pub fn is_padded_from(&self, mut position: u64) -> io::Result<bool> {
        let mut bytes = vec![0; BLOCK_BYTES];
        loop {
            match bad_sectors::retry(&self.path, || self.file.read_at(&mut bytes, position))? {
                Some(0) => return Ok(true),
                Some(count) if bytes[..count].iter().all(|&byte| byte == 0) => position += count as u64,
                _ => return Ok(false),
            }
        }
    }

    /// Reads to the end. Returns true if the intact records are followed by nothing, by padding, or by a record that
    /// is cut short, as a full disk leaves it.
    pub fn finds_no_garbage(mut self) -> io::Result<bool> {
        while self.read()?.is_some() {}
        if self.is_padded_from(self.position())? {
            return Ok(true);
        }
        Ok(match self.block[self.offset_in_block..].split_first_chunk::<HEADER_BYTES>() {
            Some((&[.., low, high, FULL..=LAST | PREDECESSOR], rest)) => {
                self.block.len() < BLOCK_BYTES && rest.len() < u16::from_le_bytes([low, high]).into()
            }
            header => header.is_none(),
        })
    }

    /// Reads the next block. A bad sector makes the block short, so that the intact part of the file ends there.
    fn read_block(&mut self) -> io::Result<()> {
        self.block_start += self.block.len() as u64;
        self.offset_in_block = 0;
        self.block.clear();
        let mut read_rest = || {
            self.file.seek(SeekFrom::Start(self.block_start + self.block.len() as u64))?;
            (&self.file).take((BLOCK_BYTES - self.block.len()) as u64).read_to_end(&mut self.block)
        };
        if !self.expects_bad_sectors {
            return read_rest().map(drop);
        }
        bad_sectors::retry_rows(&self.path, read_rest).map(drop)
    }
}

/// Returns the type and the payload of the fragment at the start of `bytes`, if its checksum is right.
fn parse_fragment(bytes: &[u8]) -> Option<(u8, &[u8])> {
    let (&[a, b, c, d, low, high, kind], rest) = bytes.split_first_chunk::<HEADER_BYTES>()?;
    let payload = rest.get(..u16::from_le_bytes([low, high]).into())?;
    (checksum(kind, payload) == u32::from_le_bytes([a, b, c, d])).then_some((kind, payload))
}

fn parse_predecessor(payload: &[u8]) -> Option<Record> {
    let (number, rest) = payload.split_first_chunk()?;
    let length = rest.first_chunk()?;
    Some(Record::Predecessor { number: u64::from_le_bytes(*number), length: u64::from_le_bytes(*length) })
}

/// RocksDB's "masked" CRC-32C.
fn checksum(kind: u8, payload: &[u8]) -> u32 {
    crc32c::crc32c_append(crc32c::crc32c(&[kind]), payload).rotate_right(15).wrapping_add(0xa282_ead8)
}

/// Appends a record to the contents of a file.
pub fn append(file: &mut Vec<u8>, mut record: &[u8]) {
    let mut is_first = true;
    while is_first || !record.is_empty() {
        if file.len() % BLOCK_BYTES + HEADER_BYTES > BLOCK_BYTES {
            file.resize(file.len().next_multiple_of(BLOCK_BYTES), 0);
        }
        let payload;
        (payload, record) =
            record.split_at(record.len().min(BLOCK_BYTES - file.len() % BLOCK_BYTES - HEADER_BYTES));
        let kind = match (is_first, record.is_empty()) {
            (true, true) => FULL,
            (true, false) => FIRST,
            (false, false) => MIDDLE,
            (false, true) => LAST,
        };
        file.extend(checksum(kind, payload).to_le_bytes());
        file.extend((payload.len() as u16).to_le_bytes());
        file.push(kind);
        file.extend(payload);
        is_first = false;
    }
}
