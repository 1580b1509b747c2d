//! A Bloom filter: it may claim to have what it was never given, but never denies what it was.
//!
//! Each member sets four bits of one word, so a look-up reads memory once.

use crate::Id;
use crate::cluster::scramble;

#[derive(Clone, Debug)]
pub struct BloomFilter(Vec<u64>);

/// A member, hashed.
#[derive(Clone, Copy, Debug)]
pub struct BloomHash {
    place: u32,
    bits: u64,
}

impl BloomHash {
    pub fn of_id(id: Id) -> BloomHash {
        let hash = scramble(id);
        BloomHash { place: (hash >> 32) as u32, bits: bits(hash) }
    }
}

fn bits(hash: u64) -> u64 {
    (0..4).fold(0, |bits, part| bits | 1 << (hash >> (6 * part) & 63))
}

impl BloomFilter {
    pub fn new(bytes: usize) -> BloomFilter {
        BloomFilter(vec![0; bytes.div_ceil(8).max(1)])
    }

    pub fn bytes(&self) -> usize {
        8 * self.0.len()
    }

    #[inline]
    pub fn insert(&mut self, mark: BloomHash) {
        let at = self.word_of(mark);
        self.0[at] |= mark.bits;
    }

    #[inline]
    pub fn may_contain(&self, mark: BloomHash) -> bool {
        self.0[self.word_of(mark)] & mark.bits == mark.bits
    }

    #[inline]
    fn word_of(&self, mark: BloomHash) -> usize {
        ((u64::from(mark.place) * self.0.len() as u64) >> 32) as usize
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn with_two_bytes_for_each_member_it_has_them_all_and_few_others() {
        let mut filter = BloomFilter::new(20_000);
        (0..10_000).for_each(|id| filter.insert(BloomHash::of_id(id)));
        let found =
            |ids: std::ops::Range<Id>| ids.filter(|&id| filter.may_contain(BloomHash::of_id(id))).count();
        assert_eq!(found(0..10_000), 10_000);
        assert!(found(10_000..20_000) < 100);
    }
}
