//! A view of a damaged engine in which the unreadable rows are absent.
//!
//! Hiding damage is exactly what the engine must never do, so only the code that lists and salvages copies for
//! an operator uses this view. That code also reports the ranges that were skipped.

use std::ops::Range;

use bytes::Bytes;

use super::batch::Space;
use super::error::{DiskError, Result};
use super::keys::{self, RawKey, overlap};
use super::traits::{Engine, Read, Visit};

pub struct ReadableRows<'a> {
    engine: &'a dyn Engine,
    /// The unreadable ranges, sorted by space and start.
    skipped: Vec<(Space, Range<RawKey>)>,
}

impl ReadableRows<'_> {
    /// Runs `work` on the readable rows. If `work` meets damage that was not known, it is run again, and skips that
    /// too.
    pub fn with<T>(engine: &dyn Engine, mut work: impl FnMut(&ReadableRows) -> Result<T>) -> Result<T> {
        loop {
            let known = engine.unreadable();
            let mut skipped = known.clone();
            skipped.sort_by(|a, b| (a.0, &a.1.start).cmp(&(b.0, &b.1.start)));
            match work(&ReadableRows { engine, skipped }) {
                Err(DiskError::Damaged(_)) if engine.unreadable() != known => {}
                result => return result,
            }
        }
    }

    /// The unreadable parts of a range, in order.
    pub fn skipped_in(&self, space: Space, range: &Range<RawKey>) -> Vec<Range<RawKey>> {
        let in_space = self.skipped.iter().filter(|(other, _)| *other == space);
        in_space.filter_map(|(_, skipped)| overlap(skipped, range)).collect()
    }

    pub fn is_skipped(&self, space: Space, key: &RawKey) -> bool {
        self.skipped.iter().any(|(other, skipped)| *other == space && skipped.contains(key))
    }

    pub fn has_rows(&self, space: Space, range: &Range<RawKey>) -> Result<bool> {
        let mut found = false;
        self.scan(space, keys::borrow(range), &mut |_, _| {
            found = true;
            false
        })?;
        Ok(found)
    }
}

impl Read for ReadableRows<'_> {
    fn get(&self, space: Space, key: &[u8]) -> Result<Option<Bytes>> {
        if self.is_skipped(space, &RawKey::from_slice(key)) { Ok(None) } else { self.engine.get(space, key) }
    }

    fn scan(&self, space: Space, range: Range<&[u8]>, visit: Visit) -> Result<()> {
        let range = RawKey::from_slice(range.start)..RawKey::from_slice(range.end);
        let mut start = range.start.clone();
        let mut wants_more = true;
        let end_marker = range.end.clone()..range.end.clone();
        for skipped in self.skipped_in(space, &range).into_iter().chain([end_marker]) {
            if wants_more && start < skipped.start {
                self.engine.scan(space, &start[..]..&skipped.start[..], &mut |key, value| {
                    wants_more = visit(key, value);
                    wants_more
                })?;
            }
            start = start.max(skipped.end);
        }
        Ok(())
    }
}
