//! Promise 7: a region that is cut off keeps answering reads without options, but not from a restarted replica
//! that has not caught up.

use std::collections::HashSet;

use super::Verdict;
use crate::evidence::{Evidence, Sight};
use crate::history::{Call, Code, Exchange, Fault, FaultKind, History, Micros, Survive};

pub fn check(evidence: &Evidence, catch_up: Micros) -> Verdict {
    let mut verdict = Verdict::new("7 reads outlive the WAN");
    for (fault, region) in partitions(evidence.history) {
        let answered_too_soon =
            |sight: &Sight| format!("during {fault}, {sight}, before any replica had caught up");
        for sight in after_restart(evidence, fault, region) {
            verdict.case(sight.answer.is_ok().then(|| answered_too_soon(sight)));
        }
        let owed = owed(evidence, fault, region, catch_up);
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

/// The faults that cut one region off, each with that region.
fn partitions(history: &History) -> impl Iterator<Item = (&Fault, &str)> {
    history.faults.iter().filter_map(|fault| match (fault.kind, &fault.targets[..]) {
        (FaultKind::Isolate | FaultKind::Mute | FaultKind::Deafen, [target])
            if history.setup.is_region(target) =>
        {
            Some((fault, target.as_str()))
        }
        _ => None,
    })
}

/// The region's reads that promises 2 and 8 cannot excuse: their connection has written nothing as its own session, and
/// has not read the item before the partition. If the partition follows another fault, the follower may be ahead of its
/// replica, so any earlier write, and any earlier read of the item, is an excuse too.
fn owed<'h>(evidence: &Evidence<'h>, fault: &Fault, region: &str, catch_up: Micros) -> Vec<Sight<'h>> {
    let history = evidence.history;
    let company = company(history, fault, catch_up);
    let inside: Vec<&Fault> =
        company.iter().copied().filter(|other| strikes_any(history, other, region)).collect();
    // No client can tell whether a replica that restarted has caught up.
    if inside.iter().any(|other| restarts(other)) {
        return Vec::new();
    }
    let (mut writers, mut read_before, mut owed) = (HashSet::new(), HashSet::new(), Vec::new());
    for call in history.calls.iter().filter(|call| history.setup.struck(fault, &call.follower)) {
        if matches!(call.exchange, Exchange::Write(..)) && (call.session.is_none() || !company.is_empty()) {
            writers.insert(call.connection);
        }
        let is_owed = fault.holds_throughout(call.sent, call.answered)
            && !inside.iter().any(|other| other.touches(call.sent, call.answered));
        for sight in Sight::of(call) {
            let key = (call.connection, sight.ask.item);
            if is_owed && sight.is_plain() && !writers.contains(&key.0) && !read_before.contains(&key) {
                owed.push(sight);
            }
            if (call.sent < fault.in_force && sight.is_plain()) || !company.is_empty() {
                read_before.insert(key);
            }
        }
    }
    owed
}

/// The reads that came after all of the region's nodes had restarted during the partition. No follower can show that a
/// disk is not an old one, and no replica can catch up unless the region holds a majority, so each must be refused.
fn after_restart<'e, 'h>(evidence: &'e Evidence<'h>, fault: &Fault, region: &str) -> Vec<&'e Sight<'h>> {
    let (setup, faults) = (&evidence.history.setup, &evidence.history.faults);
    let nodes = || setup.nodes.iter().filter(|node| node.region == region);
    let is_restart_of_all =
        |other: &&Fault| restarts(other) && nodes().all(|node| setup.struck(other, &node.name));
    let follows = |restart: &Fault, call: &Call| {
        call.sent > restart.in_force
            && fault.holds_throughout(restart.healing, call.answered.max(restart.healing))
    };
    let restarts: Vec<_> = faults.iter().filter(is_restart_of_all).collect();
    let is_case = |sight: &&Sight| {
        setup.struck(fault, &sight.call.follower)
            && restarts.iter().any(|restart| follows(restart, sight.call))
    };
    match (setup.survive, fault.kind) {
        (Survive::Region, FaultKind::Isolate) if !restarts.is_empty() => {
            evidence.sights.iter().filter(is_case).collect()
        }
        _ => Vec::new(),
    }
}

/// The other faults from the last time that the cluster had been whole for `catch_up`, until this one ends.
fn company<'h>(history: &'h History, fault: &Fault, catch_up: Micros) -> Vec<&'h Fault> {
    let mut since = fault.begun;
    loop {
        let touching = history
            .faults
            .iter()
            .filter(|other| other.touches(since.saturating_sub(catch_up), fault.healing));
        match touching.clone().map(|other| other.begun).min() {
            Some(earlier) if earlier < since => since = earlier,
            _ => return touching.filter(|other| !std::ptr::eq(*other, fault)).collect(),
        }
    }
}

fn strikes_any(history: &History, fault: &Fault, region: &str) -> bool {
    history.setup.nodes.iter().any(|node| node.region == region && history.setup.struck(fault, &node.name))
}

fn restarts(fault: &Fault) -> bool {
    fault.kind.stops() && fault.kind != FaultKind::Pause
}
