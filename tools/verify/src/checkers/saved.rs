//! Checks promise 1, durability: no acknowledged write is lost, and no refused write appears.

use std::collections::{BTreeSet, HashSet};

use super::Verdict;
use crate::analysis::{Analysis, AnomalyKind};
use crate::history::{Freshness, Purpose};

/// The final `FRESH` read-back must reach every acknowledged write, and show the state that those writes
/// produce.
pub fn kept(analysis: &Analysis) -> Verdict {
    let mut verdict = Verdict::new("1 saved: acknowledged writes");
    let mut requested = BTreeSet::new();
    let mut answered = BTreeSet::new();
    let read_back = analysis.observations.iter().filter(|read| read.op.purpose == Purpose::ReadBack);
    for read in read_back.filter(|read| read.freshness == Freshness::Fresh) {
        requested.insert(read.query.item);
        if read.answer.is_ok() {
            answered.insert(read.query.item);
            let bound = analysis.timeline(read).acked.before(read.op.sent);
            verdict.extend(bound.and_then(|bound| analysis.staleness(read, bound)));
        }
    }
    let anomalies =
        analysis.anomalies(AnomalyKind::State).filter(|anomaly| anomaly.op.purpose == Purpose::ReadBack);
    verdict.extend(anomalies.map(|anomaly| anomaly.text.clone()));
    verdict.extend(
        requested
            .difference(&answered)
            .map(|item| format!("no follower answered the final FRESH read of {item}")),
    );
    let changed = analysis.writes.values().filter(|write| write.acked_change().is_some());
    verdict.cases =
        changed.filter(|write| write.target().is_some_and(|(item, _)| answered.contains(&item))).count();
    verdict
}

/// No read may show the id of a refused write. A delete leaves no id behind, so the checker for promise 3
/// catches a refused delete that took effect.
pub fn refusals(analysis: &Analysis) -> Verdict {
    let mut verdict = Verdict::new("1 saved: refused writes never appear");
    let refused = analysis.writes.values().filter(|write| write.sent().is_none());
    let mut unseen: HashSet<u64> = refused.map(|write| write.request.write_id).collect();
    verdict.cases = unseen.len();
    for read in analysis.answered() {
        let links = read.result().into_iter().flat_map(|result| &result.links);
        for link in links.filter(|link| unseen.remove(&link.write_id)) {
            let op = analysis.writes[&link.write_id].attempts[0];
            let refusal = op.failure().map_or("", |failure| &failure.text);
            verdict.add_violation(format!(
                "{op} was refused with `{refusal}`, but {read}, which contains that write"
            ));
        }
    }
    verdict
}
