//! A blocked Bloom filter of ids: it may report an id that was never inserted, but never misses one that was.
//!
//! Each id sets four bits of one 64-bit word, so a lookup reads memory only once.

use crate::Id;
use crate::graph::hash::mix64;

/// A filter of a fixed size. With two bytes for each id, about one lookup in 200 is a false positive.
#[derive(Clone, Debug)]
pub struct BloomFilter(Vec<u64>);

/// An id, hashed to a word and to four bits in that word.
#[derive(Clone, Copy, Debug)]
pub struct BloomHash {
    word_selector: u32,
    bits: u64,
}

impl BloomHash {
    /// Hashes the id. The result can be used with a filter of any size.
    pub fn of_id(id: Id) -> BloomHash {
        let hash = mix64(id);
        BloomHash { word_selector: (hash >> 32) as u32, bits: bits(hash) }
    }
}

/// Each of the four bits is chosen by six bits of the hash.
fn bits(hash: u64) -> u64 {
    (0..4).fold(0, |bits, part| bits | 1 << (hash >> (6 * part) & 63))
}

impl BloomFilter {
    /// Creates an empty filter of about this size.
    pub fn new(bytes: usize) -> BloomFilter {
        BloomFilter(vec![0; bytes.div_ceil(8).max(1)])
    }

    /// The memory that the filter's bits take.
    pub fn bytes(&self) -> usize {
        8 * self.0.len()
    }

    /// Adds an id. An id cannot be removed.
    #[inline]
    pub fn insert(&mut self, hash: BloomHash) {
        let at = self.word_of(hash);
        self.0[at] |= hash.bits;
    }

    /// Returns false only if the id was never inserted.
    #[inline]
    pub fn may_contain(&self, hash: BloomHash) -> bool {
        self.0[self.word_of(hash)] & hash.bits == hash.bits
    }

    #[inline]
    fn word_of(&self, hash: BloomHash) -> usize {
        ((u64::from(hash.word_selector) * self.0.len() as u64) >> 32) as usize
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn with_two_bytes_for_each_member_it_finds_all_members_and_few_others() {
        let mut filter = BloomFilter::new(20_000);
        (0..10_000).for_each(|id| filter.insert(BloomHash::of_id(id)));
        let found =
            |ids: std::ops::Range<Id>| ids.filter(|&id| filter.may_contain(BloomHash::of_id(id))).count();
        assert_eq!(found(0..10_000), 10_000);
        assert!(found(10_000..20_000) < 100);
    }
}
