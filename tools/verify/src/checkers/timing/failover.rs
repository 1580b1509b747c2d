//! Times how long each probe's writes were interrupted by a fault.
//!
//! There are two measures. The *pause* is the longest gap between two acknowledgments. It does not depend on the exact
//! time of the fault, which is often known only roughly. The time to *resume* runs from the fault's start to the first
//! acknowledgment of a write that was certainly sent after it.

use std::collections::BTreeSet;

use crate::analysis::{Analysis, ProbeWrites};
use crate::history::{Fault, Micros, Probe, SECOND, Setup, seconds};

/// The wait until a probe's next write, and that write's round trip across the world, take no longer than this.
const ORDINARY_PAUSE: Micros = SECOND;

/// The acknowledgments of all probes.
pub struct Failovers<'a> {
    setup: &'a Setup,
    probes: Vec<ProbeAcks<'a>>,
}

struct ProbeAcks<'a> {
    probe: &'a Probe,
    /// When each acknowledged write was answered and when it was sent, in the order of the answers.
    acks: Vec<(Micros, Micros)>,
    /// When the probe's first and last writes were sent.
    first_sent: Micros,
    last_sent: Micros,
    /// The faults that hit the probe's own follower.
    own_faults: Vec<&'a Fault>,
}

/// What one fault did to one probe.
struct Interruption<'a> {
    probe: &'a Probe,
    pause: Micros,
    /// `None` if no write had been acknowledged again when the load ended.
    resumed_after: Option<Micros>,
}

impl<'a> Failovers<'a> {
    pub fn gather(analysis: &'a Analysis) -> Self {
        let history = analysis.history;
        let acks_of = |ProbeWrites { probe, operations }: &'a ProbeWrites| {
            let acked = operations.iter().filter(|op| op.ack().is_some());
            let mut acks: Vec<_> = acked.map(|op| (op.answered, op.sent)).collect();
            acks.sort_unstable();
            let own_faults =
                history.faults.iter().filter(|fault| history.setup.affects(fault, &probe.follower)).collect();
            let (first_sent, last_sent) = (operations.first()?.sent, operations.last()?.sent);
            Some(ProbeAcks { probe, acks, first_sent, last_sent, own_faults })
        };
        Self { setup: &history.setup, probes: analysis.probes.iter().filter_map(acks_of).collect() }
    }

    /// Reports separately on the shards whose primary the fault hit, since only those needed an election.
    pub fn describe(&self, fault: &Fault) -> Vec<String> {
        let leaders = self.setup.leaders().map(|leader| &leader.name);
        let hit: BTreeSet<&String> = leaders.filter(|name| self.setup.affects(fault, name)).collect();
        let (on_hit, others): (Vec<_>, Vec<_>) = (self.probes.iter())
            .filter_map(|acks| acks.interruption(fault))
            .partition(|timed| timed.probe.primary.as_ref().is_some_and(|primary| hit.contains(primary)));

        let mut lines = Vec::new();
        if !hit.is_empty() {
            let covered: BTreeSet<_> = on_hit.iter().map(|timed| &timed.probe.primary).collect();
            let coverage = format!("on {} of the {} leaders that it hit", covered.len(), hit.len());
            lines.push(format!("shards whose primary was {coverage}: {}", longest_pause(&on_hit)));
        }
        lines.push(format!("other shards: {}", longest_pause(&others)));
        let all: Vec<_> = on_hit.into_iter().chain(others).collect();
        // A fault that interrupted nothing would be given the time of an ordinary write, plus the error of its own time.
        if all.iter().any(|timed| timed.pause > ORDINARY_PAUSE) {
            lines.push(time_to_resume(&all));
        }
        lines
    }
}

impl<'a> ProbeAcks<'a> {
    /// Returns `None` if the probe was not running, or if a fault of its own follower may have interrupted it.
    fn interruption(&self, fault: &Fault) -> Option<Interruption<'a>> {
        if self.first_sent > fault.injected || self.last_sent <= fault.injected {
            return None;
        }
        let acks = &self.acks[self.acks.partition_point(|&(answered, _)| answered < fault.inject_started)..];
        let resumed_at =
            acks.iter().find(|&&(_, sent)| sent >= fault.injected).map(|&(answered, _)| answered);

        // A pause that began during the fault is followed to its end, even if that is after the heal.
        let mut pause = 0;
        let mut previous = fault.inject_started;
        for time in acks.iter().map(|&(answered, _)| answered).chain([self.last_sent]) {
            pause = pause.max(time.saturating_sub(previous));
            previous = previous.max(time);
            if time > fault.healed {
                break;
            }
        }
        if self.own_faults.iter().any(|own| own.may_overlap(fault.inject_started, previous)) {
            return None;
        }
        let began = fault.inject_started.midpoint(fault.injected);
        Some(Interruption { probe: self.probe, pause, resumed_after: resumed_at.map(|time| time - began) })
    }
}

fn time_to_resume(timed: &[Interruption]) -> String {
    match timed.iter().try_fold(0, |latest, timed| Some(timed.resumed_after?.max(latest))) {
        Some(time) => format!("writes resumed after {}", seconds(time)),
        None => "some writes HAD NOT RESUMED when the load ended".into(),
    }
}

fn longest_pause(timed: &[Interruption]) -> String {
    let Some(worst) = timed.iter().max_by_key(|timed| timed.pause) else {
        return "none was timed from a follower outside the fault".into();
    };
    let shards = timed.iter().map(|timed| timed.probe.shard).collect::<BTreeSet<_>>().len();
    let Probe { shard, follower, .. } = worst.probe;
    let pause = seconds(worst.pause);
    format!("writes paused for up to {pause} (shard {shard} through {follower}, the worst of {shards})")
}
