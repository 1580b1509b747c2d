//! A message's bytes: `length, postcard`.

use super::message::Message;

/// Room for the largest answer.
const MAX_MESSAGE: usize = 2 * liana_model::query::MAX_ANSWER;

#[derive(Debug, thiserror::Error)]
#[error("a peer sent a malformed message")]
pub struct Malformed;

pub fn encode(message: &Message, out: &mut Vec<u8>) {
    let start = out.len();
    out.extend_from_slice(&[0; 4]);
    postcard::to_io(message, &mut *out).expect("a message always encodes");
    let length = (out.len() - start - 4) as u32;
    out[start..start + 4].copy_from_slice(&length.to_le_bytes());
}

/// Takes the first message from `input`, if all of it is there.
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
