//! An assessment and its steps, laid out for a terminal.

use std::time::{Duration, UNIX_EPOCH};

use liana_graph::ShardId;
use liana_graph::recovery::{CopyState, Loss, Unreadable};
use liana_health::{explain_loss, name_shards};
use liana_web::table::table;

use super::assessment::{Assessment, Copy, LostShard, Span};
use super::plan::{NO_COPY_ADVICE, Step};

/// How many of a copy's unreadable parts fit in the listing. An order names them all.
const PARTS_SHOWN: usize = 4;
const UNSEEN: &str =
    "Writes that no surviving node has seen leave no trace. If there were any, they are lost too.";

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

/// What the steps lose. `is_confirmed` says whether they are about to be carried out.
pub fn steps(steps: &[Step], assessment: &Assessment, is_confirmed: bool) -> String {
    if steps.is_empty() {
        return "There is nothing to do.".into();
    }
    let line = |step: &Step| {
        let (copy, shard) = (&step.copy, title(step.shard(), assessment));
        let source = format!("copy {} on {}", copy.report.number, copy.node);
        if !step.recovers() {
            format!("  Of {shard}, delete {source}, which has writes until {}.", time(copy.report.wall_us))
        } else if copy.is_empty() {
            format!("  Start {shard} empty, on {}. This loses everything that it held.", copy.node)
        } else {
            format!("  Recover {shard} from {source}. This loses {}.", losses(copy, usize::MAX))
        }
    };
    let heading = if is_confirmed { "Carrying out:" } else { "With --accept-loss, this command would:" };
    format!("{heading}\n{}", steps.iter().map(line).collect::<Vec<_>>().join("\n"))
}

/// What the operator should know and do after the steps.
pub fn epilogue(steps: &[Step], assessment: &Assessment, connect: &str, has_waited: bool) -> String {
    let recovered: Vec<_> = steps.iter().filter(|step| step.recovers()).map(Step::shard).collect();
    if recovered.is_empty() {
        return format!("Copies deleted: {}.", steps.len());
    }
    let state = if has_waited { "Serving again" } else { "Recovery has begun" };
    let mut lines = vec![format!("\n{state}: {}.", name_shards(&recovered))];
    lines.push(format!("What could not be salvaged is listed above.\n{UNSEEN}"));
    if recovered.contains(&assessment.catalog_shard) {
        lines.push(
            "The catalog was recovered, so look at LINK.TYPES. Lists know their types by number: define any \
             missing types\nagain in their first order, before any new type."
                .into(),
        );
    }
    lines.push(format!(
        "A link may now lack its inverse. To repair that:\n  liana check --connect {connect} --repair"
    ));
    lines.join("\n")
}

fn lost_shard(lost: &LostShard, assessment: &Assessment) -> String {
    let mut lines =
        vec![format!("Lost: {}, because {}.", title(lost.shard, assessment), explain_loss(lost.loss))];
    if let Some(seen) = &lost.furthest_seen {
        let (node, index, time) = (&seen.node, seen.position.entry.index, time(seen.wall_us));
        lines.push(format!("  Furthest seen: log index {index}, written {time}, by {node}."));
    }
    if !lost.empty_voters.is_empty() {
        let nodes: Vec<_> = lost.empty_voters.iter().map(|copy| copy.node.as_str()).collect();
        lines.push(format!("  Voters whose working copy is empty: {}.", nodes.join(", ")));
    }
    if lost.copies.is_empty() {
        lines.push("  No copy survives.".into());
        return lines.join("\n");
    }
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
    lines.push(table(
        &["", "NODE", "ROLE", "COPY", "STATE", "LOG INDEX", "APPLIED UNTIL", "CHOOSING IT LOSES"],
        rows,
    ));
    lines.join("\n")
}

fn leaderless(assessment: &Assessment) -> Option<String> {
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
        lines.push("If the voters' own disks can be put back, do that instead: it loses nothing.".into());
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
        lines.push(format!(
            "No copy of {} survives. Restore a backup into a new cluster, or start from nothing:\n  \
             {command} --shard {shard} --empty --accept-loss",
            name_shards(&gone)
        ));
    }
    Some(lines.join("\n"))
}

fn title(shard: ShardId, assessment: &Assessment) -> String {
    let note = if shard == assessment.catalog_shard { " (the catalog)" } else { "" };
    format!("shard {shard}{note}")
}

fn state(state: CopyState) -> &'static str {
    match state {
        CopyState::Live => "intact",
        CopyState::Rebuilding => "out of date",
        CopyState::Damaged => "damaged",
        CopyState::Superseded => "superseded",
    }
}

fn losses(copy: &Copy, most_parts: usize) -> String {
    let unreadable = &copy.report.unreadable;
    let mut parts: Vec<_> = copy.lacks.map(span).into_iter().collect();
    if parts.is_empty() && copy.report.state == CopyState::Rebuilding {
        parts.push(format!("any writes after {}", time(copy.report.wall_us)));
    }
    parts.extend(unreadable.iter().take(most_parts).map(part));
    if unreadable.len() > most_parts {
        parts.push(format!("{} more parts", unreadable.len() - most_parts));
    }
    if parts.is_empty() { "nothing that any node has seen".into() } else { parts.join("; ") }
}

fn span(Span { from_us, to_us }: Span) -> String {
    let Some(from_us) = from_us else { return format!("writes from an unknown time until {}", time(to_us)) };
    let length = match Duration::from_micros(to_us - from_us) {
        short if short.as_secs() < 60 => format!("{:.1} s", short.as_secs_f64().max(0.1)),
        long => humantime::format_duration(Duration::from_secs(long.as_secs())).to_string(),
    };
    format!("up to {length} of writes, from {}", time(from_us))
}

fn part(part: &Unreadable) -> String {
    let ids = |first: u64, last: u64| match (first, last >= i64::MAX as u64) {
        (0, true) => "any id".to_owned(),
        (_, true) => format!("ids from {first} up"),
        _ => format!("ids {first} to {last}"),
    };
    match *part {
        Unreadable::Items { first, last } => {
            format!("unreadable objects and lists with {}", ids(first, last))
        }
        Unreadable::Links { first, last } => {
            format!("unreadable links of long lists with {}", ids(first, last))
        }
        Unreadable::Bookkeeping => "unreadable ONCE keys or undelivered inverse writes".into(),
        Unreadable::Unverified => "possibly any other part, since the copy could not be verified".into(),
        Unreadable::Log => "the newest writes, if they are in the unreadable part of its log".into(),
    }
}

fn time(unix_us: u64) -> String {
    /// The end of the year 9999, which is the last time that the format has.
    const LAST: u64 = 253_402_300_799_000_000;
    match unix_us {
        1..=LAST => {
            humantime::format_rfc3339_seconds(UNIX_EPOCH + Duration::from_micros(unix_us)).to_string()
        }
        _ => "an unknown time".into(),
    }
}
