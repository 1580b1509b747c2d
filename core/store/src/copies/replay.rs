//! Rebuilds a damaged copy's rows from its log, if that is verified, and intact from the first entry on.
//!
//! A short log is replayed in the promotion's one batch. A long one is replayed in pieces, into a *scratch copy* under
//! another prefix, which takes the damaged copy's place in that batch. So the damaged copy does not change before then.

use liana_engine::{CopyPrefix, MemoryEngine, Read, ReadableRows, Result, Space, WriteBatch};
use liana_log::{self as log, LogEntry};
use liana_model::cluster::{LogPosition, Topology};
use liana_model::history::ShardPosition;
use liana_state::{EntryPayload, StateMachine};

/// A replay in pieces holds about this much of the log in memory, and as much of the rows that it writes.
const PIECE_BYTES: usize = 4 << 20;

/// Whether the copy has lost rows that its log can restore. The log of an unverified copy may be cut short, or hold entries
/// that were replaced, or those of an earlier history.
pub fn can_replay_whole_log(
    rows: &ReadableRows,
    (prefix, is_unverified): (CopyPrefix, bool),
) -> Result<bool> {
    Ok(!is_unverified
        && !rows.skipped_in(Space::Graph, &prefix.all()).is_empty()
        && rows.skipped_in(Space::Log, &prefix.all()).is_empty()
        && rows.get(Space::Log, &prefix.log_entry(1))?.is_some())
}

/// Whether the log can be replayed, and is too long for one batch. This reads only the start of the log.
pub fn needs_scratch_copy(rows: &ReadableRows, copy: (CopyPrefix, bool)) -> Result<bool> {
    Ok(can_replay_whole_log(rows, copy)? && read_piece(rows, copy.0, 0, u64::MAX - 1)?.1 >= PIECE_BYTES)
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
