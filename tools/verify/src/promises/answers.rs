//! Every command gets an answer within five seconds, in the contract's form.

use super::{FIVE_SECONDS, Verdict};
use crate::history::{Call, Code, Exchange, FaultKind, History, MILLISECOND, Micros, Purpose, seconds};

/// The way to a follower on another continent and back, which is not the follower's time.
const TRAVEL: Micros = 500 * MILLISECOND;
const LONGEST_TOKEN: usize = 1024;

pub fn on_time(history: &History) -> Verdict {
    // The Rust client may send several commands for one call.
    let commands = history.calls.iter().filter(|call| call.purpose != Purpose::Hedged);
    let mut verdict = timed(history, Verdict::new("every command answered in 5 s"), commands);
    let crashes = history.faults.iter().filter(|fault| fault.kind == FaultKind::Crash);
    verdict.extend(crashes.map(|crash| format!("{crash}: nobody struck it; see its log")));
    verdict
}

/// The same of the commands that got tickets, so that a run in which none did is seen to be untested.
pub fn tickets(history: &History) -> Verdict {
    let calls = history.calls.iter().filter(|call| call.tickets > 0);
    let mut verdict = timed(history, Verdict::new("every ticket answered in 5 s"), calls.clone());
    verdict.figures.push(format!("tickets given: {}", calls.map(|call| call.tickets).sum::<usize>()));
    verdict
}

fn timed<'h>(history: &History, mut verdict: Verdict, calls: impl Iterator<Item = &'h Call>) -> Verdict {
    let mut slowest = 0;
    for call in calls.filter(|call| follower_ran(history, call)) {
        let wait = call.answered.saturating_sub(call.sent);
        slowest = slowest.max(wait);
        verdict.case(match call.unanswered() {
            Some(failure) => Some(format!("{call} got no answer: {}", failure.text)),
            None => (wait > FIVE_SECONDS + TRAVEL).then(|| format!("{call} took {}", seconds(wait))),
        });
    }
    verdict.figures.push(format!("slowest: {}", seconds(slowest)));
    verdict
}

/// A kill breaks a connection at once, but its client finds out only with the next command. A pause breaks none.
fn follower_ran(history: &History, call: &Call) -> bool {
    let broken_since = if call.unanswered().is_some() { opened(history, call) } else { call.sent };
    let mut stops = history.faults.iter().filter(|fault| {
        let from = if fault.kind == FaultKind::Pause { call.sent } else { broken_since };
        fault.kind.stops() && fault.touches(from, call.answered)
    });
    !stops.any(|fault| history.setup.struck(fault, &call.follower))
}

fn opened(history: &History, call: &Call) -> Micros {
    history
        .calls
        .iter()
        .find(|first| first.connection == call.connection)
        .map_or(call.sent, |first| first.sent)
}

/// The recorder sends no bad input, so `ERR` is never the right answer.
pub fn well_formed(history: &History) -> Verdict {
    let mut verdict = Verdict::new("replies have the contract's form");
    for call in &history.calls {
        let write = match &call.exchange {
            Exchange::Write(write, _) => Some(write),
            Exchange::Read(..) | Exchange::Handshake(_) => None,
        };
        let wrong_failure = call.failures().find(|failure| match failure.code {
            Code::Err | Code::Garbled => true,
            Code::Unknown => write.is_none(),
            Code::Conflict => write.is_none_or(|write| write.if_version.is_none()),
            _ => false,
        });
        let wrong_ack = call.ack().filter(|ack| {
            let is_flag = write.is_some_and(|write| write.change.target().is_some());
            is_flag && ack.result > 1 || !is_token(&ack.token)
        });
        let wrong =
            wrong_failure.map(|failure| failure.text.clone()).or(wrong_ack.map(|ack| format!("{ack:?}")));
        verdict.case(wrong.map(|reply| format!("{call} got `{reply}`")));
    }
    verdict
}

fn is_token(text: &str) -> bool {
    text.len() <= LONGEST_TOKEN
        && text.bytes().all(|byte| byte.is_ascii_alphanumeric() || b"_-.".contains(&byte))
}
