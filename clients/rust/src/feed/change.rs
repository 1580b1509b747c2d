//! The entries of the change feed, and how they are decoded from the reply to `XREAD`.

use std::collections::HashMap;

use redis::{FromRedisValue, Value};

use super::STREAM_PREFIX;
use super::cursor::Position;
use crate::error::{Error, Result};
use crate::graph::{Id, Link, Version};
use crate::reply::parse;

/// One committed change. A link with an inverse causes two, one for each end.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Change {
    /// The object's id, or the list's `id1`.
    pub id: Id,
    /// The object's type, or the link's.
    pub kind: String,
    /// The version that the change gave to the object or the list.
    pub version: Version,
    /// What happened.
    pub op: ChangeOp,
}

/// What a [`Change`] did.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum ChangeOp {
    /// The object was created or changed. This is all of its data, also after a merge.
    Put(Vec<u8>),
    /// The object was deleted.
    Delete,
    /// The link was added or replaced.
    Link(Link),
    /// The link to this id was deleted.
    Unlink(Id),
}

/// A change, and where it is in the feed.
pub struct Entry {
    pub shard: usize,
    pub position: Position,
    pub change: Change,
}

/// Takes a map from the streams' names to their entries, or `None` if no stream has any.
pub fn decode_streams(streams: Option<HashMap<String, Vec<Value>>>, shards: usize) -> Result<Vec<Entry>> {
    let mut decoded = Vec::new();
    for (name, entries) in streams.unwrap_or_default() {
        let shard = match name.strip_prefix(STREAM_PREFIX).map(str::parse) {
            Some(Ok(shard)) if shard < shards => shard,
            _ => return Err(Error::Protocol(format!("XREAD answered for the stream {name}"))),
        };
        for entry in entries {
            let (id, fields): (String, HashMap<String, Value>) = parse(entry)?;
            let position: Position = id.parse()?;
            decoded.push(Entry { shard, position, change: decode_change(position.version, fields)? });
        }
    }
    Ok(decoded)
}

fn decode_change(version: Version, mut fields: HashMap<String, Value>) -> Result<Change> {
    let fields = &mut fields;
    let op = match take_field::<String>(fields, "op")?.as_str() {
        "put" => ChangeOp::Put(take_field(fields, "data")?),
        "del" => ChangeOp::Delete,
        "link" => ChangeOp::Link(Link {
            id2: take_field(fields, "id2")?,
            time: take_field(fields, "time")?,
            data: take_field(fields, "data")?,
        }),
        "unlink" => ChangeOp::Unlink(take_field(fields, "id2")?),
        other => return Err(Error::Protocol(format!("the feed has a change of the kind {other}"))),
    };
    Ok(Change { id: take_field(fields, "id")?, kind: take_field(fields, "type")?, version, op })
}

pub fn take_field<T: FromRedisValue>(fields: &mut HashMap<String, Value>, name: &str) -> Result<T> {
    parse(fields.remove(name).ok_or_else(|| Error::Protocol(format!("the reply has no {name}")))?)
}
