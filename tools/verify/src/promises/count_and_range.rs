//! Promise 5: a count and a range that are read together are of one version.

use std::collections::HashMap;

use super::Verdict;
use crate::evidence::{Evidence, FlawKind};
use crate::history::Item;

pub fn check(evidence: &Evidence) -> Verdict {
    let mut verdict = Verdict::new("5 count and range");
    let (mut first_in_call, mut first_at_version) = (HashMap::new(), HashMap::new());
    for sight in evidence.answered() {
        let version = sight.view().map(|view| view.version);
        let (first, first_version) =
            *first_in_call.entry((sight.call.id, sight.ask.item)).or_insert((sight, version));
        verdict.extend((version != first_version).then(|| format!("{first}, and in the same READ {sight}")));

        // This holds even where unknown writes leave the true count in doubt.
        if let (Item::List(..), Some(view)) = (sight.ask.item, sight.view()) {
            let (first, count) =
                *first_at_version.entry((sight.ask.item, version)).or_insert((sight, view.count));
            let differs = view.count != count;
            verdict.case(
                differs.then(|| format!("{first} with count {count}, but {sight} with count {}", view.count)),
            );
        }
    }
    verdict.extend(evidence.flaws(FlawKind::Count).map(|flaw| flaw.text.clone()));
    verdict
}
