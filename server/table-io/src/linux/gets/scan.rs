//! Visits a short range of rows in order.
//!
//! RocksDB's iterator seeks in one table after another, and waits for a piece of the index and for a block in each. Here the
//! summaries name the first blocks of all tables, which are then read together.

use std::ops::Range;

use super::block::{DELETION, VALUE, split_internal_key};
use super::levels::Levels;
use super::sort_key::SortKey;
use super::super_version::{MemtableRows, SuperVersion};
use super::table_rows::TableRows;
use crate::{Scanned, VisitRow};

/// The rows of one memtable or one table, from the start of the range.
enum Source<'a> {
    Memtable(MemtableRows<'a>),
    Table(TableRows<'a>),
}

impl Source<'_> {
    /// Returns the internal key and the value of the present row, or `None` at the end.
    fn row(&self) -> Option<(&[u8], &[u8])> {
        match self {
            Source::Memtable(rows) => rows.row(),
            Source::Table(rows) => rows.row(),
        }
    }

    fn key(&self) -> Option<&[u8]> {
        Some(split_internal_key(self.row()?.0)?.0)
    }

    fn advance(&mut self) -> Option<()> {
        match self {
            Source::Memtable(rows) => rows.advance(),
            Source::Table(rows) => rows.advance()?,
        }
        Some(())
    }
}

pub struct Scan<'a> {
    /// The newest is first.
    sources: Vec<Source<'a>>,
    snapshot: u64,
    /// The sources have all the rows before this key. It is the range's end, unless some table ends earlier.
    horizon: SortKey,
    end: SortKey,
}

impl<'a> Scan<'a> {
    /// Returns `None` if a range tombstone overlaps the range, or a table cannot be read.
    pub fn begin(
        version: &'a SuperVersion,
        levels: &'a Levels,
        snapshot: u64,
        range: Range<&[u8]>,
    ) -> Option<Scan<'a>> {
        if range.start.len().max(range.end.len()) > SortKey::EXACT_BYTES || range.is_empty() {
            return None;
        }
        let keys = SortKey::new(range.start)..SortKey::new(range.end);
        let memtables = version.memtable_rows(&range, snapshot)?;
        let (mut tables, mut horizon, mut may_load) = (Vec::new(), keys.end, true);
        for table in levels.reaching(keys.start).filter(|table| table.listing.smallest < keys.end) {
            // The rows and tombstones of a table's last key may continue in the next table.
            horizon = horizon.min(table.listing.largest);
            if table.listing.smallest_sequence > snapshot {
                continue;
            }
            let summary = table.summary_or_load(&mut may_load).filter(|it| !it.tombstones.overlap(&keys))?;
            if let Some(index) = &summary.blocks {
                tables.push(TableRows::new(table.file()?, summary.salt, index.blocks(&range)));
            }
        }
        TableRows::seek_all(&mut tables, range.start)?;
        let sources =
            memtables.into_iter().map(Source::Memtable).chain(tables.into_iter().map(Source::Table));
        Some(Scan { sources: sources.collect(), snapshot, horizon, end: keys.end })
    }

    /// Returns `None` where it cannot go on, as after more than `max_skipped` deleted or hidden rows in a row.
    pub fn run(mut self, max_skipped: u64, visit: VisitRow) -> Option<Scanned> {
        let horizon = self.horizon;
        let has_more = |source: &Source| source.key().is_some_and(|key| SortKey::new(key) < horizon);
        self.sources.retain(has_more);
        let (mut decided, mut skipped) = (None::<Vec<u8>>, 0);
        // Of several sources with the least key, this takes the first, and so a key's rows come newest first.
        while let Some(at) = (0..self.sources.len()).min_by_key(|&at| self.sources[at].key()) {
            let (key, value) = self.sources[at].row()?;
            let (key, sequence, kind) = split_internal_key(key)?;
            skipped += 1;
            if sequence <= self.snapshot && decided.as_deref() != Some(key) {
                key.clone_into(decided.get_or_insert_default());
                match kind {
                    VALUE if visit(key, value) => skipped = 0,
                    VALUE => return Some(Scanned::Stopped),
                    DELETION => {}
                    _ => return None,
                }
            }
            if skipped > max_skipped {
                return None;
            }
            self.sources[at].advance()?;
            if !has_more(&self.sources[at]) {
                self.sources.remove(at);
            }
        }
        (horizon == self.end).then_some(Scanned::Ended)
    }
}
