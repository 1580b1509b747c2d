//! Checks promise 8, monotonic reads: on one connection, plain reads never see an item's version decrease.

use std::collections::HashMap;

use super::Verdict;
use crate::analysis::{Analysis, LowerBound};
use crate::history::BODY;

pub fn check(analysis: &Analysis) -> Verdict {
    let mut verdict = Verdict::new("8 no going back");
    // A connection answers in order, so each list of bounds is sorted by time. Only rising versions are kept.
    let mut seen: HashMap<_, Vec<LowerBound>> = HashMap::new();
    for read in analysis.answered().filter(|read| read.is_plain()) {
        let op = read.op;
        let bounds = seen.entry((op.connection, read.query.item)).or_default();
        let bound = bounds.iter().rev().find(|bound| bound.op.answered < op.sent).copied();
        if let Some(bound) = bound {
            verdict.case(analysis.staleness(read, bound));
        }
        // A nil answer has no version. Assume the oldest delete that explains it, which favours the cluster.
        let version = read.result().map(|result| result.version).or_else(|| {
            analysis.timeline(read).first_absence(BODY, bound.map_or(0, |bound| bound.version), op.answered)
        });
        let highest_seen = bounds.last().map_or(0, |top| top.version);
        if let Some(version) = version
            && version > highest_seen
        {
            bounds.push(LowerBound { version, op });
        }
    }
    verdict
}
