//! Finds out from its log how far a damaged copy may have come, when the row that says so cannot be read.

use liana_model::Version;
use liana_model::cluster::LogPosition;
use liana_model::command::Command;
use liana_model::feed::FeedId;
use liana_model::history::{HistoryId, ShardPosition};

use crate::engine::{CopyPrefix, Engine, Read, ReadableRows, Result, Space, keys};
use crate::raft::log;
use crate::state::EntryPayload;

/// Returns a position that none of the copy's writes comes after, unless the log is damaged too or has no entry, or
/// the feed is switched off. The position has no history. It may never have been committed, so it is no evidence of a loss.
pub fn last_write(engine: &dyn Engine, prefix: CopyPrefix) -> Result<Option<ShardPosition>> {
    ReadableRows::with(engine, |rows| {
        if !rows.skipped_in(Space::Log, &prefix.all()).is_empty() {
            return Ok(None);
        }
        let mut last = None;
        for logged in log::read_recent(rows, prefix)? {
            let Some(payload) = EntryPayload::decode(&logged.data)? else { continue };
            if !payload.feed_retention.keeps_entries() {
                return Ok(None);
            }
            if last.is_none() || payload.commands.iter().any(|command| *command != Command::Barrier) {
                let entry = LogPosition { term: logged.term, index: logged.index };
                let (nonce, version) = (payload.nonce, payload.wall_us);
                last = Some(ShardPosition { history: HistoryId::NONE, nonce, entry, version });
            }
        }
        let Some(last) = last else { return Ok(None) };
        let version = last_version_in_feed(rows, prefix, last.version)?;
        Ok(version.map(|version| ShardPosition { version, ..last }))
    })
}

/// An entry's time is below its version while the clock is behind the shard's versions, and then only the change feed
/// shows how far those have come. Returns at least `at_least`, or `None` if a later row may be unreadable.
fn last_version_in_feed(
    rows: &ReadableRows,
    prefix: CopyPrefix,
    at_least: Version,
) -> Result<Option<Version>> {
    let later = prefix.feed_rows(FeedId::end_of(at_least), FeedId::END);
    let mut version = at_least;
    rows.scan(Space::Feed, keys::borrow(&later), &mut |key, _| {
        version = keys::version_of_feed_row(key);
        true
    })?;
    Ok(rows.skipped_in(Space::Feed, &later).is_empty().then_some(version))
}
