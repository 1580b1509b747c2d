//! Decodes replies into the client's types.

use redis::{FromRedisValue, Value};

use crate::error::{Error, Result};
use crate::graph::{Count, Link, MergedLink, Object, Page, Recent};
use crate::hedging::Shown;

/// Turns an error reply, or the first error among the items of a `READ` or a `PLAN`, into an [`Error`].
pub fn checked(reply: Value) -> Result<Value> {
    let parts = if let Value::Array(items) = &reply { items } else { std::slice::from_ref(&reply) };
    match parts.iter().find_map(error_in) {
        Some(Value::ServerError(error)) => Err(Error::from_code(error.code(), error.details().unwrap_or(""))),
        _ => Ok(reply),
    }
}

/// A plan's step that reads each of many ids gives pairs of an id and an answer.
fn error_in(part: &Value) -> Option<&Value> {
    let is_error = |value: &&Value| matches!(value, Value::ServerError(_));
    match part {
        Value::Array(pairs) if matches!(pairs.first(), Some(Value::Array(_))) => {
            pairs.iter().filter_map(|pair| pair.as_sequence()?.get(1)).find(is_error)
        }
        _ => Some(part).filter(is_error),
    }
}

pub fn parse<T: FromRedisValue>(reply: Value) -> Result<T> {
    T::from_redis_value(reply).map_err(|error| Error::Protocol(error.to_string()))
}

pub fn shown(reply: &Value) -> Shown {
    match reply.as_sequence() {
        Some(&[Value::Int(version), Value::Nil, _]) => Shown::AbsentAt(version as u64),
        Some(&[Value::Int(version), ..]) => Shown::Version(version as u64),
        _ => Shown::Nil,
    }
}

/// The version in one item's answer. An absent object has none of its own.
pub fn version(reply: &Value) -> Option<u64> {
    if let Shown::Version(version) = shown(reply) { Some(version) } else { None }
}

pub fn object(reply: Value) -> Result<Option<Object>> {
    if matches!(shown(&reply), Shown::AbsentAt(_)) {
        return Ok(None);
    }
    Ok(parse::<Option<_>>(reply)?.map(|(version, kind, data)| Object { version, kind, data }))
}

pub fn count(reply: Value) -> Result<Count> {
    parse(reply).map(|(version, count)| Count { version, count })
}

pub fn recent(reply: Value) -> Result<Recent> {
    parse(reply).map(|(version, count, newer)| Recent { version, count, newer })
}

pub fn page(reply: Value) -> Result<Page> {
    let (version, count, links): (_, _, Vec<Value>) = parse(reply)?;
    let link = |link| parse(link).map(|(id2, time, data)| Link { id2, time, data });
    Ok(Page { version, count, links: links.into_iter().map(link).collect::<Result<_>>()? })
}

pub fn link(reply: Value) -> Result<Option<Link>> {
    Ok(page(reply)?.links.pop())
}

pub fn merge(reply: Value) -> Result<Vec<MergedLink>> {
    let link = |(id1, version, id2, time, data)| MergedLink { id1, version, link: Link { id2, time, data } };
    parse::<Vec<Value>>(reply)?.into_iter().map(|fields| parse(fields).map(link)).collect()
}
