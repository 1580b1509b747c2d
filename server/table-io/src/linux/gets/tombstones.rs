//! The ranges that a table deletes.

use std::ops::Range;

use super::sort_key::SortKey;

/// Bounds on the sequence numbers of the range tombstones that cover a key.
#[derive(Clone, Copy)]
pub struct Cover {
    pub oldest: u64,
    pub newest: u64,
}

/// Ranges that do not overlap, in order.
pub struct Tombstones(Box<[(Range<SortKey>, Cover)]>);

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
        Tombstones(joined.into())
    }

    pub fn cover(&self, key: &SortKey) -> Option<Cover> {
        let (range, cover) = self.0.get(self.0.partition_point(|(range, _)| range.end <= *key))?;
        (range.start <= *key).then_some(*cover)
    }

    pub fn bytes(&self) -> usize {
        size_of_val(&*self.0)
    }
}
