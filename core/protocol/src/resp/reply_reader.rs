//! Decodes replies in place, for a caller that knows which values to expect.

use std::ops::Range;

const MAX_QUOTED_BYTES: usize = 300;

/// Why a [`ReplyReader`] could not return a value.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Unreadable {
    /// The rest of the reply has not arrived. Read it again from its start when more bytes have.
    Incomplete,
    /// The bytes are not the kind of value that the caller expected.
    Malformed,
}

impl Unreadable {
    /// An error message that quotes the start of a malformed reply.
    pub fn describe(bytes: &[u8]) -> String {
        format!("a reply is not as expected: {}", bytes[..bytes.len().min(MAX_QUOTED_BYTES)].escape_ascii())
    }
}

/// The result of reading a value.
pub type Parsed<T> = Result<T, Unreadable>;

/// Reads values one at a time from the start of a buffer, without copying or allocating. Unlike
/// [`Value`](super::Value), it does not discover a reply's structure: the caller asks for each value in order.
pub struct ReplyReader<'a> {
    bytes: &'a [u8],
    position: usize,
}

impl<'a> ReplyReader<'a> {
    /// Starts at the first byte.
    #[inline]
    pub fn new(bytes: &'a [u8]) -> ReplyReader<'a> {
        ReplyReader { bytes, position: 0 }
    }

    /// The whole buffer, which the ranges from [`ReplyReader::span`] index.
    #[inline]
    pub fn bytes(&self) -> &'a [u8] {
        self.bytes
    }

    /// How many bytes have been read. After a whole reply, this is the reply's length.
    #[inline]
    pub fn consumed(&self) -> usize {
        self.position
    }

    /// Reads an integer that is not negative.
    #[inline]
    pub fn integer(&mut self) -> Parsed<u64> {
        self.header(b':')
    }

    /// Reads an array's header, and returns the number of elements that follow.
    #[inline]
    pub fn array(&mut self) -> Parsed<u64> {
        self.header(b'*')
    }

    /// Reads the header of an array that must have exactly `length` elements.
    #[inline]
    pub fn array_of(&mut self, length: u64) -> Parsed<()> {
        if self.array()? == length { Ok(()) } else { Err(Unreadable::Malformed) }
    }

    /// Reads a bulk string, and returns its range in the buffer.
    #[inline]
    pub fn span(&mut self) -> Parsed<Range<usize>> {
        let length = self.header(b'$')? as usize;
        let span = self.position..self.position.saturating_add(length);
        self.end_line(span.end)?;
        Ok(span)
    }

