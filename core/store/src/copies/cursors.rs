//! Reads what a store's copies have had from other shards, to answer an [inquiry](liana_consensus::recovery::inquiry).

use std::collections::BTreeSet;
use std::ops::Range;

use liana_engine::{CopyPrefix, DiskError, Result, Space};
use liana_log as log;
use liana_model::ShardId;
use liana_model::command::Command;
use liana_state::read::Reader;
use liana_state::{EntryPayload, OutboxCursor};

/// A seek costs about as much as stepping over this many rows.
const ROWS_PER_SEEK: usize = 16;

/// A copy that may have outbox cursors.
pub struct CursorHolder {
    pub(crate) prefix: CopyPrefix,
    /// After a power cut, the last deliveries may be only in these entries of the log.
    pub(crate) unapplied: Range<u64>,
    /// No delivery will move the cursors of such a copy.
    pub is_quarantined: bool,
}

impl CursorHolder {
    /// The copy's shard.
    pub fn shard(&self) -> ShardId {
        self.prefix.shard
    }

    /// Visits the copy's cursors for these sources, and the positions in their unapplied deliveries. What is damaged is
    /// left out, since it has not survived to show anything.
    pub fn cursors(
        &self,
        reader: &Reader,
        sources: &BTreeSet<ShardId>,
        visit: &mut dyn FnMut(ShardId, OutboxCursor),
    ) -> Result<()> {
        self.cursor_rows(reader, sources, &mut |source, row| {
            if let Ok(cursor) = OutboxCursor::decode(Some(row)) {
                visit(source, cursor);
            }
        })?;
        fail::fail_point!("unapplied-delivery-not-evidence", |_| Ok(()));
        if self.unapplied.is_empty() {
            return Ok(());
        }
        let read = log::read_entries(&*reader.view, self.prefix, self.unapplied.clone(), |entry| {
            let payload = EntryPayload::decode(&entry.data).ok().flatten();
            for command in payload.into_iter().flat_map(|payload| payload.commands) {
                if let Command::Delivery { from, lineage, .. } = command
                    && sources.contains(&from)
                {
                    visit(from, OutboxCursor { source: Some(lineage.position), ..OutboxCursor::default() });
                }
            }
            true
        });
        unless_damaged(read).map(drop)
    }

    /// A copy may have a row for each of thousands of shards, and a leader asks for a few of them or for nearly all. So this
    /// steps through the rows while it finds wanted ones, and seeks when it does not.
    fn cursor_rows(
        &self,
        reader: &Reader,
        sources: &BTreeSet<ShardId>,
        visit: &mut dyn FnMut(ShardId, &[u8]),
    ) -> Result<()> {
        let Some(&last) = sources.last() else { return Ok(()) };
        let end = self.prefix.outbox_cursor(last + 1);
        let wanted_after = |source: ShardId| sources.range(source + 1..).next().copied();
        let mut next = sources.first().copied();
        while let Some(first) = next.take() {
            let start = self.prefix.outbox_cursor(first);
            let mut unwanted = 0;
            let scan = reader.view.scan(Space::Graph, &start[..]..&end[..], &mut |key, row| {
                let source = ShardId::from_be_bytes(key.last_chunk().copied().unwrap_or_default());
                unwanted += 1;
                if sources.contains(&source) {
                    unwanted = 0;
                    visit(source, row);
                } else if unwanted == ROWS_PER_SEEK {
                    next = wanted_after(source);
                }
                unwanted < ROWS_PER_SEEK
            });
            if unless_damaged(scan)?.is_none() {
                if let Some(row) = unless_damaged(reader.view.get(Space::Graph, &start))?.flatten() {
                    visit(first, &row);
                }
                next = wanted_after(first);
            }
        }
        Ok(())
    }
}

fn unless_damaged<T>(result: Result<T>) -> Result<Option<T>> {
    match result {
        Err(DiskError::Damaged(_)) => Ok(None),
        result => result.map(Some),
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use super::*;
    use crate::copies::Inventory;
    use liana_engine::{MemoryEngine, WriteBatch};

    #[test]
    fn each_wanted_row_is_visited_once_however_far_apart_they_lie() {
        let prefix = Inventory::empty(7).live();
        let mut batch = WriteBatch::new(Arc::new(MemoryEngine::default()));
        let stored = BTreeSet::from_iter((0..4096).filter(|source| source % 3 != 0));
        stored.iter().for_each(|&source| batch.put(Space::Graph, prefix.outbox_cursor(source), vec![0; 3]));
        batch.write().unwrap();
        let reader = Reader::new(batch.engine().snapshot());
        let copy = CursorHolder { prefix, unapplied: 0..0, is_quarantined: false };
        for gap in (1..60).chain([4095, 5000]) {
            let wanted = BTreeSet::from_iter((0..4096).step_by(gap));
            let mut visited = Vec::new();
            copy.cursor_rows(&reader, &wanted, &mut |source, _| visited.push(source)).unwrap();
            assert_eq!(visited, Vec::from_iter(&wanted & &stored));
        }
    }
}
