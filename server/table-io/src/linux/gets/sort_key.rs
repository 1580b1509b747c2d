//! Keys in a form that is compared without following a pointer.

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
