//! The checker's own RESP codec.
//!
//! A stock client would hide what a history depends on: the order of sending, the time of each pipelined
//! reply, and whether a command was sent again. The server's codec is not used either, so that a bug in it cannot
//! be hidden by the same bug here.

use std::io::{self, Write};

use tokio::io::{AsyncBufRead, AsyncBufReadExt, AsyncReadExt};

const MAX_LENGTH: usize = 1 << 24;
const MAX_DEPTH: usize = 8;

#[derive(Debug, Clone, PartialEq)]
pub enum Value {
    Nil,
    Number(u64),
    Text(String),
    Error(String),
    Array(Vec<Value>),
    Push(Vec<Value>),
}

pub fn encode(args: &[String], into: &mut Vec<u8>) {
    // Writing to memory cannot fail.
    let _ = write!(into, "*{}\r\n", args.len());
    for word in args {
        let _ = write!(into, "${}\r\n{word}\r\n", word.len());
    }
}

/// Reads one value. The types that only RESP3 has are rejected unless `resp3` is true.
pub async fn decode(from: &mut (impl AsyncBufRead + Unpin), resp3: bool) -> io::Result<Value> {
    // The arrays that are still being filled, each with its length.
    let mut open: Vec<(Vec<Value>, usize)> = Vec::new();
    let mut is_push = false;
    loop {
        let line = line(from).await?;
        let mut value = match line.split_at_checked(1).ok_or_else(|| malformed(&line))? {
            ("_" | ">" | "%", _) if !resp3 => return Err(malformed(&line)),
            ("$" | "*", "-1") | ("_", "") => Value::Nil,
            ("+", text) => Value::Text(text.into()),
            ("-", text) => Value::Error(text.into()),
            (":", number) => Value::Number(number.parse().map_err(|_| malformed(&line))?),
            ("$", length) => bulk(from, size(length)?).await?,
            ("*", "0") => Value::Array(Vec::new()),
            (">", "3") if open.is_empty() => {
                is_push = true;
                open.push((Vec::new(), 3));
                continue;
            }
            // A map is decoded as a flat array of its keys and values.
            (kind @ ("*" | "%"), length) if open.len() < MAX_DEPTH => {
                let elements_per_entry = if kind == "%" { 2 } else { 1 };
                open.push((Vec::new(), size(length)? * elements_per_entry));
                continue;
            }
            _ => return Err(malformed(&line)),
        };
        // Add the value to the innermost open array, and close every array that is now complete.
        loop {
            let Some((mut items, length)) = open.pop() else { return Ok(value) };
            items.push(value);
            if items.len() < length {
                open.push((items, length));
                break;
            }
            value = if is_push && open.is_empty() { Value::Push(items) } else { Value::Array(items) };
        }
    }
}

async fn line(from: &mut (impl AsyncBufRead + Unpin)) -> io::Result<String> {
    let mut line = String::new();
    from.take(MAX_LENGTH as u64).read_line(&mut line).await?;
    line.strip_suffix("\r\n").map(String::from).ok_or_else(|| io::ErrorKind::UnexpectedEof.into())
}

async fn bulk(from: &mut (impl AsyncBufRead + Unpin), length: usize) -> io::Result<Value> {
    let mut bytes = vec![0; length + 2];
    from.read_exact(&mut bytes).await?;
    Ok(Value::Text(String::from_utf8_lossy(&bytes[..length]).into()))
}

fn size(text: &str) -> io::Result<usize> {
    match text.parse() {
        Ok(size) if size <= MAX_LENGTH => Ok(size),
        _ => Err(malformed(text)),
    }
}

fn malformed(text: &str) -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, format!("`{text}` is not RESP"))
}
