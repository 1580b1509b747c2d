//! `POST /v1/write`, which makes several writes as one `MULTI` block: all of them take effect, or none does.

use axum::response::Response;
use liana_model::block::MAX_WRITES;
use serde::{Deserialize, Serialize};
use serde_json::value::RawValue;

use super::Follower;
use super::input::{NoParameters, Options, Query, RawBody, WriteOptions, parse_object};
use super::objects::required;
use super::values::{self, Decimal, Delta, Name, not_null, optional_number};
use crate::error::{ApiError, Result};
use crate::gateway::{Command, Reply};

/// The most JSON that the result of one write takes.
const RESULT_BYTES: usize = 66;

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Block {
    writes: Vec<Box<RawValue>>,
    #[serde(default)]
    isolated: bool,
}

#[derive(Deserialize)]
#[serde(tag = "write", rename_all = "snake_case", deny_unknown_fields)]
enum BlockWrite {
    Add {
        r#type: Name,
        #[serde(default, deserialize_with = "not_null")]
        data: Option<String>,
        #[serde(default, deserialize_with = "not_null")]
        data_base64: Option<String>,
        #[serde(default, deserialize_with = "not_null")]
        home: Option<Name>,
        #[serde(default, deserialize_with = "not_null")]
        near: Option<Decimal>,
        #[serde(default, deserialize_with = "optional_number")]
        ttl_ms: Option<Decimal>,
    },
    Put {
        id: Decimal,
        r#type: Name,
        #[serde(default, deserialize_with = "not_null")]
        data: Option<String>,
        #[serde(default, deserialize_with = "not_null")]
        data_base64: Option<String>,
        #[serde(default, deserialize_with = "not_null")]
        if_version: Option<Decimal>,
        #[serde(default, deserialize_with = "optional_number")]
        ttl_ms: Option<Decimal>,
    },
    Update {
        id: Decimal,
        #[serde(default, deserialize_with = "not_null")]
        data: Option<String>,
        #[serde(default, deserialize_with = "not_null")]
        data_base64: Option<String>,
        #[serde(default, deserialize_with = "not_null")]
        if_version: Option<Decimal>,
    },
    Delete {
        id: Decimal,
        #[serde(default, deserialize_with = "not_null")]
        if_version: Option<Decimal>,
    },
    Link {
        id1: Decimal,
        r#type: Name,
        id2: Decimal,
        #[serde(default, deserialize_with = "not_null")]
        time: Option<Decimal>,
        #[serde(default, deserialize_with = "not_null")]
        data: Option<String>,
        #[serde(default, deserialize_with = "not_null")]
        data_base64: Option<String>,
        #[serde(default)]
        if_absent: bool,
        #[serde(default, deserialize_with = "optional_number")]
        keep: Option<Decimal>,
        #[serde(default, deserialize_with = "optional_number")]
        limit: Option<Decimal>,
    },
    Increment {
        id1: Decimal,
        r#type: Name,
        id2: Decimal,
        delta: Delta,
    },
    Check {
        id1: Decimal,
        r#type: Name,
        id2: Decimal,
        exists: bool,
    },
    CheckObject {
        id: Decimal,
        exists: bool,
    },
    CheckVersion {
        id: Decimal,
        version: Decimal,
    },
    Unlink {
        id1: Decimal,
        r#type: Name,
        id2: Decimal,
    },
    Retype {
        id1: Decimal,
        r#type: Name,
        id2: Decimal,
        new_type: Name,
    },
}

#[derive(Deserialize)]
struct Tag {
    write: String,
}

/// This is not a [`BlockWrite`], because a tagged enum would parse the whole patch, and round its numbers.
#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Merge {
    #[serde(rename = "write")]
    _tag: serde::de::IgnoredAny,
    id: Decimal,
    patch: Box<RawValue>,
    #[serde(default, deserialize_with = "not_null")]
    if_version: Option<Decimal>,
}

#[derive(Serialize)]
struct Written {
    writes: Vec<WriteResult>,
    /// Covers the whole block.
    token: String,
}

