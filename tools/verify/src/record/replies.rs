//! Parses RESP replies into the answers and acknowledgments of a history.

use super::payload::{self, OBJECT_TYPE};
use super::resp::Value::{self, Array, Nil, Number, Text};
use crate::history::{Ack, Answer, Failure, FailureCode, Item, Link, Query, Read, ReadResult, Selection};

/// Returns one answer for each query of the read, even if the whole command failed.
pub fn answers(read: &Read, reply: Result<Value, Failure>) -> Vec<Answer> {
    match (&read.queries[..], reply.and_then(error_to_failure)) {
        (queries, Err(failure)) => vec![Err(failure); queries.len()],
        ([query], Ok(value)) => vec![answer(query, value)],
        (queries, Ok(Array(values))) if values.len() == queries.len() => {
            queries.iter().zip(values).map(|(query, value)| answer(query, value)).collect()
        }
        (queries, Ok(value)) => vec![Err(malformed(&value)); queries.len()],
    }
}

pub fn ack(reply: Result<Value, Failure>) -> Result<Ack, Failure> {
    let value = reply.and_then(error_to_failure)?;
    match fields(&value) {
        &[Number(result), Number(version), Text(ref token)] => {
            Ok(Ack { result, version, token: token.clone() })
        }
        _ => Err(malformed(&value)),
    }
}

/// Returns one outcome for each write of a block. `queued` has the replies to `MULTI` and to the writes.
pub fn acks_of_block(
    queued: Vec<Result<Value, Failure>>,
    exec: Result<Value, Failure>,
) -> Vec<Result<Ack, Failure>> {
    let writes = queued.len() - 1;
    let is_queued = |(index, reply): (usize, Value)| match error_to_failure(reply)? {
        Text(text) if text == if index == 0 { "OK" } else { "QUEUED" } => Ok(()),
        other => Err(malformed(&other)),
    };
    let queued = queued.into_iter().flatten().enumerate().try_for_each(is_queued);
    let outcome = match (queued, exec) {
        (_, Err(failure)) => Err(failure),
        // A follower that cannot read the catalog refuses a write at once, and then aborts the block.
        (Err(refusal), Ok(Value::Error(text))) if text.starts_with("EXECABORT") => Err(refusal),
        (Err(_), Ok(value)) => Err(malformed(&value)),
        (Ok(()), Ok(value)) => error_to_failure(value),
    };
    match outcome {
        Ok(Array(replies)) if replies.len() == writes => {
            // An error in place of one write's reply would say that the block took effect in part.
            let whole = |reply| {
                if matches!(reply, Value::Error(_)) { Err(malformed(&reply)) } else { ack(Ok(reply)) }
            };
            replies.into_iter().map(whole).collect()
        }
        Ok(value) => vec![Err(malformed(&value)); writes],
        Err(failure) => vec![Err(failure); writes],
    }
}

/// The elements of an array. Any other value has none.
pub fn fields(value: &Value) -> &[Value] {
    if let Array(fields) = value { fields } else { &[] }
}

fn answer(query: &Query, value: Value) -> Answer {
    match error_to_failure(value)? {
        Nil if matches!(query.item, Item::Object(_)) => Ok(None),
        value => result(query, fields(&value)).map(Some).ok_or_else(|| malformed(&value)),
    }
}

fn result(query: &Query, fields: &[Value]) -> Option<ReadResult> {
    let is_since = matches!(query.selection, Selection::Since { .. });
    match (query.item, fields) {
        (Item::Object(_), &[Number(version), Text(ref kind), Text(ref data)]) if kind == OBJECT_TYPE => {
            let links = payload::parse_object(data)?;
            Some(ReadResult { version, count: links.len() as u64, links, newer: None })
        }
        (Item::List(..), &[Number(version), Number(count)]) if query.selection == Selection::Count => {
            Some(ReadResult { version, count, links: Vec::new(), newer: None })
        }
        (Item::List(..), &[Number(version), Number(count), Number(newer)]) if is_since => {
            Some(ReadResult { version, count, links: Vec::new(), newer: Some(newer) })
        }
        (Item::List(..), &[Number(version), Number(count), Array(ref links)])
            if query.selection != Selection::Count && !is_since =>
        {
            Some(ReadResult {
                version,
                count,
                links: links.iter().map(link).collect::<Option<_>>()?,
                newer: None,
            })
        }
        _ => None,
    }
}

fn link(value: &Value) -> Option<Link> {
    let &[Number(id2), Number(time), Text(ref data)] = fields(value) else { return None };
    Some(Link { id2, time, write_id: payload::parse_link(data)? })
}

/// Converts an error reply into a failure, and passes every other value through.
pub fn error_to_failure(value: Value) -> Result<Value, Failure> {
    let Value::Error(text) = value else { return Ok(value) };
    let code = match text.split(' ').next() {
        Some("ERR") => FailureCode::Err,
        Some("CONFLICT") => FailureCode::Conflict,
        Some("UNAVAILABLE") => FailureCode::Unavailable,
        Some("OVERLOADED") => FailureCode::Overloaded,
        Some("UNKNOWN") => FailureCode::Unknown,
        _ => FailureCode::Malformed,
    };
    Err(Failure { code, text })
}

pub fn malformed(value: &impl std::fmt::Debug) -> Failure {
    Failure { code: FailureCode::Malformed, text: format!("{value:?}").chars().take(300).collect() }
}
