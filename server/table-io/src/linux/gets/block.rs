//! Parses the blocks of RocksDB's tables. Every function returns `None` for bytes that it does not understand.
//!
//! ```text
//! stored block   contents, perhaps compressed | compression: u8 | checksum: u32
//! contents       entry ... | the offset of each restart point: u32 ... | their number: u32
//! entry          bytes shared with the previous key | other bytes | value's length | the other bytes | value
//! ```
//!
//! An entry at a *restart point* shares nothing with its predecessor, so a search can begin there.

use std::cmp::Ordering;

use xxhash_rust::xxh3::xxh3_64;

/// The bytes that follow a block's contents.
const TRAILER_BYTES: u64 = 5;
const UNCOMPRESSED: u8 = 0;
const LZ4: u8 = 4;
/// RocksDB multiplies the byte that names the compression by this, to mix it into the checksum.
const CHECKSUM_PRIME: u32 = 0x6b90_83d9;
pub const DELETION: u8 = 0;
pub const VALUE: u8 = 1;

/// A run of bytes. That of a block includes its trailer.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Extent {
    pub offset: u64,
    pub length: u64,
}

impl Extent {
    /// Parses what RocksDB calls a block handle.
    pub fn take_handle(bytes: &mut &[u8]) -> Option<Extent> {
        Some(Extent { offset: take_varint(bytes)?, length: take_varint(bytes)?.checked_add(TRAILER_BYTES)? })
    }

    /// The block that ends at `end`, and has contents of this size.
    pub fn of_block_before(end: u64, contents: u32) -> Option<Extent> {
        let length = u64::from(contents) + TRAILER_BYTES;
        Some(Extent { offset: end.checked_sub(length)?, length })
    }

    pub fn end(self) -> u64 {
        self.offset.saturating_add(self.length)
    }
}

#[inline]
pub fn take_varint(bytes: &mut &[u8]) -> Option<u64> {
    let (mut number, mut shift) = (0, 0);
    loop {
        let byte = *bytes.split_off_first()?;
        number |= u64::from(byte & 0x7f).checked_shl(shift)?;
        if byte < 0x80 {
            return Some(number);
        }
        shift += 7;
    }
}

#[inline]
fn take_length(bytes: &mut &[u8]) -> Option<usize> {
    take_varint(bytes)?.try_into().ok()
}

/// Verifies and decompresses blocks.
pub struct Unpacker {
    max_bytes: usize,
    buffer: Vec<u8>,
}

impl Unpacker {
    /// It refuses a block that would expand to more than `max_bytes`.
    pub fn new(max_bytes: usize) -> Unpacker {
        Unpacker { max_bytes, buffer: Vec::new() }
    }

    /// Returns the contents of a block. The checksum also covers the table's `salt` and the block's `offset`, so a
    /// whole block from some other place does not pass.
    pub fn unpack<'a>(&'a mut self, stored: &'a [u8], offset: u64, salt: u32) -> Option<&'a [u8]> {
        let (mut contents, &[compression, checksum @ ..]) = stored.split_last_chunk::<5>()?;
        let of_bytes = xxh3_64(contents) as u32 ^ u32::from(compression).wrapping_mul(CHECKSUM_PRIME);
        let of_place = salt ^ (offset as u32).wrapping_add((offset >> 32) as u32);
        if of_bytes.wrapping_add(of_place) != u32::from_le_bytes(checksum) {
            return None;
        }
        match compression {
            UNCOMPRESSED => Some(contents),
            LZ4 => {
                let length = take_length(&mut contents).filter(|&length| length <= self.max_bytes)?;
                self.buffer.resize(length.max(self.buffer.len()), 0);
                decompress(contents, &mut self.buffer[..length])
            }
            _ => None,
        }
    }
}

#[allow(unsafe_code)]
fn decompress<'a>(from: &[u8], to: &'a mut [u8]) -> Option<&'a [u8]> {
    let (from_length, to_length) = (from.len().try_into().ok()?, to.len().try_into().ok()?);
    // SAFETY: the function stays within both lengths, whatever the input.
    let written = unsafe {
        lz4_sys::LZ4_decompress_safe(from.as_ptr().cast(), to.as_mut_ptr().cast(), from_length, to_length)
    };
    (written == to_length).then_some(to)
}

/// Splits the key of a row into the caller's key, the sequence number and the kind of row.
#[inline]
pub fn split_internal_key(key: &[u8]) -> Option<(&[u8], u64, u8)> {
    let (key, suffix) = key.split_last_chunk()?;
    Some((key, u64::from_le_bytes(*suffix) >> 8, suffix[0]))
}

