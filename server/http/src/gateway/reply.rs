//! Reads a follower's reply from a socket within a memory budget, and takes the reply apart.

use std::io;

use liana_protocol::resp::{Header, Value};
use tokio::io::{AsyncBufRead, AsyncBufReadExt, AsyncReadExt};

use crate::error::{ApiError, Result};
use crate::memory::Reservation;

/// These limits are all well above what a follower sends.
const MAX_LINE: u64 = 4096;
const MAX_BULK: usize = 16 << 20;
const MAX_DEPTH: usize = 8;

/// A reply, or a part of one. Its accessors fail with `INTERNAL` if it has another type than they expect.
pub struct Reply(Value);

impl Reply {
    /// If the budget refuses the reservation, the rest of the reply is read and dropped, and the result is incomplete.
    pub async fn read(
        input: &mut (impl AsyncBufRead + Unpin + Send),
        reservation: Option<&mut Reservation>,
    ) -> io::Result<Reply> {
        read(input, &mut Meter { bytes: 0, reservation }, MAX_DEPTH).await.map(Reply)
    }

    pub fn is_error(&self) -> bool {
        matches!(self.0, Value::Error(_))
    }

    pub fn or_error(self) -> Result<Reply> {
        if let Value::Error(line) = &self.0 { Err(ApiError::from_reply(line)) } else { Ok(self) }
    }

    pub fn or_nil(self) -> Option<Reply> {
        if self.0 == Value::Nil { None } else { Some(self) }
    }

    pub fn number(self) -> Result<u64> {
        if let Value::Integer(number) = self.0 { Ok(number) } else { Err(unexpected_reply()) }
    }

    pub fn bytes(self) -> Result<Vec<u8>> {
        if let Value::Bulk(bytes) = self.0 { Ok(bytes) } else { Err(unexpected_reply()) }
    }

    pub fn text(self) -> Result<String> {
        String::from_utf8(self.bytes()?).map_err(|_| unexpected_reply())
    }

    pub fn text_or_nil(self) -> Result<Option<String>> {
        self.or_nil().map(Reply::text).transpose()
    }

    pub fn items(self) -> Result<Vec<Reply>> {
        let Value::Array(items) = self.0 else { return Err(unexpected_reply()) };
        Ok(items.into_iter().map(Reply).collect())
    }

    /// The elements of an array that must have exactly `N`.
    pub fn fields<const N: usize>(self) -> Result<[Reply; N]> {
        self.items()?.try_into().map_err(|_| unexpected_reply())
    }

    pub fn each<T>(self, convert: impl FnMut(Reply) -> Result<T>) -> Result<Vec<T>> {
        self.items()?.into_iter().map(convert).collect()
    }
}

/// The error for a reply that does not have the shape which its command promises.
pub fn unexpected_reply() -> ApiError {
    ApiError::new("INTERNAL", "the follower's reply has an unexpected shape")
}

/// Counts the memory that a reply has taken so far.
struct Meter<'a> {
    bytes: usize,
    reservation: Option<&'a mut Reservation>,
}

impl Meter<'_> {
    fn reserve(&mut self, more: usize) -> bool {
        self.bytes += more;
        self.reservation.as_mut().is_none_or(|reservation| reservation.grow_to(self.bytes))
    }
}

async fn read(
    input: &mut (impl AsyncBufRead + Unpin + Send),
    meter: &mut Meter<'_>,
    depth: usize,
) -> io::Result<Value> {
    let mut line = Vec::new();
    input.take(MAX_LINE).read_until(b'\n', &mut line).await?;
    Ok(match Header::parse(&line) {
        Some(Header::Status(text)) => Value::Bulk(text.into()),
        Some(Header::Error(text)) => Value::Error(text.into()),
        Some(Header::Integer(number)) => Value::Integer(number),
        Some(Header::Nil) => Value::Nil,
        Some(Header::Bulk(length)) if length <= MAX_BULK => {
            let with_line_break = length + 2;
            if !meter.reserve(length) {
                tokio::io::copy_buf(&mut input.take(with_line_break as u64), &mut tokio::io::sink()).await?;
                return Ok(Value::Nil);
            }
            let mut bytes = vec![0; with_line_break];
            input.read_exact(&mut bytes).await?;
            bytes.truncate(length);
            Value::Bulk(bytes)
        }
        Some(Header::Array(length)) if depth > 0 => {
            let mut items = Vec::new();
            for _ in 0..length {
                let item = Box::pin(read(input, meter, depth - 1)).await?;
                if meter.reserve(size_of::<Value>()) {
                    items.push(item);
                } else {
                    items = Vec::new();
                }
            }
            Value::Array(items)
        }
        _ => return Err(io::Error::other("the reply is not in the Redis protocol")),
    })
}
