//! Lists what is lost, what survives, and what the operator can do about it.

use crate::table::table;
use liana_health::{explain_loss, name_shards};
use liana_model::recovery::Loss;

use super::phrases::{UNSEEN_WRITES_WARNING, losses, state, time, title};
use crate::recover::assessment::{Assessment, LostShard};
use crate::recover::copy::ShardCopy;
use crate::recover::plan::NO_COPY_ADVICE;

/// How many of a copy's unreadable parts the listing shows. A recovery's own output shows them all.
const MAX_PARTS_LISTED: usize = 4;

/// What `liana recover` prints when no flag asks for an action. `command` starts each suggested command.
pub fn listing(assessment: &Assessment, command: &str) -> String {
    let mut sections = Vec::new();
    if assessment.lost.is_empty() {
        sections.push("No shard is known to be lost.".to_owned());
    } else if assessment.awaits_bootstrap {
        sections.push(format!(
            "No node that answered has any history. If the cluster is new, run `liana bootstrap`.\n\
             If it is not, {NO_COPY_ADVICE}:\n  {command} --all --empty --accept-loss"
        ));
    } else {
        sections.extend(assessment.lost.iter().map(|lost| lost_shard(lost, assessment)));
    }
    sections.extend(without_primary(assessment));
    sections.extend(quarantined(assessment, command));
    sections.extend(damaged_folders(assessment));
    sections.extend(unapplied_writes(assessment));
    sections.extend(unreachable(assessment));
    sections.extend(next_steps(assessment, command));
    sections.join("\n\n")
}

fn lost_shard(lost: &LostShard, assessment: &Assessment) -> String {
    let reason = explain_loss(lost.loss, lost.has_one_replica);
    let mut lines = vec![format!("Lost: {}, because {reason}.", title(lost.shard, assessment))];
    if let Some(seen) = &lost.furthest_seen {
        let index = seen.position.entry.index;
        let time = time(seen.wall_us);
        lines
            .push(format!("  Latest known write: log index {index}, written {time}, seen by {}.", seen.node));
    }
    // A voter that has quarantined a damaged copy runs on an empty copy, but it appears in the table instead.
    let has_nothing = |voter: &&str| lost.copies.iter().all(|copy| copy.node != *voter);
    let empty: Vec<_> = lost.empty_voters.iter().map(|copy| copy.node.as_str()).filter(has_nothing).collect();
    if !empty.is_empty() {
        lines.push(format!("  Voters that have no copy: {}.", empty.join(", ")));
    }
    lines.push(if lost.copies.is_empty() { "  No copy survives.".into() } else { copy_table(lost) });
    lines.join("\n")
}

fn copy_table(lost: &LostShard) -> String {
    let rows = lost.copies.iter().enumerate().map(|(rank, copy)| {
        let mark = if rank == 0 { "  *" } else { "" };
        let role = if copy.is_voter { "voter" } else { "learner" };
        let report = &copy.report;
        vec![
            mark.into(),
            copy.node.clone(),
            role.into(),
            report.number.to_string(),
            state(report.state).into(),
            report.last_entry.index.to_string(),
            time(report.wall_us),
            losses(copy, MAX_PARTS_LISTED),
        ]
    });
    table(&["", "NODE", "ROLE", "COPY", "STATE", "LOG INDEX", "APPLIED UNTIL", "CHOOSING IT LOSES"], rows)
}

pub(super) fn without_primary(assessment: &Assessment) -> Option<String> {
    if assessment.without_primary.is_empty() {
        return None;
    }
    Some(format!(
        "Without a primary, but not known to be lost: {}. Start the voters that are down.\n\
             If a voter's disk is permanently lost, start it with an empty folder, and run this command again.",
        name_shards(&assessment.without_primary)
    ))
}

fn quarantined(assessment: &Assessment, command: &str) -> Option<String> {
    if assessment.quarantined.is_empty() {
        return None;
    }
    let rows = assessment.quarantined.iter().map(|ShardCopy { node, report, .. }| {
        let shard = format!("  {}", report.shard);
        vec![shard, node.clone(), report.number.to_string(), state(report.state).into(), time(report.wall_us)]
    });
    Some(format!(
        "Quarantined copies of shards that are not lost:\n{}\n\
         A node deletes a damaged copy once it has been rebuilt. To delete the superseded ones:\n  \
         {command} --discard --accept-loss",
        table(&["  SHARD", "NODE", "COPY", "STATE", "APPLIED UNTIL"], rows)
    ))
}

fn damaged_folders(assessment: &Assessment) -> Option<String> {
    if assessment.damaged_folders.is_empty() {
        return None;
    }
    let lines = assessment.damaged_folders.iter().map(|it| format!("\n  {}: {}", it.node, it.path));
    let heading = "These folders keep the originals of damaged files. Everything readable in them is already in the copies.\n\
        Delete them by hand once every shard serves:";
    Some(format!("{heading}{}", lines.collect::<String>()))
}

pub(super) fn unapplied_writes(assessment: &Assessment) -> Option<String> {
    if assessment.unapplied_writes.is_empty() {
        return None;
    }
    let lines = assessment.unapplied_writes.iter().map(|it| format!("\n  {}: {}", it.node, it.path));
    let heading = "These folders list the writes that a recovery has not applied. Some may have been acknowledged, and some refused.\n\
        The runbook's \"Unapplied writes\" says how to read them. Delete them by hand afterwards:";
    Some(format!("{heading}{}", lines.collect::<String>()))
}

fn unreachable(assessment: &Assessment) -> Option<String> {
    if assessment.unreachable.is_empty() {
        return None;
    }
    let lines = assessment.unreachable.iter().map(|it| format!("\n  {}: {}", it.node, it.reason));
    let heading = "These nodes did not answer, so what they hold or have seen is not counted:";
    Some(format!("{heading}{}", lines.collect::<String>()))
}

fn next_steps(assessment: &Assessment, command: &str) -> Option<String> {
    if assessment.lost.is_empty() || assessment.awaits_bootstrap {
        return None;
    }
    let mut lines = vec!["Nothing was changed.".to_owned()];
    if assessment.lost.iter().any(|lost| lost.loss == Loss::Majority) {
        lines.push(
            "If a disk was swapped or is not mounted, put the right one back instead: that loses nothing."
                .into(),
        );
    }
    if let Some((lost, copy)) = assessment.lost.iter().find_map(|lost| Some((lost, lost.copies.first()?))) {
        lines.push(UNSEEN_WRITES_WARNING.into());
        lines.push(format!(
            "To recover every shard from its recommended copy (*):\n  {command} --all --accept-loss"
        ));
        lines.push(format!(
            "To choose a copy:\n  {command} --shard {} --from {} --copy {} --accept-loss",
            lost.shard, copy.node, copy.report.number
        ));
    }
    let gone: Vec<_> = assessment.lost.iter().filter(|it| it.copies.is_empty()).map(|it| it.shard).collect();
    if let Some(shard) = gone.first() {
        let which =
            if gone.len() == assessment.lost.len() { "--all".into() } else { format!("--shard {shard}") };
        lines.push(format!(
            "No copy of {} survives. Restore a backup into a new cluster, or start with no data:\n  \
             {command} {which} --empty --accept-loss",
            name_shards(&gone)
        ));
    }
    Some(lines.join("\n"))
}
