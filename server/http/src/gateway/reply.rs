//! A follower's reply, in RESP2.

use std::io;

use tokio::io::{AsyncBufRead, AsyncBufReadExt, AsyncReadExt};

use crate::failure::{Failure, Result};
use crate::room::Claim;

/// All are well above what a follower sends.
const MAX_LINE: u64 = 4096;
const MAX_BULK: usize = 16 << 20;
const MAX_DEPTH: usize = 8;

#[derive(Debug, PartialEq, Eq)]
pub enum Reply {
    Nil,
    Number(u64),
    Bytes(Vec<u8>),
    Array(Vec<Reply>),
    Error(String),
}

impl Reply {
    /// If the claim is refused, the rest of the reply is read and dropped, and what is returned is incomplete.
    pub async fn read(
        input: &mut (impl AsyncBufRead + Unpin + Send),
        claim: Option<&mut Claim>,
    ) -> io::Result<Reply> {
        read(input, &mut Meter { bytes: 0, claim }, MAX_DEPTH).await
    }

    pub fn or_failure(self) -> Result<Reply> {
        if let Reply::Error(line) = &self { Err(Failure::of_reply(line)) } else { Ok(self) }
    }

    pub fn or_nil(self) -> Option<Reply> {
        (self != Reply::Nil).then_some(self)
    }

    pub fn number(self) -> Result<u64> {
        if let Reply::Number(number) = self { Ok(number) } else { Err(misshapen()) }
    }

    pub fn bytes(self) -> Result<Vec<u8>> {
        if let Reply::Bytes(bytes) = self { Ok(bytes) } else { Err(misshapen()) }
    }

    pub fn text(self) -> Result<String> {
        String::from_utf8(self.bytes()?).map_err(|_| misshapen())
    }

    pub fn text_or_nil(self) -> Result<Option<String>> {
        self.or_nil().map(Reply::text).transpose()
    }

    pub fn items(self) -> Result<Vec<Reply>> {
        if let Reply::Array(items) = self { Ok(items) } else { Err(misshapen()) }
    }

    /// An array of exactly that many.
    pub fn fields<const N: usize>(self) -> Result<[Reply; N]> {
        self.items()?.try_into().map_err(|_| misshapen())
    }

    pub fn each<T>(self, convert: impl FnMut(Reply) -> Result<T>) -> Result<Vec<T>> {
        self.items()?.into_iter().map(convert).collect()
    }
}

fn misshapen() -> Failure {
    Failure::new("INTERNAL", "the follower's reply has an unexpected shape")
}

/// Counts the memory that a reply has taken so far.
struct Meter<'a> {
    bytes: usize,
    claim: Option<&'a mut Claim>,
}

impl Meter<'_> {
    fn admits(&mut self, more: usize) -> bool {
        self.bytes += more;
        self.claim.as_mut().is_none_or(|claim| claim.covers(self.bytes))
    }
}

async fn read(
    input: &mut (impl AsyncBufRead + Unpin + Send),
    meter: &mut Meter<'_>,
    depth: usize,
) -> io::Result<Reply> {
    let garbled = || io::Error::other("the answer is not in the Redis protocol");
    let mut line = String::new();
    input.take(MAX_LINE).read_line(&mut line).await?;
    let (marker, rest) = line.strip_suffix("\r\n").and_then(|l| l.split_at_checked(1)).ok_or_else(garbled)?;
    Ok(match (marker, rest.parse::<u64>()) {
        ("+", _) => Reply::Bytes(rest.into()),
        ("-", _) => Reply::Error(rest.into()),
        (":", Ok(number)) => Reply::Number(number),
        ("$", _) if rest == "-1" => Reply::Nil,
        ("$", Ok(length)) if length as usize <= MAX_BULK => {
            if !meter.admits(length as usize) {
                tokio::io::copy_buf(&mut input.take(length + 2), &mut tokio::io::sink()).await?;
                return Ok(Reply::Nil);
            }
            let mut bytes = vec![0; length as usize + 2];
            input.read_exact(&mut bytes).await?;
            bytes.truncate(length as usize);
            Reply::Bytes(bytes)
        }
        ("*", Ok(length)) if depth > 0 => {
            let mut items = Vec::new();
            for _ in 0..length {
                let item = Box::pin(read(input, meter, depth - 1)).await?;
                match meter.admits(size_of::<Reply>()) {
                    true => items.push(item),
                    false => items = Vec::new(),
                }
            }
            Reply::Array(items)
        }
        _ => return Err(garbled()),
    })
}
