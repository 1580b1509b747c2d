//! What survives of each lost shard, gathered from the nodes' inventories.

use liana_health::{ShardState, ShardStatus, Status};
use liana_model::ShardId;
use liana_model::cluster::Role;
use liana_model::history::HistoryId;
use liana_model::recovery::{CopyReport, CopyState, Loss, Recovery, Remedies, Unreadable, histories_seen};
use serde::Serialize;

use super::copy::{ShardCopy, Witness};
use super::ranking::{find_missing_writes, put_best_first};
use crate::nodes::{Survey, SurveyedNode, UnreachableNode};

/// Everything that the listing shows and that a plan is based on.
#[derive(Debug, Serialize)]
pub struct Assessment {
    /// No node that answered has any history.
    pub awaits_bootstrap: bool,
    pub catalog_shard: ShardId,
    pub lost: Vec<LostShard>,
    /// The shards that have no primary, and are not known to be lost.
    pub without_primary: Vec<ShardId>,
    /// The quarantined copies of shards that are not lost.
    pub quarantined: Vec<ShardCopy>,
    /// The originals of damaged files.
    pub damaged_folders: Vec<NodeFolder>,
    /// The writes that recoveries have not applied.
    pub unapplied_writes: Vec<NodeFolder>,
    pub unreachable: Vec<UnreachableNode>,
}

#[derive(Debug, Serialize)]
pub struct LostShard {
    pub shard: ShardId,
    pub loss: Loss,
    #[serde(skip)]
    pub has_one_replica: bool,
    /// The latest point in the shard's history that any node has seen.
    pub furthest_seen: Option<Witness>,
    /// The copies that hold any of the shard's history. The first is the one recommended.
    pub copies: Vec<ShardCopy>,
    /// The voters' live copies that are empty.
    pub empty_voters: Vec<ShardCopy>,
    /// The template for a recovery order. It starts above every history, term and version that is known for the shard.
    #[serde(skip)]
    template: Recovery,
}

/// A folder that a node keeps for the operator.
#[derive(Debug, Serialize)]
pub struct NodeFolder {
    pub node: String,
    pub path: String,
}

impl Assessment {
    pub fn new(status: &Status, survey: &Survey) -> Assessment {
        let lost = status.shards.iter().filter_map(|it| LostShard::new(it, survey));
        let lost: Vec<_> = lost.collect();
        let is_lost = |shard| lost.iter().any(|it| it.shard == shard);
        let mut quarantined: Vec<_> = copies(survey, |it| is_quarantined(it.state) && !is_lost(it.shard));
        quarantined.sort_by_key(|copy| copy.report.shard);
        let damaged_folders = survey.answered.iter().flat_map(|SurveyedNode { member, inventory }| {
            let folder = |path: &String| NodeFolder { node: member.name.clone(), path: path.clone() };
            inventory.damaged_folders.iter().map(folder)
        });
        Assessment {
            awaits_bootstrap: status.awaits_bootstrap,
            catalog_shard: status.shards.last().map_or(0, |catalog| catalog.shard),
            lost,
            without_primary: status
                .shards
                .iter()
                .filter(|it| it.state == ShardState::NoPrimary)
                .map(|it| it.shard)
                .collect(),
            quarantined,
            damaged_folders: damaged_folders.collect(),
            unapplied_writes: unapplied_writes(survey),
            unreachable: survey.unreachable.clone(),
        }
    }

    /// The leaders that did not answer. They may hold better copies than any that was found.
    pub fn unreachable_leaders(&self) -> Vec<&str> {
        self.unreachable.iter().filter(|it| it.role == Role::Leader).map(|it| it.node.as_str()).collect()
    }
}

