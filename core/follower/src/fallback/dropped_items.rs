//! Bloom filters of the items that a table of [seen versions](super::seen_versions) has dropped for lack of room.

use liana_model::{Key, mix64};

/// A filter takes 256 KiB, which is 32 bits for each item. It then mistakes one other item in three million for a dropped one.
const WORDS: usize = 32_768;
const ITEMS_PER_FILTER: usize = 65_536;
const HASHES: usize = 16;
/// Further items are spread over these filters, which mistake one item in a hundred once two million have been dropped.
const MAX_FILTERS: usize = 16;

/// An object that was seen absent is kept apart, because finding it absent again never counts as going back.
#[derive(Default)]
pub struct DroppedItems {
    filters: Vec<Box<[u64]>>,
    count: usize,
}

impl DroppedItems {
    pub fn bytes(&self) -> usize {
        self.filters.len() * WORDS * size_of::<u64>()
    }

    pub fn insert(&mut self, key: Key, is_absent: bool) {
        let filling = self.count / ITEMS_PER_FILTER;
        let number = if filling < MAX_FILTERS { filling } else { self.count % MAX_FILTERS };
        if number == self.filters.len() {
            self.filters.push(vec![0; WORDS].into());
        }
        bits(key, is_absent).for_each(|(word, mask)| self.filters[number][word] |= mask);
        self.count += 1;
    }

    pub fn may_contain(&self, key: Key, is_absent: bool) -> bool {
        self.filters.iter().any(|filter| bits(key, is_absent).all(|(word, mask)| filter[word] & mask != 0))
    }
}

fn bits(key: Key, is_absent: bool) -> impl Iterator<Item = (usize, u64)> {
    // Zero is its own hash, so the object 0 would otherwise have only one bit.
    let first = mix64(mix64(!key.id) ^ (u64::from(key.kind) << 1 | u64::from(is_absent)));
    let hashes = std::iter::successors(Some(first), |&hash| Some(mix64(hash)));
    hashes.take(HASHES).map(|hash| ((hash >> 6) as usize % WORDS, 1 << (hash % 64)))
}
