//! A connection's acknowledged writes to one object or link take effect in the order sent.

use std::collections::HashMap;

use super::Verdict;
use crate::evidence::{Deed, Evidence, Floor};
use crate::history::{Call, Exchange};

pub fn check(evidence: &Evidence) -> Verdict {
    let mut verdict = Verdict::new("pipelined writes keep their order");
    let mut last_writes: HashMap<_, Floor> = HashMap::new();
    for call in &evidence.history.calls {
        let Exchange::Write(write, Ok(ack)) = &call.exchange else { continue };
        let deed = &evidence.deeds[&write.mark];
        let Some((item, id2)) = write.change.target().filter(|_| acted_alone(deed, call)) else { continue };
        let timeline = &evidence.timelines[&item];
        let key = (call.connection, item, id2);

        // Writes that do not overlap are ordered by real time, under promise 3.
        if let Some(earlier) = last_writes.get(&key).filter(|earlier| earlier.call.answered > call.sent) {
            let is_after = match deed.found_nothing() {
                true => timeline.first_absence(id2, earlier.version, call.answered).is_some(),
                false => ack.version > earlier.version,
            };
            verdict.case((!is_after).then(|| format!("{call} took effect before {}", earlier.call)));
        }
        let version = if deed.found_nothing() { timeline.state_found(deed) } else { Some(ack.version) };
        last_writes.extend(version.map(|version| (key, Floor { version, call })));
    }
    verdict
}

/// Whether the effect was this attempt's, and not that of one on another connection.
fn acted_alone(deed: &Deed, call: &Call) -> bool {
    deed.attempts.iter().all(|other| other.id == call.id || other.was_refused() || other.sent > call.answered)
}
