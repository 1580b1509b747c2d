//! What is lost, what survives, and what the operator can do about it.

use crate::table::table;
use liana_health::{explain_loss, name_shards};
use liana_model::recovery::Loss;

use super::phrases::{UNSEEN, losses, state, time, title};
use crate::recover::assessment::{Assessment, LostShard};
use crate::recover::copy::Copy;
use crate::recover::plan::NO_COPY_ADVICE;

/// How many of a copy's unreadable parts fit in the listing. An order names them all.
const PARTS_SHOWN: usize = 4;

/// What `liana recover` prints when it is given no order. `command` starts each suggested command.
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
    sections.extend(leaderless(assessment));
    sections.extend(set_aside(assessment, command));
    sections.extend(damaged_folders(assessment));
    sections.extend(silent(assessment));
    sections.extend(next_steps(assessment, command));
    sections.join("\n\n")
}

fn lost_shard(lost: &LostShard, assessment: &Assessment) -> String {
    let reason = explain_loss(lost.loss, lost.has_one_replica);
    let mut lines = vec![format!("Lost: {}, because {reason}.", title(lost.shard, assessment))];
    if let Some(seen) = &lost.furthest_seen {
        let (node, index, time) = (&seen.node, seen.position.entry.index, time(seen.wall_us));
        lines.push(format!("  Furthest seen: log index {index}, written {time}, by {node}."));
    }
    // A voter that has set a damaged copy aside works on an empty one, and is in the table.
    let has_nothing = |voter: &&str| lost.copies.iter().all(|copy| copy.node != *voter);
    let empty: Vec<_> = lost.empty_voters.iter().map(|copy| copy.node.as_str()).filter(has_nothing).collect();
    if !empty.is_empty() {
        lines.push(format!("  Voters that have no copy: {}.", empty.join(", ")));
    }
    lines.push(if lost.copies.is_empty() { "  No copy survives.".into() } else { copy_table(lost) });
    lines.join("\n")
}

fn copy_table(lost: &LostShard) -> String {
    let rows = lost.copies.iter().enumerate().map(|(place, copy)| {
        let mark = if place == 0 { "  *" } else { "" };
        let role = if copy.is_voter { "voter" } else { "learner" };
        let (report, node) = (&copy.report, copy.node.clone());
        let (number, index) = (report.number.to_string(), report.last_entry.index.to_string());
        vec![
            mark.into(),
            node,
            role.into(),
            number,
            state(report.state).into(),
            index,
            time(report.wall_us),
            losses(copy, PARTS_SHOWN),
        ]
    });
    table(&["", "NODE", "ROLE", "COPY", "STATE", "LOG INDEX", "APPLIED UNTIL", "CHOOSING IT LOSES"], rows)
}

pub(super) fn leaderless(assessment: &Assessment) -> Option<String> {
    (!assessment.leaderless.is_empty()).then(|| {
        format!(
            "Without a primary, but not known to be lost: {}. Start the voters that are down.\n\
             If a voter's disk is gone for good, start it with an empty folder, and run this command again.",
            name_shards(&assessment.leaderless)
        )
    })
}

fn set_aside(assessment: &Assessment, command: &str) -> Option<String> {
    if assessment.set_aside.is_empty() {
        return None;
    }
    let rows = assessment.set_aside.iter().map(|Copy { node, report, .. }| {
        let (shard, number) = (format!("  {}", report.shard), report.number.to_string());
        vec![shard, node.clone(), number, state(report.state).into(), time(report.wall_us)]
    });
    Some(format!(
        "Copies set aside, of shards that are not lost:\n{}\n\
         A node deletes a damaged copy once it has been rebuilt. To delete the superseded ones:\n  \
         {command} --discard --accept-loss",
        table(&["  SHARD", "NODE", "COPY", "STATE", "APPLIED UNTIL"], rows)
    ))
}

fn damaged_folders(assessment: &Assessment) -> Option<String> {
    let lines = assessment.damaged_folders.iter().map(|it| format!("\n  {}: {}", it.node, it.path));
    let heading = "These folders keep the originals of damaged files. All that could be read in them is in the copies.\n\
        Delete them by hand once every shard serves:";
    (!assessment.damaged_folders.is_empty()).then(|| format!("{heading}{}", lines.collect::<String>()))
}

fn silent(assessment: &Assessment) -> Option<String> {
    let lines = assessment.silent.iter().map(|it| format!("\n  {}: {}", it.node, it.reason));
    let heading = "These nodes did not answer, so what they hold or have seen is not counted:";
    (!assessment.silent.is_empty()).then(|| format!("{heading}{}", lines.collect::<String>()))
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
        let (shard, node, number) = (lost.shard, &copy.node, copy.report.number);
        lines.push(UNSEEN.into());
        lines.push(format!(
            "To recover every shard from its recommended copy (*):\n  {command} --all --accept-loss"
        ));
        lines.push(format!(
            "To choose a copy:\n  {command} --shard {shard} --from {node} --copy {number} --accept-loss"
        ));
    }
    let gone: Vec<_> = assessment.lost.iter().filter(|it| it.copies.is_empty()).map(|it| it.shard).collect();
    if let Some(shard) = gone.first() {
        let which =
            if gone.len() == assessment.lost.len() { "--all".into() } else { format!("--shard {shard}") };
        lines.push(format!(
            "No copy of {} survives. Restore a backup into a new cluster, or start from nothing:\n  \
             {command} {which} --empty --accept-loss",
            name_shards(&gone)
        ));
    }
    Some(lines.join("\n"))
}
