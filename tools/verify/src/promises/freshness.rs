//! The read options `FRESH` and `MAXAGE`.

use std::collections::BTreeMap;

use super::Verdict;
use crate::evidence::{Evidence, Floor, Sight, Staircase};
use crate::history::{Freshness, Item, MILLISECOND, Micros};

/// Being linearizable, a `FRESH` read also sees all that an earlier one saw.
pub fn fresh(evidence: &Evidence) -> Verdict {
    let mut verdict = Verdict::new("FRESH");
    let mut by_item: BTreeMap<Item, Vec<&Sight>> = BTreeMap::new();
    for sight in evidence.answered().filter(|sight| sight.freshness == Freshness::Fresh) {
        by_item.entry(sight.ask.item).or_default().push(sight);
    }
    for (item, sights) in by_item {
        let seen = sights
            .iter()
            .filter_map(|sight| Some(Floor { version: sight.view()?.version, call: sight.call }));
        let seen = Staircase::new(seen);
        for sight in sights {
            let floors =
                [&evidence.timelines[&item].acked, &seen].map(|floors| floors.before(sight.call.sent));
            if let Some(floor) = floors.into_iter().flatten().max_by_key(|floor| floor.version) {
                verdict.case(evidence.shortfall(sight, floor));
            }
        }
    }
    verdict
}

pub fn max_age(evidence: &Evidence, clock_skew: Micros) -> Verdict {
    let mut verdict = Verdict::new("MAXAGE");
    for sight in evidence.answered() {
        let Freshness::MaxAgeMs(age) = sight.freshness else { continue };
        let horizon =
            sight.call.sent.saturating_sub(age.saturating_mul(MILLISECOND)).saturating_sub(clock_skew);
        if let Some(floor) = evidence.timeline(sight).acked.before(horizon) {
            verdict.case(evidence.shortfall(sight, floor).map(|text| format!("with MAXAGE {age}, {text}")));
        }
    }
    verdict
}
