//! Writes commands into a buffer, and reads replies where they lie.

use std::io::{Read, Write};
use std::net::{SocketAddr, TcpStream};
use std::time::Duration;

use anyhow::{Context, bail};

use crate::op::Span;

/// Appends one command. The caller says how many arguments it will have.
pub struct Command<'a>(&'a mut Vec<u8>);

impl<'a> Command<'a> {
    pub fn new(out: &'a mut Vec<u8>, arguments: usize) -> Command<'a> {
        let mut command = Command(out);
        command.header(b'*', arguments);
        command
    }

    #[inline]
    pub fn word(&mut self, word: impl AsRef<[u8]>) -> &mut Self {
        self.joined(&[word.as_ref()])
    }

    pub fn number(&mut self, number: u64) -> &mut Self {
        self.word(itoa::Buffer::new().format(number))
    }

    /// One argument, made of several parts.
    #[inline]
    pub fn joined(&mut self, parts: &[&[u8]]) -> &mut Self {
        self.header(b'$', parts.iter().map(|part| part.len()).sum());
        parts.iter().for_each(|part| self.0.extend_from_slice(part));
        self.0.extend_from_slice(b"\r\n");
        self
    }

    #[inline]
    fn header(&mut self, mark: u8, length: usize) {
        let digit = |value: usize| b'0' + value as u8;
        match length {
            0..10 => self.0.extend_from_slice(&[mark, digit(length), b'\r', b'\n']),
            10..100 => {
                self.0.extend_from_slice(&[mark, digit(length / 10), digit(length % 10), b'\r', b'\n'])
            }
            _ => {
                self.0.push(mark);
                self.0.extend_from_slice(itoa::Buffer::new().format(length).as_bytes());
                self.0.extend_from_slice(b"\r\n");
            }
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Unreadable {
    /// The rest of the reply has not arrived.
    Incomplete,
    Malformed,
}

impl Unreadable {
    /// What to say of bytes that are malformed.
    pub fn describe(bytes: &[u8]) -> String {
        format!("a reply is not as expected: {}", bytes[..bytes.len().min(300)].escape_ascii())
    }
}

pub type Parsed<T> = Result<T, Unreadable>;

/// Reads the values that the caller expects, from the start of some bytes.
pub struct Reader<'a> {
    pub bytes: &'a [u8],
    pub at: usize,
}

impl<'a> Reader<'a> {
    pub fn new(bytes: &'a [u8]) -> Reader<'a> {
        Reader { bytes, at: 0 }
    }

    pub fn integer(&mut self) -> Parsed<u64> {
        self.header(b':')
    }

    pub fn array(&mut self) -> Parsed<u64> {
        self.header(b'*')
    }

    pub fn array_of(&mut self, length: u64) -> Parsed<()> {
        if self.array()? == length { Ok(()) } else { Err(Unreadable::Malformed) }
    }

    #[inline]
    pub fn span(&mut self) -> Parsed<Span> {
        let length = self.header(b'$')? as usize;
        let span = self.at..self.at.saturating_add(length);
        self.end_line(span.end)?;
        Ok(span)
    }

    pub fn bulk(&mut self) -> Parsed<&'a [u8]> {
        Ok(&self.bytes[self.span()?])
    }

    /// Whether the next value is of the kind that has this mark.
    #[inline]
    pub fn is_next(&self, mark: u8) -> Parsed<bool> {
        Ok(self.peek(0)? == mark)
    }

    /// Takes a nil if one is next.
    #[inline]
    pub fn nil(&mut self) -> Parsed<bool> {
        if self.is_next(b'_')? {
            return self.end_line(self.at + 1).map(|()| true);
        }
        let is_nil = matches!(self.peek(0)?, b'$' | b'*') && self.peek(1)? == b'-';
        if is_nil {
            self.end_line(self.at + 3)?;
        }
        Ok(is_nil)
    }

    /// Takes an error if one is next.
    #[inline]
    pub fn error(&mut self) -> Parsed<Option<&'a [u8]>> {
        if self.peek(0)? == b'-' { self.line().map(Some) } else { Ok(None) }
    }

    /// Takes a value of one line, such as `+OK`, and returns it without its mark.
    pub fn line(&mut self) -> Parsed<&'a [u8]> {
        let rest = self.bytes.get(self.at + 1..).ok_or(Unreadable::Incomplete)?;
        let length = rest.iter().position(|&byte| byte == b'\r').ok_or(Unreadable::Incomplete)?;
        self.end_line(self.at + 1 + length)?;
        Ok(&rest[..length])
    }

    #[inline]
    fn header(&mut self, mark: u8) -> Parsed<u64> {
        if self.peek(0)? != mark {
            return Err(Unreadable::Malformed);
        }
        let (mut value, mut end) = (0u64, self.at + 1);
        while let Some(digit @ b'0'..=b'9') = self.bytes.get(end) {
            value = value.wrapping_mul(10).wrapping_add(u64::from(digit - b'0'));
            end += 1;
        }
        self.end_line(end)?;
        Ok(value)
    }

    #[inline]
    fn peek(&self, ahead: usize) -> Parsed<u8> {
        self.bytes.get(self.at + ahead).copied().ok_or(Unreadable::Incomplete)
    }

    #[inline]
    fn end_line(&mut self, end: usize) -> Parsed<()> {
        match self.bytes.get(end..).and_then(|rest| rest.first_chunk()) {
            Some(b"\r\n") => {
                self.at = end + 2;
                Ok(())
            }
            Some(_) => Err(Unreadable::Malformed),
            None => Err(Unreadable::Incomplete),
        }
    }
}

/// Sends one command on a connection of its own, and waits for the reply.
pub fn call<T>(
    address: SocketAddr,
    words: &[&str],
    parse: impl Fn(&mut Reader) -> Parsed<T>,
) -> anyhow::Result<T> {
    const PATIENCE: Duration = Duration::from_secs(10);
    let asking = || format!("cannot ask {address} for {}", words[0]);
    let socket = TcpStream::connect_timeout(&address, PATIENCE).with_context(asking)?;
    socket.set_read_timeout(Some(PATIENCE))?;
    let mut stream =
        liana_security::Credentials::from_environment()?.wrap_and_log_in(socket).with_context(asking)?;
    let mut request = Vec::new();
    words.iter().fold(&mut Command::new(&mut request, words.len()), Command::word);
    stream.write_all(&request).with_context(asking)?;
    let (mut reply, mut chunk) = (Vec::new(), [0; 16 << 10]);
    loop {
        let length = stream.read(&mut chunk).with_context(asking)?;
        reply.extend_from_slice(&chunk[..length]);
        let mut reader = Reader::new(&reply);
        match reader
            .error()
            .and_then(|error| error.map_or_else(|| parse(&mut reader).map(Ok), |e| Ok(Err(e))))
        {
            Ok(Ok(value)) => return Ok(value),
            Ok(Err(error)) => bail!("{}: {}", asking(), error.escape_ascii()),
            Err(Unreadable::Incomplete) if length > 0 => {}
            Err(_) => bail!("{}: the reply makes no sense", asking()),
        }
    }
}
