//! Works out which writes each copy of a lost shard lacks, and which copy is the best.
//!
//! Every surviving copy, and every follower that has streamed the shard, is a *witness* of some point in the shard's
//! history. Choosing a copy loses whatever a witness has seen and the copy lacks. That is only a lower bound: writes
//! that were acknowledged after the last witness saw the shard leave no trace, and are lost in any case.

use std::collections::{BTreeMap, BTreeSet};

use liana_model::history::{HistoryId, Relation, ShardPosition};
use liana_model::recovery::{CopyReport, CopyState, Loss, Unreadable};

use super::copy::{ShardCopy, TimeSpan, Witness};

/// A copy with unreadable rows may have lost data of any age. An intact copy is therefore preferred, unless it is
/// further behind than this.
const INTACT_COPY_MAY_LAG_US: u64 = 60_000_000;

/// What each history supersedes, as far as its copies say.
struct Histories(BTreeMap<HistoryId, BTreeSet<HistoryId>>);

impl Histories {
    fn of(copies: &[ShardCopy]) -> Histories {
        let list = |ShardCopy { report, .. }: &ShardCopy| {
            Some((report.position.history, report.supersedes.clone()?))
        };
        Histories(copies.iter().filter_map(list).collect())
    }

    /// Whether the later of the two histories was started without knowledge of the other.
    fn are_siblings(&self, one: &ShardPosition, other: &ShardPosition) -> bool {
        let (earlier, later) = (one.history.min(other.history), one.history.max(other.history));
        let is_unseen = self.0.get(&later).is_some_and(|seen| !seen.contains(&earlier));
        one.is_on_sibling_of(other) || (is_unseen && HistoryId::UNKNOWN < earlier && earlier < later)
    }

    /// The histories that the operator gave up in starting `latest`, and that cannot have served since, because most of their voters
    /// have nothing of them. A leader that was absent may bring one back, in a later era than the recovery knew of.
    fn leftovers(&self, copies: &[ShardCopy], empty_voters: usize, latest: HistoryId) -> BTreeSet<HistoryId> {
        let is_left_over = |&history: &HistoryId| {
            let is_of = |copy: &&ShardCopy| copy.report.position.history == history;
            let voters = || copies.iter().filter(|it| it.is_voter && it.report.state == CopyState::Live);
            2 * voters().filter(is_of).count() < voters().count() + empty_voters
                && copies.iter().filter(is_of).all(|copy| copy.report.wall_us < latest.began_us())
        };
        self.0.get(&latest).into_iter().flatten().copied().filter(is_left_over).collect()
    }
}

pub fn find_missing_writes(copies: &mut [ShardCopy], witnesses: &[Witness], loss: Loss) {
    let histories = &Histories::of(copies);
    // If the follower that proved a divergence has restarted since, the loss is certain and its extent unknown.
    let is_extent_unknown = loss == Loss::Divergence && !shows_divergence(copies, witnesses, histories);
    for copy in copies {
        copy.missing_writes = if is_extent_unknown {
            Some(TimeSpan { from_us: None, to_us: copy.report.wall_us })
        } else {
            witnesses
                .iter()
                .filter_map(|witness| missing_writes(&copy.report, witness, histories))
                .reduce(union)
        };
    }
}

fn union(one: TimeSpan, other: TimeSpan) -> TimeSpan {
    TimeSpan { from_us: one.from_us.min(other.from_us), to_us: one.to_us.max(other.to_us) }
}

fn shows_divergence(copies: &[ShardCopy], witnesses: &[Witness], histories: &Histories) -> bool {
    copies.iter().any(|ShardCopy { report, .. }| {
        witnesses.iter().any(|seen| {
            histories.are_siblings(&report.position, &seen.position)
                || report.failovers.relation(&report.position, &seen.position) == Relation::Diverged
        })
    })
}

