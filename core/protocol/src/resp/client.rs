//! The client's side of RESP: [`CommandBuilder`] encodes commands, and [`Value`] decodes replies.
//!
//! Every reply begins with one line, its [`Header`]. A caller that has the whole reply in memory uses [`Value::take`].
//! A caller that reads from a socket, and must bound the memory that a reply takes, parses the headers one at a time.

use std::fmt::{self, Display};

use super::command_writer::CommandWriter;

/// Builds one command, as an array of bulk strings.
#[derive(Default)]
pub struct CommandBuilder {
    words: usize,
    encoded_words: Vec<u8>,
}

impl CommandBuilder {
    /// Appends a word that may hold any bytes.
    pub fn data(&mut self, word: impl AsRef<[u8]>) -> &mut Self {
        self.words += 1;
        CommandWriter::without_header(&mut self.encoded_words).word(word);
        self
    }

    /// Appends the text of a keyword, a name or a number.
    pub fn word(&mut self, word: impl Display) -> &mut Self {
        self.data(word.to_string())
    }

    /// Appends the keyword and its value, or nothing if there is no value.
    pub fn option(&mut self, keyword: &str, value: Option<impl Display>) -> &mut Self {
        if let Some(value) = value {
            self.data(keyword).word(value);
        }
        self
    }

    /// Returns the bytes to send.
    pub fn encode(&self) -> Vec<u8> {
        let mut out = Vec::new();
        CommandWriter::new(&mut out, self.words);
        out.extend_from_slice(&self.encoded_words);
        out
    }
}

/// Shows the command for a log, with long words shortened.
impl Display for CommandBuilder {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        let text = String::from_utf8_lossy(&self.encoded_words);
        text.lines().skip(1).step_by(2).try_for_each(|word| write!(formatter, "{word:.40} "))
    }
}

/// The first line of a value, in RESP2 or RESP3.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Header<'a> {
    /// A short answer, such as `OK`.
    Status(&'a str),
    /// An error's code and message.
    Error(&'a str),
    /// An integer. No graph command returns a negative one.
    Integer(u64),
    /// The absence of a value.
    Nil,
    /// This many bytes follow, and then a line break.
    Bulk(usize),
    /// This many values follow. A map counts as an array of its keys and values.
    Array(usize),
    /// This many values follow, and are not the reply to the next command.
    Push(usize),
}

impl Header<'_> {
    /// Parses a line, including its line break. Returns `None` if the line is malformed.
    pub fn parse(line: &[u8]) -> Option<Header<'_>> {
        let (&marker, text) = line.strip_suffix(b"\r\n")?.split_first()?;
        let text = str::from_utf8(text).ok()?;
        Some(match marker {
            b'+' => Header::Status(text),
            b'-' => Header::Error(text),
            b':' => Header::Integer(text.parse().ok()?),
            b'_' => Header::Nil,
            b'$' | b'*' if text == "-1" => Header::Nil,
            b'$' => Header::Bulk(text.parse().ok()?),
            b'*' => Header::Array(text.parse().ok()?),
            b'%' => Header::Array(text.parse::<usize>().ok()?.checked_mul(2)?),
            b'>' => Header::Push(text.parse().ok()?),
            _ => return None,
        })
    }
}

/// A decoded reply, or a part of one.
#[derive(Clone, PartialEq, Eq)]
pub enum Value {
    /// A short answer, such as `OK`.
    Status(String),
    /// An error's code and message.
    Error(String),
    /// An integer. No graph command returns a negative one.
    Integer(u64),
    /// A string of any bytes.
    Bulk(Vec<u8>),
    /// The absence of a value.
    Nil,
    /// An array, or a map's keys and values in alternation.
    Array(Vec<Value>),
    /// A message that the server sends outside the order of the replies.
    Push(Vec<Value>),
}

impl Value {
    /// Removes one value from the front of `input`. Returns `None` if the value is incomplete or malformed, and may
    /// then have consumed some of the input. Nesting is not limited, so the input must come from a trusted server.
    pub fn take(input: &mut &[u8]) -> Option<Value> {
        let line_end = input.iter().position(|&byte| byte == b'\n')?;
        let (line, rest) = input.split_at(line_end + 1);
        *input = rest;
        Some(match Header::parse(line)? {
            Header::Status(text) => Value::Status(text.into()),
            Header::Error(text) => Value::Error(text.into()),
            Header::Integer(number) => Value::Integer(number),
            Header::Nil => Value::Nil,
            Header::Bulk(length) => {
                let (data, rest) = input.split_at_checked(length)?;
                *input = rest.strip_prefix(b"\r\n")?;
                Value::Bulk(data.into())
            }
            Header::Array(length) => Value::Array(Value::take_several(input, length)?),
            Header::Push(length) => Value::Push(Value::take_several(input, length)?),
        })
    }

    fn take_several(input: &mut &[u8], count: usize) -> Option<Vec<Value>> {
        (0..count).map(|_| Value::take(input)).collect()
    }

    /// The code of an error, which is its first word.
    pub fn code(&self) -> Option<&str> {
        if let Value::Error(message) = self { message.split(' ').next() } else { None }
    }

    /// The elements of an array. Any other value has none.
    pub fn parts(&self) -> &[Value] {
        if let Value::Array(parts) = self { parts } else { &[] }
    }
}

/// Shows the value for a log, with long strings and arrays shortened.
impl fmt::Debug for Value {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        match self {
            Value::Status(text) | Value::Error(text) => write!(formatter, "{text}"),
            Value::Integer(number) => write!(formatter, "{number}"),
            Value::Bulk(data) => write!(formatter, "{:.20}", String::from_utf8_lossy(data)),
            Value::Nil => write!(formatter, "nil"),
            Value::Array(parts) | Value::Push(parts) => {
                formatter.debug_list().entries(parts.iter().take(12)).finish()
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_command_is_an_array_of_bulk_strings() {
        let mut command = CommandBuilder::default();
        command.word("OBJ.GET").word(7).option("SESSION", None::<&str>).option("MAXAGE", Some(50));
        assert_eq!(command.encode(), b"*4\r\n$7\r\nOBJ.GET\r\n$1\r\n7\r\n$6\r\nMAXAGE\r\n$2\r\n50\r\n");
    }

    #[test]
    fn a_reply_is_decoded_only_once_all_of_it_has_arrived() {
        let bytes = b"*3\r\n:7\r\n$-1\r\n%1\r\n+OK\r\n$2\r\n\r\n\r\n";
        for length in 0..bytes.len() {
            assert_eq!(Value::take(&mut &bytes[..length]), None);
        }
        let map = Value::Array(vec![Value::Status("OK".into()), Value::Bulk(b"\r\n".into())]);
        assert_eq!(
            Value::take(&mut &bytes[..]),
            Some(Value::Array(vec![Value::Integer(7), Value::Nil, map]))
        );
    }
}
