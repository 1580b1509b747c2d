//! Promise 3: each item has one write order that respects real time, and a read returns exactly
//! the state at its version.

use super::Verdict;
use crate::evidence::{Deed, Evidence, FlawKind};
use crate::history::Item;

pub fn reads(evidence: &Evidence) -> Verdict {
    let mut verdict = Verdict::new("3 one order: reads show their version");
    verdict.cases = evidence.answered().filter(|sight| sight.view().is_some()).count();
    let flaws = evidence.flaws(FlawKind::State).filter(|flaw| flaw.call.ack().is_none());
    verdict.extend(flaws.map(|flaw| flaw.text.clone()));
    verdict
}

pub fn writes(evidence: &Evidence) -> Verdict {
    let mut verdict = Verdict::new("3 one order: write results and real time");
    for deed in evidence.deeds.values().filter(|deed| deed.acked().is_some()) {
        verdict.case(if deed.found_nothing() { missed(evidence, deed) } else { out_of_turn(evidence, deed) });
    }
    let flaws = evidence.flaws(FlawKind::State).filter(|flaw| flaw.call.ack().is_some());
    verdict.extend(flaws.map(|flaw| flaw.text.clone()));
    verdict
}

/// A write comes after every version that anyone had been told of; otherwise that one was undone.
fn out_of_turn(evidence: &Evidence, deed: &Deed) -> Option<String> {
    let ((call, ack), (item, _), sent) = (deed.acked()?, deed.target()?, deed.sent()?);
    let timeline = &evidence.timelines[&item];
    let floors = [timeline.known.before(sent), timeline.acked.before(sent)];
    match floors.into_iter().flatten().find(|floor| floor.version >= ack.version) {
        Some(floor) => Some(format!(
            "{call} got version {}, though {} had reached {} before it was sent",
            ack.version, floor.call, floor.version
        )),
        None => (ack.version == 0).then(|| format!("{call} changed {item} and got version 0")),
    }
}

/// A write finds nothing only if there was nothing at some moment while it ran.
fn missed(evidence: &Evidence, deed: &Deed) -> Option<String> {
    let ((call, ack), (item, _), sent) = (deed.acked()?, deed.target()?, deed.sent()?);
    let timeline = &evidence.timelines[&item];
    if timeline.state_found(deed).is_none() {
        return Some(format!("{call} found nothing, though its target was there throughout"));
    }
    let is_present_version = match item {
        Item::Object(_) => ack.version == 0,
        Item::List(..) => ack.version >= timeline.acked.version_before(sent),
    };
    (!is_present_version)
        .then(|| format!("{call} found nothing, and {} is not the present version", ack.version))
}
