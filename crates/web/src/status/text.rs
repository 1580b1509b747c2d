//! A status, laid out for a terminal.

use liana_health::{Figures, NodeStatus, ShardState, Status};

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
    [Some(regions(status)), nodes, Some(shards(status)), Some(verdict)]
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
            status.shards.iter().filter(|shard| shard.led_from.as_ref() == Some(&region.name)).count();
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

fn shards(status: &Status) -> String {
    let count = |state| status.shards.iter().filter(|shard| shard.state == state).count();
    let away = status.shards.iter().filter(|shard| shard.led_from.is_some() && shard.led_from != shard.home);
    format!(
        "{} shards with the catalog's: {} without a leader, {} under-replicated, {} led away from home.",
        status.shards.len(),
        count(ShardState::Leaderless),
        count(ShardState::UnderReplicated),
        away.count()
    )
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

fn table(headings: &[&str], rows: impl Iterator<Item = Vec<String>>) -> String {
    let rows: Vec<Vec<String>> =
        [headings.iter().map(|&text| text.into()).collect()].into_iter().chain(rows).collect();
    let width = |column: usize| rows.iter().map(|row| row[column].len()).max().unwrap_or(0);
    let widths: Vec<_> = (0..headings.len()).map(width).collect();
    let line = |row: &Vec<String>| {
        let cells = row.iter().zip(&widths).map(|(cell, width)| format!("{cell:width$}  "));
        cells.collect::<String>().trim_end().to_owned()
    };
    rows.iter().map(line).collect::<Vec<_>>().join("\n")
}
