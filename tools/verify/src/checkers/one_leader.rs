//! Checks promise 6: two nodes never order one shard's writes, and writes resume soon after a node or region
//! is lost.

use std::collections::HashMap;

use super::{FIVE_SECONDS, Verdict};
use crate::analysis::{Analysis, ProbeWrites};
use crate::history::{Fault, FaultKind, Micros, Operation, Probe, Survive, seconds};

/// Two primaries for one shard either give two writes the same version, which is checked here, or fork the
/// write order, which violates promise 3.
pub fn single(analysis: &Analysis) -> Verdict {
    let mut verdict = Verdict::new("6 one leader: no version given twice");
    let mut given = HashMap::new();
    for write in analysis.writes.values() {
        if let (Some((op, ack)), Some((item, _))) = (write.acked_change(), write.target()) {
            let earlier = given.insert((item, ack.version), op);
            verdict
                .case(earlier.map(|earlier| format!("{earlier} and {op} both got version {}", ack.version)));
        }
    }
    verdict
}

/// Checks the failover after each loss of one node or region, using the probes whose follower was outside the loss.
pub fn failover(analysis: &Analysis, catch_up: Micros) -> Verdict {
    let mut verdict = Verdict::new("6 one leader: writes resume in 5 s");
    let history = analysis.history;
    let setup = &history.setup;
    let is_promised = |fault: &Fault| fault.kind.requires_failover() && setup.survive != Survive::Nothing;
    for (fault, target) in history.single_faults(catch_up).filter(|(fault, _)| is_promised(fault)) {
        let outside = analysis.probes.iter().filter(|writes| !setup.affects(fault, &writes.probe.follower));
        if setup.survive == Survive::Node && setup.is_region(target) {
            for writes in outside.filter(|writes| writes.probe.home == target) {
                writes.must_be_refused(fault, &mut verdict);
            }
        } else {
            outside.for_each(|writes| writes.must_resume(fault, &mut verdict));
        }
    }
    verdict
}

impl ProbeWrites<'_> {
    /// Checks that writes resumed in time. Counts no case if the probe did not run during the fault for long enough.
    fn must_resume(&self, fault: &Fault, verdict: &mut Verdict) {
        let deadline = fault.injected.saturating_add(FIVE_SECONDS);
        let Some(last) = self.operations.last() else { return };
        let end = fault.heal_started.min(last.sent);
        // Once writes are taken again, the probe has yet to send one, and that takes as long as any other.
        let acknowledged = self.operations.iter().filter(|op| op.ack().is_some());
        let fastest = acknowledged.clone().map(|op| op.answered.saturating_sub(op.sent)).min().unwrap_or(0);
        let allowance = Probe::WRITE_INTERVAL + fastest;
        if end < deadline.saturating_add(allowance) || self.operations[0].sent > fault.injected {
            return;
        }
        let acks = acknowledged.map(|op| op.answered);
        let mut acks: Vec<Micros> = acks.filter(|time| (fault.inject_started..end).contains(time)).collect();
        acks.extend([fault.inject_started, end]);
        acks.sort_unstable();
        let stall = acks
            .windows(2)
            .map(|pair| (pair[0], pair[1]))
            .find(|&(from, to)| to.saturating_sub(from.max(fault.injected)) > FIVE_SECONDS + allowance);

        // A write that was sent after the deadline and failed is a violation, with no allowance for the round
        // trip.
        let mut during = self.operations.iter().filter(|op| fault.is_active_throughout(op.sent, op.answered));
        let late_failure = during.find(|op| op.sent > deadline && op.ack().is_none());

        let Probe { shard, follower, .. } = self.probe;
        if let Some((from, to)) = stall {
            verdict.fail(format!(
                "{fault}: shard {shard} acknowledged no write through {follower} from {} to {}",
                seconds(from),
                seconds(to)
            ));
        } else if let Some(op) = late_failure {
            verdict.fail(format!("{fault}: shard {shard} still failed {}", outcome(op)));
        } else {
            verdict.pass();
        }
    }

    /// Checks that writes are refused while their shard's home region is lost. In the first five seconds a
    /// follower may not have noticed the loss, so it may answer `UNKNOWN`.
    fn must_be_refused(&self, fault: &Fault, verdict: &mut Verdict) {
        if matches!(fault.kind, FaultKind::Mute | FaultKind::Deafen) {
            return;
        }
        for op in self.operations.iter().filter(|op| fault.is_active_throughout(op.sent, op.answered)) {
            let is_noticed = op.sent > fault.injected + FIVE_SECONDS;
            let is_wrong = op.ack().is_some() || (is_noticed && !op.was_refused());
            verdict.require(!is_wrong, || format!("{fault}: the shard did not refuse {}", outcome(op)));
        }
    }
}

fn outcome(op: &Operation) -> String {
    format!("{op}: `{}`", op.failure().map_or("acknowledged", |failure| &failure.text))
}
