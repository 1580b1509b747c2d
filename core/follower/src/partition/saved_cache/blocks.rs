//! The framing of a saved cache: `length, checksum, payload` for each block.
//!
//! Each checksum is seeded with the one before it, so a block counts only in its own place in its own file. The blocks may end
//! anywhere, as when the process has run out of time, since any part of a cache is a cache too.

use std::io::{self, Read, Write};

use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::UnusableCache;

/// A damaged length must not take the memory. No block comes near this.
const MAX_BLOCK_BYTES: u64 = 64 << 20;

pub struct BlockWriter<W> {
    out: W,
    checksum: u64,
}

impl<W: Write> BlockWriter<W> {
    pub fn new(out: W) -> BlockWriter<W> {
        BlockWriter { out, checksum: 0 }
    }

    pub fn write(&mut self, payload: &[u8]) -> io::Result<()> {
        self.checksum = xxh3_64_with_seed(payload, self.checksum);
        self.out.write_all([payload.len() as u64, self.checksum].map(u64::to_le_bytes).as_flattened())?;
        self.out.write_all(payload)
    }
}

pub struct BlockReader<R> {
    input: R,
    checksum: u64,
    payload: Vec<u8>,
}

impl<R: Read> BlockReader<R> {
    pub fn new(input: R) -> BlockReader<R> {
        BlockReader { input, checksum: 0, payload: Vec::new() }
    }

    /// Returns `None` where the whole blocks end, or can be read no further.
    pub fn next(&mut self) -> Result<Option<&[u8]>, UnusableCache> {
        let mut head = [[0; 8]; 2];
        if self.input.read_exact(head.as_flattened_mut()).is_err() {
            return Ok(None);
        }
        let [length, checksum] = head.map(u64::from_le_bytes);
        if length > MAX_BLOCK_BYTES {
            return Err(UnusableCache::Damaged);
        }
        self.payload.resize(length as usize, 0);
        if self.input.read_exact(&mut self.payload).is_err() {
            return Ok(None);
        }
        self.checksum = xxh3_64_with_seed(&self.payload, self.checksum);
        if is_intact(self.checksum, checksum) { Ok(Some(&self.payload)) } else { Err(UnusableCache::Damaged) }
    }
}

fn is_intact(found: u64, expected: u64) -> bool {
    fail::fail_point!("saved-cache-unchecked", |_| true);
    found == expected
}
