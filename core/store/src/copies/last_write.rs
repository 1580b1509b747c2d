//! Finds out from its log how far a damaged copy may have come, when the row that says so cannot be read.

use liana_model::cluster::LogPosition;
use liana_model::command::Command;
use liana_model::history::{HistoryId, ShardPosition};

use crate::engine::{CopyPrefix, Engine, ReadableRows, Result, Space};
use crate::raft::log;
use crate::state::EntryPayload;

/// Returns a position that none of the copy's writes comes after, unless the log is damaged too or has no entry. The
/// position has no history. It may never have been committed, so it is no evidence of a loss.
pub fn last_write(engine: &dyn Engine, prefix: CopyPrefix) -> Result<Option<ShardPosition>> {
    ReadableRows::with(engine, |rows| {
        if !rows.skipped_in(Space::Log, &prefix.all()).is_empty() {
            return Ok(None);
        }
        let mut last = None;
        for logged in log::read_recent(rows, prefix)? {
            let Some(payload) = EntryPayload::decode(&logged.data)? else { continue };
            if last.is_none() || payload.commands.iter().any(|command| *command != Command::Barrier) {
                let entry = LogPosition { term: logged.term, index: logged.index };
                let (nonce, version) = (payload.nonce, payload.wall_us);
                last = Some(ShardPosition { history: HistoryId::NONE, nonce, entry, version });
            }
        }
        Ok(last)
    })
}
