//! What choosing each copy of a lost shard would lose, and which copy is the best.
//!
//! Every surviving copy, and every follower that has been shown the shard, is a *witness* of some point in the
//! shard's history. Choosing a copy loses whatever a witness has seen and the copy lacks. That is a lower bound:
//! writes that were acknowledged after the last witness saw the shard leave no trace, and are lost in any case.

use liana_model::history::Relation;
use liana_model::recovery::{CopyReport, CopyState, Loss, Unreadable};

use super::copy::{Copy, Span, Witness};

/// A copy with unreadable rows may lose data of any age. An intact copy is therefore recommended before it,
/// unless the intact one is further behind than this.
const INTACT_COPY_MAY_LAG_US: u64 = 60_000_000;

pub fn note_what_each_lacks(copies: &mut [Copy], witnesses: &[Witness], loss: Loss) {
    // If the follower that proved a divergence has restarted since, the loss is certain and its extent unknown.
    let is_extent_unknown = loss == Loss::Divergence && !shows_divergence(copies, witnesses);
    for copy in copies {
        copy.lacks = if is_extent_unknown {
            Some(Span { from_us: None, to_us: copy.report.wall_us })
        } else {
            witnesses.iter().filter_map(|witness| lacks(&copy.report, witness)).reduce(union)
        };
    }
}

fn union(one: Span, other: Span) -> Span {
    Span { from_us: one.from_us.min(other.from_us), to_us: one.to_us.max(other.to_us) }
}

fn shows_divergence(copies: &[Copy], witnesses: &[Witness]) -> bool {
    copies.iter().any(|Copy { report, .. }| {
        witnesses
            .iter()
            .any(|seen| report.failovers.relation(&report.position, &seen.position) == Relation::Diverged)
    })
}

/// The writes that the witness has seen, and that a recovery from the copy would not have.
fn lacks(copy: &CopyReport, witness: &Witness) -> Option<Span> {
    let (own, seen) = (&copy.position, &witness.position);
    let has_applied = matches!(copy.failovers.relation(own, seen), Relation::Reached | Relation::Obsolete);
    // A recovery applies the rest of the copy's log too.
    let has_logged = (own.history, own.nonce) == (seen.history, seen.nonce) && copy.last_entry >= seen.entry;
    if has_applied || has_logged {
        return None;
    }
    // Two branches of a history need the same voters, so one ends before the other begins. If the witness's branch
    // is the earlier one, the copy left it at the end of a term. Versions are the primary's microseconds.
    let from_us = if seen.version > own.version {
        Some(copy.wall_us)
    } else {
        copy.failovers.last_end_before(seen.version)
    };
    Some(Span {
        from_us: from_us.filter(|&us| us > 0).map(|us| us.min(witness.wall_us)),
        to_us: witness.wall_us,
    })
}

pub fn put_best_first(copies: &mut [Copy], loss: Loss) {
    // On one branch of history, Raft's rule finds the longest log. After a divergence the terms of the two branches
    // say nothing about each other, and the branch with more entries was in service for longer.
    let progress = |copy: &Copy| {
        let CopyReport { position, last_entry, .. } = copy.report;
        let term = if loss == Loss::Divergence { 0 } else { last_entry.term };
        (position.history, term, last_entry.index, copy.report.state == CopyState::Live, copy.is_voter)
    };
    copies.sort_by_key(|copy| std::cmp::Reverse(progress(copy)));
    let Some(furthest) = copies.first().map(|copy| copy.report.clone()) else { return };
    let is_recent = |copy: &Copy| {
        copy.report.position.history == furthest.position.history
            && copy.report.wall_us.saturating_add(INTACT_COPY_MAY_LAG_US) >= furthest.wall_us
    };
    if let Some(intact) = copies.iter().position(|copy| has_all_its_rows(copy) && is_recent(copy)) {
        copies[..=intact].rotate_right(1);
    }
}

fn has_all_its_rows(copy: &Copy) -> bool {
    copy.report.unreadable.iter().all(|part| *part == Unreadable::Log)
}
