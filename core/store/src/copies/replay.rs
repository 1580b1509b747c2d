//! Rebuilds a damaged copy's rows from its log, if that is intact from the first entry on.
//!
//! A short log is replayed in the promotion's one batch. A long one is replayed in pieces, into a *scratch copy* under
//! another prefix, which takes the damaged copy's place in that batch. So the damaged copy does not change before then.

use liana_model::Version;
use liana_model::cluster::{LogPosition, Topology};
use liana_model::history::ShardPosition;

use super::read_position;
use super::traces::{last_version_in_feed, read_second_position};
use crate::engine::{CopyPrefix, MemoryEngine, Read, ReadableRows, Result, Space, WriteBatch};
use crate::raft::{LogEntry, log};
use crate::state::{EntryPayload, StateMachine};

/// A replay in pieces holds about this much of the log in memory, and as much of the rows that it writes.
const PIECE_BYTES: usize = 4 << 20;

/// Whether the copy has lost rows, or may have, that its log can restore.
pub fn can_replay_whole_log(
    rows: &ReadableRows,
    copy: (CopyPrefix, bool),
    topology: &Topology,
) -> Result<bool> {
    Ok(replayable_position(rows, copy, topology)?.is_some())
}

/// If the whole log can be replayed, a position that the copy had reached, and to which the log leads.
pub(super) fn replayable_position(
    rows: &ReadableRows,
    (prefix, is_unverified): (CopyPrefix, bool),
    topology: &Topology,
) -> Result<Option<ShardPosition>> {
    if !may_replay(rows, (prefix, is_unverified))? {
        return Ok(None);
    }
    match is_unverified {
        true => position_that_explains_rows(rows, prefix, topology),
        false => read_position(rows, prefix, topology).map(Some),
    }
}

/// Whether the log may be replayed, and is too long for one batch. This reads only the start of the log.
pub fn needs_scratch_copy(rows: &ReadableRows, copy: (CopyPrefix, bool)) -> Result<bool> {
    Ok(may_replay(rows, copy)? && read_piece(rows, copy.0, 0, u64::MAX - 1)?.1 >= PIECE_BYTES)
}

fn may_replay(rows: &ReadableRows, (prefix, is_unverified): (CopyPrefix, bool)) -> Result<bool> {
    Ok((is_unverified || !rows.skipped_in(Space::Graph, &prefix.all()).is_empty())
        && rows.skipped_in(Space::Log, &prefix.all()).is_empty()
        && rows.get(Space::Log, &prefix.log_entry(1))?.is_some())
}

