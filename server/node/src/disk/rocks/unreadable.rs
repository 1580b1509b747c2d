//! The ranges of keys whose rows were lost with a part of a table.
//!
//! Older versions of those rows may survive in other tables, so the ranges must refuse reads until they are
//! cleared. The list is a row of the store, which lets it change in the same batch that clears a range.

use std::ops::Range;

use liana_store::engine::{DiskError, RawKey, Result, Space};

/// Where the list is saved. The key sorts after every range that the store uses.
pub const ROW: (Space, &[u8]) = (Space::Log, &[0xff; 33]);

/// The ranges are sorted, and do not overlap.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Unreadable(Vec<(Space, Range<RawKey>)>);

/// The least key that is greater than this one.
pub fn just_after(key: &[u8]) -> RawKey {
    key.iter().copied().chain([0]).collect()
}

impl Unreadable {
    pub fn ranges(&self) -> &[(Space, Range<RawKey>)] {
        &self.0
    }

    /// The first unreadable key at or after this one.
    pub fn first_from<'a>(&'a self, space: Space, key: &'a [u8]) -> Option<&'a [u8]> {
        let passed = self.0.partition_point(|(its, range)| (*its, &range.end[..]) <= (space, key));
        self.0.get(passed).filter(|(its, _)| *its == space).map(|(_, range)| key.max(&range.start))
    }

    pub fn check(&self, space: Space, key: &[u8]) -> Result<()> {
        match self.first_from(space, key) {
            Some(first) if first == key => Err(refusal(space, key)),
            _ => Ok(()),
        }
    }

    pub fn add(&mut self, space: Space, range: Range<RawKey>) {
        self.remove(space, &range);
        if !range.is_empty() {
            let before = self.0.partition_point(|(its, other)| (*its, &other.start) < (space, &range.start));
            self.0.insert(before, (space, range));
        }
    }

    pub fn remove(&mut self, space: Space, removed: &Range<RawKey>) {
        for (its, range) in std::mem::take(&mut self.0) {
            if its != space || removed.is_empty() || range.end <= removed.start || removed.end <= range.start
            {
                self.0.push((its, range));
                continue;
            }
            let rest = [range.start..removed.start.clone(), removed.end.clone()..range.end];
            self.0.extend(rest.into_iter().filter(|part| !part.is_empty()).map(|part| (space, part)));
        }
    }

    /// What remains unreadable after these ranges are cleared, or `None` if that changes nothing.
    pub fn after_clearing(&self, cleared: &[(Space, Range<RawKey>)]) -> Option<Unreadable> {
        if self.0.is_empty() || cleared.is_empty() {
            return None;
        }
        let mut remaining = self.clone();
        cleared.iter().for_each(|(space, range)| remaining.remove(*space, range));
        (remaining != *self).then_some(remaining)
    }

    /// For each range: the space, and then both keys, each after a byte that gives its length.
    pub fn encode(&self) -> Vec<u8> {
        let mut bytes = Vec::new();
        for (space, range) in &self.0 {
            bytes.push(*space as u8);
            for key in [&range.start, &range.end] {
                bytes.push(key.len().try_into().expect("keys are short"));
                bytes.extend(key);
            }
        }
        bytes
    }

    pub fn decode(mut bytes: &[u8]) -> Option<Unreadable> {
        let mut list = Unreadable::default();
        while let Some(&space) = bytes.split_off_first() {
            let mut key = || {
                let length = usize::from(*bytes.split_off_first()?);
                bytes.split_off(..length).map(RawKey::from)
            };
            list.0.push((*[Space::Graph, Space::Log].get(usize::from(space))?, key()?..key()?));
        }
        Some(list)
    }
}

pub fn refusal(space: Space, key: &[u8]) -> DiskError {
    DiskError::Damaged(format!("the {space:?} row {} lies in an unreadable range", hex(key)))
}

pub fn hex(key: &[u8]) -> String {
    key.iter().map(|byte| format!("{byte:02x}")).collect()
}
