//! `IFVERSION v` fails with `CONFLICT` unless the object's version is `v`, and only then.

use super::Verdict;
use crate::evidence::{Deed, Evidence, Timeline};
use crate::history::{BODY, Call, Code};

pub fn check(evidence: &Evidence) -> Verdict {
    let mut verdict = Verdict::new("IFVERSION");
    for deed in evidence.deeds.values() {
        let (Some(expected), Some((item, _))) = (deed.write.if_version, deed.target()) else { continue };
        let timeline = &evidence.timelines[&item];
        if deed.acked().is_some() {
            verdict.case(wrongly_passed(timeline, deed, expected));
        }
        let is_conflict =
            |call: &&&Call| call.failure().is_some_and(|failure| failure.code == Code::Conflict);
        for call in deed.attempts.iter().filter(is_conflict) {
            verdict.case(wrongly_failed(timeline, call, expected));
        }
    }
    verdict
}

/// That the result tells truly whether the object was there is checked with promise 3.
fn wrongly_passed(timeline: &Timeline, deed: &Deed, expected: u64) -> Option<String> {
    let ((call, ack), found) = (deed.acked()?, deed.found()?);
    let previous = timeline.versions.range(..ack.version).next_back().copied().unwrap_or(0);
    let is_wrong = match found {
        true => expected == 0 || previous > expected || ack.version <= expected,
        false => expected != 0,
    };
    let state = if found { format!("at version {previous} or later") } else { "absent".into() };
    is_wrong.then(|| format!("{call} passed IFVERSION {expected}, though the object was {state}"))
}

/// Wrong only if the object stood still, at the expected version, for as long as the call ran.
fn wrongly_failed(timeline: &Timeline, call: &Call, expected: u64) -> Option<String> {
    let standing = timeline.acked.version_before(call.sent);
    if timeline.may_have_passed(standing, call.answered) {
        return None;
    }
    let is_absent =
        timeline.first_absence(BODY, standing, call.answered).is_some_and(|from| from <= standing);
    let version = if is_absent { 0 } else { standing };
    (version == expected).then(|| format!("{call} got CONFLICT, though the object's version was {expected}"))
}
