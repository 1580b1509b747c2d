//! Checks promise 4: writes soon become visible everywhere, and followers soon catch up after a fault.

use std::collections::{BTreeMap, HashMap, HashSet};

use super::{FIVE_SECONDS, Verdict};
use crate::analysis::{Analysis, Observation};
use crate::history::{Item, Micros, Operation, OperationId, Purpose, SECOND, seconds};

/// Checks that, with no fault, 99% of writes are visible everywhere within a second. The probes' writes are
/// the sample, because every follower is polled for their objects. The probes that only cover a leader are left out.
/// They are polled too seldom to show every late write, and so would dilute the sample.
pub fn visibility(analysis: &Analysis) -> Verdict {
    let mut verdict = Verdict::new("4 convergence: 99% visible in 1 s");
    let mut lags: Vec<(Micros, &Operation)> = probe_lags(analysis).into_values().collect();
    lags.sort_by_key(|&(lag, op)| (lag, op.id));
    verdict.cases = lags.len();
    let Some(&(longest, _)) = lags.last() else { return verdict };
    let at = |percent: usize| seconds(lags[(lags.len() - 1) * percent / 100].0);
    verdict.measurements.push(format!(
        "time until a write was last seen missing: median {}, p99 {}, max {}",
        at(50),
        at(99),
        seconds(longest)
    ));
    let late = lags.iter().rev().take_while(|&&(lag, _)| lag > SECOND);
    if late.clone().count() * 100 > lags.len() {
        verdict.extend(late.map(|&(lag, op)| format!("{op} was still missing {} later", seconds(lag))));
    }
    verdict
}

/// For each probe write that was acknowledged with no fault nearby, how long afterwards a read still missed
/// it.
fn probe_lags<'h>(analysis: &Analysis<'h>) -> HashMap<OperationId, (Micros, &'h Operation)> {
    let history = analysis.history;
    let mut probes: HashMap<Item, BTreeMap<u64, &Operation>> = HashMap::new();
    let mut lags = HashMap::new();
    let for_leaders = history.setup.probes.iter().filter(|probe| probe.is_for_leader);
    let seldom_polled: HashSet<Item> = for_leaders.map(|probe| Item::Object(probe.object)).collect();
    for op in history.operations.iter().filter(|op| op.purpose == Purpose::Probe) {
        if history.is_fault_free(op.sent.saturating_sub(FIVE_SECONDS), op.answered + SECOND) {
            for (item, bound) in analysis.bounds_of(op).filter(|(item, _)| !seldom_polled.contains(item)) {
                probes.entry(item).or_default().insert(bound.version, op);
                lags.insert(op.id, (0, op));
            }
        }
    }
    for read in analysis.answered().filter(|read| follows_fault_free_period(analysis, read, FIVE_SECONDS)) {
        let Some(probes) = probes.get(&read.query.item) else { continue };
        let missed = probes.range(analysis.max_version(read).saturating_add(1)..).map(|(_, op)| op);
        for op in missed.take_while(|op| op.answered < read.op.sent) {
            lags.entry(op.id).and_modify(|(lag, _)| *lag = (read.op.sent - op.answered).max(*lag));
        }
    }
    lags
}

/// Checks that, after five seconds without a fault, every answer includes all writes that are five seconds
/// old.
///
/// A follower that has not caught up by then must answer `OVERLOADED`. The contract counts each such answer
/// as a miss of the five seconds, so it is a violation too. The workload is light, so that also holds if nothing
/// has failed.
pub fn after_faults(analysis: &Analysis) -> Verdict {
    let mut verdict = Verdict::new("4 convergence: all within 5 s");
    for read in
        analysis.observations.iter().filter(|read| follows_fault_free_period(analysis, read, FIVE_SECONDS))
    {
        let bound = analysis.timeline(read).acked.before(read.op.sent.saturating_sub(FIVE_SECONDS));
        match (read.answer, bound) {
            (Ok(_), Some(bound)) => verdict.case(analysis.staleness(read, bound)),
            (Err(_), _) if !read.is_plain() || analysis.history.is_leaving(read.op) => {}
            (Err(failure), _) if failure.code.is_refusal() || read.op.purpose == Purpose::ReadBack => {
                verdict.fail(format!("{read}, after five seconds without a fault"));
            }
            _ => {}
        }
    }
    verdict
}

/// Whether no fault was active during the read, or for `period` before it.
fn follows_fault_free_period(analysis: &Analysis, read: &Observation, period: Micros) -> bool {
    analysis.history.is_fault_free(read.op.sent.saturating_sub(period), read.op.answered)
}
