//! The two sides of a link take their writes in one order, and end up agreeing.

use std::collections::{BTreeMap, BTreeSet};

use super::Verdict;
use crate::evidence::Evidence;
use crate::history::{Change, Edge, Item, Part, Purpose, View};

pub fn check(evidence: &Evidence) -> Verdict {
    let mut verdict = Verdict::new("inverse links agree");
    let (at_rest, orders) = (lists_at_rest(evidence), orders(evidence));
    for (edge, mirror) in written_pairs(evidence) {
        let content = |side: Edge| {
            let link = at_rest.get(&side.list())?.as_ref()?.links.iter().find(|link| link.id2 == side.id2);
            Some(link.map(|link| (link.time, link.mark)))
        };
        if let (Some(here), Some(there)) = (content(edge), content(mirror)) {
            let differ = here != there;
            verdict.case(
                differ.then(|| format!("at rest {edge:?} has (time, mark) {here:?}, its mirror {there:?}")),
            );
        }
        if let (Some(here), Some(there)) = (orders.get(&edge), orders.get(&mirror)) {
            let swap = swapped(here, there);
            verdict.extend(swap.map(|(a, b)| format!("{edge:?} took mark {a} before {b}, its mirror after")));
        }
    }
    verdict
}

fn written_pairs(evidence: &Evidence) -> BTreeSet<(Edge, Edge)> {
    let edges = evidence.deeds.values().flat_map(|deed| match deed.write.change {
        Change::Link { edge, .. } | Change::Unlink(edge) => Some(edge),
        Change::Retype { edge, to, .. } => Some(Edge { kind: to, ..edge }),
        _ => None,
    });
    edges.filter_map(|edge| edge.mirror().map(|mirror| (edge.min(mirror), edge.max(mirror)))).collect()
}

/// The lists as they were read back; `None` where an unknown write landed in the middle of that.
fn lists_at_rest<'h>(evidence: &Evidence<'h>) -> BTreeMap<Item, Option<&'h View>> {
    let mut lists = BTreeMap::new();
    let read_back = evidence.answered().filter(|sight| sight.call.purpose == Purpose::ReadBack);
    for sight in read_back.filter(|sight| sight.ask.part == Part::Whole) {
        let held = lists.entry(sight.ask.item).or_insert(sight.view());
        *held = held.filter(|&view| Some(view) == sight.view());
    }
    lists
}

/// For each side, a version at which each mark was its value.
fn orders(evidence: &Evidence) -> BTreeMap<Edge, BTreeMap<u64, u64>> {
    let mut orders: BTreeMap<Edge, BTreeMap<u64, u64>> = BTreeMap::new();
    for deed in evidence.deeds.values() {
        if let (Change::Link { edge, .. }, Some((_, ack))) = (&deed.write.change, deed.acked()) {
            orders.entry(*edge).or_default().insert(deed.write.mark, ack.version);
        }
    }
    for sight in evidence.answered().filter(|sight| sight.ask.item.has_inverse()) {
        let (Item::List(id1, kind), Some(view)) = (sight.ask.item, sight.view()) else { continue };
        for link in &view.links {
            orders
                .entry(Edge { id1, kind, id2: link.id2 })
                .or_default()
                .entry(link.mark)
                .or_insert(view.version);
        }
    }
    orders
}

/// Two marks that the sides took in opposite orders.
fn swapped(here: &BTreeMap<u64, u64>, there: &BTreeMap<u64, u64>) -> Option<(u64, u64)> {
    let mut shared: Vec<_> =
        here.iter().filter_map(|(&mark, at)| Some((at, there.get(&mark)?, mark))).collect();
    shared.sort_unstable();
    shared.windows(2).find(|pair| pair[0].1 > pair[1].1).map(|pair| (pair[0].2, pair[1].2))
}
