//! What survives of each lost shard, and what choosing each copy would lose.
//!
//! Every surviving copy, and every follower that has been shown the shard, is a *witness* of some point in the
//! shard's history. Choosing a copy loses whatever a witness has seen and the copy lacks. That is a lower bound:
//! writes that were acknowledged after the last witness saw the shard leave no trace, and are lost in any case.

use liana_graph::ShardId;
use liana_graph::cluster::Role;
use liana_graph::history::{HistoryId, Position, Relation};
use liana_graph::recovery::{CopyReport, CopyState, Loss, Recovery, Unreadable};
use liana_health::{ShardState, Status};
use serde::Serialize;

use crate::nodes::{Silent, Survey, Surveyed};

/// A copy with unreadable rows may lose data of any age. An intact copy is therefore recommended before it,
/// unless the intact one is further behind than this.
const INTACT_COPY_MAY_LAG_US: u64 = 60_000_000;

#[derive(Debug, Serialize)]
pub struct Assessment {
    /// No node that answered has any history.
    pub awaits_bootstrap: bool,
    pub catalog_shard: ShardId,
    pub lost: Vec<LostShard>,
    /// The shards that have no primary, and are not known to be lost.
    pub leaderless: Vec<ShardId>,
    /// The copies that nodes keep aside, of shards that are not lost.
    pub set_aside: Vec<Copy>,
    pub damaged_folders: Vec<DamagedFolder>,
    pub silent: Vec<Silent>,
}

#[derive(Debug, Serialize)]
pub struct LostShard {
    pub shard: ShardId,
    pub loss: Loss,
    pub furthest_seen: Option<Witness>,
    /// The copies that hold any of the shard's history. The first is the one recommended.
    pub copies: Vec<Copy>,
    /// The voters' working copies that hold nothing.
    pub empty_voters: Vec<Copy>,
    /// An order that would start above everything that is known of the shard, from the copy numbered 0.
    #[serde(skip)]
    floor: Recovery,
}

#[derive(Clone, Debug, Serialize)]
pub struct Copy {
    pub node: String,
    pub is_voter: bool,
    #[serde(flatten)]
    pub report: CopyReport,
    /// The writes that some witness has seen and this copy lacks.
    pub lacks: Option<Span>,
}

/// Writes made after `from_us` and up to `to_us`, in Unix microseconds.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
pub struct Span {
    /// `None` if the start is unknown.
    pub from_us: Option<u64>,
    pub to_us: u64,
}

#[derive(Clone, Debug, Serialize)]
pub struct Witness {
    pub node: String,
    pub position: Position,
    pub wall_us: u64,
}

#[derive(Debug, Serialize)]
pub struct DamagedFolder {
    pub node: String,
    pub path: String,
}

impl Assessment {
    pub fn new(status: &Status, survey: &Survey) -> Assessment {
        let lost = status.shards.iter().filter_map(|it| Some(LostShard::new(it.shard, it.loss?, survey)));
        let lost: Vec<_> = lost.collect();
        let is_lost = |shard| lost.iter().any(|it| it.shard == shard);
        let mut set_aside: Vec<_> = copies(survey, |it| is_set_aside(it.state) && !is_lost(it.shard));
        set_aside.sort_by_key(|copy| copy.report.shard);
        let damaged_folders = survey.answered.iter().flat_map(|Surveyed { member, inventory }| {
            let folder = |path: &String| DamagedFolder { node: member.name.clone(), path: path.clone() };
            inventory.damaged_folders.iter().map(folder)
        });
        Assessment {
            awaits_bootstrap: status.awaits_bootstrap,
            catalog_shard: status.shards.last().map_or(0, |catalog| catalog.shard),
            lost,
            leaderless: status
                .shards
                .iter()
                .filter(|it| it.state == ShardState::Leaderless)
                .map(|it| it.shard)
                .collect(),
            set_aside,
            damaged_folders: damaged_folders.collect(),
            silent: survey.silent.clone(),
        }
    }

    /// These may hold better copies than any that was found.
    pub fn silent_leaders(&self) -> Vec<&str> {
        self.silent.iter().filter(|it| it.role == Role::Leader).map(|it| it.node.as_str()).collect()
    }
}

