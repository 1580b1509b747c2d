//! Describes a node's copies of a shard, so that an operator can choose among them.

use liana_engine::{CopyPrefix, Read, ReadableRows, Result, Space};
use liana_log::{self as log, LogEntry};
use liana_model::Key;
use liana_model::catalog::Catalog;
use liana_model::cluster::{LogPosition, Topology};
use liana_model::command::Command;
use liana_model::history::{HistoryId, ShardPosition};
use liana_model::recovery::{CopyReport, CopyState, Doubt, Unreadable};
use liana_state::{EntryPayload, StateMachine};

use super::set_aside::{count_entries_with_writes, doubt};
use super::{Inventory, can_replay_whole_log, read_position};

/// Describes the live copy, and then each quarantined copy.
pub fn report(rows: &ReadableRows, inventory: &Inventory, topology: &Topology) -> Result<Vec<CopyReport>> {
    let state = if inventory.rebuilding { CopyState::Rebuilding } else { CopyState::Live };
    let mut reports = vec![describe(rows, (inventory.live(), false), state, inventory.history, topology)?];
    for copy in inventory.quarantined() {
        let history = copy.position.history;
        let is_superseded = history != HistoryId::UNKNOWN && history < inventory.history;
        let state = if is_superseded { CopyState::Superseded } else { CopyState::Damaged };
        let prefix = inventory.prefix_of(copy.number);
        let mut report = describe(rows, (prefix, copy.unverified), state, history, topology)?;
        if copy.unverified {
            report.unreadable.push(Unreadable::Unverified);
        }
        reports.push(report);
    }
    Ok(reports)
}

fn describe(
    rows: &ReadableRows,
    (prefix, is_unverified): (CopyPrefix, bool),
    copy_state: CopyState,
    history: HistoryId,
    topology: &Topology,
) -> Result<CopyReport> {
    let state = StateMachine::open(rows, prefix, topology)?;
    let position = read_position(rows, prefix, topology)?;
    let doubt = doubt(rows, (prefix, is_unverified), topology)?;
    let (start, tail) = if doubt == Doubt::None {
        (position.entry, log::read_tail(rows, prefix, position.entry.index)?)
    } else if rows.has_rows(Space::Graph, &prefix.all())? {
        (position.entry, Vec::new())
    } else {
        // The position shows what the shard has had, but a recovery would keep none of it.
        (state.applied(), Vec::new())
    };
    // The second copy of the position has no time, but a version is close to one.
    let wall_us = if position == state.position() { state.watermark().wall_us } else { position.version };
    let last_entry = tail.last().map_or(start, |entry| LogPosition { term: entry.term, index: entry.index });
    Ok(CopyReport {
        shard: prefix.shard,
        number: prefix.copy,
        state: copy_state,
        position: ShardPosition { history, ..position },
        wall_us,
        unapplied: tail.len() as u64,
        last_entry,
        term: log::read_term(rows, prefix)?,
        highest_cursor: state.highest_cursor(),
        highest_type: state.highest_type(rows)?,
        failovers: state.failover_log().clone(),
        changes: Some(count_changes(rows, &state, &tail)?),
        unreadable: unreadable_parts(rows, (prefix, is_unverified))?,
        doubt,
        set_aside: count_entries_with_writes(rows, prefix, last_entry.index)?,
        supersedes: liana_lineage::read_superseded(rows, prefix, history)?,
    })
}

/// The change feed counts every change but the catalog's, which are its link types and its configs.
fn count_changes(rows: &ReadableRows, state: &StateMachine, tail: &[LogEntry]) -> Result<u64> {
    let catalog = rows.get(Space::Graph, &state.prefix().item(Key::CATALOG))?.unwrap_or_default();
    let mut uncounted = Catalog::decode(&catalog).count();
    for entry in tail {
        let commands = EntryPayload::decode(&entry.data)?.map(|payload| payload.commands).unwrap_or_default();
        uncounted += commands.iter().filter(|command| may_change_graph(command)).count();
    }
    Ok(state.feed_info().entries_added + state.config_epoch() + uncounted as u64)
}

/// A shard that has gone back to old disks may be probed by the other shards that have restarted with it.
fn may_change_graph(command: &Command) -> bool {
    match command {
        Command::Write(_)
        | Command::Pipelined(..)
        | Command::Hurried(..)
        | Command::PurgeSteps(_)
        | Command::Expire(_) => true,
        Command::OutboxWrites { writes, .. } | Command::Delivery { writes, .. } => !writes.is_empty(),
        Command::Barrier
        | Command::TrimOutbox { .. }
        | Command::TrimOutboxAt { .. }
        | Command::HighestType
        | Command::ExpiredUpTo(_)
        | Command::ReserveTypes(_) => false,
    }
}

/// Translates the copy's unreadable keys into what an operator would lose by choosing it. That is nothing if the log
/// restores them.
pub fn unreadable_parts(
    rows: &ReadableRows,
    (prefix, is_unverified): (CopyPrefix, bool),
) -> Result<Vec<Unreadable>> {
    let mut parts = Vec::new();
    for range in rows.skipped_in(Space::Graph, &prefix.all()) {
        if let Some(items) = prefix.items_in(&range) {
            parts.push(Unreadable::Items { first: items.start().id, last: items.end().id });
        }
        for lists in prefix.long_lists_in(&range) {
            parts.push(Unreadable::Links { first: lists.start().id, last: lists.end().id });
        }
        if prefix.has_bookkeeping_in(&range) && !parts.contains(&Unreadable::Bookkeeping) {
            parts.push(Unreadable::Bookkeeping);
        }
    }
    if !rows.skipped_in(Space::Feed, &prefix.all()).is_empty() && !parts.contains(&Unreadable::Bookkeeping) {
        parts.push(Unreadable::Bookkeeping);
    }
    let lacks_applied_state = rows.is_skipped(Space::Graph, &prefix.applied_state());
    if lacks_applied_state || !rows.skipped_in(Space::Log, &prefix.all()).is_empty() {
        parts.push(Unreadable::Log);
    }
    // This comes last because it may read a long log.
    if !parts.is_empty() && can_replay_whole_log(rows, (prefix, is_unverified))? {
        parts.clear();
    }
    Ok(parts)
}
