//! The data of objects and links.
//!
//! The data contains the id of its write, and is padded to uneven sizes so that small caches overflow. A
//! reply is recorded as that id only if every byte is correct. Any other data makes the reply malformed.

use serde::{Deserialize, Serialize};

use crate::history::{BODY, Link, MERGED};

pub const OBJECT_TYPE: &str = "verify";
const MAX_OBJECT_PADDING: u64 = 3000;
const MAX_LINK_PADDING: u64 = 60;
/// A prime that scatters consecutive write ids over the padding lengths.
const PADDING_STRIDE: u64 = 7919;

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct Object {
    body: u64,
    padding: String,
    merged: Option<u64>,
}

pub fn object(write_id: u64) -> String {
    format!(r#"{{"body":{write_id},"padding":"{}"}}"#, padding(write_id, MAX_OBJECT_PADDING))
}

pub fn patch(write_id: u64) -> String {
    format!(r#"{{"merged":{write_id}}}"#)
}

pub fn link(write_id: u64) -> String {
    format!("{write_id}:{}", padding(write_id, MAX_LINK_PADDING))
}

/// Parses an object's data into the pseudo-links that a history records. Returns `None` if the data is
/// corrupt.
pub fn parse_object(data: &str) -> Option<Vec<Link>> {
    let object: Object = serde_json::from_str(data).ok()?;
    if object.padding != padding(object.body, MAX_OBJECT_PADDING) {
        return None;
    }
    let mut links = vec![Link { id2: BODY, time: 0, write_id: object.body }];
    if let Some(write_id) = object.merged {
        links.push(Link { id2: MERGED, time: 0, write_id });
    }
    Some(links)
}

/// Parses a link's data into the id of its write. Returns `None` if the data is corrupt.
pub fn parse_link(data: &str) -> Option<u64> {
    let write_id = data.split_once(':')?.0.parse().ok()?;
    if data == link(write_id) { Some(write_id) } else { None }
}

fn padding(write_id: u64, longest: u64) -> String {
    let letter = char::from(b'a' + (write_id % 26) as u8);
    letter.to_string().repeat((write_id.wrapping_mul(PADDING_STRIDE) % longest) as usize)
}
