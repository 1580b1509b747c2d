//! Keys in a form that is compared without following a pointer.

use super::prefetch::prefetch;

/// A key's first bytes as big-endian words, and its length. Two of these sort as their keys do, provided that one of the
/// keys has at most [`SortKey::EXACT_BYTES`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct SortKey(u128, u128, usize);

impl SortKey {
    pub const EXACT_BYTES: usize = 32;

    pub fn new(key: &[u8]) -> SortKey {
        let mut words = [[0; 16]; 2];
        let length = key.len().min(Self::EXACT_BYTES);
        words.as_flattened_mut()[..length].copy_from_slice(&key[..length]);
        let [high, low] = words.map(u128::from_be_bytes);
        SortKey(high, low, key.len().min(Self::EXACT_BYTES + 1))
    }
}

/// A map from each item's last key to the item, which never changes.
///
/// The keys' first words nearly always decide a search. They are kept together, so that the search reads few cache lines,
/// and has no branch to mispredict.
pub struct ByLastKey<T> {
    first_words: Box<[u128]>,
    items: Box<[T]>,
}

/// Something that covers the keys up to one of them.
pub trait HasLastKey {
    fn last_key(&self) -> &SortKey;
}

impl<T: HasLastKey> ByLastKey<T> {
    /// The items must be in order.
    pub fn new(items: Vec<T>) -> ByLastKey<T> {
        ByLastKey { first_words: items.iter().map(|item| item.last_key().0).collect(), items: items.into() }
    }

    /// Returns the items whose last keys are at least `key`. It seldom reads any of them.
    #[inline]
    pub fn from(&self, key: &SortKey) -> &[T] {
        let at = self.first_words.partition_point(|word| *word < key.0);
        let items = &self.items[at..];
        if self.first_words.get(at) != Some(&key.0) {
            return items;
        }
        &items[items.partition_point(|item| item.last_key() < key)..]
    }

    pub fn prefetch(&self) {
        prefetch(&*self.first_words);
    }

    pub fn items(&self) -> &[T] {
        &self.items
    }

    pub fn bytes(&self) -> usize {
        size_of_val(&*self.first_words) + size_of_val(&*self.items)
    }
}