impl LostShard {
    fn new(shard: ShardId, loss: Loss, survey: &Survey) -> LostShard {
        let all = copies(survey, |copy| copy.shard == shard);
        let witnesses = witnesses(shard, &all, survey);
        let positions = || witnesses.iter().map(|witness| witness.position);
        let terms = all.iter().map(|copy| copy.report.term).chain(positions().map(|it| it.entry.term));
        let floor = Recovery {
            shard,
            copy: 0,
            accepted_damage: 0,
            above_history: positions().map(|it| it.history).max().unwrap_or(HistoryId::NONE),
            above_term: terms.max().unwrap_or(0),
            above_version: positions().map(|it| it.version).max().unwrap_or(0),
        };
        let (mut empty_voters, mut copies): (Vec<_>, Vec<_>) = all.into_iter().partition(Copy::is_empty);
        empty_voters.retain(|copy| copy.is_voter && !is_set_aside(copy.report.state));
        for copy in &mut copies {
            let spans = witnesses.iter().filter_map(|witness| lacks(&copy.report, witness));
            copy.lacks = spans.reduce(Span::union);
        }
        if loss == Loss::Divergence && !shows_divergence(&copies, &witnesses) {
            // The follower that proved the loss has restarted since, so the loss is certain and its extent unknown.
            copies
                .iter_mut()
                .for_each(|copy| copy.lacks = Some(Span { from_us: None, to_us: copy.report.wall_us }));
        }
        put_best_first(&mut copies, loss);
        let seen = witnesses.into_iter().filter(|witness| witness.position.version > 0);
        let furthest_seen = seen.max_by_key(|it| (it.position.history, it.position.entry.index));
        LostShard { shard, loss, furthest_seen, copies, empty_voters, floor }
    }

    pub fn recovery_from(&self, copy: &CopyReport) -> Recovery {
        Recovery { copy: copy.number, accepted_damage: Unreadable::digest(&copy.unreadable), ..self.floor }
    }
}

impl Copy {
    /// Whether the copy can be read, and holds no entry.
    pub fn is_empty(&self) -> bool {
        self.report.position.version == 0 && self.report.unapplied == 0 && self.report.unreadable.is_empty()
    }

    fn has_all_its_rows(&self) -> bool {
        self.report.unreadable.iter().all(|part| *part == Unreadable::Log)
    }
}

impl Span {
    fn union(self, other: Span) -> Span {
        Span { from_us: self.from_us.min(other.from_us), to_us: self.to_us.max(other.to_us) }
    }
}

fn is_set_aside(state: CopyState) -> bool {
    matches!(state, CopyState::Damaged | CopyState::Superseded)
}

fn copies(survey: &Survey, is_wanted: impl Fn(&CopyReport) -> bool) -> Vec<Copy> {
    let mut found = Vec::new();
    for Surveyed { member, inventory } in &survey.answered {
        found.extend(inventory.copies.iter().filter(|report| is_wanted(report)).map(|report| Copy {
            node: member.name.clone(),
            is_voter: inventory.votes_in.contains(&report.shard),
            report: report.clone(),
            lacks: None,
        }));
    }
    found
}

fn witnesses(shard: ShardId, copies: &[Copy], survey: &Survey) -> Vec<Witness> {
    let of_followers = survey.answered.iter().filter_map(|node| {
        let seen = node.inventory.seen.iter().find(|seen| seen.shard == shard)?;
        Some(Witness { node: node.member.name.clone(), position: seen.position, wall_us: seen.wall_us })
    });
    let of_copies = copies.iter().map(|Copy { node, report, .. }| Witness {
        node: node.clone(),
        position: report.position,
        wall_us: report.wall_us,
    });
    of_followers.chain(of_copies).collect()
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

fn put_best_first(copies: &mut [Copy], loss: Loss) {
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
    if let Some(intact) = copies.iter().position(|copy| copy.has_all_its_rows() && is_recent(copy)) {
        copies[..=intact].rotate_right(1);
    }
}
