//! A table's Bloom filter, in RocksDB's own layout, in which all the bits of a key lie in one cache line.

use std::ops::Range;

use super::sort_key::SortKey;

/// RocksDB multiplies the hash by this between one probe and the next.
const GOLDEN_RATIO: u32 = 0x9e37_79b9;

#[derive(Clone, Copy)]
#[repr(align(64))]
struct Line([u8; 64]);

#[derive(Default)]
pub struct Filter {
    partitions: Vec<Partition>,
    lines: Vec<Line>,
}

struct Partition {
    last_key: SortKey,
    lines: Range<usize>,
    probes: u8,
}

/// The part of a filter that decides about one key.
#[derive(Clone, Copy)]
pub struct Probe<'a> {
    pub line: &'a [u8; 64],
    hash: u32,
    probes: u8,
}

impl Filter {
    /// Adds the filter of the keys up to `last_key`. Returns `None` for any other kind of filter than the usual one.
    pub fn push(&mut self, last_key: SortKey, contents: &[u8]) -> Option<()> {
        let (lines @ [_, ..], &[0xff, 0, probes @ 1..=30, 0, 0]) = contents.as_chunks() else { return None };
        let start = self.lines.len();
        self.lines.extend(lines.iter().copied().map(Line));
        self.partitions.push(Partition { last_key, lines: start..self.lines.len(), probes });
        Some(())
    }

    pub fn shrink_to_fit(&mut self) {
        self.partitions.shrink_to_fit();
        self.lines.shrink_to_fit();
    }

    pub fn is_empty(&self) -> bool {
        self.partitions.is_empty()
    }

    /// Finds a key's line without reading it. Returns `None` if the key is beyond the table's last row.
    pub fn probe(&self, key: &SortKey, hash: u64) -> Option<Probe<'_>> {
        let partition = self.partitions.get(self.partitions.partition_point(|it| it.last_key < *key))?;
        let line = (u64::from(hash as u32) * partition.lines.len() as u64) >> 32;
        let line = &self.lines[partition.lines.start + line as usize].0;
        Some(Probe { line, hash: (hash >> 32) as u32, probes: partition.probes })
    }

    pub fn bytes(&self) -> usize {
        size_of_val(&self.partitions[..]) + size_of_val(&self.lines[..])
    }
}

impl Probe<'_> {
    pub fn may_match(mut self) -> bool {
        // Leaving the loop early would cost a mispredicted branch, which takes longer than the other probes.
        let mut all = 1;
        for _ in 0..self.probes {
            let bit = self.hash >> 23;
            all &= self.line[bit as usize / 8] >> (bit % 8);
            self.hash = self.hash.wrapping_mul(GOLDEN_RATIO);
        }
        all == 1
    }
}
