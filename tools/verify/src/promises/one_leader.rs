//! Promise 6: two nodes never order one shard's writes, and writes resume soon after a loss.

use std::collections::HashMap;

use super::{FIVE_SECONDS, Verdict};
use crate::evidence::Evidence;
use crate::history::{
    Call, Change, Exchange, Fault, FaultKind, History, Lane, Micros, Purpose, SECOND, Survive, seconds,
};

/// The wait for a lane's next probe, and that write's own trip around the world.
const PROBE_TRIP: Micros = SECOND;

/// Two leaders show as two writes with one version, or as a fork that breaks promise 3.
pub fn single(evidence: &Evidence) -> Verdict {
    let mut verdict = Verdict::new("6 one leader: no version given twice");
    let mut given = HashMap::new();
    for deed in evidence.deeds.values() {
        if let (Some((call, ack)), Some((item, _))) = (deed.landed(), deed.target()) {
            let rival = given.insert((item, ack.version), call);
            verdict.case(rival.map(|rival| format!("{rival} and {call} both got version {}", ack.version)));
        }
    }
    verdict
}

pub fn failover(evidence: &Evidence, catch_up: Micros) -> Verdict {
    let mut verdict = Verdict::new("6 one leader: writes resume in 5 s");
    let (history, setup) = (evidence.history, &evidence.history.setup);
    let lanes: Vec<Probes> = setup.lanes.iter().map(|lane| Probes::of(history, lane)).collect();
    let is_promised = |fault: &Fault| fault.kind.loses() && setup.survive != Survive::Nothing;
    for (fault, target) in history.lone_faults(catch_up).filter(|(fault, _)| is_promised(fault)) {
        let outside = lanes.iter().filter(|probes| !setup.struck(fault, &probes.lane.follower));
        if setup.survive == Survive::Node && setup.is_region(target) {
            let homeless = outside.filter(|probes| probes.lane.home == target);
            homeless.for_each(|probes| probes.must_be_refused(fault, &mut verdict));
        } else if let Some(longest) =
            outside.filter_map(|probes| probes.must_resume(fault, &mut verdict)).max()
        {
            verdict.figures.push(format!("{fault}: writes paused for up to {}", seconds(longest)));
        }
    }
    verdict
}

/// One lane's writes, in the order of sending. Each had a connection to itself.
struct Probes<'h> {
    lane: &'h Lane,
    calls: Vec<&'h Call>,
}

impl<'h> Probes<'h> {
    fn of(history: &'h History, lane: &'h Lane) -> Self {
        let is_probe = |call: &&Call| {
            call.purpose == Purpose::Probe
                && matches!(&call.exchange, Exchange::Write(write, _) if write.change == Change::Put(lane.object))
        };
        Self { lane, calls: history.calls.iter().filter(is_probe).collect() }
    }

    /// Returns the longest pause between acknowledgments, if the fault lasted long enough to judge.
    fn must_resume(&self, fault: &Fault, verdict: &mut Verdict) -> Option<Micros> {
        let deadline = fault.in_force.saturating_add(FIVE_SECONDS);
        let end = fault.healing.min(self.calls.last()?.sent);
        if end < deadline.saturating_add(PROBE_TRIP) || self.calls[0].sent > fault.in_force {
            return None;
        }
        let acks = self.calls.iter().filter(|call| call.ack().is_some()).map(|call| call.answered);
        let mut acks: Vec<Micros> = acks.filter(|time| (fault.begun..end).contains(time)).collect();
        acks.extend([fault.begun, end]);
        acks.sort_unstable();
        let pauses = || acks.windows(2).map(|pair| (pair[0], pair[1]));
        let stall = pauses()
            .find(|&(from, to)| to.saturating_sub(from.max(fault.in_force)) > FIVE_SECONDS + PROBE_TRIP);

        // A prompt failure needs no allowance for the trip.
        let during = self.calls.iter().filter(|call| fault.holds_throughout(call.sent, call.answered));
        let late_failure = during.take_while(|call| call.ack().is_none()).find(|call| call.sent > deadline);

        let Lane { shard, follower, .. } = self.lane;
        let stall = stall.map(|(from, to)| {
            format!(
                "{fault}: shard {shard} took no write through {follower} from {} to {}",
                seconds(from),
                seconds(to)
            )
        });
        let late_failure = late_failure.filter(|call| !self.has_ack_between(fault.in_force, call.sent));
        verdict.case(stall.or(late_failure.map(|call| format!("{fault}: shard {shard} still failed {}", outcome(call)))));
        pauses().map(|(from, to)| to - from).max()
    }

    fn has_ack_between(&self, from: Micros, to: Micros) -> bool {
        self.calls.iter().any(|call| call.ack().is_some() && (from..to).contains(&call.sent))
    }

    /// Until the loss is noticed, within five seconds, `UNKNOWN` is all that a follower can say.
    fn must_be_refused(&self, fault: &Fault, verdict: &mut Verdict) {
        if matches!(fault.kind, FaultKind::Mute | FaultKind::Deafen) {
            return;
        }
        for call in self.calls.iter().filter(|call| fault.holds_throughout(call.sent, call.answered)) {
            let is_noticed = call.sent > fault.in_force + FIVE_SECONDS;
            let is_wrong = call.ack().is_some() || is_noticed && !call.was_refused();
            verdict.case(is_wrong.then(|| format!("{fault}: its shard did not refuse {}", outcome(call))));
        }
    }
}

fn outcome(call: &Call) -> String {
    format!("{call}: `{}`", call.failure().map_or("acknowledged", |failure| &failure.text))
}
