//! Promise 7: a region that is cut off keeps answering reads without options.

use std::collections::HashSet;

use super::Verdict;
use crate::evidence::{Evidence, Sight};
use crate::history::{Code, Exchange, Fault, FaultKind, Micros};

pub fn check(evidence: &Evidence, catch_up: Micros) -> Verdict {
    let mut verdict = Verdict::new("7 reads outlive the WAN");
    for (fault, target) in evidence.history.lone_faults(catch_up) {
        let is_cut_off = matches!(fault.kind, FaultKind::Isolate | FaultKind::Mute | FaultKind::Deafen);
        if !is_cut_off || !evidence.history.setup.is_region(target) {
            continue;
        }
        let owed = owed(evidence, fault);
        let is_shed =
            |sight: &Sight| matches!(sight.answer, Err(failure) if failure.code == Code::Overloaded);
        // Any read may be shed under load, but a region that sheds many is not answering.
        let sheds_few = owed.iter().filter(|sight| is_shed(sight)).count() * 100 <= owed.len();
        for sight in &owed {
            let is_wrong = sight.answer.is_err() && !(sheds_few && is_shed(sight));
            verdict.case(is_wrong.then(|| format!("during {fault}, {sight}")));
        }
    }
    verdict
}

/// The region's reads that promises 2 and 8 cannot excuse: their connection has written nothing as
/// its own session, and has not read the item before the cut.
fn owed<'h>(evidence: &Evidence<'h>, fault: &Fault) -> Vec<Sight<'h>> {
    let history = evidence.history;
    let (mut writers, mut read_before, mut owed) = (HashSet::new(), HashSet::new(), Vec::new());
    for call in history.calls.iter().filter(|call| history.setup.struck(fault, &call.follower)) {
        if matches!(call.exchange, Exchange::Write(..)) && call.session.is_none() {
            writers.insert(call.connection);
        }
        for sight in Sight::of(call).into_iter().filter(Sight::is_plain) {
            let key = (call.connection, sight.ask.item);
            if call.sent < fault.in_force {
                read_before.insert(key);
            } else if call.answered <= fault.healing
                && !writers.contains(&key.0)
                && !read_before.contains(&key)
            {
                owed.push(sight);
            }
        }
    }
    owed
}
