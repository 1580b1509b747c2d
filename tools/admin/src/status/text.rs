//! Formats a cluster's status for a terminal.

use std::cmp::Reverse;
use std::time::{Duration, UNIX_EPOCH};

use liana_health::{Busiest, ControllerReport, DamageReport, Figures, NodeStatus, ShardState, Status};

use crate::table::table;

/// How many unhealthy nodes are listed without `--nodes`.
const MAX_NODES: usize = 20;
const MAX_PURGING_SHARDS: usize = 20;
const METRIC_HEADINGS: [&str; 9] =
    ["READS/S", "HITS", "READ P99", "WRITES/S", "WRITE P99", "FAILED/S", "LAG", "CORES", "CPU DELAY"];

pub fn render(status: &Status, every_node: bool) -> String {
    let mut sections = vec![regions(status)];
    let shown: Vec<_> = if every_node {
        status.nodes.iter().collect()
    } else {
        status.nodes.iter().filter(|node| node.problem.is_some()).take(MAX_NODES).collect()
    };
    if !shown.is_empty() {
        sections.push(nodes(&shown));
    }
    sections.extend(damage(status));
    sections.extend(purges(status));
    sections.extend(status.controller.iter().flat_map(|report| controller(report, every_node)));
    sections.extend(shards(status));
    sections.extend(status.upgrade.summary());
    sections.extend(status.notes.iter().map(|note| format!("Note: {note}.")));
    with_verdict(sections, status)
}

/// Joins the sections, and ends them with the warnings and the problems.
pub fn with_verdict(mut sections: Vec<String>, status: &Status) -> String {
    if !status.warnings.is_empty() {
        sections.push(
            status
                .warnings
                .iter()
                .map(|warning| format!("Warning: {warning}"))
                .collect::<Vec<_>>()
                .join("\n"),
        );
    }
    if status.problems.is_empty() {
        sections.push("The cluster is healthy.".into());
    } else {
        sections.push(
            status.problems.iter().map(|problem| format!("! {problem}")).collect::<Vec<_>>().join("\n"),
        );
        sections.push("docs/operate/troubleshooting.md says what to do.".into());
    }
    sections.join("\n\n")
}

fn regions(status: &Status) -> String {
    let rows = status.regions.iter().map(|region| {
        let nodes = status.nodes.iter().filter(|node| node.member.region == region.name);
        let healthy = nodes.clone().filter(|node| node.problem.is_none()).count();
        let primaries =
            status.shards.iter().filter(|shard| shard.primary_region.as_ref() == Some(&region.name)).count();
        let start = [region.name.clone(), format!("{healthy}/{}", nodes.count()), primaries.to_string()];
        start.into_iter().chain(cells(Some(&region.figures))).collect()
    });
    table(&[&["REGION", "HEALTHY NODES", "PRIMARIES"], &METRIC_HEADINGS[..]].concat(), rows)
}

fn nodes(nodes: &[&NodeStatus]) -> String {
    let rows = nodes.iter().map(|node| {
        let start = [node.member.name.clone(), node.problem.clone().unwrap_or_else(|| "healthy".into())];
        start.into_iter().chain(cells(node.figures.as_ref())).collect()
    });
    table(&[&["NODE", "STATE"], &METRIC_HEADINGS[..]].concat(), rows)
}

/// Lists the leaders that have found damage or keep quarantined copies, even if the cluster is healthy again.
fn damage(status: &Status) -> Option<String> {
    if status.damage == DamageReport::default() || status.awaits_bootstrap {
        return None;
    }
    let affected = status.nodes.iter().filter(|node| node.damage != DamageReport::default());
    let rows = affected.map(|node| {
        let DamageReport { found, repaired, rebuilding, copies_quarantined } = node.damage;
        let counts = [found, repaired, rebuilding as u64, copies_quarantined as u64];
        [node.member.name.clone()].into_iter().chain(counts.map(|count| count.to_string())).collect()
    });
    Some(table(&["NODE", "REPLICAS FOUND DAMAGED", "REPAIRED", "REBUILDING", "QUARANTINED COPIES"], rows))
}

