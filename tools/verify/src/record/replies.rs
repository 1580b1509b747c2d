//! Replies as answers and acknowledgments.

use super::payload::{self, OBJECT_TYPE};
use super::resp::Value::{self, Array, Nil, Number, Text};
use crate::history::{Ack, Answer, Ask, Code, Failure, Item, Link, Part, Read, View};

pub fn answers(read: &Read, reply: Result<Value, Failure>) -> Vec<Answer> {
    match (&read.asks[..], reply.and_then(refuse_errors)) {
        (asks, Err(failure)) => vec![Err(failure); asks.len()],
        ([ask], Ok(value)) => vec![answer(ask, value)],
        (asks, Ok(Array(values))) if values.len() == asks.len() => {
            asks.iter().zip(values).map(|(ask, value)| answer(ask, value)).collect()
        }
        (asks, Ok(value)) => vec![Err(garbled(&value)); asks.len()],
    }
}

pub fn ack(reply: Result<Value, Failure>) -> Result<Ack, Failure> {
    let value = reply.and_then(refuse_errors)?;
    match fields(&value) {
        &[Number(result), Number(version), Text(ref token)] => {
            Ok(Ack { result, version, token: token.clone() })
        }
        _ => Err(garbled(&value)),
    }
}

pub fn fields(value: &Value) -> &[Value] {
    if let Array(fields) = value { fields } else { &[] }
}

fn answer(ask: &Ask, value: Value) -> Answer {
    match refuse_errors(value)? {
        Nil if matches!(ask.item, Item::Object(_)) => Ok(None),
        value => view(ask, fields(&value)).map(Some).ok_or_else(|| garbled(&value)),
    }
}

fn view(ask: &Ask, fields: &[Value]) -> Option<View> {
    match (ask.item, fields) {
        (Item::Object(_), &[Number(version), Text(ref kind), Text(ref data)]) if kind == OBJECT_TYPE => {
            let links = payload::object_marks(data)?;
            Some(View { version, count: links.len() as u64, links })
        }
        (Item::List(..), &[Number(version), Number(count)]) if ask.part == Part::Count => {
            Some(View { version, count, links: Vec::new() })
        }
        (Item::List(..), &[Number(version), Number(count), Array(ref links)]) if ask.part != Part::Count => {
            Some(View { version, count, links: links.iter().map(link).collect::<Option<_>>()? })
        }
        _ => None,
    }
}

fn link(value: &Value) -> Option<Link> {
    let &[Number(id2), Number(time), Text(ref data)] = fields(value) else { return None };
    Some(Link { id2, time, mark: payload::link_mark(data)? })
}

fn refuse_errors(value: Value) -> Result<Value, Failure> {
    let Value::Error(text) = value else { return Ok(value) };
    let code = match text.split(' ').next() {
        Some("ERR") => Code::Err,
        Some("CONFLICT") => Code::Conflict,
        Some("UNAVAILABLE") => Code::Unavailable,
        Some("OVERLOADED") => Code::Overloaded,
        Some("UNKNOWN") => Code::Unknown,
        _ => Code::Garbled,
    };
    Err(Failure { code, text })
}

fn garbled(value: &Value) -> Failure {
    Failure { code: Code::Garbled, text: format!("{value:?}").chars().take(300).collect() }
}
