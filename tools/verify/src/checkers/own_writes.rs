//! Checks promise 2, read-your-writes: a session's reads see its acknowledged writes, or newer writes.

use std::collections::{HashMap, HashSet};
use std::hash::Hash;

use super::Verdict;
use crate::analysis::{Analysis, LowerBound, Observation};
use crate::history::{Item, Operation};

/// Checks the reads that passed the token of one write.
pub fn by_token(analysis: &Analysis) -> Verdict {
    with_tokens(analysis, Verdict::new("2 your own writes: by token"), |tokens| tokens == 1)
}

/// Checks the reads that passed several tokens joined into one.
pub fn by_joined_tokens(analysis: &Analysis) -> Verdict {
    with_tokens(analysis, Verdict::new("2 your own writes: by joined tokens"), |tokens| tokens > 1)
}

/// Checks the reads whose session is their connection. The operations are visited in the order of sending, so
/// a read must see a write that was pipelined ahead of it, even though that write had not been answered yet.
pub fn by_connection(analysis: &Analysis) -> Verdict {
    let mut verdict = Verdict::new("2 your own writes: by connection");
    let mut bounds = HashMap::new();
    for op in analysis.history.operations.iter().filter(|op| op.session.is_none()) {
        for (item, bound) in analysis.bounds_of(op) {
            raise(&mut bounds, (op.connection, item), bound);
        }
        check_answers(analysis, &mut verdict, op, |item| bounds.get(&(op.connection, item)).copied());
    }
    verdict
}

fn with_tokens(analysis: &Analysis, mut verdict: Verdict, is_case: impl Fn(usize) -> bool) -> Verdict {
    for observations in analysis.observations.chunk_by(|a, b| a.op.id == b.op.id) {
        let op = observations[0].op;
        if !op.session.as_ref().is_some_and(|tokens| is_case(tokens.len())) {
            continue;
        }
        let mut bounds = HashMap::new();
        for (item, bound) in
            covered_writes(analysis, op).into_iter().flat_map(|write| analysis.bounds_of(write))
        {
            if observations.iter().any(|read| read.query.item == item) {
                raise(&mut bounds, item, bound);
            }
        }
        check_answers(analysis, &mut verdict, op, |item| bounds.get(&item).copied());
    }
    verdict
}

/// The writes whose tokens an operation passed, then the writes whose tokens those writes passed, and so on.
fn covered_writes<'h>(analysis: &Analysis<'h>, op: &Operation) -> Vec<&'h Operation> {
    let mut pending = op.session.clone().unwrap_or_default();
    let mut visited = HashSet::new();
    let mut writes = Vec::new();
    while let Some(id) = pending.pop() {
        if let Some(write) = analysis.operation(id)
            && visited.insert(id)
        {
            pending.extend(write.session.iter().flatten());
            writes.push(write);
        }
    }
    writes
}

/// Checks each answer of a read against the lower bound of its item.
fn check_answers<'h>(
    analysis: &Analysis,
    verdict: &mut Verdict,
    op: &Operation,
    bound: impl Fn(Item) -> Option<LowerBound<'h>>,
) {
    for read in Observation::of(op).iter().filter(|read| read.answer.is_ok()) {
        if let Some(bound) = bound(read.query.item) {
            verdict.case(analysis.staleness(read, bound));
        }
    }
}

fn raise<'h, K: Hash + Eq>(bounds: &mut HashMap<K, LowerBound<'h>>, key: K, bound: LowerBound<'h>) {
    let held = bounds.entry(key).or_insert(bound);
    if bound.version > held.version {
        *held = bound;
    }
}