/// Lists the shards on which `LINK.CLEAR` or `OBJ.PURGE` is still deleting links, with the most links left first.
fn purges(status: &Status) -> Option<String> {
    let mut shards: Vec<_> =
        status.shards.iter().filter_map(|shard| Some((shard.shard, shard.purges.as_ref()?))).collect();
    if shards.is_empty() {
        return None;
    }
    shards.sort_by_key(|(_, purges)| Reverse(purges.links_left));
    let rows = shards.into_iter().take(MAX_PURGING_SHARDS).map(|(shard, purges)| {
        vec![
            shard.to_string(),
            purges.unfinished.to_string(),
            purges.links_left.to_string(),
            purges.oldest_id.clone(),
        ]
    });
    Some(table(&["SHARD", "UNFINISHED PURGES", "LINKS LEFT", "ID OF THE OLDEST"], rows))
}

/// The leaders that are away, and the controller's decisions meanwhile. In full, also how even the work is.
fn controller(report: &ControllerReport, in_full: bool) -> Vec<String> {
    let mut sections = Vec::new();
    if !report.away.is_empty() {
        let rows = report.away.iter().take(if in_full { usize::MAX } else { MAX_NODES }).map(|leader| {
            let time = humantime::format_duration(Duration::from_secs(leader.seconds)).to_string();
            vec![
                leader.node.clone(),
                time,
                leader.replicas.to_string(),
                leader.outlook.as_str().replace('_', " "),
            ]
        });
        sections.push(table(&["LEADER", "AWAY FOR", "REPLICAS LEFT", "OUTLOOK"], rows));
    }
    if in_full {
        let share = |it: &Busiest| format!("{:.0}% ({})", 100.0 * it.ratio, it.node);
        let regions = report.busiest.chunk_by(|one, next| one.region == next.region);
        let rows =
            regions.map(|row| [row[0].region.clone()].into_iter().chain(row.iter().map(share)).collect());
        sections.push(table(&["REGION", "MOST BYTES", "MOST MISSES", "MOST PRIMARIES"], rows));
    }
    if !report.decisions.is_empty()
        && (in_full || !report.away.is_empty() || !report.slow.is_empty() || report.moving > 0)
    {
        let rows = report.decisions.iter().map(|decision| {
            let time = humantime::format_rfc3339_seconds(UNIX_EPOCH + Duration::from_secs(decision.at));
            vec![time.to_string(), decision.epoch.to_string(), decision.reason.clone()]
        });
        sections.push(table(&["DECIDED", "EPOCH", "BY THE CONTROLLER"], rows));
    }
    sections
}

fn shards(status: &Status) -> Option<String> {
    if status.awaits_bootstrap {
        return None;
    }
    let count = |state| status.shards.iter().filter(|shard| shard.state == state).count();
    let away = status
        .shards
        .iter()
        .filter(|shard| shard.primary_region.is_some() && shard.primary_region != shard.home);
    Some(format!(
        "{} shards, including the catalog: {} lost, {} without a primary, {} under-replicated, \
         {} with their primary outside the home region.",
        status.shards.len(),
        count(ShardState::Lost),
        count(ShardState::NoPrimary),
        count(ShardState::UnderReplicated),
        away.count()
    ))
}

fn cells(figures: Option<&Figures>) -> [String; METRIC_HEADINGS.len()] {
    let time = |ms: f64| match ms {
        ..10.0 => format!("{ms:.1} ms"),
        ..1000.0 => format!("{ms:.0} ms"),
        _ => format!("{:.1} s", ms / 1e3),
    };
    let cells = figures.map(|figures| {
        [
            Some(format!("{:.0}", figures.reads)),
            figures.hit_rate.map(|rate| format!("{:.1}%", 100.0 * rate)),
            figures.read_p99_ms.map(time),
            Some(format!("{:.0}", figures.writes)),
            figures.write_p99_ms.map(time),
            Some(format!("{:.0}", figures.failures.ceil())),
            figures.lag_ms.map(|ms| if ms < 10 { format!("{ms} ms") } else { time(ms as f64) }),
            Some(format!("{:.2}", figures.cores)),
            figures.scheduling_delay_ms.map(time),
        ]
    });
    cells.unwrap_or_default().map(|cell| cell.unwrap_or_else(|| "-".into()))
}
