//! RESP, as a client writes and reads it.

use std::fmt::{self, Display};
use std::io::Write;

#[derive(Clone, PartialEq, Eq)]
pub enum Reply {
    Status(String),
    Error(String),
    Integer(u64),
    Bulk(Vec<u8>),
    Nil,
    Array(Vec<Reply>),
    Push(Vec<Reply>),
}

/// A command, word by word.
#[derive(Default)]
pub struct Words {
    count: usize,
    bytes: Vec<u8>,
}

impl Words {
    pub fn data(&mut self, word: impl AsRef<[u8]>) -> &mut Self {
        self.count += 1;
        _ = write!(self.bytes, "${}\r\n", word.as_ref().len());
        self.bytes.extend_from_slice(word.as_ref());
        self.bytes.extend_from_slice(b"\r\n");
        self
    }

    pub fn word(&mut self, word: impl Display) -> &mut Self {
        self.data(word.to_string())
    }

    pub fn option(&mut self, name: &str, value: Option<impl Display>) -> &mut Self {
        value.into_iter().for_each(|value| _ = self.data(name).word(value));
        self
    }

    pub fn encode(&self) -> Vec<u8> {
        [format!("*{}\r\n", self.count).as_bytes(), &self.bytes].concat()
    }
}

impl Display for Words {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        let text = String::from_utf8_lossy(&self.bytes);
        text.lines().skip(1).step_by(2).try_for_each(|word| write!(formatter, "{word:.40} "))
    }
}

impl Reply {
    /// Takes a reply from the front, or returns `None` if there is no whole and well-formed one.
    pub fn take(input: &mut &[u8]) -> Option<Reply> {
        let end = input.iter().position(|&byte| byte == b'\r')?;
        let (&marker, line) = input[..end].split_first()?;
        let line = str::from_utf8(line).ok()?;
        *input = input[end..].strip_prefix(b"\r\n")?;
        let mut several = |each: u64| -> Option<Vec<Reply>> {
            (0..each * line.parse::<u64>().ok()?).map(|_| Reply::take(input)).collect()
        };
        Some(match marker {
            b'*' => Reply::Array(several(1)?),
            b'%' => Reply::Array(several(2)?),
            b'>' => Reply::Push(several(1)?),
            b'_' => Reply::Nil,
            b'+' => Reply::Status(line.into()),
            b'-' => Reply::Error(line.into()),
            b':' => Reply::Integer(line.parse().ok()?),
            b'$' if line == "-1" => Reply::Nil,
            b'$' => {
                let (data, rest) = input.split_at_checked(line.parse().ok()?)?;
                *input = rest.strip_prefix(b"\r\n")?;
                Reply::Bulk(data.into())
            }
            _ => return None,
        })
    }

    /// The first word of an error.
    pub fn code(&self) -> Option<&str> {
        if let Reply::Error(message) = self { message.split(' ').next() } else { None }
    }

    /// Those of an array.
    pub fn parts(&self) -> &[Reply] {
        if let Reply::Array(parts) = self { parts } else { &[] }
    }
}

impl fmt::Debug for Reply {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        match self {
            Reply::Status(text) | Reply::Error(text) => write!(formatter, "{text}"),
            Reply::Integer(number) => write!(formatter, "{number}"),
            Reply::Bulk(data) => write!(formatter, "{:.20}", String::from_utf8_lossy(data)),
            Reply::Nil => write!(formatter, "nil"),
            Reply::Array(parts) | Reply::Push(parts) => {
                formatter.debug_list().entries(parts.iter().take(12)).finish()
            }
        }
    }
}
