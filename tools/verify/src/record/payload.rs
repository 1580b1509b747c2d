//! Data that spells out the mark of its write, padded to uneven sizes so that small caches overflow.
//! It is recorded as its mark only if every byte is right.

use serde::{Deserialize, Serialize};

use crate::history::{BODY, Link, MERGED};

pub const OBJECT_TYPE: &str = "verify";

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct Object {
    body: u64,
    padding: String,
    merged: Option<u64>,
}

pub fn object(mark: u64) -> String {
    format!(r#"{{"body":{mark},"padding":"{}"}}"#, padding(mark, 3000))
}

pub fn patch(mark: u64) -> String {
    format!(r#"{{"merged":{mark}}}"#)
}

pub fn link(mark: u64) -> String {
    format!("{mark}:{}", padding(mark, 60))
}

pub fn object_marks(data: &str) -> Option<Vec<Link>> {
    let object: Object = serde_json::from_str(data).ok()?;
    let fields = [(BODY, Some(object.body)), (MERGED, object.merged)];
    let links = fields.into_iter().filter_map(|(id2, mark)| Some(Link { id2, time: 0, mark: mark? }));
    (object.padding == padding(object.body, 3000)).then(|| links.collect())
}

pub fn link_mark(data: &str) -> Option<u64> {
    let mark = data.split_once(':')?.0.parse().ok()?;
    (data == link(mark)).then_some(mark)
}

fn padding(mark: u64, longest: u64) -> String {
    let letter = char::from(b'a' + (mark % 26) as u8);
    letter.to_string().repeat((mark.wrapping_mul(7919) % longest) as usize)
}
