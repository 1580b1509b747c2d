//! A hash index from each key of a table to its newest row, with a checksum of that row. It is built by reading the table.

use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::block::{Block, Extent, Unpacker, split_internal_key};
use super::super_version::filter_hash;
use crate::linux::table::Table;

/// The length of a row that cannot be read by itself: a deletion, a large row, or a row of a compressed block.
pub const IN_BLOCK: u16 = u16::MAX;

#[derive(Clone, Copy, Default)]
pub struct Slot {
    /// Zero marks an empty slot.
    fingerprint: u16,
    pub length: u16,
    pub offset: u32,
    /// Covers the value and the key's hash.
    pub checksum: u32,
}

pub struct RowIndex {
    slots: Vec<Slot>,
    pub largest_sequence: u64,
}

pub fn checksum(value: &[u8], hash: u64) -> u32 {
    xxh3_64_with_seed(value, hash) as u32
}

fn fingerprint(hash: u64) -> u16 {
    (hash as u16).max(1)
}

impl RowIndex {
    pub fn build(file: &Table, blocks: &[Extent], rows: usize, salt: u32) -> Option<RowIndex> {
        let mut index = RowIndex { slots: vec![Slot::default(); rows + rows / 4 + 1], largest_sequence: 0 };
        let (mut unpacker, mut bytes) = (Unpacker::new(64 << 20), Vec::new());
        for run in blocks.chunks(512) {
            bytes.resize((run.last()?.end() - run[0].offset) as usize, 0);
            file.read_waiting(run[0].offset, &mut bytes).ok()?;
            for block in run {
                let stored = &bytes[(block.offset - run[0].offset) as usize..][..block.length as usize];
                let contents = unpacker.unpack(stored, block.offset, salt)?;
                Block::parse(contents)?.for_each(|key, value| {
                    let (key, sequence, kind) = split_internal_key(key)?;
                    index.largest_sequence = index.largest_sequence.max(sequence);
                    let hash = filter_hash(key);
                    let at = index.position(hash);
                    let is_alone =
                        kind == 1 && contents.as_ptr() == stored.as_ptr() && index.slots[at].fingerprint == 0;
                    index.slots[at] = Slot {
                        fingerprint: fingerprint(hash),
                        length: if is_alone { value.len().try_into().unwrap_or(IN_BLOCK) } else { IN_BLOCK },
                        offset: (block.offset as usize + value.as_ptr().addr() - contents.as_ptr().addr())
                            as u32,
                        checksum: checksum(value, hash),
                    };
                    Some(())
                })?;
            }
        }
        Some(index)
    }

    fn home(&self, hash: u64) -> usize {
        (((hash >> 32) * self.slots.len() as u64) >> 32) as usize
    }

    fn position(&self, hash: u64) -> usize {
        let mut order = (self.home(hash)..self.slots.len()).chain(0..);
        order
            .find(|&at| [0, fingerprint(hash)].contains(&self.slots[at].fingerprint))
            .expect("a slot is empty")
    }

    pub fn first_byte(&self, hash: u64) -> u8 {
        self.slots[self.home(hash)].fingerprint as u8
    }

    pub fn find(&self, hash: u64) -> Option<Slot> {
        Some(self.slots[self.position(hash)]).filter(|slot| slot.fingerprint != 0)
    }

    pub fn bytes(&self) -> usize {
        size_of_val(&self.slots[..])
    }
}