/// The writes that the witness has seen, and that a recovery from the copy would not have.
fn missing_writes(copy: &CopyReport, witness: &Witness, histories: &Histories) -> Option<TimeSpan> {
    let own = &copy.position;
    let seen = &witness.position;
    // A history's id is the time at which it began, and a sibling may lack all of its writes.
    if histories.are_siblings(own, seen) {
        return Some(TimeSpan {
            from_us: Some(seen.history.began_us().min(witness.wall_us)),
            to_us: witness.wall_us,
        });
    }
    // A copy that has lost all of its rows still knows its position, but has only what its log restores.
    if copy.last_entry < own.entry && seen.history == own.history && copy.last_entry < seen.entry {
        return Some(TimeSpan { from_us: None, to_us: witness.wall_us });
    }
    let has_applied = matches!(
        copy.failovers.relation(own, seen),
        Relation::Reached | Relation::Obsolete | Relation::Forgotten
    );
    // A recovery applies the rest of the copy's log too.
    let has_logged = (own.history, own.nonce) == (seen.history, seen.nonce) && copy.last_entry >= seen.entry;
    if has_applied || has_logged {
        return None;
    }
    // The missing writes begin where the copy's log and the witness's log part. If the witness has the higher version,
    // that is the time of the copy's last write. Otherwise the voters went back to old disks and then wrote the copy's
    // newer entries. The logs then part at the end of the last term that the copy records before the witness's version.
    // A version is close to the primary's time in microseconds, so it can serve as a time here.
    let from_us = if seen.version > own.version {
        Some(copy.wall_us)
    } else {
        copy.failovers.last_end_before(seen.version)
    };
    Some(TimeSpan {
        from_us: from_us.filter(|&us| us > 0).map(|us| us.min(witness.wall_us)),
        to_us: witness.wall_us,
    })
}

/// Sorts the copies so that the first is the one to recommend.
pub fn put_best_first(copies: &mut [ShardCopy], empty_voters: usize, loss: Loss) {
    // On one branch of history, Raft's rule finds the longest log. After a divergence the terms of the two branches
    // say nothing about each other, and their lengths little, since elections and heartbeats add empty entries.
    let counts_changes = loss == Loss::Divergence && copies.iter().all(|copy| copy.report.changes.is_some());
    // No date chooses between siblings, so one that has refused to give way ranks with the latest history.
    let positions = copies.iter().map(|copy| copy.report.position);
    let latest = positions.max_by_key(|it| (it.history, it.entry)).unwrap_or_default();
    let histories = Histories::of(copies);
    let leftovers = histories.leftovers(copies, empty_voters, latest.history);
    let history_rank = |copy: &CopyReport| {
        let has_refused = copy.state == CopyState::Live
            && histories.are_siblings(&copy.position, &latest)
            && !leftovers.contains(&copy.position.history);
        if has_refused { latest.history } else { copy.position.history }
    };
    let progress = |copy: &ShardCopy| {
        let CopyReport { last_entry, .. } = copy.report;
        let term = if loss == Loss::Divergence { 0 } else { last_entry.term };
        let changes = copy.report.changes.filter(|_| counts_changes);
        (
            history_rank(&copy.report),
            changes,
            term,
            last_entry.index,
            copy.report.state == CopyState::Live,
            copy.is_voter,
        )
    };
    copies.sort_by_key(|copy| std::cmp::Reverse(progress(copy)));
    let Some(furthest) = copies.first().map(|copy| copy.report.clone()) else { return };
    let is_recent = |copy: &ShardCopy| {
        copy.report.position.history == furthest.position.history
            && copy.report.wall_us.saturating_add(INTACT_COPY_MAY_LAG_US) >= furthest.wall_us
    };
    if let Some(intact) = copies.iter().position(|copy| has_all_its_rows(copy) && is_recent(copy)) {
        copies[..=intact].rotate_right(1);
    }
}

fn has_all_its_rows(copy: &ShardCopy) -> bool {
    copy.report.unreadable.iter().all(|part| *part == Unreadable::Log)
}
