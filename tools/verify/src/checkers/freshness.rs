//! Checks the read options `FRESH` and `MAXAGE`.

use std::collections::BTreeMap;

use super::Verdict;
use crate::analysis::{Analysis, LowerBound, LowerBounds, Observation};
use crate::history::{Freshness, Item, MILLISECOND, Micros};

/// A `FRESH` read is linearizable. It must see every acknowledged write, and all that an earlier `FRESH` read
/// saw.
pub fn fresh(analysis: &Analysis) -> Verdict {
    let mut verdict = Verdict::new("FRESH");
    let mut by_item: BTreeMap<Item, Vec<&Observation>> = BTreeMap::new();
    for observation in analysis.answered().filter(|observation| observation.freshness == Freshness::Fresh) {
        by_item.entry(observation.query.item).or_default().push(observation);
    }
    for (item, observations) in by_item {
        let seen = observations.iter().filter_map(|observation| {
            Some(LowerBound { version: observation.result()?.version, operation: observation.operation })
        });
        let seen = LowerBounds::new(seen);
        for observation in observations {
            let bounds = [&analysis.timelines[&item].acked, &seen]
                .map(|bounds| bounds.before(observation.operation.sent));
            if let Some(bound) = bounds.into_iter().flatten().max_by_key(|bound| bound.version) {
                verdict.case(analysis.staleness(observation, bound));
            }
        }
    }
    verdict
}

/// A `MAXAGE` read must see every write that was acknowledged more than its age, plus the clock skew,
/// earlier.
pub fn max_age(analysis: &Analysis, clock_skew: Micros) -> Verdict {
    let mut verdict = Verdict::new("MAXAGE");
    for observation in analysis.answered() {
        let Freshness::MaxAgeMs(age) = observation.freshness else { continue };
        let horizon = observation
            .operation
            .sent
            .saturating_sub(age.saturating_mul(MILLISECOND))
            .saturating_sub(clock_skew);
        if let Some(bound) = analysis.timeline(observation).acked.before(horizon) {
            verdict.case(
                analysis.staleness(observation, bound).map(|text| format!("with MAXAGE {age}, {text}")),
            );
        }
    }
    verdict
}
