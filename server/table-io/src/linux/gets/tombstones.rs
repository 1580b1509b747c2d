//! The ranges that a table deletes.

use std::ops::Range;

use super::sort_key::{ByLastKey, HasLastKey, SortKey};

/// Bounds on the sequence numbers of the range tombstones that cover a key.
#[derive(Clone, Copy)]
pub struct Cover {
    pub oldest: u64,
    pub newest: u64,
}

/// Ranges that do not overlap, in order.
pub struct Tombstones(ByLastKey<(Range<SortKey>, Cover)>);

/// A range is listed under its end, which it does not cover.
impl HasLastKey for (Range<SortKey>, Cover) {
    fn last_key(&self) -> &SortKey {
        &self.0.end
    }
}

impl Tombstones {
    /// Takes ranges with their sequence numbers, and joins those that overlap.
    pub fn new(mut ranges: Vec<(Range<SortKey>, u64)>) -> Tombstones {
        ranges.sort_unstable_by_key(|(range, _)| range.start);
        let mut joined: Vec<(Range<SortKey>, Cover)> = Vec::new();
        for (range, sequence) in ranges.into_iter().filter(|(range, _)| !range.is_empty()) {
            match joined.last_mut() {
                Some((last, cover)) if range.start < last.end => {
                    last.end = last.end.max(range.end);
                    *cover = Cover { oldest: cover.oldest.min(sequence), newest: cover.newest.max(sequence) };
                }
                _ => joined.push((range, Cover { oldest: sequence, newest: sequence })),
            }
        }
        Tombstones(ByLastKey::new(joined))
    }

    #[inline]
    pub fn cover(&self, key: &SortKey) -> Option<Cover> {
        let (range, cover) = self.first_ending_after(key)?;
        (range.start <= *key).then_some(*cover)
    }

    pub fn overlap(&self, keys: &Range<SortKey>) -> bool {
        self.first_ending_after(&keys.start).is_some_and(|(range, _)| range.start < keys.end)
    }

    #[inline]
    fn first_ending_after(&self, key: &SortKey) -> Option<&(Range<SortKey>, Cover)> {
        self.0.from(key).iter().find(|(range, _)| range.end != *key)
    }

    pub fn bytes(&self) -> usize {
        self.0.bytes()
    }
}
