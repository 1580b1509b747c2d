//! A table's Bloom filter, in RocksDB's own layout, in which all the bits of a key lie in one cache line.

use std::ops::Range;

use super::sort_key::{ByLastKey, HasLastKey, SortKey};

/// RocksDB multiplies the hash by this between one probe and the next.
const GOLDEN_RATIO: u32 = 0x9e37_79b9;

#[derive(Clone, Copy, Default)]
#[repr(align(64))]
pub struct Line([u64; 8]);

pub struct Filter {
    pub partitions: ByLastKey<Partition>,
    lines: Box<[Line]>,
}

pub struct Partition {
    last_key: SortKey,
    lines: Range<u32>,
    probes: u8,
}

impl HasLastKey for Partition {
    fn last_key(&self) -> &SortKey {
        &self.last_key
    }
}

#[derive(Default)]
pub struct FilterBuilder {
    partitions: Vec<Partition>,
    lines: Vec<Line>,
}

impl FilterBuilder {
    /// Adds the filter of the keys up to `last_key`. Returns `None` for any other kind of filter than the usual one.
    pub fn push(&mut self, last_key: SortKey, contents: &[u8]) -> Option<()> {
        let (lines @ [_, ..], &[0xff, 0, probes @ 1..=30, 0, 0]) = contents.as_chunks() else { return None };
        let start = self.lines.len().try_into().ok()?;
        let line =
            |bytes: &[u8; 64]| Line(std::array::from_fn(|at| u64::from_le_bytes(bytes.as_chunks().0[at])));
        self.lines.extend(lines.iter().map(line));
        self.partitions.push(Partition { last_key, lines: start..self.lines.len().try_into().ok()?, probes });
        Some(())
    }

    pub fn is_empty(&self) -> bool {
        self.partitions.is_empty()
    }

    pub fn finish(self) -> Filter {
        Filter { partitions: ByLastKey::new(self.partitions), lines: self.lines.into() }
    }
}

/// The part of a filter that decides about one key.
#[derive(Clone, Copy)]
pub struct Probe<'a> {
    pub line: &'a Line,
    probes: u8,
}

impl Filter {
    /// Finds the line of a key of this partition, without reading it.
    #[inline]
    pub fn probe(&self, partition: &Partition, hash: u64) -> Probe<'_> {
        let line = (u64::from(hash as u32) * partition.lines.len() as u64) >> 32;
        Probe { line: &self.lines[partition.lines.start as usize + line as usize], probes: partition.probes }
    }

    pub fn bytes(&self) -> usize {
        self.partitions.bytes() + size_of_val(&*self.lines)
    }
}

/// The bits that a key has in its line. They are the same in all filters with as many probes, so they are kept from one
/// table to the next.
pub struct KeyBits {
    hash: u32,
    probes: u8,
    bits: Line,
}

impl KeyBits {
    pub fn new(hash: u64) -> KeyBits {
        KeyBits { hash: (hash >> 32) as u32, probes: 0, bits: Line::default() }
    }

    #[inline]
    pub fn may_be_in(&mut self, probe: Probe) -> bool {
        if self.probes != probe.probes {
            (self.probes, self.bits) = (probe.probes, Line::default());
            let mut hash = self.hash;
            for _ in 0..probe.probes {
                self.bits.0[hash as usize >> 29] |= 1 << (hash >> 23 & 63);
                hash = hash.wrapping_mul(GOLDEN_RATIO);
            }
        }
        (0..8).fold(0, |missing, at| missing | self.bits.0[at] & !probe.line.0[at]) == 0
    }
}
