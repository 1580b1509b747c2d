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
    for read in analysis.answered().filter(|read| read.freshness == Freshness::Fresh) {
        by_item.entry(read.query.item).or_default().push(read);
    }
    for (item, observations) in by_item {
        let seen = observations
            .iter()
            .filter_map(|read| Some(LowerBound { version: read.result()?.version, op: read.op }));
        let seen = LowerBounds::new(seen);
        for read in observations {
            let bounds = [&analysis.timelines[&item].acked, &seen].map(|bounds| bounds.before(read.op.sent));
            if let Some(bound) = bounds.into_iter().flatten().max_by_key(|bound| bound.version) {
                verdict.case(analysis.staleness(read, bound));
            }
        }
    }
    verdict
}

/// A `MAXAGE` read must see every write that was acknowledged more than its age, plus the clock skew,
/// earlier.
pub fn max_age(analysis: &Analysis, clock_skew: Micros) -> Verdict {
    let mut verdict = Verdict::new("MAXAGE");
    for read in analysis.answered() {
        let Freshness::MaxAgeMs(age) = read.freshness else { continue };
        let horizon = read.op.sent.saturating_sub(age.saturating_mul(MILLISECOND)).saturating_sub(clock_skew);
        if let Some(bound) = analysis.timeline(read).acked.before(horizon) {
            verdict.case(analysis.staleness(read, bound).map(|text| format!("with MAXAGE {age}, {text}")));
        }
    }
    verdict
}