#[derive(Serialize)]
struct WriteResult {
    /// The same number as in the Redis protocol: a new id, a link's time, or 1 or 0.
    result: Decimal,
    version: Decimal,
}

pub async fn write(
    follower: Follower,
    Query(_, options): Query<NoParameters, WriteOptions>,
    RawBody(body): RawBody,
) -> Result<Response> {
    let Block { writes, isolated } = parse_object(body.get(), 2)?;
    drop(body);
    if !(1..=MAX_WRITES).contains(&writes.len()) {
        return Err(ApiError::malformed(format!("a block holds 1 to {MAX_WRITES} writes")));
    }
    let reservation = follower.reserve_for_write(writes.len() * RESULT_BYTES)?;
    let mut commands =
        writes.into_iter().map(|write| command_for(write.get())).collect::<Result<Vec<_>>>()?;
    // An option of any one write applies to the whole block.
    commands[0] = options.add_to(std::mem::take(&mut commands[0]).flag("ISOLATED", isolated));

    let mut token = String::new();
    let writes = follower.send(Command::block(commands)).await?.each(|reply: Reply| {
        let [result, version, its_token] = reply.fields()?;
        token = its_token.text()?;
        Ok(WriteResult { result: result.number()?.into(), version: version.number()?.into() })
    })?;
    reservation.into_json(&Written { writes, token })
}

fn command_for(json: &str) -> Result<Command> {
    if parse_object::<Tag>(json, 1)?.write == "merge" {
        let Merge { id, patch, if_version, .. } = parse_object(json, 1)?;
        return Ok(Command::new("OBJ.MERGE").word(id).word(patch.get()).option("IFVERSION", if_version));
    }
    Ok(match parse_object(json, usize::MAX)? {
        BlockWrite::Add { r#type, data, data_base64, home, near, ttl_ms } => {
            let command = Command::new("OBJ.ADD").word(r#type).word(required(data, data_base64)?);
            command.option("HOME", home).option("NEAR", near).option("TTL", ttl_ms)
        }
        BlockWrite::Put { id, r#type, data, data_base64, if_version, ttl_ms } => {
            let command = Command::new("OBJ.PUT").word(id).word(r#type).word(required(data, data_base64)?);
            command.option("IFVERSION", if_version).option("TTL", ttl_ms)
        }
        BlockWrite::Update { id, data, data_base64, if_version } => {
            let command = Command::new("OBJ.UPDATE").word(id).word(required(data, data_base64)?);
            command.option("IFVERSION", if_version)
        }
        BlockWrite::Delete { id, if_version } => {
            Command::new("OBJ.DEL").word(id).option("IFVERSION", if_version)
        }
        BlockWrite::Link { id1, r#type, id2, time, data, data_base64, if_absent, keep, limit } => {
            let command = Command::new("LINK.ADD").word(id1).word(r#type).word(id2);
            let command = command.flag("NX", if_absent).option("KEEP", keep).option("LIMIT", limit);
            command.option("TIME", time).option("DATA", values::bytes(data, data_base64)?)
        }
        BlockWrite::Increment { id1, r#type, id2, delta } => {
            Command::new("LINK.INCR").word(id1).word(r#type).word(id2).word(delta)
        }
        BlockWrite::Check { id1, r#type, id2, exists } => Command::new("LINK.CHECK")
            .word(id1)
            .word(r#type)
            .word(id2)
            .word(if exists { "EXISTS" } else { "ABSENT" }),
        BlockWrite::CheckObject { id, exists } => {
            Command::new("OBJ.CHECK").word(id).word(if exists { "EXISTS" } else { "ABSENT" })
        }
        BlockWrite::CheckVersion { id, version } => {
            Command::new("OBJ.CHECK").word(id).option("VERSION", Some(version))
        }
        BlockWrite::Unlink { id1, r#type, id2 } => Command::new("LINK.DEL").word(id1).word(r#type).word(id2),
        BlockWrite::Retype { id1, r#type, id2, new_type } => {
            Command::new("LINK.RETYPE").word(id1).word(r#type).word(id2).word(new_type)
        }
    })
}
