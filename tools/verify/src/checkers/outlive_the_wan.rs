//! Checks promise 7: a region that a network partition has isolated keeps answering plain reads, but never
//! from a restarted replica that has not caught up.

use std::collections::HashSet;

use super::Verdict;
use crate::analysis::{Analysis, Observation};
use crate::history::{Exchange, Fault, FaultKind, History, Micros, Operation, Survive};

pub fn check(analysis: &Analysis, catch_up: Micros) -> Verdict {
    let mut verdict = Verdict::new("7 reads outlive the WAN");
    for (fault, region) in partitions(analysis.history) {
        for read in must_refuse(analysis, fault, region) {
            verdict.require(read.answer.is_err(), || {
                format!("during {fault}, {read}, before any replica had caught up")
            });
        }
        for read in must_answer(analysis, fault, region, catch_up) {
            verdict.require(read.answer.is_ok(), || format!("during {fault}, {read}"));
        }
    }
    verdict
}

/// The faults that isolated one region, each with the name of that region.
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

/// The reads that the isolated region had to answer.
///
/// Promises 2 and 8 outrank promise 7. A read may therefore fail if its connection has written without a
/// `SESSION` token, or read the same item before the partition. If the partition follows another fault, the
/// follower may be ahead of its region's replica, so any earlier write or any earlier read of the item
/// excuses a failure.
fn must_answer<'h>(
    analysis: &Analysis<'h>,
    fault: &Fault,
    region: &str,
    catch_up: Micros,
) -> Vec<Observation<'h>> {
    let history = analysis.history;
    let nearby_faults = nearby_faults(history, fault, catch_up);
    let inside: Vec<&Fault> =
        nearby_faults.iter().copied().filter(|other| affects_region(history, other, region)).collect();
    // A client cannot tell whether a restarted replica has caught up, so no answer is required.
    if inside.iter().any(|other| restarts(other)) {
        return Vec::new();
    }
    let mut writers = HashSet::new();
    let mut read_before = HashSet::new();
    let mut required = Vec::new();
    for op in history.operations.iter().filter(|op| history.setup.affects(fault, &op.follower)) {
        if matches!(op.exchange, Exchange::Write(..)) && (op.session.is_none() || !nearby_faults.is_empty()) {
            writers.insert(op.connection);
        }
        let is_required = fault.is_active_throughout(op.sent, op.answered)
            && !inside.iter().any(|other| other.may_overlap(op.sent, op.answered));
        for read in Observation::of(op) {
            let key = (op.connection, read.query.item);
            if is_required
                && read.is_plain()
                && !writers.contains(&op.connection)
                && !read_before.contains(&key)
            {
                required.push(read);
            }
            if (op.sent < fault.injected && read.is_plain()) || !nearby_faults.is_empty() {
                read_before.insert(key);
            }
        }
    }
    required
}

/// The reads that the region had to refuse, because all of its nodes had restarted during the partition. No
/// follower then remembers enough to prove that a disk is not an old disk, and no replica can catch up
/// without a majority.
fn must_refuse<'e, 'h>(analysis: &'e Analysis<'h>, fault: &Fault, region: &str) -> Vec<&'e Observation<'h>> {
    let History { setup, faults, .. } = analysis.history;
    let nodes = || setup.all_nodes().filter(|node| node.region == region);
    let is_restart_of_all =
        |other: &&Fault| restarts(other) && nodes().all(|node| setup.affects(other, &node.name));
    let follows = |restart: &Fault, op: &Operation| {
        op.sent > restart.injected
            && fault.is_active_throughout(restart.heal_started, op.answered.max(restart.heal_started))
    };
    let restarts: Vec<_> = faults.iter().filter(is_restart_of_all).collect();
    let is_case = |read: &&Observation| {
        setup.affects(fault, &read.op.follower) && restarts.iter().any(|restart| follows(restart, read.op))
    };
    match (setup.survive, fault.kind) {
        (Survive::Region, FaultKind::Isolate) if !restarts.is_empty() => {
            analysis.observations.iter().filter(is_case).collect()
        }
        _ => Vec::new(),
    }
}

/// The other faults between the last fault-free period of length `catch_up` and the end of this fault.
fn nearby_faults<'h>(history: &'h History, fault: &Fault, catch_up: Micros) -> Vec<&'h Fault> {
    let mut since = fault.inject_started;
    loop {
        let overlapping = history
            .faults
            .iter()
            .filter(|other| other.may_overlap(since.saturating_sub(catch_up), fault.heal_started));
        match overlapping.clone().map(|other| other.inject_started).min() {
            Some(earlier) if earlier < since => since = earlier,
            _ => return overlapping.filter(|other| !std::ptr::eq(*other, fault)).collect(),
        }
    }
}

fn affects_region(history: &History, fault: &Fault, region: &str) -> bool {
    history.setup.nodes.iter().any(|node| node.region == region && history.setup.affects(fault, &node.name))
}

fn restarts(fault: &Fault) -> bool {
    fault.kind.stops_process() && fault.kind != FaultKind::Pause
}
