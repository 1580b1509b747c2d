//! Checks `ONCE`: a write that is sent again takes effect at most once, and gets the same answer again.

use std::collections::HashMap;

use super::Verdict;
use crate::analysis::{Analysis, LogicalWrite, Observation};
use crate::history::{FailureCode, Item};

pub fn check(analysis: &Analysis) -> Verdict {
    let mut verdict = Verdict::new("ONCE");
    // For each item and write id, the read with the lowest version that shows the write.
    let mut first_observations = HashMap::new();
    for read in analysis.answered() {
        let Some(result) = read.result() else { continue };
        for link in &result.links {
            let first =
                first_observations.entry((read.query.item, link.write_id)).or_insert((result.version, read));
            if result.version < first.0 {
                *first = (result.version, read);
            }
        }
    }
    for write in analysis.writes.values().filter(|write| write.request.once) {
        let unrefused_attempts = write.attempts.iter().filter(|op| !op.was_refused()).count();
        let violation = second_answer(write).or_else(|| earlier_effect(write, &first_observations));
        if unrefused_attempts > 1 || (violation.is_some() && write.attempts.len() > 1) {
            verdict.case(violation);
        }
    }
    verdict
}

/// Finds an attempt whose answer contradicts the first acknowledgment.
fn second_answer(write: &LogicalWrite) -> Option<String> {
    let (first, ack) = write.acked()?;
    write.attempts.iter().find_map(|op| {
        let again = match (op.ack(), op.failure()) {
            (Some(again), _) if (again.result, again.version) != (ack.result, ack.version) => {
                format!("result {} and version {}", again.result, again.version)
            }
            (_, Some(failure)) if failure.code == FailureCode::Conflict && op.sent > first.answered => {
                failure.text.clone()
            }
            _ => return None,
        };
        Some(format!("{first} got result {} and version {}, but {op} got {again}", ack.result, ack.version))
    })
}

/// Finds an attempt that took effect although its answer was lost: a read then shows the write's id at a
/// version below the acknowledged version. The checker for promise 3 catches a second effect above that
/// version.
fn earlier_effect(
    write: &LogicalWrite,
    first_observations: &HashMap<(Item, u64), (u64, &Observation)>,
) -> Option<String> {
    let ((op, ack), (item, _)) = (write.acked()?, write.target()?);
    let &(version, read) = first_observations.get(&(item, write.request.write_id))?;
    if version >= ack.version {
        return None;
    }
    Some(format!("{op} got version {}, but {read}, which already contains that write", ack.version))
}