    /// Reads a bulk string, and returns its bytes.
    #[inline]
    pub fn bulk(&mut self) -> Parsed<&'a [u8]> {
        Ok(&self.bytes[self.span()?])
    }

    /// Whether the next value starts with this type marker, such as `b':'` for an integer.
    #[inline]
    pub fn is_next(&self, marker: u8) -> Parsed<bool> {
        Ok(self.peek(0)? == marker)
    }

    /// Reads a nil, in RESP2 or RESP3, if one is next. Returns whether one was.
    #[inline]
    pub fn nil(&mut self) -> Parsed<bool> {
        if self.is_next(b'_')? {
            return self.end_line(self.position + 1).map(|()| true);
        }
        let is_nil = matches!(self.peek(0)?, b'$' | b'*') && self.peek(1)? == b'-';
        if is_nil {
            self.end_line(self.position + 3)?;
        }
        Ok(is_nil)
    }

    /// Reads an error if one is next, and returns its code and message.
    #[inline]
    pub fn error(&mut self) -> Parsed<Option<&'a [u8]>> {
        if self.peek(0)? == b'-' { self.line().map(Some) } else { Ok(None) }
    }

    /// Reads a value of one line, such as `+OK`, and returns it without its type marker.
    #[inline]
    pub fn line(&mut self) -> Parsed<&'a [u8]> {
        let rest = self.bytes.get(self.position + 1..).ok_or(Unreadable::Incomplete)?;
        let length = rest.iter().position(|&byte| byte == b'\r').ok_or(Unreadable::Incomplete)?;
        self.end_line(self.position + 1 + length)?;
        Ok(&rest[..length])
    }

    /// Reads a whole value of any kind, and returns it as it was encoded.
    #[inline]
    pub fn value(&mut self) -> Parsed<&'a [u8]> {
        let start = self.position;
        let mut values = 1u64;
        while values > 0 {
            values = (values - 1).saturating_add(self.head()?);
        }
        Ok(&self.bytes[start..self.position])
    }

    /// Reads a value without its elements, and returns how many of those follow.
    #[inline]
    pub fn head(&mut self) -> Parsed<u64> {
        match self.peek(0)? {
            b':' if self.peek(1)? != b'-' => self.integer().map(|_| 0),
            _ if self.nil()? => Ok(0),
            b'$' => self.span().map(|_| 0),
            b'*' => self.array(),
            b'%' => self.header(b'%').map(|pairs| pairs.saturating_mul(2)),
            b':' | b'+' | b'-' => self.line().map(|_| 0),
            _ => Err(Unreadable::Malformed),
        }
    }

    /// Reads the push that answers a ticket, if one is next. Returns the ticket and the encoded reply.
    #[inline]
    pub fn ticket_reply(&mut self) -> Parsed<Option<(u64, &'a [u8])>> {
        if !self.is_next(b'>')? {
            return Ok(None);
        }
        if self.header(b'>')? != 3 || self.line()? != b"ticket" {
            return Err(Unreadable::Malformed);
        }
        Ok(Some((self.integer()?, self.value()?)))
    }

    #[inline]
    fn header(&mut self, marker: u8) -> Parsed<u64> {
        if self.peek(0)? != marker {
            return Err(Unreadable::Malformed);
        }
        let mut value = 0u64;
        let mut end = self.position + 1;
        while let Some(digit @ b'0'..=b'9') = self.bytes.get(end) {
            value = value.wrapping_mul(10).wrapping_add(u64::from(digit - b'0'));
            end += 1;
        }
        self.end_line(end)?;
        Ok(value)
    }

    #[inline]
    fn peek(&self, ahead: usize) -> Parsed<u8> {
        self.bytes.get(self.position + ahead).copied().ok_or(Unreadable::Incomplete)
    }

    #[inline]
    fn end_line(&mut self, end: usize) -> Parsed<()> {
        match self.bytes.get(end..).and_then(|rest| rest.first_chunk()) {
            Some(b"\r\n") => {
                self.position = end + 2;
                Ok(())
            }
            Some(_) => Err(Unreadable::Malformed),
            None => Err(Unreadable::Incomplete),
        }
    }
}

/// Finds the end of a reply or a push that arrives in pieces, and looks at each of its values once. To read a long one from its
/// start after each piece would take a time that grows with the square of its length.
#[derive(Clone, Copy, Debug)]
pub struct PartialReply {
    checked: usize,
    missing_values: u64,
}

impl Default for PartialReply {
    fn default() -> PartialReply {
        PartialReply { checked: 0, missing_values: 1 }
    }
}

impl PartialReply {
    /// Takes all that has arrived, from the reply's start. Returns its length once it is whole.
    pub fn find_end(&mut self, bytes: &[u8]) -> Parsed<usize> {
        let mut reader = ReplyReader { bytes, position: self.checked };
        while self.missing_values > 0 {
            let is_push = self.checked == 0 && reader.is_next(b'>')?;
            let elements = if is_push { reader.header(b'>')? } else { reader.head()? };
            self.missing_values = (self.missing_values - 1).saturating_add(elements);
            self.checked = reader.position;
        }
        Ok(self.checked)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_end_of_a_partial_reply_is_found_without_looking_back() {
        for reply in ["*3 :1 *2 $4 *1\r\n _ -ERR", ">3 +ticket :7 %1 $0  *-1", "+OK"] {
            let reply = format!("{reply} ").replace(' ', "\r\n");
            let (mut partial, mut bytes) = (PartialReply::default(), Vec::new());
            for &byte in reply.as_bytes() {
                assert_eq!(partial.find_end(&bytes), Err(Unreadable::Incomplete));
                bytes[..partial.checked].fill(b'?');
                bytes.push(byte);
            }
            bytes.extend(b":2\r\n");
            assert_eq!(partial.find_end(&bytes), Ok(reply.len()));
        }
    }
}
