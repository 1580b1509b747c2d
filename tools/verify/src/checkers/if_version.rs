//! Checks that a write with `IFVERSION v` fails with `CONFLICT` exactly when the object's version is not `v`.

use super::Verdict;
use crate::analysis::{Analysis, LogicalWrite, Timeline};
use crate::history::{BODY, FailureCode, Operation};

pub fn check(analysis: &Analysis) -> Verdict {
    let mut verdict = Verdict::new("IFVERSION");
    for write in analysis.writes.values() {
        let (Some(expected), Some((item, _))) = (write.request.if_version, write.target()) else { continue };
        let timeline = &analysis.timelines[&item];
        if write.acked().is_some() {
            verdict.case(wrongly_passed(timeline, write, expected));
        }
        let is_conflict =
            |op: &&&Operation| op.failure().is_some_and(|failure| failure.code == FailureCode::Conflict);
        for op in write.attempts.iter().filter(is_conflict) {
            verdict.case(wrongly_failed(timeline, op, expected));
        }
    }
    verdict
}

/// Finds a write that succeeded although the version did not match. This relies on the write's result to say
/// whether the object existed, which the checker for promise 3 verifies.
fn wrongly_passed(timeline: &Timeline, write: &LogicalWrite, expected: u64) -> Option<String> {
    let ((op, ack), found) = (write.acked()?, write.target_existed()?);
    let previous = timeline.versions.range(..ack.version).next_back().copied().unwrap_or(0);
    let version_matched =
        if found { expected != 0 && previous <= expected && expected < ack.version } else { expected == 0 };
    if version_matched {
        return None;
    }
    let state = if found { format!("at version {previous} or later") } else { "absent".into() };
    Some(format!("{op} passed IFVERSION {expected}, though the object was {state}"))
}

/// Finds a wrong `CONFLICT`. It is certainly wrong only if the object had the expected version for the whole
/// operation.
fn wrongly_failed(timeline: &Timeline, op: &Operation, expected: u64) -> Option<String> {
    let acked_version = timeline.acked.version_before(op.sent);
    if timeline.may_have_exceeded(acked_version, op.answered) {
        return None;
    }
    let is_absent =
        timeline.first_absence(BODY, acked_version, op.answered).is_some_and(|from| from <= acked_version);
    let version = if is_absent { 0 } else { acked_version };
    if version != expected {
        return None;
    }
    Some(format!("{op} got CONFLICT, though the object's version was {expected}"))
}
