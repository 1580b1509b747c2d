//! A Bloom filter of the items that a table of [seen versions](super::seen_versions) has dropped for lack of room.

use liana_model::{Key, mix64};

/// With 256 KiB, one other item in a hundred is mistaken for a dropped one once 200,000 have been dropped.
const WORDS: usize = 32_768;
const HASHES: usize = 4;

/// An object that was seen absent is kept apart, because finding it absent again never counts as going back.
pub struct DroppedItems(Box<[u64]>);

impl DroppedItems {
    pub const BYTES: usize = WORDS * size_of::<u64>();

    pub fn new() -> DroppedItems {
        DroppedItems(vec![0; WORDS].into())
    }

    pub fn insert(&mut self, key: Key, is_absent: bool) {
        bits(key, is_absent).for_each(|(word, mask)| self.0[word] |= mask);
    }

    pub fn may_contain(&self, key: Key, is_absent: bool) -> bool {
        bits(key, is_absent).all(|(word, mask)| self.0[word] & mask != 0)
    }
}

fn bits(key: Key, is_absent: bool) -> impl Iterator<Item = (usize, u64)> {
    let first = mix64(mix64(key.id) ^ (u64::from(key.kind) << 1 | u64::from(is_absent)));
    let hashes = std::iter::successors(Some(first), |&hash| Some(mix64(hash)));
    hashes.take(HASHES).map(|hash| ((hash >> 6) as usize % WORDS, 1 << (hash % 64)))
}