impl LostShard {
    /// Returns `None` if the shard is not lost.
    fn new(status: &ShardStatus, survey: &Survey) -> Option<LostShard> {
        let shard = status.shard;
        let loss = status.loss?;
        let all = copies(survey, |copy| copy.shard == shard);
        let witnesses = witnesses(shard, &all, survey);
        let template = recovery_template(shard, &all, &witnesses, survey);
        let (mut empty_voters, mut copies): (Vec<_>, Vec<_>) = all.into_iter().partition(ShardCopy::is_empty);
        empty_voters.retain(|copy| copy.is_voter && !is_quarantined(copy.report.state));
        find_missing_writes(&mut copies, &witnesses, loss);
        put_best_first(&mut copies, empty_voters.len(), loss);
        let seen = witnesses.into_iter().filter(|witness| witness.position.version > 0);
        let furthest_seen = seen.max_by_key(|it| (it.position.history, it.position.entry.index));
        let has_one_replica = status.replicas == 1;
        Some(LostShard { shard, loss, has_one_replica, furthest_seen, copies, empty_voters, template })
    }

    /// The order that recovers the shard from this copy.
    pub fn recovery_from(&self, copy: &CopyReport, allows_duplicates: bool) -> Recovery {
        let remedies = Remedies { accepted: copy.doubt, allows_duplicates, ..self.template.remedies.clone() };
        Recovery {
            copy: copy.number,
            accepted_damage: Unreadable::digest(&copy.unreadable),
            remedies,
            ..self.template
        }
    }
}

pub fn unapplied_writes(survey: &Survey) -> Vec<NodeFolder> {
    let folder = |SurveyedNode { member, inventory }: &SurveyedNode| {
        Some(NodeFolder { node: member.name.clone(), path: inventory.unapplied_writes.clone()? })
    };
    survey.answered.iter().filter_map(folder).collect()
}

fn is_quarantined(state: CopyState) -> bool {
    matches!(state, CopyState::Damaged | CopyState::Superseded)
}

pub fn copies(survey: &Survey, is_wanted: impl Fn(&CopyReport) -> bool) -> Vec<ShardCopy> {
    let mut found = Vec::new();
    for SurveyedNode { member, inventory } in &survey.answered {
        found.extend(inventory.copies.iter().filter(|report| is_wanted(report)).map(|report| ShardCopy {
            node: member.name.clone(),
            is_voter: inventory.votes_in.contains(&report.shard),
            report: report.clone(),
            missing_writes: None,
        }));
    }
    found
}

fn witnesses(shard: ShardId, copies: &[ShardCopy], survey: &Survey) -> Vec<Witness> {
    let of_followers = survey.answered.iter().filter_map(|node| {
        let seen =
            node.inventory.seen.iter().find(|seen| seen.shard == shard && seen.position.is_possible())?;
        Some(Witness { node: node.member.name.clone(), position: seen.position, wall_us: seen.wall_us })
    });
    let of_copies = copies.iter().map(|ShardCopy { node, report, .. }| Witness {
        node: node.clone(),
        position: report.position,
        wall_us: report.wall_us,
    });
    of_followers.chain(of_copies).collect()
}

fn recovery_template(
    shard: ShardId,
    copies: &[ShardCopy],
    witnesses: &[Witness],
    survey: &Survey,
) -> Recovery {
    let copies_of_all_shards = survey.answered.iter().flat_map(|node| &node.inventory.copies);
    let positions = || witnesses.iter().map(|witness| witness.position);
    let terms = copies.iter().map(|copy| copy.report.term).chain(positions().map(|it| it.entry.term));
    Recovery {
        shard,
        copy: 0,
        accepted_damage: 0,
        remedies: Remedies {
            seen: Some(histories_seen(copies.iter().map(|it| &it.report), positions())),
            ..Remedies::default()
        },
        above_history: HistoryId::covering(positions().map(|it| it.history)),
        above_term: terms.max().unwrap_or(0),
        above_version: positions().map(|it| it.version).max().unwrap_or(0),
        above_type: copies_of_all_shards.clone().map(|copy| copy.highest_type).max().unwrap_or(0),
        above_cursor: copies_of_all_shards.map(|copy| copy.highest_cursor).max().unwrap_or(0),
    }
}
