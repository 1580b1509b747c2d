//! What a recovery lists for the operator, because to make it would take a guess.
//!
//! A log holds commands and not their outcomes. A lost row looks like one that never existed, so a copy that has lost rows
//! could make a write that had been refused, or make one twice. Such a copy is therefore only data: it keeps its readable
//! rows, and **none of its log is run**. The promotion clears that log, so its writes are listed first.
//!
//! The copy may also have forgotten what it has done. Its `ONCE` keys are then outlived, by keeping the shard stopped until no
//! retry can come. Its cursors are [moved past](liana_state::StateMachine::skip_backlogs) all that other shards hold for
//! it, and those rows are listed too. It asks again for the removals of links among them.

use liana_engine::{CopyPrefix, Engine, Read, ReadableRows, Result, Space, decode, keys};
use liana_log as log;
use liana_model::ShardId;
use liana_model::cluster::Topology;
use liana_model::command::{Command, OutboxPayload, OutboxWrite};
use liana_model::recovery::{BacklogEnd, Doubt, Removals, UnappliedWrite};
use liana_state::EntryPayload;

use super::{can_replay_whole_log, read_position};

/// Whether a recovery may apply the copy's log: it has all of its rows, or a verified log that restores them.
pub fn runs_log(rows: &ReadableRows, (prefix, is_unverified): (CopyPrefix, bool)) -> Result<bool> {
    fail::fail_point!("damaged-log-run", |_| Ok(true));
    let is_intact = !is_unverified && rows.skipped_in(Space::Graph, &prefix.all()).is_empty();
    Ok(is_intact || can_replay_whole_log(rows, (prefix, is_unverified))?)
}

/// What a recovery from the copy could not rely on.
pub fn doubt(
    rows: &ReadableRows,
    (prefix, is_unverified): (CopyPrefix, bool),
    topology: &Topology,
) -> Result<Doubt> {
    if runs_log(rows, (prefix, is_unverified))? {
        return Ok(Doubt::None);
    }
    // The entries that are not run would have saved keys and moved cursors.
    let has_forgotten = is_unverified
        || !rows.skipped_in(Space::Graph, &prefix.cursors_outbox_and_keys()).is_empty()
        || count_entries_with_writes(rows, prefix, read_position(rows, prefix, topology)?.entry.index)? > 0;
    Ok(if has_forgotten { Doubt::LogAndBookkeeping } else { Doubt::Log })
}

/// Counts the readable entries after the index `after` that may change data.
pub(super) fn count_entries_with_writes(rows: &ReadableRows, prefix: CopyPrefix, after: u64) -> Result<u64> {
    let mut count = 0;
    visit_entries(rows, prefix, after, |_, payload| {
        count += u64::from(payload.commands.iter().any(Command::may_change_data));
    })?;
    Ok(count)
}

/// Lists the writes in the copy's log that the new history may lack. If the log is run, only an unreadable entry can keep later
/// ones out. Otherwise all are listed, since those that the copy had applied may be the last record of a lost row.
pub fn list_log(
    engine: &dyn Engine,
    (prefix, is_unverified): (CopyPrefix, bool),
    topology: &Topology,
    list: &mut dyn FnMut(UnappliedWrite),
) -> Result<()> {
    fail::fail_point!("unapplied-writes-not-listed", |_| Ok(()));
    // A read that finds more damage begins again, and must go on from here.
    let mut listed = 0;
    ReadableRows::with(engine, |rows| {
        let applied = read_position(rows, prefix, topology)?.entry.index;
        let kept = match runs_log(rows, (prefix, is_unverified))? {
            true => applied + log::read_tail(rows, prefix, applied)?.len() as u64,
            false => 0,
        };
        visit_entries(rows, prefix, kept.max(listed), |index, EntryPayload { wall_us, commands, .. }| {
            listed = index;
            let (shard, was_applied) = (prefix.shard, index <= applied);
            for command in commands.into_iter().filter(Command::may_change_data) {
                list(UnappliedWrite::Logged { shard, index, wall_us, was_applied, command });
            }
        })
    })
}

/// Lists the rows that the copy's outbox holds for the `destinations`, and returns where each of those backlogs ends.
pub fn list_outbox(
    engine: &dyn Engine,
    prefix: CopyPrefix,
    destinations: &[ShardId],
    topology: &Topology,
    list: &mut dyn FnMut(UnappliedWrite),
) -> Result<Vec<BacklogEnd>> {
    let (from, mut ends) = (prefix.shard, Vec::<BacklogEnd>::new());
    ReadableRows::with(engine, |rows| {
        let history = read_position(rows, prefix, topology)?.history;
        let mut range = prefix.outbox();
        if let Some(listed) = ends.last() {
            range.start = prefix.outbox_write(listed.to, listed.sequence + 1);
        }
        let mut result = Ok(());
        rows.scan(Space::Graph, keys::borrow(&range), &mut |key, row| {
            let (to, sequence) = keys::parse_outbox_key(key);
            if destinations.contains(&to) {
                let mut removals =
                    ends.pop_if(|end| end.to == to).map(|end| end.removals).unwrap_or_default();
                result = decode(row).map(|write| {
                    note_removals(&write, &mut removals);
                    list(UnappliedWrite::Skipped { from, to, sequence, write })
                });
                ends.push(BacklogEnd { from, to, history, sequence, removals });
            }
            result.is_ok()
        })?;
        result
    })?;
    Ok(ends)
}

fn note_removals(write: &OutboxWrite, removals: &mut Removals) {
    let OutboxPayload::Inverse(inverse) = &write.payload else { return };
    for assignment in &inverse.assignments {
        let Some(inverse_kind) = assignment.inverse else { continue };
        let link = (assignment.list.id, assignment.list.kind, inverse_kind, assignment.id2);
        match assignment.value {
            None => removals.0.insert(link),
            Some(_) => removals.0.remove(&link),
        };
    }
}

fn visit_entries(
    rows: &ReadableRows,
    prefix: CopyPrefix,
    after: u64,
    mut visit: impl FnMut(u64, EntryPayload),
) -> Result<()> {
    let mut result = Ok(());
    log::read_entries(rows, prefix, after + 1..u64::MAX, |entry| {
        match EntryPayload::decode(&entry.data) {
            Ok(Some(payload)) => visit(entry.index, payload),
            Ok(None) => {}
            Err(error) => result = Err(error),
        }
        result.is_ok()
    })?;
    result
}
