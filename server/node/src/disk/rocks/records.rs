//! The file format that RocksDB's write-ahead log and its MANIFEST share.
//!
//! A file is a series of 32 KiB blocks. A record is split into fragments so that none crosses a block, and each
//! fragment starts with a checksum, a length and a type. RocksDB's own reader cannot say where the intact part
//! of a file ends, skips a block of zeros without a word, and loops for ever on some garbage. So we read the format
//! ourselves, and RocksDB is given only what we have found intact.

use std::fs::File;
use std::io::{self, Read};
use std::os::unix::fs::FileExt;
use std::path::Path;

use super::errors::is_bad_sector;

pub const BLOCK: usize = 32 << 10;
const HEADER: usize = 7;

const WHOLE: u8 = 1;
const FIRST: u8 = 2;
const MIDDLE: u8 = 3;
const LAST: u8 = 4;
const PREDECESSOR: u8 = 130;

pub enum Record {
    Data(Vec<u8>),
    /// Starts a write-ahead log, and describes the file before it.
    Predecessor {
        number: u64,
        length: u64,
    },
}

/// Reads records up to the end of the file, or up to the first byte that is not part of an intact record.
pub struct Reader {
    file: File,
    block: Vec<u8>,
    block_start: u64,
    in_block: usize,
}

impl Reader {
    pub fn open(path: &Path) -> io::Result<Reader> {
        let mut reader = Reader { file: File::open(path)?, block: Vec::new(), block_start: 0, in_block: 0 };
        reader.read_block().map(|()| reader)
    }

    /// After `read` has returned a record, this is where that record ends.
    pub fn position(&self) -> u64 {
        self.block_start + self.in_block as u64
    }

    pub fn read(&mut self) -> io::Result<Option<Record>> {
        let (mut record, mut is_begun) = (Vec::new(), false);
        loop {
            if self.in_block + HEADER > BLOCK {
                self.read_block()?;
            }
            let Some((kind, payload)) = fragment(&self.block[self.in_block..]) else { return Ok(None) };
            self.in_block += HEADER + payload.len();
            record.extend_from_slice(payload);
            match (kind, is_begun) {
                (WHOLE, false) | (LAST, true) => return Ok(Some(Record::Data(record))),
                (FIRST, false) | (MIDDLE, true) => is_begun = true,
                (PREDECESSOR, false) => return Ok(predecessor(&record)),
                _ => return Ok(None),
            }
        }
    }

    /// Whether the file has only zeros after that position. A write-ahead log is padded so while it is open, to make
    /// its syncs quicker.
    pub fn is_padded_from(&self, mut position: u64) -> io::Result<bool> {
        let mut bytes = vec![0; BLOCK];
        loop {
            match self.file.read_at(&mut bytes, position) {
                Ok(0) => return Ok(true),
                Ok(count) if bytes[..count].iter().all(|&byte| byte == 0) => position += count as u64,
                Err(error) if !is_bad_sector(&error) => return Err(error),
                _ => return Ok(false),
            }
        }
    }

    /// Reads to the end, and returns whether the file is at worst padded, or cut short as a full disk leaves it.
    pub fn finds_no_garbage(mut self) -> io::Result<bool> {
        while self.read()?.is_some() {}
        if self.is_padded_from(self.position())? {
            return Ok(true);
        }
        Ok(match self.block[self.in_block..].split_first_chunk::<HEADER>() {
            Some((&[.., low, high, WHOLE..=LAST | PREDECESSOR], rest)) => {
                self.block.len() < BLOCK && rest.len() < u16::from_le_bytes([low, high]).into()
            }
            header => header.is_none(),
        })
    }

    fn read_block(&mut self) -> io::Result<()> {
        self.block_start += self.block.len() as u64;
        self.in_block = 0;
        self.block.clear();
        match (&self.file).take(BLOCK as u64).read_to_end(&mut self.block) {
            Err(error) if !is_bad_sector(&error) => Err(error),
            _ => Ok(()),
        }
    }
}

fn fragment(bytes: &[u8]) -> Option<(u8, &[u8])> {
    let (&[a, b, c, d, low, high, kind], rest) = bytes.split_first_chunk::<HEADER>()?;
    let payload = rest.get(..u16::from_le_bytes([low, high]).into())?;
    (checksum(kind, payload) == u32::from_le_bytes([a, b, c, d])).then_some((kind, payload))
}

fn predecessor(payload: &[u8]) -> Option<Record> {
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
        if file.len() % BLOCK + HEADER > BLOCK {
            file.resize(file.len().next_multiple_of(BLOCK), 0);
        }
        let payload;
        (payload, record) = record.split_at(record.len().min(BLOCK - file.len() % BLOCK - HEADER));
        let kind = match (is_first, record.is_empty()) {
            (true, true) => WHOLE,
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
