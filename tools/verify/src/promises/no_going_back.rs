//! Promise 8: on one connection, reads without options never see an item's version fall.

use std::collections::HashMap;

use super::Verdict;
use crate::evidence::{Evidence, Floor};
use crate::history::BODY;

pub fn check(evidence: &Evidence) -> Verdict {
    let mut verdict = Verdict::new("8 no going back");
    // A connection answers in order, so each list rises in time; only rises in version are kept.
    let mut seen: HashMap<_, Vec<Floor>> = HashMap::new();
    for sight in evidence.answered().filter(|sight| sight.is_plain()) {
        let call = sight.call;
        let floors = seen.entry((call.connection, sight.ask.item)).or_default();
        let floor = floors.iter().rev().find(|floor| floor.call.answered < call.sent).copied();
        if let Some(floor) = floor {
            verdict.case(evidence.shortfall(sight, floor));
        }
        // Nil stands for the oldest delete that it can have been.
        let version = sight.view().map(|view| view.version).or_else(|| {
            evidence.timeline(sight).first_absence(
                BODY,
                floor.map_or(0, |floor| floor.version),
                call.answered,
            )
        });
        if let Some(version) = version.filter(|&version| version > floors.last().map_or(0, |top| top.version))
        {
            floors.push(Floor { version, call });
        }
    }
    verdict
}
