//! Reads a follower's reply from a socket within a memory budget, and takes the reply apart.
//!
//! A reply is kept as it came, and its parts are decoded when they are asked for. Decoded all at once, a list of small
//! links would take ten times the memory.

use std::io;

use axum::body::Bytes;
use liana_protocol::resp::Header;
use serde::ser::{Error, SerializeSeq};
use serde::{Serialize, Serializer};
use tokio::io::{AsyncBufRead, AsyncBufReadExt};

use super::scanner::Scanner;
use crate::error::{ApiError, Result};
use crate::memory::Reservation;

/// About how much longer a link's values are as JSON. This is reserved as the reply arrives, or else later replies would
/// take that room, and conversions would fail half-way.
const JSON_BYTES_PER_VALUE: usize = 6;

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
        let (mut bytes, mut scanner) = (Vec::new(), Scanner::new());
        while !scanner.is_done() {
            let chunk = input.fill_buf().await?;
            let length = scanner.scan(chunk).filter(|&length| length > 0);
            let length = length.ok_or_else(|| io::Error::other("the reply is cut short or malformed"))?;
            let charge = bytes.len() + length + scanner.values_seen * JSON_BYTES_PER_VALUE;
            if reservation.as_mut().is_none_or(|reservation| reservation.grow_to(charge)) {
                bytes.extend_from_slice(&chunk[..length]);
            } else {
                bytes = Vec::new();
            }
            input.consume(length);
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
            let is_last = number == length;
            let size =
                if is_last { rest.len() } else { Scanner::new().scan(rest).ok_or_else(unexpected_reply)? };
            let element;
            (element, rest) = rest.split_at(size);
            Ok(Reply(self.0.slice_ref(element)))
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

fn split_header(bytes: &[u8]) -> Result<(Header<'_>, &[u8])> {
    let end = bytes.iter().position(|&byte| byte == b'\n').ok_or_else(unexpected_reply)?;
    let (line, rest) = bytes.split_at(end + 1);
    Ok((Header::parse(line).ok_or_else(unexpected_reply)?, rest))
}
