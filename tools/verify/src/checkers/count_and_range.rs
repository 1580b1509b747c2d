//! Checks promise 5: a count and a range that are read together belong to one version.

use std::collections::HashMap;

use super::Verdict;
use crate::analysis::{Analysis, AnomalyKind};
use crate::history::Item;

pub fn check(analysis: &Analysis) -> Verdict {
    let mut verdict = Verdict::new("5 count and range");
    let mut first_in_operation = HashMap::new();
    let mut first_at_version = HashMap::new();
    for read in analysis.answered() {
        let version = read.result().map(|result| result.version);
        let (first, first_version) =
            *first_in_operation.entry((read.op.id, read.query.item)).or_insert((read, version));
        if version != first_version {
            verdict.add_violation(format!("{first}, and in the same READ {read}"));
        }

        // Two reads of one version must agree, even if writes with unknown outcomes leave the true count
        // open.
        if let (Item::List(..), Some(result)) = (read.query.item, read.result()) {
            let (first, count) =
                *first_at_version.entry((read.query.item, version)).or_insert((read, result.count));
            verdict.require(result.count == count, || {
                format!("{first} with count {count}, but {read} with count {}", result.count)
            });
        }
    }
    verdict.extend(analysis.anomalies(AnomalyKind::Count).map(|anomaly| anomaly.text.clone()));
    verdict
}
