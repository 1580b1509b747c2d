//! `OBJ.ADD` never hands out an id that exists or was handed out before.

use std::collections::HashMap;

use super::Verdict;
use crate::evidence::Evidence;
use crate::history::Change;

/// An id that exists also makes the write's result disagree with promise 3.
pub fn check(evidence: &Evidence) -> Verdict {
    let mut verdict = Verdict::new("OBJ.ADD gives new ids");
    let mut owners = HashMap::new();
    for deed in evidence.deeds.values().filter(|deed| matches!(deed.write.change, Change::Add(_))) {
        if let Some((call, ack)) = deed.acked() {
            let owner = owners.insert(ack.result, call);
            verdict.case(owner.map(|owner| format!("{owner} and {call} both got id {}", ack.result)));
        }
    }
    verdict
}
