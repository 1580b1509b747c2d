//! `ONCE`: a write that is sent again takes effect at most once, and gets its first answer.

use std::collections::HashMap;

use super::Verdict;
use crate::evidence::{Deed, Evidence, Sight};
use crate::history::{Code, Item};

pub fn check(evidence: &Evidence) -> Verdict {
    let mut verdict = Verdict::new("ONCE");
    let mut first_sights = HashMap::new();
    for sight in evidence.answered() {
        let Some(view) = sight.view() else { continue };
        for link in &view.links {
            let first = first_sights.entry((sight.ask.item, link.mark)).or_insert((view.version, sight));
            if view.version < first.0 {
                *first = (view.version, sight);
            }
        }
    }
    let repeated = |deed: &&Deed| deed.attempts.iter().filter(|call| !call.was_refused()).count() > 1;
    for deed in evidence.deeds.values().filter(|deed| deed.write.once) {
        let violation = second_answer(deed).or_else(|| earlier_effect(deed, &first_sights));
        if repeated(&deed) || violation.is_some() && deed.attempts.len() > 1 {
            verdict.case(violation);
        }
    }
    verdict
}

fn second_answer(deed: &Deed) -> Option<String> {
    let (first, ack) = deed.acked()?;
    deed.attempts.iter().find_map(|call| {
        let again = match (call.ack(), call.failure()) {
            (Some(again), _) if (again.result, again.version) != (ack.result, ack.version) => {
                format!("result {} and version {}", again.result, again.version)
            }
            (_, Some(failure)) if failure.code == Code::Conflict && call.sent > first.answered => {
                failure.text.clone()
            }
            _ => return None,
        };
        Some(format!("{first} got result {} and version {}, but {call} got {again}", ack.result, ack.version))
    })
}

/// An attempt whose answer was lost shows by its mark, at a version below the acknowledged one. An
/// effect above it breaks promise 3.
fn earlier_effect(deed: &Deed, first_sights: &HashMap<(Item, u64), (u64, &Sight)>) -> Option<String> {
    let ((call, ack), (item, _)) = (deed.acked()?, deed.target()?);
    let &(version, sight) = first_sights.get(&(item, deed.write.mark))?;
    (version < ack.version)
        .then(|| format!("{call} got version {}, but {sight}, which holds it already", ack.version))
}
