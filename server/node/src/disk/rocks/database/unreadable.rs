//! The list of key ranges whose rows were lost with a damaged part of a table.
//!
//! Older versions of those rows may survive in other tables, and a read would return them as though they were
//! current. So reads in these ranges fail until the store clears them, which it does when it replaces or deletes the
//! replica, or until an operator's recovery accepts the rows that survive. The list is itself a row of the store, so it changes atomically with the batch that clears a range.

use std::ops::Range;

use liana_store::engine::{DiskError, RawKey, Result, Space};

use crate::disk::rocks::keys::hex;

/// The row in which the list is saved. Its key sorts after every key that the store uses.
pub const ROW: (Space, &[u8]) = (Space::Log, &[0xff; 33]);

/// Key ranges that are sorted, and do not overlap.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct UnreadableRanges(Vec<(Space, Range<RawKey>)>);

impl UnreadableRanges {
    pub fn ranges(&self) -> &[(Space, Range<RawKey>)] {
        &self.0
    }

    /// Returns the first unreadable key at or after `key`.
    pub fn first_from<'a>(&'a self, space: Space, key: &'a [u8]) -> Option<&'a [u8]> {
        let passed =
            self.0.partition_point(|(range_space, range)| (*range_space, &range.end[..]) <= (space, key));
        let (range_space, range) = self.0.get(passed)?;
        if *range_space == space { Some(key.max(&range.start)) } else { None }
    }

    /// Fails if the key is unreadable.
    pub fn check(&self, space: Space, key: &[u8]) -> Result<()> {
        match self.first_from(space, key) {
            Some(first) if first == key => Err(unreadable_error(space, key)),
            _ => Ok(()),
        }
    }

    pub fn add(&mut self, space: Space, range: Range<RawKey>) {
        self.remove(space, &range);
        if !range.is_empty() {
            let before = self
                .0
                .partition_point(|(range_space, other)| (*range_space, &other.start) < (space, &range.start));
            self.0.insert(before, (space, range));
        }
        debug_assert!(
            self.0.is_sorted_by(|(space_a, a), (space_b, b)| (space_a, &a.end) <= (space_b, &b.start)),
            "unreadable ranges are sorted and do not overlap"
        );
    }

    /// Makes a range readable, and splits any listed range that it cuts through.
    pub fn remove(&mut self, space: Space, removed: &Range<RawKey>) {
        for (range_space, range) in std::mem::take(&mut self.0) {
            if range_space != space
                || removed.is_empty()
                || range.end <= removed.start
                || removed.end <= range.start
            {
                self.0.push((range_space, range));
                continue;
            }
            let rest = [range.start..removed.start.clone(), removed.end.clone()..range.end];
            self.0.extend(rest.into_iter().filter(|part| !part.is_empty()).map(|part| (space, part)));
        }
    }

    /// Returns what remains unreadable after these ranges have been cleared, or `None` if nothing changes.
    pub fn after_clearing(&self, cleared: &[(Space, Range<RawKey>)]) -> Option<UnreadableRanges> {
        if self.0.is_empty() || cleared.is_empty() {
            return None;
        }
        let mut remaining = self.clone();
        cleared.iter().for_each(|(space, range)| remaining.remove(*space, range));
        (remaining != *self).then_some(remaining)
    }

    /// Encodes each range as a byte for its space, and then its two keys, each preceded by a byte with its length.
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

    pub fn decode(mut bytes: &[u8]) -> Option<UnreadableRanges> {
        let mut list = UnreadableRanges::default();
        while let Some(&space) = bytes.split_off_first() {
            let mut key = || {
                let length = usize::from(*bytes.split_off_first()?);
                bytes.split_off(..length).map(RawKey::from)
            };
            list.0.push((*Space::ALL.get(usize::from(space))?, key()?..key()?));
        }
        Some(list)
    }
}

pub fn unreadable_error(space: Space, key: &[u8]) -> DiskError {
    DiskError::Damaged(format!("the {space:?} row {} lies in an unreadable range", hex(key)))
}
