//! Promise 4: writes soon show everywhere, and followers soon catch up after a fault.

use std::collections::{BTreeMap, HashMap};

use super::{FIVE_SECONDS, Verdict};
use crate::evidence::{Evidence, Sight};
use crate::history::{Call, CallId, Code, Fault, Item, Micros, Purpose, SECOND, seconds};

const SERVING_FULLY: Micros = 30 * SECOND;

/// With no fault, 99% of writes are visible everywhere within a second. Every follower polls the
/// probes' objects, so those writes are the sample.
pub fn visibility(evidence: &Evidence) -> Verdict {
    let mut verdict = Verdict::new("4 convergence: 99% visible in 1 s");
    let mut lags: Vec<(Micros, &Call)> = probe_lags(evidence).into_values().collect();
    lags.sort_by_key(|&(lag, call)| (lag, call.id));
    verdict.cases = lags.len();
    let Some(&(longest, _)) = lags.last() else { return verdict };
    let at = |percent: usize| seconds(lags[(lags.len() - 1) * percent / 100].0);
    verdict.figures.push(format!(
        "last seen missing after: median {}, 99% {}, most {}",
        at(50),
        at(99),
        seconds(longest)
    ));
    let late = lags.iter().rev().take_while(|&&(lag, _)| lag > SECOND);
    if late.clone().count() * 100 > lags.len() {
        verdict.extend(late.map(|&(lag, call)| format!("{call} was still missing {} later", seconds(lag))));
    }
    verdict
}

/// For each probe that was acknowledged in a calm, how long afterwards a read still missed it.
fn probe_lags<'h>(evidence: &Evidence<'h>) -> HashMap<CallId, (Micros, &'h Call)> {
    let history = evidence.history;
    let mut probes: HashMap<Item, BTreeMap<u64, &Call>> = HashMap::new();
    let mut lags = HashMap::new();
    for call in history.calls.iter().filter(|call| call.purpose == Purpose::Probe) {
        if history.is_calm(call.sent.saturating_sub(FIVE_SECONDS), call.answered + SECOND) {
            for (item, floor) in evidence.floors_of(call) {
                probes.entry(item).or_default().insert(floor.version, call);
                lags.insert(call.id, (0, call));
            }
        }
    }
    for sight in evidence.answered().filter(|sight| is_settled(evidence, sight, FIVE_SECONDS)) {
        let Some(probes) = probes.get(&sight.ask.item) else { continue };
        let missed = probes.range(evidence.reach(sight).saturating_add(1)..).map(|(_, call)| call);
        for call in missed.take_while(|call| call.answered < sight.call.sent) {
            lags.entry(call.id).and_modify(|(lag, _)| *lag = (sight.call.sent - call.answered).max(*lag));
        }
    }
    lags
}

/// After five calm seconds, every answer holds all writes that are five seconds old. A follower that cannot do that
/// after a heal must answer `OVERLOADED`, and each such answer counts as a miss of the five seconds.
pub fn after_faults(evidence: &Evidence) -> Verdict {
    let mut verdict = Verdict::new("4 convergence: all within 5 s");
    let mut last_tries = BTreeMap::new();
    for sight in evidence.sights.iter().filter(|sight| is_settled(evidence, sight, FIVE_SECONDS)) {
        let floor = evidence.timeline(sight).acked.before(sight.call.sent.saturating_sub(FIVE_SECONDS));
        match (sight.answer, floor) {
            (Ok(_), Some(floor)) => verdict.case(evidence.shortfall(sight, floor)),
            (Err(failure), _) if failure.code == Code::Unavailable && sight.is_plain() => {
                verdict.case(Some(format!("{sight}, after five seconds without a fault")));
            }
            (Err(failure), _) if failure.code == Code::Overloaded && sight.is_plain() => {
                let heals = evidence.history.faults.iter().map(|fault| fault.healed);
                if let Some(healed) = heals.filter(|&healed| healed < sight.call.sent).max() {
                    verdict
                        .case(Some(format!("{sight}, {} after a heal", seconds(sight.call.sent - healed))));
                }
            }
            _ => {}
        }
        if sight.call.purpose == Purpose::ReadBack && sight.is_plain() {
            last_tries.insert((&sight.call.follower, sight.ask.item), sight);
        }
    }
    // With no fault, load may be shed, so only a follower that never came round is held to this.
    let unserved = last_tries.values().filter(|sight| sight.answer.is_err());
    let unserved = unserved.filter(|sight| is_settled(evidence, sight, SERVING_FULLY));
    verdict.extend(unserved.map(|sight| format!("{sight}, after 30 seconds without a fault")));
    verdict.figures.extend(evidence.history.faults.iter().filter_map(|fault| recovery(evidence, fault)));
    verdict
}

fn is_settled(evidence: &Evidence, sight: &Sight, calm: Micros) -> bool {
    evidence.history.is_calm(sight.call.sent.saturating_sub(calm), sight.call.answered)
}

/// How long after a heal a read last missed a write from before it, or failed.
fn recovery(evidence: &Evidence, fault: &Fault) -> Option<String> {
    let calm_from = fault.healed.saturating_add(1);
    if !evidence.history.is_calm(calm_from, calm_from.saturating_add(FIVE_SECONDS)) {
        return None;
    }
    let (mut stale, mut failed) = (0, 0);
    let after = evidence.sights.iter().filter(|sight| sight.is_plain() && sight.call.sent > fault.healed);
    for sight in after.filter(|sight| evidence.history.is_calm(calm_from, sight.call.answered)) {
        let missed = evidence.timeline(sight).acked.first_above(evidence.reach(sight));
        if sight.answer.is_err() {
            failed = failed.max(sight.call.sent - fault.healed);
        } else if missed.is_some_and(|floor| floor.call.answered < fault.healed) {
            stale = stale.max(sight.call.sent - fault.healed);
        }
    }
    Some(format!("after {fault}: stale for {}, failing for {}", seconds(stale), seconds(failed)))
}
