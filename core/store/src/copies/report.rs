//! Describes a node's copies of a shard, so that an operator can choose among them.

use liana_model::cluster::{LogPosition, Topology};
use liana_model::history::{HistoryId, ShardPosition};
use liana_model::recovery::{CopyReport, CopyState, Unreadable};
use raft::eraftpb::Entry;

use super::Inventory;
use crate::engine::{CopyPrefix, ReadableRows, Result, Space};
use crate::replica::log;
use crate::state::Machine;

/// The live copy comes first.
pub fn report(rows: &ReadableRows, inventory: &Inventory, topology: &Topology) -> Result<Vec<CopyReport>> {
    let state = if inventory.rebuilding { CopyState::Rebuilding } else { CopyState::Live };
    let mut reports = vec![describe(rows, inventory.live(), state, inventory.history, topology)?];
    for copy in inventory.set_aside() {
        let history = copy.position.history;
        let is_superseded = history != HistoryId::UNKNOWN && history < inventory.history;
        let state = if is_superseded { CopyState::Superseded } else { CopyState::Damaged };
        let mut report = describe(rows, inventory.area(copy.number), state, history, topology)?;
        if copy.unverified {
            report.unreadable.push(Unreadable::Unverified);
        }
        reports.push(report);
    }
    Ok(reports)
}

fn describe(
    rows: &ReadableRows,
    area: CopyPrefix,
    state: CopyState,
    history: HistoryId,
    topology: &Topology,
) -> Result<CopyReport> {
    let machine = Machine::open(rows, area, topology)?;
    let tail = unapplied_entries(rows, &machine)?;
    let last_entry = tail.last().map(|entry| LogPosition { term: entry.term, index: entry.index });
    Ok(CopyReport {
        shard: area.shard,
        number: area.copy,
        state,
        position: ShardPosition { history, ..machine.position() },
        wall_us: machine.watermark().wall_us,
        unapplied: tail.len() as u64,
        last_entry: last_entry.unwrap_or(machine.position().entry),
        term: log::read_term(rows, area)?,
        failovers: machine.failover_log().clone(),
        unreadable: unreadable_parts(rows, area),
    })
}

/// The end of the copy's log. It is of no use if the copy no longer says how far it has applied the log, because an
/// entry that is applied twice would, for example, add its object twice.
pub fn unapplied_entries(rows: &ReadableRows, machine: &Machine) -> Result<Vec<Entry>> {
    let (area, (applied, _)) = (machine.prefix(), machine.applied());
    if applied == 0 && rows.has_rows(Space::Graph, &area.all())? {
        return Ok(Vec::new());
    }
    log::read_tail(rows, area, applied)
}

pub fn unreadable_parts(rows: &ReadableRows, area: CopyPrefix) -> Vec<Unreadable> {
    let mut parts = Vec::new();
    for range in rows.skipped_in(Space::Graph, &area.all()) {
        if let Some(items) = area.items_in(&range) {
            parts.push(Unreadable::Items { first: items.start().id, last: items.end().id });
        }
        for lists in area.long_lists_in(&range) {
            parts.push(Unreadable::Links { first: lists.start().id, last: lists.end().id });
        }
        if area.has_bookkeeping_in(&range) && !parts.contains(&Unreadable::Bookkeeping) {
            parts.push(Unreadable::Bookkeeping);
        }
    }
    let lacks_progress = rows.is_skipped(Space::Graph, &area.progress());
    if lacks_progress || !rows.skipped_in(Space::Log, &area.all()).is_empty() {
        parts.push(Unreadable::Log);
    }
    parts
}
