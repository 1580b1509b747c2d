//! Checks that every command is answered within five seconds, in a form that the contract describes.

use std::collections::HashSet;

use super::{FIVE_SECONDS, Verdict};
use crate::history::{Exchange, FailureCode, FaultKind, History, Micros, Operation, Purpose, Write, seconds};

const LONGEST_TOKEN: usize = 1024;

/// Checks the time of every command, and reports each node that crashed by itself.
pub fn on_time(history: &History, round_trip: Micros) -> Verdict {
    // The Rust client may send several commands for one operation, so its operations are not timed.
    let commands = history.operations.iter().filter(|op| op.purpose != Purpose::Hedged);
    let mut verdict =
        check_times(history, round_trip, Verdict::new("every command answered in 5 s"), commands);
    let crashes = history.faults.iter().filter(|fault| fault.kind == FaultKind::Crash);
    verdict
        .extend(crashes.map(|crash| format!("{crash}: no fault was injected into this node; see its log")));
    verdict
}

/// Times only the commands that got tickets. This separate verdict is "untested" if no command got a ticket.
pub fn tickets(history: &History, round_trip: Micros) -> Verdict {
    let operations = history.operations.iter().filter(|op| op.tickets > 0);
    let mut verdict =
        check_times(history, round_trip, Verdict::new("every ticket answered in 5 s"), operations.clone());
    verdict.measurements.push(format!("tickets given: {}", operations.map(|op| op.tickets).sum::<usize>()));
    verdict
}

fn check_times<'h>(
    history: &History,
    round_trip: Micros,
    mut verdict: Verdict,
    operations: impl Iterator<Item = &'h Operation>,
) -> Verdict {
    let mut slowest = 0;
    for op in operations.filter(|op| follower_was_running(history, op)) {
        let wait = op.answered.saturating_sub(op.sent);
        slowest = slowest.max(wait);
        if let Some(failure) = op.unanswered() {
            verdict.fail(format!("{op} got no answer: {}", failure.text));
        } else {
            verdict.require(wait <= FIVE_SECONDS + round_trip, || format!("{op} took {}", seconds(wait)));
        }
    }
    verdict.measurements.push(format!("slowest: {}", seconds(slowest)));
    verdict
}

/// Whether the follower was running, and so had to answer the operation.
///
/// Killing a follower breaks its connections at once, but a client notices only when it sends its next
/// command. A kill at any time since the connection was opened therefore excuses a missing answer. A pause
/// breaks no connection, so it excuses only the operations that it overlaps.
fn follower_was_running(history: &History, op: &Operation) -> bool {
    let broken_since = if op.unanswered().is_some() { connection_opened_at(history, op) } else { op.sent };
    let mut stops = history.faults.iter().filter(|fault| {
        let from = if fault.kind == FaultKind::Pause { op.sent } else { broken_since };
        fault.kind.stops_process() && fault.may_overlap(from, op.answered)
    });
    !stops.any(|fault| history.setup.affects(fault, &op.follower))
}

/// The time at which the first operation on this operation's connection was sent.
fn connection_opened_at(history: &History, op: &Operation) -> Micros {
    history
        .operations
        .iter()
        .find(|first| first.connection == op.connection)
        .map_or(op.sent, |first| first.sent)
}

/// Checks the form of every reply. The workload sends no invalid command, so `ERR` is never a correct answer.
pub fn well_formed(history: &History) -> Verdict {
    let mut verdict = Verdict::new("every reply is well formed");
    let conditional_blocks = conditional_blocks(history);
    let may_conflict = |write: &Write| {
        write.if_version.is_some() || write.block.is_some_and(|block| conditional_blocks.contains(&block))
    };
    for op in &history.operations {
        let write = match &op.exchange {
            Exchange::Write(write, _) => Some(write),
            Exchange::Read(..) | Exchange::Handshake(_) => None,
        };
        let wrong_failure = op.failures().find(|failure| match failure.code {
            FailureCode::Err | FailureCode::Malformed => true,
            FailureCode::Unknown => write.is_none(),
            FailureCode::Conflict => !write.is_some_and(may_conflict),
            _ => false,
        });
        let wrong_ack = op.ack().filter(|ack| {
            // Only `OBJ.ADD` returns an id. The result of every other write is 0 or 1.
            let is_flag = write.is_some_and(|write| write.change.target().is_some());
            (is_flag && ack.result > 1) || !is_token(&ack.token)
        });
        let wrong =
            wrong_failure.map(|failure| failure.text.clone()).or(wrong_ack.map(|ack| format!("{ack:?}")));
        verdict.case(wrong.map(|reply| format!("{op} got `{reply}`")));
    }
    verdict
}

/// Judges only the rounds of plans, so that a report says whether there were any. The other checkers take them for reads.
pub fn plans(history: &History) -> Option<Verdict> {
    let mut verdict = Verdict::new("a plan answers as its rounds would");
    let mut rounds = history.operations.iter().filter(|op| op.purpose == Purpose::Plan).peekable();
    rounds.peek()?;
    for op in rounds {
        let wrong = op.failures().find(|failure| failure.code == FailureCode::Malformed);
        verdict.case(wrong.map(|failure| format!("{op} got {}", failure.text)));
    }
    Some(verdict)
}

/// The blocks in which some write has `IFVERSION`.
fn conditional_blocks(history: &History) -> HashSet<u64> {
    let blocks = history.operations.iter().filter_map(|op| match &op.exchange {
        Exchange::Write(write, _) if write.if_version.is_some() => write.block,
        _ => None,
    });
    blocks.collect()
}

fn is_token(text: &str) -> bool {
    text.len() <= LONGEST_TOKEN
        && text.bytes().all(|byte| byte.is_ascii_alphanumeric() || b"_-.".contains(&byte))
}
