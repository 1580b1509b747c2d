//! Keeps a recovery from deciding the end of a copy's log by rows that the copy has lost.
//!
//! The log holds commands and not their outcomes. A lost row looks like one that never existed, so a condition that was
//! refused could now pass, and a link type could get the number of another. Such commands are refused.

use std::ops::Range;

use liana_model::Key;
use liana_model::catalog::Catalog;

use super::StateMachine;
use super::applier::Applier;
use crate::engine::{RawKey, Read, ReadableRows, Result, Space, keys};

impl StateMachine {
    /// The rows that cannot be read, and the catalog if it is older than the counters say. A missing table leaves no
    /// unreadable range, but may uncover an older row.
    pub(super) fn find_lost_rows(&self, rows: &ReadableRows) -> Result<Vec<Range<RawKey>>> {
        let mut lost = rows.skipped_in(Space::Graph, &self.prefix.all());
        let catalog = rows.get(Space::Graph, &self.prefix.item(Key::CATALOG))?.unwrap_or_default();
        if Catalog::decode(&catalog).version < self.applied.catalog_version {
            lost.push(self.prefix.heads_of(&(Key::CATALOG..=Key::CATALOG)));
        }
        Ok(lost)
    }
}

impl Applier<'_> {
    /// Whether the item may have had rows that are gone. That is never so outside a recovery.
    pub fn has_lost_rows_of(&self, item: Key) -> bool {
        self.lost_rows.iter().any(|lost| {
            let mut ranges = vec![self.prefix.heads_of(&(item..=item))];
            if !item.is_object() {
                ranges.extend(self.prefix.link_rows_of(&(item..=item)));
            }
            ranges.iter().any(|range| keys::overlap(lost, range).is_some())
        })
    }
}