/// The log of an unverified copy may be cut short, or hold entries that were replaced. So it must lead without a break to
/// one of the copy's two positions, either of which may be stale, and every item must have been written on the way.
fn position_that_explains_rows(
    rows: &ReadableRows,
    prefix: CopyPrefix,
    topology: &Topology,
) -> Result<Option<ShardPosition>> {
    let state = StateMachine::open(rows, prefix, topology)?;
    let header = log::read_header(rows, prefix)?;
    // A salvage can bring back the entries of an earlier history, from before the start of this log.
    if header.summary.base() > 0 || state.has_had_earlier_history() {
        return Ok(None);
    }
    let ends_of_terms = state.ends_of_terms(rows)?;
    let positions = [state.position(), read_second_position(rows, prefix)?.unwrap_or_default()];
    let end = positions[0].entry.index.max(positions[1].entry.index);
    let (mut last, mut nonce, mut reached) = (LogPosition::default(), 0, None);
    let mut first_us = None;
    log::read_entries(rows, prefix, 1..end + 1, |entry| {
        // The header and the rows of ended terms describe only applied entries, so they are true even if they are stale.
        let recorded_terms = [header.summary.term(entry.index), ends_of_terms.get(&entry.index).copied()];
        let has_recorded_term = recorded_terms.into_iter().flatten().all(|term| term == entry.term);
        // Every term opens with an entry that has no payload. The nonces do not show that such an entry has replaced a write.
        let follows = entry.index == last.index + 1
            && has_recorded_term
            && match EntryPayload::decode(&entry.data) {
                // A recovery from a copy without a position begins its log like this, and only the header tells the two apart.
                Ok(None) if entry.index == 2 && header.term < entry.term => false,
                Ok(None) => entry.term > last.term,
                Ok(Some(payload)) => {
                    let previous_nonce = std::mem::replace(&mut nonce, payload.nonce);
                    first_us.get_or_insert(payload.wall_us);
                    // No entry's version is below its time.
                    let at_least =
                        ShardPosition { nonce, version: payload.wall_us, ..ShardPosition::default() };
                    let is_replaced = ends_of_terms.contains_key(&last.index)
                        || state.failover_log().has_ended_before(&at_least);
                    entry.term == last.term && payload.previous_nonce == previous_nonce && !is_replaced
                }
                Err(_) => false,
            };
        if follows {
            last = LogPosition { term: entry.term, index: entry.index };
            reached = positions.into_iter().find(|it| (it.entry, it.nonce) == (last, nonce)).or(reached);
        }
        follows
    })?;
    let Some(position) = reached else { return Ok(None) };
    // A deletion leaves no item, so only the feed shows it.
    let explains_rows = last_version_in_feed(rows, prefix)?.is_none_or(|version| version <= position.version)
        && state.latest_version(rows, true)? <= position.version
        && !state.has_item_before(rows, first_us.unwrap_or(Version::MAX))?;
    Ok(explains_rows.then_some(position))
}

/// Writes the log's entries up to `position` to the engine, as the rows of the scratch copy. They were all committed, so a
/// scratch copy that a crash leaves behind is a true, older state of the shard.
pub(super) fn replay_in_pieces(
    rows: &ReadableRows,
    (prefix, position): (CopyPrefix, ShardPosition),
    scratch: CopyPrefix,
    topology: &Topology,
    batch: &mut WriteBatch,
) -> Result<StateMachine> {
    // An earlier attempt may have stopped at damage.
    batch.clear_copy(scratch);
    let mut state = StateMachine::open(&MemoryEngine::default(), scratch, topology)?;
    state.set_history(position.history);
    loop {
        let (piece, _) = read_piece(rows, prefix, state.applied().index, position.entry.index)?;
        if piece.is_empty() {
            return Ok(state);
        }
        for entry in piece {
            if !apply_if_next(entry, &mut state, topology, batch)? {
                return Ok(state);
            }
            if batch.bytes_put() >= PIECE_BYTES {
                batch.write()?;
                batch.engine().catch_up()?;
            }
        }
    }
}

/// The first entries after the index `applied` and up to `last`, and their size.
fn read_piece(
    rows: &ReadableRows,
    prefix: CopyPrefix,
    applied: u64,
    last: u64,
) -> Result<(Vec<LogEntry>, usize)> {
    let (mut piece, mut bytes) = (Vec::new(), 0);
    log::read_entries(rows, prefix, applied + 1..last + 1, |entry| {
        bytes += size_of::<LogEntry>() + entry.data.len();
        piece.push(entry);
        bytes < PIECE_BYTES
    })?;
    Ok((piece, bytes))
}

/// Returns false if the entry follows a gap, or belongs to another branch of the history.
pub(super) fn apply_if_next(
    entry: LogEntry,
    state: &mut StateMachine,
    topology: &Topology,
    batch: &mut WriteBatch,
) -> Result<bool> {
    let payload = EntryPayload::decode(&entry.data)?;
    let is_next = entry.index == state.applied().index + 1
        && payload.as_ref().is_none_or(|payload| state.is_followed_by(payload));
    if is_next {
        let position = LogPosition { term: entry.term, index: entry.index };
        state.apply(position, payload, topology, batch, &mut Vec::new())?;
    }
    Ok(is_next)
}
