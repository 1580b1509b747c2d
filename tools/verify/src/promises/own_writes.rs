//! Promise 2: a session's reads see its acknowledged writes, or newer ones.

use std::collections::{HashMap, HashSet};
use std::hash::Hash;

use super::Verdict;
use crate::evidence::{Evidence, Floor, Sight};
use crate::history::{Call, Item};

pub fn by_token(evidence: &Evidence) -> Verdict {
    with_tokens(evidence, Verdict::new("2 your own writes: by token"), |tokens| tokens == 1)
}

pub fn by_joined_tokens(evidence: &Evidence) -> Verdict {
    with_tokens(evidence, Verdict::new("2 your own writes: by joined tokens"), |tokens| tokens > 1)
}

/// Calls are in the order of sending, so a pipelined write counts though it was answered later.
pub fn by_connection(evidence: &Evidence) -> Verdict {
    let mut verdict = Verdict::new("2 your own writes: by connection");
    let mut floors = HashMap::new();
    for call in evidence.history.calls.iter().filter(|call| call.session.is_none()) {
        for (item, floor) in evidence.floors_of(call) {
            raise(&mut floors, (call.connection, item), floor);
        }
        judge(evidence, &mut verdict, call, |item| floors.get(&(call.connection, item)).copied());
    }
    verdict
}

fn with_tokens(evidence: &Evidence, mut verdict: Verdict, is_case: impl Fn(usize) -> bool) -> Verdict {
    for sights in evidence.sights.chunk_by(|a, b| a.call.id == b.call.id) {
        let call = sights[0].call;
        if !call.session.as_ref().is_some_and(|tokens| is_case(tokens.len())) {
            continue;
        }
        let mut floors = HashMap::new();
        for (item, floor) in
            covered_writes(evidence, call).into_iter().flat_map(|write| evidence.floors_of(write))
        {
            if sights.iter().any(|sight| sight.ask.item == item) {
                raise(&mut floors, item, floor);
            }
        }
        judge(evidence, &mut verdict, call, |item| floors.get(&item).copied());
    }
    verdict
}

/// The writes whose tokens a call passed, and those whose tokens they passed, and so on.
fn covered_writes<'h>(evidence: &Evidence<'h>, call: &Call) -> Vec<&'h Call> {
    let mut pending = call.session.clone().unwrap_or_default();
    let (mut visited, mut writes) = (HashSet::new(), Vec::new());
    while let Some(id) = pending.pop() {
        if let Some(write) = evidence.call(id).filter(|_| visited.insert(id)) {
            pending.extend(write.session.iter().flatten());
            writes.push(write);
        }
    }
    writes
}

fn judge<'h>(
    evidence: &Evidence,
    verdict: &mut Verdict,
    call: &Call,
    floor: impl Fn(Item) -> Option<Floor<'h>>,
) {
    for sight in Sight::of(call).iter().filter(|sight| sight.answer.is_ok()) {
        if let Some(floor) = floor(sight.ask.item) {
            verdict.case(evidence.shortfall(sight, floor));
        }
    }
}

fn raise<'h, K: Hash + Eq>(floors: &mut HashMap<K, Floor<'h>>, key: K, floor: Floor<'h>) {
    let held = floors.entry(key).or_insert(floor);
    if floor.version > held.version {
        *held = floor;
    }
}
