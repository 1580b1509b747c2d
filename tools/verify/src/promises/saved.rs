//! Promise 1: no acknowledged write is lost, and no refused write appears.

use std::collections::{BTreeSet, HashSet};

use super::Verdict;
use crate::evidence::{Evidence, FlawKind};
use crate::history::{Freshness, Purpose};

/// The `FRESH` read-back reaches every acknowledged write, and shows the state that they add up to.
pub fn kept(evidence: &Evidence) -> Verdict {
    let mut verdict = Verdict::new("1 saved: acknowledged writes");
    let (mut asked, mut read) = (BTreeSet::new(), BTreeSet::new());
    let read_back = evidence.sights.iter().filter(|sight| sight.call.purpose == Purpose::ReadBack);
    for sight in read_back.filter(|sight| sight.freshness == Freshness::Fresh) {
        asked.insert(sight.ask.item);
        if sight.answer.is_ok() {
            read.insert(sight.ask.item);
            let floor = evidence.timeline(sight).acked.before(sight.call.sent);
            verdict.extend(floor.and_then(|floor| evidence.shortfall(sight, floor)));
        }
    }
    let flaws = evidence.flaws(FlawKind::State).filter(|flaw| flaw.call.purpose == Purpose::ReadBack);
    verdict.extend(flaws.map(|flaw| flaw.text.clone()));
    verdict.extend(asked.difference(&read).map(|item| format!("no follower could read {item} back FRESH")));
    let landed = evidence.deeds.values().filter(|deed| deed.landed().is_some());
    verdict.cases = landed.filter(|deed| deed.target().is_some_and(|(item, _)| read.contains(&item))).count();
    verdict
}

/// A refused delete that took effect has no mark to show. It breaks promise 3 instead.
pub fn refusals(evidence: &Evidence) -> Verdict {
    let mut verdict = Verdict::new("1 saved: refused writes never appear");
    let refused = evidence.deeds.values().filter(|deed| deed.sent().is_none());
    let mut unseen: HashSet<u64> = refused.map(|deed| deed.write.mark).collect();
    verdict.cases = unseen.len();
    for sight in evidence.answered() {
        let links = sight.view().into_iter().flat_map(|view| &view.links);
        for link in links.filter(|link| unseen.remove(&link.mark)) {
            let call = evidence.deeds[&link.mark].attempts[0];
            let refusal = call.failure().map_or("", |failure| &failure.text);
            verdict.extend([format!("{call} was refused with `{refusal}`, yet {sight}, which holds it")]);
        }
    }
    verdict
}
