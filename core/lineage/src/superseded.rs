//! The histories that a recovery has superseded, which are those that its operator was shown.
//!
//! The list is a row of the new history, so it reaches every replica with the snapshot that rebuilds it.

use std::collections::BTreeSet;

use liana_engine::{CopyPrefix, Read, Result, Space, WriteBatch, decode};
use liana_model::history::HistoryId;

/// Only a [marked](HistoryId::is_marked) history has the row.
pub fn save_superseded(
    prefix: CopyPrefix,
    history: HistoryId,
    seen: &BTreeSet<HistoryId>,
    batch: &mut WriteBatch,
) {
    if history.is_marked() {
        batch.save(Space::Graph, prefix.superseded_histories(), &(history, seen));
    }
}

/// Returns `None` if the copy has no list for that history, as while it is still empty.
pub fn read_superseded(
    engine: &dyn Read,
    prefix: CopyPrefix,
    history: HistoryId,
) -> Result<Option<BTreeSet<HistoryId>>> {
    let Some(row) = engine.get(Space::Graph, &prefix.superseded_histories())? else { return Ok(None) };
    let (of, seen): (HistoryId, _) = decode(&row)?;
    Ok((of == history).then_some(seen))
}
