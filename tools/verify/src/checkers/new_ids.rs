//! Checks that `OBJ.ADD` never returns an id that exists or was returned before.

use std::collections::HashMap;

use super::Verdict;
use crate::analysis::Analysis;
use crate::history::Change;

/// Looks for an id that was returned twice. The checker for promise 3 catches an id that already existed.
pub fn check(analysis: &Analysis) -> Verdict {
    let mut verdict = Verdict::new("OBJ.ADD gives new ids");
    let mut owners = HashMap::new();
    for write in analysis.writes.values().filter(|write| matches!(write.request.change, Change::Add(_))) {
        if let Some((op, ack)) = write.acked() {
            let owner = owners.insert(ack.result, op);
            verdict.case(owner.map(|owner| format!("{owner} and {op} both got id {}", ack.result)));
        }
    }
    verdict
}
