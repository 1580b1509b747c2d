//! Checks promise 3: each item has one write order that respects real time, and a read returns exactly the
//! state at the version that it reports.

use super::Verdict;
use crate::analysis::{Analysis, AnomalyKind, LogicalWrite};
use crate::history::Item;

/// Reports the reads that the replay could not explain.
pub fn reads(analysis: &Analysis) -> Verdict {
    let mut verdict = Verdict::new("3 one order: reads match their version");
    verdict.cases = analysis.answered().filter(|read| read.result().is_some()).count();
    let anomalies = analysis.anomalies(AnomalyKind::State).filter(|anomaly| anomaly.op.ack().is_none());
    verdict.extend(anomalies.map(|anomaly| anomaly.text.clone()));
    verdict
}

/// Checks each acknowledged write's version against real time, and its result against the replay.
pub fn writes(analysis: &Analysis) -> Verdict {
    let mut verdict = Verdict::new("3 one order: write results and real time");
    for write in analysis.writes.values().filter(|write| write.acked().is_some()) {
        verdict.case(if write.is_no_op() {
            wrong_no_op(analysis, write)
        } else {
            violates_real_time(analysis, write)
        });
    }
    let anomalies = analysis.anomalies(AnomalyKind::State).filter(|anomaly| anomaly.op.ack().is_some());
    verdict.extend(anomalies.map(|anomaly| anomaly.text.clone()));
    verdict
}

/// A write's version must be above every version that a client had seen before the write was sent.
fn violates_real_time(analysis: &Analysis, write: &LogicalWrite) -> Option<String> {
    let ((op, ack), (item, _), sent) = (write.acked()?, write.target()?, write.sent()?);
    let timeline = &analysis.timelines[&item];
    let bounds = [timeline.known.before(sent), timeline.acked.before(sent)];
    match bounds.into_iter().flatten().find(|bound| bound.version >= ack.version) {
        Some(bound) => Some(format!(
            "{op} got version {}, though {} had reached {} before it was sent",
            ack.version, bound.op, bound.version
        )),
        None if ack.version == 0 => Some(format!("{op} changed {item} and got version 0")),
        None => None,
    }
}

/// A write may report an absent target only if the target was absent at some moment during the write.
fn wrong_no_op(analysis: &Analysis, write: &LogicalWrite) -> Option<String> {
    let ((op, ack), (item, _), sent) = (write.acked()?, write.target()?, write.sent()?);
    let timeline = &analysis.timelines[&item];
    if timeline.no_op_min_version(write).is_none() {
        return Some(format!("{op} found its target absent, though the target existed the whole time"));
    }
    let is_present_version = match item {
        Item::Object(_) => ack.version == 0,
        Item::List(..) => ack.version >= timeline.acked.version_before(sent),
    };
    if is_present_version {
        return None;
    }
    Some(format!(
        "{op} found its target absent, but returned {}, which is not the item's version",
        ack.version
    ))
}
