//! A status, laid out for a terminal.

use liana_health::{DamageReport, Figures, NodeStatus, ShardState, Status};

use crate::table::table;

/// Of the nodes in trouble, unless all are asked for.
const MOST_NODES: usize = 20;
const FIGURES: [&str; 8] =
    ["READS/S", "HITS", "READ P99", "WRITES/S", "WRITE P99", "FAILED/S", "LAG", "CORES"];

pub fn of(status: &Status, every_node: bool) -> String {
    let verdict = match &status.problems[..] {
        [] => "All is well.".into(),
        problems => problems.iter().map(|problem| format!("! {problem}")).collect::<Vec<_>>().join("\n"),
    };
    let shown = status.nodes.iter().filter(|node| every_node || node.problem.is_some());
    let shown: Vec<_> = shown.take(if every_node { usize::MAX } else { MOST_NODES }).collect();
    let nodes = (!shown.is_empty()).then(|| nodes(&shown));
    [Some(regions(status)), nodes, damage(status), shards(status), Some(verdict)]
        .into_iter()
        .flatten()
        .collect::<Vec<_>>()
        .join("\n\n")
}

fn regions(status: &Status) -> String {
    let rows = status.regions.iter().map(|region| {
        let nodes = status.nodes.iter().filter(|node| node.member.region == region.name);
        let well = nodes.clone().filter(|node| node.problem.is_none()).count();
        let leads =
            status.shards.iter().filter(|shard| shard.primary_region.as_ref() == Some(&region.name)).count();
        let start = [region.name.clone(), format!("{well}/{}", nodes.count()), leads.to_string()];
        start.into_iter().chain(cells(Some(&region.figures))).collect()
    });
    table(&[&["REGION", "NODES WELL", "LEADS"], &FIGURES[..]].concat(), rows)
}

fn nodes(nodes: &[&NodeStatus]) -> String {
    let rows = nodes.iter().map(|node| {
        let start = [node.member.name.clone(), node.problem.clone().unwrap_or_else(|| "well".into())];
        start.into_iter().chain(cells(node.figures.as_ref())).collect()
    });
    table(&[&["NODE", "STATE"], &FIGURES[..]].concat(), rows)
}

/// The leaders that have met damage or keep copies aside, even if all is well again.
fn damage(status: &Status) -> Option<String> {
    if status.damage == DamageReport::default() || status.awaits_bootstrap {
        return None;
    }
    let affected = status.nodes.iter().filter(|node| node.damage != DamageReport::default());
    let rows = affected.map(|node| {
        let DamageReport { found, repaired, rebuilding, copies_quarantined: copies_set_aside } = node.damage;
        let counts = [found, repaired, rebuilding as u64, copies_set_aside as u64];
        [node.member.name.clone()].into_iter().chain(counts.map(|count| count.to_string())).collect()
    });
    Some(table(&["NODE", "REPLICAS FOUND DAMAGED", "REPAIRED", "REBUILDING", "COPIES SET ASIDE"], rows))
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
        "{} shards with the catalog's: {} lost, {} without a leader, {} under-replicated, {} led away from home.",
        status.shards.len(),
        count(ShardState::Lost),
        count(ShardState::NoPrimary),
        count(ShardState::UnderReplicated),
        away.count()
    ))
}

fn cells(figures: Option<&Figures>) -> [String; FIGURES.len()] {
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
            figures.lag_ms.map(|ms| time(ms as f64)),
            Some(format!("{:.2}", figures.cores)),
        ]
    });
    cells.unwrap_or_default().map(|cell| cell.unwrap_or_else(|| "-".into()))
}
