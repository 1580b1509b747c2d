//! Checks promise 1, durability: no acknowledged write is lost, and no refused write appears.

use std::collections::{BTreeSet, HashSet};

use super::Verdict;
use crate::analysis::{Analysis, AnomalyKind};
use crate::history::{Freshness, Purpose};

/// The final `FRESH` read-back must reach every acknowledged write, and show the state that those writes
/// produce.
pub fn kept(analysis: &Analysis) -> Verdict {
    let mut verdict = Verdict::new("1 saved: acknowledged writes");
    let (mut asked, mut read) = (BTreeSet::new(), BTreeSet::new());
    let read_back =
        analysis.observations.iter().filter(|observation| observation.operation.purpose == Purpose::ReadBack);
    for observation in read_back.filter(|observation| observation.freshness == Freshness::Fresh) {
        asked.insert(observation.query.item);
        if observation.answer.is_ok() {
            read.insert(observation.query.item);
            let bound = analysis.timeline(observation).acked.before(observation.operation.sent);
            verdict.extend(bound.and_then(|bound| analysis.staleness(observation, bound)));
        }
    }
    let anomalies = analysis
        .anomalies(AnomalyKind::State)
        .filter(|anomaly| anomaly.operation.purpose == Purpose::ReadBack);
    verdict.extend(anomalies.map(|anomaly| anomaly.text.clone()));
    verdict.extend(
        asked.difference(&read).map(|item| format!("no follower answered the final FRESH read of {item}")),
    );
    let changed = analysis.writes.values().filter(|write| write.acked_change().is_some());
    verdict.cases =
        changed.filter(|write| write.target().is_some_and(|(item, _)| read.contains(&item))).count();
    verdict
}

/// No read may show the id of a refused write. A delete leaves no id behind, so the checker for promise 3
/// catches a refused delete that took effect.
pub fn refusals(analysis: &Analysis) -> Verdict {
    let mut verdict = Verdict::new("1 saved: refused writes never appear");
    let refused = analysis.writes.values().filter(|write| write.sent().is_none());
    let mut unseen: HashSet<u64> = refused.map(|write| write.request.write_id).collect();
    verdict.cases = unseen.len();
    for observation in analysis.answered() {
        let links = observation.result().into_iter().flat_map(|result| &result.links);
        for link in links.filter(|link| unseen.remove(&link.write_id)) {
            let operation = analysis.writes[&link.write_id].attempts[0];
            let refusal = operation.failure().map_or("", |failure| &failure.text);
            verdict.add_violation(format!(
                "{operation} was refused with `{refusal}`, but {observation}, which contains that write"
            ));
        }
    }
    verdict
}
