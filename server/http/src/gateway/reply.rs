//! Reads a follower's reply from a socket within a memory budget, and takes the reply apart.
//!
//! A reply is kept as it came, and its parts are decoded when they are asked for. Decoded all at once, a list of small
//! links would take ten times the memory.

use std::io;

use axum::body::Bytes;
use liana_protocol::resp::Header;
use serde::ser::{Error, SerializeSeq};
use serde::{Serialize, Serializer};
use tokio::io::{AsyncBufRead, AsyncBufReadExt, AsyncReadExt};

use crate::error::{ApiError, Result};
use crate::memory::Reservation;

/// These limits are both well above what a follower sends.
const MAX_LINE: u64 = 4096;
const MAX_BULK: usize = 16 << 20;
const LINE_BREAK: usize = 2;

/// A reply, or a part of one, in well-formed RESP. Its accessors fail with `INTERNAL` if it has another type than they
/// expect.
pub struct Reply(Bytes);

/// An array whose elements are converted one at a time, as it is serialized.
pub struct LazyArray<T> {
    pub array: Reply,
    pub convert: fn(Reply) -> Result<T>,
}

impl Reply {
    /// If the budget refuses the reservation, the rest of the reply is read and dropped, and the result is nil.
    pub async fn read(
        input: &mut (impl AsyncBufRead + Unpin + Send),
        mut reservation: Option<&mut Reservation>,
    ) -> io::Result<Reply> {
        let mut has_room = |bytes| reservation.as_mut().is_none_or(|reservation| reservation.grow_to(bytes));
        let (mut bytes, mut values_left) = (Vec::new(), 1usize);
        while values_left > 0 {
            let start = bytes.len();
            input.take(MAX_LINE).read_until(b'\n', &mut bytes).await?;
            let (body, elements) = Header::parse(&bytes[start..])
                .and_then(what_follows)
                .ok_or_else(|| io::Error::other("the reply is not in the Redis protocol"))?;
            values_left = (values_left - 1).saturating_add(elements);
            let end = bytes.len();
            if has_room(end + body) {
                bytes.resize(end + body, 0);
                input.read_exact(&mut bytes[end..]).await?;
            } else {
                bytes = Vec::new();
                tokio::io::copy_buf(&mut input.take(body as u64), &mut tokio::io::sink()).await?;
            }
        }
        Ok(Reply(if bytes.is_empty() { Bytes::from_static(b"_\r\n") } else { bytes.into() }))
    }

    pub fn is_error(&self) -> bool {
        matches!(split_header(&self.0), Ok((Header::Error(_), _)))
    }

    pub fn or_error(self) -> Result<Reply> {
        if let (Header::Error(line), _) = split_header(&self.0)? {
            Err(ApiError::from_reply(line))
        } else {
            Ok(self)
        }
    }

    pub fn or_nil(self) -> Option<Reply> {
        if matches!(split_header(&self.0), Ok((Header::Nil, _))) { None } else { Some(self) }
    }

    pub fn number(self) -> Result<u64> {
        if let (Header::Integer(number), _) = split_header(&self.0)? {
            Ok(number)
        } else {
            Err(unexpected_reply())
        }
    }

    pub fn bytes(self) -> Result<Vec<u8>> {
        match split_header(&self.0)? {
            (Header::Status(text), _) => Ok(text.into()),
            (Header::Bulk(length), body) => Ok(body[..length].into()),
            _ => Err(unexpected_reply()),
        }
    }

    pub fn text(self) -> Result<String> {
        String::from_utf8(self.bytes()?).map_err(|_| unexpected_reply())
    }

    pub fn text_or_nil(self) -> Result<Option<String>> {
        self.or_nil().map(Reply::text).transpose()
    }

    pub fn items(self) -> Result<Vec<Reply>> {
        self.each(Ok)
    }

    /// The elements of an array that must have exactly `N`.
    pub fn fields<const N: usize>(self) -> Result<[Reply; N]> {
        self.items()?.try_into().map_err(|_| unexpected_reply())
    }

    pub fn each<T>(self, mut convert: impl FnMut(Reply) -> Result<T>) -> Result<Vec<T>> {
        self.elements()?.map(|element| convert(element?)).collect()
    }

    fn elements(&self) -> Result<impl Iterator<Item = Result<Reply>>> {
        let (Header::Array(length), mut rest) = split_header(&self.0)? else {
            return Err(unexpected_reply());
        };
        Ok((1..=length).map(move |number| {
            let start = rest;
            rest = if number == length { &[] } else { skip_value(rest)? };
            Ok(Reply(self.0.slice_ref(&start[..start.len() - rest.len()])))
        }))
    }
}

impl<T: Serialize> Serialize for LazyArray<T> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let malformed = |_| S::Error::custom("the reply has an unexpected shape");
        let mut array = serializer.serialize_seq(None)?;
        for element in self.array.elements().map_err(malformed)? {
            array.serialize_element(&element.and_then(self.convert).map_err(malformed)?)?;
        }
        array.end()
    }
}

/// The error for a reply that does not have the shape which its command promises.
pub fn unexpected_reply() -> ApiError {
    ApiError::new("INTERNAL", "the follower's reply has an unexpected shape")
}

/// How many bytes, and how many values, belong to the value with this header. A follower sends no other headers.
fn what_follows(header: Header) -> Option<(usize, usize)> {
    match header {
        Header::Bulk(length) => (length <= MAX_BULK).then(|| (length + LINE_BREAK, 0)),
        Header::Array(length) => Some((0, length)),
        Header::Push(_) => None,
        _ => Some((0, 0)),
    }
}

fn split_header(bytes: &[u8]) -> Result<(Header<'_>, &[u8])> {
    let end = bytes.iter().position(|&byte| byte == b'\n').ok_or_else(unexpected_reply)?;
    let (line, rest) = bytes.split_at(end + 1);
    Ok((Header::parse(line).ok_or_else(unexpected_reply)?, rest))
}

fn skip_value(mut bytes: &[u8]) -> Result<&[u8]> {
    let mut values_left = 1;
    while values_left > 0 {
        let (header, rest) = split_header(bytes)?;
        let (body, elements) = what_follows(header).ok_or_else(unexpected_reply)?;
        (bytes, values_left) = (&rest[body..], values_left - 1 + elements);
    }
    Ok(bytes)
}
