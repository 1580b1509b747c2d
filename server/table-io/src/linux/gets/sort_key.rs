//! Keys in a form that is compared without following a pointer.

/// A key's first bytes as big-endian words, and its length. Two of these sort as their keys do, provided that one of the
/// keys has at most [`SortKey::EXACT_BYTES`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct SortKey(u64, u64, u64, u64, usize);

impl SortKey {
    pub const EXACT_BYTES: usize = 32;

    pub fn new(key: &[u8]) -> SortKey {
        let mut words = [[0; 8]; 4];
        let length = key.len().min(Self::EXACT_BYTES);
        words.as_flattened_mut()[..length].copy_from_slice(&key[..length]);
        let [a, b, c, d] = words.map(u64::from_be_bytes);
        SortKey(a, b, c, d, key.len().min(Self::EXACT_BYTES + 1))
    }
}
