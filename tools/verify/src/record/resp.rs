//! As much RESP as a client needs. A stock client would hide what a history depends on: the order
//! of sending, the moment of each pipelined reply, and whether anything was sent again.

use std::io::{self, Write};

use tokio::io::{AsyncBufRead, AsyncBufReadExt, AsyncReadExt};

const LONGEST: usize = 1 << 24;
const DEEPEST: usize = 8;

#[derive(Debug, Clone, PartialEq)]
pub enum Value {
    Nil,
    Number(u64),
    Text(String),
    Error(String),
    Array(Vec<Value>),
    Push(Vec<Value>),
}

pub fn encode(words: &[String], into: &mut Vec<u8>) {
    // Writing to memory cannot fail.
    let _ = write!(into, "*{}\r\n", words.len());
    for word in words {
        let _ = write!(into, "${}\r\n{word}\r\n", word.len());
    }
}

pub async fn decode(from: &mut (impl AsyncBufRead + Unpin), resp3: bool) -> io::Result<Value> {
    // The arrays that are still being filled, each with its length.
    let mut open: Vec<(Vec<Value>, usize)> = Vec::new();
    let mut is_push = false;
    loop {
        let line = line(from).await?;
        let mut value = match line.split_at_checked(1).ok_or_else(|| garbled(&line))? {
            ("_" | ">" | "%", _) if !resp3 => return Err(garbled(&line)),
            ("$" | "*", "-1") | ("_", "") => Value::Nil,
            ("+", text) => Value::Text(text.into()),
            ("-", text) => Value::Error(text.into()),
            (":", number) => Value::Number(number.parse().map_err(|_| garbled(&line))?),
            ("$", length) => bulk(from, size(length)?).await?,
            ("*", "0") => Value::Array(Vec::new()),
            (">", "3") if open.is_empty() => {
                is_push = true;
                open.push((Vec::new(), 3));
                continue;
            }
            // A map is taken as an array of its keys and values.
            (kind @ ("*" | "%"), length) if open.len() < DEEPEST => {
                open.push((Vec::new(), size(length)? * if kind == "%" { 2 } else { 1 }));
                continue;
            }
            _ => return Err(garbled(&line)),
        };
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
    from.take(LONGEST as u64).read_line(&mut line).await?;
    line.strip_suffix("\r\n").map(String::from).ok_or_else(|| io::ErrorKind::UnexpectedEof.into())
}

async fn bulk(from: &mut (impl AsyncBufRead + Unpin), length: usize) -> io::Result<Value> {
    let mut bytes = vec![0; length + 2];
    from.read_exact(&mut bytes).await?;
    Ok(Value::Text(String::from_utf8_lossy(&bytes[..length]).into()))
}

fn size(text: &str) -> io::Result<usize> {
    text.parse().ok().filter(|&size| size <= LONGEST).ok_or_else(|| garbled(text))
}

fn garbled(text: &str) -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, format!("`{text}` is not RESP"))
}
