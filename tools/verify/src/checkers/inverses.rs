//! Checks that a link and its inverse apply their writes in the same order, and end up equal.

use std::collections::{BTreeMap, BTreeSet};

use super::Verdict;
use crate::analysis::Analysis;
use crate::history::{Change, Edge, Item, Purpose, ReadResult, Selection};

pub fn check(analysis: &Analysis) -> Verdict {
    let mut verdict = Verdict::new("inverse links agree");
    let final_lists = final_lists(analysis);
    let orders = orders(analysis);
    for (edge, inverse) in written_pairs(analysis) {
        let content = |side: Edge| {
            let link =
                final_lists.get(&side.list())?.as_ref()?.links.iter().find(|link| link.id2 == side.id2);
            Some(link.map(|link| (link.time, link.write_id)))
        };
        if let (Some(forward), Some(backward)) = (content(edge), content(inverse)) {
            verdict.require(forward == backward, || {
                format!(
                    "{edge:?} ends with (time, write) {forward:?}, but its inverse ends with {backward:?}"
                )
            });
        }
        if let (Some(forward), Some(backward)) = (orders.get(&edge), orders.get(&inverse))
            && let Some((first, second)) = swapped(forward, backward)
        {
            verdict.add_violation(format!(
                "{edge:?} applied write {first} before {second}, but its inverse did not"
            ));
        }
    }
    verdict
}

/// Every written link that has an inverse, paired with that inverse.
fn written_pairs(analysis: &Analysis) -> BTreeSet<(Edge, Edge)> {
    let edges = analysis.writes.values().flat_map(|write| match write.request.change {
        Change::Link { edge, .. } | Change::Unlink(edge) => Some(edge),
        Change::Retype { edge, to, .. } => Some(Edge { kind: to, ..edge }),
        _ => None,
    });
    edges.filter_map(|edge| edge.inverse().map(|inverse| (edge.min(inverse), edge.max(inverse)))).collect()
}

/// The lists as they were read back. A list is `None` if the reads disagree, which can happen when a write
/// with an unknown outcome takes effect during the read-back.
fn final_lists<'h>(analysis: &Analysis<'h>) -> BTreeMap<Item, Option<&'h ReadResult>> {
    let mut lists = BTreeMap::new();
    let read_back = analysis.answered().filter(|read| read.op.purpose == Purpose::ReadBack);
    for read in read_back.filter(|read| read.query.selection == Selection::Whole) {
        let held = lists.entry(read.query.item).or_insert(read.result());
        if *held != read.result() {
            *held = None;
        }
    }
    lists
}

/// For each link, maps the id of each write to a version at which the link held that write's data.
fn orders(analysis: &Analysis) -> BTreeMap<Edge, BTreeMap<u64, u64>> {
    let mut orders: BTreeMap<Edge, BTreeMap<u64, u64>> = BTreeMap::new();
    for write in analysis.writes.values() {
        if let (Change::Link { edge, .. }, Some((_, ack))) = (&write.request.change, write.acked()) {
            orders.entry(*edge).or_default().insert(write.request.write_id, ack.version);
        }
    }
    for read in analysis.answered().filter(|read| read.query.item.has_inverse()) {
        let (Item::List(id1, kind), Some(result)) = (read.query.item, read.result()) else {
            continue;
        };
        for link in &result.links {
            orders
                .entry(Edge { id1, kind, id2: link.id2 })
                .or_default()
                .entry(link.write_id)
                .or_insert(result.version);
        }
    }
    orders
}

/// Finds two writes that a link and its inverse applied in opposite orders.
fn swapped(forward: &BTreeMap<u64, u64>, backward: &BTreeMap<u64, u64>) -> Option<(u64, u64)> {
    let mut shared: Vec<_> =
        forward.iter().filter_map(|(&write_id, at)| Some((at, backward.get(&write_id)?, write_id))).collect();
    shared.sort_unstable();
    shared.windows(2).find(|pair| pair[0].1 > pair[1].1).map(|pair| (pair[0].2, pair[1].2))
}
