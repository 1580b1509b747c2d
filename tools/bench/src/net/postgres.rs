//! The part of PostgreSQL's protocol that is needed for prepared, pipelined statements with binary parameters.
//!
//! PostgreSQL's client libraries bring their own runtimes and buffers. This code shares one event loop with the
//! connections to Redis.

use liana_protocol::resp::{Parsed, Unreadable};

pub enum Parameter<'a> {
    Null,
    Number(u64),
    Numbers(Vec<u64>),
    Bytes(&'a [u8]),
}

/// Logs in without a password, and prepares each statement under a name derived from its index. Two replies follow.
pub fn start(out: &mut Vec<u8>, statements: &[&str]) {
    sized(out, 4, |out| out.extend_from_slice(b"\0\x03\0\0user\0postgres\0\0"));
    for (index, statement) in statements.iter().enumerate() {
        message(out, b'P', |out| {
            out.extend_from_slice(&[name(index), 0]);
            out.extend_from_slice(statement.as_bytes());
            out.extend_from_slice(&[0; 3]);
        });
    }
    message(out, b'S', |_| {});
}

/// Runs a prepared statement as a transaction. One reply follows.
pub fn execute(out: &mut Vec<u8>, statement: usize, parameters: &[Parameter]) {
    const ALL_BINARY: [u8; 4] = [0, 1, 0, 1];
    message(out, b'B', |out| {
        out.extend_from_slice(&[0, name(statement), 0]);
        out.extend_from_slice(&ALL_BINARY);
        out.extend_from_slice(&(parameters.len() as u16).to_be_bytes());
        parameters.iter().for_each(|parameter| encode(out, parameter));
        out.extend_from_slice(&ALL_BINARY);
    });
    message(out, b'E', |out| out.extend_from_slice(&[0; 5]));
    message(out, b'S', |_| {});
}

pub struct Reply<'a> {
    /// The only column of each row; empty for null.
    pub rows: Vec<&'a [u8]>,
    pub error: Option<&'a [u8]>,
    pub length: usize,
}

/// Reads one reply, which is every message up to `ReadyForQuery`.
pub fn parse(bytes: &[u8]) -> Parsed<Reply<'_>> {
    let mut reply = Reply { rows: Vec::new(), error: None, length: 0 };
    loop {
        let ([kind, length @ ..], rest) =
            bytes[reply.length..].split_first_chunk::<5>().ok_or(Unreadable::Incomplete)?;
        let length = u32::from_be_bytes(*length).checked_sub(4).ok_or(Unreadable::Malformed)? as usize;
        let body = rest.get(..length).ok_or(Unreadable::Incomplete)?;
        reply.length += 5 + length;
        match kind {
            b'D' => reply.rows.push(body.get(6..).ok_or(Unreadable::Malformed)?),
            b'E' => reply.error = Some(body),
            b'Z' => return Ok(reply),
            _ => {}
        }
    }
}

fn encode(out: &mut Vec<u8>, parameter: &Parameter) {
    const INT8: u32 = 20;
    match parameter {
        Parameter::Null => out.extend_from_slice(&(-1i32).to_be_bytes()),
        Parameter::Number(number) => sized(out, 0, |out| out.extend_from_slice(&number.to_be_bytes())),
        Parameter::Bytes(bytes) => sized(out, 0, |out| out.extend_from_slice(bytes)),
        Parameter::Numbers(numbers) => sized(out, 0, |out| {
            // Dimensions, flags, type, length and first index.
            out.extend([1, 0, INT8, numbers.len() as u32, 1].map(u32::to_be_bytes).as_flattened());
            numbers.iter().for_each(|&number| encode(out, &Parameter::Number(number)));
        }),
    }
}

fn name(statement: usize) -> u8 {
    b'a' + statement as u8
}

fn message(out: &mut Vec<u8>, kind: u8, body: impl FnOnce(&mut Vec<u8>)) {
    out.push(kind);
    sized(out, 4, body);
}

/// Writes a body with a length prefix. `extra` is added to the prefix, since a message's length includes the prefix
/// itself.
fn sized(out: &mut Vec<u8>, extra: usize, body: impl FnOnce(&mut Vec<u8>)) {
    let start = out.len();
    out.extend_from_slice(&[0; 4]);
    body(out);
    let length = (out.len() - start - 4 + extra) as u32;
    out[start..start + 4].copy_from_slice(&length.to_be_bytes());
}