/// What a data block says of a key.
pub enum Row<'a> {
    Value { sequence: u64, value: &'a [u8] },
    Deleted,
    Missing,
}

/// The contents of a block.
pub struct Block<'a> {
    pub entries: &'a [u8],
    restarts: &'a [[u8; 4]],
}

impl<'a> Block<'a> {
    /// Refuses the empty blocks of a patched table, and the optional layouts, whose flags are the count's high bits.
    pub fn parse(contents: &'a [u8]) -> Option<Block<'a>> {
        let (rest, count) = contents.split_last_chunk()?;
        let count = Some(u32::from_le_bytes(*count) as usize).filter(|count| (1..1 << 28).contains(count))?;
        let (entries, restarts) = rest.split_at(rest.len().checked_sub(4 * count)?);
        Some(Block { entries, restarts: restarts.as_chunks().0 })
    }

    /// Visits each key with its value.
    pub fn for_each(&self, mut visit: impl FnMut(&[u8], &'a [u8]) -> Option<()>) -> Option<()> {
        let (mut rest, mut key) = (self.entries, Vec::new());
        while !rest.is_empty() {
            let value = take_entry(&mut rest, &mut key)?;
            visit(&key, value)?;
        }
        Some(())
    }

    /// Visits each key of an index with the block that it leads to. An entry of an index omits the value's length. If
    /// it shares bytes with the previous key, its value is only the difference between the sizes of their blocks.
    pub fn for_each_handle(&self, mut visit: impl FnMut(&[u8], Extent) -> Option<()>) -> Option<()> {
        let (mut rest, mut key, mut block) = (self.entries, Vec::new(), Extent::default());
        while !rest.is_empty() {
            let (shared, unshared) = (take_length(&mut rest)?, take_length(&mut rest)?);
            replace_suffix(&mut key, shared, rest.split_off(..unshared)?)?;
            block = if shared == 0 {
                Extent::take_handle(&mut rest)?
            } else {
                let zigzag = take_varint(&mut rest)?;
                let growth = (zigzag >> 1) as i64 ^ -((zigzag & 1) as i64);
                Extent { offset: block.end(), length: block.length.checked_add_signed(growth)? }
            };
            visit(&key, block)?;
        }
        Some(())
    }

    /// Finds the newest row of `wanted` whose sequence number is at most `snapshot`. `key` is scratch space. Returns
    /// `None` if that row may be in the next block.
    pub fn find(&self, wanted: &[u8], snapshot: u64, key: &mut Vec<u8>) -> Option<Row<'a>> {
        let from = |restart: &[u8; 4]| self.entries.get(u32::from_le_bytes(*restart) as usize..);
        let mut is_before = |restart| {
            take_entry(&mut from(restart)?, key)?;
            Some(split_internal_key(key)?.0 < wanted)
        };
        let (mut low, mut high) = (0, self.restarts.len());
        while high - low > 1 {
            let middle = low.midpoint(high);
            if is_before(&self.restarts[middle])? { low = middle } else { high = middle }
        }
        let mut rest = from(&self.restarts[low])?;
        let mut ends_with_wanted = false;
        while !rest.is_empty() {
            let value = take_entry(&mut rest, key)?;
            let (found, sequence, kind) = split_internal_key(key)?;
            match (found.cmp(wanted), kind) {
                (Ordering::Less, _) => {}
                (Ordering::Equal, _) if sequence > snapshot => ends_with_wanted = true,
                (Ordering::Equal, VALUE) => return Some(Row::Value { sequence, value }),
                (Ordering::Equal, DELETION) => return Some(Row::Deleted),
                (Ordering::Equal, _) => return None,
                (Ordering::Greater, _) => return Some(Row::Missing),
            }
        }
        (!ends_with_wanted).then_some(Row::Missing)
    }
}

/// Turns `key` into the next entry's key, and returns that entry's value.
#[inline]
pub fn take_entry<'a>(rest: &mut &'a [u8], key: &mut Vec<u8>) -> Option<&'a [u8]> {
    let (shared, unshared, value) = (take_length(rest)?, take_length(rest)?, take_length(rest)?);
    replace_suffix(key, shared, rest.split_off(..unshared)?)?;
    rest.split_off(..value)
}

#[inline]
fn replace_suffix(key: &mut Vec<u8>, shared: usize, suffix: &[u8]) -> Option<()> {
    (shared <= key.len()).then(|| {
        key.truncate(shared);
        key.extend_from_slice(suffix);
    })
}
