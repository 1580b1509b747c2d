//! Checks that a connection's acknowledged writes to one object or link take effect in the order of sending.

use std::collections::HashMap;

use super::Verdict;
use crate::analysis::{Analysis, LogicalWrite, LowerBound};
use crate::history::{Exchange, Operation};

pub fn check(analysis: &Analysis) -> Verdict {
    let mut verdict = Verdict::new("pipelined writes keep their order");
    let mut last_writes: HashMap<_, LowerBound> = HashMap::new();
    for op in &analysis.history.operations {
        let Exchange::Write(request, Ok(ack)) = &op.exchange else { continue };
        let write = &analysis.writes[&request.write_id];
        let Some((item, id2)) = request.change.target() else { continue };
        if !acted_alone(write, op) {
            continue;
        }
        let timeline = &analysis.timelines[&item];
        let key = (op.connection, item, id2);

        // Only overlapping writes are checked here. Promise 3 orders the other writes by real time.
        if let Some(earlier) = last_writes.get(&key).filter(|earlier| earlier.op.answered > op.sent) {
            let is_after = if write.is_no_op() {
                timeline.first_absence(id2, earlier.version, op.answered).is_some()
            } else {
                ack.version > earlier.version
            };
            verdict.require(is_after, || format!("{op} took effect before {}", earlier.op));
        }
        let version = if write.is_no_op() { timeline.no_op_min_version(write) } else { Some(ack.version) };
        if let Some(version) = version {
            last_writes.insert(key, LowerBound { version, op });
        }
    }
    verdict
}

/// Whether this attempt certainly caused the write's effect, because no other attempt can have caused it.
fn acted_alone(write: &LogicalWrite, op: &Operation) -> bool {
    write.attempts.iter().all(|other| other.id == op.id || other.was_refused() || other.sent > op.answered)
}
