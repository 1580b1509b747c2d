//! Checks promise 5: a count and a range that are read together belong to one version.

use std::collections::HashMap;

use super::Verdict;
use crate::analysis::{Analysis, AnomalyKind};
use crate::history::Item;

pub fn check(analysis: &Analysis) -> Verdict {
    let mut verdict = Verdict::new("5 count and range");
    let mut first_in_operation = HashMap::new();
    let mut first_at_version = HashMap::new();
    for observation in analysis.answered() {
        let version = observation.result().map(|result| result.version);
        let (first, first_version) = *first_in_operation
            .entry((observation.operation.id, observation.query.item))
            .or_insert((observation, version));
        if version != first_version {
            verdict.add_violation(format!("{first}, and in the same READ {observation}"));
        }

        // Two reads of one version must agree, even if writes with unknown outcomes leave the true count
        // open.
        if let (Item::List(..), Some(result)) = (observation.query.item, observation.result()) {
            let (first, count) = *first_at_version
                .entry((observation.query.item, version))
                .or_insert((observation, result.count));
            verdict.require(result.count == count, || {
                format!("{first} with count {count}, but {observation} with count {}", result.count)
            });
        }
    }
    verdict.extend(analysis.anomalies(AnomalyKind::Count).map(|anomaly| anomaly.text.clone()));
    verdict
}
