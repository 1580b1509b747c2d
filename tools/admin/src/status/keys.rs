//! `liana status --keys`: shows which keys the nodes have loaded.

use std::collections::BTreeMap;

use liana_health::{KeysReport, Status};

use crate::table::table;

const HEADINGS: [&str; 6] = ["NODES", "TRUSTS", "SIGNED BY", "DAYS LEFT", "REVOKED", "USERS"];

/// Nodes that agree share a row, so a change has reached every node when there is only one row.
pub fn render(status: &Status) -> String {
    let mut groups = BTreeMap::<_, Vec<&str>>::new();
    for node in &status.nodes {
        let missing = if node.figures.is_some() { "no keys" } else { "no answer" };
        let cells = node.keys.as_ref().map_or_else(|| [missing, "-", "-", "-", "-"].map(String::from), cells);
        groups.entry(cells).or_default().push(&node.member.name);
    }
    let largest = groups.values().map(Vec::len).max();
    let rows = groups.into_iter().map(|(cells, names)| {
        let nodes = match names.len() {
            count if count == status.nodes.len() => format!("all {count}"),
            count if count > 3 && Some(count) == largest => format!("{count} nodes ({}, ...)", names[0]),
            _ => names.join(", "),
        };
        [nodes].into_iter().chain(cells).collect()
    });
    table(&HEADINGS, rows)
}

fn cells(keys: &KeysReport) -> [String; HEADINGS.len() - 1] {
    [
        keys.trusts.join(", "),
        keys.signed_by.clone(),
        keys.days_left().map_or("expired".into(), |days| days.to_string()),
        keys.revoked.to_string(),
        keys.users_digest.clone(),
    ]
}
