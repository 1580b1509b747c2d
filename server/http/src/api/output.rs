//! The JSON forms of the follower's replies.

use axum::Json;
use axum::http::StatusCode;
use axum::response::{IntoResponse, Response};
use serde::Serialize;

use super::values::{Data, Decimal};
use crate::error::{ApiError, Result};
use crate::gateway::{LazyArray, Reply};

#[derive(Serialize)]
pub struct Object {
    id: Decimal,
    version: Decimal,
    #[serde(rename = "type")]
    kind: String,
    #[serde(flatten)]
    data: Data,
}

#[derive(Serialize)]
pub struct Count {
    version: Decimal,
    count: u64,
}

#[derive(Serialize)]
pub struct Recent {
    version: Decimal,
    count: u64,
    newer: u64,
}

#[derive(Serialize)]
pub struct List {
    version: Decimal,
    count: u64,
    links: LazyArray<Link>,
}

#[derive(Serialize)]
struct Link {
    id2: Decimal,
    time: Decimal,
    #[serde(flatten)]
    data: Data,
}

/// A link of a merge, with the list that it is from.
#[derive(Serialize)]
pub struct MergedLink {
    id1: Decimal,
    version: Decimal,
    #[serde(flatten)]
    link: Link,
}

#[derive(Serialize)]
pub struct WriteResult {
    /// The first field of a write's reply: a new id, or 1 or 0, depending on the command.
    #[serde(skip)]
    pub result: u64,
    version: Decimal,
    token: String,
}

/// Serializes the fields of two values as one JSON object.
#[derive(Serialize)]
pub struct Merged<A, B> {
    #[serde(flatten)]
    pub first: A,
    #[serde(flatten)]
    pub second: B,
}

impl Object {
    pub fn from_reply(id: Decimal, reply: Reply) -> Result<Option<Object>> {
        let Some(reply) = reply.or_nil() else { return Ok(None) };
        let [version, kind, data] = reply.fields()?;
        Ok(Some(Object {
            id,
            version: version.number()?.into(),
            kind: kind.text()?,
            data: data.bytes()?.into(),
        }))
    }
}

impl Count {
    pub fn from_reply(reply: Reply) -> Result<Count> {
        let [version, count] = reply.fields()?;
        Ok(Count { version: version.number()?.into(), count: count.number()? })
    }
}

impl Recent {
    pub fn from_reply(reply: Reply) -> Result<Recent> {
        let [version, count, newer] = reply.fields()?;
        Ok(Recent { version: version.number()?.into(), count: count.number()?, newer: newer.number()? })
    }
}

impl List {
    pub fn from_reply(reply: Reply) -> Result<List> {
        let [version, count, links] = reply.fields()?;
        Ok(List {
            version: version.number()?.into(),
            count: count.number()?,
            links: LazyArray { array: links, convert: Link::from_reply },
        })
    }
}

impl Link {
    fn from_reply(reply: Reply) -> Result<Link> {
        Link::from_fields(reply.fields()?)
    }

    fn from_fields([id2, time, data]: [Reply; 3]) -> Result<Link> {
        Ok(Link { id2: id2.number()?.into(), time: time.number()?.into(), data: data.bytes()?.into() })
    }
}

impl MergedLink {
    pub fn from_reply(reply: Reply) -> Result<MergedLink> {
        let [id1, version, link @ ..] = reply.fields::<5>()?;
        let (id1, version) = (id1.number()?.into(), version.number()?.into());
        Ok(MergedLink { id1, version, link: Link::from_fields(link)? })
    }
}

impl WriteResult {
    pub fn from_reply(reply: Reply) -> Result<WriteResult> {
        let [result, version, token] = reply.fields()?;
        Ok(WriteResult { result: result.number()?, version: version.number()?.into(), token: token.text()? })
    }

    /// Responds to a write whose result says whether it created something.
    pub fn created_or_replaced(self) -> Response {
        (if self.result == 1 { StatusCode::CREATED } else { StatusCode::OK }, Json(self)).into_response()
    }

    /// Responds to a write whose result says whether it found `what`. A 404 includes the token, so that later reads
    /// with it also find the item absent.
    pub fn found_or_not(self, what: &str) -> Response {
        if self.result == 1 {
            return Json(self).into_response();
        }
        let error = ApiError::not_found(format!("there is no such {what}"));
        (StatusCode::NOT_FOUND, Json(Merged { first: error, second: self })).into_response()
    }
}
