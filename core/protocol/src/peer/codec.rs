//! A message's encoding: its length in four little-endian bytes, and then the message in `postcard` format.

use super::message::Message;

/// Leaves room for the largest answer to a query.
const MAX_MESSAGE: usize = 2 * liana_model::query::MAX_ANSWER;
const LENGTH_BYTES: usize = size_of::<u32>();

/// The bytes are not a message, so the connection must be closed.
#[derive(Debug, thiserror::Error)]
#[error("a peer sent a malformed message")]
pub struct Malformed;

/// Appends the message to `out`.
pub fn encode(message: &Message, out: &mut Vec<u8>) {
    let start = out.len();
    out.extend_from_slice(&[0; LENGTH_BYTES]);
    postcard::to_io(message, &mut *out).expect("a message always encodes");
    let length = (out.len() - start - LENGTH_BYTES) as u32;
    out[start..start + LENGTH_BYTES].copy_from_slice(&length.to_le_bytes());
}

/// Removes the first message from `input`. Returns `None`, and removes nothing, if the message is not complete yet.
pub fn decode(input: &mut &[u8]) -> Result<Option<Message>, Malformed> {
    let Some((length, rest)) = input.split_first_chunk() else { return Ok(None) };
    let length = u32::from_le_bytes(*length) as usize;
    if length > MAX_MESSAGE {
        return Err(Malformed);
    }
    let Some((body, rest)) = rest.split_at_checked(length) else { return Ok(None) };
    *input = rest;
    match postcard::take_from_bytes(body) {
        Ok((message, [])) => Ok(Some(message)),
        _ => Err(Malformed),
    }
}
